#!/usr/bin/python3
"""Measures large bodies on three pinned nodes with TLS: one node's rates, and thumbnails' latency.

Every body is verified. Each case starts a fresh cluster, which stores up to 30 GiB.
"""

import argparse
import contextlib
import os
import time
import urllib.request
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from harness import system
from harness.figures import Figure
from harness.load import Load, count_wrong_results, start_load
from harness.picket_cluster import PicketCluster
from harness.system import HarnessError, Json, run_command

MIB = 1 << 20
GIB = 1 << 30
NODE_COUNT = 3
LINK_GIB_PER_S = 2.9  # 25 Gbit/s.
PUT_GIB_PER_S = 1
MEDIA_RATE = 342 * NODE_COUNT
THUMBNAIL_FRACTION = 0.73
WARMUP_S = 3
CACHED_OBJECT_COUNT = 100
# Of 1 MiB each, which is eight times a node's cache.
UNCACHED_OBJECT_COUNT = 3000


@dataclass(frozen=True)
class Bench:
    cluster: PicketCluster
    options: argparse.Namespace
    api: str
    client_cpus: list[int]

    @contextlib.contextmanager
    def start_load(self, *arguments: object) -> Iterator[Load]:
        """Preloads the objects, starts the load, and waits for the end of its warm-up."""
        command = [self.options.generator or self.options.program, "bench", *arguments]
        config_path = self.cluster.config_path
        preload = ["--phase", "preload", "--config", config_path, "--api", self.api]
        run_command([*command, *preload], self.client_cpus)
        command += ["--api", self.api, "--duration", self.options.duration]
        with start_load(command, config_path, self.client_cpus, WARMUP_S, 1) as load:
            load.sleep_until(0)
            yield load

    def get_sent_bytes(self) -> list[float]:
        """Returns what each node has written to its sockets."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        pages = [
            opener.open(f"http://{node['status_address']}/metrics").read().decode()
            for node in self.cluster.list_processes(role="node")
        ]
        name = "\npicket_net_sent_bytes_total "
        return [float(page.partition(name)[2].split()[0]) for page in pages]

    def get_cpu_seconds(self) -> list[float]:
        return [system.get_cpu_seconds([pid]) for pid in self.cluster.list_pids(role="node")]


@contextlib.contextmanager
def start_bench(
    options: argparse.Namespace, api: str, node_core_count: int, **shape: int
) -> Iterator[Bench]:
    """Gives each node its own cores. The monitor, the gateway and the clients share the rest."""
    cpus = sorted(os.sched_getaffinity(0))
    # Only the primary of a single group is busy, so its backups get one core each.
    core_counts = [node_core_count] * NODE_COUNT
    if shape.get("groups") == 1:
        core_counts[1:] = [1] * (NODE_COUNT - 1)
    client_cpus = cpus[sum(core_counts):]
    if not client_cpus:
        raise HarnessError(f"the nodes need {sum(core_counts)} cores, and the clients one more")
    shape |= {"nodes": NODE_COUNT, "monitors": 1, "gateways": int(api == "s3")}
    settings = {"tls": "on", "client_cache_bytes": 0, **dict(options.set)}
    with system.create_work_directory(options.work_directory) as directory:
        cluster = PicketCluster(options.program, directory / "cluster", client_cpus)
        with cluster.start(shape, settings):
            cluster.run_client("bucket", "create", "bench")
            primary = cluster.run_client("locate", "bench/any")["primary"]
            nodes = cluster.list_processes(role="node")
            nodes.sort(key=lambda node: bool(node["id"] != primary))
            for node, count in zip(nodes, core_counts):
                cpu_list = ",".join(str(cpus.pop(0)) for _ in range(count))
                run_command(["taskset", "--all-tasks", "-c", "--pid", cpu_list, node["pid"]])
            yield Bench(cluster, options, api, client_cpus)


def get_checked_report(load: Load) -> Json:
    report = load.wait_for_report()
    if count_wrong_results(report):
        raise HarnessError(f"wrong results: {report['problems'][:3]}")
    return report


def measure_reads(options: argparse.Namespace, api: str, object_count: int) -> list[Figure]:
    """The cluster has one group, so one node serves all reads."""
    arguments: list[object] = ["--size", MIB, "--objects", object_count, "--zipf", 0]
    arguments += ["--read-fraction", 1, "--clients", 10, "--concurrency", 40]
    with start_bench(options, api, options.node_cores, groups=1) as bench:
        with bench.start_load(*arguments) as load:
            start_time = time.monotonic()
            start_bytes, start_cpu_s = bench.get_sent_bytes(), bench.get_cpu_seconds()
            load.sleep_until(options.duration)
            end_bytes, end_cpu_s = bench.get_sent_bytes(), bench.get_cpu_seconds()
            elapsed_s = time.monotonic() - start_time
            report = get_checked_report(load)
    sent_gib = max(end - start for start, end in zip(start_bytes, end_bytes)) / GIB
    cpu_s = max(end - start for start, end in zip(start_cpu_s, end_cpu_s))
    # Bodies that were sent twice do not count, nor do reads that shared one body.
    rate = min(sent_gib / elapsed_s, report["ops_per_s"] * MIB / GIB)
    return [
        Figure("one node, GiB/s", rate, minimum=LINK_GIB_PER_S),
        Figure("its CPU, s/GiB", cpu_s / sent_gib),
        Figure("errors", report["error_count"], maximum=0),
    ]


def measure_puts(options: argparse.Namespace, api: str) -> list[Figure]:
    """Each of the three nodes stores every put. The puts replace objects, to bound the space."""
    arguments: list[object] = ["--size", MIB, "--objects", 1000, "--zipf", 0, "--read-fraction", 0]
    with start_bench(options, api, options.node_cores) as bench:
        with bench.start_load(*arguments, "--clients", 6, "--concurrency", 48) as load:
            start_cpu_s = sum(bench.get_cpu_seconds())
            load.sleep_until(options.duration)
            cpu_s = sum(bench.get_cpu_seconds()) - start_cpu_s
            report = get_checked_report(load)
    rate = report["ops_per_s"] * MIB / GIB
    return [
        Figure("each node, GiB/s", rate, minimum=PUT_GIB_PER_S),
        Figure("the three nodes' CPU, s/GiB", cpu_s / options.duration / rate),
        Figure("errors", report["error_count"], maximum=0),
    ]


def measure_thumbnails(options: argparse.Namespace, api: str) -> list[Figure]:
    """The same clients send the thumbnails and the originals."""
    reports = []
    loads = {"cinderlane": THUMBNAIL_FRACTION * MEDIA_RATE, "cinderlane-media": MEDIA_RATE}
    with start_bench(options, api, options.media_cores) as bench:
        for workload, rate in loads.items():
            arguments: list[object] = ["--workload", workload, "--key-prefix", f"{workload}/"]
            arguments += ["--rate", rate, "--objects", 1000, "--clients", 2 * NODE_COUNT]
            with bench.start_load(*arguments) as load:
                reports.append(get_checked_report(load))
    alone, media = reports
    figures = []
    for operation in ("get", "put"):
        name = operation.upper()
        alone_ms, beside = alone[operation]["p999_ms"], media["thumbnail"][operation]
        figures += [
            Figure(f"{name} p99.9 alone, ms", alone_ms),
            Figure(f"{name} p99.9 beside originals, ms", beside["p999_ms"], maximum=2 * alone_ms),
            Figure(f"{name} p99 beside originals, ms", beside["p99_ms"]),
            Figure(f"the originals' {name} p99, ms", media["original"][operation]["p99_ms"]),
        ]
    return [*figures, Figure("errors", alone["error_count"] + media["error_count"], maximum=0)]


CASES = {
    "reads": lambda options, api: measure_reads(options, api, CACHED_OBJECT_COUNT),
    "uncached-reads": lambda options, api: measure_reads(options, api, UNCACHED_OBJECT_COUNT),
    "puts": measure_puts,
    "thumbnails": measure_thumbnails,
}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("cases", nargs="*", metavar="CASE", help=f"of {', '.join(CASES)} (default: all)")
    add("--api", choices=("native", "s3"), default="native")
    add("--duration", type=float, default=30, help="seconds of each load (default: 30)")
    add("--node-cores", type=int, default=6, help="of a node, for reads and puts (default: 6)")
    add("--media-cores", type=int, default=2, help="of a node, for thumbnails (default: 2)")
    add("--set", type=system.parse_assignment, action="append", default=[], metavar="KEY=VALUE")
    add("--program", type=Path, default=system.DEFAULT_PROGRAM, help="the picket executable")
    add("--generator", type=Path, help="the load generator's executable (default: --program)")
    add("--work-directory", type=Path, default=Path("/dev/shm"), help="(default: /dev/shm)")
    options = parser.parse_args()
    if unknown_cases := set(options.cases) - set(CASES):
        parser.error(f"unknown cases: {', '.join(sorted(unknown_cases))}")
    is_missed = False
    for case in options.cases or CASES:
        figures = CASES[case](options, options.api)
        print(case, *(figure.format_line() for figure in figures), sep="\n", flush=True)
        is_missed |= any(figure.is_missed() for figure in figures)
    return int(is_missed)


if __name__ == "__main__":
    system.run_main(main)
