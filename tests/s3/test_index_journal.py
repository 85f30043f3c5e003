"""On a full disk, the index's changes must fit in its journal."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from file_systems import allocate_all_space, move_node
from harness import wait_until
from known_issues import check_promise, mark_known_issue
from s3_harness import Gateway, make_bytes

SHORT_SPACE_LEVELS = ("SPACE_JOURNAL_SHORT", "SPACE_JOURNAL_FULL")


def has_journal_overflowed(cluster, node):
    return "no checkpoint is possible" in Path(cluster.get_process("node", node)["log"]).read_text()


def send_requests(gateway, method, prefix, count, body=b"", headers=None):
    def send_request(index):
        wait_until(lambda: gateway.send_request(method, f"/photos/{prefix}{index}", body,
                                                headers).status < 300, f"{method} succeeds")

    with ThreadPoolExecutor(16) as executor:
        list(executor.map(send_request, range(count)))


def test_compaction_leaves_the_journal_to_deletes(mount_file_system, start_cluster):
    cluster = start_cluster(nodes=3, monitors=1, groups=8)
    directories = [move_node(cluster, node, mount_file_system("ext4", 560)) for node in range(3)]
    gateway = Gateway.from_cluster(cluster)
    cluster.run("bucket", "create", "photos")

    send_requests(gateway, "PUT", "photo-", 140, make_bytes(1_200_000))
    send_requests(gateway, "PUT", "thumbnail-", 3000, make_bytes(1000),
                  {"x-amz-meta-exif": "m" * 2000})
    for node in range(3):  # The checkpoint of an orderly stop shrinks the journal.
        cluster.inject_fault("restart", f"node:{node}", graceful=True)
        cluster.wait_until_clean()
    for _ in range(300):  # Compaction becomes urgent, and rewrites the thumbnails' rows.
        for directory in directories:
            allocate_all_space(directory)
        time.sleep(0.05)
    assert not any(has_journal_overflowed(cluster, node) for node in range(3))
    send_requests(gateway, "DELETE", "photo-", 140)
    send_requests(gateway, "PUT", "new-", 1, b"body")


@mark_known_issue("a snapshot's rows exceed the journal")
def test_node_on_a_full_disk_installs_snapshots(mount_file_system, start_cluster):
    cluster = start_cluster(nodes=3, monitors=1, gateways=0, groups=1,
                            settings={"log_retention_entries": 1, "log_archive_entries": 0})
    directory = move_node(cluster, 0, mount_file_system("ext4", 400))
    cluster.run("bench", "--phase", "preload", "--objects", 10_000, "--size", 100,
                "--key-prefix", "k" * 900, "--clients", 1, "--concurrency", 32)
    cluster.wait_until_clean()
    cluster.inject_fault("kill", "node:0", graceful=True)
    for index in range(20):
        cluster.run("delete", f"bench/absent-{index}")
    for node in (1, 2):
        cluster.inject_fault("restart", f"node:{node}", graceful=True)
    allocate_all_space(directory)
    cluster.inject_fault("restart", "node:0")

    def has_finished():
        allocate_all_space(directory)
        status = cluster.get_status()
        disk = status["nodes"][0].get("disk") or {}
        return status["groups"]["clean"] == 1 or disk.get("space_level") in SHORT_SPACE_LEVELS

    wait_until(has_finished, "the snapshot is installed, or the journal is short")
    time.sleep(10)
    has_rejoined = cluster.get_status()["groups"]["clean"] == 1
    assert not has_journal_overflowed(cluster, 0)
    (directory / "filler").unlink()
    cluster.wait_until_clean()
    check_promise(has_rejoined, "node 0 rejoined its group only once space was freed")


def test_checkpoints_continue_after_many_deletes_on_a_full_disk(mount_file_system, start_cluster):
    cluster = start_cluster(nodes=3, monitors=1, groups=1,
                            settings={"store_checkpoint_entries": 500})
    directory = move_node(cluster, 0, mount_file_system("ext4", 400))
    gateway = Gateway.from_cluster(cluster)
    cluster.run("bucket", "create", "photos")
    prefixes = [f"{index}{'k' * 900}" for index in range(100)]
    for prefix in prefixes:
        send_requests(gateway, "PUT", prefix, 100, b"body")
    cluster.inject_fault("restart", "node:0", graceful=True)
    cluster.wait_until_clean()
    for prefix in prefixes[::2] + prefixes[1:-1:2]:  # No segment dies in the first half.
        allocate_all_space(directory)
        send_requests(gateway, "DELETE", prefix, 100)
        assert not has_journal_overflowed(cluster, 0), "node 0 can release no segment"
        if prefix == prefixes[-2]:  # This start loads the journal.
            cluster.inject_fault("restart", "node:0", graceful=True)
            cluster.wait_until_clean()
    (directory / "filler").unlink()
    cluster.wait_until_clean()
    report = cluster.scrub()
    assert (report["object_count"], report["mismatch_count"]) == (100, 0)


def test_nearly_full_node_is_refilled_after_it_loses_its_index(mount_file_system, start_cluster):
    object_count = 10_000
    cluster = start_cluster(nodes=3, monitors=1, groups=1, settings={
        "recovery_mode": "unlimited", "store_min_segment_bytes": 1 << 20,
        "store_max_segment_bytes": 1 << 20})
    gateway = Gateway.from_cluster(cluster)
    cluster.run("bucket", "create", "photos")
    with ThreadPoolExecutor(16) as executor:  # RocksDB would compress a common prefix.
        list(executor.map(
            lambda seed: send_requests(gateway, "PUT", make_bytes(450, seed).hex(), 1, b"body"),
            range(object_count)))
    cluster.wait_until_clean()
    directory = move_node(cluster, 0, mount_file_system("ext4", 130))
    cluster.inject_fault("kill", "node:0", graceful=True)
    cluster.wait_until_down(0)
    shutil.rmtree(directory / "index")
    cluster.inject_fault("restart", "node:0")
    cluster.wait_for_status(
        lambda status: (status["nodes"][0].get("disk") or {}).get("object_count") == object_count,
        "node 0 has the index")
    cluster.wait_until_clean()


def test_puts_resume_after_deletes_on_a_disk_that_the_index_filled(mount_file_system,
                                                                   start_cluster):
    cluster = start_cluster(nodes=3, monitors=1, groups=1)
    gateway = Gateway.from_cluster(cluster)
    cluster.run("bucket", "create", "photos")
    send_requests(gateway, "PUT", "photo-", 3000, b"", {"x-amz-meta-exif": "m" * 7000})
    cluster.inject_fault("restart", "node:0", graceful=True)
    cluster.wait_until_clean()
    move_node(cluster, 0, mount_file_system("ext4", 130))

    def get_free_bytes(status):
        return (status["nodes"][0].get("disk") or {}).get("free_bytes")

    cluster.wait_for_status(lambda status: get_free_bytes(status) == 0, "node 0 is full")
    send_requests(gateway, "DELETE", "photo-", 3000)
    send_requests(gateway, "PUT", "new-", 1, make_bytes(1_200_000))
