# A node that sent but received nothing stayed up

- **Id:** K33
- **Found by:** A model, while it built the health model.
- **How it showed:** In the simulator, the node lost its primaries but was never marked down, so its replicas were never replaced.
- **Cause:** Only accusations against a node marked it down, and its peers got its heartbeats.
- **Fix:** A node that has missed most of its peers for 30 s is marked down, if those report and hear most of their
  own, and no group needs it.
- **Tests:** `FaultyNode.NodeThatReceivesNothingIsMarkedDown`. `FailureDetectionTest.DeafNodes*` required that such
  nodes stay up; it now requires that for 25 s, and then that exactly those are down.
- **Cost:** A new leader of the monitors marks the node up for another 30 s.
