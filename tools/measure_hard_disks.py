#!/usr/bin/python3
"""Measures nodes whose body_dir is a simulated hard disk: 8 ms a request, and 200 MB/s.

Every body is verified. Each case starts a fresh cluster. With the defaults, `thumbnails` stores
about 25 GB in --body-directory.
"""

import argparse
import contextlib
import math
import os
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from harness import hard_disks, system
from harness.figures import Figure
from harness.hard_disks import MEGABYTES_PER_S, DeviceUse
from harness.load import Load, count_wrong_results, start_load
from harness.picket_cluster import PicketCluster, StatusWatcher, is_clean
from harness.system import HarnessError, Json, run_command

PHOTO_BYTES = 3_000_000
THUMBNAIL_FRACTION = 0.73
# Of cinderlane-media, for each node. It keeps an uncached device busy for 60% of the time.
MEDIA_RATE = 58
WARMUP_S = 3
CHUNK_BYTES = 4 << 20


@dataclass(frozen=True)
class Bench:
    cluster: PicketCluster
    options: argparse.Namespace

    def preload_objects(self, *arguments: object) -> None:
        run_command([self.options.program, "bench", *arguments, "--phase", "preload",
                     "--concurrency", 8, "--config", self.cluster.config_path])

    def simulate_hard_disks(self) -> None:
        if not self.options.without_device:
            hard_disks.simulate_hard_disks(self.cluster)

    @contextlib.contextmanager
    def start_load(self, *arguments: object, duration_s: float,
                   warmup_s: float = WARMUP_S) -> Iterator[Load]:
        command = [self.options.program, "bench", *arguments, "--duration", duration_s]
        with start_load(command, self.cluster.config_path, self.cluster.cpus, warmup_s, 1) as load:
            yield load

    def get_device_use(self) -> DeviceUse:
        return hard_disks.get_device_use(self.cluster, self.options.nodes)


@contextlib.contextmanager
def start_bench(options: argparse.Namespace, gateway_count: int = 0) -> Iterator[Bench]:
    """No cache holds a photo, so each get reaches a device."""
    settings = {"client_cache_bytes": 0, "store_cache_bytes": 4 << 20, **dict(options.set)}
    with (system.create_work_directory(options.work_directory) as directory,
          system.create_work_directory(options.body_directory) as body_directory):
        (directory / "cluster").mkdir()
        (directory / "cluster/bodies").symlink_to(body_directory)
        cluster = PicketCluster(options.program, directory / "cluster",
                                sorted(os.sched_getaffinity(0)), has_body_dirs=True)
        shape = {"nodes": options.nodes, "monitors": 1, "gateways": gateway_count}
        with cluster.start(shape, {"gateway_spool_directory": directory, **settings}):
            cluster.run_client("bucket", "create", "bench")
            yield Bench(cluster, options)


def wait_for_checked_report(load: Load) -> Json:
    report = load.wait_for_report()
    if count_wrong_results(report):
        raise HarnessError(f"wrong results: {report['problems'][:3]}")
    return report


def measure_thumbnails(options: argparse.Namespace) -> list[Figure]:
    """The same clients send the thumbnails and the originals."""
    media_rate = options.media_rate * options.nodes
    reports = []
    with start_bench(options) as bench:
        watcher = StatusWatcher(bench.cluster, 1)
        for workload, rate in (("cinderlane", THUMBNAIL_FRACTION * media_rate),
                               ("cinderlane-media", media_rate)):
            arguments = ["--workload", workload, "--key-prefix", f"{workload}/", "--zipf", 0,
                         "--objects", options.objects]
            bench.cluster.inject_fault("restore_disk", "all")
            bench.preload_objects(*arguments)
            bench.simulate_hard_disks()
            with bench.start_load(*arguments, "--rate", rate, duration_s=options.duration) as load:
                load.sleep_until(0)
                start_use = bench.get_device_use()
                load.sleep_until(options.duration)
                use = bench.get_device_use().subtract(start_use)
                reports.append(wait_for_checked_report(load))
        watcher.stop()
    alone, media = reports
    figures = [Figure("devices busy, %", 100 * use.busy_s / options.duration / options.nodes)]
    for operation in ("get", "put"):
        name = operation.upper()
        alone_ms, beside = alone[operation]["p999_ms"], media["thumbnail"][operation]
        figures += [
            Figure(f"thumbnails' {name}s", beside["count"]),
            Figure(f"{name} p99.9 alone, ms", alone_ms),
            Figure(f"{name} p99.9 beside originals, ms", beside["p999_ms"], maximum=2 * alone_ms),
            Figure(f"the originals' {name} median, ms", media["original"][operation]["p50_ms"]),
            Figure(f"the originals' {name} p99, ms", media["original"][operation]["p99_ms"]),
        ]
    return [*figures, Figure("errors", alone["error_count"] + media["error_count"], maximum=0),
            Figure("demoted nodes", len(watcher.first_slow_times), maximum=0)]


