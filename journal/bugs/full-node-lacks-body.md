# A full node that lacked a body kept its groups (K28)

- **Found by:** A model, in earlier work on full disks.
- **How it showed:** A disk filled just before a put. After 12 minutes the object still had two copies, beside an empty node.
- **Cause:** Recovery fetches nothing without space, and the monitors moved no group for that.
- **Fix:** The node reports that state, and the leader marks it out after `mark_out_delay_ms`. The receivers must have the space, counting
  other programs' files, and no group may lose a failure domain. The node is marked in when its share has fitted for as long.
- **Tests:** `FullNode.IsReplacedUntilItHasSpace`, whose first half was an expected failure. The other `FullNode` tests check the guards.
- **Cost:** All of the node's groups move, and move back. This needs feature version 4.
- **No fix is possible** without another node in a third failure domain, as in a cluster of three: the copy has no disk to go to. The groups
  are then reported as degraded until space is freed. That is why `test_node_restarts_on_a_full_xfs_after_a_reflink_copy`, which has three
  nodes, still waits for every body before it fills a disk (K50).
