# A client without monitors kept writing to a dead primary (t8-4)

- **Found by:** a tester (a model), on the programs of 0.4.0.
- **How it showed:** A client that reached no monitor, and only repeated one put, got `kOutcomeUnknown` each time after
  the key's primary had been replaced.
- **Cause:** Its only replies came from the backups through which it probed the old primary, and a forwarder's own
  replies had no `map_epoch`.
- **Fix:** They carry the forwarder's epoch, and the client fetches that map from it. They still have no `boot_id`, so
  a listing does not count them as witnesses.
- **Test:** `Forwarding.WriterWithoutMonitorsLearnsOfTheNewPrimaryFromAForwarder`.
- **Cost:** None.
