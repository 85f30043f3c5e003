# Open: completions hold part lists outside the gateway's memory budget

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** 500 small completions of an upload with 10,000 parts grew the gateway by 718 to 804 MiB. The documented bound was 262
  MiB.
- **Cause:** `scan_parts` reserves no memory, unlike the listings.
- **Possible fix, not tried:** Charge the scan as a listing is charged.
- **Expected failure:** `test_completion_needs_memory_for_its_part_list` shows the cause: with an exhausted budget, a listing is refused,
  but a completion reads its parts.
