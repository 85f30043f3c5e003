"""Replication of a bucket to a second cluster and to MinIO."""

import base64
import hashlib
import itertools
import re
import shutil
import threading
from dataclasses import replace

import pytest

from harness import (EXIT_FAILED, EXIT_NOT_FOUND, EXIT_UNAVAILABLE, EXIT_USAGE, IS_SANITIZED,
                     TIMEOUT_S, Cluster, find_free_ports, wait_until)
from replication_harness import (CONTENT_FIELDS, SOURCE_SETTINGS, UNAVAILABLE_RESPONSE, MinioServer,
                                 Replication, is_object_write, list_keys, read_objects)
from s3_harness import (AWKWARD_KEYS, MIB, Gateway, create_key, make_bytes, read_peak_rss_mib,
                        read_response)

BUCKET_NUMBERS = itertools.count()
HEADERS = {"ContentType": "image/jpeg", "CacheControl": "max-age=60,  public",
           "ContentDisposition": 'inline; filename="a b.jpg"', "ContentEncoding": "identity",
           "ContentLanguage": "de", "Metadata": {"owner": "12", "camera": "a=b;  c"}}
MINIO_REFUSED_KEYS = ["a//b", "../up", "./here", "/lead", "k" * 1024]
MINIO_REFUSED_UPLOAD_KEYS = [*MINIO_REFUSED_KEYS, "directory/"]
PICKET_FIELDS = (*CONTENT_FIELDS, "ETag", "ChecksumCRC32", "ChecksumSHA256", "ChecksumType")
with_both_stores = pytest.mark.parametrize("store", ["picket", "minio"])


@pytest.fixture(scope="module")
def clusters(clients, tmp_path_factory):
    """The source and the destination, for the tests that stop no server."""
    pair = [Cluster(tmp_path_factory.mktemp(name)) for name in ("source", "destination")]
    try:
        for cluster in pair:
            cluster.start(nodes=3, monitors=1, groups=8,
                          settings={**SOURCE_SETTINGS, "feed_recheck_delay_ms": 20000})
        yield pair
    finally:
        for cluster in pair:
            cluster.close()
    for cluster in pair:
        cluster.check_logs()
        shutil.rmtree(cluster.directory)


@pytest.fixture(scope="module")
def minio(clients, tmp_path_factory):
    server = MinioServer(tmp_path_factory.mktemp("minio"))
    try:
        server.start()
        yield server
    finally:
        server.kill()
    shutil.rmtree(server.directory)


@pytest.fixture
def store():
    return "picket"


@pytest.fixture
def replication(request, clusters, store):
    remote = (request.getfixturevalue("minio").gateway if store == "minio"
              else Gateway.from_cluster(clusters[1]))
    return Replication(clusters[0], remote, f"replica-{next(BUCKET_NUMBERS)}")


@with_both_stores
def test_copy_follows_every_kind_of_change(replication, store):
    keys = [key for key in AWKWARD_KEYS if store == "picket" or key not in MINIO_REFUSED_KEYS]
    fields = PICKET_FIELDS if store == "picket" else CONTENT_FIELDS
    s3, bucket = replication.s3, replication.bucket

    def put_objects(seed):
        for key in keys:
            size = 0 if store == "minio" and key.endswith("/") else 999
            replication.put_object(key, make_bytes(size, seed + key), Tagging=f"seed={seed}",
                                   **HEADERS)
        replication.put_object(f"{seed}-empty", b"")
        replication.put_object(f"{seed}-chunked", make_bytes(5 * MIB, seed),
                               ChecksumAlgorithm="SHA256")
        replication.put_parts(f"{seed}-parts", [make_bytes(6 * MIB, seed), b"last part"],
                              ChecksumAlgorithm="CRC32", Tagging="a%20b=c%2Bd", **HEADERS)

    put_objects("initial")
    replication.run("create")
    replication.wait_until_delivered()
    assert len(replication.check_equality(fields)) == len(keys) + 3
    # Another store gets every body as an upload, whose ETag only the same parts reproduce.
    for key in ("initial-empty", "initial-parts"):
        assert replication.remote.head_object(Bucket=bucket, Key=key)["ETag"] == (
            s3.head_object(Bucket=bucket, Key=key)["ETag"])

    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    put_objects("live")
    replication.put_object("promoted", b"old")
    version = s3.put_object(Bucket=bucket, Key="promoted", Body=b"new")["VersionId"]
    replication.wait_until_delivered()
    replication.check_equality(fields)

    s3.delete_object(Bucket=bucket, Key="promoted", VersionId=version)
    s3.copy_object(Bucket=bucket, Key="copied", CopySource=f"{bucket}/live-empty")
    for key in keys[2:]:
        replication.delete_object(key)
    s3.delete_object_tagging(Bucket=bucket, Key=keys[0])
    replication.put_tags("live-parts", {"changed": "1"})
    # No request header can hold these.
    large_tags = {str(index): ("真" if store == "picket" else "t") * 256 for index in range(10)}
    replication.put_tags(keys[1], large_tags)
    s3.copy_object(Bucket=bucket, Key="large-tags", CopySource={"Bucket": bucket, "Key": keys[1]})
    replication.wait_until_delivered()
    assert replication.check_equality(fields)["large-tags"]["tags"] == large_tags


