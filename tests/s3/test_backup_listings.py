"""picket-backup reports no success for keys that a listing has omitted."""

import base64
import time

import pytest

from backup_harness import BackupPair
from known_issues import check_promise, mark_known_issue
from replication_harness import MinioServer

UNLISTED_MESSAGE = "serves it but does not list it"


@pytest.fixture
def pair(clients, s3_cluster, bucket, tmp_path):
    """Its remotes `old` and `backup` are MinIO."""
    server = MinioServer(tmp_path)
    try:
        server.start()
        pair = BackupPair(s3_cluster, server.gateway, bucket, tmp_path)
        pair.remote.create_bucket(Bucket=bucket)
        yield pair
    finally:
        server.kill()


def put_remote_objects(pair, *keys):
    for key in keys:
        pair.remote.put_object(Bucket=pair.bucket, Key=key, Body=b"video")


@pytest.mark.parametrize("command", ["backup", "check"])
def test_migration_fails_for_a_key_that_the_source_has_stopped_listing(pair, command):
    put_remote_objects(pair, "17/poster.jpg", "18/poster.jpg")
    pair.run_section("Migrate")
    put_remote_objects(pair, "17")
    pair.put_object("17", b"video", ContentType="binary/octet-stream")
    output = pair.run_script(f"picket-backup {command} --mirror old:videos picket:videos",
                             expected_code=1)
    assert "'17/poster.jpg'" in output and UNLISTED_MESSAGE in output
    assert output.endswith(" 1 failed\n")


def test_mirror_restarts_the_age_of_an_object_that_was_uploaded_again(pair):
    pair.s3.put_bucket_lifecycle_configuration(Bucket=pair.bucket, LifecycleConfiguration={
        "Rules": [{"Status": "Enabled", "Filter": {"Prefix": "tmp/"}, "Expiration": {"Days": 70}}]})
    keys = ("kept", "tmp/expiring")
    for key in keys:
        pair.put_object(key)
    time.sleep(7)
    for key in keys:
        pair.remote.put_object(Bucket=pair.bucket, Key=key, Body=b"image")

    def get_versions():
        return [pair.cluster.run_json("stat", f"{pair.bucket}/{key}")["version"] for key in keys]

    versions = get_versions()
    pair.run_script("picket-backup backup --mirror old:videos picket:videos")
    assert [old == new for old, new in zip(versions, get_versions())] == [True, False]


def test_mirror_fails_for_a_key_that_the_destination_does_not_list(pair):
    for key in ("17", "17/poster.jpg"):
        pair.put_object(key)
    output = pair.run_script("picket-backup backup --mirror --jobs 1 picket:videos old:videos",
                             expected_code=1)
    assert "'17/poster.jpg'" in output and UNLISTED_MESSAGE in output


@mark_known_issue("no request of the S3 API reveals a key that the source has never listed")
def test_migration_copies_a_key_that_the_source_has_never_listed(pair):
    put_remote_objects(pair, "17", "17/poster.jpg")
    pair.run_section("Migrate")
    check_promise("17/poster.jpg" in pair.list_keys(), "the migration succeeded without the key")


@pytest.mark.parametrize("option", ["", "--mirror"])
@pytest.mark.parametrize("command", ["backup", "check"])
def test_prefix_without_keys_fails(pair, command, option):
    pair.put_object("users/1")
    output = pair.run_script(
        f"picket-backup {command} {option} --prefix /users/ picket:photos backup:photos",
        expected_code=1)
    assert "starts with '/users/'" in output


def test_record_that_the_store_lists_as_a_directory_is_restored(pair):
    pair.put_object("a__XLDIR__")
    pair.run_section("Back up")
    pair.check_round_trip()


def test_mirror_takes_an_edited_header_over_its_encoded_entry(pair):
    encoded = base64.b64encode(b"\0\6hidden\0\0011\0\5state\0\6public").decode()
    pair.remote.put_object(Bucket=pair.bucket, Key="photo",
                           Metadata={"state": "private", "picket-all-metadata": encoded})
    pair.run_script("picket-backup backup --mirror old:videos picket:videos")
    assert pair.s3.head_object(Bucket=pair.bucket, Key="photo")["Metadata"] == {
        "hidden": "1", "state": "private"}
