# A node that missed a split cannot rejoin on a full file system (open)

A member was down while 8 groups became 32, and another program filled its file system. With 24,000 keys of 2.7 KB, it split 4 replicas and then waited.
When a second member failed, the groups refused requests. The status advised `picket node lost` for that second member, which would not have helped.

A local split copies the rows. Without free space they go to the index's journal, and the copy pauses once a quarter of that is used, to leave the rest to
deletes. The stopped replicas take no deletes, so nothing frees space. A store that only its own puts have filled keeps a reserve for the index, and splits.

| Option | Result |
| --- | --- |
| Let the copy use the whole journal | The journal has at most 32 MiB, and a full node's index has gigabytes. The node's other groups would lose their deletes. |
| Remove the parent's rows while copying | Without a flush, removals take journal space too. |
| Let the children share the parent's table | It needs no space, but every count, checksum and scan would have to filter by range. Not built. |

Such a node is now marked out after `mark_out_delay_ms`, if other nodes can take its groups (`FullJournal.MemberThatCannotSplitIsReplaced`). It keeps the parent's
replica until it has space. With three nodes nothing can replace it.

The status names the full node, and advises `node lost` for no group that has a member with an unsplit replica.
`KnownIssues.MemberThatMissedASplitRejoinsOnAFullFileSystem` checks that, and has the expected failure.
