"""`picket restore` changes only what it knows the state of, and counts what really happened."""

import contextlib
import json
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import EXIT_CONDITION_FAILED, PICKET, TIMEOUT_S, wait_until
from s3_harness import start_small_cluster
from test_restore import get_time, list_versions, read_bodies, restore

KEY_COUNT = 20
KEYS = [f"{index:02}" for index in range(KEY_COUNT)]


def set_versioning(cluster, bucket, action):
    cluster.run("bucket", "versioning", bucket, action)


def write_keys(gateway, method, keys, body=b""):
    for key in keys:
        assert gateway.send_request(method, f"/bucket/{key}", body).status in (200, 204)


@contextlib.contextmanager
def pause_restore(cluster, time, *options):
    """Pauses a restore of "bucket" after its first change. The counts are set at the end."""
    counts, version_count = {}, len(list_versions(cluster, "bucket"))
    cluster.inject_fault("slow_disk", "all", fsync_delay_ms=300)
    with subprocess.Popen([PICKET, "restore", "bucket", "--time", time, "--json", "--concurrency=1",
                           "--config", cluster.config, *options],
                          stdout=subprocess.PIPE) as process:
        try:
            wait_until(lambda: len(list_versions(cluster, "bucket")) != version_count,
                       "the restore has started")
            process.send_signal(signal.SIGSTOP)
            cluster.inject_fault("restore_disk", "all")
            yield counts
        finally:
            process.send_signal(signal.SIGCONT)
        counts |= json.loads(process.communicate(timeout=TIMEOUT_S)[0])
    assert (process.returncode != 0) == (counts["failed_count"] > 0)


@pytest.mark.fault
@pytest.mark.parametrize("method, restored_count", [("PUT", "copied_count"),
                                                    ("DELETE", "deleted_count")])
def test_suspension_during_a_restore_destroys_no_version(start_cluster, method, restored_count):
    cluster, gateway = start_small_cluster(start_cluster)
    empty_time = get_time()
    write_keys(gateway, "PUT", KEYS, b"null")
    set_versioning(cluster, "bucket", "enable")
    write_keys(gateway, "PUT", KEYS, b"good")
    time = get_time() if method == "PUT" else empty_time
    write_keys(gateway, "PUT", KEYS, b"bad")
    versions = list_versions(cluster, "bucket")
    with pause_restore(cluster, time, "--delete-newer", "--allow-gaps") as counts:
        set_versioning(cluster, "bucket", "suspend")
    for key in KEYS:
        assert gateway.send_request("GET", f"/bucket/{key}?versionId=null").body == b"null"
    assert counts[restored_count] == len(list_versions(cluster, "bucket")) - len(versions)
    assert counts[restored_count] + counts["failed_count"] == KEY_COUNT


@pytest.mark.fault
@pytest.mark.parametrize("marker_count", [1, 2])
def test_key_counts_as_undeleted_only_if_its_object_has_returned(start_cluster, marker_count):
    cluster, gateway = start_small_cluster(start_cluster)
    set_versioning(cluster, "bucket", "enable")
    write_keys(gateway, "PUT", KEYS, b"good")
    objects = list_versions(cluster, "bucket")
    time = get_time()
    write_keys(gateway, "DELETE", KEYS * marker_count)
    with pause_restore(cluster, time) as counts:
        remaining_keys = [info["key"] for info in list_versions(cluster, "bucket")]
        untouched = [info for info in objects if remaining_keys.count(info["key"]) > marker_count]
        for info in untouched[::2]:
            write_keys(gateway, "DELETE", [f"{info['key']}?versionId={info['version_id']}"])
        write_keys(gateway, "DELETE", [info["key"] for info in untouched[1::2]])
    restored_count = list(read_bodies(cluster, "bucket").values()).count(b"good")
    # The removal that was in flight during the pause may have preceded the writes above.
    assert counts["undeleted_count"] - restored_count in (0, 1)
    assert counts["failed_count"] >= len(untouched[::2]) - 1
    assert counts["skipped_count"] >= len(untouched[1::2]) - 1


@pytest.mark.fault
def test_restore_counts_its_own_writes_after_an_unknown_outcome(start_cluster):
    cluster, gateway = start_small_cluster(start_cluster)
    set_versioning(cluster, "bucket", "enable")
    write_keys(gateway, "PUT", ["replaced", "deleted"], b"good")
    time = get_time()
    write_keys(gateway, "PUT", ["replaced", "added"], b"bad")
    write_keys(gateway, "DELETE", ["deleted"])
    for node_id in range(3):
        cluster.inject_fault("slow_disk", f"node:{node_id}", fsync_delay_ms=9000)
    with ThreadPoolExecutor(2) as executor:
        counts = executor.submit(restore, cluster, "bucket", time, "--delete-newer",
                                 "--set", "client_request_timeout_ms=6000")
        # This write outlasts the timeout of the restore's writes.
        gateway.send_request("POST", "/bucket/barrier?uploads")
        cluster.inject_fault("restore_disk", "all")
    assert counts.result() == {"copied": 1, "deleted": 1, "undeleted": 1}


