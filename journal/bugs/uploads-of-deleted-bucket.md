# Multipart calls were answered from a deleted bucket (client-2, public-3)

- **Found by:** a tester (a model), on the programs of 0.3.0.
- **How it showed:** After a bucket was deleted and created again, a client with an old map listed the deleted bucket's
  uploads, and got `kNotFound` for an open one.
- **Cause:** Nodes checked the bucket of a read or a listing only for objects.
- **Fix:** They check it for upload records too. While a bucket is marked for deletion they answer no such request,
  because open uploads do not prevent the removal, which may have happened already.
- **Test:** `MultipartTest.ClientWithAnOldMapGetsNoAnswerFromADeletedBucket`.
- **Cost:** Multipart calls wait, or fail with `kUnavailable`, while their bucket is being deleted.
