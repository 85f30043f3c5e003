"""One run of a scenario: its cluster, its load, the marks on its timeline and its figures."""

import contextlib
import math
import shutil
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from harness.figures import Figure
from harness.load import Load, count_wrong_results, start_load
from harness.picket_cluster import PicketCluster, StatusWatcher
from harness.system import HarnessError, Json, create_work_directory, get_steal_seconds, run_json

REQUESTS_PER_NODE = 342  # Each second: 300 reads and 42 writes.
WARMUP_S = 3
STEADY_S = 10  # The faults begin at this second.
KINDS = ("get", "put")

# What --param can change, with the defaults.
PARAMETERS: dict[str, float] = {
    "load_factor": 1,
    "objects_per_node": 1000,
    "clients": 4,
    "flap_duration_s": 300,
    "recovery_replicas_per_node": 180_000,  # 36 GiB in all, so that recovery takes a minute.
    "media_nodes": 8,  # In 4 racks. They share one disk.
    "media_replicas_per_node": 4000,  # 36 GiB in all.
    "media_load_factor": 0.25,
    "unthrottled_recovery_s": 0,  # 0 measures it.
    "overload_cores": 6,
    "hot_fraction": 0.2,
    "scale_nodes": 1000,
    "idle_clients": 10_000,
    "density_replicas_per_node": 12_500_000,
    "density_absence_hours": 24,
    "growth_nodes": 60,
    "growth_scale_nodes": 600,
    "zone_absence_s": 120,
}


def get_min_recovery_rate(workload: str, unthrottled_mib_per_s: float) -> float:
    """Returns the target for a re-copy under load, in MiB per second and node."""
    media_rate = min(100, unthrottled_mib_per_s / 2) if workload == "cinderlane-media" else 0
    return max(unthrottled_mib_per_s / 2, media_rate)


def get_limit_ms(steady_ms: float, factor: float) -> float:
    """Returns `factor` times the steady latency, but at least 5 ms more than it."""
    return max(steady_ms * factor, steady_ms + 5)


