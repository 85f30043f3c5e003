# A node that restarted often never scrubbed (replication-10, admin-16, disk-7)

- **Found by** testers, which are models, on release 0.3.0.
- **Symptom.** A node that restarted twice in each `scrub_interval_ms` finished no scrub, and its damage stayed.
- **Cause.** Each boot drew a random time for the previous scrub.
- **Fix.** `store-state` holds the wall time of the last scrub's end, and the next group of a periodic scrub,
  which continues there after a restart. Only the first boot draws a time. A stored time in the future counts as
  equally far in the past.
- **Tests.** `ScrubOfRestartingNodes.FindsDamage`, with a scrub that is shorter than a process and one that is
  longer.
- **Cost.** Two more fields in `State`, which earlier releases ignore.
