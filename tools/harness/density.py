"""T12: failures of a node that has its full share of objects, with tiny bodies."""

import math
import os
import time
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

from harness.picket_cluster import PicketCluster, is_clean
from harness.scenario_run import STEADY_S, ScenarioRun
from harness.system import MIB, get_cpu_seconds, get_disk_bytes, wait_until

NODE_COUNT = 4
FAILED_NODE = 1
BODY_BYTES = 16
WRITES_PER_OBJECT_AND_HOUR = 25_000 * 3600 / 2.5e9
TIMEOUT_S = 4 * 3600
IDLE_WINDOW_S = 10
MAX_IDLE_READ_COUNT = 200  # In that time. The nodes probe their disks.
COUNTERS = {
    "bodies copied (MiB)": ("node_recovered_bytes_total", MIB),
    "snapshots installed": ("node_snapshots_installed_total", 1),
    "received from the network (MiB)": ("net_received_bytes_total", MIB),
}


def list_running_nodes(cluster: PicketCluster) -> list[int]:
    return [node["id"] for node in cluster.get_status()["nodes"] if node["up"]]


def get_node_pid(cluster: PicketCluster, node: int) -> int:
    return cluster.list_pids(role="node", id=node)[0]


def read_proc_field(path: Path, name: str) -> int:
    return int(path.read_text().partition(f"{name}:")[2].split()[0])


def get_peak_memory_mib(cluster: PicketCluster) -> float:
    """Returns the highest resident size that any running node has had since its start."""
    paths = [Path(f"/proc/{get_node_pid(cluster, n)}/status") for n in list_running_nodes(cluster)]
    return max(read_proc_field(path, "VmHWM") for path in paths) / 1024


def sum_counters(cluster: PicketCluster) -> dict[str, float]:
    nodes = list_running_nodes(cluster)
    metrics = [cluster.fetch_node_metrics(node) for node in nodes]
    sums = {
        label: sum(values[name] for values in metrics) / unit
        for label, (name, unit) in COUNTERS.items()
    }
    return sums | {"CPU of the nodes (s)": get_cpu_seconds(get_node_pid(cluster, n) for n in nodes)}


def wait_for_node(cluster: PicketCluster, is_up: bool) -> None:
    wait_until(
        lambda: (FAILED_NODE in list_running_nodes(cluster)) == is_up,
        TIMEOUT_S,
        f"node {FAILED_NODE} is {'up' if is_up else 'down'}",
    )


def wait_until_clean(cluster: PicketCluster) -> None:
    wait_until(lambda: is_clean(cluster.get_status()), TIMEOUT_S, "every group is clean")


def kill_node(cluster: PicketCluster) -> None:
    cluster.inject_fault("kill", f"node:{FAILED_NODE}")
    wait_for_node(cluster, is_up=False)


def restart_node(cluster: PicketCluster) -> None:
    cluster.inject_fault("restart", f"node:{FAILED_NODE}")
    wait_for_node(cluster, is_up=True)


def wipe_node(cluster: PicketCluster) -> None:
    cluster.inject_fault("wipe_disk", f"node:{FAILED_NODE}")
    restart_node(cluster)


def mark_node_out(cluster: PicketCluster) -> None:
    cluster.run_client("node", "out", f"node:{FAILED_NODE}")


def label_figures(run: ScenarioRun, first_index: int, stage: str) -> None:
    run.figures[first_index:] = [
        replace(figure, name=f"{stage}: {figure.name}") for figure in run.figures[first_index:]
    ]


def measure_repair(
    run: ScenarioRun,
    stage: str,
    start_repair: Callable[[PicketCluster], None],
    max_duration_s: float | None = None,
) -> None:
    """Kills the node under load unless it is down, and measures until every group is clean."""
    cluster = run.cluster
    first_index = len(run.figures)
    memory_mib = get_peak_memory_mib(cluster)
    run.marks.clear()
    # Each load writes new keys, which its history must not find present.
    with run.run_load(TIMEOUT_S, [FAILED_NODE], ["--seed", first_index + 2]) as load:
        if FAILED_NODE in list_running_nodes(cluster):
            kill_node(cluster)
        start_counters = sum_counters(cluster)
        start_s = run.add_mark(stage)
        start_repair(cluster)
        wait_until_clean(cluster)
        end_s = run.add_mark("clean")
        counters = sum_counters(cluster)
        load.sleep_until(end_s + 3)
        load.interrupt()
    run.add_figure("until every group is clean (s)", end_s - start_s, max_duration_s)
    run.add_figure("peak memory (MiB)", max(memory_mib, get_peak_memory_mib(cluster)), 1024)
    for label, value in counters.items():
        run.add_figure(label, value - start_counters[label])
    run.add_figure("disk space of all nodes (MiB)", get_disk_bytes(cluster.directory) / MIB)
    run.add_steady_figures()
    run.add_p99_figures("during the repair", [(STEADY_S, math.ceil(end_s) + 1)], None)
    run.add_health_figures([FAILED_NODE])
    label_figures(run, first_index, stage)


