# `create` never succeeded with a slow store and several gateways

A model tester of release 0.5.0 delayed each response of MinIO by 0.6 s. The check then took 18 s and stored no progress, so another gateway took it over every 15 s.

The loop that reads the state now also stores the owner's progress every 2 s, whatever step is running. The probes of the keys run in parallel.
That made a new SeaweedFS bucket answer some of them with 500, so a probe is now repeated after a server error.

Tests: `Replication.SlowCheckKeepsItsOwner`, `Replication.CheckRepeatsAProbeAfterAServerError`.
