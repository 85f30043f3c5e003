# A move filled the `data_dir` beside a `body_dir`

A model tester of release 0.5.0 drained a node in a cluster whose SSDs were 69% full of small objects. The drain was accepted, the receiver's
`data_dir` reached 100%, and up to 50 of 60 puts got 507.

A node with a `body_dir` reported the live bytes of both devices against the space of the hard disk alone, and the monitors checked only that.

Nodes now report the used bytes and the garbage of `data_dir` too. The monitors estimate a replica's size on each device, and apply the
[fill limit](../fill-limit.md) to both: in moves, drains, mark-outs and marking in. A node of release 0.5.0 does not report these, so its `data_dir`
stays unchecked until it is upgraded. Nodes that share an SSD each count all of its free space.

Test: `SpaceGuard.DrainLeavesSpaceInTheDataDirectoryBesideABodyDirectory`.
