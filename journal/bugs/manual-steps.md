# Manual steps after a fault (K29), and faults beyond the model (K9)

Found by models that compared the documents with the requirements, which ask for convergence without manual steps.

## Fixed: `node in` for a slow disk

- **Symptom.** A node that was marked out for a slow disk stayed out after the disk was fast again.
- **Cause.** Only an operator's command or a new disk cleared that reason.
- **Fix.** The leader marks the node in once it has been up and not slow for `slow_disk_drain_delay_ms`.
- **Test.** `DrainedDiskTest.ReturnsOnceItIsFastAndLaterEachTime` failed before.
- **Cost.** A drained disk gets only probes. One that is slow only under load is therefore refilled, demoted and drained
  again. The wait grows from 30 minutes to 2, 8 and 32 hours; a new leader starts again at 30 minutes. `node out` ends the cycle.

## No fix is possible: `node lost` and `monitor lost` after a power loss

A and B lose power while C is unreachable. Compare two executions:

1. Both disks are intact, and hold every acknowledged write.
2. A and C had acknowledged one more write, which B never received. A's disk returns as it was before that write.

The second has one rolled-back disk, which the fault model tolerates. A, B and the monitors can hold the same bytes in
both, since the power loss took the markers. Any rule that serves in the first therefore loses a write in the second,
after whatever delay. Only C, or someone who knows what happened to the disks, can tell them apart. The same holds for
the monitors' log. Recording each write on a third host before its acknowledgement would be a different quorum.

## A feature: `discard-copies`

A kept copy exists only after an operator's `node lost`, `accept-loss` or rebuild. It holds the last copy of writes that the
group went on without. Erasing it loses them. Merging it is not linearizable, because clients may since have read the older
versions. Moving it aside, so that the node can hold a current replica meanwhile, needs a second namespace in the store.

## No fix is possible: K9

| Fault | Why |
| --- | --- |
| Two disks of a group, or of a monitor quorum, are damaged or rolled back | A write is acknowledged on two of three disks. If those two lose it, no copy remains. If both are rolled back, the state equals one in which it never happened. Waiting for three disks would stop writes whenever one node is down. |
| A running virtual machine is restored with its memory | Every local record returns with it. Together with the member that missed the write, it cannot be told from a paused node, for which the group must fail over without the third member. A generation id from the hypervisor would be a new input, and not every restore changes one. |
| `long_down_delay_ms` or `raft_absence_timeout_ms` above 0 | These settings choose to serve in the first execution above. Both are 0 by default. |
