"""The scenarios of the targets. Each runs the cinderlane workload in an open loop."""

import contextlib
import math
import os
import random
import signal
import subprocess
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from harness.density import run_density
from harness.figures import Figure
from harness.growth import run_growth
from harness.picket_cluster import PicketCluster, is_clean, signal_processes
from harness.scenario_run import KINDS, STEADY_S, ScenarioRun, get_limit_ms, get_min_recovery_rate
from harness.system import MIB, Json, get_cpu_seconds, get_disk_bytes, make_command, wait_until

FAILED_RACK = 1
SLOW_NODE = 0
T1_LIMITS_MS = {"get": (10.0, 20.0), "put": (20.0, 40.0)}  # p99 and p99.9.
T19_LIMIT_MS = 250  # Of p99.9 in each window.
T19_WINDOW_S = 10
T19_EPOCH_LIMIT = 8
HOT_OBJECT_SLACK_MS = 20
DEMOTION_LIMIT_S = 3


def list_rack_nodes(cluster: PicketCluster) -> list[int]:
    return [node["id"] for node in cluster.list_processes(role="node", rack=FAILED_RACK)]


def split_windows(start_s: int, end_s: int, length_s: int) -> list[tuple[int, int]]:
    return [(start, start + length_s) for start in range(start_s, end_s - length_s + 1, length_s)]


def add_t1_figures(run: ScenarioRun, label: str, report: Json) -> None:
    for kind, (p99_ms, p999_ms) in T1_LIMITS_MS.items():
        run.add_figure(f"{label} {kind.upper()} p99 (ms)", report[kind]["p99_ms"], p99_ms)
        run.add_figure(f"{label} {kind.upper()} p99.9 (ms)", report[kind]["p999_ms"], p999_ms)


def run_steady(run: ScenarioRun) -> None:
    duration_s = 30
    with run.start_cluster() as cluster:
        run.preload_objects()
        with run.run_load(duration_s, []) as load:
            start_cpu_s = get_cpu_seconds(cluster.list_pids())
            load.sleep_until(duration_s)
            cpu_s = get_cpu_seconds(cluster.list_pids()) - start_cpu_s
    run.add_figure("GET median (ms)", run.report["get"]["p50_ms"])
    add_t1_figures(run, "steady", run.report)
    run.add_figure("server CPU (cores)", cpu_s / (duration_s - STEADY_S))
    run.add_health_figures()


def run_slow_disk(run: ScenarioRun, **fault: float) -> None:
    end_s = STEADY_S + 20
    # A body that is in the node's memory or the client's would never meet a slow read.
    caches_off = {"store_cache_bytes": 0, "client_cache_bytes": 0}
    with run.start_cluster(caches_off if "read_delay_ms" in fault else {}) as cluster:
        cluster.run_client("primary-affinity", f"node:{SLOW_NODE}", 100)
        run.preload_objects()

        def is_primary_everywhere() -> bool:
            status = cluster.get_status()
            node = status["nodes"][SLOW_NODE]
            return node["primary_count"] == node["replica_count"] and is_clean(status)

        wait_until(is_primary_everywhere, 120, f"node {SLOW_NODE} is primary for all its groups")
        run.add_figure("affected groups", cluster.get_status()["nodes"][SLOW_NODE]["primary_count"])
        with run.run_load(end_s, [SLOW_NODE]) as load:
            fault_time_s = run.add_mark("slow disk")
            cluster.inject_fault("slow_disk", f"node:{SLOW_NODE}", **fault)
    run.add_steady_figures("affected")
    run.add_p99_figures("first 10 s", [(STEADY_S, STEADY_S + 10)], 2, "affected")
    run.add_p99_figures("afterwards", [(STEADY_S + 10, end_s)], 2, "affected")
    demotion_time_s = run.watcher.first_slow_times.get(SLOW_NODE, math.inf) - load.start_time
    if demotion_time_s < end_s:
        run.marks.append((demotion_time_s, "demoted"))
    run.add_figure("time to demotion (s)", demotion_time_s - fault_time_s, 10)
    run.add_health_figures([SLOW_NODE])


