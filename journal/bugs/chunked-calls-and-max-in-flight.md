# A closed loop of chunked calls was refused (client-6)

- **Found by:** a tester (a model), on the programs of 0.3.0.
- **How it showed:** Over 3,000 of 4,096 gets of objects with 4 small parts got `kOverloaded`. With
  `client_max_in_flight = 1`, a chunked put refused itself.
- **Cause:** Each chunk in flight counted against `client_max_in_flight`.
- **Fix:** Only a call's first chunk counts. While 1,024 further chunks are in flight, each call requests one at a time.
- **Test:** `LargeObjectTest.ChunkedCallCountsOnceAgainstMaxInFlight`.
- **Cost:** None.
