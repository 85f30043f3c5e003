#!/usr/bin/python3
"""Measures replication and picket-backup between two local clusters of six nodes each."""

import argparse
import contextlib
import os
import statistics
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

from harness import system
from harness.picket_cluster import PicketCluster
from harness.system import HarnessError, get_cpu_seconds, run_command
from time_paths import KIB, MIB, time_call

TARGET = ("bench", "west/bench")


@dataclass(frozen=True)
class Workload:
    size: int
    object_count: int
    write_rate: int
    backup_count: int


WORKLOADS = {"thumbnails": Workload(6 * KIB, 100_000, 3000, 10_000),
             "photos": Workload(3 * MIB, 500, 20, 200)}


@dataclass(frozen=True)
class Sites:
    source: PicketCluster
    destination: PicketCluster
    client_cpus: list[int]
    size: int

    def run_load(self, *arguments: object) -> None:
        run_command([self.source.program, "bench", "--config", self.source.config_path,
                     "--size", self.size, *arguments], self.client_cpus)

    def preload(self, key_prefix: str, object_count: int) -> None:
        self.run_load("--phase=preload", "--objects", object_count, "--key-prefix", key_prefix,
                      "--concurrency", max(16, min(512, 16 * MIB // self.size)))

    def run_replication(self, command: str, *arguments: object) -> None:
        self.source.run_client("replication", command, *TARGET, *arguments)

    def measure_rate(self, label: str, object_count: int, *commands: list[str]) -> None:
        pids = self.source.list_pids(role="gateway")
        start_cpu_s = get_cpu_seconds(pids)
        duration_s = sum(time_call(lambda: self.run_replication(*command)) for command in commands)
        print(f"  {label}: {format_rate(object_count, self.size, duration_s)}, the gateway used "
              f"{(get_cpu_seconds(pids) - start_cpu_s) / duration_s:.1f} cores", flush=True)


def format_rate(object_count: int, size: int, duration_s: float) -> str:
    rate = object_count / duration_s
    return f"{rate:.0f} objects/s ({rate * size / MIB:.0f} MiB/s)"


@contextlib.contextmanager
def start_sites(options: argparse.Namespace, size: int) -> Iterator[Sites]:
    cpus = sorted(os.sched_getaffinity(0))
    count = len(cpus) * 3 // 8
    shape = {"nodes": 6, "racks": 3, "gateways": 1}
    settings = {"gateway_outbound_networks": "127.0.0.1/32"}
    with system.create_work_directory(options.work_directory) as directory:
        source = PicketCluster(options.program, directory / "east", cpus[:count])
        destination = PicketCluster(options.program, directory / "west", cpus[count:2 * count])
        with source.start(shape, settings), destination.start({**shape, "base-port": 9100}, {}):
            destination.run_client("bucket", "create", "bench")
            yield Sites(source, destination, cpus[2 * count:], size)


def add_destination(sites: Sites) -> None:
    s3 = sites.destination.read_record()["s3"]
    secret_path = sites.source.directory / "west.secret"
    secret_path.touch(0o600)
    secret_path.write_text(s3["secret_key"])
    sites.source.run_client("destination", "add", "west", s3["endpoints"][0], "--bucket=bench",
                            "--access-key", s3["access_key"], "--secret-file", secret_path)


def list_times(cluster: PicketCluster, key_prefix: str) -> dict[str, float]:
    objects = cluster.run_client("versions", f"bench/{key_prefix}")["versions"]
    return {item["key"]: datetime.fromisoformat(item["modified_time"]).timestamp()
            for item in objects}


def measure_lag(sites: Sites, label: str, write_rate: int, duration_s: float) -> None:
    """An object's lag is the difference between its two modification times."""
    sites.run_load("--phase=run", "--key-prefix", label, "--objects", 10**9, "--zipf=0",
                   "--read-fraction=0", "--rate", write_rate, "--duration", duration_s)
    sites.run_replication("status", "--wait")
    copy_times = list_times(sites.destination, label)
    lags_s = [copy_times[key] - time for key, time in list_times(sites.source, label).items()]
    print(f"  {label} at {write_rate} writes/s: median {statistics.median(lags_s):.3f} s, p99 "
          f"{sorted(lags_s)[len(lags_s) * 99 // 100]:.3f} s, maximum {max(lags_s):.3f} s")


def measure_replication(options: argparse.Namespace, workload: Workload) -> None:
    count = round(workload.object_count * options.scale)
    with start_sites(options, workload.size) as sites:
        sites.preload("initial/", count)
        add_destination(sites)
        sites.measure_rate("initial copy", count, ["create"], ["status", "--wait"])
        sites.measure_rate("sync of equal objects", count, ["sync"])
        measure_lag(sites, "lag", workload.write_rate, options.duration)
        with ThreadPoolExecutor(1) as executor:
            sync = executor.submit(sites.run_replication, "sync")
            measure_lag(sites, "during a sync, lag", workload.write_rate // 2, options.duration / 2)
            sync.result()
        sites.destination.inject_fault("kill", "gateway:0")
        sites.preload("backlog/", count)
        sites.destination.inject_fault("restart", "gateway:0")
        sites.measure_rate("backlog", count, ["status", "--wait"])
        if list_times(sites.source, "").keys() != list_times(sites.destination, "").keys():
            raise HarnessError("the two buckets have different keys")


def measure_backup(options: argparse.Namespace, workload: Workload, process_count: int) -> None:
    count = round(workload.backup_count * options.scale) // process_count
    with start_sites(options, workload.size) as sites:
        for index in range(process_count):
            sites.preload(f"{index}/", count)
        config_path = sites.source.directory / "backup.conf"
        records = {"east": sites.source.read_record(), "west": sites.destination.read_record()}
        config_path.write_text("".join(
            f"[{name}]\nendpoint = {record['s3']['endpoints'][0]}\n"
            f"access_key_id = {record['s3']['access_key']}\n"
            f"secret_access_key = {record['s3']['secret_key']}\n"
            for name, record in records.items()))
        for command in ("backup", "check"):
            def run_process(index: int) -> str:
                return run_command([options.program.with_name("picket-backup"), command, "--config",
                                    config_path, f"--prefix={index}/", "east:bench", "west:bench"],
                                   sites.client_cpus)

            with ThreadPoolExecutor(process_count) as executor:
                duration_s = time_call(
                    lambda: list(executor.map(run_process, range(process_count))))
            print(f"  picket-backup {command}, {process_count} processes: "
                  f"{format_rate(count * process_count, workload.size, duration_s)}", flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    parser.add_argument("--backup", action="store_true", help="measure picket-backup instead")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the object counts")
    parser.add_argument("--duration", type=float, default=15, help="seconds of writes for the lag")
    parser.add_argument("--program", type=Path, default=system.DEFAULT_PROGRAM)
    parser.add_argument("--work-directory", type=Path, default=system.REPOSITORY / "build")
    options = parser.parse_args()
    for name in options.workloads:
        print(f"{name} of {WORKLOADS[name].size // KIB} KiB", flush=True)
        if not options.backup:
            measure_replication(options, WORKLOADS[name])
        for process_count in (1, 8) if options.backup else ():
            measure_backup(options, WORKLOADS[name], process_count)
    return 0


if __name__ == "__main__":
    system.run_main(main)