def measure_silent_rack(run: ScenarioRun, method: str, has_latency_targets: bool = True) -> None:
    """`method` is pause, partition, or leader, which also pauses the monitor leader."""
    cluster = run.cluster
    end_s = STEADY_S + 20
    nodes = list_rack_nodes(cluster)
    pids = cluster.list_pids(role="node", rack=FAILED_RACK)
    run.preload_objects()
    start_status = cluster.get_status()
    if method == "leader":
        pids += cluster.list_pids(role="monitor", id=start_status["monitor_leader"])
    with run.run_load(end_s, nodes) as load:
        fault_time_s = run.add_mark("rack silent")
        if method == "partition":
            cluster.inject_fault("partition", f"rack:{FAILED_RACK}")
        else:
            signal_processes(pids, signal.SIGSTOP)
        load.sleep_until(end_s)
        epoch_count = cluster.get_status()["epoch"] - start_status["epoch"]
    outage_ends_s = [
        outage["start_s"] + outage["duration_ms"] / 1000 for outage in run.report["write_outages"]
    ]
    run.add_steady_figures()
    run.add_figure(
        "worst group takes replaces again after (s)",
        max([fault_time_s, *outage_ends_s]) - fault_time_s,
        1 if has_latency_targets else None,
    )
    first_seconds = run.get_window(STEADY_S, STEADY_S + 10)
    steady = run.get_window(0, STEADY_S)
    limits_ms = {
        "get": get_limit_ms(steady["get"]["p999_ms"], 2),
        "put": steady["put"]["p999_ms"] + (200 if method == "leader" else 100),
    }
    for kind, limit_ms in limits_ms.items():
        run.add_figure(
            f"{kind.upper()} p99.9, first 10 s (ms)",
            first_seconds[kind]["p999_ms"],
            limit_ms if has_latency_targets else None,
        )
    run.add_figure("slowest PUT (ms)", run.report["put"]["max_ms"])
    run.add_figure("affected GET p99, first 10 s (ms)", first_seconds["affected"]["get"]["p99_ms"])
    seconds = split_windows(STEADY_S + 1, end_s, 1)
    run.add_p99_figures("worst second from 1 s on", seconds, 2 if has_latency_targets else None)
    run.add_figure("epochs", epoch_count, 5)
    run.add_figure("most changes of primary in a group", run.report["max_primary_change_count"], 1)
    run.add_health_figures(nodes)


def run_silent_rack(run: ScenarioRun, method: str) -> None:
    with run.start_cluster():
        measure_silent_rack(run, method)


def run_slow_link(run: ScenarioRun, **fault: float) -> None:
    end_s = STEADY_S + 20
    with run.start_cluster() as cluster:
        run.preload_objects()
        with run.run_load(end_s, [SLOW_NODE]) as load:
            run.add_mark("slow link")
            cluster.inject_fault("slow_link", f"node:{SLOW_NODE}", **fault)
            load.sleep_until(STEADY_S + DEMOTION_LIMIT_S)
            primary_count = cluster.get_status()["nodes"][SLOW_NODE]["primary_count"]
    run.add_figure("primaries of the node after 3 s", primary_count)
    steady = run.get_window(0, STEADY_S)
    later = run.get_window(STEADY_S + DEMOTION_LIMIT_S, end_s)
    for kind in KINDS:
        name, limit_ms = f"{kind.upper()} p99.9", get_limit_ms(steady[kind]["p999_ms"], 2)
        run.add_figure(f"{name} from 3 s on (ms)", later[kind]["p999_ms"], limit_ms)
        run.add_figure(f"slowest {kind.upper()} (ms)", run.report[kind]["max_ms"])
    run.add_health_figures([SLOW_NODE])


