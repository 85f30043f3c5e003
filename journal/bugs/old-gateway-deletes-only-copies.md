# With a gateway of 0.5.0 left, the advised sync deleted the only copies

- **Found by:** A model tester, who followed the upgrade's steps.
- **How it showed:** After a loss, between feature version 6 and the gateways' restart, `replication sync` said that it keeps the copies, and deleted all ten.
- **Cause:** The feature version counts monitors and nodes. Six rules took it as proof about the gateways.
- **Fix:** A check of the known gateways gives a clear error, but cannot stop one that starts later. So the rules that protect data are enforced where an old gateway has no say:

| Rule | Fence |
| --- | --- |
| The protection after a loss, and `replication remove` | An old gateway neither delivers nor syncs unless the state has the checksum of its destination. The monitors alter that checksum from a loss until its sync ends, and during a removal. |
| A suspended webhook | The primaries lease none of its events. |
| Suspended CORS rules | The monitors omit them for a gateway that reports an older feature version. |
| A retired webhook | The change is refused while an old gateway is known. |
| `mark-failover` after `revoke` | [It waits](failover-beside-old-servers.md). |

- **Considered:** Giving old gateways no leases at all from feature version 6. That needs a field in each poll, and stops all events in every upgrade.
  `includes_suspended_keys` does not tell the releases apart: the first attempt used it, and the test with 0.5.0 failed.
- **Cost:** In those states an old gateway holds each event that it takes for 10 s, and then fails it. A loss raises `access_key_version`.
- **Limit:** An old gateway that starts while a retired webhook exists lists it in the bucket's configuration. It delivers its events correctly.
- **Tests:** tests/s3/test_old_gateway.py, and the rule `old_gateway_replicates_after_loss`.
- **Open:** A model tester measured that cost. With one old and one upgraded gateway, 19 of 120 objects were still pending after 99 s. Granting the old one no lease would end it, and was not tried.
