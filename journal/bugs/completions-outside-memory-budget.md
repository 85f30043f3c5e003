# Completions held part lists outside the gateway's memory budget

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** 500 small completions of an upload with 10,000 parts grew the gateway by 718 to 804 MiB. The documented bound was 262 MiB.
- **Cause:** `scan_parts` reserved no memory, unlike the listings.
- **Fix:** It charges the nodes' pages, and twice each part that it keeps: once for the page, and once for the scan's own copy or the second scan of a valid completion.
  The gateway holds the reservation as long as the page. It counts towards the bucket's transfers, as the completion's document does.
- **Result:** The same case grew the gateway by 55 MiB, in one run. 493 of its 500 completions got `SlowDown`.
- **Cost:** A completion or ListParts of more than a few dozen parts can get `SlowDown` while its bucket's share is used up.
- **Test:** `test_completion_needs_memory_for_its_part_list`, which was an expected failure.
