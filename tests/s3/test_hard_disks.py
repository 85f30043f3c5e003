"""What downloads through a gateway cost the nodes' body directories."""

import contextlib

import pytest

from harness import wait_until
from s3_harness import MIB, Gateway, make_bytes, read_metrics
from test_streaming import STEP_BYTES, start_viewer

VIEWER_COUNT = 12


def count_read_bytes(cluster):
    name = 'picket_body_disk_bytes_total{operation="read"}'
    return sum(read_metrics(cluster.get_process("node", node))[name] for node in range(3))


@pytest.mark.parametrize("has_spool_directory", [True, False])
def test_viewers_beyond_the_read_ahead_budget_read_each_chunk_once(start_cluster, tmp_path,
                                                                   has_spool_directory):
    spool_directory = tmp_path if has_spool_directory else tmp_path / "absent"
    settings = {"store_cache_bytes": 0, "gateway_read_ahead_bytes": 32 * MIB, "gateway_threads": 1,
                "client_hedged_reads": "false",
                "gateway_spool_directory": str(spool_directory)}
    cluster = start_cluster(nodes=3, monitors=1, body_dirs=True, settings=settings)
    gateway, process = Gateway.from_cluster(cluster), cluster.get_process("gateway", 0)
    video = make_bytes(9 * MIB)
    assert gateway.send_request("PUT", "/bucket").status == 200
    for index in range(VIEWER_COUNT):
        assert gateway.send_request("PUT", f"/bucket/video{index}", video).status == 200
    cluster.wait_until_clean()
    start_bytes = count_read_bytes(cluster)
    with contextlib.ExitStack() as stack:
        viewers = [start_viewer(stack, gateway, f"/bucket/video{index}", f"bytes={index}-")
                   for index in range(VIEWER_COUNT)]
        copy = gateway.send_request("PUT", "/bucket/copy", b"",
                                    {"x-amz-copy-source": "/bucket/video0"})
        assert b"<ETag>" in copy.body
        for offset in range(0, len(video), STEP_BYTES):
            for index, viewer in enumerate(viewers):
                expected = video[index + offset:index + offset + STEP_BYTES]
                assert viewer.read(len(expected)) == expected
    # Smaller pieces would each be read from the start of their chunk.
    # A late holder's body may be read twice.
    assert count_read_bytes(cluster) - start_bytes < 2 * (VIEWER_COUNT + 1) * len(video)
    assert gateway.send_request("GET", "/bucket/copy").body == video
    assert (read_metrics(process)["picket_gateway_spooled_bytes_total"] > 0) == has_spool_directory
    wait_until(lambda: read_metrics(process)["picket_gateway_read_ahead_bytes"] == 0
               and read_metrics(process)["picket_gateway_reserved_bytes"] == 0, "all end")
