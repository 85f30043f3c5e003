"""What downloads through a gateway cost the nodes' body directories."""

import contextlib
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from s3_harness import MIB, Gateway, make_bytes, read_metrics, read_response
from test_streaming import STEP_BYTES, start_viewer

VIEWER_COUNT = 12
READ_BYTES = 'picket_body_disk_bytes_total{operation="read"}'
VIDEO = make_bytes(9 * MIB)


def sum_node_metric(cluster, name):
    return sum(read_metrics(cluster.get_process("node", node))[name] for node in range(3))


def start_with_videos(start_cluster, spool_directory, video_count=VIEWER_COUNT, **other_settings):
    """The read-ahead budget holds a chunk for half of the viewers."""
    settings = {"store_cache_bytes": 0, "gateway_read_ahead_bytes": 32 * MIB, "gateway_threads": 1,
                "client_hedged_reads": "false", "client_request_timeout_ms": 30_000,
                "gateway_spool_directory": str(spool_directory), **other_settings}
    cluster = start_cluster(nodes=3, monitors=1, body_dirs=True, settings=settings)
    gateway = Gateway.from_cluster(cluster)
    assert gateway.send_request("PUT", "/bucket").status == 200
    for index in range(video_count):
        assert gateway.send_request("PUT", f"/bucket/video{index}", VIDEO).status == 200
    cluster.wait_until_clean()
    return cluster, gateway, cluster.get_process("gateway", 0)


def test_download_reserves_no_memory_while_its_chunk_waits_for_a_disk(start_cluster, tmp_path):
    cluster, gateway, process = start_with_videos(start_cluster, tmp_path)
    with contextlib.ExitStack() as stack:
        viewers = [start_viewer(stack, gateway, f"/bucket/video{index}")
                   for index in range(VIEWER_COUNT)]
        cluster.inject_fault("slow_disk", "all", device="body", seek_ms=60_000)
        for viewer in reversed(viewers):
            assert viewer.read(4 * MIB) == VIDEO[:4 * MIB]
        wait_until(lambda: sum_node_metric(cluster, "picket_node_delayed_reads") > 0
                   and read_metrics(process)["picket_gateway_reserved_bytes"] == 0,
                   "the second chunks wait without memory")
    cluster.inject_fault("kill", "all")


@pytest.mark.parametrize("has_spool_directory", [True, False])
def test_viewers_beyond_the_read_ahead_budget_read_each_chunk_once(start_cluster, tmp_path,
                                                                   has_spool_directory):
    spool_directory = tmp_path if has_spool_directory else tmp_path / "absent"
    cluster, gateway, process = start_with_videos(start_cluster, spool_directory)
    start_bytes = sum_node_metric(cluster, READ_BYTES)
    with contextlib.ExitStack() as stack:
        viewers = [start_viewer(stack, gateway, f"/bucket/video{index}", f"bytes={index}-")
                   for index in range(VIEWER_COUNT)]
        copy = gateway.send_request("PUT", "/bucket/copy", b"",
                                    {"x-amz-copy-source": "/bucket/video0"})
        assert b"<ETag>" in copy.body
        for offset in range(0, len(VIDEO), STEP_BYTES):
            for index, viewer in enumerate(viewers):
                expected = VIDEO[index + offset:index + offset + STEP_BYTES]
                assert viewer.read(len(expected)) == expected
    # Smaller pieces would each be read from the start of their chunk.
    # A late holder's body may be read twice.
    read_bytes = sum_node_metric(cluster, READ_BYTES) - start_bytes
    assert read_bytes < 2 * (VIEWER_COUNT + 1) * len(VIDEO)
    assert gateway.send_request("GET", "/bucket/copy").body == VIDEO
    assert (read_metrics(process)["picket_gateway_spooled_bytes_total"] > 0) == has_spool_directory
    wait_until(lambda: read_metrics(process)["picket_gateway_read_ahead_bytes"] == 0
               and read_metrics(process)["picket_gateway_reserved_bytes"] == 0, "all end")


def test_burst_of_downloads_waits_for_memory(start_cluster, tmp_path):
    """Without a spool, the budgets hold the first chunks of about half of the viewers."""
    viewer_count = 24
    cluster, gateway, process = start_with_videos(
        start_cluster, tmp_path / "absent", viewer_count, gateway_buffer_bytes=32 * MIB,
        gateway_transfer_timeout_ms=3_600_000)
    cluster.inject_fault("slow_disk", "all", device="body", seek_ms=20)
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(viewer_count) as pool:
        connections = [stack.enter_context(gateway.connect()) for _ in range(viewer_count)]
        for index, connection in enumerate(connections):
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, STEP_BYTES)
            connection.sendall(gateway.sign_header("GET", f"/bucket/video{index}"))
        wait_until(lambda: read_metrics(process)["picket_gateway_reserved_bytes"] > 12 * MIB
                   and sum_node_metric(cluster, "picket_node_delayed_reads") == 0,
                   "the first chunks fill the budget")
        outcomes = [response.code or response.body == VIDEO
                    for response in pool.map(read_response, connections)]
    assert outcomes == [True] * viewer_count
