# Nothing reports an object whose chunk was lost with `accept-loss` (open)

- **Found by:** A model, from a tester's lead, on real processes.
- **How it showed:** One of two groups continued empty. Three of eight chunked objects were still listed, and each get failed
  with exit code 5, while `scrub --wait` exited with 0 and the health was `ok`. Deleting them worked.
- **Cause:** The manifest and its chunks are in different groups. A scrub compares the replicas of one group, and follows no manifest.
- **Fix:** None. No read returns wrong bytes, and the operator has accepted the loss. A check across groups would be a new
  feature. docs/operations.md says how to find such objects, and the read's error names this cause too.
- **Test:** `tests/cluster/test_losses.py::test_scrub_reports_an_object_whose_chunks_were_lost` is the expected failure.
