# Two notification configurations that were replaced by one lost a backlog

- **Found by:** A model tester of [the fix for a new `Id`](new-id-discards-events.md).
- **How it showed:** The put succeeded, and the pending events of one of the two never arrived.
- **Cause:** A subscription has one outbox, so it takes over the events of only one predecessor.
- **Fix:** The other stays as a *retired* webhook, which selects no event and is not part of the S3 configuration. A gateway removes it once every group
  reports an empty outbox. That removal is by id, because a client may have reused the name. It needs feature version 6: an older gateway would list it.
  Below that, the events were still discarded. Such a change is now refused, also while an older gateway is known.
- **Rejected:** Retiring only a webhook whose filter overlaps the new one's would still have kept one backlog and dropped the other. Counting retired webhooks towards the limit
  of four would refuse some valid configurations for good, since the same change retires them.
- **Cost:** Removing one of two configurations of a destination no longer discards its events; `picket feed remove` does. A key's event in a retired webhook can arrive after a newer one.
  While one exists, each gateway asks every group for a backlog every 2 s.
- **Tests:** `Feed.WebhookThatReplacesTwoKeepsBothBacklogs`, `test_merge_of_two_configurations_waits_for_the_upgrade` and `test_merged_configurations_deliver_both_backlogs`.
