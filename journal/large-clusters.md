# 9,000 nodes and 10,000 clients

## Reports

9,000 nodes would send the leader 22,500 reports a second. Lengthening the interval for all would slow the detection of slow nodes, which counts
outliers in consecutive reports. So a node omits only reports that show no delay, and follow none. `max_reports_per_s` exists so that
tests reach this with six nodes. The leader's timeout for a silent node is then 4 s, but its peers' accusations mark it down as early as before.

## The leader's loop

`leader_benchmark 9000 260000` runs one real monitor against stub nodes. It omits system calls, TLS, pings and the distribution of maps.
One run each, on a saturated machine, with the reports already limited:

| Share of a core | Before | After |
| --- | --- | --- |
| Idle | 86% | 30% |
| The first 5 s without a zone (2 epochs) | 700% | 58% |
| The next 10 s | 633% | 48% |

We expected the reports to dominate. The steps did: each report with groups caused one after 2 ms, and a step visits every node. With a zone
down, each step also searched all groups of every down node for a peer that hears it (79% of the profile). The delay before a step is now
3 µs for each node, and a search's result lasts 100 µs for each node. Both were measured only together.

## Not measured

- **Production nodes in the simulator.** Each holds its own map and links. With 9,000 nodes and only 18,000 groups, the test was stopped without a result
  after six minutes of CPU, at 18 GiB.
- **Distributing a map.** A zone's failure changes 87,000 groups, which is an estimated 1.3 MB. Each of five monitors would push that to 3,800
  subscribers, or 5 GB. That takes seconds on a 10 Gbit/s link, and is probably the worst remaining gap.
- **Idle clients with TLS.** On the saturated machine, the run stopped when the fifth process of 250 clients had not connected within 60 s. The cause is untraced.
