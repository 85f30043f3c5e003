#!/usr/bin/python3
"""Measures erasure coding, beside Ceph's erasure-coded pool on the same cores.

Both use the code 6+3 on 12 servers, cache no bodies, and do not throttle their recovery. The load
generator verifies every answer. Each run starts new clusters. The case `media` codes
`cinderlane-media` under its own load and the default throttle. The case `rack` pauses a rack under
load, before and after the coding. Only Picket runs those two.
"""

import argparse
import contextlib
import json
import statistics
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from harness import system
from harness.ceph_cluster import CephCluster
from harness.comparison import (
    CLIENT_CACHE_OFF,
    PAUSE_S,
    WARMUP_S,
    System,
    build_programs,
    divide_cpus,
)
from harness.figures import Figure, format_number
from harness.load import count_wrong_results, start_load
from harness.picket_cluster import PicketCluster, is_clean
from harness.system import MIB, Json, run_command, wait_until

DATA_COUNT, PARITY_COUNT = 6, 3
SERVER_COUNT = 12
RACK_COUNT = 6
GROUP_COUNT = 128
OBJECT_BYTES = {"4m": 4 << 20, "600k": 600 << 10}
MEDIA_MEAN_BYTES = 1_200_000
RACK_REQUEST_RATE = 1000
TIMEOUT_S = 240
UNIFORM_READS = ("--read-fraction", 1, "--zipf", 0)
OSD_SETTINGS = {
    "bluestore_default_buffered_read": "false",
    "osd_max_backfills": "16",
    "osd_recovery_max_active": "32",
    "osd_recovery_max_single_start": "8",
    **{f"osd_recovery_sleep{kind}": "0" for kind in ("", "_hdd", "_ssd", "_hybrid")},
    "osd_mon_report_interval": "1",
}
RATES = ("encoding", "healthy reads", "degraded reads", "repair")
LIMITS = {
    "errors and wrong results": 0,
    "live bytes over the data": 1.52,
    "files over the data": 1.6,
    "p99, coded over replicated": 2,
    "p99.9, a silent holder over none": 2,
    "reads assembled twice (%)": 5,
    "bytes read over those repaired": 1.1 * DATA_COUNT,
    "p99 of gets, coding over steady": 1.5,
    "p99 of puts, coding over steady": 1.5,
    "most added memory of a node (MiB)": 200,
}

Values = dict[str, float]


@dataclass
class Trial:
    """One system with one set of objects, and what has been measured of it."""

    target: System
    object_options: Sequence[object]
    options: argparse.Namespace
    values: Values

    def preload_objects(self) -> None:
        command = [*self.target.command, *self.object_options, "--phase", "preload"]
        run_command([*command, "--config", self.target.config_path], self.options.client_cpus)

    @contextlib.contextmanager
    def run_load(self, *arguments: object, duration_s: float = 0) -> Iterator[Json]:
        """Yields at second 0, and fills the yielded report at the end."""
        command = [*self.target.command, *self.object_options, "--preloaded", *arguments]
        command += ["--duration", duration_s or self.options.duration, "--clients", 8]
        report: Json = {}
        cpus = self.options.client_cpus
        with start_load(command, self.target.config_path, cpus, WARMUP_S) as load:
            load.sleep_until(0)
            yield report
            if duration_s:
                load.interrupt()
            report |= load.wait_for_report()
        name = "errors and wrong results"
        failure_count = report["error_count"] + count_wrong_results(report)
        self.values[name] = self.values.get(name, 0) + failure_count

    def record_rate(self, name: str, byte_count: float, time_s: float, cpu_s: float) -> None:
        self.values[f"{name} (MiB/s)"] = byte_count / MIB / time_s
        self.values[f"{name}, server CPU (ms/MiB)"] = 1000 * cpu_s / (byte_count / MIB)

    def time_work(self, name: str, byte_count: float, work: Callable[[], None]) -> None:
        pids = self.target.list_pids()
        start_s, start_cpu_s = time.monotonic(), system.get_cpu_seconds(pids)
        work()
        cpu_s = system.get_cpu_seconds(pids) - start_cpu_s
        self.record_rate(name, byte_count, time.monotonic() - start_s, cpu_s)

    def measure_throughput(self, name: str, object_bytes: int) -> None:
        pids = self.target.list_pids()
        concurrency = (256 << 20) // object_bytes
        with self.run_load(*UNIFORM_READS, "--concurrency", concurrency) as report:
            start_cpu_s = system.get_cpu_seconds(pids)
            time.sleep(self.options.duration)
            cpu_s = system.get_cpu_seconds(pids) - start_cpu_s
        byte_count = report["ops_per_s"] * self.options.duration * object_bytes
        self.record_rate(name, byte_count, self.options.duration, cpu_s)

    def measure_latency(self, name: str, fault: Callable[[], None] = lambda: None) -> Json:
        with self.run_load(*UNIFORM_READS, "--rate", self.options.rate) as report:
            fault()
        for percentile in ("p50", "p99"):
            self.values[f"{name} {percentile} (ms)"] = report["get"][f"{percentile}_ms"]
        return report


