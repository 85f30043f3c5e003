# Before the import, a deleted CORS rule applied once more after an outage

- **Found by:** A tester, which is a model.
- **How it showed:** While a gateway of 0.2.0 remained, a read of the rule failed in an outage. The cluster healed and
  the rule was deleted. The first preflight 10 s later got 200.
- **Cause:** Cached CORS rules serve while they cannot be read, and a failed read of any age counted as that.
- **Fix:** A failed read counts for one second.
- **Test:** `DocumentImportTest.DeletedCorsRuleIsNotUsedAfterAnEarlierFailedRead`.
- **Cost:** In an outage before the import, a request after an idle second can wait one second for the rules.
