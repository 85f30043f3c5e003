"""The gateway detects a close, and measures a download's progress, over TLS as it does over TCP."""

import contextlib
import http.client
import socket
import ssl
import time

import pytest

from harness import TIMEOUT_S, wait_until
from s3_harness import (create_certificate, make_bytes, read_metrics, read_response,
                        start_small_cluster)

TRANSFER_TIMEOUT_S = 6


@pytest.fixture
def https_setup(start_cluster, tmp_path):
    """A cluster, its gateway, and a TLS connection whose reads pace the gateway's writes."""
    certificate, key = tmp_path / "certificate.pem", tmp_path / "key.pem"
    create_certificate(certificate, key)
    cluster, gateway = start_small_cluster(
        start_cluster, gateway_tls_key_file=str(key), gateway_tls_certificate_file=str(certificate),
        gateway_transfer_timeout_ms=TRANSFER_TIMEOUT_S * 1000, gateway_idle_timeout_ms=3_600_000)
    with socket.socket() as transport:
        transport.settimeout(TIMEOUT_S)
        transport.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
        transport.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
        transport.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        address, port = gateway.host.split(":")
        transport.connect((address, int(port)))
        context = ssl.create_default_context(cafile=certificate)
        with context.wrap_socket(transport, server_hostname=address) as connection:
            yield cluster, gateway, connection


def format_put(gateway, key, body):
    return gateway.sign_header("PUT", f"/bucket/{key}", {"content-length": len(body)}) + body


@pytest.mark.parametrize("put_count", [1, 3])
def test_no_put_commits_after_close_notify_without_fin(https_setup, put_count):
    cluster, gateway, connection = https_setup
    connection.sendall(format_put(gateway, "key", b"old"))
    assert read_response(connection).status == 200
    cluster.inject_fault("pause", "gateway:0")
    for _ in range(put_count):
        connection.sendall(format_put(gateway, "key", b"abandoned"))
    connection.setblocking(False)
    with contextlib.suppress(ssl.SSLWantReadError):
        connection.unwrap()
    cluster.inject_fault("resume", "gateway:0")
    process = cluster.get_process("gateway", 0)
    wait_until(lambda: read_metrics(process)["picket_gateway_connections"] == 0, "requests end")
    assert gateway.send_request("GET", "/bucket/key").body == b"old"


def test_pipelined_puts_are_all_stored(https_setup):
    _, gateway, connection = https_setup
    bodies = [make_bytes(size, size) for size in (1, 200_000, 30_000, 0, 5000, 2)]
    connection.sendall(b"".join(format_put(gateway, *entry) for entry in enumerate(bodies)))
    with connection.makefile("rb") as responses:
        for index, body in enumerate(bodies):
            assert responses.readline().startswith(b"HTTP/1.1 200 ")
            http.client.parse_headers(responses)
            assert gateway.send_request("GET", f"/bucket/{index}").body == body


def test_download_above_the_minimum_rate_is_not_cut_off(https_setup):
    _, gateway, connection = https_setup
    body, bytes_per_s = make_bytes(600_000), 1.6 * (64 << 10) / TRANSFER_TIMEOUT_S
    assert gateway.send_request("PUT", "/bucket/key", body).status == 200
    connection.sendall(gateway.sign_header("GET", "/bucket/key"))
    response = http.client.HTTPResponse(connection)
    response.begin()
    start_time, received = time.monotonic(), b""
    while len(received) < len(body) // 2 and (block := response.read(4096)):
        received += block
        time.sleep(max(0, start_time + len(received) / bytes_per_s - time.monotonic()))
    assert received + response.read() == body
