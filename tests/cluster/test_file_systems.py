"""Real file systems fill up under running servers, or fail some reads."""

import contextlib
import os
import shutil
import signal
import subprocess
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from file_systems import MEBIBYTE, allocate_all_space, move_node
from harness import EXIT_FAILED, PICKET, TIMEOUT_S, wait_until
from known_issues import check_promise, mark_known_issue

PHOTO_BYTES = 1_200_000


def fill_file_system(directory):
    for block_size in ("1M", "4k"):
        subprocess.run(["dd", "if=/dev/zero", f"of={directory}/{block_size}", f"bs={block_size}",
                        "conv=fsync"], capture_output=True)


def allocate_all_inodes(directory):
    with contextlib.suppress(OSError):
        while True:
            (directory / str(uuid.uuid4())).touch()


@contextlib.contextmanager
def keep_allocating(allocate, directory):
    """Repeats `allocate(directory)`, as a runaway program does, and frees everything at the end."""
    is_stopped = threading.Event()

    def allocate_until_stopped():
        while not is_stopped.wait(0.002):
            allocate(directory)

    directory.mkdir()
    allocate(directory)
    thread = threading.Thread(target=allocate_until_stopped)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()
        shutil.rmtree(directory)


def put_photos(cluster, prefix, count):
    """Returns the paths of the puts that were acknowledged."""
    body = os.urandom(PHOTO_BYTES)
    paths = [f"{prefix}{index}" for index in range(count)]
    with ThreadPoolExecutor(4) as executor:
        results = executor.map(lambda path: cluster.put(path, body, expected_code=None), paths)
        return [path for path, result in zip(paths, results) if result.returncode == 0]


def delete_all_objects(cluster, buckets):
    paths = [f"{bucket}/{key}" for bucket in buckets
             for key in cluster.run("list", bucket).stdout.decode().split()]
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda path: cluster.run("delete", path), paths))
    cluster.wait_for_status(
        lambda status: all(node["up"] and node["disk"]["object_count"] == 0
                           for node in status["nodes"]), "every node is up and holds no object")
    for bucket in buckets:
        assert cluster.run("list", bucket).stdout == b""


def rejoin_node(cluster, wrapper_command, arguments):
    """Restarts node 0 with another command line. Returns its log once every group is clean."""
    cluster.inject_fault("kill", "node:0")
    cluster.wait_until_down(0)
    command = [PICKET, "node", "--config", cluster.get_process("node", 0)["config"], *arguments]
    with subprocess.Popen(wrapper_command + command, stderr=subprocess.PIPE, text=True) as node:
        try:
            cluster.wait_for_status(
                lambda status: status["nodes"][0]["up"] or node.poll() is not None, "node 0 is up")
            assert node.poll() is None, node.stderr.read()
            cluster.wait_until_clean()
        finally:
            node.kill()
        return node.stderr.read()


def test_reserved_blocks_do_not_count_as_used(mount_file_system, start_cluster, tmp_path):
    directory = mount_file_system("ext4", 1024, ["-m", "50"]) / "data"
    directory.mkdir()
    (tmp_path / "cluster-0").mkdir()
    (tmp_path / "cluster-0/data").symlink_to(directory)
    cluster = start_cluster(nodes=3, monitors=1, gateways=0, settings={
        "store_reserve_bytes": 8 * MEBIBYTE, "store_min_segment_bytes": 2 * MEBIBYTE,
        "store_max_segment_bytes": 2 * MEBIBYTE})
    usage = shutil.disk_usage(directory)
    capacity_bytes = usage.used + usage.free
    assert capacity_bytes < 0.6 * usage.total
    with open(directory / "filler", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, usage.free - round(0.17 * capacity_bytes))

    status = cluster.wait_for_status(
        lambda status: all(0 < node["disk"]["free_bytes"] < 0.2 * capacity_bytes
                           for node in status["nodes"]), "every node has noticed the file")
    assert status["nodes"][0]["disk"]["capacity_bytes"] == capacity_bytes
    cluster.wait_until_healthy()


