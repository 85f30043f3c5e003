# Splits in the map, and when they happen

[local-split.md](local-split.md) covers the node. This page covers the map, placement and the monitors' policy.

## Storing the records

Live ids run from `split_count` to n + 2 `split_count` - 1. Every process holds the map, and much code keeps a group id across a change of map.

| Option | Verdict |
| --- | --- |
| A vector by id, with the split parents left in | Twice the memory. A stale id reads a record that no longer changes, so a check for a new interval would pass. |
| A deque from `split_count` on | A stale id is out of bounds, and each table of the leader must shift with it. |
| The first child takes its parent's slot, and the second is appended | Chosen. Tables only grow, and a stale id reads its first descendant, whose interval is newer. So the existing checks of intervals reject it. |

The design put a record's rare lists behind one pointer, which would have changed 250 uses. A vector of one pointer keeps them
unchanged. By the sizes of its fields, a record takes 88 bytes instead of 152. That is 17 MiB for the 204,800 groups that a cluster of six
nodes can reach, and 22 MiB at the limit, which misses the design's 20 MiB.

My first `overlaps()` lifted the higher id until both were equal. That finds a common ancestor, so any two groups with one root
overlapped. A test that compares each relation with the hash ranges found it.

## Placement during a doubling

If every live group counted as one, a node whose groups split early would seem twice as full, and its replicas would move. The
planner therefore places the groups of the smallest live depth, and both children take their parent's target. Siblings can differ
while they move. The one that has come further stands for both, so that a new plan does not undo its move.

## Which clusters split

| Option | Verdict |
| --- | --- |
| Every cluster | A test cluster of 32 groups would grow to 256. |
| A separate switch | Every test and every `--groups N` would need it. |
| Those without a configured `group_count` | Chosen. A cluster that followed the manual of 0.4.0 has one, so the changelog says to remove it. |

The design's conditions are kept, with two additions. Nothing splits for 10 s after a node goes up or down, because a doubling
issues ten epochs a second. `--force` splits the next group in any state, which also lets the seeds reach those states.

A primary that has not split after 500 ms yields to a member that has. Without that, a full primary blocks both children.

## The pace

| Version | Growth | Splits a second |
| --- | --- | --- |
| Every group is copied in advance, one at a time on each node | 6 to 18 nodes, on a busy machine | 4 to 5 |
| Groups with under 2,000 writes need no such copy, and four may split at once on a node | 6 to 600 nodes, in the last two doublings | 52 and 44 |

I had expected large clusters to split many groups at once. But groups split in the order of their ids, and neighbours are
siblings on the same nodes. At the first rate, the 25,200 splits up to 600 nodes would take 90 minutes. Large groups still take that
path, and I have not measured a doubling of them.

The faster version needs a limit instead. A doubling takes at least 60 s, so pauses of 50 ms meet under 0.1% of the requests.
That limit binds up to 3,200 groups.

## What the growth measured

[Results](../docs/results.md#growth) has the figures. No run had an error, a wrong answer or an incomplete listing, and all missed the target for p99.9.
The slowest reads are in the 10 s in which the new nodes start, before any group splits.

## Rebuilds

A rebuild first splits its map as far as any disk shows, and counts an unsplit copy for each descendant. In 399 random rebuilds
across splits, no write was lost. Four were refused although every node had called, and needed `--force`. That
fits the rule that two copies must end in a group's newest interval, which a power loss just after a split can break.

A tester found that a rebuild forgot the last call of an old client, so the first split came at once. A rebuild now restarts that day.
The day is measured by the leader's wall clock, so a leader whose clock is a day ahead ends it early.