def run_returning_rack(run: ScenarioRun, fault: str, repair: str, **parameters: str) -> None:
    return_s = STEADY_S + 10
    end_s = return_s + 40
    with run.start_cluster() as cluster:
        nodes = list_rack_nodes(cluster)
        run.preload_objects()
        with run.run_load(end_s, nodes) as load:
            run.add_mark(fault)
            cluster.inject_fault(fault, f"rack:{FAILED_RACK}", **parameters)
            load.sleep_until(return_s)
            run.add_mark(repair)
            cluster.inject_fault(repair, f"rack:{FAILED_RACK}")
            load.sleep_until(return_s + 1)
            wait_until(lambda: is_clean(cluster.get_status()), 120, "every group is clean")
            run.add_figure("every group is clean after (s)", run.add_mark("clean") - return_s)
            load.sleep_until(end_s)
            status = cluster.get_status()
    run.add_steady_figures()
    windows = split_windows(return_s, end_s, 5)
    run.add_p99_figures("worst 5 s after the return", windows, 2)
    run.add_p99_figures("worst 5 s after the return", windows, None, "affected")
    primary_count = sum(status["nodes"][node]["primary_count"] for node in nodes)
    run.add_figure("primaries back in the rack at the end", primary_count)
    run.add_health_figures(nodes)


def run_flapping_rack(run: ScenarioRun) -> None:
    end_s = STEADY_S + int(run.parameters["flap_duration_s"])
    flap_count = 0
    with run.start_cluster() as cluster:
        nodes = list_rack_nodes(cluster)
        pids = cluster.list_pids(role="node", rack=FAILED_RACK)
        run.preload_objects()
        with run.run_load(end_s, nodes) as load:
            run.add_mark("flapping starts")
            while load.get_time_s() < end_s - 4:
                flap_count += 1
                signal_processes(pids, signal.SIGSTOP)
                time.sleep(random.uniform(2, 4))
                signal_processes(pids, signal.SIGCONT)
                time.sleep(random.uniform(2, 8))
    run.add_figure("flaps", flap_count)
    run.add_steady_figures()
    run.add_p99_figures("while flapping", [(STEADY_S, end_s)], None, "affected")
    run.add_figure("most failovers in a group", run.report["max_failover_count"], 3)
    run.add_health_figures(nodes)


def prepare_recovery(run: ScenarioRun) -> float:
    """Preloads the cluster, and returns the MiB that the rack holds."""
    run.preload_objects(run.parameters["recovery_replicas_per_node"] / 3)
    os.sync()
    time.sleep(5)  # The nodes report their sizes, and finish flushing their indexes.
    nodes = run.cluster.get_status()["nodes"]
    return float(sum(n["disk"]["live_bytes"] for n in nodes if n["rack"] == FAILED_RACK)) / MIB


def recopy_rack(cluster: PicketCluster, has_noise: bool = False) -> float:
    """Marks the dead rack out, and returns the seconds until every group has three copies."""
    start_time = time.monotonic()
    cluster.run_client("node", "out", f"rack:{FAILED_RACK}")
    if has_noise:
        time.sleep(1)
        for rack in {node["rack"] for node in cluster.get_status()["nodes"]} - {FAILED_RACK}:
            cluster.inject_fault("slow_disk", f"rack:{rack}", fsync_delay_ms=50, probability=0.2)
    wait_until(lambda: is_clean(cluster.get_status()), 1800, "every group is clean")
    return time.monotonic() - start_time


def measure_unthrottled_recovery(run: ScenarioRun) -> float:
    with run.start_cluster() as cluster:
        prepare_recovery(run)
        cluster.run_client("settings", "set", "recovery_mode=unlimited")
        cluster.inject_fault("kill", f"rack:{FAILED_RACK}")
        time.sleep(3)
        return recopy_rack(cluster)


