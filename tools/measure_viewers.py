#!/usr/bin/python3
"""Streams videos to slow viewers through one S3 gateway, and times photo reads beside them.

Each viewer starts at its own offset of a video, reads at a fixed rate, and verifies every byte.
With --upload-bytes, the clients instead upload one object after another at that rate.
With --hard-disks, each body_dir is a simulated hard disk, and no cache holds a chunk.
"""

import argparse
import base64
import contextlib
import functools
import hashlib
import hmac
import json
import os
import random
import re
import resource
import socket
import ssl
import time
import urllib.parse
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from harness import system
from harness.figures import Figure
from harness.hard_disks import get_device_use, simulate_hard_disks
from harness.picket_cluster import PicketCluster

BYTES_PER_S = 125_000
READ_INTERVAL_S = 0.5
# A viewer that falls further behind its rate has stalled.
PLAYER_BUFFER_S = 2
RAMP_S = 10
# On hard disks, the viewers start within the time for which a chunk lasts.
HARD_DISK_RAMP_S = 34
VIDEO_COUNT = 16
VIDEO_BYTES = 64 << 20
PHOTO_OPTIONS = ["--size", 1_200_000, "--objects", 200, "--read-fraction", 1]


@dataclass
class Viewer:
    connection: socket.socket
    start_time: float
    start_offset: int
    byte_count: int = 0
    header: bytes = b""
    is_served: bool = True

    def transfer_due_bytes(self, video: bytes) -> None:
        due_bytes = int((time.monotonic() - self.start_time) * BYTES_PER_S)
        with contextlib.suppress(BlockingIOError, ssl.SSLWantReadError):
            while self.is_served and self.byte_count < due_bytes:
                data = self.connection.recv(due_bytes - self.byte_count)
                self.is_served = bool(data)
                if not self.header:
                    self.header, _, data = data.partition(b"\r\n\r\n")
                    self.is_served &= self.header.startswith(b"HTTP/1.1 206 ")
                self.is_served &= video.startswith(data, self.start_offset + self.byte_count)
                self.byte_count += len(data)
        self.is_served &= due_bytes - self.byte_count < PLAYER_BUFFER_S * BYTES_PER_S


@functools.cache
def make_video() -> bytes:
    return random.Random(0).randbytes(VIDEO_BYTES)


@dataclass
class Uploader:
    connection: socket.socket
    start_time: float
    header: bytes
    body_bytes: int
    byte_count: int = 0
    answered_count: int = 0
    is_served: bool = True

    def transfer_due_bytes(self, video: bytes) -> None:
        due_bytes = int((time.monotonic() - self.start_time) * BYTES_PER_S)
        request_bytes = len(self.header) + self.body_bytes
        with contextlib.suppress(BlockingIOError, ssl.SSLWantReadError):
            response = self.connection.recv(65536)
            self.answered_count += response.count(make_etag(self.body_bytes))
            self.is_served &= bool(response) and b"<Error>" not in response
        with contextlib.suppress(BlockingIOError, ssl.SSLWantWriteError):
            while self.is_served and self.byte_count < due_bytes:
                offset = self.byte_count % request_bytes - len(self.header)
                end = min(self.body_bytes, offset + due_bytes - self.byte_count)
                body = memoryview(video)[offset:end]
                self.byte_count += self.connection.send(self.header if offset < 0 else body)
        required_bytes = due_bytes - PLAYER_BUFFER_S * BYTES_PER_S
        self.is_served &= self.byte_count > required_bytes
        self.is_served &= self.answered_count >= required_bytes // request_bytes


@functools.cache
def make_etag(body_bytes: int) -> bytes:
    return hashlib.md5(make_video()[:body_bytes]).hexdigest().encode()


def format_request_line(s3: system.Json, method: str, path: str) -> str:
    expiry = int(time.time()) + 3600
    message = f"{method}\n\n\n{expiry}\n{path}"
    digest = hmac.digest(s3["secret_key"].encode(), message.encode(), "sha1")
    query = urllib.parse.urlencode(
        dict(AWSAccessKeyId=s3["access_key"], Expires=expiry, Signature=base64.b64encode(digest))
    )
    return f"{method} {path}?{query} HTTP/1.1\r\n"