@with_both_stores
def test_native_metadata_is_kept(replication, clusters, store):
    metadata = {"Upper": "line\nbreak", "plain": "1", "name": "é", "empty": ""}
    path = f"{replication.bucket}/{'k' * 200}"
    replication.run("create")
    replication.cluster.put(path, b"image", *(f"--metadata={name}={value}"
                                              for name, value in metadata.items()))
    if store == "picket":
        full_path = f"{replication.bucket}/{'真' * 341}"
        replication.cluster.put(full_path, b"image", *(f"--metadata={index:03}={'v' * 29}"
                                                       for index in range(256)))
    replication.wait_until_delivered()
    if store == "picket":
        assert clusters[1].run_json("stat", path)["metadata"] == metadata
        assert len(clusters[1].run_json("stat", full_path)["metadata"]) == 256
        return
    copy = replication.remote.head_object(Bucket=replication.bucket, Key="k" * 200)["Metadata"]
    assert copy["plain"] == "1"
    assert base64.b64decode(copy["picket-metadata"]) == (
        b"\0\5Upper\0\12line\nbreak\0\5empty\0\0\0\4name\0\2\xc3\xa9")


def test_key_that_the_store_would_rename_leaves_the_other_key_alone(clusters, minio):
    replication = Replication(clusters[0], minio.gateway, "renamed")
    replication.put_object("lead", b"regular")
    replication.run("create")
    replication.wait_until_delivered()
    for key in MINIO_REFUSED_UPLOAD_KEYS:
        replication.put_object(key)
    replication.put_object("later")
    wait_until(lambda: sorted(replication.run_json("pending")["keys"])
               == sorted(MINIO_REFUSED_UPLOAD_KEYS), "only the refused keys are pending")
    for key in MINIO_REFUSED_UPLOAD_KEYS:
        replication.delete_object(key)
    replication.wait_until_delivered()
    assert list(replication.check_equality()) == ["later", "lead"]


@pytest.mark.parametrize("store", ["minio"])
@pytest.mark.parametrize("keys", [("a", "a/b"), ("a/b/c", "a"), ("e/", "e__XLDIR__")], ids=str)
def test_key_that_the_store_cannot_hold_beside_another_is_reported(replication, keys):
    replication.put_object(keys[0], b"" if keys[0].endswith("/") else b"first")
    replication.run("create")
    replication.wait_until_delivered()
    replication.put_object(keys[1], b"second")
    wait_until(lambda: not replication.run_json("status")["is_complete"], "the key is refused")
    assert replication.run_json("pending")["keys"] == [keys[1]]
    replication.delete_object(keys[1])
    replication.wait_until_delivered()
    assert list(replication.check_equality()) == [keys[0]]


def test_destination_can_be_replicated_onward(replication, clusters, minio):
    replication.run("create")
    onward = Replication(clusters[1], minio.gateway, replication.bucket)
    onward.run("create")
    replication.put_object("photo")
    for step in (replication, onward):
        step.wait_until_delivered()
    assert onward.list_remote_keys() == ["photo"]


