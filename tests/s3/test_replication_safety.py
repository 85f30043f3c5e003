"""A replication reports no copy that does not exist, and destroys none that is the only one."""

import contextlib
import subprocess
import threading
import time
import urllib.request

import pytest

from harness import EXIT_FAILED, EXIT_UNAVAILABLE, PICKET, TIMEOUT_S, run_picket, wait_until
from replication_harness import (SOURCE_SETTINGS, UNAVAILABLE_RESPONSE, Replication, accept_losses,
                                 is_object_write, run_minio)
from s3_harness import read_response


@pytest.fixture
def minio(clients, tmp_path):
    with run_minio(tmp_path / "minio") as server:
        yield server.gateway


@pytest.fixture
def start_source(clients, start_cluster, gateway, bucket):
    """Returns a replication that is not yet created, by default to the shared cluster."""
    def start(destination=gateway, **settings):
        cluster = start_cluster(nodes=3, monitors=1, groups=2,
                                settings={**SOURCE_SETTINGS, **settings})
        return Replication(cluster, destination, f"{bucket}-replica")

    return start


def create_replication(replication, *keys):
    for key in keys:
        replication.put_object(key)
    replication.run("create")
    replication.wait_until_delivered()


def intercept_while(replication, is_down):
    return replication.intercept_requests(
        lambda _, forward: UNAVAILABLE_RESPONSE if is_down.is_set() else forward())


def read_copy(replication, key):
    return replication.remote.get_object(Bucket=replication.bucket, Key=key)["Body"].read()


def put_expiry_rule(s3, bucket, prefix="", rule_filter=None):
    s3.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration={"Rules": [
        {"Status": "Enabled", "Filter": rule_filter or {"Prefix": prefix},
         "Expiration": {"Days": 1}}]})


def wait_for_failing_keys(replication, *keys):
    wait_until(lambda: set(replication.run_json("pending")["keys"]) == set(keys)
               and replication.run_json("status")["last_error"], f"only {keys} are pending")


def test_status_page_shows_no_key(start_source):
    def refuse_request(request, forward):
        if not is_down.is_set():
            return forward()
        body = b"<Error><Code>AccessDenied</Code><Message>passport</Message></Error>"
        return b"HTTP/1.0 403 Forbidden\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body)

    def check_page(state):
        def fetch_page():
            with urllib.request.urlopen(f"http://{address}/") as response:
                page = response.read().decode()
            return state in page and page

        assert "passport" not in wait_until(fetch_page, f"the page shows {state!r}")
        assert b"passport" in cluster.run("feed", "status").stdout

    replication = start_source(feed_lag_warning_ms=1000)
    cluster, is_down = replication.cluster, threading.Event()
    address = cluster.get_process("monitor", 0)["status_address"]
    with replication.intercept_requests(refuse_request):
        create_replication(replication)
        is_down.set()
        replication.put_object("passport.jpg")
        check_page("retrying")
        check_page("s behind")
        replication.run("sync", expected_code=EXIT_FAILED)
        check_page("is incomplete")


def test_sync_from_an_empty_source_deletes_nothing(start_source):
    replication = start_source()
    create_replication(replication)
    replication.remote.put_object(Bucket=replication.bucket, Key="only", Body=b"copy")
    for option in ("--overwrite", "--confirm-data-loss"):
        assert "the source is empty" in replication.run("sync", option,
                                                        expected_code=EXIT_FAILED).stderr
    assert replication.list_remote_keys() == ["only"]


def test_lost_objects_keep_their_copies_until_the_loss_is_confirmed(start_source):
    replication = start_source(gateway_lifecycle_day_ms=500, gateway_lifecycle_interval_ms=200)
    cluster, bucket = replication.cluster, replication.bucket
    create_replication(replication, "expired", "replaced")
    cluster.wait_for_status(lambda status: not any(feed["backlog"]["stored_bytes"]
                                                   for feed in status["feeds"]),
                            "no row is left for a new primary")
    cluster.inject_fault("kill", "node:0", graceful=True)
    lost_keys = ["added", "expired", "replaced"]
    for key in lost_keys:
        replication.put_object(key, b"lost")
    replication.wait_until_delivered()
    for node_id in (1, 2):
        cluster.inject_fault("wipe_disk", f"node:{node_id}")
    for node_id in range(3):
        cluster.inject_fault("restart", f"node:{node_id}")
    wait_until(lambda: accept_losses(cluster), "both groups continue after their loss")
    put_expiry_rule(replication.s3, bucket, "expired")
    wait_until(lambda: replication.s3.list_objects_v2(Bucket=bucket)["KeyCount"] == 1
               and replication.run_json("status")["pending_count"] == 0, "the expiry is handled")
    assert replication.list_remote_keys() == lost_keys

    replication.run("sync", "--overwrite", "--timeout", 1, expected_code=EXIT_UNAVAILABLE)
    wait_for_failing_keys(replication, *lost_keys)
    replication.put_object("replaced", read_copy(replication, "replaced"))
    wait_for_failing_keys(replication, "added", "expired")
    assert [read_copy(replication, key) for key in lost_keys] == [b"lost"] * 3
    replication.sync("--confirm-data-loss")
    assert list(replication.check_equality()) == ["replaced"]


