"""Nodes join, leave and are lost under load."""

import pytest

from harness import (EXIT_NOT_FOUND, EXIT_UNAVAILABLE, EXIT_USAGE, SHORT_TIMEOUT, TIMEOUT_S,
                     run_picket)

pytestmark = pytest.mark.fault


def test_added_nodes_replace_every_original_node(cluster):
    load = cluster.start_load()
    cluster.start(nodes=9)
    cluster.wait_for_status(
        lambda status: all(node["replica_count"] > 0 for node in status["nodes"]),
        "the new nodes hold replicas")
    original_nodes = [f"node:{node}" for node in range(6)]
    cluster.run("node", "drain", *original_nodes, "--wait", "--timeout", TIMEOUT_S)
    for node in original_nodes:
        cluster.inject_fault("remove", node)
    cluster.wait_until_down(*range(6))
    cluster.run("node", "remove", *original_nodes)
    assert [node["id"] for node in cluster.wait_until_healthy()["nodes"]] == [6, 7, 8]
    load.finish()


def test_lost_node_is_marked_out_and_copied_again(start_cluster):
    cluster = start_cluster(settings={"mark_out_delay_ms": 3000})
    load = cluster.start_load()
    cluster.inject_fault("wipe_disk", "node:4")
    cluster.wait_for_status(lambda status: not status["nodes"][4]["in"], "node 4 is out")
    load.finish()
    assert cluster.get_status()["nodes"][4]["replica_count"] == 0


def test_nodes_crash_while_groups_move(cluster):
    load = cluster.start_load(objects=3000)
    for node, restarted_node in [(0, 3), (1, 1), (2, 0)]:
        cluster.run("node", "out", node)
        cluster.inject_fault("restart", f"node:{restarted_node}", power_loss=True)
        load.wait_for_writes()
        cluster.run("node", "in", node)
    load.finish()


def test_group_with_two_lost_copies_waits_for_the_operator(start_cluster):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.run("bucket", "create", "photos")
    cluster.put("photos/early", b"on every replica")
    cluster.scrub()
    cluster.inject_fault("kill", "node:0")
    cluster.wait_until_down(0)
    cluster.put("photos/late", b"only on the disks that are lost")
    for node in ("node:1", "node:2"):
        cluster.inject_fault("wipe_disk", node)
    run_picket("local", "up", "--dir", cluster.directory, "--timeout", 1,
               expected_code=EXIT_UNAVAILABLE)
    cluster.wait_for_status(
        lambda status: [node["incarnation"] for node in status["nodes"]] == [1, 2, 2]
        and all(node["up"] for node in status["nodes"]), "the empty nodes have joined")
    cluster.run("get", "photos/late", "-", *SHORT_TIMEOUT, expected_code=EXIT_UNAVAILABLE)
    assert "accept the loss" in cluster.run("group", 0).stdout.decode()

    cluster.run("accept-loss", 0, expected_code=EXIT_USAGE)
    cluster.run("accept-loss", 0, "--confirm-data-loss")
    cluster.wait_until_clean()
    assert cluster.get("photos/early") == b"on every replica"
    cluster.run("get", "photos/late", "-", expected_code=EXIT_NOT_FOUND)
    cluster.put("photos/new", b"accepted")
