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
lower bound. Bucket ids follow the epoch for the same reason.

## What it cannot do

Buckets and access keys exist only in the monitors and in maps. With no running node, they are as old
as the backup. A node that joined after that backup, and has not called in, is not waited for, because
nothing shows that it exists.
