#!/usr/bin/python3
"""Compares Picket with Ceph in interleaved runs on the same cores (targets T9 and T10).

Both systems keep three copies, sync before they acknowledge, and get the same requests from the
same load generator, which verifies every answer. Picket's client cache is off.
"""

import argparse
import contextlib
import itertools
import statistics
import time

from harness import system
from harness.ceph_cluster import CephCluster
from harness.comparison import (
    PAUSE_S,
    Case,
    CaseRuns,
    System,
    build_programs,
    count_failures,
    get_median,
    measure_cases,
    parse_common_options,
    print_summary,
    start_picket,
)
from harness.figures import Figure

REPLICA_COUNT = 3
CASES = {
    "zipf-4k": Case(4 << 10, 100_000, 0.88, 0.99, 1024, minimum_speedup=25, minimum_cpu_ratio=22),
    "uniform-4k": Case(4 << 10, 100_000, 0.88, 0, 1024),
    "peak-4k": Case(4 << 10, 100_000, 0.88, 0, 0, rate=205_000),
    "light-4k": Case(4 << 10, 10_000, 0.88, 0, 0, rate=5_000),
    "writes-4k": Case(4 << 10, 100_000, 0, 0, 1024, minimum_speedup=5),
    "mix-64k": Case(64 << 10, 8_000, 0.88, 0.99, 256, minimum_speedup=3),
    "mix-1m": Case(1 << 20, 500, 0.88, 0.99, 64, minimum_speedup=2, minimum_disk_percent=85),
}


def list_figures(case: Case, runs: CaseRuns) -> list[Figure]:
    figures = [count_failures(itertools.chain(*runs.values()))]
    picket = runs["picket"]
    if case.rate:
        p99_ms = max(max(run.get_p99_ms, run.put_p99_ms) for run in picket)
        figures.append(Figure("p99 of gets or puts, worst run (ms)", p99_ms, maximum=10))
    minimum_speedup = case.minimum_speedup
    if case.minimum_disk_percent:
        mib_per_op = (1 - case.read_fraction) * case.object_bytes * REPLICA_COUNT / 2**20
        percents = [100 * run.ops_per_s * mib_per_op / run.disk_limit_mib_s for run in picket]
        disk_percent = statistics.median(percents)
        figures += [
            Figure("three copies of the puts, % of the disk's limit", disk_percent),
            Figure("the same, worst run", min(percents)),
        ]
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


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--without-ceph", action="store_true", help="measure only Picket")
    return parse_common_options(parser, CASES)


def main() -> int:
    options = parse_options()
    system.install_packages(["fio"])
    build_programs(options)
    print(
        f"{options.nodes} Picket nodes and {options.osds} Ceph OSDs on {len(options.server_cpus)} "
        f"cores; the load generator on {len(options.client_cpus)} others",
        flush=True,
    )
    with contextlib.ExitStack() as stack:
        directory, systems = start_picket(stack, options, gateway_count=0)
        if not options.without_ceph:
            ceph = CephCluster(directory / "ceph", options.server_cpus)
            stack.enter_context(ceph.start(options.osds, options.osd_size_mib))
            driver = options.program_directory / "picket-rados-bench"
            systems.append(System("ceph", [driver], ceph.config_path, ceph.list_pids))
        time.sleep(PAUSE_S)
        results = measure_cases(CASES, systems, options)
    return 0 if print_summary(results, CASES, list_figures) else 1


if __name__ == "__main__":
    system.run_main(main)
