# Open: a closed loop of coded reads on hard disks has timeouts

- **Found by:** `RefusalsEndOnceAClosedLoopHasStoppedGrowing`, during the work on [overloaded hard disks](../hard-disk-overload.md). It was then loosened to allow 1% of timeouts.
- **That test is strict again.** With a mean wait of 5 s, none of 180 runs (60 seeds, 1 to 150 clients) has a timeout, but the slowest read takes 9.7 s. We did not find which change ended its failures.
- **How it still shows:** With one client and a mean wait of 6 s, 7 of 12 seeds have up to 0.8% of timeouts. With 7 s, all 12 do.
- **Cause:** The callers' gradual start is taken for an overload, whose last refusals move the reads of some nodes to the others. In one trace, three nodes then had 90 reads each and three had 10.
  Nothing evens that out: every node gets an equal share of the disks, and announces a long queue for any coded read, so clients do not steer.
- **Test:** `KnownIssuesOfHardDisks.AClosedLoopOfCodedReadsSharesItsWaitEvenly` is the expected failure.

Three attempts by a model failed. Reads that move to a node look like growth there, which starts new refusals. Each row has 12 seeds with one client.

| Attempt | Seeds with errors at a mean wait of 5 s | At 6 s |
| --- | --- | --- |
| None | 0 | 7 |
| A node runs one more assembly for each 2 s that its oldest read has waited | 3 | Not run |
| The same for each second | 0, with a slowest read of 9.3 s | Not run |
| A client avoids a node at which a read has waited 70% of the timeout | 4 | 9 |
| Such a read also asks another member | 0, with a slowest read of 9.8 s | 4, and 1 more with 12 clients |
