#!/usr/bin/python3
"""Offers one S3 gateway thread a multiple of its capacity, and reports goodput and latency.

The capacity is the rate of a closed loop. The load generator does not retry, and has enough
connections unless the figure "requests that waited for a connection" says otherwise.
"""

import argparse
import json
import os
import resource
from collections import Counter
from pathlib import Path
from typing import Any

from harness import system
from harness.figures import Figure
from harness.picket_cluster import PicketCluster

STEADY_S = 2
AFTER_S = 4
CLIENT_COUNT = 4
MAX_CONNECTION_COUNT = 9600
SUB_BUCKET_COUNT = 32  # Of each power of two, in the load generator's histograms.


def compute_p99_ms(seconds: list[Any]) -> float:
    """Returns the p99 of the successful requests in `seconds`, a slice of a histogram file."""
    counts: Counter[int] = Counter()
    for _, entries in seconds:
        for *_, first_index, bucket_counts in entries:
            counts.update(dict(enumerate(bucket_counts, first_index)))
    remaining_count = 0.99 * counts.total()
    for index in sorted(counts):
        remaining_count -= counts[index]
        if remaining_count <= 0:
            shift = max(index // SUB_BUCKET_COUNT - 1, 0)
            return ((index - SUB_BUCKET_COUNT * shift + 1) << shift) / 1000
    return float("nan")


def measure_figures(cluster: PicketCluster, options: argparse.Namespace) -> list[Figure]:
    bench = ["bench", "--api", "s3", "--size", options.size, "--objects", 500, "--zipf", 0]
    bench += ["--read-fraction", options.read_fraction, "--delete-fraction", 0]
    bench += ["--clients", CLIENT_COUNT, "--attempts", 1]
    cluster.run_client(*bench, "--phase", "preload")
    bench += ["--phase", "run"]
    capacity, crowd = (
        cluster.run_client(*bench, "--concurrency", count, "--warmup", 1, "--duration", 3)
        for count in (options.concurrency, 16 * options.concurrency)
    )
    rate, end_s = capacity["ops_per_s"], STEADY_S + options.duration
    path = cluster.directory / "histograms"
    bench += ["--rate", round(rate / 4), "--rate-step", f"{STEADY_S}:{rate * options.factor:.0f}"]
    bench += ["--rate-step", f"{end_s}:{rate / 4:.0f}", "--duration", end_s + AFTER_S]
    bench += ["--connections", MAX_CONNECTION_COUNT // CLIENT_COUNT, "--histograms", path]
    report = cluster.run_client(*bench)
    seconds = json.loads(path.read_text())["seconds"]
    overload = seconds[STEADY_S + 1 : end_s]  # noqa: E203
    goodput = sum(second[0] for second in overload) / len(overload)
    steady_ms = compute_p99_ms(seconds[:STEADY_S])
    after_ms = compute_p99_ms(seconds[end_s + 1 :])  # noqa: E203
    return [
        Figure("capacity, requests/s", rate),
        Figure("with 16 times the concurrency, % of that", 100 * crowd["ops_per_s"] / rate),
        Figure("its refusals", crowd["error_count"], maximum=0),
        Figure("goodput in the overload, % of the capacity", 100 * goodput / rate, minimum=90),
        Figure("p99 of admitted requests, first second, ms", compute_p99_ms([seconds[STEADY_S]])),
        Figure("p99 of admitted requests from then on, ms", compute_p99_ms(overload), maximum=300),
        Figure("requests that waited for a connection", report["connection_wait_count"], maximum=0),
        Figure("p99 before the overload, ms", steady_ms),
        Figure("p99 from 1 s after it, ms", after_ms, maximum=max(3 * steady_ms, steady_ms + 100)),
    ]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--size", type=int, default=1_200_000, help="bytes of each object (default: 1200000)")
    add("--read-fraction", type=float, default=1, help="of the requests (default: 1)")
    add("--factor", type=float, default=2, help="times the capacity (default: 2)")
    add("--concurrency", type=int, default=64, help="that measures the capacity (default: 64)")
    add("--duration", type=int, default=8, help="seconds of overload (default: 8)")
    add("--tls", action="store_true", help="use HTTPS, and TLS inside the cluster")
    add("--gateway-cpus", type=system.parse_cpu_list, default=[], help="such as 0 (default: all)")
    add("--gateway-program", type=Path, help="another picket executable for the gateway")
    add("--program", type=Path, default=system.DEFAULT_PROGRAM, help="the picket executable")
    add("--work-directory", type=Path, default=system.REPOSITORY / "build", help="for the data")
    options = parser.parse_args()
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    settings: dict[str, object] = {"client_cache_bytes": 0, "gateway_threads": 1}
    if options.tls:
        settings |= {"tls": "on", "gateway_tls": "on"}
    with system.create_work_directory(options.work_directory) as directory:
        cluster = PicketCluster(options.program, directory / "picket", [])
        os.environ["SSL_CERT_FILE"] = str(cluster.directory / "config/ca.pem")
        with cluster.start({"nodes": 6, "gateways": 1}, settings):
            program = options.gateway_program or options.program
            gateway = PicketCluster(program, cluster.directory, options.gateway_cpus)
            gateway.inject_fault("restart", "gateway:0")
            os.sched_setaffinity(0, os.sched_getaffinity(0) - set(options.gateway_cpus))
            figures = measure_figures(cluster, options)
    print(*(figure.format_line() for figure in figures), sep="\n")
    return int(any(figure.is_missed() for figure in figures))


if __name__ == "__main__":
    system.run_main(main)
