# A rack behind bad links confused the demotions of a small cluster

Found by a tester (a model).

- **How it showed:** With six nodes in three racks, one rack's links were cut to 5 Mbit/s, or dropped large packets. In 7 of 8 runs only one of
  its two nodes was demoted within 20 to 40 s, and in 2 a healthy node was.
- **Cause:** A node reported a backlog if it waited for a third of its peers. Here the healthy nodes did, which raised the limit for all, or
  took one of the two slots for demotions.
- **Fix:** Waits for only one rack are no backlog, if another rack has exchanged bodies promptly in the last 3 s.
- **First attempt:** The leader excused a node whose peers waited for most of their own. That changed nothing, because the faulty nodes
  receive too few bodies to report so in time.
- **Test:** `FaultyRack.NarrowLinksDemoteNoNodeOfAnotherRack`. A healthy node ended demoted in 32 of 40 seeds before the fix, and in none after
  it. In one run of each of the tester's two cases, exactly the rack's nodes were demoted, and no request failed after 20 s.
- **Cost:** None was measured: with a single narrow link, its node was demoted within 20 s in 32 of 40 seeds, before and after.
- **Still open:** At 2.5 puts a second, detection can take longer than 20 s. Both nodes were demoted by then in 16 of those 40 seeds (4 before),
  and with puts of 300 KB in 2 of 20: `KnownIssues.ExactlyTheNodesOfARackBehindNarrowLinksAreDemoted`. In two of the test's three
  seeds, the second node still had its primaries after 2 minutes.

The open part was fixed later: see [link-delays.md](../link-delays.md). The test is now `FaultyRack.NarrowLinksDemoteExactlyItsNodes`.
