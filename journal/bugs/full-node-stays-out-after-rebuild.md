# A node that was out as full stayed out after a rebuild

- **Found by:** A tester (a model), on real processes.
- **How it showed:** It was still out long after space had been freed, and the health named no problem.
- **Cause:** The map tells only a mark-out for being down from the others, so the rebuild took it for an operator's.
- **Fix:** The same flag is set for a full node. The rebuild takes a flagged node that is up for a full one.
- **Test:** `RebuildTest.AFullNodeIsMarkedInOnceItHasSpace` failed before. The tester's case passes.
- **Cost:** None.
