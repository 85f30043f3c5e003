# One change of a key stopped S3 and the monitors

- **Bug:** stress-1. Found by a tester (a model) on 0.3.0.
- **Symptom:** With 9,000 keys and 20 gateways, one `access-key create` made most gateways answer 503 for 30 s or more.
- **Cause:** Every gateway thread loaded all keys for each change, and repeated its query every 500 ms, so the leader's
  backlog fed itself.
- **Fix:** The leader logs which keys have changed in its term, and sends only those. A gateway that is further behind
  loads pages of 128 KiB. The query is repeated after 4 s, or at once for a new leader or connection.
- **Test:** `AccessKeyTest.GatewayLoadsOnlyTheKeyThatHasChanged` and
  `GatewayLoadsEveryPageFromALeaderThatLacksTheChanges`.
- **Cost:** New fields in the query, which older monitors ignore.
