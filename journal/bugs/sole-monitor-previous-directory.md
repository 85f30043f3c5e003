# A single monitor led on its previous directory

- **Found by:** A model, from a tester's lead, on real processes.
- **How it showed:** The only monitor moved to a copy of its directory, created a bucket, and returned to the original
  without a reboot. It denied the bucket, and the health was `ok`.
- **Cause:** The original's marker still said "verified", and only an unverified monitor listened to the nodes first.
- **Fix:** A verified one listens too, until the nodes of two hosts have pinged it or 3 s have passed. A node's newer map
  keeps it waiting, as after a reboot.
- **Test:** `SoleMonitorTest.DoesNotLeadOnAPreviousDirectoryThatStillHasItsMarker` failed before.
  `LeadsWithoutAnyNodeAfterAProcessCrash` covers the timeout.
- **Cost:** A single monitor's restart takes up to 3 s longer. It still leads if no node reaches it in that time.
- **Second fix:** A tester (a model) cut it off for 5 s. It then kept leading, although the nodes showed a newer epoch. It now exits at such
  a ping, and its next start waits.
- **Third fix:** Until that ping, it could not tell this from a crash of its process while no node runs. It now
  [waits for a majority of the nodes](../single-monitor.md) in both cases, without a timeout.
