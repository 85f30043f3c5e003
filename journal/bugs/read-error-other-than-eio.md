# A start took any failed read for a bad block

Found by a model that reviewed the code, before release 0.4.0.

- **How it showed:** With ENOMEM, a start could discard readable blocks.
- **Cause:** The check for EIO was lost when `RecoveryReader` replaced the disk's own zero fill.
- **Fix:** Any other error fails the start.
- **Tests:** `test_error_other_than_eio_fails_the_start`, the successor of `BlockingReadTest.FailsForAnyOtherError`.
