# A rebuild revived removed replications and webhooks

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** A replication was removed after the backup. Once the operator had added its destination again, deletes at the
  source removed 10 of 10 objects there. For a bucket that had been deleted and created again, the advised sync emptied the second site.
- **Cause:** The rebuild suspended destinations, but not the subscriptions that use them. A replication kept the result of its last check.
- **Fix:** The rebuild invalidates that check, which gateways of release 0.5.0 obey too, and raises the state's revision above any
  that a running gateway has. The next sync checks the destination as a new one, and so refuses an empty source. A webhook gets a
  flag in the map, which putting it again clears. The output names both.
- **Cost:** Events wait for the operator, and a webhook that reaches `feed_max_bytes` meanwhile makes its bucket refuse writes.
  A gateway of release 0.5.0 ignores the webhook's flag.
- **Test:** `test_removed_replication_deletes_nothing`, `test_removed_webhook_gets_no_event` and `OutdatedBackupTest.ReplicationNeedsANewCheckOfItsDestination`.
