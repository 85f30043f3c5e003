# Open uploads delayed reclamation on full disks (client-7)

- **Found by:** a tester (a model), on the programs of 0.3.0.
- **How it showed:** With full disks and 100 open uploads in a group, a deleted object's chunks were still there after
  65 s.
- **Cause:** The put of each upload's age record failed with `kNoSpace`, and each failure ended the reclaimer's pass.
- **Fix:** The pass continues after that failure.
- **Test:** `ExpiryTest.OpenUploadsDelayNoReclaimOnFullDisks`.
- **Cost:** None.
