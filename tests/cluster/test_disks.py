"""Empty, old, damaged, full, failing and slow disks."""

import os
import shutil
from pathlib import Path

import pytest

from harness import EXIT_FAILED, EXIT_UNAVAILABLE, wait_until

pytestmark = pytest.mark.fault


def get_data_dir(cluster, role, server_id):
    return Path(cluster.get_process(role, server_id)["data_dir"])


def corrupt_bytes(data_dir, pattern):
    """Inverts one byte of each occurrence of `pattern`, and returns their number."""
    count = 0
    for path in filter(Path.is_file, data_dir.iterdir()):
        with path.open("r+b") as file:
            content = file.read()
            offset = content.find(pattern)
            while offset >= 0:
                os.pwrite(file.fileno(), bytes([content[offset] ^ 0xFF]), offset)
                count += 1
                offset = content.find(pattern, offset + 1)
            os.fsync(file.fileno())
    return count


def test_every_rack_is_wiped_in_turn(cluster):
    load = cluster.start_load()
    for rack in range(3):
        cluster.inject_fault("wipe_disk", f"rack:{rack}")
        cluster.inject_fault("restart", f"rack:{rack}")
        cluster.wait_for_status(
            lambda status: all(node["incarnation"] > 1 for node in status["nodes"]
                               if node["rack"] == rack),
            f"the nodes of rack {rack} have new incarnations")
        cluster.wait_until_clean()
        load.wait_for_writes()
    load.finish()


@pytest.mark.parametrize("power_loss", [False, True])
def test_rolled_back_disk_does_not_outvote_the_only_current_copy(start_cluster, tmp_path,
                                                                 power_loss):
    cluster = start_cluster(nodes=3)
    load = cluster.start_load(read_fraction=0.5)
    data_dir = get_data_dir(cluster, "node", 1)
    cluster.inject_fault("kill", "node:1")
    shutil.copytree(data_dir, tmp_path / "image")
    cluster.inject_fault("restart", "node:1")
    load.wait_for_writes()
    cluster.wait_until_clean()

    # Only nodes 0 and 1 get these writes, and node 1 then forgets them.
    cluster.inject_fault("pause", "node:2")
    cluster.wait_until_down(2)
    cluster.wait_until_active()
    cluster.put("bench/witness", b"acknowledged")
    load.wait_for_writes()
    cluster.inject_fault("pause", "node:0")
    cluster.inject_fault("kill", "node:1", power_loss=power_loss)
    shutil.rmtree(data_dir)
    shutil.copytree(tmp_path / "image", data_dir)
    cluster.inject_fault("restart", "node:1")
    cluster.inject_fault("resume", "node:2")
    cluster.wait_for_status(
        lambda status: [node["up"] for node in status["nodes"]] == [False, True, True],
        "only the two stale nodes are up")
    cluster.run("get", "bench/witness", "-", "--set", "client_request_timeout_ms=3000",
                expected_code=EXIT_UNAVAILABLE)

    cluster.inject_fault("resume", "node:0")
    load.finish()
    assert cluster.get("bench/witness") == b"acknowledged"


def test_scrub_repairs_corrupt_bodies(start_cluster):
    cluster = start_cluster(nodes=3)
    cluster.run("bucket", "create", "photos")
    marker = b"a body that the test will damage"
    bodies = {f"photos/{index}": marker + os.urandom(3000) for index in range(10)}
    for path, body in bodies.items():
        cluster.put(path, body)
    assert cluster.scrub()["mismatch_count"] == 0
    assert corrupt_bytes(get_data_dir(cluster, "node", 0), marker) == len(bodies)

    result = cluster.scrub()
    assert result["object_count"] == len(bodies)
    assert result["mismatch_count"] == result["repaired_count"] == len(bodies)
    assert cluster.scrub()["mismatch_count"] == 0
    for path, body in bodies.items():
        assert cluster.get(path) == body


def test_node_restarts_from_a_damaged_log_under_load(cluster):
    load = cluster.start_load(read_fraction=0.5)
    cluster.inject_fault("kill", "node:0")
    assert corrupt_bytes(get_data_dir(cluster, "node", 0), b"load-0/object/1") > 0
    cluster.inject_fault("restart", "node:0")
    load.wait_for_writes()
    cluster.wait_until_clean()
    result = cluster.scrub()
    assert result["repaired_count"] == result["mismatch_count"]
    load.finish()