class CodedCluster:
    def __init__(self, cluster: PicketCluster) -> None:
        self.cluster = cluster
        self.dead_nodes: set[int] = set()

    def list_pids(self) -> list[int]:
        dead_pids = [self.cluster.list_pids(role="node", id=node)[0] for node in self.dead_nodes]
        return [pid for pid in self.cluster.list_pids() if pid not in dead_pids]

    def sum_metric(self, name: str) -> float:
        nodes = set(range(SERVER_COUNT)) - self.dead_nodes
        return sum(self.cluster.fetch_node_metrics(node)[name] for node in nodes)

    def read_memory_mib(self, field: str) -> list[float]:
        pids = self.cluster.list_pids(role="node")
        texts = [Path(f"/proc/{pid}/status").read_text() for pid in pids]
        return [int(text.split(f"{field}:")[1].split()[0]) / 1024 for text in texts]

    def wait_until_clean(self) -> None:
        """Ignores the health, which warns for minutes about a node that was slow."""
        wait_until(lambda: is_clean(self.cluster.get_status()), TIMEOUT_S, "all groups are clean")

    def get_data_bytes(self) -> int:
        return int(self.cluster.run_client("bucket", "usage", "bench")["body_bytes"])

    def code_bodies(self, byte_count: float) -> None:
        def is_coded() -> bool:
            erasure = self.cluster.get_status().get("erasure") or {}
            return bool(erasure.get("coded_bytes", 0) >= byte_count)

        code = f"erasure_code={DATA_COUNT}+{PARITY_COUNT}"
        self.cluster.run_client("settings", "set", code, "erasure_min_age_ms=0")
        wait_until(is_coded, TIMEOUT_S, f"{byte_count:.0f} bytes are coded")

    def repair_nodes(self, nodes: Sequence[int]) -> None:
        def is_repaired() -> bool:
            status = self.cluster.get_status()
            names = ("missing_fragment_count", "degraded_group_count", "unreported_group_count")
            return is_clean(status) and not any(status["erasure"][name] for name in names)

        self.cluster.run_client("node", "out", *nodes)
        wait_until(is_repaired, TIMEOUT_S, "no fragment is missing")


@contextlib.contextmanager
def start_picket(
    options: argparse.Namespace, object_options: Sequence[object], settings: dict[str, object]
) -> Iterator[tuple[CodedCluster, Trial]]:
    with system.create_work_directory(options.work_directory) as directory:
        program = options.program_directory / "picket"
        cluster = PicketCluster(program, directory / "picket", options.server_cpus)
        shape = {"nodes": SERVER_COUNT, "racks": RACK_COUNT, "groups": GROUP_COUNT}
        with cluster.start(shape, CLIENT_CACHE_OFF | settings | dict(options.set)):
            coded = CodedCluster(cluster)
            target = System("picket", [program, "bench"], cluster.config_path, coded.list_pids)
            trial = Trial(target, object_options, options, {})
            trial.preload_objects()
            time.sleep(PAUSE_S)
            yield coded, trial


def measure_coded_latency(coded: CodedCluster, trial: Trial, replicated: Json) -> None:
    values = trial.values
    start_count = coded.sum_metric("node_coded_reads_total")
    healthy = trial.measure_latency("healthy reads")
    request_count = trial.options.rate * (trial.options.duration + WARMUP_S)
    assembled_count = coded.sum_metric("node_coded_reads_total") - start_count
    values["reads assembled twice (%)"] = max(100 * (assembled_count / request_count - 1), 0)
    values["p99, coded over replicated"] = healthy["get"]["p99_ms"] / replicated["get"]["p99_ms"]
    # Unlike a pause, this leaves the node's groups their primary.
    hang_reads = {"read_delay_ms": 3000, "probability": 1}
    silent = trial.measure_latency(
        "a silent holder", lambda: coded.cluster.inject_fault("slow_disk", "node:0", **hang_reads)
    )
    ratio = silent["get"]["p999_ms"] / healthy["get"]["p999_ms"]
    values["p99.9, a silent holder over none"] = ratio
    coded.cluster.inject_fault("restore_disk", "node:0")
    coded.wait_until_clean()


