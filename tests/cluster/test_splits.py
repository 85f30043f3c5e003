"""Groups split as a cluster grows, under load and through a failure."""

import urllib.request

import pytest

from harness import EXIT_NOT_FOUND, EXIT_USAGE, TIMEOUT_S

pytestmark = pytest.mark.fault


def fetch_page(status, path):
    leader = next(entry for entry in status["monitors"] if entry["id"] == status["monitor_leader"])
    with urllib.request.urlopen(f"http://{leader['status_address']}{path}",
                                timeout=TIMEOUT_S) as response:
        return response.read().decode()


def test_groups_double_while_a_rack_loses_power(start_cluster):
    cluster = start_cluster(settings={"min_replicas_per_node": 8, "split_delay_ms": 0},
                            nodes=3, groups=0, gateways=0)
    assert cluster.get_status()["groups"]["total"] == 16
    cluster.run("bucket", "create", "photos")
    keys = [f"photo-{index:02}" for index in range(40)]
    for key in keys:
        cluster.put(f"photos/{key}", key.encode())

    def wait_for_groups(group_count):
        def is_reached(status):
            listing = cluster.run_json("list", "photos", "--set", "client_request_timeout_ms=30000")
            assert [entry["key"] for entry in listing["objects"]] == keys
            return status["groups"]["total"] >= group_count

        cluster.wait_for_status(is_reached, f"there are {group_count} groups")

    load = cluster.start_load(rate=200)
    cluster.start(nodes=9)
    wait_for_groups(18)
    cluster.inject_fault("kill", "rack:1", power_loss=True)
    cluster.wait_until_down(1, 4, 7)
    wait_for_groups(32)
    # The rack misses a whole doubling, too.
    cluster.run("split")
    wait_for_groups(64)
    cluster.inject_fault("restart", "rack:1")
    assert cluster.run_json("split", "--groups", 64, "--wait") == {"group_count": 64}
    load.finish()
    for key in keys:
        assert cluster.get(f"photos/{key}") == key.encode()


def test_the_status_explains_why_groups_do_not_split(start_cluster):
    cluster = start_cluster(settings={"split_delay_ms": 0}, nodes=3, groups=2, gateways=0,
                            monitors=1)
    cluster.run("split", "--groups", 1, expected_code=EXIT_USAGE)
    cluster.run("recovery", "pause")
    cluster.run("split")
    status = cluster.wait_for_status(lambda status: status["splits"]["blocked_reason"],
                                     "the doubling is blocked")
    assert status["splits"]["blocked_reason"] == "recovery is paused"
    assert b"splitting into 4, but recovery is paused" in cluster.run("status").stdout
    assert "Splitting into 4 groups, but recovery is paused." in fetch_page(status, "/")
    assert "picket_cluster_pending_splits 2" in fetch_page(status, "/metrics")
    cluster.run("recovery", "resume")
    assert cluster.run("split", "--groups", 4, "--wait").stdout == b"The cluster has 4 groups.\n"
    assert "split into groups 2 and 3" in cluster.run("group", 0,
                                                      expected_code=EXIT_NOT_FOUND).stderr