def test_failed_sync_stops_the_node(cluster):
    load = cluster.start_load(read_fraction=0.5)
    cluster.inject_fault("fail_disk", "node:2")
    cluster.wait_until_down(2)
    log = Path(cluster.get_process("node", 2)["log"])
    wait_until(lambda: "Input/output error" in log.read_text(), "the node logs the failure")
    load.wait_for_writes()
    cluster.inject_fault("restore_disk", "node:2")
    cluster.inject_fault("restart", "node:2")
    load.finish()


def test_torn_append_to_every_index_manifest_loses_nothing(start_cluster):
    cluster = start_cluster(nodes=3)
    cluster.run("bucket", "create", "photos")
    bodies = {f"photos/{index}": os.urandom(3000) for index in range(10)}
    for path, body in bodies.items():
        cluster.put(path, body)
    for node in range(3):
        cluster.inject_fault("kill", f"node:{node}", graceful=True)
    for node in range(3):
        index_directory = get_data_dir(cluster, "node", node) / "index"
        assert any(index_directory.glob("*.sst"))
        manifest = index_directory / (index_directory / "CURRENT").read_text().strip()
        content = manifest.read_bytes()
        record_bytes = 7 + int.from_bytes(content[4:6], "little")
        manifest.write_bytes(content + content[:record_bytes // 2].ljust(record_bytes, b"\0"))
        cluster.inject_fault("restart", f"node:{node}")
    cluster.wait_until_active()
    for path, body in bodies.items():
        assert cluster.get(path) == body


@pytest.mark.parametrize("role, subdirectory", [("node", ""), ("node", "index"), ("monitor", "")])
def test_idle_server_stops_when_its_directory_is_removed(start_cluster, role, subdirectory):
    cluster = start_cluster(nodes=3)
    cluster.run("bucket", "create", "photos")
    cluster.put("photos/a", b"photo")
    shutil.rmtree(get_data_dir(cluster, role, 0) / subdirectory)
    log = Path(cluster.get_process(role, 0)["log"])
    wait_until(lambda: "removed, unmounted or replaced" in log.read_text(),
               f"{role} 0 logs the cause")
    if role == "node":
        cluster.inject_fault("kill", "node:1")
        assert cluster.put("photos/b", b"photo", "--set", "client_request_timeout_ms=2000",
                           expected_code=None).returncode != 0


def test_full_disks_refuse_puts_but_restart_read_and_delete(start_cluster):
    mebibyte = 1 << 20
    cluster = start_cluster(nodes=3, settings={
        "store_capacity_bytes": 64 * mebibyte, "store_reserve_bytes": 24 * mebibyte,
        "store_min_segment_bytes": 2 * mebibyte, "store_max_segment_bytes": 2 * mebibyte})
    cluster.run("bucket", "create", "photos")
    body = os.urandom(mebibyte // 2)
    stored_paths = []
    while True:
        path = f"photos/{len(stored_paths)}"
        result = cluster.put(path, body, expected_code=None)
        if result.returncode != 0:
            break
        stored_paths.append(path)
        assert len(stored_paths) * len(body) <= 64 * mebibyte
    assert result.returncode == EXIT_FAILED and "are full" in result.stderr, result.stderr
    assert len(stored_paths) > 20

    cluster.inject_fault("restart", "all")
    cluster.wait_until_active()
    for path in stored_paths:
        assert cluster.get(path) == body
        cluster.run("delete", path)
    wait_until(lambda: cluster.put("photos/new", body, expected_code=None).returncode == 0,
               "puts succeed again")


def test_slow_disk_is_demoted_and_restored(start_cluster):
    cluster = start_cluster(settings={"flap_backoff_ms": 500})
    load = cluster.start_load()
    cluster.inject_fault("slow_disk", "node:1", fsync_delay_ms=1000, read_delay_ms=1000)
    cluster.wait_for_status(
        lambda status: status["nodes"][1]["slow"] and status["nodes"][1]["primary_count"] == 0,
        "node 1 is demoted")
    assert "slow" in cluster.run("events").stdout.decode()
    load.wait_for_writes()
    cluster.inject_fault("restore_disk", "node:1")
    cluster.wait_for_status(lambda status: not status["nodes"][1]["slow"], "node 1 is restored")
    load.finish()