def test_large_object_needs_bounded_memory(start_cluster, minio):
    cluster = start_cluster(nodes=3, monitors=1, settings=SOURCE_SETTINGS)
    replication = Replication(cluster, minio.gateway, "large")
    body = make_bytes(MIB + 1) * (70 if IS_SANITIZED else 330)
    cluster.put("large/video", body)
    replication.run("create")
    replication.wait_until_delivered()
    assert IS_SANITIZED or read_peak_rss_mib(cluster.get_process("gateway", 0)) < 250
    assert read_objects(replication.remote, "large")["video"]["digest"] == (
        hashlib.sha1(body).hexdigest())
    replication.remote.delete_object(Bucket="large", Key="video")


@with_both_stores
def test_sync_sends_only_what_differs(replication):
    written_keys = []

    def record_write(request, forward):
        if is_object_write(request):
            written_keys.append(re.match(r"/[^/]*/(\w*)", request.path)[1])
        return forward()

    for key in ("equal", "body", "metadata", "tags", "missing"):
        replication.put_object(key, Tagging="a=1")
    replication.put_parts("parts", [make_bytes(5 * MIB), b"last part"])
    replication.cluster.put(f"{replication.bucket}/native", b"without an etag")
    with replication.intercept_requests(record_write):
        replication.run("create")
        replication.wait_until_delivered()
        remote, bucket = replication.remote, replication.bucket
        remote.put_object(Bucket=bucket, Key="body", Body=b"other", Tagging="a=1")
        remote.put_object(Bucket=bucket, Key="metadata", Body=b"image", Tagging="a=1",
                          Metadata={"extra": "1"})
        remote.delete_object_tagging(Bucket=bucket, Key="tags")
        remote.delete_object(Bucket=bucket, Key="missing")
        remote.put_object(Bucket=bucket, Key="extra", Body=b"image")
        written_keys.clear()
        replication.sync()
        assert set(written_keys) == {"body", "metadata", "tags", "missing", "extra"}
    replication.check_equality()


def test_damaged_body_is_refused_and_sent_again(replication):
    statuses = []

    def damage_first_write(request, forward):
        if is_object_write(request) and not statuses:
            request.data = request.data[:-1] + b"!"
            response = forward()
            statuses.append(response[9:12])
            return response
        return forward()

    replication.cluster.put(f"{replication.bucket}/photo", b"image")
    with replication.intercept_requests(damage_first_write):
        replication.run("create")
        replication.wait_until_delivered()
    assert statuses == [b"400"]
    replication.check_equality()


def test_create_refuses_what_would_destroy_objects(replication, clusters):
    remote, bucket = replication.remote, replication.bucket
    remote.put_object(Bucket=bucket, Key="theirs", Body=b"image")
    assert "the source is empty" in replication.run("create", "--overwrite",
                                                    expected_code=EXIT_FAILED).stderr
    replication.put_object("ours")
    assert "--overwrite" in replication.run("create", expected_code=EXIT_FAILED).stderr
    replication.run("status", expected_code=EXIT_NOT_FOUND)
    assert replication.list_remote_keys() == ["theirs"]

    replication.run("create", "--overwrite")
    replication.run("create")
    replication.wait_until_delivered()
    assert replication.list_remote_keys() == ["ours"]

    replication.add_destination(replication.gateway, clusters[1])
    assert "is the source of a replication" in clusters[1].run(
        "replication", "create", bucket, f"{bucket}/{bucket}", "--overwrite",
        expected_code=EXIT_FAILED).stderr
    replication.put_object("later")
    replication.wait_until_delivered()
    assert list(replication.check_equality()) == ["later", "ours"]


