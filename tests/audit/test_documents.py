"""Statements of the manual that a history cannot show, checked by following the manual."""

import re

import pytest

from harness import (EXIT_CONDITION_FAILED, EXIT_NOT_FOUND, EXIT_UNAVAILABLE, EXIT_USAGE,
                     SHORT_TIMEOUT, run_picket, wait_until)

from .payload import make_body
from .s3_api import S3Api


@pytest.fixture(scope="module")
def photos(shared_cluster):
    shared_cluster.start({"gateway_transfer_timeout_ms": 5000})
    shared_cluster.run("bucket", "create", "photos")
    shared_cluster.put("photos/digits", b"0123456789")
    return shared_cluster


def connect_s3(cluster, **credentials):
    return S3Api({**cluster.read_record()["s3"], **credentials}, 0)


def call_s3(api, name, bucket="photos", key="digits"):
    return api.call({"op": name, "bucket": bucket, "key": key, "metadata": {}}, b"")["code"]


@pytest.mark.parametrize("expected_code, arguments", [
    (0, ["photos/" + "k" * 1024]), (EXIT_USAGE, ["photos/" + "k" * 1025]),
    (0, ["photos/key", "--metadata", "a=" + "v" * 8191]),
    (EXIT_USAGE, ["photos/key", "--metadata", "a=" + "v" * 8192]),
    (0, ["photos/key", *(f"--metadata={index}=v" for index in range(256))]),
    (EXIT_USAGE, ["photos/key", *(f"--metadata={index}=v" for index in range(257))]),
    (EXIT_NOT_FOUND, ["missing/key"]), (EXIT_CONDITION_FAILED, ["photos/digits", "--if-absent"]),
])
def test_put_has_the_stated_limits_and_exit_codes(photos, expected_code, arguments):
    photos.put(arguments[0], b"body", *arguments[1:], expected_code=expected_code)


@pytest.mark.parametrize("text, expected", [("2-4", b"234"), ("8-", b"89"), ("-3", b"789"),
                                            ("7+9", b"789")])
def test_range_forms(photos, text, expected):
    assert photos.get("photos/digits", "--range", text) == expected


def test_delimiter_groups_keys_in_byte_order(photos):
    for key in ("é", "b/2", "b/1", "a", "B"):
        photos.put(f"photos/tree/{key}", b"")
    output = photos.run("list", "photos/tree/", "--delimiter", "/").stdout.decode()
    assert output.split() == ["tree/B", "tree/a", "tree/b/", "tree/é"]


def test_version_from_a_deleted_bucket_matches_no_later_object(photos):
    versions = []
    for _ in range(20):
        photos.run("bucket", "create", "again")
        photos.put("again/key", b"body")
        for version in versions[-3:]:
            photos.put("again/key", b"", "--if-version", version,
                       expected_code=EXIT_CONDITION_FAILED)
        versions.append(photos.run_json("stat", "again/key")["version"])
        photos.run("delete", "again/key")
        photos.run("bucket", "delete", "again")
    numbers = [tuple(map(int, version.split("-"))) for version in versions]
    assert numbers == sorted(set(numbers))


def test_access_key_has_only_its_permissions_until_revoked(photos):
    photos.run("bucket", "create", "private")
    output = photos.run("access-key", "create", "--read", "photos").stdout.decode()
    access_key, secret_key = (line.partition("=")[2] for line in output.split())
    api = connect_s3(photos, access_key=access_key, secret_key=secret_key)
    wait_until(lambda: call_s3(api, "get") == "ok", "the new key reads")
    assert call_s3(api, "put") == call_s3(api, "delete") == "http_403"
    assert call_s3(api, "get", bucket="private") == "http_403"
    assert call_s3(connect_s3(photos, access_key=access_key), "get") == "http_403"
    photos.run("access-key", "revoke", access_key)
    wait_until(lambda: call_s3(api, "get") == "http_403", "the revoked key is refused")


@pytest.mark.parametrize("expected_status, headers", [
    (400, {"content-md5": "1B2M2Y8AsgTpgAmY7PhCfg=="}), (400, {"x-amz-checksum-crc32": "AAAAAA=="}),
    (400, {"x-amz-meta-name": "v" * 7200}), (400, {"x-amz-acl": "public-read"}),
    (501, {"x-amz-unknown": "1"}), (400, {"content-length": "100"}),
])
def test_refused_s3_upload_stores_nothing(photos, expected_status, headers):
    """The last case is truncated, and ends with `gateway_transfer_timeout_ms`."""
    response, _, _ = connect_s3(photos).exchange("PUT", {"bucket": "photos", "key": "digits"},
                                                 headers=headers, body=b"other")
    assert response.status == expected_status
    assert photos.get("photos/digits") == b"0123456789"


def test_full_disks_refuse_puts_but_serve_reads_and_deletes(start_cluster):
    cluster = start_cluster(nodes=3, settings={"store_capacity_bytes": 200 << 20})
    cluster.run("bucket", "create", "photos")
    body = make_body(f"full.0.{4 << 20}")
    for count in range(60):
        result = cluster.put(f"photos/{count}", body, expected_code=None)
        if result.returncode not in (0, EXIT_UNAVAILABLE):
            break
    assert re.search("full|space", result.stderr)
    cluster.run("stat", f"photos/{count}", expected_code=EXIT_NOT_FOUND)
    cluster.inject_fault("restart", "all")
    cluster.wait_until_clean()
    assert cluster.get("photos/0") == body
    for index in range(count):
        cluster.run("delete", f"photos/{index}")
    wait_until(lambda: cluster.put("photos/new", body, expected_code=None).returncode == 0,
               "puts resume")


def test_monitors_are_rebuilt_and_a_loss_is_accepted(start_cluster, tmp_path):
    cluster = start_cluster(groups=4)
    cluster.run("bucket", "create", "photos")
    cluster.put("photos/digits", b"0123456789")
    old_epoch = cluster.wait_until_clean()["epoch"]
    cluster.run("monitor", "backup", tmp_path / "backup")
    for index in range(3):
        cluster.inject_fault("wipe_disk", f"monitor:{index}")
    for index in range(3):
        config = cluster.get_process("monitor", index)["config"]
        run_picket("monitor", "bootstrap", "--config", config)
        cluster.inject_fault("restart", f"monitor:{index}")
    cluster.run("monitor", "rebuild", "--backup", tmp_path / "backup")
    assert cluster.wait_until_clean()["epoch"] >= old_epoch + 2 ** 32
    wait_until(lambda: call_s3(connect_s3(cluster), "get") == "ok", "the restored key reads")

    for action in ("wipe_disk", "restart"):
        for rack in ("rack:0", "rack:1"):
            cluster.inject_fault(action, rack)
    cluster.wait_for_status(
        lambda status: all(node["incarnation"] > 1 for node in status["nodes"] if node["rack"] < 2),
        "the empty nodes have joined")
    cluster.put("photos/digits", b"", *SHORT_TIMEOUT, expected_code=EXIT_UNAVAILABLE)
    for group in range(4):
        cluster.run("accept-loss", group, "--confirm-data-loss")
    cluster.wait_until_clean()
    assert cluster.get("photos/digits") in (b"0123456789", b"")
