# A refused `create` removed an existing replication

A model tester of release 0.5.0 repeated `create` after a rebuild from an older backup. It was refused, and removed the replication with its pending deletes, because a state without a checked URL was taken for a new one.

The command now removes only a subscription that did not exist when it started. One that an interrupted `create` has left needs `remove`.

Test: `test_refused_create_keeps_a_replication_that_it_has_not_added`.
