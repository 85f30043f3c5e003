# Hot objects without a clock

## The question for 40 hosts

The capacity model says that tiers of relays keep a hot object's p99 within twice the others' + 20 ms, and that pacing in the clients alone does not. The prototype's
model said the same of its tree, which then failed on real hosts. Do these relays beat pacing there, at 3,200 and at 26,000 reads a second, and what do they cost the other objects?
One machine cannot tell, because a request costs its nodes a tenth as much, and they do not stall.
