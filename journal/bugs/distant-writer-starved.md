# A client with a round trip above 2 s could not write a busy key

Found by a tester (a model), in the write stamps of this release.

- **How it showed:** Behind a link with 2.3 s of delay, a delete timed out after 30 s while another client put that key once a second.
- **Cause:** The primary dropped a held attempt after 2 s, before its confirmation arrived. That confirmation then restarted the hold of a later
  attempt, so none ever had priority for a whole round trip.
- **Fix:** A hold lasts 2 s plus the age of the attempt's stamp. A confirmation applies only to a hold that is older than its stamp.
- **Tests:** `WriteOrder.ClientWithARoundTripOfSecondsWritesABusyKey` failed before, and with only the first change. The tester's case passes.
- **Cost:** The attempt of a client that has crashed can stay in memory for 10 s.
