# Open: a body device that fails every read counts as complete

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** Every scrub exited with 0 and reported 12 of 12 mismatches as repaired. The health was `ok`, and `ok-to-stop` approved
  another member, which left one readable copy.
- **Cause:** A failed read marks one body as missing, and its rewrite counts as a repair without being read back. The idle probe discards
  its result.
- **Possible fix, not tried:** Stop the node after recurring read errors, as for the index.
- **Expected failure:** `DamageStatus.KnownIssueScrubFailsBesideABodyDeviceThatFailsEveryRead`.
