# After a pause of the nodes, reads waited for bodies that never came

- **Found by:** a tester (a model). Release 0.5.0 has it too.
- **How it showed:** 200 downloads needed their next chunk while all nodes were paused for 3 s. 10 to 57 of them timed out 7 s after the nodes had resumed, and were truncated.
- **Causes:**
  1. A body arrived, and waited for its witness. The answer to a resend then replaced it, and the read waited for the first attempt's body, which it had discarded.
  2. With a `body_dir`, all chunks were ready at once, and the nodes' send queues dropped some after their announcements. That is by design.
  3. The check that finds a lost body was due after the time that all bodies in flight take at the measured rate. The pause had made that 50 to 500 s.
- **Fix:** The later answer takes over the body of an equal row, and the earlier attempt counts as ended. The check's interval is at most a quarter of the timeout, and is computed again each second.
  No download was truncated in four runs of the tester's script, two with a `body_dir`. Those still took up to 4.5 s after the resume.
- **Cost:** On a link that needs over 2.5 s for its bodies in flight, a holder without progress is replaced sooner.
- **Tests:** the three of `LostBody`.
