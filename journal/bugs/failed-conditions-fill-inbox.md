# Rejected conditional puts stalled other puts

Bug: workload-5. Found by a tester (a model) on release 0.3.0.

## How it showed

Beside 500 MB/s of puts that got 412, small puts took seconds.

## Cause

Their bodies were staged before the condition was evaluated, and filled the backups' inboxes for 2 s each.

## Fix

A conditional put is staged only once its condition holds, and the condition is evaluated again afterwards.

## Tests

`StagedBodies.BodyOfAPutWhoseConditionFailsReachesNoBackup` failed before. In the tester's case the slowest small put now took 0.12 s.

## Cost

None: the same two steps run in the other order.
