# Journal

Each file records one design decision: the problem, the options with their measurements, and what failed. A file describes its own time,
so the [manual](../README.md#manual) is the reference for today. [bugs/](bugs) has one file for each bug, and [measurements/](measurements) the raw figures.

## Replication

- [The baseline](baseline.md)
- [Where Picket differs from RADOS, and why](differences-from-rados.md)
- [src/group without I/O](group-state-machine.md)
- [Replication counts progress in bytes, and has a window](replication-window.md)
- [Requests through a backup](forwarding.md)
- [Modification times](modification-times.md)
- [S3 writes whose client has gone](abandoned-writes.md)
- [Known damage is never outvoted, and recovery commands erase nothing](damaged-members.md)
- [Erasing strays, and what protects a copy](strays-and-kept-copies.md)
- [A replica checks its own index (S21)](index-checksum.md)
- [Erasure coding: row states and rounds](erasure-coding.md)
- [How a holder stores fragments and merges lists](fragment-holders.md)
- [Reads of coded bodies](coded-reads.md)

## Reads

- [Reads in one round trip, without leases](witness-reads.md)
- [Witness reads and re-copies on 40 one-core hosts](witness-reads-on-hosts.md)
- [What reads wait for while a rack is silent](two-replicas-floor.md)
- [A zone's loss on 600 hosts](zone-loss-on-600-hosts.md)
- [Where the time goes in release 0.5.0, on 360 nodes](where-the-time-goes-0.5.0.md)
- [The main job on hosts: recovery and the tail](main-job-on-hosts.md)
- [The tail of requests while a zone is down](request-tail.md)
- [The gateway's key check travels with the read](key-check-with-the-read.md)
- [Hedged reads, retries and warm connections](hedging.md)
- [The client cache and hot objects](client-cache.md)
- [Hot objects without a clock](hot-objects.md)
- [Leases and deadlines with clocks that stop](stopped-clocks.md)

## Load and health

- [Flow control in the client](flow-control.md)
- [Telling a link's delay from a queue](delay-and-queueing.md)
- [Distance, queues and late bodies](link-delays.md)
- [One health model](health-model.md)
- [What the health says](health.md)
- [Slow-disk detection](slow-disk-detection.md)
- [Nodes whose messages are late](slow-node-detection.md)
- [Epochs and demotions on hosts that stall](stalling-hosts.md)
- [The bodies in flight from one node](node-backlog.md)
- [Failure detection and epochs](failure-detection.md)
- [Fast handovers](fast-handover.md)

## Recovery

- [Catching up without a snapshot](log-archive.md)
- [The recovery rate](recovery-rate.md)
- [Why a re-copy took ten times its limit](recovery-tail-limit.md)
- [A window for recovery](recovery-window.md)
- [Recovery of large bodies, and a rate that tests its own effect](recovery-pauses.md)
- [What limits a re-copy on busy hosts](recovery-on-busy-hosts.md)
- [A scrub reads in disk order, and after repair](scrub-order.md)

## Monitors and placement

- [Consensus for the monitors](raft.md)
- [A single monitor's second copy is an epoch on the nodes](single-monitor.md)
- [Followers forward to the monitor leader](monitor-forwarding.md)
- [Rebuilding the monitors](monitor-rebuild.md)
- [Placement and moves](placement.md)
- [Sets of fragment holders, and the monitors' guards](fragment-sets.md)
- [Buckets in map deltas](bucket-deltas.md)
- [Buckets' documents move to the monitors](bucket-documents.md)

## Growth and listings

- [Splits in the map, and when they happen](split-policy.md)
- [The local split](local-split.md)
- [9,000 nodes and 10,000 clients](large-clusters.md)
- [Listing](listing.md)
- [Listings beside gets and puts](listing-queue.md)
- [Partitioned buckets](partitioned-buckets.md)
- [Objects and bytes of a bucket](bucket-usage.md)

## Store and transport

- [The store](store.md)
- [Disk I/O](disk-io.md)
- [Compaction](compaction.md)
- [Deleted data, and compaction on a full-size node](deleted-data.md)
- [Full disks, unreadable sectors and the segments of a lost index](full-disks.md)
- [One fill limit for all background writers](fill-limit.md)
- [A whole node with 12.5 million objects (T12)](node-memory.md)
- [Large bodies in the store](large-bodies.md)
- [Why the 1 MiB mix used half of the disk](large-puts.md)
- [Hard disks: a second directory, and erasure in place](hard-disks.md)
- [Hard disks in an overload](hard-disk-overload.md)
- [Large objects](large-objects.md)
- [Transport](transport.md)
- [The bulk lane](bulk-lane.md)
- [Bulk threads, and large bodies off the loops](bulk-threads.md)

## S3, versions and expiry

- [The S3 gateway](gateway.md)
- [The gateway's admission](gateway-admission.md)
- [Large bodies in the gateway](gateway-streams.md)
- [Scoped keys and bucket policies](s3-authorization.md)
- [Public-access blocks, source addresses and disabled ACLs](public-access.md)
- [URLs as applications make them](urls-as-applications-make-them.md)
- [Versions below the gateway](versions.md)
- [Restoring a prefix, and versions through S3](restore.md)
- [Traces of destroyed versions](removal-traces.md)
- [Replicating a bucket: late requests, loops and the initial copy](bucket-replication.md)
- [Lifecycle rules without a wall clock](lifecycle.md)
- [Each primary expires its own objects](expiry-on-primaries.md)
- [The return after a failover](failover-return.md)
- [The limits of replication and events](feed-limits.md)
- [The outbox: events as rows of the group's table](outbox.md)
- [Webhooks and destinations](webhooks.md)

## Building and operating

- [How the `picket` program is linked](program-linking.md)
- [Local clusters and deployment](local-clusters.md)
- [Forks, IPv6, a blocked log and the status page](operating-status-page-and-hosts.md)
- [Dropping a running 0.1.0, and keeping its data](first-release.md)

## Testing

- [The simulator](simulator.md)
- [Random seeds beyond the fault model](beyond-model-seeds.md)
- [Crash tests through the real disk and RocksDB](crash-tests.md)
- [Checking linearizability on hot keys](history-checker.md)
- [An audit from outside](audit.md)
- [The time of `make test`](full-test-run.md)
- [The documents of 0.4.0 against the promises of 0.3.0](documents-against-promises.md)
- [Review of the code](review.md)
- [Review of the changes since 622862f](review-3.md)

## Measurements

- [Performance of the whole cluster](performance.md)
- [The Zipf mix on six nodes](zipf-mix.md)
- [Real hosts: what broke at each step](scale.md)
- [The failure scenarios, with and without each mechanism](failure-scenarios.md)
- [Faults on 40 hosts, beside the floor](fault-table.md)

## Mechanisms that were removed

- [Leases ride on every message](leases.md)
- [Relays for hot keys](relays.md)
- [Which mechanisms for hot reads earn their code](hot-reads.md)

## Bugs that tests found, by component

- [Bugs that tests found in the client](bugs-client.md)
- [Bugs that the tests with real processes found](bugs-cluster.md)
- [Bugs that tests found in the monitors and in placement](bugs-monitor.md)
- [Bugs found in replication, membership and recovery](bugs-replication.md)
- [Bugs that the simulator found](bugs-simulation.md)
- [Bugs that tests found in the store](bugs-store.md)
