"""The health and the checks give no all-clear while objects or copies may be missing."""

import json
import re
from pathlib import Path

import pytest

from harness import EXIT_CONDITION_FAILED, EXIT_FAILED, EXIT_UNAVAILABLE, TIMEOUT_S, wait_until

pytestmark = pytest.mark.fault

CHUNK_OPTIONS = ("--set", "client_chunk_bytes=100000")
# With 26 chunks, each of two groups has one in all but 2 ** -25 of the runs.
VIDEO = bytes(2_500_001)


def run_until_accepted(cluster, *arguments):
    def run_command():
        result = cluster.run(*arguments, expected_code=None)
        return result.returncode == 0 and result

    return wait_until(run_command, f"{arguments} is accepted").stdout.decode()


def list_unreadable_paths(cluster):
    def run_check():
        result = cluster.run("check-chunks", "--json", expected_code=None)
        return result.returncode != EXIT_UNAVAILABLE and result

    result = wait_until(run_check, "check-chunks can tell")
    paths = [item["path"] for item in json.loads(result.stdout)["unreadable_objects"]]
    assert result.returncode == (EXIT_FAILED if paths else 0)
    return paths


def test_check_chunks_lists_the_objects_whose_rows_have_no_body(start_cluster):
    cluster = start_cluster(nodes=3, monitors=1, groups=2, gateways=0)
    cluster.run("bucket", "create", "photos")
    cluster.put("photos/intact", bytes(70_000))
    cluster.scrub()
    cluster.inject_fault("kill", "node:0", graceful=True)
    cluster.put("photos/small", bytes(70_000))
    cluster.put("photos/video", VIDEO, *CHUNK_OPTIONS)
    cluster.run("recovery", "pause")
    cluster.inject_fault("restart", "node:0")
    for group in range(2):
        wait_until(lambda: "node 0 lacks" in cluster.run_json("group", group)["explanation"],
                   "node 0 lacks only bodies")
    for action in ("wipe_disk", "restart"):
        for node_id in (1, 2):
            cluster.inject_fault(action, f"node:{node_id}")
    cluster.run("recovery", "resume")
    for group in range(2):
        report = run_until_accepted(cluster, "accept-loss", group, "--confirm-data-loss")
        assert re.search(r"it lacks \d+ bodies", report)
    cluster.wait_until_active()

    assert list_unreadable_paths(cluster) == ["photos/small", "photos/video"]
    for key in ("small", "video"):
        cluster.run("delete", f"photos/{key}")
    assert list_unreadable_paths(cluster) == []
    assert cluster.get("photos/intact") == bytes(70_000)


def test_health_reports_a_loss_until_a_check_finds_no_unreadable_object(start_cluster):
    cluster = start_cluster(nodes=6, racks=6, monitors=1, groups=2, gateways=0)
    cluster.run("bucket", "create", "videos")
    path = next(path for index in range(100)
                if cluster.run_json("locate", path := f"videos/{index}")["group"] == 1)
    cluster.put(path, VIDEO, *CHUNK_OPTIONS)
    lost_nodes = [member["node"] for member in cluster.run_json("group", 0)["record"]["members"]]
    for action in ("wipe_disk", "restart"):
        for node_id in lost_nodes:
            cluster.inject_fault(action, f"node:{node_id}")
    run_until_accepted(cluster, "accept-loss", 0, "--confirm-data-loss")
    cluster.wait_until_clean()
    assert list_unreadable_paths(cluster) == [path]
    assert "picket check-chunks" in " ".join(cluster.get_status()["problems"])

    cluster.run("delete", path)
    assert list_unreadable_paths(cluster) == []
    cluster.wait_until_healthy()
    cluster.inject_fault("restart", "monitor:0")
    cluster.wait_until_healthy()


def test_scrub_fails_beside_a_replaced_disk_that_is_empty(start_cluster):
    cluster = start_cluster(nodes=3, monitors=1, groups=4, gateways=0)
    cluster.run("bucket", "create", "photos")
    cluster.put("photos/key", b"image")
    cluster.run("recovery", "pause")
    for action in ("wipe_disk", "restart"):
        cluster.inject_fault(action, "node:0")
    cluster.wait_for_status(lambda status: status["groups"]["degraded"] == 4
                            and status["nodes"][0]["incarnation"] > 1 and status["nodes"][0]["up"],
                            "node 0 runs on an empty disk")
    result = cluster.run("scrub", "--wait", "--timeout", TIMEOUT_S, expected_code=EXIT_UNAVAILABLE)
    assert "skipped 4 groups" in result.stderr
    cluster.run("recovery", "resume")
    cluster.wait_until_clean()
    cluster.scrub()


def test_ok_to_stop_keeps_the_quorum_of_the_monitors(start_cluster):
    cluster = start_cluster(nodes=4, racks=4, monitors=3, groups=4, gateways=0)
    for index in range(3):
        config = Path(cluster.get_process("monitor", index)["config"])
        host = cluster.wait_until_healthy()["nodes"][index]["host"]
        config.write_text(f'host = "{host}"\n{config.read_text()}')
        cluster.inject_fault("restart", f"monitor:{index}", graceful=True)
    wait_options = ("--wait", "--timeout", TIMEOUT_S)
    cluster.run("ok-to-stop", "rack:0", *wait_options)
    cluster.inject_fault("kill", "monitor:1")
    cluster.wait_for_status(lambda status: not status["monitors"][1]["is_reachable"]
                            and status["monitors"][0]["version"]
                            and status["groups"]["clean"] == 4, "monitor 1 is missed")

    def is_refused_for_the_quorum():
        result = cluster.run("ok-to-stop", "rack:0", expected_code=None)
        assert result.returncode != 0
        return (result.returncode == EXIT_CONDITION_FAILED
                and "the monitors would lose their quorum" in result.stderr)

    wait_until(is_refused_for_the_quorum, "ok-to-stop names the monitors' quorum")
    for rack in (1, 3):
        cluster.run("ok-to-stop", f"rack:{rack}", *wait_options)
    cluster.inject_fault("restart", "monitor:1")
    cluster.run("ok-to-stop", "rack:0", *wait_options)


def test_status_shows_no_finished_conversion_before_the_groups_report(start_cluster):
    cluster = start_cluster(nodes=4, racks=4, monitors=1, groups=1, gateways=0)
    cluster.run("bucket", "create", "photos")
    cluster.put("photos/key", bytes(1 << 20))
    cluster.run("settings", "set", "erasure_code=2+2", "erasure_min_age_ms=0")
    cluster.wait_for_status(lambda status: status.get("erasure", {}).get("coded_count") == 1,
                            "the body is coded")
    members = cluster.run_json("locate", "photos/key")["members"]
    for node_id in members[:2]:
        cluster.inject_fault("kill", f"node:{node_id}")
    cluster.run("settings", "set", "erasure_code=replicas")
    cluster.inject_fault("restart", "monitor:0", graceful=True)

    def does_monitor_lead():
        cluster.run("monitor", "lost", expected_code=None)
        return cluster.run("bucket", "list", expected_code=None).returncode == 0

    wait_until(does_monitor_lead, "the monitor leads")
    cluster.wait_for_status(lambda status: status.get("erasure"), "the status has the code")
    text = cluster.run("status").stdout.decode()
    assert "1 groups have not reported their bodies" in text and "0 B coded" not in text
