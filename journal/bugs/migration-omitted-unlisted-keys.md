# A migration omitted keys, and its check succeeded

**Found by** model testers of release 0.5.0.

**Trigger.** MinIO holds `17` and `17/poster.jpg`. It serves both, and lists only the first. `backup --mirror` and `check --mirror` exited with 0,
although the copy of the second was outdated. SeaweedFS hides other names, and a store may rename `a//b`.

**Cause.** The mirror trusted both listings.

**Fix.** Both commands compare the two listings at their end, which costs two more of them. A key fails if one store lists it, and the other serves the same version of it before and
after a listing that lacks it.

**What remains.** A key that the source has never listed. MinIO returns it for none of the prefixes `17` and `17/`, with or without a delimiter. Only a deeper prefix such as `17/c/` works,
which would have to be guessed. Deleting `17` would reveal it, but a migration must not change its source. This has an expected failure.

**Tests.** `tests/s3/test_backup_listings.py`.
