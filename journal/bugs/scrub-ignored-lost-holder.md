# `scrub --wait` succeeded while a lost holder's fragments were missing

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** With exactly K+M nodes and one lost, it exited with 0 while 8 of 8 bodies lacked a fragment.
- **Cause:** A node that is down and out counted as skipped only if it was a member of a group.
- **Fix:** It also counts while a set needs its fragments, so the command exits with 5.
- **Test:** `DamageStatus.ScrubFailsWhileALostHolderIsNotReplaced`.
