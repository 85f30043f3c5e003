# Relays waited for a hot object's slow primary

- **Found by:** a model, on 600 hosts, where the object's p99 was 1.7 s although the relays could have asked the backups.
- **Cause, in the simulator:** A client hedges at a percentile of its own reads, and diverts a read only if its primary is an outlier among its nodes. A relay reads from one
  primary, which therefore set both references itself. Its hedges also ran out of budget. That the hosts had the same cause is inferred, not traced.
- **Fix:** A relay hedges after three round trips of the faster backup, has a token for each read, and diverts whenever the primary's window is full.
  The slower backup's round trip was tried first: one stall then delayed the hedges for a second.
- **Gain:** With 3,200 reads a second and a primary that loses 62% of its time, the p99 of three seeds fell from 139, 184 and 110 ms to 65, 60 and 60. With 22 replaces a second, it fell
  from 206, 128 and 574 to 100, 107 and 76. With a healthy primary it stayed at 31 to 37 ms, and the messages rose by under 1%.
- **Still open:** Backups that disagree are not asked again. With a zone down there is no hedge. On a large cluster, the object's median is still that of the relays' intervals.
- **Test:** `SlowHotPrimary.IsAvoidedByTheRelays`, which fails with `relay_hedges_like_client`.
