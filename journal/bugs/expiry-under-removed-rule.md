# A removed lifecycle rule deleted objects and aborted uploads

- **Bug:** K1 and access-5. Found by a tester (a model) on 0.3.0.
- **Symptom:** A gateway that was frozen with its clock deleted 16 objects 5 s after DeleteBucketLifecycle had returned.
  A paused one aborted an upload.
- **Cause:** The gateway trusted its copy of the rules for 3 s of its own clock. An abort had no cancellation at all
  between its read and its delete.
- **Fix:** Each attempt of an expiry's delete carries the `access_key_version` under which the rule was checked, and the
  primary refuses it when it assigns a version if its own map has a later one. A primary's map may be late too, so a
  change of the rules returns only after a usage query, which waits for that map and for the log on every primary.
  Aborts take the same path. A lease or a query before each delete cannot work, because the host can freeze right after
  it.
- **Test:** `LifecycleTest.GatewayThatWasFrozenWithItsClockAppliesNoRemovedRule`, `RemovedRuleAbortsNoUpload` and
  `RemovalOfARuleFailsWhileAPrimaryMayLackIt`. `DetectsAPrimaryThatAcceptsAnOutdatedExpiry` and
  `DetectsARemovalThatDoesNotWaitForThePrimaries` show the failure without each half.
- **Cost:** One field in `WriteRequest`, which older nodes ignore. While a group is inactive, a change of lifecycle
  rules is stored but answered with 500: that group's log may hold a delete that its next primary commits. Any change of
  a key or document repeats the deletes in progress.
