# A deletion that its client had given up removed a bucket that was configured since

- **Found by:** A model tester, by reading. A test of the monitors reproduced it.
- **How it showed:** A deletion had marked the empty bucket, and stalled. Another client set its versioning, a document or a webhook, which succeeded. The deletion then removed the bucket.
- **Cause:** A deletion is two commands. The second takes a new fencing token, and only a creation cleared the mark.
- **Fix:** Each of those changes clears the mark, so the deletion fails and asks to be repeated. A change that only removes webhooks does not, because that is how a bucket with pending events is emptied.
- **Test:** `LateCommandTest.ConfigurationOfAMarkedBucketEndsItsDeletion`.
