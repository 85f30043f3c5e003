#!/usr/bin/python3
"""Compares Picket with Ceph in interleaved runs on the same cores (targets T9 and T10).

Both systems keep three copies, sync before they acknowledge, and get the same requests from the
same load generator, which verifies every answer. Picket's client cache is off.
"""

import argparse
import contextlib
import json
import os
import random
import statistics
import time
from collections.abc import Callable, Sequence
from dataclasses import asdict, dataclass
from pathlib import Path

from harness import system
from harness.ceph_cluster import CEPH_PACKAGES, CephCluster
from harness.figures import Figure, format_number
from harness.load import count_wrong_results, start_load
from harness.picket_cluster import PicketCluster
from harness.system import HarnessError, run_command

PAUSE_S = 2  # Lets one system's background work end before the other's run starts.
WARMUP_S = 2
REPLICA_COUNT = 3
# Without these, a read of a hot key would not always cost the servers one full read.
CLIENT_CACHE_OFF = {"client_cache_bytes": "0", "client_share_validations": "false"}


@dataclass(frozen=True)
class Case:
    object_bytes: int
    object_count: int
    read_fraction: float
    zipf: float
    concurrency: int
    minimum_speedup: float | None = None
    minimum_cpu_ratio: float | None = None
    rate: int = 0  # An open loop, which only Picket runs.
    minimum_disk_percent: float | None = None  # Meeting this replaces minimum_speedup.

    def get_object_options(self) -> list[object]:
        return [
            *("--size", self.object_bytes, "--objects", self.object_count),
            *("--key-prefix", f"{self.object_bytes}/"),
        ]


CASES = {
    "zipf-4k": Case(4 << 10, 100_000, 0.88, 0.99, 1024, minimum_speedup=10, minimum_cpu_ratio=20),
    "uniform-4k": Case(4 << 10, 100_000, 0.88, 0, 1024),
    "peak-4k": Case(4 << 10, 100_000, 0.88, 0, 0, rate=205_000),
    "writes-4k": Case(4 << 10, 100_000, 0, 0, 1024, minimum_speedup=5),
    "mix-64k": Case(64 << 10, 8_000, 0.88, 0.99, 256, minimum_speedup=3, minimum_disk_percent=70),
    "mix-1m": Case(1 << 20, 500, 0.88, 0.99, 64, minimum_speedup=3, minimum_disk_percent=70),
}


@dataclass(frozen=True)
class System:
    name: str
    command: Sequence[object]
    config_path: Path
    list_pids: Callable[[], list[int]]


@dataclass(frozen=True)
class Run:
    ops_per_s: float
    server_cpu_us_per_op: float
    get_p99_ms: float
    put_p99_ms: float
    generator_thread_percent: float
    error_count: int
    wrong_result_count: int


def measure_run(target: System, case: Case, seed: int, options: argparse.Namespace) -> Run:
    command = [*target.command, *case.get_object_options(), "--seed", seed]
    command += ["--read-fraction", case.read_fraction, "--zipf", case.zipf]
    command += ["--duration", options.duration, "--clients", options.clients]
    command += ["--history-sample", 16]
    if case.rate:
        command += ["--rate", case.rate]
    else:
        command += ["--concurrency", options.concurrency or case.concurrency]
    with start_load(command, target.config_path, options.client_cpus, WARMUP_S, PAUSE_S) as load:
        pids = target.list_pids()
        load.sleep_until(0)
        start_cpu_s = system.get_cpu_seconds(pids)
        load.sleep_until(options.duration)
        cpu_s = system.get_cpu_seconds(pids) - start_cpu_s
        report = load.wait_for_report()
    for problem in report["problems"][:3]:
        print(f"    {problem}")
    return Run(
        report["ops_per_s"],
        cpu_s * 1e6 / max(report["completed_count"], 1),
        report["get"]["p99_ms"],
        report["put"]["p99_ms"],
        report["generator_thread_percent"],
        report["error_count"],
        count_wrong_results(report),
    )


