"""Interleaved runs of the load generator against several systems on the same cores."""

import argparse
import contextlib
import json
import os
import random
import statistics
import tempfile
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import asdict, dataclass, replace
from pathlib import Path

from harness import system
from harness.ceph_cluster import CEPH_PACKAGES
from harness.figures import Figure, format_number
from harness.load import count_wrong_results, start_load
from harness.picket_cluster import PicketCluster
from harness.system import HarnessError, run_command

PAUSE_S = 2  # Lets one system's background work end before the other's run starts.
WARMUP_S = 2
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
    rate: int = 0  # An open loop, which only Picket runs unless it has listings.
    list_rate: int = 0
    minimum_disk_percent: float | None = None  # Meeting this replaces minimum_speedup.

    def get_object_options(self) -> list[object]:
        return [
            *("--size", self.object_bytes, "--objects", self.object_count),
            *("--key-prefix", f"{self.object_bytes}/"),
        ]


@dataclass(frozen=True)
class System:
    name: str
    command: Sequence[object]
    config_path: Path
    list_pids: Callable[[], list[int]]
    run_options: Sequence[object] = ("--preloaded",)


@dataclass(frozen=True)
class Run:
    ops_per_s: float
    server_cpu_us_per_op: float
    get_p50_ms: float
    get_p99_ms: float
    put_p99_ms: float
    list_p50_ms: float
    list_p99_ms: float
    generator_thread_percent: float
    steal_cores: float
    error_count: int
    wrong_result_count: int
    disk_limit_mib_s: float = 0  # Measured after the round, if the case has a target for it.

    def format_fields(self) -> str:
        fields = {key: value for key, value in asdict(self).items() if key != "disk_limit_mib_s"}
        return " ".join(f"{key}={format_number(value)}" for key, value in fields.items())


CaseRuns = dict[str, list[Run]]  # By the name of the system.


def measure_run(target: System, case: Case, seed: int, options: argparse.Namespace) -> Run:
    command = [*target.command, *case.get_object_options(), "--seed", seed]
    command += ["--read-fraction", case.read_fraction, "--zipf", case.zipf]
    command += ["--duration", options.duration, "--clients", options.clients]
    command += ["--history-sample", 16, *target.run_options]
    if case.rate:
        command += ["--rate", case.rate, "--list-rate", case.list_rate]
    else:
        command += ["--concurrency", options.concurrency or case.concurrency]
    with start_load(command, target.config_path, options.client_cpus, WARMUP_S, PAUSE_S) as load:
        pids = target.list_pids()
        load.sleep_until(0)
        start_cpu_s, start_steal_s = system.get_cpu_seconds(pids), system.get_steal_seconds()
        load.sleep_until(options.duration)
        cpu_s = system.get_cpu_seconds(pids) - start_cpu_s
        steal_s = system.get_steal_seconds() - start_steal_s
        report = load.wait_for_report()
    for problem in report["problems"][:3]:
        print(f"    {problem}")
    return Run(
        report["ops_per_s"],
        cpu_s * 1e6 / max(report["completed_count"], 1),
        report["get"]["p50_ms"],
        report["get"]["p99_ms"],
        report["put"]["p99_ms"],
        report["list"]["p50_ms"] if case.list_rate else 0,
        report["list"]["p99_ms"] if case.list_rate else 0,
        report["generator_thread_percent"],
        steal_s / options.duration,
        report["error_count"],
        count_wrong_results(report),
    )


def measure_disk_limit(options: argparse.Namespace) -> float:
    """Returns the MiB per second of synced 1 MiB writes from 12 jobs, over a whole run's time."""
    time.sleep(PAUSE_S)
    with tempfile.TemporaryDirectory(dir=options.work_directory) as directory:
        report_path = Path(directory) / "fio.json"
        command = ["fio", "--name=limit", f"--directory={directory}", f"--output={report_path}"]
        command += ["--size=256m", "--numjobs=12", "--rw=write", "--bs=1m", "--refill_buffers"]
        command += ["--direct=1", "--sync=dsync", "--group_reporting", "--output-format=json"]
        command += ["--time_based", f"--runtime={options.duration:.0f}", f"--ramp_time={WARMUP_S}"]
        run_command(command, options.server_cpus)
        return float(json.loads(report_path.read_text())["jobs"][0]["write"]["bw_bytes"]) / 2**20


def measure_case(
    name: str,
    case: Case,
    systems: Sequence[System],
    options: argparse.Namespace,
    preloads: set[tuple[object, ...]],
) -> CaseRuns:
    """`preloads` holds the preload commands that have run, which cases may share."""
    systems = systems[:1] if case.rate and not case.list_rate else systems
    runs: CaseRuns = {target.name: [] for target in systems}
    for target in systems:
        preload = (*target.command, *case.get_object_options(), "--phase", "preload")
        if preload not in preloads:
            run_command([*preload, "--config", target.config_path], options.client_cpus)
            preloads.add(preload)
    for _ in range(options.runs):
        seed = random.getrandbits(32)
        for target in systems:
            run = measure_run(target, case, seed, options)
            runs[target.name].append(run)
            print(f"{name} {target.name}: {run.format_fields()}", flush=True)
        if case.minimum_disk_percent:
            # A virtual disk's speed varies from minute to minute, so each round has its own limit.
            limit_mib_s = measure_disk_limit(options)
            print(f"The disk takes {limit_mib_s:.0f} MiB/s of synced writes", flush=True)
            runs["picket"][-1] = replace(runs["picket"][-1], disk_limit_mib_s=limit_mib_s)
    return runs