def measure_operations(options: argparse.Namespace) -> list[Figure]:
    """The counts include the creation of files, and the erasure of replaced photos."""
    figures = []
    arguments = ["--size", PHOTO_BYTES, "--objects", options.objects // 4, "--zipf", 0]
    with start_bench(options) as bench:
        bench.preload_objects(*arguments)
        bench.simulate_hard_disks()
        for operation, copy_count in (("get", 1), ("put", 3)):
            start_use = bench.get_device_use()
            with bench.start_load(*arguments, "--read-fraction", int(operation == "get"), "--rate",
                                  20 * options.nodes / copy_count, warmup_s=0,
                                  duration_s=options.duration / 6) as load:
                report = wait_for_checked_report(load)
            count = bench.get_device_use().subtract(start_use).operation_count
            figures.append(Figure(f"operations for each {operation} and device",
                                  count / report[operation]["count"] / copy_count, maximum=1.15))
    return figures


def measure_refill(options: argparse.Namespace) -> list[Figure]:
    """A node's body device is replaced in an idle cluster. The time includes the node's start."""
    with start_bench(options) as bench:
        cluster = bench.cluster
        bench.preload_objects("--size", PHOTO_BYTES, "--objects", options.objects * 3)
        bench.simulate_hard_disks()
        time.sleep(2)
        cluster.inject_fault("wipe_disk", "node:0", device="body")
        start_time = time.monotonic()
        cluster.inject_fault("restart", "node:0")
        while is_clean(cluster.get_status()):
            time.sleep(0.1)
        while not is_clean(cluster.get_status()):
            time.sleep(0.1)
        elapsed_s = time.monotonic() - start_time
        megabytes = cluster.fetch_node_metrics(0)["store_live_bytes"] / 1e6
    return [Figure("refilled, MB", megabytes),
            Figure("refill, MB/s", megabytes / elapsed_s, minimum=MEGABYTES_PER_S / 2)]


def measure_overload(options: argparse.Namespace) -> list[Figure]:
    """Gets keep the devices half busy, then exceed their capacity, and then fall again."""
    size, begin_s = options.size, 8
    end_s = begin_s + int(options.duration / 6)
    capacity = options.nodes / hard_disks.compute_busy_s(math.ceil(size / CHUNK_BYTES), size)
    arguments = ["--size", size, "--objects", options.objects, "--zipf", 0]
    steps = [f"{begin_s}:{options.overload_factor * capacity}", f"{end_s}:{capacity / 2}"]
    with start_bench(options, gateway_count=int(options.api == "s3")) as bench:
        bench.preload_objects(*arguments)
        bench.simulate_hard_disks()
        arguments += ["--read-fraction", 1, "--rate", capacity / 2, "--rate-step", *steps,
                      "--clients", options.clients, "--api", options.api]
        arguments += ["--attempts", 1, "--connections", 2000] if options.api == "s3" else []
        with bench.start_load(*arguments, duration_s=end_s + 12) as load:
            seconds = [second["get"] for second in wait_for_checked_report(load)["seconds"]]

    def get_worst_ms(first_s: int, last_s: int) -> float:
        return max(math.inf if second["error_count"] else float(second["p99_ms"])
                   for second in seconds[first_s:last_s])

    overload = seconds[begin_s + 2:end_s]
    served_count = sum(second["count"] - second["error_count"] for second in overload)
    normal_ms = get_worst_ms(0, begin_s - 1)
    return [
        Figure("capacity, gets a second", capacity),
        Figure("goodput, % of it", 100 * served_count / len(overload) / capacity, minimum=90),
        Figure("the worst second's p99 before, ms", normal_ms),
        Figure("the same from 1 s after the end", get_worst_ms(end_s + 1, end_s + 12),
               maximum=2 * normal_ms),
        Figure("the same from 3 s after the end", get_worst_ms(end_s + 3, end_s + 12)),
    ]


CASES = {"thumbnails": measure_thumbnails, "operations": measure_operations,
         "refill": measure_refill, "overload": measure_overload}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("cases", nargs="*", metavar="CASE", help=f"of {', '.join(CASES)} (default: all)")
    add("--nodes", type=int, default=6, help="(default: 6)")
    add("--duration", type=float, default=120, help="seconds of each load (default: 120)")
    add("--objects", type=int, default=1000, help="scales the preloads (default: 1000)")
    add("--media-rate", type=float, default=MEDIA_RATE, help="requests a second and node")
    add("--size", type=int, default=100_000, help="of the overload's objects (default: 100000)")
    add("--overload-factor", type=float, default=3, help="times the capacity (default: 3)")
    add("--clients", type=int, default=12, help="of the overload (default: 12)")
    add("--api", choices=["native", "s3"], default="native", help="of the overload")
    add("--without-device", action="store_true", help="a control: simulates no hard disk")
    add("--set", type=system.parse_assignment, action="append", default=[], metavar="KEY=VALUE")
    add("--program", type=Path, default=system.DEFAULT_PROGRAM, help="the picket executable")
    add("--work-directory", type=Path, default=Path("/var/tmp"), help="for data_dir, on an SSD")
    add("--body-directory", type=Path, default=Path("/dev/shm"), help="(default: /dev/shm)")
    options = parser.parse_args()
    if unknown_cases := set(options.cases) - set(CASES):
        parser.error(f"unknown cases: {', '.join(sorted(unknown_cases))}")
    is_missed = False
    for case in options.cases or CASES:
        figures = CASES[case](options)
        print(case, *(figure.format_line() for figure in figures), sep="\n", flush=True)
        is_missed |= any(figure.is_missed() for figure in figures)
    return int(is_missed)


if __name__ == "__main__":
    system.run_main(main)
