# A hedge came long after a backup's stall had ended

- **Found by:** a model, in traces of `SilentRack`.
- **How it showed:** A read's primary had failed, and one backup stalled. The read ended up to 90 ms after that backup had replied again.
- **Cause:** No hedge is sent while a backup is later than the primary, and the next check had the exponential backoff of a spent budget.
- **Fix:** That check repeats at twice the hedge delay. In the first 300 ms of a zone's failure, the slowest read took 83 ms instead of 93, as the mean of 24 seeds. Without the rule it takes 85.
- **Cost:** A timer every few milliseconds for each such read. `ZoneTail`'s GET p99 was 177 ms against 186, as the mean of 40 seeds. Of capacity seeds 41 to 520, 25 miss a limit with this and the later changes to the client, against 20.
- **Test:** `StalledBackup.DelaysAHedgeOnlyUntilItReplies`.
