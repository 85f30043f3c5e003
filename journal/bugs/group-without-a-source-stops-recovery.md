# A group without a source stopped its primary's other recoveries

A model tester suspected it from reading 319f9961. In a scenario with one recovery slot, a wiped node fetched 20 MB in 40 s, and nothing once some of its groups had lost both other members.

A primary without a source still runs a pass, to list its lost bodies. Its rank was 0, the most urgent, so it preempted the passes that could fetch. It never counted as stalled, because that needed a source's reply.
A pass that finds no source now marks its group as stalled, and a stalled group with no running copy ranks last.
The cost: its list of lost bodies waits for the other passes.

Test: `RepairPriority.GroupWithoutASourceDoesNotPreemptOthers`.
