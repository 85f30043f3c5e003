# An interrupted deletion of a bucket made every gateway unready

- **Bug:** record-1. Found by a tester (a model).
- **Symptom:** `/readyz` was 503 on all gateways for a minute. Without monitors, requests for other buckets got 503 too.
- **Cause:** The gateways' probe looked up an absent key in the first bucket, which nodes do not answer while that
  bucket is being deleted.
- **Fix:** The probe skips such buckets. Whether a gateway may serve no longer depends on it, but on
  `ConfigurationLease`.
- **Test:** `DocumentTest.BucketThatIsBeingDeletedDoesNotSilenceTheNodeProbe`.
- **Cost:** None.
