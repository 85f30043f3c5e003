# An anonymous read of a recovered bucket's name got 403

- **Found by:** A lead from a review by a model, reproduced on the real programs. Promise S11.
- **How it showed:** Between `monitor rebuild` and `restore-bucket`, an anonymous GET got `AccessDenied`, which a CDN may
  cache. The manual promises 503 for every call with that name.
- **Cause:** The lookup for policies and CORS rules took any name that the map lacks for an absent bucket.
- **Fix:** It compares the name with the recovered buckets' ids, as the client's lookup does.
- **Test:** `test_name_of_a_recovered_bucket_gets_503_until_it_is_restored` in tests/s3/test_public_objects.py.
- **Cost:** Until `restore-bucket`, a caller without a key can tell that the name was in use.
- **Not changed:** `picket.gateway` is recovered like any bucket. PutBucketLifecycle then gets 503, with the command to run.
  A tester (a model) found that the status did not name that bucket. It does now, which the same test checks. The rebuild does not assign
  the name itself, because a hash can collide, and the gateways delete objects in that bucket.
