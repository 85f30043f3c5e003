#!/usr/bin/python3
"""Compares Picket's S3 gateway with RGW, SeaweedFS and Garage in interleaved runs (target T11).

Every system runs on the same cores, gateway included, keeps three copies, and gets the same signed
requests from the same load generator, which verifies every answer. The gateway's cache is off.
"""

import argparse
import contextlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import system
from harness.comparison import (
    Case,
    CaseRuns,
    System,
    count_failures,
    get_median,
    measure_cases,
    parse_common_options,
    print_summary,
    start_picket,
)
from harness.figures import Figure
from harness.s3_peers import PEERS, S3Peer, install_peers

CASES = {
    "zipf-4k": Case(4 << 10, 10_000, 0.88, 0.99, 256, minimum_speedup=15),
    "light-4k": Case(4 << 10, 10_000, 0.88, 0, 0, rate=5_000),
    "mix-1m": Case(1 << 20, 200, 0.88, 0.99, 32),
    "list-1000": Case(4 << 10, 10_000, 1, 0, 0, rate=1, list_rate=20),
}


def list_figures(case: Case, runs: CaseRuns) -> list[Figure]:
    picket = runs["picket"]
    figures = [count_failures(picket)]
    peers = [peer_runs for name, peer_runs in runs.items() if name in PEERS]
    if peers and case.list_rate:
        best_ms = min(get_median(peer_runs, "list_p50_ms") for peer_runs in peers)
        ratio = best_ms / get_median(picket, "list_p50_ms")
        figures.append(Figure("the fastest peer's p50 over Picket's, medians", ratio))
    elif peers:
        best_rate = max(get_median(peer_runs, "ops_per_s") for peer_runs in peers)
        ratio = get_median(picket, "ops_per_s") / max(best_rate, 1)
        name = "rate over the fastest peer's, medians"
        figures.append(Figure(name, ratio, minimum=case.minimum_speedup))
    return figures


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--peers", nargs="*", choices=PEERS, default=list(PEERS), help="(default: all)")
    return parse_common_options(parser, CASES)


def start_peers(
    directory: Path, config_path: Path, options: argparse.Namespace, stack: contextlib.ExitStack
) -> list[System]:
    def start_peer(name: str, peer: S3Peer) -> System:
        PEERS[name](peer)
        peer.wait_for_writes()
        return System(name, peer.get_bench_command(), config_path, peer.pids.copy)

    peers = [
        S3Peer(directory / name, options, stack.enter_context(contextlib.ExitStack()))
        for name in options.peers
    ]
    with ThreadPoolExecutor() as executor:
        return list(executor.map(start_peer, options.peers, peers))


def main() -> int:
    options = parse_options()
    install_peers(options.peers)
    if options.program_directory is None:
        print("Building", flush=True)
        system.run_command(["make", "-C", system.REPOSITORY, "build"])
        options.program_directory = system.DEFAULT_PROGRAM.parent
    print(
        f"The servers run on {len(options.server_cpus)} cores; the load generator on "
        f"{len(options.client_cpus)} others",
        flush=True,
    )
    with contextlib.ExitStack() as stack:
        directory, systems = start_picket(stack, options, gateway_count=1)
        systems += start_peers(directory, systems[0].config_path, options, stack)
        results = measure_cases(CASES, systems, options)
    return 0 if print_summary(results, CASES, list_figures) else 1


if __name__ == "__main__":
    system.run_main(main)