@pytest.mark.parametrize("rule_filter", [{}, {"Tag": {"Key": "trash", "Value": "later"}}])
def test_sync_restarts_the_age_of_an_object_that_was_uploaded_again(start_source, rule_filter):
    def get_copy_time():
        return remote.head_object(Bucket=bucket, Key="photo")["LastModified"]

    replication = start_source()
    remote, bucket = replication.remote, replication.bucket
    put_expiry_rule(remote, bucket, rule_filter=rule_filter)
    remote.put_object(Bucket=bucket, Key="photo", Body=b"image", ChecksumAlgorithm="CRC32")
    first_time = get_copy_time()
    time.sleep(20)  # Far more than the error that a comparison of the ages tolerates.
    replication.put_object("photo")
    replication.run("create", "--overwrite")
    replication.wait_until_delivered()
    assert get_copy_time() > first_time


def test_versioned_minio_completes_no_key_that_it_does_not_list(start_source, minio):
    replication = start_source(minio)
    remote, bucket = replication.remote, replication.bucket
    remote.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    create_replication(replication, "users/7", "users/8/a.jpg")
    for key in ("users/7", "users/8"):
        replication.delete_object(key)
    replication.wait_until_delivered()
    assert replication.list_remote_keys() == ["users/8/a.jpg"]
    replication.put_object("users/7/a.jpg")
    wait_for_failing_keys(replication, "users/7/a.jpg")
    versions = remote.list_object_versions(Bucket=bucket, Prefix="users/7")
    for version in versions["Versions"] + versions["DeleteMarkers"]:
        remote.delete_object(Bucket=bucket, Key="users/7", VersionId=version["VersionId"])
    replication.wait_until_delivered()
    assert len(replication.check_equality()) == 2


def test_minio_completes_no_object_that_it_drops(start_source, minio):
    replication = start_source(minio)
    bucket = replication.bucket
    create_replication(replication, "replaced")
    replication.gateway.send_request("PUT", f"/{bucket}/uncached", b"image", {"expires": "0"})
    replication.wait_until_delivered()
    assert replication.remote.head_object(Bucket=bucket, Key="uncached")["Metadata"] == {
        "picket-metadata": "AAg6ZXhwaXJlcwABMA=="}
    replication.put_object("replaced", b"", Metadata={"snowball-auto-extract": "true"})
    wait_for_failing_keys(replication, "replaced")


def test_header_that_minio_changes_keeps_no_key_pending(start_source, minio):
    replication = start_source(minio)
    remote, bucket = replication.remote, replication.bucket
    remote.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    replication.put_object("encrypted", Metadata={"x-amz-unencrypted-content-length": "5"})
    replication.gateway.send_request("PUT", f"/{bucket}/dated", b"image",
                                     {"expires": "Thu, 1 Oct 2037 07:28:00 GMT"})
    create_replication(replication)
    assert "picket-all-metadata" in remote.head_object(Bucket=bucket, Key="encrypted")["Metadata"]
    versions = remote.list_object_versions(Bucket=bucket)["Versions"]
    replication.sync()
    assert remote.list_object_versions(Bucket=bucket)["Versions"] == versions


def test_remove_succeeds_only_after_it_has_aborted_a_late_completion(start_source, minio):
    def hold_completion(request, forward):
        if is_down.is_set():
            return UNAVAILABLE_RESPONSE
        if not is_object_write(request):
            return forward()
        connection.sendall(request.data[:-1])
        last_bytes.append(request.data[-1:])
        is_down.set()
        return b""

    replication = start_source(minio, feed_lease_ms=6000)
    is_down, last_bytes = threading.Event(), []
    with replication.intercept_requests(hold_completion):
        create_replication(replication)
        with minio.connect() as connection:
            replication.put_object("avatar", b"old")
            assert is_down.wait(TIMEOUT_S)
            assert "--force" in replication.run("remove", "--timeout", 1,
                                                expected_code=EXIT_UNAVAILABLE).stderr
            for command in ("sync", "create"):
                assert "replication remove" in replication.run(command,
                                                               expected_code=EXIT_FAILED).stderr
            replication.add_destination(minio)  # No sync can check this URL.
            replication.run("remove")
            assert replication.remote.list_multipart_uploads(
                Bucket=replication.bucket, Prefix="avatar").get("Uploads", []) == []
            replication.remote.put_object(Bucket=replication.bucket, Key="avatar", Body=b"new")
            with contextlib.suppress(ConnectionError):  # MinIO may have closed the connection.
                connection.sendall(last_bytes[0])
                read_response(connection)
    assert read_copy(replication, "avatar") == b"new"