@with_both_stores
def test_target_has_one_replication_under_any_url(replication, clusters, minio, store):
    def create_replication(source, gateway, expected_code):
        name = f"{bucket}-other"
        clusters[0].run("destination", "add", name, gateway.endpoint, "--bucket", "*",
                        "--access-key", gateway.access_key, "--secret-file", "-",
                        input=gateway.secret_key.encode())
        return clusters[0].run("replication", "create", source, f"{name}/{bucket}",
                               expected_code=expected_code).stderr

    bucket = replication.bucket
    replication.s3.create_bucket(Bucket=f"{bucket}-2")
    other_store = minio.gateway if store == "picket" else Gateway.from_cluster(clusters[1])
    other_store.create_boto_client().create_bucket(Bucket=bucket)
    with replication.intercept_requests(lambda _, forward: forward()):
        replication.run("create")
        for source in (bucket, f"{bucket}-2"):
            assert "is the same bucket" in create_replication(source, replication.remote_gateway,
                                                              EXIT_FAILED)
    assert "does not answer" in create_replication(f"{bucket}-2", other_store, EXIT_FAILED)
    create_replication(bucket, other_store, 0)


def test_create_names_what_is_wrong_with_the_destination(replication, clusters):
    gateway, bucket = replication.remote_gateway, replication.bucket
    for destination, message in [
            (replace(gateway, secret_key="wrong-secret"), "SignatureDoesNotMatch"),
            (create_key(clusters[1], "--read", bucket), "AccessDenied"),
            (replace(gateway, endpoint=f"http://127.0.0.1:{find_free_ports(1)}"), "refused"),
            (replace(gateway, endpoint=gateway.endpoint + "/path"), "no path"),
            (replication.gateway, "is the source of a replication")]:
        replication.add_destination(destination)
        assert message in replication.run("create", expected_code=EXIT_FAILED).stderr
    replication.add_destination(gateway)
    for target, expected_code, message in [(f"{bucket}/absent", EXIT_FAILED, "NoSuchBucket"),
                                           (bucket, EXIT_USAGE, "NAME/REMOTE_BUCKET"),
                                           ("unknown/photos", None, "unknown")]:
        assert message in clusters[0].run("replication", "create", bucket, target,
                                          expected_code=expected_code).stderr
    assert bucket not in [feed["bucket"] for feed in clusters[0].get_status()["feeds"]]


def test_new_url_gets_nothing_before_a_sync(replication, minio):
    replication.put_object("first")
    replication.run("create")
    replication.wait_until_delivered()
    moved = Replication(replication.cluster, minio.gateway, replication.bucket)
    assert "URL has changed" in moved.run_json("status")["incomplete_reason"]
    moved.put_object("second")
    moved.sync()
    moved.wait_until_delivered()
    assert list(moved.check_equality()) == ["first", "second"]


def test_restored_url_needs_a_new_check(replication, minio):
    cluster, bucket, gateway = replication.cluster, replication.bucket, replication.remote_gateway
    replication.run("create")
    replication.wait_until_delivered()
    Replication(cluster, minio.gateway, bucket)
    other = Replication(cluster, gateway, f"{bucket}-2")
    other.put_object("key")
    other_arguments = (other.bucket, f"{other.bucket}/{bucket}")
    cluster.run("replication", "create", *other_arguments)
    cluster.run("replication", "status", *other_arguments, "--wait", "--timeout", TIMEOUT_S)

    replication.add_destination(gateway)
    assert "URL has changed" in replication.run_json("status")["incomplete_reason"]
    replication.put_object("key")
    replication.delete_object("key")
    replication.run("create")  # A repeated create must not discard the pending events.
    assert "is the same bucket" in replication.run("sync", "--overwrite", "--timeout", TIMEOUT_S,
                                                   expected_code=EXIT_FAILED).stderr
    assert set(replication.run_json("pending")["keys"]) == {"key"}
    assert replication.list_remote_keys() == ["key"]


