# Open: a full `body_dir` that cannot punch holes never gets its space back

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** After three of every four photos were deleted, 53 MiB of live bodies still took 221 of 256 MiB, and 84 to 100 of 100
  puts got 507.
- **Cause:** `BodyEraser` moves the live bodies out of such a file only while space is not short.
- **Possible fix, not tried:** Let those moves use the reserve, as compaction does.
- **Expected failure:** `UnerasableFilesTest.KnownIssueDeletesFreeAFullDevice`.
