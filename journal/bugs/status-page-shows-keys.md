# The status page showed object keys without authentication

A model tester of release 0.5.0 found a failing delivery's key on the page, in the replication's state and in the problems.

Both printed the gateway's error. A separate field for the key would not have been enough: the error also quotes the store's message and the keys of a nesting conflict,
and gateways of 0.5.0 keep sending the old text. So neither the page nor the problems have any text from a delivery or a sync.
The cost is that `picket status` refers to `picket feed status` for the cause. No metric has such text.

Test: `test_status_page_shows_no_key`.
