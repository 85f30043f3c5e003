"""The monitors fail, are replaced and are rebuilt while clients are served."""

import os
import shutil
import signal
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import (EXIT_CONDITION_FAILED, EXIT_NOT_FOUND, EXIT_UNAVAILABLE, EXIT_USAGE,
                     SHORT_TIMEOUT, find_free_ports, run_picket, wait_until)

pytestmark = pytest.mark.fault

MONITORS = ["monitor:0", "monitor:1", "monitor:2"]


def bootstrap_empty_monitors(cluster):
    for index, monitor in enumerate(MONITORS):
        cluster.inject_fault("wipe_disk", monitor)
        run_picket("monitor", "bootstrap", "--config",
                   cluster.get_process("monitor", index)["config"])
    for monitor in MONITORS:
        cluster.inject_fault("restart", monitor)


def put_objects(cluster, count):
    cluster.run("bucket", "create", "photos")
    bodies = {f"photos/{index}": b"body %d" % index for index in range(count)}
    for path, body in bodies.items():
        cluster.put(path, body)
    return bodies


def test_clients_are_served_without_a_quorum(cluster):
    load = cluster.start_load()
    for monitor in MONITORS:
        cluster.inject_fault("pause", monitor)
    cluster.run("status", *SHORT_TIMEOUT, expected_code=EXIT_UNAVAILABLE)
    load.wait_for_writes(300)
    for monitor in MONITORS:
        cluster.inject_fault("resume", monitor)
    assert load.finish()["error_count"] == 0


def test_every_monitor_is_wiped_in_turn(cluster):
    load = cluster.start_load()
    for index, monitor in enumerate(MONITORS):
        epoch = cluster.get_status()["epoch"]
        cluster.inject_fault("wipe_disk", monitor)
        cluster.inject_fault("restart", monitor)
        cluster.run("bucket", "create", f"bucket-{index}")
        assert cluster.wait_until_healthy()["epoch"] > epoch
    assert len(cluster.run_json("bucket", "list")["buckets"]) == 4
    load.finish()


def test_rolled_back_monitor_forms_no_quorum_that_forgets_a_change(cluster, tmp_path):
    data_dir = cluster.get_process("monitor", 1)["data_dir"]
    cluster.inject_fault("kill", "monitor:1")
    shutil.copytree(data_dir, tmp_path / "image")
    cluster.inject_fault("restart", "monitor:1")
    cluster.run("bucket", "create", "early")
    cluster.wait_until_healthy()

    cluster.inject_fault("kill", "monitor:2")
    cluster.run("bucket", "create", "late")
    cluster.inject_fault("pause", "monitor:0")
    cluster.inject_fault("kill", "monitor:1")
    shutil.rmtree(data_dir)
    shutil.copytree(tmp_path / "image", data_dir)
    cluster.inject_fault("restart", "monitor:1")
    cluster.inject_fault("restart", "monitor:2")
    cluster.run("bucket", "create", "refused", "--set", "client_request_timeout_ms=5000",
                expected_code=EXIT_UNAVAILABLE)

    cluster.inject_fault("resume", "monitor:0")
    cluster.wait_until_healthy()
    cluster.run("bucket", "list", "late")


def test_operator_ends_the_wait_for_one_of_three_monitors(cluster):
    cluster.run("bucket", "create", "photos")
    for monitor in MONITORS:
        cluster.inject_fault("kill", monitor, power_loss=True)
    for monitor in MONITORS[:2]:
        cluster.inject_fault("restart", monitor)
    wait_until(lambda: "`picket monitor lost 2`" in cluster.run(
        "status", *SHORT_TIMEOUT, expected_code=EXIT_UNAVAILABLE).stderr, "the command is named")
    cluster.run("monitor", "lost", 1, expected_code=EXIT_CONDITION_FAILED)
    cluster.run("monitor", "lost", 2)
    cluster.run("bucket", "list", "photos")
    assert "monitor 2 does not answer" in cluster.get_status()["problems"]


def test_four_of_five_monitors_resume_after_a_power_loss(start_cluster):
    cluster = start_cluster(monitors=5, nodes=3, gateways=0)
    cluster.run("bucket", "create", "photos")
    for index in range(5):
        cluster.inject_fault("kill", f"monitor:{index}", power_loss=True)
    for index in range(4):
        cluster.inject_fault("restart", f"monitor:{index}")
    cluster.run("bucket", "create", "videos")
    assert len(cluster.run_json("bucket", "list")["buckets"]) == 2


