# After an election, hosts that stall kept a slow disk from being demoted

- **Found by:** A model tester of the rules for hosts that stall. No release had it.
- **How it showed:** Two hosts were demoted for stalls, and the monitors' leader restarted. A disk with 300 ms syncs then kept its primaries.
- **Cause:** Such hosts take no slot of a disk, but only the leader's memory had the cause. Stalls below the limit prolong a demotion without naming a cause again.
- **Fix:** A node also takes no slot while only its stalls prolong its demotion.
- **Test:** `StallingHostTest.HostsThatStayDemotedForStallsTakeNoSlotOfADiskAfterAnElection`.