def build_programs(options: argparse.Namespace) -> None:
    """Builds build/release, with the librados driver unless Ceph is left out."""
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


def start_picket(
    stack: contextlib.ExitStack, options: argparse.Namespace, gateway_count: int
) -> tuple[Path, list[System]]:
    """Returns a new work directory, and a cluster in it for this build and for each baseline.

    A cluster's load comes from its own program, and goes through any gateway.
    """
    directory = stack.enter_context(system.create_work_directory(options.work_directory))
    shape = {"nodes": options.nodes, "racks": 3, "gateways": gateway_count}

    def start_system(name: str, program: Path) -> System:
        cluster = PicketCluster(program.resolve(), directory / name, options.server_cpus)
        stack.enter_context(cluster.start(shape, CLIENT_CACHE_OFF | dict(options.set)))
        command = [cluster.program, "bench", *(["--api", "s3"] if gateway_count else [])]
        return System(name, command, cluster.config_path, cluster.list_pids)

    systems = [start_system("picket", options.program_directory / "picket")]
    for name, program in options.baseline:
        # The first version has no --preloaded.
        systems.append(replace(start_system(name, Path(program)), run_options=()))
    return directory, systems


def get_median(runs: Sequence[Run], field: str) -> float:
    return float(statistics.median(getattr(run, field) for run in runs))


def count_failures(runs: Iterable[Run]) -> Figure:
    failure_count = sum(run.error_count + run.wrong_result_count for run in runs)
    return Figure("errors and wrong results", failure_count, maximum=0)


def measure_cases(
    cases: Mapping[str, Case], systems: Sequence[System], options: argparse.Namespace
) -> dict[str, CaseRuns]:
    names = options.cases or cases
    preloads: set[tuple[object, ...]] = set()
    results = {name: measure_case(name, cases[name], systems, options, preloads) for name in names}
    if options.output:
        options.output.write_text(json.dumps(results, default=asdict, indent=1) + "\n")
    return results


def print_summary(
    results: Mapping[str, CaseRuns],
    cases: Mapping[str, Case],
    list_figures: Callable[[Case, CaseRuns], list[Figure]],
) -> bool:
    """Returns whether every target was met."""
    print("\nMedian (worst run) of ops/s, server CPU us/op, GET p50, GET p99 and PUT p99 ms")
    is_met = True
    for name, runs in results.items():
        columns = ["ops_per_s", "server_cpu_us_per_op", "get_p50_ms", "get_p99_ms", "put_p99_ms"]
        if cases[name].list_rate:
            print("For listings, the last two columns are p50 and p99")
            columns[3:] = ["list_p50_ms", "list_p99_ms"]
        for system_name, system_runs in runs.items():
            line = f"{name:<11}{system_name:<10}"
            for column in columns:
                values = [getattr(run, column) for run in system_runs]
                worst = min(values) if column == "ops_per_s" else max(values)
                cell = f"{format_number(statistics.median(values))} ({format_number(worst)})"
                line += f"{cell:>{20 if column == 'ops_per_s' else 17}}"
            print(line)
        for figure in list_figures(cases[name], runs):
            print(figure.format_line())
            is_met = is_met and not figure.is_missed()
    return is_met


def divide_cpus(options: argparse.Namespace) -> None:
    """Sets `server_cpus`, unless it is given, and `client_cpus`."""
    cpus = sorted(os.sched_getaffinity(0))
    options.server_cpus = options.server_cpus or cpus[: min(12, len(cpus) // 2)]
    options.client_cpus = [cpu for cpu in cpus if cpu not in options.server_cpus]
    if not options.server_cpus or not options.client_cpus:
        raise HarnessError("the servers and the load generator each need a core of their own")


def parse_common_options(
    parser: argparse.ArgumentParser, cases: Mapping[str, Case]
) -> argparse.Namespace:
    add = parser.add_argument
    add("cases", nargs="*", metavar="CASE", help=f"of {', '.join(cases)} (default: all)")
    add("--runs", type=int, default=3, help="of each system in each case (default: 3)")
    add("--duration", type=float, default=30, help="measured seconds of each run (default: 30)")
    add("--server-cpus", type=system.parse_cpu_list, help="such as 0-11 (default: the first 12)")
    add("--nodes", type=int, default=6, help="Picket's nodes (default: 6)")
    add("--osds", type=int, default=6, help="Ceph's OSDs (default: 6)")
    add("--osd-size-mib", type=int, default=3072, help="(default: 3072)")
    add("--clients", type=int, default=8, help="of the load generator (default: 8)")
    add("--concurrency", type=int, help="requests in flight (default: by case)")
    add("--set", type=system.parse_assignment, action="append", default=[], metavar="KEY=VALUE")
    add(
        "--baseline",
        type=system.parse_assignment,
        action="append",
        default=[],
        metavar="NAME=PROGRAM",
        help="also measure the picket program of another version",
    )
    add("--program-directory", type=Path, help="use the programs there in place of a build")
    add("--work-directory", type=Path, default=system.REPOSITORY / "build", help="for the data")
    add("--output", type=Path, help="write every run to this JSON file")
    options = parser.parse_args()
    if unknown := set(options.cases) - set(cases):
        parser.error(f"unknown case {unknown.pop()}; the cases are {', '.join(cases)}")
    if options.runs < 1 or options.osds < 3:
        parser.error("--runs must be at least 1, and --osds at least 3")
    divide_cpus(options)
    return options
