# Witness reads and re-copies on 40 one-core hosts

## Questions

On one machine a packet costs a tenth of what it costs on these hosts, and no node stalls by itself. So only separate hosts can answer:

1. Does a node's host need at most 70% of the CPU that it needs with 0.4.0, and is p99.9 at or below the floor (T1)?
2. Is GET p99.9 through a rack's pause within twice the steady one (T3)? With 0.4.0 it was 418 ms.
3. What do hot objects cost now that relays are deleted (T7)?
4. How fast is a rack's re-copy under load (T5)? The last run reached 1.7 MiB/s for each node.

40 nodes are the fewest at which a node has its production count of 32 peers.