def measure_picket(options: argparse.Namespace, object_bytes: int, object_count: int) -> Values:
    object_options = ["--size", object_bytes, "--objects", object_count]
    settings = {"store_cache_bytes": 0, "recovery_mode": "unlimited"}
    with start_picket(options, object_options, settings) as (coded, trial):
        trial.measure_throughput("replicated reads", object_bytes)
        replicated = trial.measure_latency("replicated reads")
        data_bytes = object_bytes * object_count
        trial.time_work("encoding", data_bytes, lambda: coded.code_bodies(data_bytes))
        time.sleep(options.duration)  # Compaction removes the full copies.
        trial.measure_throughput("healthy reads", object_bytes)
        measure_coded_latency(coded, trial, replicated)

        nodes = [node["id"] for node in coded.cluster.list_processes(role="node", rack=0)]
        metrics = [coded.cluster.fetch_node_metrics(node) for node in nodes]
        lost_bytes = sum(node["store_live_bytes"] for node in metrics)
        coded.cluster.inject_fault("kill", "rack:0")
        coded.dead_nodes = set(nodes)
        trial.measure_throughput("degraded reads", object_bytes)
        trial.measure_latency("degraded reads")
        start_bytes = coded.sum_metric("node_fragment_read_bytes_total")
        trial.time_work("repair", lost_bytes, lambda: coded.repair_nodes(nodes))
        read_bytes = coded.sum_metric("node_fragment_read_bytes_total") - start_bytes
        trial.values["bytes read over those repaired"] = read_bytes / lost_bytes
        return trial.values


