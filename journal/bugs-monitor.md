# Bugs that tests found in the monitors and in placement

| Found by | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| `GrowsFromSixToTwelveNodesAndBack` | A node had 8% more primaries than its share. | Placement only avoided new peers, so copysets became isolated. | A cost on both sides of 32 peers, and a cap on the groups in one step. |
| `DetectsOnePercentOfLateSyncs` | At 40 syncs a second, half of the runs took about 10 s or more. | Three events were required, at least 1.4 s apart. | Two severe events suffice, and a normal sample separates events. |
| A staggered restart of 30 nodes | 13 healthy nodes were marked down. | The cold start ended once a majority had reported. | It lasts while boots keep arriving. |
| `AColdStartWithSlowLinksMarksNobodyDown` | Groups changed primary twice. | Early backups accused a primary that had not booted yet. | Such accusations are void during a cold start. |
| Simulation seed 2265, and draining six nodes at once | A node that was out kept a replica for ever, in a group reported as clean. | A group with two nodes to replace moved to a copyset that the single pass had already visited. | The pass repeats until nothing moves (`EmptiesEveryNodeThatIsOutInOneRun`), and the status warns of such a member. |
| Simulation seed 195 | After a monitor was added and became leader, some nodes and clients never reached it. | Only the leader told readers of new monitors' addresses. | Every monitor lists the monitors in its answer to a ping. |
| Simulation seed 4891 | Groups waited for ever to move to a dead node. | It was only a former member, so nobody accused it, yet it did not count as a node without peers. | Only members and learners count as having peers. |
| The kill in `t5-recovery` | Reads of one or two of the six killed nodes took up to 400 ms. | A dying process closes its sockets one by one. Peers accused it before the leader's connection broke, so it failed over at once, and no backup could answer while its successor waited for the lease. | An accusation says whether it began with a refused connection, and then also delays the failover. |
