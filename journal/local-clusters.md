# Local clusters and deployment

## Addresses

A partition must drop real packets between two processes on one machine, several clusters must run
side by side, and none of it may need root.

| Option | Verdict |
| --- | --- |
| One port for each server on 127.0.0.1 | A packet filter cannot tell who opened a connection. 1,000 nodes need 2,000 free ports. |
| A network namespace for each server | Needs root even to start. |
| A proxy on each link | Changes the latency that is being measured. |
| One address of 127.0.0.0/8 for each server (chosen) | Outgoing connections bind to it, so nftables can match both ends. Every server uses the same two ports. |

Each cluster takes a random block of 2,048 addresses. Without root the servers discard whole messages
instead, which does not exercise TCP's retransmission; the command says so.

## Bootstrap

An empty monitor must never create a cluster unasked (S16).

| Option | Verdict |
| --- | --- |
| `bootstrap = true` in the configuration | It stays there, so replacing the disks later starts a second cluster. |
| A `--bootstrap` flag | It ends up in the service unit, with the same effect. A first `local up` that fails halfway could not tell whether to pass it again. |
| A file in the data directory (chosen) | It is lost with the disk, and the monitor removes it once the first map exists. |

## Process identity

A pid in cluster.json may belong to another process by the time it is used, so the record also holds
the host's boot id and the process's start time. A killed server counts as gone only when it is a
zombie with one thread: its main thread becomes a zombie while others still hold the data directory's
lock. All servers of one start share one pipe, on which each reports its pid when it listens; the end
of the pipe means that each has started or died, with no polling.

With 1,000 nodes and 2,000 groups (heartbeats slowed to 2 s, because the machine was shared), one run
took 4.4 s for `local up`, 0.15 s to partition a rack of 40, and 1.1 s for `local down`.

## Cost of the reclaimer

The first version ran a reclaimer, which is a client with its own thread and map, in every node. At
120,000 groups that map is about 16 MB a node. It now runs only while the node is primary for a group
that has an upload or a reclaim record.

## Planned changes

`tests/cluster/planned_changes.py`, 6 nodes, 400 groups, 2,052 requests per second, one run at commit
9c350b7 on a 32-core machine with a load average above 50 from other work:

| Change | Requests | Errors | Slowest request |
| --- | --- | --- | --- |
| Rolling restart of every server, from one build to another | 27,346 | 0 | 60.7 ms |
| 6 to 12 to 6 nodes | 34,169 | 0 | 30.4 ms |
