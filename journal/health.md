# What the health says

## Problem

A drain or a recovery showed `error` in most samples while no client saw one, because any group between
two intervals counted. A dead gateway, a second slow disk and an expiring certificate showed nothing. The
status page stayed green while its monitor hung.

## When a group is an error

| Option | Verdict |
| --- | --- |
| Time since the group's interval started | A group whose intervals keep restarting would never count. |
| The share of inactive groups | One blocked group is an outage for its keys. |
| Inactive in every sample for 3 s, or most members down | Chosen. A drain, a recovery, a handover and a change of leader show no `error` in the tests. |

## How the monitors learn of other servers

| Option | Verdict |
| --- | --- |
| In the nodes' reports and the replicated state | Gateways send no reports, and load samples do not belong in the log. |
| A message to the monitors in the configuration file | After the monitors are replaced, every gateway would look dead. |
| In the pings, which follow the monitors | Chosen. Each monitor hears every server, so a new leader knows them. The list of gateways is lost if all monitors restart at once. |

A first readiness rule for gateways counted messages from any server, with a timeout of 17 s. The
gateway's own lookups in random groups say more, in 5 s, so only nodes kept the rule. Silence of the
monitors alone must not make a server unready: a load balancer would take a working service down.

## The status page

A reload by `<meta refresh>` waits on a hung monitor and leaves the old page green, and it resets the
scroll position. A script now replaces the content and shows its age. The first version still moved the
page by the height of each new section, because the browser's scroll anchor was replaced too; the script
now keeps the first visible table in place. The test in Chromium found that.

With 60 nodes on a phone, the table of down nodes still moved by 348 pixels when a second rack failed, because it shared a
section with the list of problems. It now has its own section and moves by 0. Once its heading is out of view, the row in the middle
of the window is the anchor. That failed at first when a row was removed: the newlines between rows misaligned the comparison, and every later row was replaced.

A monitor that restarts while it is cut off has heard no other monitor's `status_address`.

| Option | Verdict |
| --- | --- |
| Replicate the addresses, or keep them in a file | Exact, but it is a new stored format for a link. |
| Remember them in the browser | Useless on the first visit, which is likely during an outage. |
| Assume the monitor's own offset between its two ports | Chosen. It is right for generated configurations, and a report overrides it. |

## The time left

The estimate divided the remaining bodies by a moving average that began with the first sample. One body in the first
second of a recovery of 40,000 gave 11 hours, and the rate left from an earlier, smaller recovery gave 13.

| Option | Verdict |
| --- | --- |
| No estimate for a fixed time | A short delay lets a slow start through, and a long one leaves short recoveries without any. |
| No estimate above ten times the time measured, for the first 30 s | Chosen. The measurement restarts when the work doubles. On a real recovery of 4 s, the first estimate fell from 36 s to 6 s. |

The cost is that a long recovery, and a new leader, show no estimate for 30 s.
