# `monitor backup` replaced a link or a special file with the secrets

- **Id:** access-9
- **Found by:** A tester (a model), on the programs of 0.3.0.
- **How it showed:** With a symbolic link as FILE, the command exited with 0 and left a regular file in its place.
- **Cause:** The finished file was renamed over any existing path.
- **Fix:** The command refuses a FILE that exists and is not a regular file.
- **Test:** `test_backup_replaces_no_link_or_special_file`.
- **Cost:** A job that named a link must name its target.
