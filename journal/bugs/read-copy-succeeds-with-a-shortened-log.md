# `read-copy` exited with 0 after damage had shortened the log

- **Found by:** A tester (a model), on real processes.
- **How it showed:** With one sector of zeros in the log, it saved 1 of 10 lost writes.
- **Cause:** A group's log ends at the damage, and the command ignored that the replica was rolled back.
- **Fix:** It saves what it can, names the last version, and exits with 5. It still cannot save the intact bodies after
  the damage.
- **Test:** `test_read_copy_fails_if_damage_has_shortened_the_log` failed before.
- **Cost:** It also exits with 5 for a replica that was rolled back earlier and has not caught up.
