# Open: `PicketBodiesUndecodable` does not fire while more than M holders are down

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** Every coded read failed, but after 50 s the count of undecodable bodies was 0, and the health was `warning`.
- **Cause:** A round counts only the bodies whose repair it has tried, and that needs an answering holder.
- **Possible fix, not tried:** Count a group's coded bodies while fewer than K holders can supply them.
- **Expected failure:** `DamageStatus.KnownIssueBodiesCountAsUndecodableWhileTooManyHoldersAreDown`.
