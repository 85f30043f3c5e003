# A leader with a hung disk that reached one follower never handed over

- **Found by:** A tester (a model), on real processes.
- **How it showed:** Nothing committed for 45 s, although both followers were healthy and connected.
- **Cause:** The handover waited for a commit without the leader, which takes both followers.
- **Fix:** One follower whose durable index is above the leader's suffices.
- **Test:** `Replication.LeaderWithHungDiskHandsOverToTheOnlyFollowerThatItReaches` failed before. The tester's case
  passes.
- **Cost:** With one follower down, a leader whose write takes over 1 s causes an election.
