"""Follows the failover and the return of docs/replication.md word for word."""

import json
import re
from dataclasses import replace

import pytest

from backup_harness import BackupPair
from harness import PICKET, REPOSITORY, wait_until
from replication_harness import SOURCE_SETTINGS, accept_losses, list_keys, run_minio
from s3_harness import Gateway

OTHER_STORE_TITLE = "Fail over to another store, and return"
RETAIN_TAGS = [{"Key": "retain", "Value": "yes"}]
EXPECTED_BODIES = {"kept": b"1", "replaced": b"2", "conflict": b"2", "new": b"2", "tagged": b"1",
                   "rewritten": b"2", "unsent": b"east", "reuploaded": b"east"}


def read_block(title, index):
    manual = (REPOSITORY / "docs/replication.md").read_text()
    section = manual.partition(f"\n## {title}\n")[2].partition("\n## ")[0]
    return re.findall(r"(?:^    \S.*\n)+", section, re.MULTILINE)[index]


def read_bodies(s3):
    return {key: s3.get_object(Bucket="photos", Key=key)["Body"].read()
            for key in list_keys(s3, "photos")}


def list_noncurrent_keys(s3):
    versions = s3.list_object_versions(Bucket="photos")["Versions"]
    return sorted(item["Key"] for item in versions if not item["IsLatest"])


@pytest.fixture
def east(clients, start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, monitors=1, groups=8, settings=SOURCE_SETTINGS)
    (tmp_path / "east.toml").symlink_to(cluster.config)
    cluster.run("bucket", "create", "photos")
    for key in ("kept", "deleted", "replaced", "conflict", "tagged", "removed", "rewritten",
                "reuploaded"):
        cluster.put(f"photos/{key}", b"1")
    return cluster


def write_and_fail(east):
    """The writes are not sent, because the destination is down."""
    for key in ("removed", "rewritten", "reuploaded"):
        east.run("delete", f"photos/{key}")
    for key in ("unsent", "conflict", "reuploaded"):
        east.put(f"photos/{key}", b"east")
    Gateway.from_cluster(east).create_boto_client().put_object_tagging(
        Bucket="photos", Key="tagged", Tagging={"TagSet": RETAIN_TAGS})
    east.inject_fault("kill", "all")


def write_after_failover(s3):
    for key in ("replaced", "conflict", "new", "rewritten"):
        s3.put_object(Bucket="photos", Key=key, Body=b"2")
    s3.delete_object(Bucket="photos", Key="deleted")


def test_manual_fails_over_and_returns(east, start_cluster, tmp_path):
    west = start_cluster(nodes=3, monitors=1, groups=8, settings=SOURCE_SETTINGS)
    gateways = {name: Gateway.from_cluster(cluster)
                for name, cluster in (("EAST", east), ("WEST", west))}
    east_s3, west_s3 = (gateway.create_boto_client() for gateway in gateways.values())
    (tmp_path / "west.toml").symlink_to(west.config)

    def run_block(title, index):
        variables = "".join(f"{name}_URL={item.endpoint}\n" for name, item in gateways.items())
        gateways["EAST"].run_program(
            "/bin/bash", "-ec", f"PATH=$0:$PATH\n{variables}{read_block(title, index)}",
            PICKET.parent, home=tmp_path)

    def check_sites(expected):
        for s3 in (east_s3, west_s3):
            assert read_bodies(s3) == expected
            assert s3.get_object_tagging(Bucket="photos", Key="tagged")["TagSet"] == RETAIN_TAGS

    for title in ("Set it up", "Watch it", "Repair it", "Fail over"):
        run_block(title, 0)
    west.inject_fault("kill", "gateway:0")
    write_and_fail(east)
    west.start()
    run_block("Fail over", 1)
    write_after_failover(west_s3)

    east.start()
    run_block("Return", 0)
    run_block("Return", 1)
    check_sites(EXPECTED_BODIES)
    assert list_noncurrent_keys(east_s3) == ["conflict", "deleted", "replaced"]

    run_block("Return", 2)
    east.put("photos/back", b"3")
    run_block("Fail over", 0)
    check_sites(EXPECTED_BODIES | {"back": b"3"})
    run_block("Fail over", 1)


@pytest.fixture
def minio(clients, tmp_path):
    with run_minio(tmp_path / "minio") as server:
        yield server


def create_minio_replication(pair, minio, *options):
    pair.cluster.run("destination", "add", "west", minio.gateway.endpoint, "--bucket", "photos",
                     "--access-key", minio.gateway.access_key, "--secret-file", "-",
                     input=minio.gateway.secret_key.encode())
    pair.cluster.run("replication", "create", "photos", "west/photos", *options)
    pair.run_script(read_block("Fail over", 0))


def list_named_keys(pair, script):
    output = pair.run_script(script, expected_code=1)
    return set(re.findall(r"""^error: ["'](.*?)["']: """, output, re.MULTILINE))


