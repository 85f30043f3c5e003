# The steps for a kept copy skipped lost changes of tags

- **Found by:** A model tester who followed them for 120 keys with random lost writes. No release had it.
- **How it showed:** The two keys whose row was `tagged` kept their old tags.
- **Cause:** Step 1 skips rows whose `CONDITION` is `-`, which a `tagged` row has.
- **Fix:** The tags have a step of their own.
- **Test:** None runs that step, because it needs an S3 client's own command.
