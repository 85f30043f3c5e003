# A backup of a mistyped prefix succeeded

**Found by** a model tester of release 0.5.0.

`picket-backup backup --prefix /users/` copied nothing from a bucket with the keys `users/...`. It and `check` printed "0 failed" and exited with 0, because only `restore` tested for an empty selection.
All commands now fail for a prefix that selects no key. A script that splits a small bucket by fixed prefixes must omit the empty ones.

`test_prefix_without_keys_fails` failed before the fix.
