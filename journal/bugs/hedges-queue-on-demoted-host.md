# Open: hedged reads queue on a demoted host when a zone fails

In the 6 s after a third of the nodes pause, GET p99.9 is 1.3 to 1.8 s in six seeds of the capacity model. Afterwards it is below 60 ms.
[zone-loss-on-600-hosts.md](../zone-loss-on-600-hosts.md) has the cause, and the fix that was rejected. The last check of
`SlowWitness.IsRelievedWhileAThirdOfTheNodesIsDown` in `capacity_test` is the expected failure.
