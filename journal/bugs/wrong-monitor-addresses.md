# `monitor add` with wrong addresses destroyed the quorum for good

- **Id:** leads-7
- **Found by:** A tester (a model), on the programs of 0.3.0.
- **How it showed:** `monitor add` with a wrong port succeeded for each of three monitors. Then none reached another,
  and the repair needed a quorum.
- **Cause:** The leader tested a monitor over its existing connections, which the monitor may have opened itself.
- **Fix:** Every Raft message has its sender's address from its own configuration file. The leader refuses another
  address for a monitor that it hears, and promotes no learner that has one. A monitor that it does not hear can still
  get any address: the change needs a majority without it, which can also correct it.
- **Test:** `Membership.GivesNoVoterAnAddressThatItContradicts`.
- **Cost:** A new field. ADDRESS must be spelled as in that monitor's file. Monitors of 0.3.0 state no address, so
  theirs is not checked.