def test_full_btrfs_stops_no_server(mount_file_system, start_cluster, tmp_path):
    btrfs_directory = mount_file_system("btrfs", 1024)
    (tmp_path / "cluster-0").mkdir()
    (tmp_path / "cluster-0/data").symlink_to(btrfs_directory)
    cluster = start_cluster(nodes=3, monitors=1, gateways=0, settings={
        "store_reserve_bytes": 24 * MEBIBYTE, "store_min_segment_bytes": 2 * MEBIBYTE,
        "store_max_segment_bytes": 2 * MEBIBYTE})
    cluster.run("bucket", "create", "photos")
    body = os.urandom(MEBIBYTE // 2)
    for index in range(10):
        cluster.put(f"photos/{index}", body)

    fill_file_system(btrfs_directory)
    wait_until(lambda: "are full" in cluster.put("photos/new", body, expected_code=None).stderr,
               "puts are refused")
    for index in range(10):
        assert cluster.get(f"photos/{index}") == body
        cluster.run("delete", f"photos/{index}")
    assert [node["up"] for node in cluster.get_status()["nodes"]] == [True] * 3

    (btrfs_directory / "1M").unlink()
    wait_until(lambda: cluster.put("photos/new", body, expected_code=None).returncode == 0,
               "puts succeed again")


def test_deletes_work_after_every_disk_fills_during_uploads(mount_file_system, start_cluster):
    cluster = start_cluster(nodes=3, gateways=0)
    directories = [move_node(cluster, node, mount_file_system("xfs", 900)) for node in range(3)]
    cluster.run("bucket", "create", "photos")
    assert len(put_photos(cluster, "photos/", 32)) == 32
    with subprocess.Popen([PICKET, "bench", "--config", cluster.config, "--phase", "preload",
                           "--objects", "500", "--size", str(4 * MEBIBYTE), "--concurrency", "32"]):
        wait_until(lambda: sum(file.stat().st_size for file in directories[0].glob("*-*-*-*"))
                   > 130 * MEBIBYTE, "the uploads have begun")
        with ThreadPoolExecutor(3) as executor:
            list(executor.map(allocate_all_space, directories))
    delete_all_objects(cluster, ["photos", "bench"])


@pytest.mark.parametrize("allocate", [allocate_all_space, allocate_all_inodes])
def test_index_works_while_a_program_keeps_the_disks_full(mount_file_system, start_cluster,
                                                          allocate):
    cluster = start_cluster(nodes=3, monitors=1, gateways=0, groups=8,
                            settings={"store_checkpoint_entries": 1})
    root = mount_file_system("ext4", 600, ["-N", "512"])
    directories = [move_node(cluster, node, root / f"node-{node}") for node in range(3)]
    cluster.run("bucket", "create", "photos")
    keys = [f"{index:02}" for index in range(12)]
    for key in keys:
        cluster.put(f"photos/{key}", key.encode())

    def check_objects():
        assert cluster.run("list", "photos").stdout.decode().split() == keys
        assert [cluster.get(f"photos/{key}").decode() for key in keys] == keys

    def restart_nodes(graceful):
        for node in range(3):
            cluster.inject_fault("restart", f"node:{node}", graceful=graceful)
        wait_until(lambda: cluster.run("list", "photos", expected_code=None).returncode == 0,
                   "every group serves")

    def list_tables():
        return [set(directory.glob("index/*.sst")) for directory in directories]

    with keep_allocating(allocate, root / "other-program"):
        for graceful in (False, True, False):
            for _ in range(2):
                cluster.run("delete", f"photos/{keys.pop(3)}")
                check_objects()
            restart_nodes(graceful)
        check_objects()
        old_tables = list_tables()
    keys.append("new")
    wait_until(lambda: cluster.put("photos/new", b"new", expected_code=None).returncode == 0
               and all(new - old for new, old in zip(list_tables(), old_tables)),
               "puts succeed, and every index writes tables again")
    restart_nodes(graceful=False)
    check_objects()
    for node in range(3):
        log = Path(cluster.get_process("node", node)["log"]).read_text()
        assert "the index waits for space" in log
        assert "its last checkpoint" not in log and "rolled back" not in log


def test_full_learner_applies_deletes(mount_file_system, start_cluster):
    cluster = start_cluster(nodes=3, racks=3, gateways=0, groups=8)
    cluster.run("bucket", "create", "photos")
    assert len(put_photos(cluster, "photos/", 350)) == 350
    root = mount_file_system("ext4", 600)
    (cluster.directory / "data/node-3").symlink_to(root)
    cluster.start(nodes=4, gateways=0)
    cluster.run("recovery", "pause")
    cluster.run("node", "weight", "node:3", 1)
    # No move starts to a disk that is too small, so another program takes the space afterwards.
    cluster.wait_for_status(lambda status: status["groups"]["moving"] == 4, "node 3 is a learner")
    with open(root / "filler", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, 400 * MEBIBYTE)
    cluster.run("recovery", "resume")
    cluster.wait_for_status(
        lambda status: status["nodes"][3]["disk"]["live_bytes"] > 50 * MEBIBYTE
        and status["nodes"][3]["disk"]["free_bytes"] < 2 * MEBIBYTE, "node 3 is full")
    assert put_photos(cluster, "photos/new-", 400)
    delete_all_objects(cluster, ["photos"])


def test_reserves_are_allocated_without_fallocate(mount_file_system, start_cluster):
    """ext4 without extents refuses fallocate(), as NFS before 4.2 does."""
    cluster = start_cluster(nodes=3, monitors=1, gateways=0, groups=8)
    root = mount_file_system("ext4", 250, ["-O", "^extent,^64bit"])
    (cluster.directory / "data/node-3").symlink_to(root)
    cluster.start(nodes=4, gateways=0)
    cluster.wait_until_clean()
    for name in (".ballast", "index/journal-0", "index/journal-1"):
        wait_until(lambda: (root / name).stat().st_blocks * 512 >= 2 * MEBIBYTE,
                   f"{name} has 2 MiB of blocks")


def test_node_restarts_on_a_full_xfs_after_a_reflink_copy(mount_file_system, start_cluster):
    cluster = start_cluster(nodes=3, gateways=0, groups=8)
    directory = move_node(cluster, 0, mount_file_system("xfs", 400))
    cluster.run("bucket", "create", "photos")
    assert len(put_photos(cluster, "photos/", 30)) == 30
    # A put needs only two disks, and a full node cannot fetch a body that it missed.
    cluster.wait_for_status(lambda status: status["nodes"][0]["disk"]["object_count"] == 30
                            and status["nodes"][0]["disk"]["live_bytes"] >= 30 * PHOTO_BYTES,
                            "node 0 holds every photo")
    files = [*directory.glob("*-*-*-*"), directory / "store-state", directory / ".ballast"]
    (directory / "copy").mkdir()
    subprocess.run(["cp", "-a", "--reflink=always", *files, directory / "copy"], check=True)
    allocate_all_space(directory)
    for _ in range(3):
        cluster.inject_fault("restart", "node:0")
        cluster.wait_until_clean()
    delete_all_objects(cluster, ["photos"])


@mark_known_issue("overwriting a shared block needs free space")
def test_deletes_continue_on_a_full_xfs_after_a_reflink_copy(mount_file_system, start_cluster):
    cluster = start_cluster(nodes=3, monitors=1, gateways=0, groups=8)
    root = mount_file_system("xfs", 600)
    for node in range(3):
        move_node(cluster, node, root / f"node-{node}")
    cluster.run("bucket", "create", "photos")
    cluster.put("photos/a", b"photo")
    for index, file in enumerate(list(root.glob("node-*/segment-*"))):
        subprocess.run(["cp", "--reflink=always", file, root / f"copy-{index}"], check=True)
    for file in root.glob("node-*/.ballast"):  # As after 2 MiB of writes.
        os.truncate(file, 0)
    with keep_allocating(allocate_all_space, root / "other-program"):
        for index in range(200):
            result = cluster.run("delete", f"photos/{index}", expected_code=None)
            check_promise(result.returncode == 0, result.stderr)


def test_node_with_a_hung_disk_exits_after_sigterm(start_cluster):
    cluster = start_cluster(nodes=3, monitors=1, gateways=0, groups=8)
    process = cluster.get_process("node", 0)
    cluster.inject_fault("slow_disk", "node:0", fsync_delay_ms=3_600_000)
    cluster.wait_for_status(lambda status: not status["nodes"][0]["up"]
                            or status["nodes"][0]["disk"]["sync_max_us"] > 1_000_000,
                            "the disk of node 0 hangs")
    os.kill(process["pid"], signal.SIGTERM)
    wait_until(lambda: not Path(f"/proc/{process['pid']}/exe").exists(), "node 0 has exited")
    assert "the last checkpoint did not finish" in Path(process["log"]).read_text()


def test_scrub_restores_the_bodies_of_a_removed_file(start_cluster):
    cluster = start_cluster(nodes=3, monitors=1, gateways=0, groups=8)
    cluster.run("bucket", "create", "photos")
    assert len(put_photos(cluster, "photos/", 16)) == 16
    cluster.wait_for_status(
        lambda status: status["nodes"][0]["disk"]["live_bytes"] >= 16 * PHOTO_BYTES,
        "node 0 holds every photo")
    cluster.run("scrub", "--wait")
    directory = Path(cluster.get_process("node", 0)["data_dir"])
    oldest_file = min(directory.glob("extents-*"))
    body_prefix = oldest_file.read_bytes()[4096:4160]
    oldest_file.unlink()
    cluster.run("scrub", "--wait")
    assert sum(file.read_bytes().count(body_prefix) for file in directory.glob("extents-*")) >= 16


def test_node_starts_without_space_for_its_marker(mount_file_system, start_cluster):
    cluster = start_cluster(nodes=3, gateways=0)
    directory = mount_file_system("ext4", 8)
    allocate_all_space(directory)
    log = rejoin_node(cluster, [], ["--set", f"disk_marker_file={directory}/marker"])
    assert "running without a marker" in log


@pytest.mark.parametrize("failing_reads, skipped_count", [("5..25+10", 2), ("5..13", 0)])
def test_node_starts_with_unreadable_sectors_in_a_spare_segment(start_cluster, failing_reads,
                                                                skipped_count):
    """Consecutive errors include the first block. That may hold data, so the start rereads it."""
    cluster = start_cluster(nodes=3, gateways=0)
    cluster.run("bucket", "create", "photos")
    cluster.put("photos/a", b"photo")
    spare = max(Path(cluster.get_process("node", 0)["data_dir"]).glob("segment-*"))
    log = rejoin_node(cluster, ["strace", "-D", "-o", os.devnull, "-P", spare,
                                "-e", f"inject=pread64:error=EIO:when={failing_reads}"], [])
    assert log.count("the unused block") == skipped_count and "rolled back" not in log


@pytest.mark.parametrize("pattern", ["raft-checkpoint", "raft-log-*"])
def test_single_monitor_loses_nothing_to_a_transient_read_error(start_cluster, pattern):
    cluster = start_cluster(nodes=3, monitors=1, gateways=0)
    cluster.run("bucket", "create", "photos")
    cluster.inject_fault("kill", "monitor:0")
    monitor = cluster.get_process("monitor", 0)
    [path] = Path(monitor["data_dir"]).glob(pattern)
    result = subprocess.run(["strace", "-D", "-o", os.devnull, "-P", path,
                             "-e", "inject=pread64:error=EIO:when=1..2",
                             PICKET, "monitor", "--config", monitor["config"]],
                            capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == EXIT_FAILED and f"read {path}" in result.stderr
    cluster.inject_fault("restart", "monitor:0")
    cluster.wait_until_healthy()
    assert b"photos" in cluster.run("bucket", "list").stdout


def test_journal_keeps_its_space_after_a_restart_on_a_full_xfs(mount_file_system, start_cluster):
    """Compaction leaves the journal to deletes only if the node knows the journal's size."""
    cluster = start_cluster(nodes=3, monitors=1, gateways=0, groups=8)
    directory = move_node(cluster, 0, mount_file_system("xfs", 400))
    cluster.inject_fault("kill", "node:0")
    allocate_all_space(directory)
    cluster.inject_fault("restart", "monitor:0")  # Discards the previous disk report.
    cluster.inject_fault("restart", "node:0")
    status = cluster.wait_for_status(
        lambda status: (status["nodes"][0].get("disk") or {}).get("index_bytes"),
        "node 0 reports its index")
    assert status["nodes"][0]["disk"]["index_bytes"] >= 4 * MEBIBYTE
