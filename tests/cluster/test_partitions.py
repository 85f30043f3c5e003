"""Silent packet loss under load."""

import pytest

from harness import EXIT_UNAVAILABLE, SHORT_TIMEOUT, wait_until

pytestmark = pytest.mark.fault


# Without nftables, an inbound partition discards whole messages, and the node's own still arrive.
@pytest.mark.parametrize("peers, direction", [
    ("all", "both"), ("servers", "both"), ("servers", "outbound"),
    pytest.param("servers", "inbound", marks=pytest.mark.root)])
def test_partitioned_primary_is_replaced(cluster, peers, direction):
    load = cluster.start_load()
    primary = cluster.run_json("locate", "bench/load-0/object/0")["primary"]
    cluster.inject_fault("partition", f"node:{primary}", peers=peers, direction=direction)
    cluster.wait_until_down(primary)
    cluster.wait_until_active()
    load.wait_for_writes()
    cluster.inject_fault("heal", f"node:{primary}")
    load.finish()


def test_partition_moves_from_rack_to_rack(cluster):
    load = cluster.start_load(read_fraction=0.5)
    for rack in range(3):
        cluster.inject_fault("partition", f"rack:{rack}", peers="servers")
        cluster.wait_until_down(rack, rack + 3)
        cluster.wait_until_active()
        load.wait_for_writes()
        cluster.inject_fault("heal", f"rack:{rack}")
    load.finish()


def test_isolated_servers_acknowledge_no_write(cluster):
    load = cluster.start_load()
    cluster.inject_fault("partition", "all", peers="servers")
    cluster.put("bench/isolated", b"body", *SHORT_TIMEOUT, expected_code=EXIT_UNAVAILABLE)
    cluster.inject_fault("heal", "all")
    load.finish()


def test_client_that_cannot_reach_a_primary_goes_through_a_backup(cluster):
    source = ("--set", "source_address=127.0.0.77")
    cluster.run("bucket", "create", "photos")
    primary = cluster.run_json("locate", "photos/key")["primary"]
    cluster.inject_fault("partition", f"node:{primary}", peers="127.0.0.77")
    for body in (b"thumbnail", bytes(3_000_000)):
        cluster.put("photos/key", body, *source)
        assert cluster.get("photos/key", *source) == body
    assert "key" in str(cluster.run_json("list", "photos", *source))
    cluster.run("delete", "photos/key", *source)
    cluster.run("bucket", "delete", "photos", *source)
    cluster.inject_fault("heal", "all")


def test_members_without_a_link_commit_while_the_third_disk_hangs(start_cluster):
    cluster = start_cluster(nodes=3, groups=4, gateways=0)
    cluster.run("bucket", "create", "photos")
    cluster.wait_until_healthy()
    host = cluster.get_status()["nodes"][1]["address"].rpartition(":")[0]
    cluster.inject_fault("partition", "node:0", peers=host)
    cluster.inject_fault("slow_disk", "node:2", fsync_delay_ms=3_600_000)
    bodies = {f"photos/{index}": bytes([index]) * (3_000_000 if index % 2 else 100)
              for index in range(40)}
    for path, body in bodies.items():
        wait_until(lambda: cluster.put(path, body, expected_code=None).returncode == 0,
                   f"{path} is stored")
    assert {path: cluster.get(path) for path in bodies} == bodies
    cluster.inject_fault("kill", "all")
