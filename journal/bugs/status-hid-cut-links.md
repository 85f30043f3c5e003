# The health was `ok` while a group's members could not reach each other

- **Found by:** The simulator's new comparison of the status with the simulated state (`--status`), in 1 of its first 1,800 seeds. A model wrote it.
- **How it showed:** A primary heard neither backup, and all three reported to the monitors. Every put of the group timed out, and the status called it active and clean.
  With all three links of an idle group cut, or only one, the health was `ok`.
- **Cause:** The status used only the primary's report, which keeps its backups' last state, and the age of an uncommitted entry. That primary reported none.
  No node was marked down, because a group needed each.
- **Fix:** The status lists the pairs of nodes that are up, and have missed each other's heartbeats for 3 s. A group is blocked if they leave its primary without a majority.
  A member that had not counted its bodies was also said to lack "0 bodies".
- **Cost:** One cut link now makes the health `warning`.
- **Tests:** `LinkStatus.*`.
- **The comparison's own errors:** It first counted refusals by a full feed and timeouts under random loss as blocked groups. It also expected a falling count of missing bodies,
  and the log behind a delayed link, to be current. After convergence, it compared counts while chunks were still being reclaimed, and required no repair while sets still moved in turn.
  It now starts again after such a change, for up to five minutes.
