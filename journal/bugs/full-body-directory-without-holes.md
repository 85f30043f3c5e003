# A full `body_dir` without hole punching never got its space back

A model tester of release 0.5.0 filled a `body_dir` on a file system that refuses to punch holes, and deleted three of every four photos. Puts
stayed refused, and each node logged 1,700 errors a minute.

Such a file system frees space only when a file's live bodies are moved. Moves were off while space was short.

While space is short, the node now moves one such file at a time into the reserve, the one with the largest share of garbage first. That share must
be at least a sixteenth, and the file's live bodies must fit into half of the free space.

Test: `UnerasableFilesTest.DeletesFreeAFullDevice`.
