#!/usr/bin/python3
"""Measures what versioning costs overwrites and listings, on a local cluster of six nodes."""

import argparse
from pathlib import Path

from harness import system
from harness.system import get_cpu_seconds, run_command
from time_paths import KIB, Bench, start_bench

OVERWRITTEN_KEY_COUNT = 100_000
LISTED_KEY_COUNT = 10_000


def measure_load(bench: Bench, label: str, *command: object) -> None:
    pids = bench.cluster.list_pids(role="node")
    start_cpu_s = get_cpu_seconds(pids)
    bench.measure(label, *command)
    print(f"  the nodes used {get_cpu_seconds(pids) - start_cpu_s:.1f} s of CPU")


def create_bucket(bench: Bench, has_versioning: bool) -> None:
    command = [bench.cluster.program, "bucket"]
    config = f"--config={bench.cluster.config_path}"
    run_command([*command, "create", "bench", config])
    if has_versioning:
        run_command([*command, "versioning", "bench", "enable", config])


def measure_overwrites(options: argparse.Namespace, state: str) -> None:
    with start_bench(options) as bench:
        create_bucket(bench, state == "enabled")
        command = bench.preload(KIB, OVERWRITTEN_KEY_COUNT)
        command += ["--read-fraction=0", "--zipf=0", "--rate", options.rate]
        measure_load(bench, f"overwrites, {state}", *command)


def measure_listings(options: argparse.Namespace, state: str) -> None:
    with start_bench(options) as bench:
        create_bucket(bench, state == "enabled")
        for _ in range(options.noncurrent_count + 1):
            command = bench.preload(KIB // 8, LISTED_KEY_COUNT)
        command += ["--read-fraction=1", "--rate=100", "--list-rate=100"]
        measure_load(bench, f"listings, {state}", *command)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--states", nargs="+", choices=("off", "enabled"),
                        default=("off", "enabled"), help="the bucket's versioning in each run")
    parser.add_argument("--rate", type=int, default=25_000, help="overwrites a second")
    parser.add_argument("--noncurrent-count", type=int, default=100,
                        help="overwrites of each listed key")
    parser.add_argument("--duration", type=float, default=10, help="seconds of each load")
    parser.add_argument("--program", type=Path, default=system.DEFAULT_PROGRAM)
    parser.add_argument("--work-directory", type=Path, default=system.REPOSITORY / "build")
    options = parser.parse_args()
    print("Latencies are p50/p99 in ms.")
    for measure in (measure_overwrites, measure_listings):
        for state in options.states:
            measure(options, state)
    return 0


if __name__ == "__main__":
    system.run_main(main)
