#!/usr/bin/python3
"""Times each path of the native API and the command line on a local cluster of six nodes."""

import argparse
import contextlib
import os
import random
import statistics
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from harness import system
from harness.load import count_wrong_results, start_load
from harness.picket_cluster import PicketCluster, is_clean
from harness.system import HarnessError, Json, run_command, wait_until

KIB = 1 << 10
MIB = 1 << 20
NODE_COUNT = 6
OPERATIONS = ("get", "get_range", "put", "delete", "list")


@dataclass(frozen=True)
class Bench:
    cluster: PicketCluster
    client_cpus: list[int]
    duration_s: float

    def preload(self, size: int, object_count: int) -> list[object]:
        """Returns the command that runs a load on the new objects."""
        command: list[object] = [self.cluster.program, "bench", "--size", size]
        command += ["--objects", object_count, "--key-prefix", f"{size}/"]
        concurrency = max(16, min(1024, 16 * MIB // size))
        options = ["--clients=8", "--phase=preload", "--concurrency", concurrency]
        run_command([*command, *options, "--config", self.cluster.config_path], self.client_cpus)
        return command

    def measure(self, label: str, *command: object, client_count: int = 8) -> None:
        arguments = [*command, "--duration", self.duration_s, "--history-sample", 16]
        arguments += ["--clients", client_count]
        with start_load(arguments, self.cluster.config_path, self.client_cpus, 0.5, 0.5) as load:
            print_report(label, load.wait_for_report())


def print_report(label: str, report: Json) -> None:
    if report["error_count"] or count_wrong_results(report):
        raise HarnessError(f"{label}: {report['problems'][:3]}")
    latencies = [
        f"{name} {report[name]['p50_ms']:.2f}/{report[name]['p99_ms']:.2f}"
        for name in OPERATIONS
        if report.get(name, {}).get("count")
    ]
    print(f"{label}: {report['ops_per_s']:.0f} ops/s, {', '.join(latencies)}", flush=True)


def time_call(call: Callable[[], object]) -> float:
    start_time = time.monotonic()
    call()
    return time.monotonic() - start_time


@contextlib.contextmanager
def start_bench(options: argparse.Namespace, **settings: object) -> Iterator[Bench]:
    cpus = sorted(os.sched_getaffinity(0))
    server_count = min(12, len(cpus) // 2)
    settings |= {"client_cache_bytes": 0, "client_share_validations": "false"}
    with system.create_work_directory(options.work_directory) as directory:
        cluster = PicketCluster(options.program, directory / "cluster", cpus[:server_count])
        with cluster.start({"nodes": NODE_COUNT, "racks": 3}, settings):
            yield Bench(cluster, cpus[server_count:], options.duration)


def time_sizes(options: argparse.Namespace) -> None:
    with start_bench(options) as bench:
        for size in (KIB, 16 * KIB, 256 * KIB, 4 * MIB):
            command = bench.preload(size, min(20_000, 256 * MIB // size))
            bench.measure(f"{size // KIB} KiB alone", *command, "--concurrency=1", client_count=1)
            concurrency = max(32, min(1024, 16 * MIB // size))
            bench.measure(f"{size // KIB} KiB mix", *command, "--concurrency", concurrency)
        trace_directory = bench.cluster.directory / "trace"
        trace_directory.mkdir()
        (trace_directory / "preload.csv").write_text(f"key,size\nrange,{4 * MIB}\n")
        times_us = range(0, 2_000_000, 100)
        rows = [f"{time_us},get_range,range,{random.randrange(MIB)}+4096" for time_us in times_us]
        (trace_directory / "trace.csv").write_text("\n".join(["time_us,op,key,size", *rows]))
        print_report("4 KiB ranges", bench.cluster.run_client("bench", "--trace", trace_directory))


def time_variants(options: argparse.Namespace) -> None:
    no_caches: dict[str, object] = {"store_cache_bytes": 0, "disk_direct_reads": "true"}
    variants: list[tuple[str, dict[str, object], list[object]]] = [
        ("4 KiB mix", {}, []),
        ("4 KiB mix, TLS", {"tls": "on"}, []),
        ("cold reads", no_caches, ["--read-fraction=1"]),
        ("puts and deletes", {}, ["--read-fraction=0", "--delete-fraction=0.5"]),
    ]
    for label, settings, mix in variants:
        with start_bench(options, **settings) as bench:
            command = bench.preload(4 * KIB, 50_000)
            bench.measure(label, *command, "--zipf=0", "--concurrency=1024", *mix)


def time_million_keys(options: argparse.Namespace) -> None:
    with start_bench(options) as bench:
        cluster = bench.cluster
        command = bench.preload(KIB, 1_000_000)
        bench.measure("1,000-key pages", *command, "--rate=1000", "--list-rate=50")
        config = f"--config={cluster.config_path}"
        listing_s = time_call(lambda: run_command([cluster.program, "list", "bench", config]))
        print(f"picket list, 1,000,000 keys: {listing_s:.1f} s")
        stat = [cluster.program, "stat", f"bench/{KIB}/object/1", config]
        stat_s = statistics.median(time_call(lambda: run_command(stat)) for _ in range(21))
        print(f"picket stat: {1000 * stat_s:.0f} ms")
        for label, fault in (("restart", "kill"), ("refill of a wiped node", "wipe_disk")):
            cluster.inject_fault(fault, "node:0")
            wait_until(lambda: not is_clean(cluster.get_status()), 30, "the failure is noticed")
            start_time = time.monotonic()
            cluster.inject_fault("restart", "node:0")
            wait_until(lambda: is_clean(cluster.get_status()), 600, "every group is clean")
            print(f"{label}, 500,000 replicas of 1 KiB: {time.monotonic() - start_time:.1f} s")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration", type=float, default=3, help="seconds of each load")
    parser.add_argument("--program", type=Path, default=system.DEFAULT_PROGRAM)
    parser.add_argument("--work-directory", type=Path, default=system.REPOSITORY / "build")
    options = parser.parse_args()
    print("Latencies are p50/p99 in ms. A mix has 88% reads.")
    for time_paths in (time_sizes, time_variants, time_million_keys):
        time_paths(options)
    return 0


if __name__ == "__main__":
    system.run_main(main)