def test_monitor_of_an_earlier_installation_serves_nothing(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, gateways=0)
    for index in range(15):
        cluster.run("bucket", "create", f"earlier-{index}")
    cluster.stop()
    data_dir = cluster.get_process("monitor", 2)["data_dir"]
    shutil.copytree(data_dir, tmp_path / "earlier")
    for index in range(3):
        cluster.inject_fault("wipe_disk", f"node:{index}")
    bootstrap_empty_monitors(cluster)
    cluster.start(nodes=3, gateways=0)
    bodies = put_objects(cluster, 20)

    cluster.inject_fault("wipe_disk", "monitor:2")
    shutil.copytree(tmp_path / "earlier", data_dir, dirs_exist_ok=True)
    cluster.inject_fault("restart", "monitor:2")
    assert {path: cluster.get(path) for path in bodies} == bodies
    status = cluster.wait_for_status(
        lambda status: "another installation" in str(status["problems"]), "the monitor is named")
    assert status["health"] == "warning"


def test_monitor_stops_when_its_data_directory_is_removed(cluster):
    process = cluster.get_process("monitor", 1)
    shutil.rmtree(process["data_dir"])
    cluster.wait_for_status(lambda status: "monitor 1 does not answer" in status["problems"],
                            "the monitor has stopped")
    assert process["data_dir"] in Path(process["log"]).read_text().splitlines()[-1]
    cluster.inject_fault("restart", "monitor:1")
    cluster.wait_until_healthy()


def test_monitor_is_replaced_by_one_at_another_address(cluster):
    load = cluster.start_load()
    cluster.start(monitors=4)
    cluster.run("monitor", "remove", 0)
    cluster.inject_fault("remove", "monitor:0")
    assert [monitor["id"] for monitor in cluster.wait_until_healthy()["monitors"]] == [1, 2, 3]

    # The quorum now needs the new monitor, which the running nodes were not configured with.
    cluster.inject_fault("kill", "monitor:1")
    cluster.inject_fault("kill", "node:0")
    cluster.wait_until_down(0)
    cluster.wait_until_active()
    load.wait_for_writes()
    cluster.inject_fault("restart", "node:0")
    load.finish()


def test_reclaimer_starts_after_every_monitor_was_replaced(start_cluster):
    cluster = start_cluster(nodes=3, monitors=1, groups=1, gateways=0,
                            settings={"client_reclaim_interval_ms": 200})
    cluster.start(monitors=2)
    cluster.run("monitor", "remove", 0)
    cluster.wait_until_clean()
    cluster.inject_fault("remove", "monitor:0")
    cluster.run("bucket", "create", "videos")
    cluster.put("videos/a", bytes(1000), "--set", "client_chunk_bytes=100")
    cluster.run("delete", "videos/a")
    wait_until(lambda: cluster.run_json("bucket", "usage", "videos")["body_bytes"] == 0,
               "the chunks are reclaimed")


def test_running_nodes_reload_the_address_of_a_rebuilt_monitor(start_cluster):
    cluster = start_cluster(nodes=3, monitors=1, groups=1, gateways=0)
    bodies = put_objects(cluster, 1)
    monitor = cluster.get_process("monitor", 0)
    cluster.inject_fault("wipe_disk", "monitor:0")
    old_address = tomllib.loads(Path(monitor["config"]).read_text())["listen_address"]
    new_address = f"{old_address.partition(':')[0]}:{find_free_ports(1)}"
    for path in cluster.directory.glob("**/*.toml"):
        path.write_text(path.read_text().replace(old_address, new_address))
    run_picket("monitor", "bootstrap", "--config", monitor["config"])
    cluster.inject_fault("restart", "monitor:0")
    for node in range(3):
        os.kill(cluster.get_process("node", node)["pid"], signal.SIGHUP)
    cluster.run("monitor", "rebuild")
    cluster.wait_until_clean()
    assert {path: cluster.get(path) for path in bodies} == bodies


