# Hedged reads queued on a demoted host when a zone failed

- **Found by:** a model, in the simulator, before release 0.5.0.
- **How it showed:** In the 6 s after a third of the nodes paused, GET p99.9 was 1.3 to 1.9 s in six seeds of the capacity model.
- **Cause:** The failed nodes lose their primaries after 100 ms, and are marked down after 900 ms. In between, clients still hedged through them and chose them as witnesses.
  Each such attempt also sent a message to the group's other backup, and the group's failover waited behind those.
- **Fix:** A client takes a node that has just lost all of its primaries for silent, and hedges only if neither backup is later than the primary. The p99.9 is 80 to 90 ms.
  A false handover costs the node's groups their hedges for up to a second. [request-tail.md](../request-tail.md) has the options.
- **Test:** `SlowWitness.IsRelievedWhileAThirdOfTheNodesIsDown`, which fails with the weakened rule `ignore_handovers`, and `LateNode.SilentBackupPreventsHedges`.
