# A tiny weight made placement loop for ever

- **Id:** review-4
- **Found by:** A tester (a model), on the programs of 0.3.0.
- **How it showed:** After `node weight rack:3 1e-20` with another rack down, the leader spun one core, and no group
  moved again.
- **Cause:** The rack's share rounded to 0. Its nodes were both receivers and invalid holders, so a replica moved
  between them without end.
- **Fix:** Only a node with a share receives replicas. The command also refuses weights between 0 and 0.01, as the
  configuration file does.
- **Test:** `Placement.EndsIfAWeightRoundsToNoShare`.
- **Cost:** None.
