# Open: the status blames a reboot for a cut link

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** One member was down, and the link between the other two was cut. The status said that they had rebooted, and advised
  `picket node lost`, which activated no group.
- **Cause:** `find_awaited_node` takes any group that still peers beside a down member for one with unverified members.
- **Possible fix, not tried:** Give the advice only if both running members have replied.
- **Expected failure:** `DamageStatus.KnownIssueCutLinkIsNotReportedAsAReboot`.
