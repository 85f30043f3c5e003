# Every retry of a resumed client's first write was refused

Bug: K32. Found by an earlier review, and shown by a tester (a model).

## How it showed

The first attempt went to a dead connection, and the put ended unknown after 10 s on a healthy cluster.

## Cause

Its origin was older than the oldest request id in the table, so the primary could not tell whether it had forgotten that id.

## Fix

A primary notes each client's highest expired sequence, for up to 1,024 clients of a group. An id above that was never removed by this primary.
For what was removed before it became the primary, or before that map overflowed, the bound on origins still decides.

## Tests

`FrozenClient.ResendsALostPutAlthoughOtherRequestIdsHaveExpired` failed before. The tester's case passes.

## Cost

Up to 1,024 map entries for each group of a primary.

## Still open

A second tester showed it after 1,100 other clients had written. The outcome is unknown, and never wrong. `FrozenClient.KnownIssue*` shows it.

No fix is possible with bounded memory. Once the primary has forgotten a client, two histories look alike to both: the client froze
before its lost attempt, or after an attempt that was applied and then forgotten. Accepting the retry would apply the second twice.
