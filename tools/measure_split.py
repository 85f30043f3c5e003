#!/usr/bin/python3
"""Doubles the groups of a local cluster under load, and measures the pause, latency and memory.

With one group, the longest request is that group's pause.
"""

import argparse
import json
import os
import time
from pathlib import Path

from harness import system
from harness.load import count_wrong_results, start_load
from harness.picket_cluster import PicketCluster
from harness.system import Json

# The request ids of the preload expire within this time. A split would copy them.
SETTLE_S = 30
STEADY_S = 10
# Covers the removal of the parents' rows.
ROWS_REMOVED_PER_S = 100_000


def get_max_rss_mib(pids: list[int]) -> int:
    page_counts = [int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in pids]
    return max(page_counts) * os.sysconf("SC_PAGE_SIZE") >> 20


def describe_latencies(operations: list[Json], start_s: float, end_s: float) -> str:
    latencies_ms = sorted(
        (operation["end_ns"] - operation["start_ns"]) / 1e6
        for operation in operations
        if start_s <= operation["start_ns"] / 1e9 < end_s
    )
    percentiles = [
        f"p{percent} {latencies_ms[int(len(latencies_ms) * percent / 100)]:.2f}"
        for percent in (50, 99, 99.9)
    ]
    return f"{', '.join(percentiles)}, longest {latencies_ms[-1]:.1f} ms"


def measure_doubling(cluster: PicketCluster, options: argparse.Namespace) -> int:
    """Prints the figures, and returns the number of failed or wrong requests."""
    bench = [options.program, "bench", "--size", 16]
    preload = [*bench, "--phase", "preload", "--config", cluster.config_path]
    system.run_command([*preload, "--objects", options.objects, "--concurrency", 256])
    time.sleep(SETTLE_S)
    history = cluster.directory / "history.jsonl"
    bench += ["--objects", options.objects, "--preloaded", "--history", history]
    pids = cluster.list_pids(role="node")
    with start_load([*bench, "--rate", options.rate, "--duration", 86400], cluster.config_path,
                    cluster.cpus, warmup_s=2) as load:
        load.sleep_until(STEADY_S)
        rss_samples = [get_max_rss_mib(pids)]
        cpu_s = system.get_cpu_seconds(pids)
        start_s = time.time()
        cluster.run_client("split", *(["--force"] if options.force else []))

        def is_doubled() -> bool:
            rss_samples.append(get_max_rss_mib(pids))
            return bool(cluster.get_status()["groups"]["active"] == 2 * options.groups)

        system.wait_until(is_doubled, 86400, "the groups have doubled")
        duration_s = time.time() - start_s
        end_s = time.time() + 1 + options.objects / options.groups / ROWS_REMOVED_PER_S
        while time.time() < end_s:
            rss_samples.append(get_max_rss_mib(pids))
            time.sleep(0.1)
        cpu_s = (system.get_cpu_seconds(pids) - cpu_s) / len(pids)
        load.interrupt()
        report = load.wait_for_report()

    operations = [json.loads(line) for line in history.read_text().splitlines()]
    failure_count: int = sum(operation["outcome"] != "ok" for operation in operations)
    failure_count += count_wrong_results(report)
    print(f"{options.objects} objects, {options.groups} groups: doubled in {duration_s:.1f} s, "
          f"{cpu_s:.1f} CPU s for each node, {failure_count} failures")
    print(" steady:", describe_latencies(operations, load.start_time, start_s))
    print(" doubling:", describe_latencies(operations, start_s, end_s))
    print(f" RSS: {rss_samples[0]} MiB, at most {max(rss_samples)} MiB")
    return failure_count


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--objects", type=int, default=62_000, help="of 16 bytes (default: 62000)")
    add("--groups", type=int, default=1, help="before the doubling (default: 1)")
    add("--nodes", type=int, default=3, help="(default: 3)")
    add("--rate", type=int, default=2000, help="requests a second (default: 2000)")
    add("--force", action="store_true", help="split the first group without a copy in advance")
    add("--program", type=Path, default=system.DEFAULT_PROGRAM, help="the picket executable")
    add("--work-directory", type=Path, default=Path("build"), help="(default: build)")
    options = parser.parse_args()
    with system.create_work_directory(options.work_directory) as directory:
        cluster = PicketCluster(
            options.program, directory / "cluster", sorted(os.sched_getaffinity(0)))
        with cluster.start({"nodes": options.nodes, "groups": options.groups}, {}):
            return int(measure_doubling(cluster, options) != 0)


if __name__ == "__main__":
    system.run_main(main)
