# A moved node accepts the files of another replica

Open. A node is killed before any checkpoint has a row for an extent file. Its files and those of a node in another rack move to two disks, and the disks are swapped.
The node starts, and writes `body-state`. The other node then refuses its own disk.

The records of a store with one directory name a file by its id alone. `check_moved_files` therefore compares the first body of each file with the log,
and replicas of one group may have the same first bodies. One salt in the index decides the case, and an orderly stop always writes it.

A fix needs `extent_salt` in every record, and would not help a directory of 0.4.0. See [hard disks](../hard-disks.md#the-first-start-after-a-move).