def measure_disk_limit(directory: Path, options: argparse.Namespace) -> float:
    """Returns the bytes per second of synced 1 MiB writes from 12 jobs, over a whole run's time."""
    directory.mkdir(exist_ok=True)
    report_path = directory / "fio.json"
    run_command(
        [
            *("fio", "--name=limit", f"--directory={directory}", "--size=256m", "--numjobs=12"),
            *("--rw=write", "--bs=1m", "--direct=1", "--sync=dsync", "--refill_buffers"),
            *("--time_based", f"--runtime={options.duration:.0f}", f"--ramp_time={WARMUP_S}"),
            *("--group_reporting", "--unlink=1", "--output-format=json", f"--output={report_path}"),
        ],
        options.server_cpus,
    )
    return float(json.loads(report_path.read_text())["jobs"][0]["write"]["bw_bytes"])


def measure_case(
    name: str, systems: Sequence[System], options: argparse.Namespace
) -> dict[str, list[Run]]:
    case = CASES[name]
    systems = systems[:1] if case.rate else systems
    runs: dict[str, list[Run]] = {target.name: [] for target in systems}
    for target in systems:
        preload = [*target.command, *case.get_object_options(), "--phase", "preload"]
        run_command([*preload, "--config", target.config_path], options.client_cpus)
    for _ in range(options.runs):
        seed = random.getrandbits(32)
        for target in systems:
            run = measure_run(target, case, seed, options)
            runs[target.name].append(run)
            fields = " ".join(f"{key}={format_number(value)}" for key, value in asdict(run).items())
            print(f"{name} {target.name}: {fields}", flush=True)
    return runs


def get_median(runs: Sequence[Run], field: str) -> float:
    return float(statistics.median(getattr(run, field) for run in runs))


def list_figures(case: Case, runs: dict[str, list[Run]], disk_limit: float) -> list[Figure]:
    every_run = [run for system_runs in runs.values() for run in system_runs]
    failure_count = sum(run.error_count + run.wrong_result_count for run in every_run)
    figures = [Figure("errors and wrong results", failure_count, maximum=0)]
    picket = runs["picket"]
    if case.rate:
        p99_ms = max(max(run.get_p99_ms, run.put_p99_ms) for run in picket)
        figures.append(Figure("p99 of gets or puts, worst run (ms)", p99_ms, maximum=10))
    minimum_speedup = case.minimum_speedup
    if case.minimum_disk_percent:
        put_rate = get_median(picket, "ops_per_s") * (1 - case.read_fraction)
        disk_percent = 100 * put_rate * case.object_bytes * REPLICA_COUNT / disk_limit
        figures.append(Figure("three copies of the puts, % of the disk's limit", disk_percent))
        if disk_percent >= case.minimum_disk_percent:
            minimum_speedup = None
    if "ceph" in runs:
        ceph = runs["ceph"]
        speedup = get_median(picket, "ops_per_s") / max(get_median(ceph, "ops_per_s"), 1)
        cpu = "server_cpu_us_per_op"
        figures += [
            Figure("rate over Ceph's, medians", speedup, minimum=minimum_speedup),
            Figure(
                "Ceph's CPU per operation over Picket's, medians",
                get_median(ceph, cpu) / get_median(picket, cpu),
                minimum=case.minimum_cpu_ratio,
            ),
        ]
    return figures


def print_summary(results: dict[str, dict[str, list[Run]]], disk_limit: float) -> bool:
    """Returns whether every target was met."""
    columns = ["ops_per_s", "server_cpu_us_per_op", "get_p99_ms", "put_p99_ms"]
    print(f"\nThe disk takes {disk_limit / 2**20:.0f} MiB/s of synced writes")
    print("Median (worst run) of ops/s, server CPU us/op, GET p99 ms, PUT p99 ms")
    is_met = True
    for name, runs in results.items():
        for system_name, system_runs in runs.items():
            line = f"{name:<11}{system_name:<7}"
            for column in columns:
                values = [getattr(run, column) for run in system_runs]
                worst = min(values) if column == "ops_per_s" else max(values)
                cell = f"{format_number(statistics.median(values))} ({format_number(worst)})"
                line += f"{cell:>{20 if column == 'ops_per_s' else 15}}"
            print(line)
        for figure in list_figures(CASES[name], runs, disk_limit):
            print(figure.format_line())
            is_met = is_met and not figure.is_missed()
    return is_met


