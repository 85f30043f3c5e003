# `ok-to-stop` approved a stop beside a hung disk or a cut link

- **Id:** t18-3
- **Found by:** A tester (a model), on the programs of the unreleased 0.4.0.
- **How it showed:** A backup's syncs hung while its group had no write, or the two backups did not reach each other.
  `ok-to-stop` exited with 0 for another member, and after its stop 5 of 5 puts failed.
- **Cause:** `check_stop` only counted complete copies.
- **Fix:** Two of the remaining complete members must have no hung disk, and must not suspect each other.
- **Test:** `CommandTest.OkToStopRefusesIfARemainingMemberHasAHungDisk`,
  `CommandTest.OkToStopRefusesIfTheRemainingMembersDoNotReachEachOther`.
- **Cost:** None. A fault counts once it is reported, which takes 5 s for a hung sync.