@pytest.mark.parametrize("trigger", ["tags", "source_config", "third_cluster", "absent_bucket"])
def test_apply_deletes_removes_only_unchanged_copies(replication, clusters, start_cluster, trigger,
                                                     tmp_path):
    def apply_deletes(cluster, expected_code):
        return replication.run("apply-deletes", "--remote-config", cluster.config,
                               "--failover-point", tmp_path / "point",
                               expected_code=expected_code).stderr

    remote, bucket = replication.remote, replication.bucket
    if trigger == "third_cluster":
        third = start_cluster(nodes=3, monitors=1, groups=8)
        third.run("bucket", "create", bucket)
        third.put(f"{bucket}/plain", b"no copy")
    keys = ["parts", "plain", "retagged", "tagged", "untagged"]
    replication.put_parts("parts", [b"image"], Tagging="a=1")
    for key in keys[1:]:
        replication.put_object(key, Tagging="a=1")
    is_down = threading.Event()
    with replication.intercept_requests(
            lambda _, forward: UNAVAILABLE_RESPONSE if is_down.is_set() else forward()):
        replication.run("create")
        replication.wait_until_delivered()
        replication.put_tags("retagged", {"a": "2"})
        replication.s3.delete_object_tagging(Bucket=bucket, Key="untagged")
        replication.wait_until_delivered()
        is_down.set()
        for key in keys:
            replication.delete_object(key)
        clusters[1].run("replication", "mark-failover", bucket, tmp_path / "point")
        if trigger == "tags":
            remote.put_object_tagging(Bucket=bucket, Key="tagged",
                                      Tagging={"TagSet": [{"Key": "retain", "Value": "yes"}]})
            errors = apply_deletes(clusters[1], EXIT_FAILED)
            assert replication.list_remote_keys() == ["tagged"]
            assert "tagged: the second site has tagged" in errors
        elif trigger == "source_config":
            assert "the source cluster" in apply_deletes(clusters[0], EXIT_USAGE)
        elif trigger == "third_cluster":
            assert "another cluster" in apply_deletes(third, EXIT_USAGE)
            assert third.get(f"{bucket}/plain") == b"no copy"
        else:
            for key in keys:
                remote.delete_object(Bucket=bucket, Key=key)
            remote.delete_bucket(Bucket=bucket)
            assert "does not exist" in apply_deletes(clusters[1], EXIT_NOT_FOUND)


def test_apply_deletes_keeps_a_copy_only_if_it_was_promoted_after_the_failover(replication,
                                                                               clusters, tmp_path):
    remote, bucket = replication.remote, replication.bucket
    remote.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})

    def promote_copy(key):
        version_id = remote.put_object(Bucket=bucket, Key=key, Body=b"newer")["VersionId"]
        remote.delete_object(Bucket=bucket, Key=key, VersionId=version_id)

    keys = ("after", "before")
    for key in keys:
        replication.put_object(key)
    is_down = threading.Event()
    with replication.intercept_requests(
            lambda _, forward: UNAVAILABLE_RESPONSE if is_down.is_set() else forward()):
        replication.run("create")
        replication.wait_until_delivered()
        is_down.set()
        for key in keys:
            replication.delete_object(key)
        promote_copy("before")
        clusters[1].run("replication", "mark-failover", bucket, tmp_path / "point")
        promote_copy("after")
        replication.run("apply-deletes", "--remote-config", clusters[1].config,
                        "--failover-point", tmp_path / "point", expected_code=EXIT_FAILED)
        assert replication.list_remote_keys() == ["after"]


def test_apply_deletes_replaces_the_copy_of_a_destroyed_version(replication, clusters, tmp_path):
    s3, bucket = replication.s3, replication.bucket
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    version_ids = {}
    for key in ("promoted", "rewritten"):
        replication.put_object(key, make_bytes(5 * MIB), Tagging="a=1", **HEADERS)
        version_ids[key] = s3.put_object(Bucket=bucket, Key=key, Body=b"destroyed")["VersionId"]
    is_down = threading.Event()
    with replication.intercept_requests(
            lambda _, forward: UNAVAILABLE_RESPONSE if is_down.is_set() else forward()):
        replication.run("create")
        replication.wait_until_delivered()
        is_down.set()
        for key, version_id in version_ids.items():
            s3.delete_object(Bucket=bucket, Key=key, VersionId=version_id)
        clusters[1].run("replication", "mark-failover", bucket, tmp_path / "point")
        replication.remote.put_object(Bucket=bucket, Key="rewritten", Body=b"second site")
        for copy_count in (1, 0):
            assert replication.run_json("apply-deletes", "--remote-config", clusters[1].config,
                                        "--failover-point", tmp_path / "point") == {
                "delete_count": 0, "copy_count": copy_count, "undecided_count": 0}
        fields = (*CONTENT_FIELDS, "ETag")
        assert read_objects(replication.remote, bucket, fields)["promoted"] == (
            read_objects(s3, bucket, fields)["promoted"])
        assert clusters[1].get(f"{bucket}/rewritten") == b"second site"


