#!/usr/bin/python3
"""Measures the delay of webhook events, and how fast a backlog drains, on six nodes. Needs curl."""

import argparse
import asyncio
import contextlib
import datetime
import multiprocessing
import os
import re
import signal
import socket
import time
from collections.abc import Iterator
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path
from typing import cast

from harness import system
from harness.picket_cluster import PicketCluster
from harness.system import HarnessError, get_cpu_seconds, run_command, wait_until
from time_paths import KIB, NODE_COUNT, Bench

RECEIVER_COUNT = 4
RESPONSE = b"HTTP/1.1 204 No Content\r\n\r\n"
EVENT_PATTERN = re.compile(rb'webhook-id: (\S+).*"eventTime":"([^"]+)"', re.S)
RULE = ("<QueueConfiguration><Id>{}</Id><Queue>arn:picket:sqs:::bench</Queue>"
        "<Event>s3:ObjectCreated:*</Event></QueueConfiguration>")


@dataclass(frozen=True)
class Arrival:
    event_id: bytes
    time_s: float
    delay_s: float


class Webhook(asyncio.Protocol):
    def __init__(self, requests: list[tuple[float, bytes]], response_delay_s: float) -> None:
        self.requests = requests
        self.response_delay_s = response_delay_s
        self.input = b""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        self.input += data
        if not self.input.endswith(b"]}"):
            return
        self.requests.append((time.time(), self.input))
        self.input = b""
        if self.response_delay_s:
            asyncio.get_running_loop().call_later(self.response_delay_s, self.transport.write,
                                                  RESPONSE)
        else:
            self.transport.write(RESPONSE)


def parse_request(time_s: float, request: bytes) -> Arrival:
    event_id, event_time = EVENT_PATTERN.findall(request)[0]
    event_time_s = datetime.datetime.fromisoformat(event_time.decode()).timestamp()
    return Arrival(event_id, time_s, time_s - event_time_s)


def serve_events(port: int, response_delay_s: float, cpus: list[int], pipe: Connection) -> None:
    """Serves until the parent writes to `pipe`, and then returns the arrivals through it."""
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    os.sched_setaffinity(0, cpus)
    requests: list[tuple[float, bytes]] = []
    loop = asyncio.new_event_loop()
    loop.run_until_complete(loop.create_server(lambda: Webhook(requests, response_delay_s),
                                               "127.0.0.1", port, reuse_port=True, backlog=4096))
    loop.add_reader(pipe.fileno(), loop.stop)
    loop.run_forever()
    pipe.send([parse_request(*request) for request in requests])


@contextlib.contextmanager
def receive_events(bench: Bench, port: int, response_delay_s: float) -> Iterator[list[Arrival]]:
    """On exit, waits until no event is pending, and fills the list with each first arrival."""
    pipes = [multiprocessing.Pipe() for _ in range(RECEIVER_COUNT)]
    for _, pipe in pipes:
        multiprocessing.Process(target=serve_events, daemon=True,
                                args=(port, response_delay_s, bench.client_cpus, pipe)).start()
    arrivals: list[Arrival] = []
    yield arrivals
    time.sleep(3)  # The status may predate the last writes.
    wait_until(lambda: not any(feed["backlog"]["pending_count"]
                               for feed in bench.cluster.get_status()["feeds"]),
               3600, "no event is pending")
    for pipe, _ in pipes:
        pipe.send(None)
    received: list[Arrival] = [arrival for pipe, _ in pipes for arrival in pipe.recv()]
    received.sort(key=lambda arrival: -arrival.time_s)
    arrivals += {arrival.event_id: arrival for arrival in received}.values()
    print(f"  {len(arrivals)} events, {len(received) - len(arrivals)} duplicates")


def subscribe_bucket(cluster: PicketCluster, port: int, rule_count: int = 1) -> None:
    rules = "".join(map(RULE.format, range(rule_count)))
    document = f"<NotificationConfiguration>{rules}</NotificationConfiguration>"
    cluster.run_client("destination", "add", "bench", f"http://127.0.0.1:{port}/", "--bucket=bench")
    s3 = cluster.read_record()["s3"]
    run_command(["curl", "--fail", "--silent", "--show-error", "--noproxy", "*", "--request", "PUT",
                 "--aws-sigv4", "aws:amz:us-east-1:s3", "--data-binary", document,
                 "--user", f"{s3['access_key']}:{s3['secret_key']}",
                 "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD",
                 f"{s3['endpoints'][0]}/bench?notification="])


