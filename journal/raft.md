# Consensus for the monitors

## Problem

The monitors must never issue an epoch twice, although any of them may come back with an empty or
old disk. Plain Raft assumes that a disk remembers every vote and acknowledgement. A failover also
has to fit into T3: 3 s for losing the leader and then detecting a failed rack. Debian has no
maintained Raft library, so `src/raft` is our own.

Unless stated otherwise, times are simulated (0.1 to 0.5 ms one way, 0.1 to 1 ms for a sync).

## Failover

| Choice | Why |
| --- | --- |
| Heartbeat 30 ms, election timeout 150 to 225 ms, pre-vote | A stall of 100 ms plus one heartbeat interval stays below the timeout. With every host stalling 20 to 100 ms twice a second, 3 and 5 monitors held no election in 10 minutes. The first choice, 100 and 500 to 750 ms, replaced a silent leader within 800 ms. |
| A follower whose own timer fired late waits 15 ms more | The heartbeats that arrived during its stall are read first. |
| A leader that is heard again within 1 s of being given up raises the timeout to 1.25 times its silence, for a minute | A fixed 150 ms would hold an election for each longer stall of an overloaded host. With stalls of 100 to 400 ms twice a second there were 2 elections in 10 minutes. |
| A leader resigns after 1 s without a quorum, as before | No failover waits for that, and 300 ms would depose a leader whose followers stall. |
| Of two simultaneous pre-candidates, the lower id continues | A split vote costs a second timeout, which would pass 1.2 s. |
| A refused connection starts the pre-vote after 8 to 23 ms | Over 100 seeds each, with 3 and 5 monitors, a silent leader is replaced within 250 ms and a killed one within 50 ms. |
| Followers answer before their sync, and again after it | Liveness does not wait for a disk. With the leader's disk hung, a command commits within 5 ms, and the leader hands over after 1 s. It does so only if others commit without it, so uniformly slow disks cause no handover. |
| The timeout doubles with each failed election | With syncs of 800 to 900 ms, a fixed timeout would expire before any vote is durable. |

On real processes, with the leader of three stopped by SIGSTOP, in three alternating runs of 8 stops on a
busy 32-vCPU VM:

| | Until the next leader | Idle CPU of the leader, and of a follower |
| --- | --- | --- |
| 100 and 500 ms (a82a1c9) | 459 to 694 ms | 0.42 to 0.45%, and 0.14 to 0.22% of a core |
| 30 and 150 ms | 130 to 201 ms | 0.69 to 0.93%, and 0.30 to 0.54% |

The leader's own work is far below the timeout. With 600 scripted nodes and 40,000 groups, the longest
event took 8.5 ms of CPU, both in steady state and while a new leader handled a rack's failure.

## Storage

One checkpoint file and one preallocated log file, with one write in flight. Serial writes make the
rule for damage simple: an invalid record before a valid one cannot be a torn write. Every start
rewrites the checkpoint. That syncs what a crashed process left in the page cache, and no new record
ever lands on the remains of a torn one.

The cost: a monitor acknowledges nothing while it writes a checkpoint, once for every 2,048 records
or 8 MiB. Segments with a background snapshot would avoid that, with more recovery states to get
right. Revisit it if checkpoints of a 20 MB map show up in failover times.

A monitor could not start on a full disk, because a start writes a checkpoint. A reserve file now holds
that space. Appending to the old log instead would put new records on the remains of a torn one, and
recycling the log file would still leave the checkpoint without space.

`raft_crash_test` cuts the power at every write, sync, rename and removal of the real files, in five ways
each. It found no fault, and it detects a log file that is removed too early.

## Where S16 needed interpretation

1. **"Every monitor" includes learners, and monitors whose removal is not known to be committed.**
   The first guess was "every voter". Counterexample: voters A and B promote C; A and C commit x,
   while B still knows C as a learner; A is wiped; A and B are unanimous, and x is lost with one
   lost disk. Replacing one of three monitors passes through that state. `UnanimityIncludesLearners`
   reproduces it with the rule weakened.
2. **Silence counts only while the observer hears a majority, and nobody that it hears reports the
   silent monitor.** Read literally, a monitor that was cut off for 10 minutes may omit a leader that
   was working a moment ago, and trust a follower whose disk has just been rolled back. All monitors
   therefore exchange a presence message every 500 ms, which also keeps their connections open.
