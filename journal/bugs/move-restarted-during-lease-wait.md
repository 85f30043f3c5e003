# A move never ended while its slow primary waited for a lease

Found by seed 6638 of the simulator, with `lease_duration_ms = 3000`.

- **How it showed:** A group changed its primary twice every 2 s, and never replaced its lost member.
- **Cause:** A joint interval is reported active only after the former primary's lease. The monitors took a slow primary that was not active after
  2 s for stuck, and gave its role to the leaving member, which aborted the move. The next handover started another wait.
- **Fix:** A primary that reports that wait is not late.
- **Test:** `MembershipTest.AnImpairedPrimaryKeepsItsMoveWhileItWaitsForALease` failed before.
- **Cost:** None. The group serves during that wait as it would under another primary.
