# The manual's steps kept an old configuration, or deleted an only copy

A model tester found both by reading. Neither was run, and both fixes are steps of the manual, without a test.

- **The return** never applied the second site's configuration at the first. A lifecycle rule, policy or access key that had been removed during the failover
  was in force again afterwards. The manual now has that step before the replication in the other direction. Copying it automatically would be a new feature.
- **After `check-chunks`**, the manual said to put or delete each unreadable object. A replication sends that client's write, which ends the protection of the
  destination's copy. The manual and the command now say to get that copy first.