def run_recovery(run: ScenarioRun, has_noise: bool = False) -> None:
    mark_out_s = STEADY_S + 5
    unthrottled_s = run.parameters["unthrottled_recovery_s"] or measure_unthrottled_recovery(run)
    with run.start_cluster() as cluster:
        nodes = list_rack_nodes(cluster)
        lost_mib = prepare_recovery(run)
        with run.run_load(3600, nodes) as load:
            run.add_mark("rack killed")
            cluster.inject_fault("kill", f"rack:{FAILED_RACK}")
            load.sleep_until(mark_out_s)
            run.add_mark("marked out")
            recovery_s = recopy_rack(cluster, has_noise)
            end_s = math.ceil(run.add_mark("clean"))
            load.sleep_until(end_s + 3)
            load.interrupt()
    run.add_steady_figures()
    run.add_p99_figures("during recovery", [(mark_out_s, end_s)], None if has_noise else 1.5)
    run.add_figure("unthrottled recovery of the idle cluster (s)", unthrottled_s)
    min_duration_s = 60 if run.workload == "cinderlane" else 30
    run.figures.append(Figure("recovery under load (s)", recovery_s, minimum=min_duration_s))
    run.add_figure("copied (MiB)", lost_mib)
    node_mib = lost_mib / (run.node_count - len(nodes))
    min_rate = get_min_recovery_rate(run.workload, node_mib / unthrottled_s)
    run.figures.append(Figure("rate per node (MiB/s)", node_mib / recovery_s, minimum=min_rate))
    run.add_health_figures(nodes)


def run_media_recovery(run: ScenarioRun, has_noise: bool) -> None:
    run.workload = "cinderlane-media"
    run.node_count, run.rack_count = int(run.parameters["media_nodes"]), 4
    run.parameters = {
        **run.parameters,
        "recovery_replicas_per_node": run.parameters["media_replicas_per_node"],
        "load_factor": run.parameters["media_load_factor"],
    }
    run_recovery(run, has_noise)


def run_overload(run: ScenarioRun) -> None:
    # Few cores put the servers' capacity below what the load generator can send.
    cores = int(run.parameters["overload_cores"])
    run.client_cpus = [*run.server_cpus[cores:], *run.client_cpus]
    run.server_cpus = run.server_cpus[:cores]
    run.parameters = {**run.parameters, "clients": max(run.parameters["clients"], 8)}
    step_s = 5
    factors = {STEADY_S: 2} | {STEADY_S + 10 + step_s * n: 8 << n for n in range(4)}
    overload_end_s = max(factors) + step_s
    end_s = overload_end_s + 15
    options: list[object] = ["--history-sample", 4]
    for start_s, factor in (factors | {overload_end_s: 1}).items():
        options += ["--rate-step", f"{start_s}:{factor * run.get_peak_rate()}"]
        run.marks.append((start_s, f"{factor}x"))
    with run.start_cluster():
        run.preload_objects()
        with run.run_load(end_s, [], options, allows_errors=True):
            pass
    run.add_steady_figures()
    run.add_figure("errors at twice the peak", run.get_window(0, STEADY_S + 10)["error_count"], 0)
    run.add_p99_figures("twice the peak", [(STEADY_S, STEADY_S + 10)], None)
    goodputs = {
        factor: run.get_window(start_s + 1, start_s + step_s)["ops_per_s"]
        for start_s, factor in factors.items()
    }
    for factor, goodput in goodputs.items():
        run.add_figure(f"goodput at {factor * run.get_peak_rate():,.0f} ops/s (ops/s)", goodput)
    overloaded = [rate for n, rate in goodputs.items() if rate < 0.9 * n * run.get_peak_rate()]
    run.figures.append(Figure("steps beyond capacity", len(overloaded), minimum=1))
    share = 100 * min(overloaded, default=0) / max(goodputs.values())
    run.figures.append(Figure("least goodput beyond capacity (% of maximum)", share, minimum=90))
    steps = [run.get_window(start_s, start_s + step_s) for start_s in factors]
    served_ms = max(step[kind]["served_p99_ms"] for step in steps for kind in KINDS)
    run.add_figure("p99 of the served requests, worst step (ms)", served_ms, 300)
    run.add_p99_figures("1 s after the overload", split_windows(overload_end_s + 1, end_s, 5), 2)
    run.add_health_figures()


