# Replication counts progress in bytes, and has a window

## Problem

Every timeout between replicas was a fixed time, chosen for small bodies.

- With one backup down and 1.5 MB/s to the other, the inbox evicted a body after 2 s, while the append that
  named it still waited for its second body. No write of that group committed again.
- Peering asked for the same entries every 200 ms, and each answer queued their bodies again: 153 bodies for
  four entries, and 32 s.
- A slow backup's send queue grew to the transport's bound, where messages are dropped.
- A late acknowledgement drew a probe every 200 ms, from each group, at the host that was already overloaded.

## Changes, each by itself

Simulated, so the figures are exact for one seed. "Without" disables only that change.

| Change | Execution | Without | With |
| --- | --- | --- | --- |
| A body that a waiting message names is kept | Two bodies, 1.5 MB/s | never commits | commits, each body sent once |
| A body that is on its way is named again | Peering copies 16 MiB at 5 MB/s | 32 MiB, 6.8 s | 16 MiB, under 4.9 s |
| | At 1 MB/s | 148 MiB, 97 s | 16 MiB, under 18.3 s |
| Timeouts follow the previous answer, and back off | Peering copies 6 MB of small bodies at 1 MB/s | not done in 120 s | at most 12 MB sent |
| | A snapshot of six pages at 0.4 MB/s | not done in 60 s | at most eight pages sent |
| | 1,200 entries to a host at 3 ms a packet | 2,050 probes, 3,322 packets | 404 probes, 2,586 packets |
| The window | 24 MB/s of photos, 1.5 MB/s to one backup | 68 MB queued | under 17 MB |
| | A backup's disk hangs for 5 s | 30 MB in its write queue | under 10.5 MB |
| A late commit suspends the window | The other backup's disk then hangs | a put takes 9.2 s | under 0.4 s |

On real processes, the window does not help when a node's own link is too narrow: photo PUT p99 was 6.9 and
7.6 s before, and 7.1 and 6.6 s after (two alternating runs, on a busy machine). Those puts wait at the narrow
node as their primary, and only a handover moves them.

The window has a cost. Three healthy nodes on a busy machine took 300 puts of 2 MiB a second, and fetched 0.2 to
1.3% of the bodies later (three runs); without the window, none. We assume stalls of a backup beyond 250 ms, and
did not trace them. Latency was within the noise (p99 18, 48 and 96 ms, against 19, 76 and 70).

## The deferred body was not built

A primary whose syncs take 300 ms now hands over before its write queue fills. Photo PUT p99.9 was 25, 46 and
48 ms, with no error. So a primary still stores every body, and refuses puts when its queue is full.

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| Whose window | Each group's: a pair of nodes shares up to hundreds of groups | Each pair's. It counts unacknowledged bodies, so it sees socket buffers and the peer's disk too. |
| When it applies | As soon as it is full: three 4 MiB puts would cost a healthy backup its copies | After 250 ms, and only while a quorum has less than half that backlog. Equal backups are never bypassed; admission bounds them. |
| How to tell late from lost | An echo for each lane. With about one message a second for each pair, it advances too seldom, and a marker costs the same packet as the probes. | A timeout like TCP's. Entries were never sent again on a timer, only after a rejection, so what remains is empty probes. |

An append with small bodies, and a snapshot's page, can still be sent again while the first is queued, until the
timeout has adapted. Only the bulk lane reports its progress.

## The timers of `src/group` that send

| Timer | Sends | Now |
| --- | --- | --- |
| Probe | An empty append | 1 to 8 times `retransmit_timeout_ms` |
| Query | A query | 1 to 4 times. A new map no longer repeats it. |
| Copy request | A request for entries | 1 to 16 times. Arriving bodies count as progress. |
| Snapshot request | A request for a page | 5 to 40 times |
| Notice | Watermarks | Unchanged: it travels with a heartbeat |
| Comparison | A scrub point | Only after a failed check, backing off to 60 s |