@pytest.mark.parametrize("store", ["minio"])
def test_apply_deletes_refuses_every_cluster_for_another_store(replication, clusters):
    replication.run("create")
    assert "not a Picket cluster" in replication.run(
        "apply-deletes", "--remote-config", clusters[1].config, "--failover-time",
        "2020-01-01T00:00:00Z", expected_code=EXIT_USAGE).stderr


@pytest.mark.parametrize("store, late_part", [
    ("picket", "put"), ("picket", "body"), ("picket", "completion"), ("minio", "put"),
    ("minio", "body")])
def test_late_write_does_not_undo_a_delete(replication, late_part):
    late_requests = []
    has_listed_uploads = threading.Event()
    connections = []

    def hold_first_write(request, forward):
        if not is_object_write(request) or late_requests:
            return forward()
        connections.append(replication.remote_gateway.connect() if late_part == "body" else None)
        if connections[0]:
            connections[0].sendall(request.data[:-1])
        late_requests.append(request.data)
        return b""

    def refuse_aborts(request, forward):
        """Only the abort that precedes the key's next delivery succeeds."""
        if late_requests and request.command == "GET" and "uploads" in request.path:
            has_listed_uploads.set()
        is_abort = request.command == "DELETE" and "uploadId" in request.path
        if is_abort and late_requests and not has_listed_uploads.is_set():
            return UNAVAILABLE_RESPONSE
        return hold_first_write(request, forward)

    with replication.intercept_requests(refuse_aborts):
        replication.run("create")
        replication.wait_until_delivered()
        if late_part == "completion":
            replication.put_parts("photo", [b"image"])
        else:
            replication.put_object("photo")
        wait_until(lambda: late_requests, "the write is held")
        replication.delete_object("photo")
        replication.wait_until_delivered()
        with connections[0] or replication.remote_gateway.connect() as connection:
            connection.sendall(late_requests[0][-1 if connections[0] else 0:])
            assert read_response(connection).status >= 400
        assert replication.list_remote_keys() == []


@pytest.mark.parametrize("store", ["minio"])
def test_late_write_that_another_store_accepts_is_repaired(replication):
    is_dropped = threading.Event()

    def drop_first_write(request, forward):
        if not is_object_write(request) or is_dropped.is_set():
            return forward()
        is_dropped.set()
        return b""

    with replication.intercept_requests(drop_first_write):
        replication.run("create")
        replication.wait_until_delivered()
        replication.put_object("photo")
        assert is_dropped.wait(TIMEOUT_S)
        replication.delete_object("photo")
        replication.wait_until_delivered()
        replication.remote.put_object(Bucket=replication.bucket, Key="photo", Body=b"image")
        wait_until(lambda: not replication.list_remote_keys(), "the key is compared once more")


def test_initial_copy_survives_its_gateway_and_never_ends_early(start_cluster, clusters):
    cluster = start_cluster(nodes=3, monitors=1, settings=SOURCE_SETTINGS)
    replication = Replication(cluster, Gateway.from_cluster(clusters[1]), "resumed")
    keys = [f"{index:04}" for index in range(1100)]
    for key in keys:
        assert replication.gateway.send_request("PUT", f"/resumed/{key}", b"image").status == 200
    refused_paths = {"/resumed/0001", "/resumed/1099"}

    def refuse_some_writes(request, forward):
        is_refused = request.path.partition("?")[0] in refused_paths
        return b"HTTP/1.0 400 Bad\r\nContent-Length: 0\r\n\r\n" if is_refused else forward()

    with replication.intercept_requests(refuse_some_writes):
        replication.run("create")
        wait_until(replication.list_remote_keys, "the copy has begun")
        cluster.inject_fault("kill", "gateway:0")
        for key in ("0000", "0500", "1098"):
            cluster.run("delete", f"resumed/{key}")
        cluster.inject_fault("restart", "gateway:0")
        wait_until(lambda: set(replication.run_json("pending")["keys"]) == {"0001", "1099"},
                   "only the refused keys are pending")
        assert not replication.run_json("status")["is_complete"]
        replication.remote.delete_object(Bucket="resumed", Key="0002")
        replication.run("sync", "--timeout", 0.1, expected_code=EXIT_UNAVAILABLE)
        refused_paths.clear()
        replication.wait_until_delivered()
    assert replication.list_remote_keys() == list_keys(replication.s3, "resumed")


