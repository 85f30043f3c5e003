# `PicketBodiesUndecodable` did not fire while more than M holders were down

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** Every coded read failed, but after 50 s the count of undecodable bodies was 0.
- **Cause:** A round counts only the bodies whose repair it has tried, and that needs an answering holder.
- **Fix:** The monitors count all coded bodies of a group while fewer than K indexes have a holder or a former holder that is up.
  Counting complete holders was rejected: holders that each lack another fragment can still supply every body.
  The first version also counted a holder whose node had just started on an empty disk, so the count was there before `check-chunks` could list the bodies.
- **Test:** `DamageStatus.BodiesCountAsUndecodableWhileTooManyHoldersAreDown`.
