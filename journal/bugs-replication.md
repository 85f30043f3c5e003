# Bugs found in replication, membership and recovery

| Found by | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| Simulator | P5: a wiped node stayed down for ever. | Named only as a retired member, it had no role and sent no heartbeats, while its old peers kept accusing it. | Watching is mutual by node id, in any incarnation. |
| Simulator | P2: acknowledged writes were lost. | A primary chose node 0's log. Node 0 then restarted with its index lost, the primary copied from the new, empty process, saw that committed states differed, and rebuilt itself from it. | A peering reply describes one process. It is dropped when that node boots again, and a copy starts over. |
| Simulator | P5: a primary copied the chosen log for ever. | Each request named its commit position. When a whole batch after it was already in its log, the position never advanced. | A position names the last entry known to match the source. |
| Simulator | P5: a replica was offered a snapshot, and abandoned it, for ever. | The source had trimmed its log to an entry between the commit position of the replica and its divergent tail, so neither end of its position matched, yet the snapshot was not needed. | The last entry of that snapshot is committed, and becomes the position. |
| 40 real hosts | A scrub during rebalancing reported success after comparing half of the objects. | A group that changed primary was dropped by the old one and not known to the new one. | Nodes count the groups that they compared. `picket scrub --wait` repeats an incomplete scrub, and fails if it stays so. |
| Audit | A stale `if_version` succeeded after a bucket was deleted and created again. | The new bucket id hashed the key to another group, whose versions repeated the old ones. | Placement uses a hash of the bucket name, which is part of the id. |
| Scenario `DamagedLog.DoesNotExcuseALongDownMember` | P1: after a power loss, with the other copy down for 10 minutes, the writes of the last 500 ms were lost from a truncated segment. | Nothing recorded the size of a segment, so a cut through its newest frames looked like a torn write. | The size is part of the file name, and a shorter file is damage. |
| Simulator | P5: the monitors never elected a leader again. | A working monitor was removed while its replacement was still an empty learner. One of the two remaining voters then lost its disk. | That removal is refused until the learner votes, and `picket monitor remove` waits for it (`Membership.ReplacesMonitorsIncludingLeader` in `raft_test`). |
