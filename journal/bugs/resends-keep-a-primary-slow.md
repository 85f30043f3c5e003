# Resent writes kept a slow primary slow

- **Found by:** a model, in two runs on 60 hosts. Release 0.5.0 has the same client code.
- **How it showed:** A primary that was short of CPU received 450 duplicate writes a second beside 70 new ones, and three times its usual messages. In a closed
  loop of 768 puts, its puts timed out for 30 s. No answer was wrong.
- **Causes:**
  1. A later reply acknowledges earlier requests, but a write passes the primary's queue twice. After a probe's reply it looked lost, and was resent every second.
  2. The reply to any earlier forwarded probe counted as proof that only the direct link was broken. The change of route resent all writes and discarded the window's samples.
  3. Each resend was reported to both backups as a late write.
- **Fix:** A resend waits for twice the node's recent write latency, up to 5 s, and such a node's late writes are not reported. Only a forwarded probe that was sent after the
  direct one can change the route. A silence that has ended by itself delays the next probes. A broken connection and a new primary still cause a resend at once.
- **Cost:** A message that is lost without a broken connection is resent later, if its node was slow. A link that fails within 3 s of a stall is bypassed up to 1 s later.
- **Still open:** Until its first slow write has ended, a client has no latency to go by, and resends as before. In the model that lasts 4 s.
- **Tests:** `SlowPrimary.GetsEachWriteOnce`, in six seeds: no error and 1.00 to 1.04 requests for each call. With `resend_to_slow_node` it has 165 to 383 errors and 1.5 to 1.6 requests, and with
  `accept_earlier_probe` 79 to 192 forwarded writes instead of none. `LateNode.RepeatedStallCausesNoProbe` checks the delay of the probes.
