# Resent writes excused the primary that had caused them

- **Found by:** A model, in one of about 40 closed-loop preloads on 60 hosts.
- **How it showed:** Puts to one primary timed out three times in a row, and it kept its roles for over 30 s. It had received 39,396 writes, and a neighbour 5,042.
  15,917 were duplicates, and 18,791 had expired.
- **Cause:** Those counted as load. With 1.5 times the median node's load, a node is hot, which excuses every delay but its disk's.
  That was inferred from the counters: the monitors' inputs were not recorded.
- **Fix:** A write that is a duplicate or has expired is no load, like a probe. In the simulator, the host is then demoted after 5.1 to 6.4 s, and without the fix not within 15 s.
- **Not covered:** A node cannot recognize a resent read, so those still count.
- **Test:** `ResentWrites.ExcuseNoStalls`.
