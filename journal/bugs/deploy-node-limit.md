# Deploy accepted more nodes than can start

- **Id:** K36. Found by a model in an earlier review.
- **Symptom:** An earlier `picket deploy` wrote files for more than 4,096 nodes.
- **Cause:** It did not check the ids against `kMaxNodeCount`.
- **Fix:** None was needed now: 6ded188, which is in 0.3.0, added the check. The report was outdated.
- **Test:** The inventory with 4,097 nodes of `test_bad_inventories_are_refused` in `tests/cluster/test_deploy.py`.
