# `feed remove` of a retired webhook also removed the configured one

- **Found by:** A model tester.
- **How it showed:** A retired and a configured webhook had one `Id`, and equal rows in `feed status`. Both were removed, so later uploads got no event.
- **Cause:** The removal was by name.
- **Fix:** The status shows the kind `retired webhook`. If any has the name, the command removes only those, by id, and says so.
- **Test:** `test_removal_of_a_retired_webhook_keeps_the_configured_one`.
