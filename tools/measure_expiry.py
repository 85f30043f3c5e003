#!/usr/bin/python3
"""Measures lifecycle rules beside a load of gets and puts, on disks that sync in 10 ms.

First a rule covers the prefix that takes every put. Then a rule expires a backlog at once.
"""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import system
from harness.figures import Figure
from harness.picket_cluster import PicketCluster

AGE_S = 4
WARMUP_S = 2 * AGE_S
BACKLOG_DURATION_S = 12
GETS_PER_PUT = 4
OBJECT_OPTIONS = ("--size", 1024, "--zipf", 0)
RULE = "<Rule><Prefix>{}</Prefix><Status>Enabled</Status><Expiration><Days>1</Days></Expiration>"


def put_rule(cluster: PicketCluster, prefix: str) -> None:
    s3 = cluster.read_record()["s3"]
    document = f"<LifecycleConfiguration>{RULE.format(prefix)}</Rule></LifecycleConfiguration>"
    command = ["curl", "--fail", "--silent", "--noproxy", "*", "-X", "PUT", "--data", document]
    command += ["--aws-sigv4", "aws:amz:us-east-1:s3"]
    command += ["--user", f"{s3['access_key']}:{s3['secret_key']}"]
    command += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    system.run_command([*command, f"{s3['endpoints'][0]}/bench?lifecycle="], [])


def count_objects(cluster: PicketCluster) -> int:
    return int(cluster.run_client("bucket", "usage", "bench")["object_count"])


def run_load(
    cluster: PicketCluster, prefix: str, put_rate: int, warmup_s: int, duration_s: int
) -> dict[str, float]:
    """Returns the p99 of gets and of puts, in milliseconds. Each put has a new key."""
    bench = ["bench", "--phase", "run", "--warmup", warmup_s, "--duration", duration_s]
    bench += [*OBJECT_OPTIONS, "--clients", 2]
    loads = {
        "get": ["--read-fraction", 1, "--rate", GETS_PER_PUT * put_rate, "--preloaded"],
        "put": ["--read-fraction", 0, "--rate", put_rate, "--key-prefix", prefix],
    }
    loads["put"] += ["--objects", 10**12]
    with ThreadPoolExecutor() as executor:
        reports = list(executor.map(lambda load: cluster.run_client(*bench, *load), loads.values()))
    if any(report["error_count"] for report in reports):
        raise system.HarnessError(f"requests failed: {reports}")
    return {name: report[name]["p99_ms"] for name, report in zip(loads, reports)}


def measure_figures(cluster: PicketCluster, options: argparse.Namespace) -> list[Figure]:
    rate, backlog_count = options.nodes * options.put_rate, options.nodes * options.backlog
    preload = ["bench", "--phase", "preload", *OBJECT_OPTIONS]
    cluster.run_client(*preload)
    cluster.run_client(*preload, "--key-prefix", "old/", "--objects", backlog_count)
    for node in range(options.nodes):
        cluster.inject_fault("slow_disk", f"node:{node}", fsync_delay_ms=10)
    steady = run_load(cluster, "kept/", rate, 2, options.duration)

    initial_count = count_objects(cluster)
    put_rule(cluster, "incoming/")
    busy = run_load(cluster, "incoming/", rate, WARMUP_S, options.duration)
    remaining_s = (count_objects(cluster) - initial_count) / rate

    initial_count = count_objects(cluster)
    put_rule(cluster, "old/")
    time.sleep(AGE_S)
    start_time = time.monotonic()
    draining = run_load(cluster, "later/", rate, 0, BACKLOG_DURATION_S)
    expired_count = initial_count + BACKLOG_DURATION_S * rate - count_objects(cluster)
    node_rate = expired_count / (time.monotonic() - start_time) / options.nodes
    figures = [
        Figure("unexpired objects, in seconds of puts", remaining_s, maximum=2 * AGE_S),
        Figure("expiries/s of each node, with a backlog", node_rate, minimum=200),
        Figure("share of the backlog that expired, %", 100 * expired_count / backlog_count),
    ]
    for name, p99_ms in steady.items():
        figures += [
            Figure(f"{name} p99 without a rule, ms", p99_ms),
            Figure(f"{name} p99 while every put expires, ms", busy[name], maximum=1.5 * p99_ms),
            Figure(f"{name} p99 with a backlog, ms", draining[name], maximum=1.2 * p99_ms),
        ]
    return figures


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--nodes", type=int, default=3, help="(default: 3)")
    add("--put-rate", type=int, default=500, help="for each node (default: 500)")
    add("--backlog", type=int, default=50_000, help="objects for each node (default: 50000)")
    add("--duration", type=int, default=30, help="seconds of each steady load (default: 30)")
    add("--base-port", type=int, default=7000, help="of the cluster (default: 7000)")
    add("--program", type=Path, default=system.DEFAULT_PROGRAM, help="the picket executable")
    add("--work-directory", type=Path, default=system.REPOSITORY / "build", help="for the data")
    options = parser.parse_args()
    shape = {"nodes": options.nodes, "groups": 16 * options.nodes, "gateways": 1}
    settings = {"gateway_lifecycle_day_ms": AGE_S * 1000, "gateway_lifecycle_interval_ms": 500}
    with system.create_work_directory(options.work_directory) as directory:
        cluster = PicketCluster(options.program, directory / "picket", [])
        with cluster.start({**shape, "base-port": options.base_port}, settings):
            figures = measure_figures(cluster, options)
    print(*(figure.format_line() for figure in figures), sep="\n")
    return int(any(figure.is_missed() for figure in figures))


if __name__ == "__main__":
    system.run_main(main)
