"""The commands for operators."""

import urllib.request
from pathlib import Path

from harness import (EXIT_CONDITION_FAILED, EXIT_FAILED, EXIT_NOT_FOUND, EXIT_USAGE, TIMEOUT_S,
                     wait_until)


def test_drain_that_loses_rack_separation_needs_force_and_is_reported(cluster):
    refusal = cluster.run("node", "drain", "rack:2", expected_code=EXIT_CONDITION_FAILED)
    assert "only 2 racks would be left" in refusal.stderr
    cluster.run("node", "drain", "rack:2", "--force", "--wait")
    status = cluster.wait_until_clean()
    assert (status["health"], status["groups"]["unseparated"]) == ("warning", 32)


def test_status_and_events_explain_a_failure(cluster):
    assert "Health:    ok" in cluster.run("status", "--wait", "clean").stdout.decode()
    cluster.inject_fault("kill", "node:4")
    cluster.wait_until_down(4)
    text = cluster.run("status", "--nodes", "--wait", "active").stdout.decode()
    assert "5 of 6 up" in text and "Problems:" in text and "down, in" in text
    assert any("node 4" in event["text"] and "down" in event["text"]
               for event in cluster.run_json("events")["events"])


def test_ok_to_stop(cluster):
    cluster.run("ok-to-stop", "rack:0", "--wait", "--timeout", TIMEOUT_S)
    cluster.run("ok-to-stop", "rack:0", "rack:1", expected_code=EXIT_CONDITION_FAILED)
    cluster.inject_fault("kill", "rack:1")
    cluster.wait_until_down(1, 4)
    check = cluster.run_json("ok-to-stop", "node:0", expected_code=EXIT_CONDITION_FAILED)
    assert not check["ok"] and check["blocked_group_count"] > 0


def test_maintenance_suppresses_mark_out_until_it_ends(start_cluster):
    cluster = start_cluster(settings={"mark_out_delay_ms": 1000})
    cluster.run("maintenance", "start", "node:0")
    cluster.wait_for_status(lambda status: status["nodes"][0]["primary_count"] == 0,
                            "node 0 has handed over its primaries")
    cluster.inject_fault("kill", "node:0")
    cluster.wait_until_down(0)
    # Node 1 fails later, so its mark-out shows that the delay has passed for node 0.
    cluster.inject_fault("kill", "node:1")
    status = cluster.wait_for_status(lambda status: not status["nodes"][1]["in"], "node 1 is out")
    assert status["nodes"][0]["in"]
    cluster.inject_fault("restart", "node:1")
    cluster.run("maintenance", "end", "node:0")
    cluster.wait_for_status(lambda status: not status["nodes"][0]["in"], "node 0 is out")


def test_maintenance_expires(cluster):
    cluster.run("maintenance", "start", "rack:2", "--duration", 5)
    nodes = cluster.get_status()["nodes"]
    assert [node["id"] for node in nodes if node["in_maintenance"]] == [2, 5]
    cluster.wait_for_status(lambda status: not status["nodes"][2]["in_maintenance"],
                            "the maintenance has expired")


def test_paused_recovery_moves_nothing(cluster):
    cluster.run("recovery", "pause")
    cluster.run("node", "out", "node:0")
    status = cluster.wait_for_status(lambda status: status["recovery"]["waiting_move_count"] > 0,
                                     "moves are waiting")
    assert status["recovery"]["paused"] and status["nodes"][0]["replica_count"] > 0
    cluster.run("recovery", "resume")
    cluster.wait_for_status(lambda status: status["nodes"][0]["replica_count"] == 0,
                            "node 0 is empty")


def test_primary_affinity_and_weight(cluster):
    cluster.run("primary-affinity", "node:0", 100)
    cluster.wait_for_status(
        lambda status: status["nodes"][0]["primary_count"] == status["nodes"][0]["replica_count"],
        "node 0 is primary for all of its groups")
    cluster.run("primary-affinity", "node:0", 101, expected_code=EXIT_USAGE)
    cluster.run("node", "weight", "node:1", 3)
    cluster.wait_for_status(lambda status: status["nodes"][4]["replica_count"] <= 32 // 3,
                            "node 4 has passed replicas to node 1")
    cluster.run("node", "auto-weight", "node:1")
    assert [node["weight"] for node in cluster.get_status()["nodes"]] == [1] * 6


def test_unsafe_node_commands_are_refused(start_cluster):
    cluster = start_cluster(nodes=3)
    cluster.run("node", "drain", 0, expected_code=EXIT_CONDITION_FAILED)
    cluster.run("node", "remove", 0, expected_code=EXIT_CONDITION_FAILED)
    cluster.run("node", "out", 7, expected_code=EXIT_NOT_FOUND)
    assert all(node["in"] for node in cluster.get_status()["nodes"])


def test_settings_change_without_a_restart(cluster):
    assert cluster.run_json("settings", "set", "mark_out_delay_ms=500", "recovery_slots=2") == {
        "settings": {"mark_out_delay_ms": "500", "recovery_slots": "2"}}
    log = Path(cluster.get_process("node", 0)["log"])
    wait_until(lambda: "overrides 2 settings" in log.read_text(), "node 0 applies the settings")
    cluster.inject_fault("kill", "node:1")
    cluster.wait_for_status(lambda status: not status["nodes"][1]["in"], "node 1 is out")

    for assignment, cause in [("recovery_slots=0", "from 1 to"), ("rack=1", "only at start-up")]:
        assert cause in cluster.run("settings", "set", assignment, expected_code=EXIT_USAGE).stderr
    cluster.run("settings", "reset", "mark_out_delay_ms")
    assert cluster.run("settings", "list").stdout == b"recovery_slots = 2\n"


def test_access_keys(shared_cluster):
    key = shared_cluster.run_json("access-key", "create", "--read", "*", "--write", "photos",
                                  "--description", "uploader")
    for options in ((), ("--json",)):
        listing = shared_cluster.run("access-key", "list", *options).stdout.decode()
        assert key["access_key"] in listing and key["secret_key"] not in listing
    shared_cluster.run("access-key", "revoke", key["access_key"])
    shared_cluster.run("access-key", "revoke", key["access_key"], expected_code=EXIT_NOT_FOUND)


def test_node_credential_cannot_administer(shared_cluster):
    credential = shared_cluster.directory / "config/node.credential"
    shared_cluster.run("recovery", "pause", "--set", f"credential_file={credential}",
                       expected_code=EXIT_FAILED)
    assert not shared_cluster.get_status()["recovery"]["paused"]


def test_every_server_has_metrics_and_a_health_check(shared_cluster):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for process in shared_cluster.read_record()["processes"]:
        url = f"http://{process['status_address']}"
        assert b"# TYPE picket_" in opener.open(f"{url}/metrics", timeout=TIMEOUT_S).read()
        assert opener.open(f"{url}/readyz", timeout=TIMEOUT_S).status == 200


def test_settings_reset_checks_the_combination_of_timings(start_cluster):
    cluster = start_cluster(nodes=3, monitors=1, groups=1, gateways=0)
    timings = {"heartbeat_interval_ms": "20000", "peer_timeout_ms": "60000"}
    cluster.run("settings", "set", *(f"{name}={value}" for name, value in timings.items()))
    refusal = cluster.run("settings", "reset", "peer_timeout_ms", expected_code=EXIT_USAGE)
    assert "at least twice heartbeat_interval_ms" in refusal.stderr
    assert timings.items() <= cluster.run_json("settings", "list")["settings"].items()
    for name in timings:
        cluster.run("settings", "reset", name)
