# `apply-deletes` cannot date a change of tags, or identify the destination's cluster

A row stores the log position of its last change of tags, but no time. So the command cannot tell the second site's change from one that
was replicated before the failover. It keeps both, and prints their keys. A fix needs a timestamp in `VersionState`.

A destination is an S3 URL, and `--remote-config` names monitors. The command refuses the source's cluster and a cluster without the bucket,
but not a third cluster that has such a bucket. A fix would store the destination's cluster id during the check.
