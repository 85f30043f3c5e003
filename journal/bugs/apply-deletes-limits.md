# `apply-deletes` deleted in a third cluster, and kept an object whose tags had been replicated

A destination is an S3 URL, and `--remote-config` names monitors. The command refused the source's cluster and a cluster without the bucket,
but deleted in a third cluster that had such a bucket. A Picket destination now reports its cluster id, the check of each sync stores it, and the
command refuses every other id. Looking for the replication's access key in that cluster would have needed no stored field, but the failover revokes that key.

A row stored the log position of its last change of tags, but no time. So the command could not tell the second site's change from one that
was replicated before the failover, and kept both. The reverse replication then brought the deleted object back. `VersionState` now has the primary's time.
The first fix dated only tags, so a promotion during an earlier failover kept the object in every later one.
A time inside the client's `TagSet` was rejected, because empty bytes stand for no tags.

The command also skipped every key that had an object at the source. After an unsent removal of the current version, the return made that version current
at both sites. The command now copies the promoted version.

Tests: `test_apply_deletes_*`.
