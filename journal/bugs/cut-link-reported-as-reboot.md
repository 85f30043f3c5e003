# The status blamed a reboot for a cut link

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** One member was down, and the link between the other two was cut. The status said that they had rebooted, and advised `picket node
  lost`, which retired the third disk and activated no group.
- **Cause:** `find_awaited_node` took any group that still peers beside a down member for one with unverified members.
- **Fix:** The primary reports whether a running member has yet to answer it. The status then gives no such advice, and the group's own line names the
  silent member.
- **Test:** `DamageStatus.CutLinkIsNotReportedAsAReboot`.
