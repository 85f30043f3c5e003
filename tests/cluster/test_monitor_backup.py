"""`picket monitor backup` destroys nothing, and `picket monitor rebuild` loads what it wrote."""

import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import EXIT_UNAVAILABLE, EXIT_USAGE, PICKET, SHORT_TIMEOUT, TIMEOUT_S, run_picket
from test_losses import repeat_until_accepted
from test_monitors import bootstrap_empty_monitors


def test_empty_monitors_replace_no_backup_and_deny_no_bucket(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, gateways=0, groups=4)
    cluster.run("bucket", "create", "photos")
    backup = tmp_path / "backup"
    cluster.run("monitor", "backup", backup)
    expected = backup.read_bytes()
    bootstrap_empty_monitors(cluster)
    cluster.wait_for_status(lambda status: "monitor_leader" in status, "the empty monitors lead")
    for command in (("monitor", "backup", backup), ("access-key", "list"), ("settings", "list"),
                    ("bucket", "list"), ("stat", "photos/key")):
        cluster.run(*command, *SHORT_TIMEOUT, expected_code=EXIT_UNAVAILABLE)
    assert backup.read_bytes() == expected
    (tmp_path / "empty").touch()
    cluster.run("monitor", "rebuild", "--backup", tmp_path / "empty", expected_code=EXIT_USAGE)
    cluster.run("monitor", "rebuild", "--backup", backup)


def test_drain_waits_through_a_rebuild(start_cluster):
    cluster = start_cluster(nodes=4, gateways=0, groups=8)
    cluster.wait_until_clean()
    cluster.run("recovery", "pause")
    with subprocess.Popen([PICKET, "node", "drain", "node:0", "--wait",
                           "--config", cluster.config]) as drain:
        try:
            cluster.wait_for_status(lambda status: not status["nodes"][0]["in"], "node 0 is out")
            bootstrap_empty_monitors(cluster)
            cluster.wait_for_status(lambda status: "monitor_leader" in status, "a monitor leads")
            with pytest.raises(subprocess.TimeoutExpired):
                drain.wait(3)
            cluster.run("monitor", "rebuild")
            cluster.run("node", "out", "node:0")  # The nodes may have missed the drain's map.
            cluster.run("recovery", "resume")
            assert drain.wait(TIMEOUT_S) == 0
        finally:
            drain.kill()
    assert cluster.run_json("status")["nodes"][0]["replica_count"] == 0


def test_backup_replaces_no_link_or_special_file(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, monitors=1, gateways=0, groups=1)
    link, pipe = tmp_path / "link", tmp_path / "pipe"
    link.symlink_to(tmp_path / "target")
    os.mkfifo(pipe)
    for path in (link, pipe):
        result = cluster.run("monitor", "backup", path, expected_code=EXIT_USAGE)
        assert "name a regular file" in result.stderr
    assert link.is_symlink() and pipe.is_fifo()


def test_rebuild_loads_a_backup_that_exceeds_a_frame(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, gateways=0, groups=4)
    key_count = 540
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(
            lambda _: cluster.run("access-key", "create", *(
                f"--get=photos/{index}{'p' * 1000}" for index in range(31))), range(key_count)))
    backup = tmp_path / "backup"
    cluster.run("monitor", "backup", backup)
    assert backup.stat().st_size > 16 << 20
    bootstrap_empty_monitors(cluster)
    cluster.run("monitor", "rebuild", "--backup", backup)
    assert len(cluster.run_json("access-key", "list")["access_keys"]) >= key_count


def test_read_copy_denies_no_loss_after_a_rebuild(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, gateways=0, groups=1)
    cluster.run("bucket", "create", "photos")
    cluster.wait_until_clean()
    cluster.run("monitor", "backup", tmp_path / "backup")
    cluster.inject_fault("kill", "node:2")
    cluster.wait_until_down(2)
    for index in range(3):
        cluster.put(f"photos/{index}", b"lost")
    cluster.inject_fault("kill", "node:0")
    cluster.inject_fault("wipe_disk", "node:1")
    cluster.inject_fault("restart", "node:2")
    repeat_until_accepted(cluster, "accept-loss", 0, "--confirm-data-loss")
    cluster.inject_fault("restart", "node:1")
    repeat_until_accepted(cluster, "put", "photos/later", tmp_path / "backup")
    cluster.inject_fault("kill", "all")
    bootstrap_empty_monitors(cluster)
    for node in range(3):
        cluster.inject_fault("restart", f"node:{node}")
    cluster.run("monitor", "rebuild", "--backup", tmp_path / "backup")
    cluster.wait_until_active()
    cluster.inject_fault("kill", "node:0", graceful=True)
    listing = cluster.run_json("read-copy", cluster.get_process("node", 0)["data_dir"], 0)
    assert [item["lost"] for item in listing["objects"]] == [None] * 3


def test_read_copy_reports_no_loss_for_a_copy_that_lagged_at_a_rebuild(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, gateways=0, groups=1)
    cluster.run("bucket", "create", "photos")
    cluster.wait_until_clean()
    cluster.run("monitor", "backup", tmp_path / "backup")
    # Without node 1, the put cannot commit before node 2 has it.
    cluster.inject_fault("kill", "node:1", graceful=True)
    cluster.wait_until_down(1)
    cluster.put("photos/private", b"private")
    cluster.inject_fault("kill", "node:2")
    subprocess.run(["cp", "--archive", "--sparse=always",
                    cluster.get_process("node", 2)["data_dir"], tmp_path / "copy"], check=True)
    for node in (0, 1):
        cluster.inject_fault("restart", f"node:{node}")
    cluster.wait_until_active()
    cluster.run("delete", "photos/private")
    cluster.inject_fault("kill", "all")
    bootstrap_empty_monitors(cluster)
    for node in range(3):
        cluster.inject_fault("restart", f"node:{node}")
    cluster.run("monitor", "rebuild", "--backup", tmp_path / "backup")
    cluster.wait_until_active()
    listing = cluster.run_json("read-copy", tmp_path / "copy", 0)
    assert [(item["key"], item["lost"]) for item in listing["objects"]] == [("private", None)]


def test_rebuild_from_a_damaged_directory_needs_force(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, monitors=1, gateways=0, groups=1)
    for name in ("before", "damaged-record", "after"):
        cluster.run("bucket", "create", name)
    monitor = cluster.get_process("monitor", 0)
    cluster.inject_fault("kill", "monitor:0")
    shutil.copytree(monitor["data_dir"], tmp_path / "copy")
    for path in (tmp_path / "copy").glob("raft-*"):
        path.write_bytes(path.read_bytes().replace(b"damaged-record", b"DAMAGED-record"))
    cluster.inject_fault("wipe_disk", "monitor:0")
    run_picket("monitor", "bootstrap", "--config", monitor["config"])
    cluster.inject_fault("restart", "monitor:0")
    command = ("monitor", "rebuild", "--backup", tmp_path / "copy")
    result = cluster.run(*command, expected_code=None)
    assert result.returncode != 0 and "lacks every change after epoch" in result.stderr
    assert "warning: the backup's log is damaged" in cluster.run(*command, "--force").stderr