def build_programs(options: argparse.Namespace) -> None:
    """Builds build/release, with the librados driver unless Ceph is left out."""
    system.install_packages(["fio"])
    if not options.without_ceph:
        system.install_packages(CEPH_PACKAGES)
    if options.program_directory is not None:
        return
    print("Building", flush=True)
    run_command(["make", "-C", system.REPOSITORY, "build"])
    options.program_directory = system.DEFAULT_PROGRAM.parent
    if not options.without_ceph:
        build_directory = options.program_directory.parent
        run_command(["cmake", "-DPICKET_BUILD_RADOS_BENCH=ON", build_directory])
        run_command(["cmake", "--build", build_directory, "--target", "picket-rados-bench"])


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("cases", nargs="*", metavar="CASE", help=f"of {', '.join(CASES)} (default: all)")
    add("--runs", type=int, default=3, help="of each system in each case (default: 3)")
    add("--duration", type=float, default=10, help="measured seconds of each run (default: 10)")
    add("--server-cpus", type=system.parse_cpu_list, help="such as 0-11 (default: the first 12)")
    add("--nodes", type=int, default=6, help="Picket's nodes (default: 6)")
    add("--osds", type=int, default=6, help="Ceph's OSDs (default: 6)")
    add("--osd-size-mib", type=int, default=3072, help="(default: 3072)")
    add("--clients", type=int, default=8, help="of the load generator (default: 8)")
    add("--concurrency", type=int, help="requests in flight (default: 64 to 1024, by case)")
    add("--set", type=system.parse_assignment, action="append", default=[], metavar="KEY=VALUE")
    add("--without-ceph", action="store_true", help="measure only Picket")
    add("--program-directory", type=Path, help="use the programs there in place of a build")
    add("--work-directory", type=Path, default=system.REPOSITORY / "build", help="for the data")
    add("--output", type=Path, help="write every run to this JSON file")
    options = parser.parse_args()
    if unknown := set(options.cases) - set(CASES):
        parser.error(f"unknown case {unknown.pop()}; the cases are {', '.join(CASES)}")
    if options.runs < 1 or options.osds < 3:
        parser.error("--runs must be at least 1, and --osds at least 3")
    cpus = sorted(os.sched_getaffinity(0))
    options.server_cpus = options.server_cpus or cpus[: min(12, len(cpus) // 2)]
    options.client_cpus = [cpu for cpu in cpus if cpu not in options.server_cpus]
    if not options.server_cpus or not options.client_cpus:
        raise HarnessError("the servers and the load generator each need a core of their own")
    return options


def main() -> int:
    options = parse_options()
    build_programs(options)
    print(
        f"{options.nodes} Picket nodes and {options.osds} Ceph OSDs on {len(options.server_cpus)} "
        f"cores; the load generator on {len(options.client_cpus)} others",
        flush=True,
    )
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(system.create_work_directory(options.work_directory))
        program = options.program_directory / "picket"
        picket = PicketCluster(program, directory / "picket", options.server_cpus)
        settings = CLIENT_CACHE_OFF | dict(options.set)
        stack.enter_context(picket.start({"nodes": options.nodes, "racks": 3}, settings))
        systems = [System("picket", [program, "bench"], picket.config_path, picket.list_pids)]
        if not options.without_ceph:
            ceph = CephCluster(directory / "ceph", options.server_cpus)
            stack.enter_context(ceph.start(options.osds, options.osd_size_mib))
            driver = options.program_directory / "picket-rados-bench"
            systems.append(System("ceph", [driver], ceph.config_path, ceph.list_pids))
        time.sleep(PAUSE_S)
        results = {name: measure_case(name, systems, options) for name in options.cases or CASES}
        disk_limit = measure_disk_limit(directory / "fio", options)
    if options.output:
        options.output.write_text(json.dumps(results, default=asdict, indent=1) + "\n")
    return 0 if print_summary(results, disk_limit) else 1


if __name__ == "__main__":
    system.run_main(main)
