# Open: a cluster stays overloaded after a hot group's outage

Ten simulated nodes are about 60% busy, and one key takes nearly half of the reads. Its three members pause for 5 s. These are single runs of the capacity model.

| Clients for each node | 6 s after the members resume |
| --- | --- |
| 20 | The latency is normal. |
| 60 | The hot key's median is still 4 s. |
| 110 | Goodput is a fifth of the load, and healthy nodes are marked down. |

The cause was not traced, and no fix was tried. [An earlier run](../hot-objects.md) found that most messages were hedges and probes.
`KnownOverloads.ClusterRecoversFromTheOutageOfAHotGroup` in `capacity_test` is the expected failure.
