# The main job on hosts: recovery and the tail

## Questions

One machine carries a twentieth of the main job's load, and its processes share one disk and stall together. So these questions need separate hosts:

1. What does the last receiver of a re-copy wait for, and how fast is an unthrottled re-copy on the same hosts?
2. Where do the slowest requests spend their time, with and without a zone?
3. What causes epochs while nothing fails?
4. What did the safety fixes since release 0.5.0 cost, and what does each change against 1 to 3 gain by itself?

We use 60 nodes for these, and the largest size that we can get for the final comparison with 0.5.0.
