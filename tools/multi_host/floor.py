"""Measures the floor: the latency that the hosts and the network give with no storage system.

A GET probe is a UDP echo from a load host to a node's host. A PUT probe is also written and synced
there and on two more hosts, and is answered after the first of those two.
"""

import contextlib
import gc
import os
import queue
import random
import select
import socket
import struct
import threading
from collections.abc import Callable
from pathlib import Path

from harness.system import Json

Address = tuple[str, int]

# The kind, the probe's id, the size of a GET's reply, and the indexes of a PUT's two other hosts.
HEADER = struct.Struct("!BQIHH")
GET, PUT, REPLICATE, ACKNOWLEDGE, REPLY = range(5)
BLOCK_BYTES = 16 << 10
MAX_MESSAGE_BYTES = HEADER.size + BLOCK_BYTES
FILE_BLOCK_COUNT = 1024
MAX_PENDING_COUNT = 10_000
PROBES_PER_NODE = 15  # Each second. More would add noticeably to the hosts' load.
PUT_FRACTION = 0.4
# Hosts to which one host copies PUT probes. Each pair then has steady traffic, as a node and its
# peers have: an overlay network may take seconds to deliver the first packet of an idle pair.
PEER_COUNT = 16
TIMEOUT_S = 2


def make_message(kind: int, probe_id: int, body_bytes: int = 0) -> bytes:
    return HEADER.pack(kind, probe_id, 0, 0, 0) + bytes(body_bytes)


class FloorServer:
    """Answers probes without authentication, so use it only on a test network."""

    def __init__(self, address: Address, addresses: list[Address], path: Path) -> None:
        self._addresses = addresses
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._socket.bind(address)
        self._file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC)
        os.write(self._file, bytes(FILE_BLOCK_COUNT * BLOCK_BYTES))
        self._writes: queue.SimpleQueue[tuple[bytes, Address]] = queue.SimpleQueue()
        self._lock = threading.Lock()
        # By probe: the client, and which of the local write and an acknowledgement it still needs.
        self._pending: dict[int, tuple[Address, set[int]]] = {}

    def _send_message(self, message: bytes, address: Address) -> None:
        with contextlib.suppress(OSError):  # The probe then counts as lost.
            self._socket.sendto(message, address)

    def _finish_step(self, probe_id: int, step: int) -> None:
        with self._lock:
            if probe_id not in self._pending:
                return
            client, steps = self._pending[probe_id]
            steps.discard(step)
            if steps:
                return
            del self._pending[probe_id]
        self._send_message(make_message(REPLY, probe_id), client)

    def _write_bodies(self) -> None:
        while True:
            message, sender = self._writes.get()
            kind, probe_id, *_ = HEADER.unpack_from(message)
            os.pwrite(self._file, message[HEADER.size:], probe_id % FILE_BLOCK_COUNT * BLOCK_BYTES)
            if kind == PUT:
                self._finish_step(probe_id, PUT)
            else:
                self._send_message(make_message(ACKNOWLEDGE, probe_id), sender)

    def _handle_message(self, message: bytes, sender: Address) -> None:
        kind, probe_id, reply_bytes, *indexes = HEADER.unpack_from(message)
        if kind == GET:
            self._send_message(make_message(REPLY, probe_id, min(reply_bytes, BLOCK_BYTES)), sender)
        elif kind == ACKNOWLEDGE:
            self._finish_step(probe_id, ACKNOWLEDGE)
        elif kind == REPLICATE:
            self._writes.put((message, sender))
        elif kind == PUT and max(indexes) < len(self._addresses):
            with self._lock:
                self._pending[probe_id] = (sender, {PUT, ACKNOWLEDGE})
                if len(self._pending) > MAX_PENDING_COUNT:
                    del self._pending[next(iter(self._pending))]
            for index in indexes:
                self._send_message(bytes([REPLICATE]) + message[1:], self._addresses[index])
            self._writes.put((message, sender))

    def serve_probes(self) -> None:
        gc.disable()
        threading.Thread(target=self._write_bodies, daemon=True).start()
        while True:
            message, sender = self._socket.recvfrom(MAX_MESSAGE_BYTES)
            if len(message) >= HEADER.size:
                self._handle_message(message, sender)


def send_probes(
    addresses: list[Address], rate: float, get_time_s: Callable[[], float], end_s: float
) -> list[Json]:
    """Sends `rate` probes a second until `end_s`. A lost probe's record has no `latency_ms`."""
    gc.disable()
    probes: dict[int, Json] = {}
    due_s = get_time_s()
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as client:
        while (now_s := get_time_s()) < end_s + TIMEOUT_S:
            if due_s <= now_s < end_s:
                probe_id = random.getrandbits(64)
                node = random.randrange(len(addresses))
                offsets = random.sample(range(1, min(len(addresses), PEER_COUNT + 1)), 2)
                others = [(node + offset) % len(addresses) for offset in offsets]
                size = 1024 + int(15 * 1024 * random.random() ** 2)  # As in `cinderlane`.
                is_put = random.random() < PUT_FRACTION
                probes[probe_id] = {"time_s": due_s, "kind": ("get", "put")[is_put], "node": node}
                header = HEADER.pack(PUT if is_put else GET, probe_id, size, *others)
                with contextlib.suppress(OSError):
                    client.sendto(header + bytes(size * is_put), addresses[node])
                due_s += random.expovariate(rate)
            timeout_s = max(0.0, due_s - get_time_s()) if now_s < end_s else TIMEOUT_S
            if select.select([client], [], [], timeout_s)[0]:
                reply = client.recv(MAX_MESSAGE_BYTES)
                probe = probes.get(HEADER.unpack_from(reply.ljust(HEADER.size))[1])
                if probe:
                    probe["latency_ms"] = round(1000 * (get_time_s() - probe["time_s"]), 3)
    return list(probes.values())
