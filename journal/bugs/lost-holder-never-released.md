# Converting back never released a lost holder

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** One of exactly K+M nodes was declared lost, and the bodies were converted back. `node remove` and `node drain` stayed refused.
- **Cause:** A set loses its holders only after a complete round, which needed an answer from every holder. No node could replace the lost one.
- **Fix:** While coding is off, a retired holder does not keep the round of a group without coded or pending rows from being complete. The list must still be agreed.
- **Test:** `PlacementChange.ConvertingBackReleasesALostHolder`.
