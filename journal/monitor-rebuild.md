# Rebuilding the monitors

## Problem

After the monitors' majority is lost, their state has to come from somewhere else. Two things must
hold: no epoch or boot id is issued twice, and no group gets members that lack a committed write. The
second is the harder one, because a node erases every replica that the map does not give it.

## Options

| Option | Verdict |
| --- | --- |
| Promote the surviving monitor's log | It may be behind, and there may be no survivor. |
| Restore a backup and skip some epochs | Groups that moved since would go back to nodes that have erased them, and the real holders would then erase theirs. |
| Nodes write every map to disk | A sync for each epoch on every node, and applying a map would stop being a free fence. |
| Ask the nodes | Chosen. |

## Why it is safe

Running nodes hold maps in memory. A group cannot have activated a later interval unless a majority of
its previous members applied a later map. So once every node that is up in the newest collected map has
made contact, and none knows a higher epoch, that map's members are still right.

A restarted node has no map, but its boot request lists the last version of each of its logs. Every
interval begins with an activation entry, so a version above the map's epoch shows a later interval.
Such a group goes to the nodes with the newest logs. A committed entry is in two logs, and any log that
ends at or after it contains it, so the two newest logs hold every committed entry and any quorum of the
new members has one of them. All other holders become former members and keep their data.

Epochs resume 2^32 above the highest that any node names. That is 13 years at ten a second. A second
rebuild from the same backup could pick the same number, so the wall clock in milliseconds is a further
lower bound. Bucket ids first followed the epoch, but milliseconds since 1970 exceed their 40 bits: the
ids wrapped, and the monitors skipped bucket creations. They now count from the last id, and a rebuild
skips as many as there have been seconds since 1970, which leaves room for 600 rebuilds.

## Nodes that the map lacks

The first version waited only for the nodes that were up in the map. After a cluster grew from 3 to 6
nodes, a rebuild from the older backup gave groups to nodes that had erased them, and the real holders
then erased theirs.

| Option | Verdict |
| --- | --- |
| Refuse whenever a log is ahead of the backup | Any reboot since the backup does that, so `--force` would become routine. |
| Compare with `initial_node_count` | It never changes after the first deployment. |
| Each node stores the highest node id that it has seen | Complete, but it needs a sync before a node applies a map, and existing disks lack it. |
| Count each group's copies | Chosen. |

A group whose members mostly still run is current. For any other, every node of the map must answer,
up or down; three copies must be found; and if one is ahead of the map, two must end in the newest
interval. A group that moved to an unknown node fails that: the node that left has erased its copy, or
has stopped at an earlier interval. A disk that the map calls retired counts if it is ahead of the map.

A forced rebuild first left the old members in place. Those that had erased a group then activated it
empty, and answered "absent" while the real copies were kept out of reach. A member that shows no copy is
now recorded as retired, so such a group waits for `accept-loss`.

## What it cannot do

Buckets and access keys exist only in the monitors and in maps. With no running node, they are as old
as the backup. Counting copies misses one case: at least two members of a group were replaced by unknown
nodes, and the power failed before the nodes that left had erased their copies, while every other group
is complete too. The rebuild therefore marks each group that it could not prove current, so that a newer
copy is kept when it appears.

## Disks name their peers

Counting copies missed one case: two members had moved to nodes that the backup lacks, and the old holders had not
erased their copies yet. Each node now repeats its boot record with the replicas of its groups whenever they change.
That needs no extra wait: the record precedes the joint interval's activation entry in the log, and a majority of the
old members holds that entry. The count stays, for disks that release 0.1 wrote last.

## What an outdated table can do

| State | Outdated entry | Missing entry |
| --- | --- | --- |
| Feature version | Raised by the disks | |
| Buckets | Returns empty. A reused name is released. | Recovered from the disks, also from late ones |
| Versioning | Enabled if it ever was | The same |
| Access keys | Suspended until named | Denied |
| Policies, CORS and lifecycle rules | Suspended until put | No effect |
| Public-access blocks | Suspended, which forbids public policies | The same |
| Destinations | Suspended until added | Events wait |
| Webhooks | Suspended until put | Events are lost, and the output says so |
| Replications and their states | Suspended until a sync | The same, and the second site stops changing |
| Settings | In force, and the output says so. Each was valid once. | The default |
| Disks' positions and stop records | Positions are lower bounds. Stop records are dropped. | A restarted disk is unverified anyway |
| Incarnations, epochs, and the ids of buckets and subscriptions | Skipped | Skipped |
| Gateways | Waited for until forgotten | Known from their next ping |
| Old clients | Assumed for a day | The same |
| Losses and kept copies | Recorded again from the copies | The same |
| Tags, affinities, events and replies | Harmless | Harmless |