3. **`bootstrap` may stay set.** A candidate with an empty log needs every listed monitor's vote, and
   a monitor with a log refuses it. Omitting a monitor excludes empty voters. The flag matters
   only when every listed monitor is empty, which includes a wiped cluster of one monitor.
4. **A cluster id** keeps a rebuilt cluster apart from survivors of the old one. It is compared only
   once committed: an uncommitted first entry can legitimately be replaced.

## No timer outvotes a disk

The first design let rebooted monitors omit a minority after 10 minutes of silence. One rolled-back
disk, a power cut and a slow host then lose commands under default settings. The timer is now off
(`raft_absence_timeout_ms` is 0), and two rules replace it.

| Option | Verdict |
| --- | --- |
| Unanimity alone | One dead host of five blocks the cluster after every power cut. |
| A majority plus one, committing with a majority of the electors | Unsafe. The bad disk may have voted for the absent monitor in a later term. The fourth elector can still complete that election while three others commit. |
| The same, counting any unverified follower towards the four | Unsafe when the bad disk changes: the first is repaired under a later leader, a second is rolled back, and both acknowledge to the stale one. |
| A majority plus one, committing with as many of the electing boots | Chosen. Four of five elect within 500 ms of starting. |
| For three monitors: a command that edits the configuration on disk | Needs stopped processes, and a wrong id splits the cluster. |
| For three monitors: `picket monitor lost`, held in memory | Chosen. It counts only on the candidate, for 5 s, and until the lost monitor is heard. Without the last condition one rollback loses a command (`DeclarationEndsWhenTheMonitorReturns`). |

The random test passes 12,000 seeds with these rules. The price: five monitors used to survive two undetected rollbacks at once, and now survive one, which
is the fault model. Two disks that are known to be empty or old still lose nothing.

## A directory of an earlier installation

Raft already ignored such a monitor, but it served its map to any client that chose it. A client cannot
tell which map is right, so the monitor has to: it reveals nothing until it has followed a leader or
heard a majority of its own voters with its own cluster id. The only monitor of an installation is its
own majority, so it also listens for a second, and stops serving while most of the listed monitors are
foreign. The cost is that a monitor which restarts alone serves no map to new clients.

## Bugs that the random test found

Both were stalls, in 4 of the first 2,700 seeds; the 300 default seeds showed neither. Each now has a
scripted test.

| Symptom | Cause | Fix |
| --- | --- | --- |
| No leader after all hosts rebooted | A removed monitor had the newest log and knew of its removal, so it did not campaign. The others did not know, needed its vote, and were refused. | Any monitor with a log campaigns, non-voters later, and hands over after winning. |
| The same | Addresses came from the newest configuration only, so a monitor whose removal was uncommitted got no vote request. | Addresses come from every configuration since the commit index. |

The first scripted version of figure 8 passed even with its rule weakened: the command was one byte
longer than a chunk, so its tail travelled with the new term's no-op. Every such scenario therefore
runs twice, and must fail with the rule weakened.

## Residual risks

- A unanimous election picks the newest surviving log. If a majority of the disks is lost or rolled
  back at once, that log may lack committed entries. The rule is kept, because a cluster restored
  from one copy has to start by itself. A single monitor has no protection against its own rollback,
  and neither has one that is rolled back to a time when it was the only monitor.
- `picket monitor lost`, and an absence timeout that is set, trust a rollback that no marker or record
  shows.
- A marker that is restored together with its disk, as by a snapshot of a running VM, hides the
  rollback.

## The group model

`model/group.pml` found no violation of S1 to S15 outside exception (c). Its first bounds were too
large: leases with 4 intervals, and down marks with 3 intervals and 2 writes, each passed 32 million
states and 4 GiB without finishing. Erasing the records of intervals that every node has left, and
the acknowledgements of committed entries, halved the `peering` case from 8.4 to 4.1 million states.
The features are checked in pairs, because all of them together do not fit.
Disk faults with a complete membership change (3 intervals) were stopped after 81 million
hash-compacted states, with no violation so far; the checked case ends at the joint interval.