def run_hot_object(run: ScenarioRun) -> None:
    duration_s = 30
    with run.start_cluster() as cluster:
        run.preload_objects()
        primary = cluster.run_client("locate", "bench/object/0")["primary"]
        pids = cluster.list_pids(role="node", id=primary)
        options = ["--hot-fraction", run.parameters["hot_fraction"]]
        with run.run_load(duration_s, [primary], options) as load:
            start_cpu_s = get_cpu_seconds(pids)
            load.sleep_until(duration_s)
            cpu_s = get_cpu_seconds(pids) - start_cpu_s
    add_t1_figures(run, "same primary:", run.report["affected"])
    add_t1_figures(run, "other primaries:", run.report["unaffected"])
    limit_ms = 2 * run.report["unaffected"]["get"]["p99_ms"] + HOT_OBJECT_SLACK_MS
    run.add_figure("hot GET p99 (ms)", run.report["hot"]["get"]["p99_ms"], limit_ms)
    run.add_figure("hot PUT p99 (ms)", run.report["hot"]["put"]["p99_ms"])
    run.add_figure("hot reads per second", run.report["hot"]["get"]["count"] / duration_s)
    run.add_figure("CPU of its primary (% of a core)", 100 * cpu_s / (duration_s - STEADY_S))
    run.add_health_figures()


def get_mean_private_mib(pids: list[int]) -> float:
    fields = [Path(f"/proc/{pid}/statm").read_text().split() for pid in pids]
    page_count = sum(int(resident) - int(shared) for _, resident, shared, *_ in fields)
    return page_count * os.sysconf("SC_PAGE_SIZE") / len(pids) / MIB


