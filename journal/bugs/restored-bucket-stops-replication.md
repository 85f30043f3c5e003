# `restore-bucket` stopped the bucket's replication

A model tester of release 0.5.0 replicated a `recovered-ID` bucket, and then restored its name. Each gateway kept reading the old name. It now replaces its `BucketReplication` when the name changes.

Test: `test_replication_continues_after_restore_bucket`.
