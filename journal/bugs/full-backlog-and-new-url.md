# A full backlog and a changed URL deadlocked `sync`

A model tester of release 0.5.0 let the destination return under another URL after the backlog had reached `feed_max_bytes`. The command waited for the gap row, which waits for deliveries, which wait for the check of the URL.

With a gap in the backlog, the command now starts a first sync for its check, waits for the gap, and starts again. A gap no longer ends a sync that is still in its check, because the scans follow it.

Test: `test_sync_repairs_a_full_backlog_under_a_new_url`.