def test_running_nodes_reload_the_monitor_with_which_they_started(start_cluster):
    cluster = start_cluster(nodes=3, monitors=1, groups=1, gateways=0)
    bodies = put_objects(cluster, 1)
    original_texts = {path: path.read_text() for path in cluster.directory.glob("**/*.toml")}
    cluster.start(monitors=2)
    cluster.run("monitor", "remove", 0)
    cluster.inject_fault("wipe_disk", "monitor:0")
    cluster.wait_until_clean()
    time.sleep(6)  # Each node pings the leader within 5 s, and then drops the removed monitor.
    cluster.inject_fault("kill", "monitor:1")
    for path, text in original_texts.items():
        path.write_text(text)
    run_picket("monitor", "bootstrap", "--config", cluster.get_process("monitor", 0)["config"])
    cluster.inject_fault("restart", "monitor:0")
    for node in range(3):
        os.kill(cluster.get_process("node", node)["pid"], signal.SIGHUP)
    cluster.run("monitor", "rebuild")
    cluster.wait_until_clean()
    assert {path: cluster.get(path) for path in bodies} == bodies


@pytest.mark.parametrize("has_backup", [True, False])
def test_monitors_are_rebuilt_after_every_one_is_wiped(cluster, tmp_path, has_backup):
    backup = tmp_path / "monitors.backup"
    access_key = cluster.run_json("access-key", "create", "--read", "*")["access_key"]
    cluster.run("monitor", "backup", backup)
    assert backup.stat().st_mode & 0o077 == 0

    # The backup lacks these buckets and this change of primaries.
    bodies = put_objects(cluster, 40)
    load = cluster.start_load()
    cluster.inject_fault("restart", "node:0")
    load.wait_for_writes()
    epoch = cluster.wait_until_clean()["epoch"]

    for monitor in MONITORS:
        cluster.inject_fault("wipe_disk", monitor)
    for monitor in MONITORS:
        cluster.inject_fault("restart", monitor)
    cluster.run("bucket", "create", "refused", *SHORT_TIMEOUT, expected_code=EXIT_UNAVAILABLE)
    bootstrap_empty_monitors(cluster)
    options = ["--backup", backup] if has_backup else []
    cluster.run("monitor", "rebuild", *options)

    assert cluster.wait_until_clean()["epoch"] > epoch
    for path, body in bodies.items():
        assert cluster.get(path) == body
    assert (access_key in cluster.run("access-key", "list").stdout.decode()) == has_backup
    cluster.inject_fault("restart", "node:1")
    load.finish()


def wait_for_state_writes(cluster, node_count):
    for node in range(node_count):
        cluster.wait_for_state_write(node)


def test_rebuild_from_restarted_nodes_passes_the_epochs_of_earlier_rebuilds(start_cluster,
                                                                            tmp_path):
    cluster = start_cluster(nodes=3, gateways=0, groups=1)
    cluster.run("monitor", "backup", tmp_path / "backup")
    epochs = []
    for is_restart in (False, False, True):
        if is_restart:
            wait_for_state_writes(cluster, 3)
            cluster.inject_fault("kill", "all")
        bootstrap_empty_monitors(cluster)
        for node in range(3 if is_restart else 0):
            cluster.inject_fault("restart", f"node:{node}")
        cluster.run("monitor", "rebuild", "--backup", tmp_path / "backup")
        cluster.wait_until_clean()
        epochs.append(cluster.get_status()["epoch"])
    assert epochs[2] > epochs[1] + 2**31


