"""After a loss, `read-copy` and `check-chunks` cover noncurrent versions too."""

import json

import pytest

from harness import EXIT_FAILED, EXIT_NOT_FOUND, wait_until

pytestmark = pytest.mark.fault

CHUNK_OPTIONS = ("--set", "client_chunk_bytes=100000")
# With 26 chunks, each of two groups has one in all but 2 ** -25 of the runs.
VIDEO = bytes(range(250)) * 10_001


def create_versioned_bucket(cluster):
    cluster.run("bucket", "create", "photos")
    cluster.run("bucket", "versioning", "photos", "enable")


def put_version(cluster, key, body):
    return json.loads(cluster.put(f"photos/{key}", body, "--json", *CHUNK_OPTIONS).stdout)[
        "version_id"]


def list_members(cluster):
    return [member["node"] for member in cluster.run_json("group", 0)["record"]["members"]]


def accept_loss(cluster):
    wait_until(lambda: cluster.run("accept-loss", 0, "--confirm-data-loss",
                                   expected_code=None).returncode == 0, "the loss is accepted")


@pytest.mark.parametrize("last_write", ["put", "promotion"])
def test_read_copy_saves_versions_and_names_lost_deletes(start_cluster, tmp_path, last_write):
    cluster = start_cluster(nodes=3, monitors=1, groups=1, gateways=0)
    create_versioned_bucket(cluster)
    ids = {body: put_version(cluster, key, body) for key, body in [
        ("deleted", b"deleted"), ("promoted", b"promoted"), ("promoted", b"destroyed"),
        ("replaced", b"kept")]}
    cluster.wait_until_clean()
    primary = cluster.run_json("locate", "photos/key")["primary"]
    keeper, survivor = (node for node in range(3) if node != primary)
    cluster.inject_fault("kill", f"node:{survivor}", graceful=True)
    ids |= {body: put_version(cluster, "replaced", body) for body in (VIDEO, b"noncurrent")}
    marker = cluster.run_json("delete", "photos/deleted")["version_id"]
    # A backup's disk usually does not show that its last entry is committed.
    for write in sorted(["put", "promotion"], key=lambda name: name == last_write):
        if write == "put":
            ids[b"current"] = put_version(cluster, "replaced", b"current")
        else:
            cluster.run("delete", "photos/promoted", "--version-id", ids[b"destroyed"])
    cluster.inject_fault("kill", f"node:{keeper}")
    cluster.inject_fault("wipe_disk", f"node:{primary}")
    for node in (survivor, primary):
        cluster.inject_fault("restart", f"node:{node}")
    accept_loss(cluster)
    cluster.wait_until_active()

    listing = cluster.run_json("read-copy", cluster.get_process("node", keeper)["data_dir"], 0,
                               "--output", tmp_path / "saved")
    assert [item["version_id"] for item in listing["lost_deletes"]] == [ids[b"deleted"]]
    assert [item["version_id"] for item in listing["lost_version_deletes"]] == [
        ids.pop(b"destroyed")]
    items = {item["version_id"]: item for item in listing["objects"]}
    assert (items[marker]["state"], items.pop(marker)["lost"]) == ("marker", True)
    assert {version_id: ((tmp_path / "saved" / item["file"]).read_bytes(), item["is_current"],
                         item["lost"]) for version_id, item in items.items()} == {
        version_id: (body, body in (b"promoted", b"current"),
                     body in (VIDEO, b"noncurrent", b"current"))
        for body, version_id in ids.items()}


def start_with_two_groups(start_cluster):
    """Returns the cluster, and a key outside of group 0."""
    cluster = start_cluster(nodes=6, racks=6, monitors=1, groups=2, gateways=0)
    create_versioned_bucket(cluster)
    key = next(key for key in range(100) if cluster.run_json("locate", f"photos/{key}")["group"])
    return cluster, key


def lose_chunks(cluster, key):
    """Returns the version ids that check-chunks lists after the loss of group 0."""
    lost_nodes = list_members(cluster)
    assert not set(lost_nodes) & set(cluster.run_json("locate", f"photos/{key}")["members"])
    for action in ("wipe_disk", "restart"):
        for node in lost_nodes:
            cluster.inject_fault(action, f"node:{node}")
    accept_loss(cluster)
    cluster.wait_until_clean()
    report = json.loads(cluster.run("check-chunks", "--json", expected_code=EXIT_FAILED).stdout)
    return [item["version_id"] for item in report["unreadable_objects"]]


def test_check_chunks_names_no_later_null_version(start_cluster):
    cluster, key = start_with_two_groups(start_cluster)
    cluster.run("bucket", "versioning", "photos", "suspend")
    put_version(cluster, key, VIDEO)
    [version_id] = lose_chunks(cluster, key)
    put_version(cluster, key, b"replacement")
    cluster.run("delete", f"photos/{key}", "--version-id", version_id, expected_code=EXIT_NOT_FOUND)
    assert cluster.get(f"photos/{key}") == b"replacement"


def test_check_chunks_names_a_noncurrent_version(start_cluster):
    cluster, key = start_with_two_groups(start_cluster)
    version_id = put_version(cluster, key, VIDEO)
    put_version(cluster, key, b"replacement")
    assert lose_chunks(cluster, key) == [version_id]
    cluster.run("delete", f"photos/{key}", "--version-id", version_id)
    cluster.run("check-chunks")
