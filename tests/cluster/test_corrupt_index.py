"""One inverted byte in the first block of a later table of the primary's index."""

import hashlib
import os
from pathlib import Path

import pytest

from harness import TIMEOUT_S, wait_until

pytestmark = pytest.mark.fault

# With keys of 900 bytes, these fill three tables, as about a million ordinary keys do.
KEYS = sorted(hashlib.shake_128(str(index).encode()).hexdigest(450) for index in range(80_000))
FULL_TABLE_BYTES = 32 << 20


def get_group_record(cluster):
    return cluster.run_json("group", 0)["record"]


def restart_as_primary(cluster, node):
    cluster.inject_fault("restart", f"node:{node}", graceful=True)
    wait_until(lambda: get_group_record(cluster)["primary"] == node, f"node {node} is the primary")
    cluster.wait_until_clean()


def list_keys(cluster):
    """Returns None if the listing fails."""
    result = cluster.run("list", "bench", expected_code=None)
    return result.stdout.decode().split() if result.returncode == 0 else None


@pytest.fixture
def corrupt_cluster(start_cluster, tmp_path):
    # The preload saturates the only primary, which must keep its role on a slow machine too.
    cluster = start_cluster(nodes=4, racks=4, groups=1, gateways=0)
    primary = get_group_record(cluster)["primary"]
    cluster.run("primary-affinity", f"node:{primary}", 100)
    (tmp_path / "trace.csv").write_text(f"time_us,op,key,size\n0,head,{KEYS[0]},0\n")
    for part in range(4):  # Each orderly stop flushes a table, and the fourth starts a compaction.
        (tmp_path / "preload.csv").write_text(
            "key,size\n" + "".join(f"{key},16\n" for key in KEYS[part::4]))
        cluster.run("bench", "--phase", "preload", "--trace", tmp_path)
        restart_as_primary(cluster, primary)
    directory = Path(cluster.get_process("node", primary)["data_dir"]) / "index"

    def list_full_tables():
        sizes = {}
        for table in directory.glob("*.sst"):
            try:
                sizes[table] = table.stat().st_size
            except FileNotFoundError:  # The compaction has just replaced it.
                return []
        has_compacted = sum(sizes.values()) < 3 * FULL_TABLE_BYTES
        return sorted(table for table, size in sizes.items()
                      if has_compacted and size >= FULL_TABLE_BYTES)

    wait_until(lambda: len(list_full_tables()) == 2, "the index has two compacted tables")
    cluster.inject_fault("kill", f"node:{primary}", graceful=True)
    with list_full_tables()[1].open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, 100)[0] ^ 0xFF]), 100)
    restart_as_primary(cluster, primary)
    return cluster


def restart_after_exit(cluster, node):
    """Acts as the service manager for a node that finds its index corrupt."""
    log = Path(cluster.get_process("node", node)["log"])
    wait_until(lambda: "the index is corrupt" in log.read_text(), f"node {node} stops")
    cluster.inject_fault("restart", f"node:{node}")


def test_listing_is_complete_or_fails(corrupt_cluster):
    primary = get_group_record(corrupt_cluster)["primary"]
    keys = list_keys(corrupt_cluster)
    assert keys is None or len(keys) == len(KEYS)
    restart_after_exit(corrupt_cluster, primary)
    assert list_keys(corrupt_cluster) == KEYS


def test_drain_and_scrub_lose_no_object(corrupt_cluster):
    cluster = corrupt_cluster
    record = get_group_record(cluster)
    backup = next(member["node"] for member in record["members"]
                  if member["node"] != record["primary"])
    cluster.run("node", "drain", f"node:{backup}")
    restart_after_exit(cluster, record["primary"])
    cluster.run("node", "drain", f"node:{backup}", "--wait", "--timeout", TIMEOUT_S)
    cluster.wait_until_clean()
    result = cluster.scrub()
    assert (result["object_count"], result["mismatch_count"]) == (len(KEYS), 0)
    assert list_keys(cluster) == KEYS