def start_client(
    s3: system.Json, tls: ssl.SSLContext | None, duration_s: float, upload_bytes: int
) -> Viewer | Uploader:
    url = urllib.parse.urlsplit(s3["endpoints"][0])
    connection = socket.create_connection((url.hostname, url.port))
    if tls:
        connection = tls.wrap_socket(connection, server_hostname=url.hostname)
    connection.setblocking(False)
    if upload_bytes:
        line = format_request_line(s3, "PUT", f"/videos/upload-{random.randrange(VIDEO_COUNT)}")
        header = f"{line}Content-Length: {upload_bytes}\r\n\r\n".encode()
        return Uploader(connection, time.monotonic(), header, upload_bytes)
    line = format_request_line(s3, "GET", f"/videos/{random.randrange(VIDEO_COUNT)}")
    offset = random.randrange(VIDEO_BYTES // 2 - int(duration_s * BYTES_PER_S))
    connection.sendall(f"{line}Range: bytes={offset}-\r\n\r\n".encode())
    return Viewer(connection, time.monotonic(), offset)


def count_served_viewers(
    s3: system.Json, viewer_count: int, duration_s: float, ramp_s: float, upload_bytes: int
) -> int:
    random.seed()
    video = make_video()
    tls = ssl.create_default_context() if s3["endpoints"][0].startswith("https") else None
    viewers: list[Viewer | Uploader] = []
    start_time = time.monotonic()
    for tick in range(int(duration_s / READ_INTERVAL_S) * viewer_count):
        time.sleep(max(0, start_time + tick * READ_INTERVAL_S / viewer_count - time.monotonic()))
        if len(viewers) < min(viewer_count, tick * READ_INTERVAL_S / ramp_s):
            viewers.append(start_client(s3, tls, duration_s, upload_bytes))
        if tick % viewer_count < len(viewers):
            viewer = viewers[tick % viewer_count]
            if time.monotonic() > viewer.start_time + READ_INTERVAL_S / 2:
                viewer.transfer_due_bytes(video)
    for viewer in viewers:
        viewer.connection.close()
    return sum(viewer.is_served for viewer in viewers)


def measure_figures(cluster: PicketCluster, options: argparse.Namespace) -> list[Figure]:
    video_path = cluster.directory / "video"
    video_path.write_bytes(make_video())
    cluster.run_client("bucket", "create", "videos")
    for index in range(VIDEO_COUNT):
        cluster.run_client("put", f"videos/{index}", video_path)
    s3 = json.loads((cluster.directory / "cluster.json").read_text())["s3"]
    bench = ["bench", "--api", "s3", *PHOTO_OPTIONS, "--duration", options.duration]
    bench += ["--rate", 10 * options.nodes if options.hard_disks else 200]
    cluster.run_client(*bench, "--phase", "preload")
    if options.hard_disks:
        simulate_hard_disks(cluster)
    ramp_s = HARD_DISK_RAMP_S if options.hard_disks else RAMP_S
    bench += ["--phase", "run", "--warmup", 1]
    alone = cluster.run_client(*bench)
    pids = [cluster.list_pids(role=role) for role in ("gateway", "node")]
    with ProcessPoolExecutor(options.processes) as executor:
        duration_s = ramp_s + options.duration + 8
        viewer_count = options.viewers // options.processes
        arguments = (s3, viewer_count, duration_s, ramp_s, options.upload_bytes)
        jobs = [executor.submit(count_served_viewers, *arguments) for _ in range(options.processes)]
        time.sleep(ramp_s + 3)
        start_use = get_device_use(cluster, options.nodes)
        start_time, start_cpu_s = time.monotonic(), list(map(system.get_cpu_seconds, pids))
        beside = cluster.run_client(*bench)
        use = get_device_use(cluster, options.nodes).subtract(start_use)
        busy_fraction = use.busy_s / (time.monotonic() - start_time) / options.nodes
        core_counts = [
            (system.get_cpu_seconds(role_pids) - cpu_s) / (time.monotonic() - start_time)
            for role_pids, cpu_s in zip(pids, start_cpu_s)
        ]
    status = Path(f"/proc/{pids[0][0]}/status").read_text()
    rss_mib = int(re.findall(r"VmHWM:\s+(\d+)", status)[0]) / 1024
    alone_ms = alone["get"]["p99_ms"]
    return [
        Figure("viewers served", sum(job.result() for job in jobs), minimum=options.viewers),
        Figure("the gateway's peak RSS, MiB", rss_mib, maximum=1024),
        Figure("the gateway's CPU, cores", core_counts[0]),
        Figure("the nodes' CPU, cores", core_counts[1]),
        *([Figure("devices busy, %", 100 * busy_fraction)] if options.hard_disks else []),
        Figure("photo p99 alone, ms", alone_ms),
        Figure("photo p99 beside the viewers, ms", beside["get"]["p99_ms"], maximum=2 * alone_ms),
    ]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--viewers", type=int, default=5000, help="at 1 Mbit/s each (default: 5000)")
    add("--upload-bytes", type=int, default=0, help="upload objects of this size, up to 64 MiB")
    add("--processes", type=int, default=5, help="that share the viewers equally (default: 5)")
    add("--duration", type=float, default=30, help="seconds of each photo run (default: 30)")
    add("--nodes", type=int, default=6, help="(default: 6)")
    add("--hard-disks", action="store_true", help="simulate a hard disk for each node")
    add("--tls", action="store_true", help="use HTTPS, and TLS inside the cluster")
    add("--server-cpus", type=system.parse_cpu_list, default=[], help="such as 0-11 (default: all)")
    add("--program", type=Path, default=system.DEFAULT_PROGRAM, help="the picket executable")
    add("--work-directory", type=Path, default=system.REPOSITORY / "build", help="for the data")
    options = parser.parse_args()
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    settings: dict[str, object] = {"client_cache_bytes": 0}
    settings |= {"tls": "on", "gateway_tls": "on"} if options.tls else {}
    settings |= {"store_cache_bytes": 4 << 20} if options.hard_disks else {}
    with system.create_work_directory(options.work_directory) as directory:
        cluster = PicketCluster(options.program, directory / "picket", options.server_cpus,
                                has_body_dirs=options.hard_disks)
        settings["gateway_spool_directory"] = str(directory)
        os.environ["SSL_CERT_FILE"] = str(cluster.directory / "config/ca.pem")
        with cluster.start({"nodes": options.nodes, "gateways": 1}, settings):
            os.sched_setaffinity(0, os.sched_getaffinity(0) - set(options.server_cpus))
            figures = measure_figures(cluster, options)
    print(*(figure.format_line() for figure in figures), sep="\n")
    return int(any(figure.is_missed() for figure in figures))


if __name__ == "__main__":
    system.run_main(main)
