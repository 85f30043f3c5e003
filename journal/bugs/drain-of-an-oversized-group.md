# Open: the drain of a group far above the mean size can be accepted, and never finish

- **Found by:** The model that wrote the [trial of a drain](drain-that-cannot-finish.md), in the simulator.
- **How it shows:** One of 18 groups had all 21 MB. The two possible receivers had 16 MiB each. The drain was accepted, and that group stayed.
- **Cause:** No report has a group's bytes, so placement and its trial take every group to have the mean size. A large partition breaks that assumption.
- **Attempt that failed:** Using the mean of the leaving node's groups. The check by shares already covered the case that this helps, and it cannot see one large group.
- **Possible fix, not tried:** Report each group's bytes, and limit placement by bytes instead of by counts.
- **Expected failure:** `SpaceGuard.KnownIssueAcceptedDrainOfAnOversizedGroupFinishes`.
