# Expiry stopped in every bucket without a report

- **Bug:** K25 and stress-6. Found by a tester (a model) on 0.3.0.
- **Symptom:** Nothing expired if one bucket's rules could not be parsed, or if the cluster had 10,000 buckets before
  its first rule. The health was `ok`.
- **Cause:** The parser's error left the loop over all buckets. The bucket for the rules' progress could not be created.
- **Fix:** Unparsable rules count as none. PutBucketLifecycleConfiguration creates the bucket first, and fails if it
  cannot. The status reports both states. An exemption from the limit would make clients of 0.3.0 reject the map.
- **Test:** `LifecycleTest.UnparsableRulesStopOnlyTheirOwnBucket` and `RuleIsRefusedIfItsProgressCannotBeStored`.
- **Cost:** None.
