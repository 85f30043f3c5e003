# Reads of coded bodies

## Problem

A coded read waits for the slowest of six disks on six other nodes. The design feared two effects on clients. The delay might shrink the client's
window for that node, and so hold up thumbnails. And the client might hedge to a second member, which reads every fragment again.

## Do slow originals delay thumbnails?

No. The simulator ran 9 nodes whose disks take 10 to 90 ms for each read, and one client with 100 reads a second. Thumbnails were cached.

| Originals | Share of reads | Thumbnails' p99, replicated | Coded |
| --- | --- | --- | --- |
| Whole, 600 kB | 25% | 1.02 ms | 1.02 ms |
| Whole, 600 kB | 90% | 1.02 ms | 1.01 ms |
| Ranges of 4 KiB | 25% | 1.02 ms | 1.01 ms |
| Ranges of 4 KiB | 90% | 1.04 ms | 1.01 ms |

The window counts only requests that no later reply has overtaken, and any thumbnail's reply overtakes a slow read. So nothing had to be fixed in the client.

## Bodies that are assembled twice

The first version announced only large bodies before their assembly, as the design says. That gained nothing measurable: the client's budget for duplicates already
limits those hedges. The waste was in short ranges, which are never announced and whose hedges cost little of any budget.

| Assemblies for each read | Ranges, 25% | Ranges, 90% | Whole, 25% | Whole, 90% |
| --- | --- | --- | --- | --- |
| Announced after the assembly | 1.361 | 1.037 | 1.008 | 1.003 |
| Announced first, at any length, with the expected delay | 1.000 | 1.000 | 1.000 | 1.000 |

The second row uses `body_delay_us`, which hard disks introduced. The delay is three times the node's own hedge delay. `SlowOriginals` keeps both results.

## Other decisions

- **The store's cache holds the assembled body**, under the coded row. A second cache would need its own budget, eviction and invalidation.
- **A degraded range reads the whole body.** Decoding only the range would read k times its length, but no committed checksum covers the result. The body is then cached, so a viewer pays once.
- **The hedge delay is TCP's estimator** over all fragment requests: the mean, four deviations and 2 ms. A node with a late request is asked last until it answers, so a silent holder delays one read and needs no timer.
- **A range asks a former holder before it decodes.** The first version fell back to the whole body on any miss, which would have lasted for the hours of a drain.
