# `replication remove` could not finish after a change of the URL, or a rebuild

A model tester of [the aborts in `remove`](late-completion-after-remove.md) left one event pending. Its delivery waited for a check, and `sync` refuses a replication that is being removed. `create` succeeded and did nothing.

The aborts now need no check, and go to the destination's current URL. If that is another store, the uploads at the former one remain. `create` fails during a removal.

Test: `test_remove_succeeds_only_after_it_has_aborted_a_late_completion`.
