# After `feed remove` of its successor, any put discarded a retired webhook's events

- **Found by:** A model tester, as a lead. A test on real processes reproduced it.
- **How it showed:** The next notification configuration removed the retired webhook, even if it had the same destination.
- **Cause:** A retired webhook followed the successor of its destination's configured webhooks, and there were none.
- **Fix:** It then stays as it is. The client cannot see it, so its put says nothing about it.
- **Test:** `test_retired_webhook_outlasts_the_removal_of_its_successor`.
