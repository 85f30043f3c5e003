# Open: a read beside a demoted backup waits for two stalls

- **Found by:** a model. After the speed work, `SilentRack/1` exceeded its limit in 5 to 7 of 20 seeds, which looked like a slower failover.
- **Cause:** A demoted backup is no witness. If it is the only backup, the primary asks it for an echo, so the read passes both hosts in turn, and can meet a stall of each.
  Release 0.5.0 has that rule too, but the test's surge excused the host, so it was not demoted.
- **Evidence:** No seed of 20 misses with `surge_excuses_stalls` or `ask_slow_witness` weakened. Weakening any one rule of the commits 34c2d9fd and fc4bf8e3 leaves misses.
  The reads' p99.9 is 84 to 100 ms with and without the demotion: only the time beyond each read's floor differs.
- **Test:** `KnownSlowHosts.ReadBesideADemotedBackupWaitsForOnlyOneStall` is the expected failure.

The attempted fix asks such a backup while its queries are fast. A client of a large cluster has too few samples for that, so it keeps a weak host saturated. It was dropped.

| The backup is asked while its delay is below | `SilentRack/1`: seeds of 20 at 10 ms or more | `SlowWitness`: GET p99.9 without the zone, three seeds |
| --- | --- | --- |
| Never | 7 | 57 to 62 ms |
| 10 ms | 3 | 103 to 121 ms |
| 50 ms | 0 | 171 to 231 ms |

## The failover is no slower

The time until a paused rack has no primaries, in `SilentRack`: the mean of 24 seeds, and the worst.

| Weakened rule | One of five racks | One of three |
| --- | --- | --- |
| None | 108, 168 ms | 104, 197 ms |
| `probe_busy_node`, which includes fc4bf8e3 | 110, 170 | 101, 159 |
| `hedge_through_late_backup` | 112, 169 | 100, 158 |
| `ignore_handovers` | 109, 178 | 104, 197 |
| `report_to_only_backup` | 108, 168 | 107, 198 |

The hedge rule did delay single reads, which [is fixed](late-hedge-after-a-backups-stall.md).

On real processes, ten nodes at 87% of their links' capacity lost a rack. From 15 s later, the p99 was 344, 311 and 319 ms, and 303, 344 and 475 ms with 0.5.0, in alternating runs on a busy machine.
The re-copy overloads the links in both, and 300 to 4,473 calls were refused. No running node was marked down or demoted.