def measure_split(run: ScenarioRun) -> None:
    """Doubles the groups under load."""
    first_index = len(run.figures)
    run.marks.clear()
    with run.run_load(TIMEOUT_S, [], ["--seed", first_index + 2]) as load:
        start_s = run.add_mark("split")
        run.cluster.run_client("split", "--wait")
        end_s = run.add_mark("doubled")
        load.interrupt()
    run.add_figure("until the groups have doubled (s)", end_s - start_s)
    run.add_figure("peak memory (MiB)", get_peak_memory_mib(run.cluster), 1024)
    label_figures(run, first_index, "split")


def count_reads(cluster: PicketCluster) -> tuple[float, float]:
    """Returns the reads of bodies and index blocks, and the gets that missed the object cache."""
    read_count = lookup_count = 0.0
    for node in list_running_nodes(cluster):
        metrics = cluster.fetch_node_metrics(node)
        lookup_count += metrics["store_index_lookups_total"]
        read_count += metrics["store_disk_reads_total"]
        # Worker threads read the index with system calls, whether or not the page cache answers.
        pid = get_node_pid(cluster, node)
        tasks = [task for task in Path(f"/proc/{pid}/task").iterdir() if task.name != str(pid)]
        read_count += sum(read_proc_field(task / "io", "syscr") for task in tasks)
    return read_count, lookup_count


def wait_for_compactions(cluster: PicketCluster) -> None:
    """Compactions read the index too, far more often than a few clients do."""

    def is_idle() -> bool:
        start_count = count_reads(cluster)[0]
        time.sleep(IDLE_WINDOW_S)
        return count_reads(cluster)[0] - start_count < MAX_IDLE_READ_COUNT

    wait_until(is_idle, TIMEOUT_S, "the nodes have finished their compactions")


def measure_cold_reads(run: ScenarioRun) -> None:
    wait_for_compactions(run.cluster)
    duration_s = STEADY_S + 10
    with run.run_load(duration_s, [], ["--read-fraction", 1]) as load:
        start_counts = count_reads(run.cluster)
        load.sleep_until(duration_s)
        read_count, lookup_count = (
            end - start for start, end in zip(start_counts, count_reads(run.cluster))
        )
    # The nodes' probes of their disks count too, so this is rounded.
    reads_per_get = round(read_count / lookup_count, 1) if lookup_count else math.nan
    run.add_figure("disk reads for a cold GET", reads_per_get, 2)


def run_density(run: ScenarioRun) -> None:
    replica_count = run.parameters["density_replicas_per_node"]
    run.node_count = run.rack_count = NODE_COUNT
    run.workload_options = ["--size", BODY_BYTES, "--zipf", 0]
    run.preload_options = ["--concurrency", 1024]
    with run.start_cluster({"mark_out_delay_ms": 24 * 3600 * 1000}) as cluster:
        start_time = time.monotonic()
        run.preload_objects(replica_count / 3)
        wait_until_clean(cluster)
        run.add_figure("preload (s)", time.monotonic() - start_time)
        counts = [cluster.fetch_node_metrics(node)["store_objects"] for node in range(NODE_COUNT)]
        run.add_figure("replicas per node", sum(counts) / NODE_COUNT)
        os.sync()
        measure_repair(run, "crash", restart_node, max_duration_s=10)
        measure_cold_reads(run)

        # The missed writes replace objects, so the density stays the same.
        kill_node(cluster)
        missed_share = min(1, run.parameters["density_absence_hours"] * WRITES_PER_OBJECT_AND_HOUR)
        run.write_objects(math.ceil(missed_share * run.object_count))
        run.add_figure("absence: writes that the node missed", missed_share * counts[FAILED_NODE])
        measure_repair(run, "absence", restart_node)
        measure_repair(run, "wipe", wipe_node)
        measure_split(run)
        measure_repair(run, "mark-out", mark_node_out)
