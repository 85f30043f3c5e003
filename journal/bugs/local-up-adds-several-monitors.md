# `local up` sometimes failed while it added several monitors

- **Found by:** A model that ran the testers' cases, on real processes.
- **How it showed:** `picket local up --monitors 3` on a cluster of one monitor ended with "another change has not committed".
- **Cause:** Unlike `monitor add`, it did not repeat a change that the leader refused during an earlier one.
- **Fix:** It repeats the change for up to 30 s.
- **Test:** `test_local_up_adds_a_monitor_while_another_change_is_uncommitted` is a race, and failed in 1 of 5 runs before.
- **Cost:** None.