@dataclass
class ScenarioRun:
    program: Path
    work_directory: Path
    output_prefix: Path  # Of this run's files.
    server_cpus: Sequence[int]
    client_cpus: Sequence[int]
    node_count: int
    rack_count: int
    settings: Mapping[str, str]
    parameters: Mapping[str, float]
    keeps_data: bool = False

    workload: str = "cinderlane"
    workload_options: Sequence[object] = ()  # In place of `workload`.
    preload_options: Sequence[object] = ()
    figures: list[Figure] = field(default_factory=list)
    marks: list[tuple[float, str]] = field(default_factory=list)
    report: Json = field(default_factory=dict)
    cluster: PicketCluster = field(init=False)
    load: Load = field(init=False)
    watcher: StatusWatcher = field(init=False)
    object_count: int = 0
    zone_count: int = 0

    def get_path(self, suffix: str) -> Path:
        return Path(f"{self.output_prefix}{suffix}")

    def get_peak_rate(self) -> float:
        return self.node_count * REQUESTS_PER_NODE * self.parameters["load_factor"]

    @contextlib.contextmanager
    def start_cluster(
        self, settings: Mapping[str, object] | None = None, group_count: int = 0
    ) -> Iterator[PicketCluster]:
        """The user's settings override `settings`. The servers' logs are kept."""
        shape = {"nodes": self.node_count, "racks": self.rack_count, "monitors": 5}
        if group_count:
            shape["groups"] = group_count
        if self.zone_count:
            shape["zones"] = self.zone_count
        with create_work_directory(self.work_directory, self.keeps_data) as directory:
            self.cluster = PicketCluster(self.program, directory / "cluster", self.server_cpus)
            try:
                with self.cluster.start(shape, {**(settings or {}), **self.settings}):
                    yield self.cluster
            finally:
                logs = self.cluster.directory / "logs"
                if logs.exists():
                    shutil.copytree(logs, self.get_path("-logs"), dirs_exist_ok=True)

    def _get_bench_command(self, object_count: int) -> list[object]:
        workload = self.workload_options or ["--workload", self.workload]
        return [self.program, "bench", *workload, "--objects", object_count]

    def preload_objects(self, objects_per_node: float = 0) -> None:
        count = (objects_per_node or self.parameters["objects_per_node"]) * self.node_count
        self.object_count = math.ceil(count)
        self.write_objects(self.object_count)

    def write_objects(self, count: int) -> None:
        """Writes or replaces the first `count` preloaded objects."""
        options: list[object] = ["--phase", "preload", "--config", self.cluster.config_path]
        options += self.preload_options
        run_json([*self._get_bench_command(count), *options], self.client_cpus)

    @contextlib.contextmanager
    def run_load(
        self,
        duration_s: float,
        affected_nodes: Sequence[int],
        extra_options: Sequence[object] = (),
        allows_errors: bool = False,
    ) -> Iterator[Load]:
        """Yields at STEADY_S. Afterwards, `report` is set and the promises are checked."""
        command = self._get_bench_command(self.object_count)
        command += ["--rate", self.get_peak_rate(), *extra_options]
        command += ["--duration", duration_s, "--clients", int(self.parameters["clients"])]
        command += ["--preloaded", "--read-back", "--histograms", self.get_path(".histograms")]
        if affected_nodes:
            command += ["--affected-nodes", ",".join(map(str, affected_nodes))]
        connect_s = 2 + self.node_count / 100
        with start_load(
            command, self.cluster.config_path, self.client_cpus, WARMUP_S, connect_s
        ) as self.load:
            self.watcher = StatusWatcher(self.cluster, max(0.25, self.node_count / 500))
            try:
                self.load.sleep_until(STEADY_S)
                start_steal_s = get_steal_seconds()
                yield self.load
                self.report = self.load.wait_for_report()
                steal_s = get_steal_seconds() - start_steal_s
                self.add_figure(
                    "steal time of the machine (cores)",
                    steal_s / (self.load.get_time_s() - STEADY_S),
                )
            finally:
                self.watcher.stop()
        self.add_figure("wrong results and history violations", count_wrong_results(self.report), 0)
        self.add_figure("client errors", self.report["error_count"], None if allows_errors else 0)
        self.add_figure("busiest generator thread (% CPU)", self.report["generator_thread_percent"])

    def add_mark(self, label: str) -> float:
        """Marks the present on the plot, and returns its time."""
        self.marks.append((self.load.get_time_s(), label))
        return self.marks[-1][0]

    def add_figure(self, name: str, value: float, maximum: float | None = None) -> None:
        self.figures.append(Figure(name, value, maximum))

    def get_window(self, start_s: int, end_s: int, key_class: str = "") -> Json:
        """Returns the figures of the requests that were due from `start_s` to `end_s`."""
        window = run_json(
            [self.program, "bench-merge", self.get_path(".histograms")]
            + ["--from", start_s, "--to", end_s]
        )
        figures: Json = window[key_class] if key_class else window
        return figures

    def add_p99_figures(
        self,
        label: str,
        windows: Sequence[tuple[int, int]],
        factor: float | None,
        key_class: str = "",
    ) -> None:
        """Compares the worst window's p99 with `factor` times that of the steady seconds."""
        steady = self.get_window(0, STEADY_S, key_class)
        reports = [self.get_window(start_s, end_s, key_class) for start_s, end_s in windows]
        for kind in KINDS:
            if any(report[kind]["count"] == 0 for report in [steady, *reports]):
                raise HarnessError(f"a window of the figure {label!r} has no {kind} request")
            self.add_figure(
                f"{key_class} {kind.upper()} p99, {label} (ms)".strip(),
                max(report[kind]["p99_ms"] for report in reports),
                get_limit_ms(steady[kind]["p99_ms"], factor) if factor else None,
            )

    def add_steady_figures(self, key_class: str = "") -> None:
        self.add_p99_figures("steady", [(0, STEADY_S)], None, key_class)

    def add_health_figures(self, faulty_nodes: Sequence[int] = ()) -> None:
        for label, times in (
            ("marked down", self.watcher.first_down_times),
            ("demoted", self.watcher.first_slow_times),
        ):
            self.add_figure(f"healthy nodes {label}", len(times.keys() - set(faulty_nodes)), 0)
