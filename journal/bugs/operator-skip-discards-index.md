# `skip_unreadable_data` emptied the last copy

Found by a tester (a model), before release 0.4.0.

- **How it showed:** With one unreadable index sector and no other copy, the setting lost all 1,500 objects.
- **Cause:** It also made the start verify and replace the index.
- **Fix:** The setting does neither. Only the replies of intact peers replace an index.
- **Tests:** `test_operator_skip_keeps_an_unreadable_index`.
- **Cost:** Without such peers, an operator must remove an index that does not open.
