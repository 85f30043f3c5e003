"""Target T16: a cluster grows from 6 nodes under load, and its groups split by themselves."""

import threading
import time
from types import TracebackType

from harness.picket_cluster import PicketCluster, is_clean
from harness.scenario_run import KINDS, STEADY_S, ScenarioRun, get_limit_ms
from harness.system import HarnessError, Json, run_command, run_json, wait_until

INITIAL_NODE_COUNT = 6
FAILED_RACK = 1
FAILURE_S = 10
START_S = 10  # The new nodes start at once, on the cores and the disk that serve the load.
LISTED_PREFIX = "listed/"
LISTED_OBJECT_COUNT = 3000
TIMEOUT_S = 3600


class ListingChecker:
    """Writes some objects, and then lists them in the background, once a second."""

    def __init__(self, run: ScenarioRun) -> None:
        self.listing_count = 0
        self.failure_count = 0  # The listings that failed, or returned other keys.
        self._cluster = run.cluster
        options: list[object] = ["--phase", "preload", "--size", 100, "--key-prefix", LISTED_PREFIX]
        options += ["--objects", LISTED_OBJECT_COUNT, "--config", run.cluster.config_path]
        run_json([run.program, "bench", *options], run.client_cpus)
        self._expected_keys = sorted(
            f"{LISTED_PREFIX}object/{index}" for index in range(LISTED_OBJECT_COUNT)
        )
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._check_listings, daemon=True)

    def __enter__(self) -> None:
        self._thread.start()

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, _: TracebackType | None
    ) -> None:
        self._is_stopped.set()
        self._thread.join()

    def _check_listings(self) -> None:
        while not self._is_stopped.wait(1):
            self.listing_count += 1
            try:
                objects = self._cluster.run_client("list", f"bench/{LISTED_PREFIX}")["objects"]
                if [entry["key"] for entry in objects] != self._expected_keys:
                    raise HarnessError(f"a listing returned {len(objects)} keys")
            except HarnessError as error:
                print(f"  {error}", flush=True)
                self.failure_count += 1


def add_nodes(cluster: PicketCluster, node_count: int) -> None:
    options = ["--dir", cluster.directory, "--nodes", node_count, "--timeout", TIMEOUT_S]
    run_command([cluster.program, "local", "up", *options], cluster.cpus)


def wait_for_growth(cluster: PicketCluster, node_count: int) -> Json:
    status: Json = {}

    def is_finished() -> bool:
        time.sleep(1)
        status.update(cluster.get_status())
        group_count = status["groups"]["total"]
        return bool(
            is_clean(status)
            and group_count == status["splits"]["target_group_count"]
            and 3 * group_count >= 100 * node_count
        )

    wait_until(is_finished, TIMEOUT_S, "the groups have split and moved")
    return status


def fail_rack_during_splits(run: ScenarioRun) -> int:
    """Returns the second in which the rack lost power."""
    cluster = run.cluster
    split_count = cluster.get_status()["splits"]["split_count"]
    wait_until(
        lambda: bool(cluster.get_status()["splits"]["split_count"] >= split_count + 20),
        TIMEOUT_S,
        "groups split",
    )
    fault_s = int(run.load.get_time_s()) + 1
    run.load.sleep_until(fault_s)
    run.add_mark("rack loses power")
    cluster.inject_fault("kill", f"rack:{FAILED_RACK}", power_loss="true")
    run.load.sleep_until(fault_s + FAILURE_S)
    run.add_mark("restart")
    cluster.inject_fault("restart", f"rack:{FAILED_RACK}")
    return fault_s


def add_latency_figures(run: ScenarioRun, fault_s: int | None, end_s: int) -> None:
    steady = run.get_window(0, STEADY_S)
    windows = [(STEADY_S, end_s)]
    if fault_s is not None:
        windows = [(STEADY_S, fault_s), (fault_s + FAILURE_S, end_s)]
    reports = [run.get_window(*window) for window in windows]
    later_reports = [run.get_window(STEADY_S + START_S, windows[0][1]), *reports[1:]]
    for kind in KINDS:
        steady_ms = steady[kind]["p999_ms"]
        run.add_figure(f"{kind.upper()} p99.9, steady (ms)", steady_ms)
        for field, label, limit_ms in (
            ("p999_ms", "p99.9", get_limit_ms(steady_ms, 2)),
            ("max_ms", "maximum", 250),
        ):
            value_ms = max(report[kind][field] for report in reports)
            run.add_figure(f"{kind.upper()} {label}, growth (ms)", value_ms, limit_ms)
        run.add_figure(
            f"{kind.upper()} p99.9, growth without its first {START_S} s (ms)",
            max(report[kind]["p999_ms"] for report in later_reports),
        )
        if fault_s is not None:
            run.add_figure(
                f"{kind.upper()} p99.9, 10 s without the rack (ms)",
                run.get_window(fault_s, fault_s + FAILURE_S)[kind]["p999_ms"],
                get_limit_ms(steady_ms, 2) if kind == "get" else steady_ms + 100,
            )


def run_growth(run: ScenarioRun, parameter: str, fails_rack: bool) -> None:
    """The load stays at the peak of the initial nodes, because all nodes share one machine."""
    node_count = int(run.parameters[parameter])
    run.node_count = INITIAL_NODE_COUNT
    with run.start_cluster() as cluster:
        run.preload_objects()
        checker = ListingChecker(run)
        with run.run_load(TIMEOUT_S, []) as load, checker:
            run.add_mark(f"{node_count} nodes")
            add_nodes(cluster, node_count)
            fault_s = fail_rack_during_splits(run) if fails_rack else None
            status = wait_for_growth(cluster, node_count)
            end_s = int(run.add_mark("clean"))
            load.interrupt()
        failed_nodes = cluster.list_processes(role="node", rack=FAILED_RACK) if fails_rack else []
    replica_counts = [node["replica_count"] for node in status["nodes"]]
    run.add_figure("duration of the growth (s)", end_s - STEADY_S)
    run.add_figure("groups", status["groups"]["total"])
    run.add_figure("fewest replicas on a node", min(replica_counts))
    run.add_figure("most replicas on a node", max(replica_counts), 400)
    run.add_figure("listings", checker.listing_count)
    run.add_figure("listings that failed or were wrong", checker.failure_count, 0)
    add_latency_figures(run, fault_s, end_s)
    run.add_health_figures([node["id"] for node in failed_nodes])
