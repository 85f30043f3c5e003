# A group whose members all reached each other was taken out of service

- **Id:** replication-7
- **Found by:** A tester (a model), on the programs of 0.3.0.
- **How it showed:** Nodes 0 and 1 lost their links to the monitors and to node 5. Both were marked down, and the groups
  of nodes 0, 1 and 2 refused puts.
- **Cause:** For a node that the leader did not hear, one accusation sufficed, whether or not a group needed the node.
- **Fix:** Such a node stays up while it forms a group's only working pair with a node that reports and does not accuse
  it. If no reporting node hears either of two members, the monitors cannot tell them from failed ones, and still mark
  both down.
- **Test:** `FailureDetectionTest.KeepsASilentNodeUpWhileAPeerHearsItAndAGroupNeedsIt`.
- **Cost:** The second failed member of a group is marked down only once the third accuses it.

## Still open: two members that reach only each other

The monitors get the same messages as if both had lost power, and the two get no map. If the third member is the
primary, no fix is possible, because a failover needs the monitors. Otherwise they serve until they learn that they are
marked down. The monitors must mark them down for their other groups, and S15 (b) relies on a primary that is marked
down appending nothing. A fix needs a down state for each group, with a new proof of S15, and was not built.
`FailureDetectionTest.KnownIssueMarksDownAConnectedPairThatNoReportingNodeHears` shows it.