def measure_drain(bench: Bench, options: argparse.Namespace, port: int) -> list[object]:
    """Returns the command that overwrites the backlog's objects."""
    command = bench.preload(KIB // 8, options.backlog)
    pids = {role: bench.cluster.list_pids(role=role) for role in ("gateway", "node")}
    start_cpu_s = {role: get_cpu_seconds(pids[role]) for role in pids}
    start_time_s = time.time()
    with receive_events(bench, port, options.response_delay_ms / 1000) as arrivals:
        pass
    if len(arrivals) < options.backlog:
        raise HarnessError(f"{len(arrivals)} of {options.backlog} events have arrived")
    times_s = sorted(arrival.time_s - start_time_s for arrival in arrivals)
    # The events that failed while the webhook was down wait for their retry.
    index = len(times_s) * 99 // 100
    print(f"backlog: {index / (times_s[index] - times_s[0]):.0f} events/s, "
          f"the first after {times_s[0]:.1f} s, the last after {times_s[-1]:.1f} s")
    for role in pids:
        cpu_s = get_cpu_seconds(pids[role]) - start_cpu_s[role]
        print(f"  {role}s: {1e6 * cpu_s / len(arrivals):.0f} µs of CPU for each event")
    return command


def measure_delay(bench: Bench, options: argparse.Namespace, port: int,
                  command: list[object]) -> None:
    for rate in options.rates:
        with receive_events(bench, port, options.response_delay_ms / 1000) as arrivals:
            bench.measure(f"{rate} writes/s", *command, "--read-fraction=0", "--rate", rate,
                          "--zipf", options.zipf)
        delays_ms = sorted(1000 * arrival.delay_s for arrival in arrivals)
        print(f"  delay: p50 {delays_ms[len(delays_ms) // 2]:.1f} ms, "
              f"p99 {delays_ms[len(delays_ms) * 99 // 100]:.1f} ms, max {delays_ms[-1]:.1f} ms")


@contextlib.contextmanager
def start_event_bench(options: argparse.Namespace) -> Iterator[tuple[Bench, int]]:
    """Also yields the port for the receivers."""
    cpus = sorted(os.sched_getaffinity(0))
    server_count = len(cpus) // 2
    # It reserves the port, and refuses connections while no receiver listens.
    with system.create_work_directory(options.work_directory) as directory, \
            socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        reservation.bind(("127.0.0.1", 0))
        port = reservation.getsockname()[1]
        cluster = PicketCluster(options.program, directory / "cluster", cpus[:server_count])
        with cluster.start({"nodes": NODE_COUNT, "racks": 3, "gateways": options.gateways},
                           {"gateway_outbound_networks": "127.0.0.1", "gateway_threads": 1}):
            yield Bench(cluster, cpus[server_count:], options.duration), port


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--backlog", type=int, default=1_000_000, help="events to drain")
    parser.add_argument("--rates", type=int, nargs="*", default=(250, 25_000),
                        help="writes a second in each measurement of the delay")
    parser.add_argument("--zipf", type=float, default=0, help="skew of the written keys")
    parser.add_argument("--response-delay-ms", type=float, default=0, help="of the webhook")
    parser.add_argument("--gateways", type=int, default=2)
    parser.add_argument("--duration", type=float, default=10, help="seconds of each load")
    parser.add_argument("--program", type=Path, default=system.DEFAULT_PROGRAM)
    parser.add_argument("--work-directory", type=Path, default=system.REPOSITORY / "build")
    options = parser.parse_args()
    with start_event_bench(options) as (bench, port):
        bench.cluster.run_client("bucket", "create", "bench")
        subscribe_bucket(bench.cluster, port)
        measure_delay(bench, options, port, measure_drain(bench, options, port))
    return 0


if __name__ == "__main__":
    system.run_main(main)