@pytest.mark.parametrize("store", ["gateway", "minio"])
def test_create_refuses_the_same_bucket_while_its_first_url_is_down(request, start_source, store):
    destination = request.getfixturevalue(store)
    replication = start_source(destination)
    cluster, bucket = replication.cluster, replication.bucket
    with replication.intercept_requests(lambda _, forward: forward()):
        create_replication(replication)
    cluster.run("destination", "add", "other", destination.endpoint, "--bucket", "*",
                "--access-key", destination.access_key, "--secret-file", "-",
                input=destination.secret_key.encode())
    assert "may be the same bucket" in cluster.run(
        "replication", "create", bucket, f"other/{bucket}", expected_code=EXIT_FAILED).stderr


def test_refused_create_keeps_a_replication_that_it_has_not_added(start_source):
    replication = start_source()
    cluster, bucket = replication.cluster, replication.bucket
    replication.remote.put_object(Bucket=bucket, Key="theirs", Body=b"image")
    cluster.inject_fault("pause", "gateway:0")
    with subprocess.Popen([PICKET, "--config", cluster.config, "replication", "create", bucket,
                           f"{bucket}/{bucket}"]) as creation:
        try:
            cluster.wait_for_status(lambda status: status["feeds"], "the replication is added")
        finally:
            creation.kill()
    cluster.inject_fault("resume", "gateway:0")
    replication.delete_object("pending")
    replication.run("create", expected_code=EXIT_FAILED)
    assert replication.run_json("pending")["keys"] == ["pending"]


def test_sync_repairs_a_full_backlog_under_a_new_url(start_source):
    def fill_backlog():
        for _ in range(20):
            keys.append(f"{len(keys):0500}")
            replication.put_object(keys[-1])
        return "dropped" in replication.run_json("status")["incomplete_reason"]

    replication = start_source(feed_max_bytes=20000)
    is_down, keys = threading.Event(), []
    with intercept_while(replication, is_down):
        create_replication(replication)
        is_down.set()
        wait_until(fill_backlog, "events are dropped")
    replication.add_destination(replication.remote_gateway)
    replication.sync("--overwrite")
    assert replication.list_remote_keys() == keys


def test_replication_continues_after_restore_bucket(start_source, tmp_path):
    replication = start_source()
    cluster, bucket = replication.cluster, replication.bucket
    cluster.run("monitor", "backup", tmp_path / "backup")
    cluster.run("bucket", "create", "videos")
    cluster.put("videos/old", b"video")
    cluster.inject_fault("kill", "all")
    cluster.inject_fault("wipe_disk", "monitor:0")
    run_picket("monitor", "bootstrap", "--config", cluster.get_process("monitor", 0)["config"])
    cluster.inject_fault("restart", "all")
    cluster.run("monitor", "rebuild", "--backup", tmp_path / "backup")
    cluster.wait_until_clean()
    replication.add_destination(replication.remote_gateway)
    (name,) = (item["name"] for item in cluster.run_json("bucket", "list")["buckets"]
               if item["name"].startswith("recovered-"))
    arguments = (f"{bucket}/{bucket}", "--wait", "--timeout", TIMEOUT_S)
    cluster.run("replication", "create", name, arguments[0])
    cluster.run("replication", "status", name, *arguments)
    cluster.run("monitor", "restore-bucket", "videos")
    cluster.put("videos/new", b"video")
    cluster.run("replication", "status", "videos", *arguments)
    assert replication.list_remote_keys() == ["new", "old"]


def test_multipart_object_with_the_most_metadata_keeps_its_tags(start_source):
    replication = start_source()
    replication.cluster.put(f"{replication.bucket}/video", bytes(65 << 20), "--tag", "album=1",
                            *(f"--metadata={index:03}=v" for index in range(256)))
    create_replication(replication)
    assert replication.remote.get_object_tagging(Bucket=replication.bucket, Key="video")[
        "TagSet"] == [{"Key": "album", "Value": "1"}]


def hold_first_write(replication, held_requests):
    """The first write of an object gets no response, and is not forwarded."""
    def handle_request(request, forward):
        if not is_object_write(request) or held_requests:
            return forward()
        held_requests.append(request.data)
        return b""

    return replication.intercept_requests(handle_request)


def test_status_counts_the_keys_that_a_late_request_may_change(start_source):
    replication = start_source()
    with hold_first_write(replication, []):
        create_replication(replication)
        replication.put_object("key")
        replication.wait_until_delivered()
        assert replication.run_json("status")["recheck_count"] > 0
    assert "purge them there too" in replication.cluster.run(
        "purge", f"{replication.bucket}/key").stderr


def test_remove_outlasts_a_write_to_picket_with_an_unknown_outcome(start_source):
    replication, held_requests = start_source(feed_lease_ms=30000), []
    with hold_first_write(replication, held_requests):
        create_replication(replication)
        replication.put_object("key")
        wait_until(lambda: held_requests, "a write is held")
        replication.run("remove")
    assert replication.remote_gateway.send_bytes(held_requests[0], "PUT").status == 403
