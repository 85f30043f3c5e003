# Open: the 85% guard ignores `data_dir` beside a `body_dir`

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** A drain took the receiver's `data_dir` from 69% to 100%, and 28 to 50 of 60 puts got 507. Without a `body_dir`, the same
  drain was refused.
- **Cause:** Such a node reports the capacity of its body device, and spare_capacity.cc never reads that of `data_dir`.
- **Possible fix, not tried:** Report the live bytes of each device, and apply the limit to both.
- **Expected failure:** `SpaceGuard.KnownIssueDrainLeavesSpaceInTheDataDirectoryBesideABodyDirectory`.
