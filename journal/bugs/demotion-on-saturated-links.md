# A healthy node is demoted while uploads saturate every link

Open. `run_saturating_load` in `tests/cluster/test_saturated_links.py` keeps 48 uploads in flight to three nodes with 200 Mbit/s each. In
16 of 16 runs one node ended demoted, because "large bodies waited on its link" longer than on its peers'. Release 0.4.0 did so in 2 of 4.
The likely cause is that a closed loop collects at the node with the most keys. No request failed, and the thumbnails' p99 stayed below 170 ms.

`KnownOverloads.SaturatedLinksDemoteNoHealthyNode` in `capacity_test` is the expected failure, and supports that cause. With uniform keys, no simulated run of 6 s had a demotion.
With 60% of the keys at one primary, five of six seeds had one within 10 s.

`test_thumbnails_do_not_wait_for_photos` failed once, with a p99 of 819 ms, beside compilers and three other suites. The demotion was
the first suspect, but it also occurs in every run that passes. The test compares latencies, so it now runs alone, with the same limits.
