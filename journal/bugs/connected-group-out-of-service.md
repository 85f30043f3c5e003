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

## Still open: two members that reach only each other (K48)

If one of the two is the primary, they serve every client that reaches them, although they are marked down. They get no map, and the monitors do not replace a primary while the
group lacks a majority. `ConnectedPair.ServesWithThePrimaryAlthoughBothAreMarkedDown` shows it. If the third member is the primary, no fix is possible.

| | Execution A | Execution B |
| --- | --- | --- |
| The backups B and C | Lose their links to everyone but each other. | Lose power. |
| The monitors and the primary P receive | Nothing from them | Nothing from them |

In B the monitors must mark both down, or their other groups get no new primaries. So they do that in A too. For B and C to serve in A, one of them needs a new interval,
which only the monitors can number and record (S1). An interval that the two started by themselves could run beside one that the monitors start when the partition shifts to
P and B, or after `accept-loss`. Passing maps and reports through clients would work, but would let any client's credential speak for a node.

`ConnectedPair.KnownIssueServesWithoutThePrimary` and `FailureDetectionTest.KnownIssueMarksDownAConnectedPairThatNoReportingNodeHears` show it.
