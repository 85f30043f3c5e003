# A reply from before a read counted as its witness

**Found by** two model testers of release 0.5.0, who read the code and then aimed proxies at it.

**Trigger.** A partition puts a quiet client and a primary on one side. A backup's reply to one of the client's probes is delayed beyond the failover.
A get then returned the replaced body, through the library and S3. The same happened through a restarted relay, with a reply to its earlier process.

**Cause.** A read took its start tag from the witness table, which only knew the tags of operations and queries. A probe's tag, and half of an earlier process's, were higher.
Once the read had sent its own query, the table accepted the late reply, with its old epoch.

**Fix.** The start tag comes from the counter that makes every tag, as the gateway's key check already did. It costs nothing.
Raising the table's last tag in `make_tag()` would not have covered the relay, which has made no tag before its first read.
The gateway's key check, the scans' witnesses, the forwarder and the relays' own validations were read for the same fault. They match tags exactly, or use that counter.

**Why the model and 100,000 seeds missed it.** The model has no tags: it assumes that a witness was asked after the read began. In the seeds, every client sends a request
every few milliseconds, which makes any delayed reply outdated. The seeds now have a fault that idles a client, or restarts the relays, and releases held replies during
the first read after a failover.

**Tests.** `LateReplies.ReplyToAnEarlierProbeConfirmsNoRead` and `LateReplies.ReplyToAnEarlierProcessOfARelayConfirmsNoRead` failed before the fix. The weakened rule is `witness_after_last_request`.