def run_scale(run: ScenarioRun) -> None:
    idle_s = 20
    run.node_count = int(run.parameters["scale_nodes"])
    run.rack_count = max(5, run.node_count // 40)
    load_factor = 20 * run.node_count / run.get_peak_rate() * run.parameters["load_factor"]
    run.parameters = {**run.parameters, "load_factor": load_factor, "objects_per_node": 100}
    start_time = time.monotonic()
    with run.start_cluster(group_count=120 * run.node_count) as cluster:
        run.add_figure("start-up (s)", time.monotonic() - start_time)
        wait_until(lambda: is_clean(cluster.get_status()), 300, "every group is clean")
        time.sleep(10)
        pids = cluster.list_pids(role="node")
        monitor_pids = cluster.list_pids(role="monitor")
        start_cpu_s = get_cpu_seconds(pids)
        monitor_cpu_s = -get_cpu_seconds(monitor_pids)
        time.sleep(idle_s)
        monitor_cpu_s += get_cpu_seconds(monitor_pids)
        cpu_share = (get_cpu_seconds(pids) - start_cpu_s) / idle_s / len(pids)
        run.add_figure("CPU of an idle node (% of a core)", 100 * cpu_share, 1.5)
        run.add_figure("memory of an idle node (MiB)", get_mean_private_mib(pids))
        run.add_figure("descriptors of an idle node", len(os.listdir(f"/proc/{pids[0]}/fd")))
        run.add_figure("CPU of the monitors (% of a core)", 100 * monitor_cpu_s / idle_s)
        directories = [Path(node["data_dir"]) for node in cluster.list_processes(role="node")]
        run.add_figure("largest empty node (MiB)", max(map(get_disk_bytes, directories)) / MIB, 24)
        measure_silent_rack(run, "pause", has_latency_targets=False)


def run_zone_loss(run: ScenarioRun) -> None:
    """Zone 1 and the monitor leader go silent, and return."""
    return_s = STEADY_S + int(run.parameters["zone_absence_s"])
    end_s = return_s + 30
    run.zone_count = 3
    with run.start_cluster() as cluster:
        run.preload_objects()
        start_status = cluster.get_status()
        nodes = [node["id"] for node in start_status["nodes"] if node["zone"] == 1]
        pids = [p["pid"] for p in cluster.list_processes(role="node") if p["id"] in nodes]
        pids += cluster.list_pids(role="monitor", id=start_status["monitor_leader"])
        with run.run_load(end_s, nodes, ["--cache-loss", STEADY_S, return_s]) as load:
            start_epoch = cluster.get_status()["epoch"]
            run.add_mark("zone silent")
            signal_processes(pids, signal.SIGSTOP)
            load.sleep_until(STEADY_S + T19_WINDOW_S)
            run.add_figure("epochs", cluster.get_status()["epoch"] - start_epoch, T19_EPOCH_LIMIT)
            load.sleep_until(return_s)
            out_count = sum(not node["in"] for node in cluster.get_status()["nodes"])
            run.add_figure("nodes marked out", out_count, 0)
            run.add_mark("resume")
            signal_processes(pids, signal.SIGCONT)
    for start_s, window_end_s in split_windows(0, end_s, T19_WINDOW_S):
        report = run.get_window(start_s, window_end_s)
        for kind in KINDS:
            label = f"{kind.upper()} p99.9 from {start_s} s (ms)"
            run.add_figure(label, report[kind]["p999_ms"], T19_LIMIT_MS)
    run.add_health_figures(nodes)


def run_idle_clients(run: ScenarioRun) -> None:
    idle_s = 20
    clients_per_process = 250
    client_count = int(run.parameters["idle_clients"])
    run.node_count = run.rack_count = 3
    with run.start_cluster() as cluster, contextlib.ExitStack() as stack:
        run.write_objects(1)
        pids = cluster.list_pids(role="node")
        start_mib = get_mean_private_mib(pids)
        command: list[object] = [run.program, "bench", "--config", cluster.config_path]
        command += ["--phase", "run", "--objects", 1, "--rate", 0.001, "--duration", 3600]
        command += ["--clients", clients_per_process, "--set", "client_warm_connections=true"]
        for count in range(clients_per_process, client_count + 1, clients_per_process):
            process = stack.enter_context(subprocess.Popen(make_command(command)))
            stack.callback(process.kill)
            wait_until(
                lambda: len(os.listdir(f"/proc/{pids[0]}/fd")) > count,
                60,
                f"{count} clients are connected",
            )
        time.sleep(idle_s)
        monitors = cluster.list_pids(role="monitor")
        start_cpu_s = get_cpu_seconds(pids)
        monitor_cpu_s = -get_cpu_seconds(monitors)
        time.sleep(idle_s)
        monitor_cpu_s += get_cpu_seconds(monitors)
        cpu_share = (get_cpu_seconds(pids) - start_cpu_s) / idle_s / len(pids)
        run.add_figure("CPU of a node (% of a core)", 100 * cpu_share, 5)
        run.add_figure("added memory of a node (MiB)", get_mean_private_mib(pids) - start_mib, 300)
        run.add_figure("descriptors of a node", len(os.listdir(f"/proc/{pids[0]}/fd")))
        run.add_figure("CPU of the monitors (% of a core)", 100 * monitor_cpu_s / idle_s)


SCENARIOS: dict[str, Callable[[ScenarioRun], None]] = {
    "t1-steady": run_steady,
    "t2-sync-1": partial(run_slow_disk, fsync_delay_ms=300, probability=0.01),
    "t2-sync-10": partial(run_slow_disk, fsync_delay_ms=300, probability=0.1),
    "t2-sync-100": partial(run_slow_disk, fsync_delay_ms=300, probability=1),
    "t2-read": partial(run_slow_disk, read_delay_ms=300, probability=1),
    "t3-pause": partial(run_silent_rack, method="pause"),
    "t3-partition": partial(run_silent_rack, method="partition"),
    "t3-leader": partial(run_silent_rack, method="leader"),
    "t4-resume": partial(run_returning_rack, fault="pause", repair="resume"),
    "t4-restart": partial(run_returning_rack, fault="kill", repair="restart", power_loss="true"),
    "t4-flap": run_flapping_rack,
    "t5-recovery": run_recovery,
    "t5-media": partial(run_media_recovery, has_noise=False),
    "t5-media-noise": partial(run_media_recovery, has_noise=True),
    "t6-overload": run_overload,
    "t7-hot": run_hot_object,
    "t8-scale": run_scale,
    "t8-clients": run_idle_clients,
    "t12-density": run_density,
    "t15-loss": partial(run_slow_link, loss_percent=10),
    "t15-delay": partial(run_slow_link, delay_ms=100),
    "t15-bandwidth": partial(run_slow_link, bandwidth_mbit=10),
    "t16-growth": partial(run_growth, parameter="growth_nodes", fails_rack=True),
    "t16-scale": partial(run_growth, parameter="growth_scale_nodes", fails_rack=False),
    "t19-zone": run_zone_loss,
}
