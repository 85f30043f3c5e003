# Sets of fragment holders, and the monitors' guards

## Problem

Each coded body needs k+m holders that the map names. A record for each group would give 262,144 groups 2.4 million entries, and each
node 260 to 600 ranges to report. It would also multiply the combinations of four disks whose failure loses data. So 16 neighboring groups share one record.

## Which groups form a set

| Option | Result |
| --- | --- |
| A flat table that doubles at once | One delta rewrites every record, and merged deltas need their ids translated. Not built. |
| Equal hash ranges, with gcd(initial groups, 16) groups each | Built first, because `GroupLayout` then describes the sets too. A wrong guess: the initial count is 200/3 for each node, and no power of two. Ten nodes have 666 groups and would get sets of 2, and eleven have 733 and would get sets of 1. |
| 16 groups each, and the rest in the last initial set | Chosen. The ids are still those of a `GroupLayout`, so deltas merge as the groups' do. Only the ranges come from the groups. |

The first version of the split looked up the set after it had appended the second child, when the layout counts one initial group too many. It produced 7 sets for 5. The
test of merged deltas found that.

## Placement

A greedy choice of the least loaded node in the least crowded rack, with one ordered set for each rack. It runs on a background thread.

- The order by load alone repeats the same nine nodes, so a node's repair would read from eight disks. Each key therefore has a pseudo-random fraction of one range. With
  9,000 nodes and 16,384 sets, every node has 16 or 17 ranges, and the test's node has over 100 partners. That test, with two runs of the placement, takes 0.6 s on a loaded machine.
- "Distinct racks where possible" gives a ninth rack of one node a fragment of every set. The limit for a rack is instead the lowest at which no rack is over 1.15 times the mean.
- A lost holder is replaced even against E10, because a fragment in a crowded rack is worth more than none. The set then codes nothing. A drain waits instead, if the racks could hold the code.
- A holder that lacked the space for its repair was never replaced, and its incomplete set allowed no other move either. A tester found that. It now counts as lost for that set,
  and a range returns to a former holder only if the rest of it fits there.
- A planned move changes one holder of a set at a time. The new holder is incomplete meanwhile, so 6+3 can still spare one more node.

The leader's cost with 9,000 nodes, 262,144 groups and 16,384 sets, in CPU time of its loop on a loaded machine, from synthetic reports:

| Work | Without sets | With sets |
| --- | --- | --- |
| One full report of every node | 60 to 160 ms | 210 to 380 ms |
| One status | 55 to 140 ms | 135 to 215 ms |
| The input of a placement, in one step | | 300 ms |
| The same, 256 sets in each step (chosen) | | 10 ms a step, and 40 to 60 ms in the one that estimates the free space |

A placement starts at most every 9 s at that size, and an eighth as often while the map is unchanged and every set is complete. The sets add 0.65 MB to a map of 4.1 MB.

## A set may have no holders

Creating the sets with holders would have kept every reader simpler. Three cases need the empty state:

- Rebuilt monitors create the sets at the first reported range. Holders chosen then would move all data. The placement waits until every running node has reported, and prefers
  the node that has each index. The scenario moves 0 bytes.
- A cluster that has converted back can shrink below k+m nodes.
- The command returns without waiting for a placement.

## Two codes at once

A change of the code races with a primary that is just making a row pending, and a rebuild can bring back an old code. Refusing every such case needs a fence
across all primaries. Instead each former holder names its table, and primaries convert back any row whose code is not the map's. So every choice of the monitors is safe.

They adopt the code whose rows have the most bytes. Counting ranges was a wrong guess: the primaries send lists to the backup's holders at once, which
gave the old code 27 empty ranges against 18 full ones in the test. [So was counting the bytes on the disks](erasure-coding.md).

## Discarding kept fragments

`discard-copies` releases a kept copy by raising the loss's version. That cannot release fragments: `may_have_unrecorded_loss` stays true for good, and fragments can be kept
when no copy is. A flag in the loss would also release the fragments on a disk that is absent. So holders report their kept bases, and the leader
answers with those that the operator has discarded. The cost is that the command must be repeated after a change of leader, or for a holder that was down.

## Status

A group without a current report counts as neither clean nor safe to stop. Its missing fragments are estimated from its last report. The first version omitted them, although after a wiped disk
82 of 800 groups had no current report while 322 fragments were counted.

The health told operators to delete undecodable objects, and nothing named them. Keys in the primary's report would need a limit, and a failure of four disks affects every body of 16 groups.
Reading each body to find them takes a timeout for each. So `check-chunks` asks the primaries for their whole lists, and matches those against the manifests that it scans anyway.

The forecast of added disk reads is a calculation, 2k−1 for each uncached read of an eligible body. It has not been compared with a measurement on hard disks.
