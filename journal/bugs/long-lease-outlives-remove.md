# A copy was committed after `replication remove` had returned

A model tester of release 0.5.0 set `feed_lease_ms` to 180 s. A multipart copy on a slow link replaced a newer object 17 s after the command, which waits at most 30 s. A delivery may start a write until its lease ends.

A node now grants at most 30 s at a time, whatever the setting, and `remove` always waits that long. No primary renews a lease of a removed subscription.
A check of the subscription before each write would not stop a gateway that is cut off from the cluster. The cost: `remove` takes 30 s with a shorter setting too.

Test: `ReplicationFeed.LongSettingGrantsNoLeaseBeyondTheLimit`.
