# A renamed rack became two failure domains

- **Id:** leads-8. Found by a tester (a model).
- **Symptom:** After a rack was renamed and given a new host, 8 of 32 groups had two copies in it, with the health `ok`.
- **Cause:** `picket deploy` gave the new name a new number, while the old hosts kept their files.
- **Fix:** `state.json` records each host's rack number; for an older state, it is read from the generated files. A rack
  whose hosts had a number that no other rack keeps takes that number. If the inventory itself gives it another number,
  the run is refused. Hosts that move between racks are named, because their files must be copied.
- **Test:** `test_renamed_rack_keeps_its_number` and `test_renumbered_rack_is_refused` in
  `tests/cluster/test_deploy.py`.
- **Cost:** `state.json` has the new key `host_racks`. A whole rack's number can no longer be changed.
