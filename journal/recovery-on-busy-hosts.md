# What limits a re-copy on busy hosts

All figures are single runs in the simulator: 10 nodes in 5 racks, with the capacity model's default hosts, the usual load, and
36,000 thumbnails on each node. For these runs, each simulated disk had one queue of 40 MB/s. One rack is marked out.

| Rate | Cost of a snapshot | Time, s | GET p99, ms | PUT p99, ms |
| --- | --- | --- | --- | --- |
| Unlimited, without load | 0 | 4.0 | | |
| Steered | 4 MiB | 102.5 | 23.4 | 24.7 |
| Steered | 100 kB | 74.2 | 24.6 | 26.3 |
| Fixed at 2 MB/s | 100 kB | 54.0 | 25.0 | 26.0 |
| Fixed at 10 MB/s | 100 kB | 11.2 | 27.5 | 27.2 |

Five times the rate hardly changed the latency, yet the steered rate stayed at the floor and often fell below it. Only the rule
for a saturated node can do that: one period of 100 ms that is 90% busy halves the rate. The candidate is to require three such
periods in a row.

It was merged after [runs on hosts](witness-reads-on-hosts.md#a-racks-re-copy). Here, with it, the copy took 25.2 and 19.5 s, but that build also had witness reads, which
lowered the steady GET p99 from 15.5 to 3.0 ms. GET p99 then rose to 7.3 ms and PUT p99 from 5.7 to 12.5, which misses its limit.
The rule is also younger than the run on 40 hosts that reached 1.7 MiB/s, so it does not explain that run.

## Not changed

- A snapshot cost 4 MiB of the rate, whatever its size. That set the time when groups were smaller than that, and was
  [changed later](recovery-tail-limit.md).
- With bodies of 400 kB on one shared disk, steering took 26 s and a fixed rate 19 s, at a PUT p99 of 15.9 and 16.6 ms.
  The unthrottled time was 8.2 s.