def test_object_whose_chunks_are_reclaimed_during_its_copy(start_cluster, clusters):
    cluster = start_cluster(nodes=3, monitors=1, groups=8,
                            settings={**SOURCE_SETTINGS, "client_reclaim_interval_ms": 200})
    replication = Replication(cluster, Gateway.from_cluster(clusters[1]), "reclaimed")
    remote = replication.remote
    remote.put_bucket_versioning(Bucket="reclaimed", VersioningConfiguration={"Status": "Enabled"})
    has_started, is_reclaimed = threading.Event(), threading.Event()

    def hold_upload(request, forward):
        if request.path.startswith("/reclaimed/video?uploads"):
            has_started.set()
            while not is_reclaimed.wait(5):  # Interim responses prevent the request's timeout.
                request.wfile.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        return forward()

    with replication.intercept_requests(hold_upload):
        replication.run("create")
        replication.wait_until_delivered()
        try:
            replication.put_parts("video", [make_bytes(5 * MIB), b"last part"])
            assert has_started.wait(TIMEOUT_S)
            replication.put_object("video", b"new")
            wait_until(lambda: cluster.run_json("bucket", "usage", "reclaimed")["body_bytes"] == 3,
                       "the chunks are reclaimed")
        finally:
            is_reclaimed.set()
        replication.wait_until_delivered()
    replication.check_equality()
    versions = remote.list_object_versions(Bucket="reclaimed")
    assert {item["Size"] for item in versions["Versions"]} == {3}
    assert "DeleteMarkers" not in versions


def test_full_backlog_stops_no_upload_and_needs_a_sync(start_cluster, clusters):
    cluster = start_cluster(nodes=3, monitors=1, groups=8,
                            settings={**SOURCE_SETTINGS, "feed_max_bytes": 64 << 10})
    replication = Replication(cluster, Gateway.from_cluster(clusters[1]), "overflow")
    is_down = threading.Event()
    replication.put_object("deleted")
    with replication.intercept_requests(
            lambda _, forward: UNAVAILABLE_RESPONSE if is_down.is_set() else forward()):
        replication.run("create")
        replication.wait_until_delivered()
        is_down.set()
        indexes = itertools.count()

        def fill_backlog():
            for index in itertools.islice(indexes, 50):
                replication.put_object(f"{index}-{'k' * 500}")
            return "dropped" in replication.run_json("status")["incomplete_reason"]

        wait_until(fill_backlog, "events are dropped")
        replication.delete_object("deleted")
        assert not replication.run_json("pending")["is_complete"]
        is_down.clear()
        cluster.wait_for_status(lambda status: any("replication sync" in problem
                                                   for problem in status["problems"]),
                                "the status asks for a sync")
        replication.run("status", "--wait", expected_code=EXIT_FAILED)
        replication.sync()
        replication.wait_until_delivered()
    assert "deleted" not in replication.check_equality()
    cluster.wait_until_healthy()


def test_sync_compares_every_range_of_a_partitioned_bucket(clusters):
    clusters[0].run("bucket", "create", "partitioned", "--partition-depth", 1)
    replication = Replication(clusters[0], Gateway.from_cluster(clusters[1]), "partitioned")
    body = make_bytes(MIB + 1) * 64
    replication.put_object("user/video", body, ChecksumAlgorithm="CRC32")
    replication.run("create")
    replication.wait_until_delivered()
    expected = replication.check_equality(PICKET_FIELDS)
    etag = base64.b64encode(expected["user/video"]["ETag"].strip('"').encode()).decode()
    assert replication.remote_gateway.send_request(
        "PUT", "/partitioned/user/video", body[:-1] + bytes([body[-1] ^ 1]),
        {"x-picket-replication": 0, "x-picket-etag": etag}).headers["etag"] == (
            expected["user/video"]["ETag"])
    replication.sync()
    replication.check_equality(PICKET_FIELDS)
