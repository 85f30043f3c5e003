"""Uploads saturate the nodes' links, and small requests do not queue behind them."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

LINK_MBIT = 200
PHOTO_BYTES = 1_200_000


def run_tool(command):
    subprocess.run(command.split(), check=True)


def limit_uplinks(addresses):
    """Each link gets one queue of 20 ms for all its packets."""
    run_tool("tc qdisc add dev lo root handle 1: htb")
    for class_id, address in enumerate(addresses, start=1):
        run_tool(f"tc class add dev lo parent 1: classid 1:{class_id} htb rate {LINK_MBIT}mbit "
                 "burst 128k cburst 128k quantum 60000")
        run_tool(f"tc qdisc add dev lo parent 1:{class_id} bfifo limit {LINK_MBIT * 2500}")
        run_tool(f"tc filter add dev lo parent 1: protocol ip u32 match ip src {address}/32 "
                 f"flowid 1:{class_id}")


def run_saturating_load(start_cluster):
    """Returns the reports of the photos and of the thumbnails."""
    cluster = start_cluster(nodes=3, monitors=1, gateways=0, groups=16)
    thumbnails = ("--objects", 200, "--key-prefix", "small/", "--clients", 1)
    cluster.run("bench", "--phase", "preload", *thumbnails)
    limit_uplinks(cluster.get_process("node", node)["address"].split(":")[0] for node in range(3))

    run = ("bench", "--phase", "run", "--duration", 6)
    with ThreadPoolExecutor() as pool:
        small = pool.submit(cluster.run_json, *run, *thumbnails, "--rate", 300)
        photos = cluster.run_json(*run, "--objects", 50, "--zipf", 0, "--size", PHOTO_BYTES,
                                  "--read-fraction", 0, "--concurrency", 48, "--clients", 2)
    return photos, small.result()


# Sanitized servers are slow enough for the refusals that the scenario QueuedLinks shows, so the
# other test would fail at random with them.
@pytest.mark.fault
def test_saturated_links_cause_no_wrong_result(network_namespace, start_cluster):
    for report in run_saturating_load(start_cluster):
        assert report["wrong_result_count"] == 0
        assert report["put"]["count"] > report["put"]["error_count"]


# A stall of the shared disk or of the processors would delay the thumbnails too.
@pytest.mark.exclusive
def test_thumbnails_do_not_wait_for_photos(network_namespace, start_cluster):
    photos, small = run_saturating_load(start_cluster)
    assert photos["error_count"] == small["error_count"] == 0, (photos, small)
    # A request that queued with the photos would take as long as they do, about 1.5 s.
    for operation in ("get", "put"):
        assert small[operation]["p99_ms"] < photos["put"]["p50_ms"] / 3
