# A learner stayed one entry behind, and its move never ended

Fixed. On commit 894abe9, seed 55482 was the only one of 100,000 that did not converge. No data was lost.

Learners change without a new interval. The monitors removed node 7 as a learner and added it again. Node 7 applied both maps, so its
new `Backup` had matched no entry, and took no commit position from the primary's notices. The primary skipped the first map, and kept the
learner's acknowledgement of the last entry. It therefore sent no probe, and ignored the lower reports as delayed ones. Any later write
would have ended that. The first guess, a body that nobody could supply, was only a consequence.

The primary now probes a follower whose last report is below an earlier one. That also covers a learner whose replica was erased in
between. A delayed report costs at most one probe, after the retransmission timeout. `ReaddedLearner` in `group_test` has both cases.
