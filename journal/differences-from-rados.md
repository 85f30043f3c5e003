# Where Picket differs from RADOS, and why

Read: Ceph's developer pages "Peering", "PastIntervals" and "Preventing Stale Reads"
(docs.ceph.com, `dev/peering`, `dev/osd_internals/past_intervals`, `dev/osd_internals/stale_read`).

## What RADOS does

- A write is acknowledged only after every OSD of the acting set has it. So any one member of a past
  interval knows all of that interval's acknowledged writes, and peering needs one member of each past
  interval that may have taken writes.
- An interval ends whenever the up set or the acting set changes, so a backup going down re-peers the
  group. OSDs keep the list of past intervals back to the last clean epoch.
- A read lease belongs to a group. The primary has `readable_until`, and the replicas keep an upper
  bound on it that the next interval waits out. The default lease is 0.8 of the heartbeat grace, so that
  it has usually ended by the time an OSD is marked down.

## What Picket does instead

| Topic | Picket | Why |
| --- | --- | --- |
| Acknowledgement | Any 2 of 3 | One slow disk must delay nothing. |
| Peering quorum | 2 of 3, the log with the highest last version | With 2-of-3 writes, one survivor may lack an acknowledged write. Ceph's rule would lose it; the weakened rule `peer_with_one_reply` shows that. |
| Interval | Ends only with the primary or the members | A lost rack re-peers a third as many groups. |
| History | None: the map holds the members, and members change through a joint interval | A node jumps to the newest map, and peering has no monitor round trip. |
| Lease | For each node pair, on every message | An idle group costs nothing, so the lease can be 700 ms. We kept Ceph's idea that the lease is shorter than the failure timeout, and its upper bound on the replicas. |
| Restarted disks | Unverified until caught up | With only two copies behind an acknowledgement, one rolled-back disk in the peering quorum could hide a write. |

## Choices made while building, beyond the design

- **A failed condition is logged.** The design treats it as a read. But then a delayed earlier attempt of
  the same request could succeed after the client was told "condition failed", so every retried
  conditional write would have to end as "unknown". Logging it under the request id makes the answer
  final and removed a code path. It costs one sync per failed condition. This is stronger than S9.
- **A newer stamp does not always wait.** S2 holds a request until its map arrives. During recovery a map
  appears every 100 ms and reaches clients and nodes at different moments, so that would delay requests
  to groups that did not change. A read or write is served at once if the node's own map allows it. No
  new execution arises: the same request with the node's epoch as its stamp is not stale, and a client
  whose map was late would have sent exactly that. Listings still wait, because deleting a bucket relies
  on it.
- **A primary that is marked down appends nothing.** S15 (b) takes an entry from epoch `d` or later as
  proof that the absent member acknowledged nothing after it. If the absent member were itself the primary
  (no other candidate was up), its own disk would count, and the proof would be false.
- **A snapshot first commits what it names.** A backup can hold an acknowledged body in its log without
  knowing that the entry is committed. Installing a snapshot would drop that log, and with it one of only
  two copies. The receiver therefore applies every local entry whose version appears in a page.
- **Queued messages are dropped when their receiver reboots.** A catch-up target chosen for one process
  would verify its successor too early.
- **No acknowledgement latencies in reports.** A healthy node with a busy loop would look like a slow
  disk. Nodes report their disk's own latency, unfinished operations included.
