#!/usr/bin/python3
"""Measures what two subscriptions cost writes, on a local cluster of six nodes. Needs curl."""

import argparse
import time
from pathlib import Path

from harness import system
from harness.picket_cluster import PicketCluster
from measure_events import receive_events, start_event_bench, subscribe_bucket
from measure_versions import OVERWRITTEN_KEY_COUNT, create_bucket, measure_load
from time_paths import KIB

SUBSCRIPTION_COUNT = 2
TRIM_WAIT_S = 35  # Longer than feed_trim_delay_ms, and a report to the monitors.


def count_entries(cluster: PicketCluster) -> int:
    time.sleep(TRIM_WAIT_S)
    groups = range(cluster.get_status()["groups"]["total"])
    return sum(cluster.run_client("group", group)["report"]["last_sequence"] for group in groups)


def measure_overwrites(options: argparse.Namespace, state: str) -> None:
    with start_event_bench(options) as (bench, port):
        create_bucket(bench, state != "plain")
        command = bench.preload(KIB, OVERWRITTEN_KEY_COUNT)
        command += ["--read-fraction=0", "--zipf", options.zipf, "--rate", options.rate]
        if state in ("plain", "versioned"):
            measure_load(bench, state, *command)
            return
        subscribe_bucket(bench.cluster, port, SUBSCRIPTION_COUNT)
        if state == "backlog":
            measure_load(bench, state, *command)
            return
        entry_count = count_entries(bench.cluster)
        with receive_events(bench, port, 0) as arrivals:
            measure_load(bench, state, *command)
        write_count = len(arrivals) // SUBSCRIPTION_COUNT
        print(f"  {count_entries(bench.cluster) - entry_count} entries for {write_count} writes")


def main() -> int:
    states = ("plain", "versioned", "backlog", "delivered")
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--states", nargs="+", choices=states, default=states,
                        help="the last two add webhooks that are down, and that answer at once")
    parser.add_argument("--rate", type=int, default=25_000, help="overwrites a second")
    parser.add_argument("--zipf", type=float, default=0, help="skew of the written keys")
    parser.add_argument("--gateways", type=int, default=2)
    parser.add_argument("--duration", type=float, default=10, help="seconds of each load")
    parser.add_argument("--program", type=Path, default=system.DEFAULT_PROGRAM)
    parser.add_argument("--work-directory", type=Path, default=system.REPOSITORY / "build")
    options = parser.parse_args()
    print("Latencies are p50/p99 in ms.")
    for state in options.states:
        measure_overwrites(options, state)
    return 0


if __name__ == "__main__":
    system.run_main(main)
