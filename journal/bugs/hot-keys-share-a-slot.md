# Hot keys that shared a slot hid each other

- **Found by:** `Relays.ServeSeveralKeysOfOnePrimary`, once other changes had altered its random draws. It failed with 6 of 12 simulator seeds.
- **How it showed:** Of four equally popular keys of one primary, one got no relays for seconds. No answer was wrong.
- **Cause:** Each key that had no slot competed for the first of its four slots without relays, even if the other three were empty. The losers'
  reads counted as background load, which raised the threshold for the winner.
- **Fix:** A key takes the least read of those slots.
- **Test:** The same test, unchanged. It passes with seeds 1 to 40.
