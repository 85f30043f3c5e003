# A gateway could get the keys before the monitors knew it

- **Found by:** A model, by reading the code. It was reproduced in the simulator only.
- **How it showed:** A gateway whose pings were lost fetched the keys, but was not in the monitors' list. A revocation
  therefore did not have to wait for it.
- **Cause:** Only pings carried the gateway's report, and nothing ordered them before the query for the keys.
- **Fix:** The query carries the report. The leader commits its list before it answers, as before.
- **Test:** `LeaseTest.MonitorsKnowAGatewayThatFetchesKeysAlthoughItsPingsAreLost`.
- **Cost:** A field in `CommandRequest`, which 0.3.0 ignores.
