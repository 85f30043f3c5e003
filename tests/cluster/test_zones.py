"""Each zone holds one copy of every group, and a zone's failure starts no re-copy."""

import urllib.request

import pytest

from harness import EXIT_CONDITION_FAILED, EXIT_NOT_FOUND, TIMEOUT_S

pytestmark = pytest.mark.fault


def test_zones_are_added_to_a_cluster_and_one_of_them_fails(start_cluster):
    cluster = start_cluster(nodes=6, racks=6)
    cluster.start(zones=3)
    status = cluster.wait_for_status(
        lambda status: status["health"] == "ok", "the copies are in three zones")
    assert [node["zone"] for node in status["nodes"]] == [0, 1, 2, 0, 1, 2]
    assert [node["weight"] for node in status["nodes"]] == [1] * 6
    assert status["groups"]["unseparated"] == 0
    cluster.run("ok-to-stop", "zone:0", "zone:1", expected_code=EXIT_CONDITION_FAILED)
    cluster.run("ok-to-stop", "zone:3", expected_code=EXIT_NOT_FOUND)
    cluster.run("ok-to-stop", "zone:1", "--wait")
    cluster.run("maintenance", "start", "zone:1")
    assert [node["id"] for node in cluster.get_status()["nodes"]
            if node["in_maintenance"]] == [1, 4]
    cluster.run("maintenance", "end", "zone:1")

    load = cluster.start_load()
    cluster.inject_fault("kill", "zone:1")
    cluster.wait_until_down(1, 4)
    status = cluster.wait_until_active()
    assert any("zone 1 is down: 2 of its 2 nodes" in problem for problem in status["problems"])
    address = status["monitors"][0]["status_address"]
    with urllib.request.urlopen(f"http://{address}/", timeout=TIMEOUT_S) as response:
        assert b"<h2>Zones</h2>" in response.read()
    load.wait_for_writes()
    cluster.inject_fault("restart", "zone:1")
    load.finish()
