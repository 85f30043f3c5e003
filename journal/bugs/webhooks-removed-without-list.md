# A key without list removed a bucket's webhooks

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** A key with only `--write` put an empty notification configuration, which discarded 20 pending events.
- **Cause:** Only the new configurations were checked.
- **Fix:** The key needs list for each former one too. The command names the prefixes that were checked, and the monitors refuse it if a
  webhook has another. Lifecycle rules had the same gap: replacing or deleting one now needs the right of its actions. Deleting a
  policy still needs only configure, because it takes access away, as a block does.
- **Test:** `test_removing_or_changing_a_webhook_needs_list_for_its_prefix` and the next test in tests/s3/test_rights_at_commit.py, and
  `CommitRightsTest`.
