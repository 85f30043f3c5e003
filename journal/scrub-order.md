# A scrub reads in disk order, and after repair

## Problem

Release 0.4.0 verified one group after the other, in key order. Groups share segments, so 93% of its reads were seeks. It
also queued for the budget like repair, and took two thirds of the disk reads while groups had two copies.

## Order

| Option | Result |
| --- | --- |
| Sort within a group | Not built. A group has one body in 200 of a segment, so each read is still a seek. |
| Read each segment's frames, and look up each body, as compaction does | Not built. The lookups are random reads of the index. A damaged frame hides its bodies, so it needs a proof of completeness and a second method. |
| Scan the index for the next locations, sort them, and read ranges (chosen) | Every row is covered by construction. With 60,000 thumbnails, a node made 765 reads and 42 seeks. |

All locations of 12.5 million rows would take 400 MB. A round takes a sixteenth of them, or 524,288 if that is more, so it needs
25 MB and a scrub scans the index up to 16 times. That is about 25 GB of budget, beside 15 TB of bodies. With bodies of a few bytes,
the scans cost more than the reads.

A round keeps no keys. A body that fails costs one more scan of its group, once for each damaged segment.

The stored progress of a periodic scrub is now a location. One that 0.4.0 had begun starts again.

## Repair first

| Option | Result |
| --- | --- |
| No scrub while a body is missing | Not built. One body that no node can supply would stop every scrub. |
| No scrub while repair makes progress | Not built. Moves can last for weeks. |
| A 32nd of the rate, until 3 s after the last body or snapshot (chosen) | `RecoveryRate.RepairGoesBeforeScrub` |

The comparisons of the indexes are not paced, as before.