def test_manual_fails_over_to_minio_and_returns(east, minio, tmp_path):
    pair = BackupPair(east, minio.gateway, "photos", tmp_path)
    pair.remote = minio.gateway.create_boto_client(request_checksum_calculation="when_required")
    pair.remote.create_bucket(Bucket="photos")
    pair.remote.put_bucket_versioning(Bucket="photos",
                                      VersioningConfiguration={"Status": "Enabled"})
    create_minio_replication(pair, minio)
    minio.kill()
    write_and_fail(east)
    # A new secret revokes the replication's key.
    minio.gateway = pair.remotes["old"] = replace(minio.gateway, secret_key="new-minio-secret")
    minio.start()
    remote = minio.gateway.create_boto_client(request_checksum_calculation="when_required")
    assert "Uploads" not in remote.list_multipart_uploads(Bucket="photos")
    write_after_failover(remote)

    east.start()
    pair.run_script(read_block(OTHER_STORE_TITLE, 0))
    pending_path = tmp_path / "pending.json"
    pending = json.loads(pending_path.read_text())
    unsent_keys = {"removed", "reuploaded", "tagged", "unsent"}
    assert set(pending["keys"]) >= unsent_keys | {"conflict", "rewritten"}
    block = read_block(OTHER_STORE_TITLE, 1)
    assert list_named_keys(pair, block) >= unsent_keys | {"conflict", "rewritten"}
    pending["keys"] = list(set(pending["keys"]) - {"replaced", "conflict", "rewritten", "deleted"})
    pending_path.write_text(json.dumps(pending))
    for script in (block.splitlines()[-1], read_block(OTHER_STORE_TITLE, 2)):
        assert list_named_keys(pair, script) == unsent_keys
    east.put("photos/back", b"3")
    create_minio_replication(pair, minio, "--overwrite")
    for s3 in (pair.s3, remote):
        assert read_bodies(s3) == EXPECTED_BODIES | {"back": b"3"}
        assert s3.get_object_tagging(Bucket="photos", Key="tagged")["TagSet"] == RETAIN_TAGS
    assert "conflict" in list_noncurrent_keys(pair.s3)


def test_return_from_minio_keeps_encoded_metadata(east, minio, tmp_path):
    pair = BackupPair(east, minio.gateway, "photos", tmp_path)
    pair.remote.create_bucket(Bucket="photos")
    for key, metadata in {"caption": {"caption": "Zürich", "plain": "1"}, "capital": {"Owner": ""},
                          "type": {":content-type": "image/é", ":expires": "0"},
                          "dropped": {"x-amz-unencrypted-content-length": "5"},
                          "nested": {"picket-metadata": "AAFhAAFi"}}.items():
        pair.put_native_object(key, metadata)
    expected = pair.read_objects()
    create_minio_replication(pair, minio)
    pair.remote.put_object(Bucket="photos", Key="new", Metadata={"picket-metadata": "no Base64"})
    pair.run_script("".join(read_block(OTHER_STORE_TITLE, index) for index in range(3)))
    assert list_noncurrent_keys(pair.s3) == []
    assert {key: value for key, value in pair.read_objects().items() if key != "new"} == expected
    assert east.run_json("stat", "photos/new")["metadata"]["picket-metadata"] == "no Base64"


def test_return_from_minio_keeps_the_objects_that_it_has_refused(east, minio, tmp_path):
    pair = BackupPair(east, minio.gateway, "photos", tmp_path)
    pair.remote.create_bucket(Bucket="photos")
    create_minio_replication(pair, minio)
    for key in ("a//b", "deleted/"):
        pair.put_object(key)
    pair.put_native_object("replaced", {"caption": "é" * 1500}, b"2")
    expected = pair.read_objects()
    script = read_block(OTHER_STORE_TITLE, 0) + read_block(OTHER_STORE_TITLE, 1)
    named_keys = list_named_keys(pair, script)
    assert pair.read_objects() == expected
    assert named_keys == {"a//b", "deleted/", "replaced"}


def test_return_from_minio_keeps_what_the_first_site_has_lost(east, minio, tmp_path):
    pair = BackupPair(east, minio.gateway, "photos", tmp_path)
    pair.remote.create_bucket(Bucket="photos")
    east.put("photos/replaced", b"1")
    create_minio_replication(pair, minio)
    east.scrub()
    east.inject_fault("kill", "node:0", graceful=True)
    for key in ("created", "replaced"):
        east.put(f"photos/{key}", b"2")
    pair.run_script(read_block("Fail over", 0))
    for node in (1, 2):
        east.inject_fault("wipe_disk", f"node:{node}")
    for node in range(3):
        east.inject_fault("restart", f"node:{node}")
    wait_until(lambda: accept_losses(east), "the loss is accepted")
    east.wait_until_clean()
    script = read_block(OTHER_STORE_TITLE, 0) + read_block(OTHER_STORE_TITLE, 1)
    assert "may have lost writes" in pair.run_script(script, expected_code=2)
    pair.run_script(read_block(OTHER_STORE_TITLE, 3))
    create_minio_replication(pair, minio, "--overwrite")
    for s3 in (pair.s3, pair.remote):
        assert read_bodies(s3).items() >= {("created", b"2"), ("replaced", b"2")}


@pytest.mark.parametrize("text, cause", [
    ("", "Expecting value"), ('{"keys": [1]}', "expected the output"),
    ('{"keys": [], "is_complete": false}', "was incomplete")])
def test_mirror_refuses_an_unusable_file_of_pending_keys(clients, s3_cluster, gateway, tmp_path,
                                                         text, cause):
    (tmp_path / "pending.json").write_text(text)
    assert cause in BackupPair(s3_cluster, gateway, "photos", tmp_path).run_script(
        read_block(OTHER_STORE_TITLE, 1).splitlines()[-1], expected_code=2)
