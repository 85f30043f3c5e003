# `check-chunks` called objects without a body readable

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** `accept-loss` continued from a node that had the log, but was still fetching bodies. The check exited with 0, and nothing named
  the small objects that were unreadable too.
- **Cause:** It tested only that a chunk's row exists.
- **Fix:** The primary already asks every replica for its missing bodies each second. It now keeps what such a pass found nowhere, and the check asks
  for that list in each group without a complete replica. The list is refused if a source was silent or installing a snapshot, if the sources or their
  processes have changed, or if it does not cover every missing body. The check also cannot tell while any node is down and not declared lost. Reading
  every body from the client was rejected: it takes weeks, and a timeout is no answer. It costs 40 bytes for each lost body on each member. A body
  that fails every read on every replica counts as lost. `accept-loss` prints how many bodies the chosen copy lacks.
- **Test:** `test_check_chunks_lists_the_objects_whose_rows_have_no_body` in tests/cluster/test_all_clear_signals.py, and the scenarios
  `LostBodyLists`.
