# Leases and deadlines with clocks that stop

## Problem

A frozen virtual machine can resume with `CLOCK_BOOTTIME` where it was. A frozen primary or relay then served
stale reads for the rest of its lease, a timed-out put could follow a later delete, and a frozen client sent
its put again after the nodes had forgotten the request id.

## The design, and why we left part of it

The design keeps one corrected clock for each node: the latest time that any connection's offset implies.
Counterexamples, found on paper:

1. A first message that was delayed by d makes the offset too large, and the next one looks exactly like a stop
   of d. So any slow client could void every lease and every deadline on a node, again and again.
2. P is frozen and stays primary. A put times out. A delete arrives on a *new* connection, which shows no stop,
   and the put then passes its deadline and revives the key.
3. An offset that is an hour old, to a clock that is 2% slow, hides a stop of 72 s. With the margin added to a
   shared clock, that clock runs away.
4. If stamps are on the corrected clock, a jump between an offset and a stamp hides a later stop of that size.

So there are three mechanisms, and each has weakened rules that scenarios catch:

| For | Mechanism | Cost |
| --- | --- | --- |
| Leases and key leases | Each request is judged by its own sender's offset, with the drift margin, on the raw clock. Two samples are kept, 250 ms apart, so that one precedes the lease. | One hash lookup. A quorum round trip for a connection's first request, and after about 10 s of silence. Clients of release 0.1 send no time, so all of their requests take it. |
| Write deadlines | A second clock follows the peers only. A write needs a lease or an echo before it gets a version, and raises its group's floor to its own sending. | The same round trip, for the same requests. |
| The client's resends | Two replies of one node bracket its clock exactly, so a stop shows without false alarms. It is subtracted from the deadline. | One probe to each backup's process. |

A peer that restarted during the stop shows nothing of it. Voiding all deadlines at each new peer would cost
every client a refusal after each reboot of any of 32 peers. A new peer instead becomes a witness as soon as an
older one echoes a later stamp, and deadlines are voided only if a write is confirmed before that.

A node first counted as a client's witness from the time of the probe. A probe that was delayed until after the
stop then showed nothing, and a scenario applied a put twice. It now counts from the reply, and a new client's
first write waits for one backup's reply, which travels beside the primary's.

For the client we also considered the servers' side: a watermark of expired request ids for each client, or the
primary's clock in each request record. Both need new persistent state in snapshots and in the store.

## What remains

A client and its node that are both frozen; and a primary and a backup that are both frozen, where a delete from a
new connection carries no evidence at all. A large correction caused by one peer's delayed first message leaves the other peers' offsets behind,
and they catch up at 2.5% of the elapsed time; a stop in that window is underestimated for write deadlines only.

## The second round of holes

Reading the code found five more executions, each with one frozen host at a time. All are scenarios now.

**At most once needs no clock.** A frozen client applied a put twice when its samples of the backups were 30 minutes
old, because their drift margin hid the stop. And when every node restarted, no node could show a stop, so no put in
progress was resent. The prototype resampled the backups every 30 s, and the design suggested a monitor as one more
witness. Both would have grown a mechanism that had failed twice. Options for a logical replacement:

| Option | Why not |
| --- | --- |
| The map epoch as the counter | Request ids could not expire while the monitors have no quorum. |
| A position in the group's log | A client has none for most of 40,000 groups, so each write would need a round trip. |
| A watermark for each client | Unbounded state in every group. |
| **An origin (interval, primary's clock), and a bound in each record** | Chosen. One integer in each entry and request row. |

The clock in an origin only orders values: a wrong one can cause a refusal, never a second application. The bound
travels in the records, so neither snapshots nor the store need a separate watermark; the table keeps its newest record
instead. A record goes only when its successor is 35 s old. Without that rule, the first write after a failover of an idle
group would have made the table refuse the other pending ones. The client lost `NodeClocks`, its probes of
the backups, and the wait of up to 20 ms before a first put.

**The order of a timed-out put still needs clocks.** We tried on paper to refuse a write if its key has changed since the
client's clock sample. That is safe without any clock, but a slow client starves on a key that others keep writing. So the peers' clocks stay, with two repairs:
the echo gives a lower bound of each offset, and ending all deadlines covers the oldest sample that a client may use.

**A client on the node's host** gets no lease. Virtual machines that were cloned while running share a boot id; they then
count as one host, which is the behaviour of 0.2.0.

**A client's stop hid a later, shorter stop of its primary,** for as long as it sent that node nothing in between. The node
sees the difference of the two stops as a late request, so a request that seems more than 250 ms late now takes a quorum.
Two stops of nearly equal length still cancel. No rule can see that without a message in between.
