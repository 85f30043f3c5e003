# A handover below feature version 3 failed the puts in progress

Bug: upgrade-9, K22. Found by `test_rolling_upgrade_fails_no_request`, and traced by a tester (a model).

## How it showed

A put that the old primary had not committed was refused by the next one for 10 s.

## Cause

A primary of 0.2.0 ignores origins. The client could bound the age of its request id only on the first primary's clock, so it gave every
other process a deadline that had passed.

## Fix

Below version 3, a first attempt notes a clock sample of every member. A retry to such a process has a deadline of at most 30 s after that
sample, which is within the 35 s for which ids are kept, however long the client was frozen. Samples older than 5 s are renewed first.
The refusal has its own message.

Resending as 0.2.0 did would have brought back its estimate of lost time, which had failed twice (stopped-clocks.md). Committing before
the handover is impossible, because the node that hands over runs 0.2.0.

## Tests

`FrozenClientInUpgrade.ResendsAnUncommittedPutToTheNextPrimary` failed before. The two tests beside it still show that no put is applied twice.
The tester's case waits for the text "the feature version is 3"; with 4 in its place, it passes.

## Cost

Only while the cluster is at version 2: one probe for each node in 5 s, and a first attempt waits for it, up to
`client_resend_interval_ms` if that member does not answer. A process that boots during the write still only reports a logged result.