def test_only_monitor_does_not_lead_with_an_old_disk_after_every_node_restarts(start_cluster,
                                                                               tmp_path):
    cluster = start_cluster(nodes=3, monitors=1, gateways=0, groups=1)
    monitor = cluster.get_process("monitor", 0)
    cluster.run("bucket", "create", "old")
    cluster.inject_fault("kill", "monitor:0", graceful=True)
    shutil.copytree(monitor["data_dir"], tmp_path / "old")
    cluster.inject_fault("restart", "monitor:0")
    cluster.run("bucket", "create", "new")
    cluster.put("new/key", b"acknowledged")
    cluster.inject_fault("kill", "all", power_loss=True)
    shutil.rmtree(monitor["data_dir"])
    shutil.copytree(tmp_path / "old", monitor["data_dir"])
    for target in ("node:0", "node:1", "node:2", "monitor:0"):
        cluster.inject_fault("restart", target)
    wait_until(lambda: "has seen the map of epoch" in cluster.run(
        "status", *SHORT_TIMEOUT, expected_code=EXIT_UNAVAILABLE).stderr, "the monitor refuses")

    # Restarted nodes allow no rebuild without a backup. The old monitor never leads.
    cluster.inject_fault("wipe_disk", "monitor:0")
    run_picket("monitor", "bootstrap", "--config", monitor["config"])
    cluster.inject_fault("restart", "monitor:0")
    (tmp_path / "empty").mkdir()
    result = cluster.run("monitor", "rebuild", "--backup", tmp_path / "empty",
                         expected_code=EXIT_USAGE)
    assert "holds no monitor's state" in result.stderr
    cluster.run("monitor", "rebuild", "--backup", tmp_path / "old")
    cluster.run("monitor", "restore-bucket", "new")
    assert [bucket["name"] for bucket in cluster.run_json("bucket", "list")["buckets"]] == [
        "new", "old"]
    assert cluster.get("new/key") == b"acknowledged"
    cluster.wait_until_clean()


def test_buckets_are_created_in_parallel_after_a_rebuild(start_cluster):
    cluster = start_cluster(nodes=3, gateways=0, groups=8)
    bootstrap_empty_monitors(cluster)
    cluster.run("monitor", "rebuild")
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda index: cluster.run("bucket", "create", f"new-{index}"), range(48)))
    assert len(cluster.run_json("bucket", "list")["buckets"]) == 48
    assert "skipped a command" not in Path(cluster.get_process("monitor", 0)["log"]).read_text()


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_rebuild_finds_buckets_created_after_the_backup(start_cluster, tmp_path, has_checkpoint):
    """With a checkpoint the objects are in the nodes' indexes, and otherwise in their logs."""
    cluster = start_cluster(nodes=3, gateways=0, groups=8)
    cluster.run("monitor", "backup", tmp_path / "backup")
    bodies = put_objects(cluster, 20) | {"videos/only": b"video"}
    cluster.run("bucket", "create", "videos")
    cluster.put("videos/only", b"video")
    if has_checkpoint:
        cluster.inject_fault("restart", "all", graceful=True)
        cluster.wait_until_clean()
    cluster.inject_fault("kill", "all", power_loss=True)
    bootstrap_empty_monitors(cluster)
    for node in range(3):
        cluster.inject_fault("restart", f"node:{node}")
    assert b"2 buckets were found" in cluster.run(
        "monitor", "rebuild", "--backup", tmp_path / "backup").stdout
    cluster.wait_until_clean()
    assert "`picket monitor restore-bucket NAME`" in " ".join(cluster.get_status()["problems"])
    names = [bucket["name"] for bucket in cluster.run_json("bucket", "list")["buckets"]]
    assert cluster.get(f"{names[1]}/only") == b"video"

    for command in (("get", "videos/only", "-"), ("bucket", "create", "videos"),
                    ("bucket", "delete", "videos"), ("bucket", "list", "videos"),
                    ("purge", "videos/only")):
        result = cluster.run(*command, expected_code=EXIT_UNAVAILABLE)
        assert "`picket monitor restore-bucket videos`" in result.stderr
    cluster.run("get", "other/only", "-", expected_code=EXIT_NOT_FOUND)
    cluster.run("monitor", "restore-bucket", "other", expected_code=EXIT_NOT_FOUND)
    for name in ("videos", "photos"):
        cluster.run("monitor", "restore-bucket", name)
    assert {path: cluster.get(path) for path in bodies} == bodies
    cluster.run("access-key", "confirm", cluster.read_record()["s3"]["access_key"])
    cluster.run("check-chunks")
    cluster.wait_until_healthy()


def grow_after_backup(start_cluster, backup):
    """Nodes 3 to 5 join after `backup`. The monitors are lost, and only nodes 0 to 2 restart."""
    cluster = start_cluster(nodes=3, gateways=0)
    bodies = put_objects(cluster, 60)
    cluster.run("monitor", "backup", backup)
    cluster.start(nodes=6, gateways=0)
    cluster.wait_for_status(
        lambda status: status["health"] == "ok" and len(status["nodes"]) == 6
        and sum(node["replica_count"] for node in status["nodes"]) == 3 * 32, "the groups moved")
    for path in bodies:
        bodies[path] += b" replaced"
        cluster.put(path, bodies[path])
    cluster.inject_fault("kill", "all", power_loss=True)
    bootstrap_empty_monitors(cluster)
    for node in range(3):
        cluster.inject_fault("restart", f"node:{node}")
    return cluster, bodies