def measure_ceph(options: argparse.Namespace, object_bytes: int, object_count: int) -> Values:
    def repair_osds() -> None:
        ceph.mark_out(osds)
        expected = {"active+clean"}
        wait_until(lambda: set(ceph.fetch_group_states()) == expected, TIMEOUT_S, "Ceph is clean")

    osds = [0, 1]
    with system.create_work_directory(options.work_directory) as directory:
        code = (DATA_COUNT, PARITY_COUNT)
        ceph = CephCluster(directory / "ceph", options.server_cpus, code, OSD_SETTINGS)
        with ceph.start(SERVER_COUNT, 1024 + options.data_mib // 4, {"bench": GROUP_COUNT}):
            driver = options.program_directory / "picket-rados-bench"
            target = System("ceph", [driver], ceph.config_path, ceph.list_pids)
            trial = Trial(target, ["--size", object_bytes, "--objects", object_count], options, {})
            trial.time_work("encoding", object_bytes * object_count, trial.preload_objects)
            trial.measure_throughput("healthy reads", object_bytes)
            trial.measure_latency("healthy reads")
            lost_bytes = sum(ceph.fetch_stored_bytes(osd) for osd in osds)
            for osd in osds:
                ceph.kill_osd(osd)
            time.sleep(PAUSE_S)
            trial.measure_throughput("degraded reads", object_bytes)
            trial.measure_latency("degraded reads")
            trial.time_work("repair", lost_bytes, repair_osds)
            return trial.values


def measure_media(options: argparse.Namespace) -> Values:
    object_count = options.data_mib * MIB // MEDIA_MEAN_BYTES
    object_options = ["--workload", "cinderlane-media", "--objects", object_count]
    # A cache that is still filling would count as added memory.
    with start_picket(options, object_options, {"store_cache_bytes": 32 << 20}) as (coded, trial):
        values = trial.values
        with trial.run_load("--rate", options.rate) as steady:
            pass
        steady_mib = coded.read_memory_mib("VmRSS")
        for pid in coded.cluster.list_pids(role="node"):
            Path(f"/proc/{pid}/clear_refs").write_text("5")  # Resets VmHWM.
        coded_bytes = coded.get_data_bytes()  # Uploads continue, so the backlog never ends.
        with trial.run_load("--rate", options.rate, duration_s=TIMEOUT_S) as coding:
            start_s = time.monotonic()
            coded.code_bodies(coded_bytes)
            time_s = time.monotonic() - start_s
        values["coding under load, each node (MiB/s)"] = coded_bytes / MIB / time_s / SERVER_COUNT
        for kind in ("get", "put"):
            ratio = coding[kind]["p99_ms"] / steady[kind]["p99_ms"]
            values[f"p99 of {kind}s, coding over steady"] = ratio
        with trial.run_load("--rate", options.rate) as coded_report:
            pass
        for state, report in (("replicated", steady), ("coding", coding), ("coded", coded_report)):
            for kind in ("thumbnail", "original"):
                values[f"{kind} gets p99, {state} (ms)"] = report[kind]["get"]["p99_ms"]
        peaks = zip(coded.read_memory_mib("VmHWM"), steady_mib)
        values["most added memory of a node (MiB)"] = max(peak - start for peak, start in peaks)
        time.sleep(3 * options.duration)  # The last uploads are coded, and compaction ends.
        data_bytes = coded.get_data_bytes()
        values["live bytes over the data"] = coded.sum_metric("store_live_bytes") / data_bytes
        values["files over the data"] = coded.sum_metric("store_segment_bytes") / data_bytes
        return values


def measure_paused_rack(coded: CodedCluster, trial: Trial, state: str) -> None:
    load = ("--read-fraction", 0.98, "--zipf", 0, "--rate", RACK_REQUEST_RATE)
    with trial.run_load(*load) as steady:
        pass
    with trial.run_load(*load) as paused:
        coded.cluster.inject_fault("pause", "rack:0")
    coded.cluster.inject_fault("resume", "rack:0")
    coded.wait_until_clean()
    for condition, report in (("steady", steady), ("rack paused", paused)):
        for kind in ("get", "put"):
            trial.values[f"{kind} p99.9, {state}, {condition} (ms)"] = report[kind]["p999_ms"]


def measure_rack(options: argparse.Namespace) -> Values:
    object_bytes = OBJECT_BYTES["600k"]
    object_options = ["--size", object_bytes, "--objects", options.data_mib * MIB // object_bytes]
    with start_picket(options, object_options, {"store_cache_bytes": 0}) as (coded, trial):
        measure_paused_rack(coded, trial, "replicated")
        coded.code_bodies(coded.get_data_bytes())
        time.sleep(options.duration)  # Compaction removes the full copies.
        measure_paused_rack(coded, trial, "coded")
        return trial.values


def list_figures(runs: dict[str, list[Values]]) -> list[Figure]:
    def get_median(name: str, figure: str) -> float:
        return statistics.median(run[figure] for run in runs[name])

    figures = [
        Figure(name, get_median("picket", name), maximum=maximum)
        for name, maximum in LIMITS.items()
        if name in runs["picket"][0]
    ]
    for name in RATES if "ceph" in runs else ():
        ratio = get_median("picket", f"{name} (MiB/s)") / get_median("ceph", f"{name} (MiB/s)")
        figures.append(Figure(f"{name}, rate over Ceph's", ratio, minimum=2))
    return figures


def print_case(case: str, runs: dict[str, list[Values]]) -> bool:
    """Returns whether every target was met."""
    print(f"\n{case}: median (lowest to highest) of {' and '.join(runs)}")
    for name in runs["picket"][0]:
        line = f"  {name:<42}"
        for values in ([run[name] for run in own] for own in runs.values() if name in own[0]):
            numbers = map(format_number, (statistics.median(values), min(values), max(values)))
            line += "{:>28}".format("{} ({} to {})".format(*numbers))
        print(line)
    figures = list_figures(runs)
    print("\n".join(figure.format_line() for figure in figures), flush=True)
    return not any(figure.is_missed() for figure in figures)


def measure_case(case: str, options: argparse.Namespace) -> dict[str, list[Values]]:
    runs: dict[str, list[Values]] = {}
    for _ in range(options.runs):
        if case not in OBJECT_BYTES:
            measure = measure_media if case == "media" else measure_rack
            runs.setdefault("picket", []).append(measure(options))
            continue
        objects = (OBJECT_BYTES[case], options.data_mib * MIB // OBJECT_BYTES[case])
        runs.setdefault("picket", []).append(measure_picket(options, *objects))
        if not options.without_ceph:
            runs.setdefault("ceph", []).append(measure_ceph(options, *objects))
    return runs


def parse_options() -> argparse.Namespace:
    cases = [*OBJECT_BYTES, "media", "rack"]
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("cases", nargs="*", metavar="CASE", help=f"of {', '.join(cases)} (default: all)")
    add("--runs", type=int, default=3, help="of each system in each case (default: 3)")
    add("--duration", type=float, default=10, help="seconds of each load (default: 10)")
    add("--data-mib", type=int, default=8192, help="the disk needs 5 times that (default: 8192)")
    add("--rate", type=int, default=200, help="requests per second for latencies (default: 200)")
    add("--server-cpus", type=system.parse_cpu_list, help="such as 0-11 (default: the first 12)")
    add("--set", type=system.parse_assignment, action="append", default=[], metavar="KEY=VALUE")
    add("--without-ceph", action="store_true", help="measure only Picket")
    add("--program-directory", type=Path, help="use the programs there in place of a build")
    add("--work-directory", type=Path, default=system.REPOSITORY / "build", help="for the data")
    add("--output", type=Path, help="write every run to this JSON file")
    options = parser.parse_args()
    if unknown := set(options.cases) - set(cases):
        parser.error(f"unknown case {unknown.pop()}; the cases are {', '.join(cases)}")
    options.cases = options.cases or cases
    divide_cpus(options)
    return options


def main() -> int:
    options = parse_options()
    build_programs(options)
    results = {}
    is_met = True
    for case in options.cases:
        results[case] = measure_case(case, options)
        is_met &= print_case(case, results[case])
    if options.output:
        options.output.write_text(json.dumps(results, indent=1) + "\n")
    return 0 if is_met else 1


if __name__ == "__main__":
    system.run_main(main)
