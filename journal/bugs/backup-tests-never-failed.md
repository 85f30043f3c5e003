# The tests of `picket-backup` had never been seen to fail

- **Found by:** A model that reviewed the tests.
- **Check:** A model made 39 mutants of the program, each with one rule broken, and ran `tests/s3/test_backup.py` on each, without
  the slow tests that seemed unrelated. Twelve survived; two of them break rules that those slow tests check.
- **Cause:** The other ten had no sensitive test. A second difference hid the ignored one: another ETag hid the version, and an equal
  time hid the mirror's comparisons. No two keys collided after normalization. Nothing refused a read, lost the response to a
  record's replacement, or failed a completion after status 200.
- **Fix:** Three tests are stricter, and four are new. All 39 mutants now fail a test. None showed a bug in the program.
