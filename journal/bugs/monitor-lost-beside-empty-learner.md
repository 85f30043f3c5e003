# `monitor lost` had no effect beside an added monitor that was still empty

- **Found by:** A tester (a model), on real processes.
- **How it showed:** The power failed while the replacement of a dead monitor was being added. `monitor lost` exited
  with 5, and the error advised a rebuild beside two intact disks.
- **Cause:** The learner's empty disk counted as a second lost one.
- **Fix:** Only a voter's damage counts. A committed promotion would be in the log of one of the remaining voters, and
  so in the candidate's.
- **Test:** `Trust.DeclarationElectsALeaderBesideAnEmptyLearner` failed before. The tester's case passes.
- **Cost:** None.
