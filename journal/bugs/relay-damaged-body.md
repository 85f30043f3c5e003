# A relay served ranges of a damaged body

Bug: workload-1. Found by a tester (a model) on release 0.3.0.

## How it showed

After one bit error between nodes, range reads of a hot object returned wrong bytes.

## Cause

The relay computed the checksum of each range from a body that it had not verified.

## Fix

It drops a reply of the primary or a backup whose body fails the record's checksum. Appends, recovery and the store already verify theirs.

## Tests

`Relays.ServeNoRangeOfABodyThatWasDamagedOnItsWay` failed with "wrong bytes". The tester's case passes, also with `read_mode = "lease"`, without
which it has no relays.

## Cost

One hash for each version that a relay fetches.
