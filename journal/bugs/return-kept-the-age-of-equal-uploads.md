# After a return, objects that were uploaded again with equal bytes expired early

A model tester found two gaps in [the earlier fix](equal-upload-keeps-old-age.md), by following the manual without a fault.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After the return from MinIO, an object expired after 43 of 70 days. | `picket-backup backup --mirror` kept every copy with equal bytes. | It writes a copy again that is over 5 s older than the original, if a rule may expire it. | `test_mirror_restarts_the_age_of_an_object_that_was_uploaded_again` |
| After the return from Picket, objects expired after 51 of 90 days: one got its rule's tag later, and one had 80 metadata entries. | The sync took a missing `x-amz-expiration` for no rule. That header follows the present tags, and is omitted beside many others. | A native read has `x-picket-may-expire` if any rule with `Days` has a prefix of the key. | `test_sync_restarts_the_age_of_an_object_that_was_uploaded_again` |

The cost is that a return writes more equal objects again, which then expire later than they could. At another store, only `x-amz-expiration` is available, so a later tag or rule there remains a known issue.
