# A single monitor's second copy is an epoch on the nodes

## Problem

A single monitor could lead without confirmed changes of buckets and access keys: on
[an old disk after every node had restarted](bugs/sole-monitor-with-restarted-nodes.md), and on
[a previous directory if it heard no node for 3 s](bugs/sole-monitor-previous-directory.md). The nodes stored an epoch up to 500 ms after
the reply, any two hosts sufficed as witnesses, and each uncommitted log entry was assumed to issue an epoch.

## Options

| Option | Result |
| --- | --- |
| Refuse clusters with one monitor | It would break small installations and local clusters. |
| Elect first, and then compare the exact epoch | The election appends an entry of a new term, which makes an old log look newer to monitors that were added since. |
| Report the epoch that the store's periodic write has stored | Up to 900 ms for each command, by the two timers. |
| Every node syncs every epoch | Up to ten more syncs a second in a failover, in clusters that have three monitors too. |
| **The monitor requests a sync for each change, and waits for a majority at its start** | Chosen. A command costs one more round trip and sync. |

## Design

- The reply waits until no earlier map has a majority of nodes without a later epoch. A majority of the current nodes is not enough: after
  growth, an old disk counts only the first nodes. Revocations already used this test, so they share `can_majority_lack`.
- That alone would need the first nodes for ever. So every node also syncs the epoch of the latest join, and the monitor stores that it has.
- `kAlreadyExists` and `kNotFound` wait too. They are what the repetition of an unconfirmed command gets.
- At its start, the monitor applies the uncommitted entries to a copy of its state. That gives the exact last epoch and the nodes to count.
- A node with an empty disk is no witness. One that has restarted [may have an old disk](bugs/sole-monitor-restored-with-a-node.md).
- Boots and failovers do not wait. Commands about nodes, losses and settings wait only for the nodes that are up, because an operator needs them while most are down.

`SoleMonitorTest` has both former expected failures as passing tests, and shows each loss with one of the two rules weakened.

## Cost and limits

- With most nodes down, a single monitor confirms no change of buckets, keys or documents, and after any restart it waits for them or for
  `picket monitor lost`. Before, a restart of its process waited 3 s at most.
- At first, the nodes that joined before the first bucket counted as one map, as they do for revocations. A disk from before that bucket
  could then lead with its own nodes, if those had been down ever since, and deny every bucket. Now each first boot counts
  (`first_boot_epoch`). The cost: if a cluster's first node dies before it hears of the second, it must be removed before the first bucket.
- A disk from before the first node has nobody to wait for. Its map has no groups, and clients take no map without groups as proof that a bucket is absent.
- An old disk can still lack such a command if most nodes were down. Its reply says so.
- The replies wait only from feature version 5.