def test_version_whose_successor_is_gone_needs_allow_gaps(s3_cluster, gateway, bucket):
    set_versioning(s3_cluster, bucket, "enable")
    keys = ["deleted-again", "written-again"]
    for key in keys:
        s3_cluster.put(f"{bucket}/{key}", b"private")
    set_versioning(s3_cluster, bucket, "suspend")
    for key in keys:
        s3_cluster.run("delete", f"{bucket}/{key}")
    time = get_time()
    s3_cluster.run("delete", f"{bucket}/{keys[0]}")
    s3_cluster.put(f"{bucket}/{keys[1]}", b"faulty")
    set_versioning(s3_cluster, bucket, "enable")
    for options in (["--dry-run"], []):
        result = s3_cluster.run("restore", bucket, "--time", time, *options,
                                expected_code=EXIT_CONDITION_FAILED)
        assert all(f"{key}: version " in result.stderr for key in keys)
    assert read_bodies(s3_cluster, bucket) == {keys[1]: b"faulty"}
    assert restore(s3_cluster, bucket, time, "--allow-gaps") == {"undeleted": 1, "copied": 1}


def test_version_that_was_promoted_after_the_time_needs_allow_gaps(s3_cluster, s3, bucket):
    set_versioning(s3_cluster, bucket, "enable")
    s3.put_object(Bucket=bucket, Key="key", Body=b"private")
    marker_id = s3.delete_object(Bucket=bucket, Key="key")["VersionId"]
    time = get_time()
    s3.delete_object(Bucket=bucket, Key="key", VersionId=marker_id)
    s3.delete_object(Bucket=bucket, Key="key")
    s3_cluster.run("restore", bucket, "--time", time, expected_code=EXIT_CONDITION_FAILED)
    assert read_bodies(s3_cluster, bucket) == {}
    assert restore(s3_cluster, bucket, time, "--allow-gaps") == {"undeleted": 1}


def test_delete_newer_keeps_a_key_whose_object_at_the_time_is_gone(s3_cluster, s3, bucket):
    def put_object(key, body=b"old"):
        return s3.put_object(Bucket=bucket, Key=key, Body=body).get("VersionId")

    put_object("null")
    set_versioning(s3_cluster, bucket, "enable")
    ids = {key: put_object(key) for key in ("destroyed", "purged", "deleted-earlier")}
    s3.delete_object(Bucket=bucket, Key="deleted-earlier")
    time = get_time()
    s3.delete_object(Bucket=bucket, Key="deleted-earlier", VersionId=ids["deleted-earlier"])
    s3_cluster.run("purge", f"{bucket}/purged")
    for key in ("destroyed", "purged", "deleted-earlier", "added"):
        put_object(key, b"newer")
    s3.delete_object(Bucket=bucket, Key="destroyed", VersionId=ids["destroyed"])
    set_versioning(s3_cluster, bucket, "suspend")
    put_object("null", b"newer")
    set_versioning(s3_cluster, bucket, "enable")
    s3_cluster.run("restore", bucket, "--time", time, "--delete-newer",
                   expected_code=EXIT_CONDITION_FAILED)
    kept_keys = ("destroyed", "null", "purged")
    assert read_bodies(s3_cluster, bucket) == dict.fromkeys(kept_keys, b"newer")
    assert restore(s3_cluster, bucket, time, "--delete-newer", "--allow-gaps") == {
        "deleted": 3, "unchanged": 2}


def test_tags_and_undeletes_after_until_stay(s3_cluster, s3, bucket):
    set_versioning(s3_cluster, bucket, "enable")
    s3.put_object(Bucket=bucket, Key="tagged", Body=b"old")
    time = get_time()
    for key in ("tagged", "undeleted"):
        s3.put_object(Bucket=bucket, Key=key, Body=b"new")
    marker_id = s3.delete_object(Bucket=bucket, Key="undeleted")["VersionId"]
    until = get_time()
    s3.put_object_tagging(Bucket=bucket, Key="tagged",
                          Tagging={"TagSet": [{"Key": "keep", "Value": "true"}]})
    s3.delete_object(Bucket=bucket, Key="undeleted", VersionId=marker_id)
    assert restore(s3_cluster, bucket, time, "--until", until, "--delete-newer") == {
        "skipped": 1, "newer": 1}
    assert read_bodies(s3_cluster, bucket) == {"tagged": b"new", "undeleted": b"new"}


def test_purged_key_counts_as_no_object(start_cluster):
    cluster = start_cluster(nodes=3, monitors=1, gateways=0, groups=1)
    cluster.run("bucket", "create", "bucket")
    cluster.put("bucket/key", b"body")
    set_versioning(cluster, "bucket", "enable")
    initial_count = cluster.scrub()["object_count"]
    cluster.run("purge", "bucket/key")
    assert cluster.scrub()["object_count"] == initial_count - 1

    def has_expected_counts(status):
        return all(node["up"] and node["disk"]["object_count"] == initial_count - 1
                   for node in status["nodes"])

    cluster.wait_for_status(has_expected_counts, "the status omits the trace row")
