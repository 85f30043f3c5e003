# An overload that reached `client_max_in_flight` at once was never detected

- **How it showed:** Six nodes on one core got four times their capacity. Admitted requests had a p99 of 3.2 s on an idle machine, and 0.3 s on a busy one.
- **Cause:** An idle machine has twice the capacity, so the surge filled the limit of 8,192 calls in 150 ms. The detector needs four steps of growth, 40 ms apart.
  The limit then held the count on a plateau, as a closed loop does, and the full queue was served oldest first.
- **Wrong guesses:** The load generator was late (by 403 ms at most), or writes queued inside the nodes (none took 512 ms there).
- **Fix:** A call that the limit rejects counts as growth, for the nodes' windows and for those of large bodies. At 220,000 offered calls a second on a busy machine, the
  p99 fell from 2,753 and 4,588 ms (two runs) to 344 (one run). It was 352 ms in one run on another machine.
- **Test:** `FlowControl.SurgeThatReachesTheLimitAtOnceLeavesNoStandingQueue`.
- **Cost:** A program that keeps running into the limit now also has its oldest waiting calls refused.