def test_rebuild_waits_for_nodes_that_joined_after_the_backup(start_cluster, tmp_path):
    backup = tmp_path / "monitors.backup"
    cluster, bodies = grow_after_backup(start_cluster, backup)
    wait_until(lambda: "have not supplied their state yet (3, 4, 5)" in cluster.run(
        "monitor", "rebuild", "--backup", backup, "--timeout", 1,
        expected_code=EXIT_CONDITION_FAILED).stderr, "the rebuild names the cause")
    for node in range(3, 6):
        cluster.inject_fault("restart", f"node:{node}")
    cluster.run("monitor", "rebuild", "--backup", backup)
    cluster.wait_until_clean()
    assert {path: cluster.get(path) for path in bodies} == bodies


def test_forced_rebuild_erases_nothing_on_nodes_that_start_later(start_cluster, tmp_path):
    backup = tmp_path / "monitors.backup"
    cluster, bodies = grow_after_backup(start_cluster, backup)
    cluster.run("monitor", "rebuild", "--backup", backup, "--force", "--timeout", 5)
    for node in range(3, 6):
        cluster.inject_fault("restart", f"node:{node}")

    def accept_losses():
        cluster.run("accept-loss", "--all", "--confirm-data-loss", expected_code=None)
        groups = cluster.get_status()["groups"]
        return groups["active"] == groups["total"]

    cluster.wait_for_status(lambda status: sum(node["up"] for node in status["nodes"]) == 6,
                            "every node is up")
    wait_until(accept_losses, "every group is active")
    assert {path: cluster.get(path) for path in bodies} == bodies


def test_failover_proceeds_while_the_leader_has_a_hung_disk(cluster):
    load = cluster.start_load()
    cluster.inject_fault("slow_disk", "monitor:leader", fsync_delay_ms=3_600_000)
    cluster.inject_fault("kill", "node:0")
    cluster.wait_until_down(0)
    cluster.wait_until_active()
    load.wait_for_writes()
    cluster.inject_fault("restart", "node:0")
    load.finish()
    cluster.inject_fault("kill", "all")


def test_removal_that_outlives_its_leader_is_not_reported_as_unknown_monitor(start_cluster):
    cluster = start_cluster(nodes=3, groups=1, monitors=5, gateways=0)
    leader = cluster.get_status()["monitor_leader"]
    removal = ("monitor", "remove", (leader + 1) % 5)
    for index in range(5):
        cluster.inject_fault("slow_disk", f"monitor:{index}", fsync_delay_ms=300)
    time.sleep(1)
    with ThreadPoolExecutor() as executor:
        result = executor.submit(cluster.run, *removal, expected_code=None)
        # The followers have the change, and are syncing it. Any other moment must pass too.
        time.sleep(0.15)
        cluster.inject_fault("restart", f"monitor:{leader}")
        assert result.result().returncode in (0, EXIT_UNAVAILABLE), result.result().stderr
    if result.result().returncode == 0:
        cluster.run(*removal, expected_code=EXIT_NOT_FOUND)


def test_local_up_adds_a_monitor_while_another_change_is_uncommitted(start_cluster):
    cluster = start_cluster(nodes=3, groups=1, monitors=1, gateways=0)
    address = cluster.get_status()["monitors"][0]["address"]
    cluster.inject_fault("slow_disk", "monitor:0", fsync_delay_ms=100)
    deadline = time.monotonic() + 3

    def repeat_change():
        while time.monotonic() < deadline:
            cluster.run("monitor", "add", 0, address, expected_code=None)

    with ThreadPoolExecutor(8) as executor:
        changes = [executor.submit(repeat_change) for _ in range(8)]
        time.sleep(1)
        cluster.start(monitors=2)
        for change in changes:
            change.result()
    assert len(cluster.get_status()["monitors"]) == 2
