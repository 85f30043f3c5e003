# A split vote cost a whole election timeout

- **Id:** None
- **Found by:** A model, with the project's own test.
- **How it showed:** Seed 175 of `Replication.ReplacesSilentOrKilledLeaderQuickly` exceeded its 50 ms after a further
  disk operation had shifted the random numbers. It was the only one of 8,000 seeds.
- **Cause:** Two of four monitors won their pre-votes within 0.5 ms, and got two votes each. Both then waited for the
  election timeout.
- **Fix:** A candidate that hears a rival with a higher id retries after half a heartbeat interval, or four times its
  own delay on slow disks. Only its first election does so, which keeps the backoff.
- **Test:** That test, unchanged.
- **Cost:** None.
