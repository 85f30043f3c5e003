# Catching up without a snapshot

## Problem

The entries for a lagging replica were kept only in memory: 4,096 for each group, or 109 minutes at the peak. After a longer absence,
or a restart of the peers, each group of the returning node took a whole snapshot. That was 27,430 bytes for each missed write.

## Options

| Option | Result |
| --- | --- |
| Keep more in memory | A day is 54,000 entries for each group. While a zone is down, that is 10.8 million for each node, about 3 GB. It does not survive a restart. Not built. |
| Store every applied entry, one row each, and load them at the start | A prototype: 244 bytes for each missed write, but 14 to 37% more CPU at saturation, always. Loading them has the same problem with memory. |
| A snapshot of only the rows that are newer than the receiver | It stores nothing. But deletes need a comparison of all keys, and an install in place is not atomic. At 8 bytes for each unchanged row, a short absence costs 1,300 bytes for each missed write. Calculated only. |
| **An archive, only while a member is down or lags, read on demand** | Chosen. 244 and 245 bytes for each missed write, and no snapshot, after two hours of writes and after the restart of all peers (4 nodes, 8 groups of 62,500 rows, one run each). |

## Decisions

- **Each replica decides by itself.** It starts when its map shows a member down, or when memory is about to forget an entry that a
  replica lacks. So a backup that becomes the primary has the archive too, and the protocol has no new message.
- **Rows are written in the batch that applies their entries**, up to 64 in a row. A crash therefore leaves no gap.
- **Rows belong to a table, not to a group.** After an accepted loss, sequences can repeat, but only in a new table.
- **A read verifies what it finds.** A gap, or another epoch at the receiver's position, leads to a snapshot as before.
- **An archive is dropped whole,** when every replica has caught up or at 250,000 entries. Trimming its start would help only if members
  are down in turn for days.
- **A snapshot is still used where it is far smaller:** beyond a page plus four entries for each object. 500 replaces of 10 keys cost
  51,405 bytes from the archive, which `BoundedState` refused.
- **A full disk writes none.** The index's journal is reserved for deletes there.
- **Pages are charged to the background budget,** unless commits wait for the receiver.

## Open

The CPU that the archive costs during an absence was not measured by itself. A member that returns after its replacement has finished is a
learner with an old log, and takes a snapshot, which keeps its bodies.
