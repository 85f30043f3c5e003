"""The procedures of docs/backup.md keep every object, or name it and fail."""

import base64
import datetime
import http.client
import re
import shutil
import socket
import threading
import time
from dataclasses import replace

import pytest

from backup_harness import DESCRIPTION_KEY, BackupPair
from harness import PICKET, Cluster
from s3_harness import (AWKWARD_KEYS, MIB, Gateway, make_bytes, make_public_policy,
                        send_unsigned_request)

HEADERS = {"ContentType": "image/jpeg", "CacheControl": "max-age=60"}
LIFECYCLE_RULE = {"ID": "daily", "Status": "Enabled", "Filter": {"Prefix": "incoming/"},
                  "Expiration": {"Days": 1}}
ALL_PROGRAMS = ("picket-backup", "aws")
BACKUP_COMMAND = "picket-backup backup picket:photos backup:photos"
CHECK_COMMAND = "picket-backup check picket:photos backup:photos"
# picket-backup uploads an object of this size in parts.
MULTIPART_BYTES = 65 * MIB
# Its upload takes at least 9 s.
SLOW_UPLOAD_PROGRAM = """
from pathlib import Path
from picket_backup import config, remote
remote.INACTIVITY_TIMEOUT_S = 6
store = remote.Remote(config.load_remote_config(Path(".config/picket/backup.conf"), "backup"))
store.send_request("PUT", b"/bucket/key", body=bytes(64 << 20)).close()
"""
FIXED_TIME = {b"Last-Modified": b"Wed, 01 Jan 2020 00:00:00 GMT"}
FIXED_ETAG = {b"ETag": b'"fixed"'}


@pytest.fixture(scope="module")
def remote_gateway(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("backup-cluster"))
    try:
        cluster.start(nodes=3, monitors=1, settings={"gateway_threads": 2})
        yield Gateway.from_cluster(cluster)
    finally:
        cluster.close()
    cluster.check_logs()
    shutil.rmtree(cluster.directory)


@pytest.fixture
def pair(clients, s3_cluster, remote_gateway, bucket, tmp_path):
    return BackupPair(s3_cluster, remote_gateway, bucket, tmp_path)


def read_objects(s3, bucket):
    responses = {item["Key"]: s3.get_object(Bucket=bucket, Key=item["Key"])
                 for item in s3.list_objects_v2(Bucket=bucket).get("Contents", [])
                 if item["Key"] != DESCRIPTION_KEY}
    return {key: (response["Body"].read(), response["Metadata"], *map(response.get, HEADERS))
            for key, response in responses.items()}


def read_configuration(s3, bucket):
    return (s3.get_bucket_policy(Bucket=bucket)["Policy"].strip(),
            s3.get_public_access_block(Bucket=bucket)["PublicAccessBlockConfiguration"],
            s3.get_bucket_tagging(Bucket=bucket)["TagSet"],
            s3.get_bucket_cors(Bucket=bucket)["CORSRules"],
            s3.get_bucket_lifecycle_configuration(Bucket=bucket)["Rules"])


def put_video(s3, bucket, *parts):
    upload = {"Bucket": bucket, "Key": "video"}
    upload["UploadId"] = s3.create_multipart_upload(**upload, **HEADERS)["UploadId"]
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [
        {"PartNumber": index, "ETag": s3.upload_part(**upload, PartNumber=index, Body=part)["ETag"]}
        for index, part in enumerate(parts, 1)]})


def put_objects(s3, bucket, seed):
    for key in ("a", "a/b", "a b+c", *AWKWARD_KEYS):
        s3.put_object(Bucket=bucket, Key=key, Body=make_bytes(1000, f"{seed}{key}"),
                      Metadata={"owner": key.encode().hex()}, **HEADERS)
    put_video(s3, bucket, make_bytes(6 * MIB, seed), b"last part")


def format_error_response(status, code):
    body = f"<Error><Code>{code}</Code></Error>"
    return f"HTTP/1.0 {status} Error\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()


def override_headers(values):
    """Returns a request handler that gives each response the header fields in `values`."""
    def handle_request(_, forward):
        response = forward()
        for name, value in values.items():
            response = re.sub(rb"(?i)\n%s: .*\r" % name, b"\n%s: %s\r" % (name, value), response)
        return response
    return handle_request


def test_deleted_bucket_is_restored_from_its_backup(pair):
    s3, bucket = pair.s3, pair.bucket
    s3.put_bucket_policy(Bucket=bucket, Policy=make_public_policy(f"{bucket}/a*"))
    s3.put_public_access_block(Bucket=bucket, PublicAccessBlockConfiguration={
        "BlockPublicPolicy": True, "RestrictPublicBuckets": True})
    s3.put_bucket_tagging(Bucket=bucket, Tagging={"TagSet": [{"Key": "team", "Value": "a"}]})
    s3.put_bucket_cors(Bucket=bucket, CORSConfiguration={
        "CORSRules": [{"AllowedOrigins": ["*"], "AllowedMethods": ["GET"]}]})
    s3.put_bucket_lifecycle_configuration(Bucket=bucket,
                                          LifecycleConfiguration={"Rules": [LIFECYCLE_RULE]})
    put_objects(s3, bucket, seed=1)
    pair.put_native_object("native", {}, b"stored without an ETag")
    pair.put_native_object("deleted", {}, b"deleted by mistake")
    pair.run_section("Back up", ALL_PROGRAMS)

    put_objects(s3, bucket, seed=2)
    pair.delete_object("deleted")
    pair.run_section("Back up", ALL_PROGRAMS)
    [record] = [item[0] for key, item in read_objects(pair.remote, bucket).items()
                if key.endswith("Z/deleted")]
    assert record[:-32].endswith(b"}deleted by mistake")

    objects, configuration = read_objects(s3, bucket), read_configuration(s3, bucket)
    assert pair.run_script(BACKUP_COMMAND) == f"{len(objects)} unchanged, 0 failed\n"
    pair.delete_objects()
    s3.delete_bucket(Bucket=bucket)
    assert "NoSuchBucket" in pair.run_script(BACKUP_COMMAND, expected_code=1)
    pair.run_section("Restore", ALL_PROGRAMS)
    assert read_objects(s3, bucket) == objects
    assert read_configuration(s3, bucket) == configuration


def test_migration_follows_replaces_and_deletes(pair):
    remote, bucket = pair.remote, pair.bucket
    remote.create_bucket(Bucket=bucket)
    put_objects(remote, bucket, seed=1)
    remote.put_object(Bucket=bucket, Key="b", Body=b"image", Metadata={"visibility": "public"})
    pair.run_section("Migrate")
    put_objects(remote, bucket, seed=2)
    remote.put_object(Bucket=bucket, Key="b", Body=b"image", Metadata={"visibility": "private"})
    remote.delete_object(Bucket=bucket, Key="a")
    output = pair.run_script("picket-backup check --mirror old:videos picket:videos", 1)
    for message in ("'a': it is missing", "'b': the metadata", "'video': the content"):
        assert message in output
    pair.run_section("Migrate")
    assert read_objects(pair.s3, bucket) == read_objects(remote, bucket)
    assert (pair.s3.head_object(Bucket=bucket, Key="video")["ETag"]
            == remote.head_object(Bucket=bucket, Key="video")["ETag"])
    assert "copied" not in pair.run_section("Migrate")


@pytest.mark.parametrize("source_headers, copy_headers", [
    (FIXED_TIME, {}), (FIXED_TIME | FIXED_ETAG, FIXED_TIME | FIXED_ETAG)])
def test_migration_follows_changes_that_keep_the_time(pair, source_headers, copy_headers):
    pair.remote.create_bucket(Bucket=pair.bucket)
    with (pair.intercept_requests("old", override_headers(source_headers)),
          pair.intercept_requests("picket", override_headers(copy_headers))):
        for body, owner in ((b"old", "1"), (b"old", "2"), (b"new", "2")):
            pair.remote.put_object(Bucket=pair.bucket, Key="a", Body=body,
                                   Metadata={"owner": owner})
            pair.run_script("picket-backup backup --mirror old:videos picket:videos")
            assert read_objects(pair.s3, pair.bucket) == read_objects(pair.remote, pair.bucket)


def test_migration_from_an_empty_bucket_deletes_nothing(pair):
    pair.remote.create_bucket(Bucket=pair.bucket)
    pair.put_object("a")
    assert "is empty" in pair.run_section("Migrate", expected_code=1)
    assert pair.list_keys() == ["a"]


KEY_SETS = {
    "unicode_forms": [f"users/Jos\u00e9/{index}.jpg" for index in range(20)]
    + ["users/Jose\u0301/avatar.jpg", "users/Jose\u0301/1.jpg"],
    "empty_segments": ["plain.jpg", "uploads//a.jpg", "uploads/a.jpg",
                       "cache/https://example.com/b.jpg"],
    "directory_markers": ["albums/1/a.jpg", "albums/2/", "albums/2"],
    "dot_segments_and_long_keys": ["a/./b", "a/../c", "..", "k" * 1024, "k" * 1023, "é" * 512]}


@pytest.mark.parametrize("name", KEY_SETS)
def test_every_key_is_restored(pair, name):
    for key in KEY_SETS[name]:
        pair.put_object(key, b"" if key.endswith("/") else key.encode())
    pair.check_round_trip()
    assert pair.list_keys() == sorted(KEY_SETS[name])
    assert pair.run_script(BACKUP_COMMAND) == f"{len(KEY_SETS[name])} replaced, 0 failed\n"


def test_listings_have_several_pages(pair):
    for index in range(1001):
        assert pair.gateway.send_request("PUT", f"/{pair.bucket}/a%20%2B{index}").status == 200
    assert pair.run_script(BACKUP_COMMAND) == "1001 copied, 0 failed\n"


def test_all_metadata_is_restored(pair):
    pair.put_object("s3", Expires=datetime.datetime(2032, 1, 1), ContentEncoding="gzip",
                    Metadata={"tier": "gold", "btime": "2020-01-01T00:00:00Z", "content-type": "a"})
    pair.put_native_object("native", {
        "Owner": "7", "owner": "8", "camera model": "X100", "caption": "two\nlines", "empty": "",
        "padded": " a ", "spaces": "a  b", "city": "Åre à", ":custom": "1", ":expires": "never"})
    pair.check_round_trip()


def test_objects_at_the_metadata_limits_are_restored(pair):
    pair.put_object("\u201bquoted\u2019.jpg")
    pair.put_object("entries", Metadata={f"k{index}": "v" for index in range(249)})
    pair.put_native_object("native", {"exif": "x" * 7500})
    pair.check_round_trip()


def test_many_metadata_names_are_restored(pair):
    for entry_count in (130, 139, 140, 200):
        metadata = {f"{index:022}": "v" * 13 for index in range(entry_count)}
        pair.put_native_object(f"{entry_count}{'é' * 510}", metadata)
    pair.put_native_object("é" * 512, {f"{index:015}": "v" for index in range(249)} | {"A": ""})
    pair.check_round_trip()


@pytest.mark.parametrize("size", [1, MULTIPART_BYTES])
def test_largest_native_metadata_is_restored(pair, size):
    metadata = {f":{index:03}": "v" * 28 for index in range(256)}
    pair.put_native_object("é" * 512, metadata, bytes(size))
    pair.check_round_trip()


def test_backup_follows_changed_metadata(pair):
    pair.put_object("a.jpg", ContentType="text/html", Metadata={"visibility": "public"})
    pair.run_section("Back up")
    pair.put_object("a.jpg", ContentType="image/jpeg", Metadata={"visibility": "private"})
    assert "[':content-type', 'visibility']" in pair.run_script(CHECK_COMMAND, expected_code=1)
    pair.check_round_trip()


def test_backup_follows_replacement_within_one_second(pair):
    with pair.intercept_requests("picket", override_headers(FIXED_TIME | FIXED_ETAG)):
        put_video(pair.s3, pair.bucket, b"old")
        pair.run_section("Back up")
        put_video(pair.s3, pair.bucket, b"new")
        pair.check_round_trip()


def test_backup_follows_replacement_with_kept_metadata(pair):
    pair.put_object("a", b"old", Metadata={"owner": "7"})
    pair.check_round_trip()
    metadata = pair.s3.head_object(Bucket=pair.bucket, Key="a")["Metadata"]
    pair.put_object("a", b"new", Metadata=metadata)
    pair.check_round_trip()


def test_undoing_a_delete_keeps_newer_uploads(pair):
    for key in ("deleted.jpg", "deleted-later.jpg", "avatar.jpg"):
        pair.put_object(key, b"version 1")
    pair.run_section("Back up")
    pair.delete_object("deleted.jpg")
    pair.put_object("avatar.jpg", b"version 2")
    pair.run_section("Back up")
    pair.delete_object("deleted-later.jpg")
    pair.put_object("avatar.jpg", b"version 3")
    timestamp = pair.list_keys(pair.remote)[0].split("/")[1]
    pair.run_section("Undo a delete", time=timestamp)
    assert pair.read_bodies() == {"deleted.jpg": b"version 1", "deleted-later.jpg": b"version 1",
                                  "avatar.jpg": b"version 3"}

    pair.run_script(f"picket-backup restore backup:photos/replaced/{timestamp} picket:photos")
    assert pair.read_bodies()["avatar.jpg"] == b"version 1"
    pair.delete_objects()
    pair.run_script("picket-backup undo --prefix av backup:photos/latest picket:photos")
    assert pair.read_bodies() == {"avatar.jpg": b"version 2"}


def test_restoring_an_earlier_version_changes_no_other_key(pair):
    for body in (b"version 1", b"version 2"):
        for key in ("avatars/12", "avatars/123"):
            pair.put_object(key, body)
        pair.run_script(BACKUP_COMMAND)
    pair.put_object("avatars/123", b"version 3")
    timestamp = pair.list_keys(pair.remote)[-1].split("/")[1]
    pair.run_section("Restore an earlier version", time=timestamp)
    expected = {"avatars/12": b"version 1", "avatars/123": b"version 3"}
    assert pair.read_bodies() == expected

    command = "picket-backup restore backup:photos/latest picket:photos"
    for absent_key in ("avatars/1", ""):
        assert "no key in" in pair.run_script(f"{command} --key '{absent_key}'", expected_code=1)
    pair.run_script(f"{command} --key avatars/12 --prefix avatars", expected_code=2)
    assert pair.read_bodies() == expected


@pytest.mark.parametrize("size", [1, MULTIPART_BYTES])
def test_undo_keeps_a_concurrent_upload(pair, size):
    def upload_before_write(request, forward):
        if request.command == "PUT":
            pair.put_object("a", b"newer")
        return forward()

    pair.put_object("a", bytes(size))
    pair.run_script(BACKUP_COMMAND)
    pair.delete_objects()
    with pair.intercept_requests("picket", upload_before_write):
        output = pair.run_script("picket-backup undo backup:photos/latest picket:photos")
    assert output == "1 skipped, 0 failed\n"
    assert pair.read_bodies() == {"a": b"newer"}
    assert "Uploads" not in pair.s3.list_multipart_uploads(Bucket=pair.bucket)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_interrupted_download_saves_one_whole_version(pair, is_replaced):
    ranges = []

    def interrupt_first_download(request, forward):
        if request.command != "GET" or not request.path.endswith("/video"):
            return forward()
        ranges.append(request.headers["range"])
        if len(ranges) == 2 and is_replaced:
            put_video(pair.s3, pair.bucket, make_bytes(MULTIPART_BYTES, "new"))
        return forward()[:20 * MIB] if len(ranges) == 1 else forward()

    put_video(pair.s3, pair.bucket, make_bytes(MULTIPART_BYTES, "old"))
    with pair.intercept_requests("picket", interrupt_first_download):
        pair.run_script(BACKUP_COMMAND)
    assert ranges[1].startswith("bytes=")
    pair.delete_objects()
    pair.run_section("Restore")
    expected = make_bytes(MULTIPART_BYTES, "new" if is_replaced else "old")
    assert pair.read_bodies() == {"video": expected}


def test_destination_infers_no_content_type(pair):
    def infer_content_type(request, forward):
        response = forward()
        value = b"binary/octet-stream" if b"x-amz-picket-metadata" in response else b"text/html"
        return re.sub(rb"x-amz-picket-version: .*\r", b"Content-Type: %s\r" % value, response)

    pair.put_native_object("a.html", {})
    pair.run_section("Back up")
    pair.delete_objects()
    with pair.intercept_requests("picket", infer_content_type):
        pair.run_section("Restore")
    assert pair.read_objects() == {"a.html": (b"image", {":content-type": "binary/octet-stream"})}


def test_damaged_records_are_named_and_not_restored(pair):
    offsets = {"magic": 0, "length": 8, "header": 50, "body": -33, "trailer": -1, "empty": -1}
    keys = [*offsets, "truncated", "renamed"]
    for key in (*keys, "intact"):
        pair.put_object(key, b"" if key == "empty" else b"image")
    pair.run_section("Back up")
    records = {name.removeprefix("latest/"): bytearray(item[0])
               for name, item in read_objects(pair.remote, pair.bucket).items()}
    for key, offset in offsets.items():
        records[key][offset] ^= 1
    records |= {"truncated": records["truncated"][:-1], "renamed": records["intact"]}
    for key, record in records.items():
        pair.remote.put_object(Bucket=pair.bucket, Key=f"latest/{key}", Body=record)

    check_output = pair.run_script(CHECK_COMMAND, expected_code=1)
    for key in records:
        pair.put_object(key, b"live")
    for output in (check_output, pair.run_script(CHECK_COMMAND, expected_code=1),
                   pair.run_section("Restore", expected_code=1)):
        assert sorted(re.findall(r"latest/(\w+) is damaged", output)) == sorted(keys)
    assert pair.read_bodies() == dict.fromkeys(keys, b"live") | {"intact": b"image"}


def test_damaged_record_with_a_hashed_name_is_replaced(pair):
    pair.put_object("k" * 300)
    pair.run_script(BACKUP_COMMAND)
    [name] = pair.list_keys(pair.remote)
    pair.remote.put_object(Bucket=pair.bucket, Key=name, Body=b"damaged")
    assert "is damaged" in pair.run_script(BACKUP_COMMAND, expected_code=1)
    pair.run_script(CHECK_COMMAND)


def test_refused_object_is_named_and_transient_errors_are_retried(pair):
    errors = [format_error_response(503, "SlowDown"), b""]

    def refuse_writes(request, forward):
        if request.command == "PUT" and request.path.endswith("/refused"):
            return format_error_response(403, "AccessDenied")
        is_failed = request.command == "PUT" and request.path.endswith("/retried") and errors
        return errors.pop() if is_failed else forward()

    pair.put_object("refused")
    pair.put_object("retried")
    with pair.intercept_requests("backup", refuse_writes):
        output = pair.run_script(BACKUP_COMMAND, expected_code=1)
    assert re.fullmatch("error: 'refused': .*AccessDenied\n1 copied, 1 failed\n", output)
    assert "'refused': it is missing" in pair.run_script(CHECK_COMMAND, expected_code=1)


def test_refused_read_is_not_taken_for_a_delete(pair):
    def refuse_reads(request, forward):
        is_refused = request.path.endswith("/a")
        return format_error_response(403, "AccessDenied") if is_refused else forward()

    pair.put_object("a")
    pair.run_script(BACKUP_COMMAND)
    with pair.intercept_requests("picket", refuse_reads):
        assert "AccessDenied" in pair.run_script(BACKUP_COMMAND, expected_code=1)
    assert pair.list_keys(pair.remote) == ["latest/a"]


def hide_objects(methods, *suffixes):
    """Returns a request handler that answers NoSuchKey for paths that end in one of `suffixes`."""
    def handle_request(request, forward):
        is_hidden = request.command in methods and request.path.endswith(suffixes)
        return format_error_response(404, "NoSuchKey") if is_hidden else forward()
    return handle_request


@pytest.mark.parametrize("option", ["", "--mirror"])
@pytest.mark.parametrize("methods", [("GET",), ("GET", "HEAD")])
def test_listed_keys_that_get_no_such_key_are_named_and_keep_their_copy(pair, option, methods):
    pair.put_object("copied")
    pair.run_script(f"{BACKUP_COMMAND} {option}")
    for key in ("copied", "new", "readable"):
        pair.put_object(key, b"version 2")
    with pair.intercept_requests("picket", hide_objects(methods, "/copied", "/new")):
        for command in (BACKUP_COMMAND, CHECK_COMMAND):
            output = pair.run_script(f"{command} {option}", expected_code=1)
            assert sorted(re.findall(r"(?m)^error: '(\w+)'", output)) == ["copied", "new"]
    assert [key.removeprefix("latest/") for key in pair.list_keys(pair.remote)
            if not key.startswith("replaced/")] == ["copied", "readable"]


@pytest.mark.parametrize("option", ["", "--mirror"])
def test_key_that_is_deleted_after_its_listing_is_no_error(pair, option):
    def delete_before_read(request, forward):
        if request.path.endswith("/a"):
            pair.delete_object("a")
        return forward()

    pair.put_object("a")
    with pair.intercept_requests("picket", delete_before_read):
        assert pair.run_script(f"{BACKUP_COMMAND} {option}") == "0 failed\n"


def test_listed_record_that_gets_no_such_key_is_named_and_kept(pair):
    for key in ("deleted", "replaced", "unchanged"):
        pair.put_object(key)
    pair.run_script(BACKUP_COMMAND)
    records = read_objects(pair.remote, pair.bucket)
    pair.delete_object("deleted")
    pair.put_object("replaced", b"version 2")
    with pair.intercept_requests("backup", hide_objects(("GET",), *records)):
        for command in (BACKUP_COMMAND, CHECK_COMMAND):
            assert pair.run_script(command, expected_code=1).endswith("3 failed\n")
    assert read_objects(pair.remote, pair.bucket) == records


def test_copy_that_the_destination_does_not_find_is_named(pair):
    pair.put_object("a")
    with pair.intercept_requests("backup", hide_objects(("GET", "HEAD"), "/a")):
        assert "error: 'a'" in pair.run_script(f"{BACKUP_COMMAND} --mirror", expected_code=1)


def test_upload_may_take_longer_than_the_inactivity_timeout(pair):
    def receive_slowly(listener):
        with listener.accept()[0] as connection, connection.makefile("rb") as stream:
            stream.readline()
            for _ in range(int(http.client.parse_headers(stream)["content-length"]) // MIB):
                time.sleep(0.15)
                stream.read(MIB)
            connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")

    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
        threading.Thread(target=receive_slowly, args=(listener,), daemon=True).start()
        pair.remotes["backup"] = replace(pair.gateway,
                                         endpoint=f"http://127.0.0.1:{listener.getsockname()[1]}")
        pair.run_script(f"PYTHONPATH={PICKET}-backup python3 -c '{SLOW_UPLOAD_PROGRAM}'")


@pytest.mark.parametrize("request_count", [1, 2])
def test_delete_during_a_backup_leaves_no_replaced_version(pair, request_count):
    requests = []

    def delete_after_requests(request, forward):
        response = forward()
        if request.path.endswith("/a"):
            requests.append(request)
            if len(requests) == request_count:
                pair.delete_object("a")
        return response

    pair.put_object("a", b"version 1")
    pair.run_script(BACKUP_COMMAND)
    pair.put_object("a", b"version 2")
    with pair.intercept_requests("picket", delete_after_requests):
        pair.run_script(BACKUP_COMMAND)
    records = read_objects(pair.remote, pair.bucket)
    keys = [key for key, item in records.items() if b"version 1" in item[0]]
    assert keys and "latest/a" not in keys


def test_retry_keeps_the_archived_version(pair):
    later_bodies = [b"version 3"]

    def drop_first_response(request, forward):
        response = forward()
        if request.command == "PUT" and request.path.endswith("/latest/a") and later_bodies:
            pair.put_object("a", later_bodies.pop())
            return b""
        return response

    pair.put_object("a", b"version 1")
    pair.run_script(BACKUP_COMMAND)
    pair.put_object("a", b"version 2")
    with pair.intercept_requests("backup", drop_first_response):
        pair.run_script(BACKUP_COMMAND)
    latest, replaced = (item[0] for item in read_objects(pair.remote, pair.bucket).values())
    assert b"version 3" in latest and b"version 1" in replaced


def test_completion_that_fails_after_status_200_is_aborted_and_repeated(pair):
    errors = [format_error_response(200, "InternalError")]

    def fail_first_completion(request, forward):
        is_failed = request.command == "POST" and "uploadId=" in request.path and errors
        return errors.pop() if is_failed else forward()

    pair.remote.create_bucket(Bucket=pair.bucket)
    put_video(pair.remote, pair.bucket, b"part")
    with pair.intercept_requests("picket", fail_first_completion):
        pair.run_section("Migrate")
    assert not errors and pair.read_bodies() == {"video": b"part"}
    assert "Uploads" not in pair.s3.list_multipart_uploads(Bucket=pair.bucket)


def test_metadata_that_the_source_omits_is_reported(pair):
    def add_header(request, forward):
        return forward().replace(b"\r\n", b"\r\nx-amz-missing-meta: 1\r\n", 1)

    pair.put_object("a")
    with pair.intercept_requests("picket", add_header):
        for _ in range(2):
            assert "x-amz-missing-meta: 1" in pair.run_script(BACKUP_COMMAND, expected_code=1)
    pair.check_round_trip()


def test_metadata_that_the_destination_drops_is_reported(pair):
    pair.put_native_object("a", {"camera model": "X100"})
    pair.run_section("Back up")
    with pair.intercept_requests(
            "picket", lambda _, forward: re.sub(rb"x-amz-picket-.*\n", b"", forward())):
        assert "not the metadata ['camera model']" in pair.run_section("Restore", expected_code=1)


@pytest.mark.parametrize("arguments, expected_code, message", [
    ("backup picket:photos unknown:photos", 2, "remote 'unknown'"),
    ("backup picket:photos/a backup:photos", 2, "is not REMOTE:BUCKET"),
    ("backup picket:photos picket:photos/backup", 2, "the same bucket"),
    ("backup picket:photos backup:photos --jobs 0", 2, "--jobs is 0"),
    ("backup picket:photos backup:photos --prefix $'\\xff'", 2, "not UTF-8 at byte 0"),
    ("backup picket:photos backup:photos --config absent", 2, "No such file"),
    ("backup picket:photos no-scheme:photos", 2, "is not http[s]://"),
    ("backup picket:photos wrong-secret:photos", 1, "SignatureDoesNotMatch"),
    ("restore picket:photos/misspelled backup:photos", 1, "has no records")])
def test_invalid_arguments_are_refused(pair, arguments, expected_code, message):
    gateway = pair.remotes["backup"]
    pair.remotes |= {"no-scheme": replace(gateway, endpoint=gateway.host),
                     "wrong-secret": replace(gateway, secret_key="wrong")}
    assert message in pair.run_script(f"picket-backup {arguments}", expected_code)
    assert gateway.send_request("HEAD", f"/{pair.bucket}").status == 404


@pytest.mark.parametrize("command, expected_code, message", [
    (r"sed 's/^e/  e/; s/$/ \r/; 1s/^/\xef\xbb\xbf/'", 0, "0 failed"),
    ("iconv -t UTF-16", 2, "is not UTF-8"),
    ("sed 1d", 2, "edited.conf:1: expected [REMOTE]"),
    ("sed 4s/=//", 2, "edited.conf:4: expected KEY = VALUE"),
    ("sed 4d", 2, "secret_access_key is missing"),
    (r"""sed -E '4s/= (.*)/= "\1"/'""", 2, "without quotes")])
def test_configuration_is_read_or_its_error_named(pair, command, expected_code, message):
    output = pair.run_script(f"{command} .config/picket/backup.conf >edited.conf\n"
                             f"{BACKUP_COMMAND} --config edited.conf", expected_code)
    assert message in output and pair.gateway.secret_key not in output


def test_https_endpoint_is_verified(pair, start_cluster):
    cluster = start_cluster(nodes=3, monitors=1, settings={"tls": "on"})
    gateway = Gateway.from_cluster(cluster)
    gateway.endpoint = f"https://{gateway.host}"
    pair.remotes["backup"] = gateway
    pair.put_object("a", make_bytes(MIB))
    assert "certificate verify failed" in pair.run_script(BACKUP_COMMAND, expected_code=1)
    gateway.certificate = cluster.directory / "config/ca.pem"
    pair.check_round_trip()


@pytest.mark.parametrize("entries", [None, b"\0", b"\0\1a", b"\0\1a\0\2b", b"\0\1a\0\0" * 2,
                                     b"\0\x09:checksum\0\0", b"\0\7:upload\0\0"])
def test_gateway_refuses_invalid_native_metadata(gateway, bucket, entries):
    headers = {"x-amz-picket-metadata": base64.b64encode(entries).decode() if entries else "?"}
    assert gateway.send_request("PUT", f"/{bucket}/a", headers=headers).code == "InvalidArgument"


def test_presigned_url_cannot_use_native_metadata(gateway, clients, bucket):
    s3 = gateway.create_boto_client(signature_version="s3v4")
    target = {"Bucket": bucket, "Key": "a"}
    s3.put_object(**target, **HEADERS)
    response = send_unsigned_request("GET", s3.generate_presigned_url("get_object", target),
                                     headers={"x-picket-metadata-mode": "native"})
    assert response.headers["content-type"] == "image/jpeg"
    response = send_unsigned_request("PUT", s3.generate_presigned_url("put_object", target),
                                     headers={"x-amz-picket-metadata": "AAFhAAFi"})
    assert response.status == 403


def test_tags_are_copied_and_old_versions_are_not(pair):
    def put_tags(key, tags):
        pair.s3.put_object_tagging(Bucket=pair.bucket, Key=key, Tagging={"TagSet": tags})

    def read_tags(s3):
        return {key: s3.get_object_tagging(Bucket=pair.bucket, Key=key)["TagSet"]
                for key in pair.list_keys(s3)}

    pair.s3.put_bucket_versioning(Bucket=pair.bucket, VersioningConfiguration={"Status": "Enabled"})
    # No request header can hold the large set.
    expected = {"small": [{"Key": "a b+", "Value": "é="}],
                "large": [{"Key": str(index), "Value": "真" * 256} for index in range(10)]}
    for key in (*expected, "deleted"):
        pair.put_object(key, Tagging="outdated=1")
    pair.delete_object("deleted")
    pair.run_section("Back up")
    for key, tags in expected.items():
        put_tags(key, tags)
    assert "tag outdated" in pair.run_script(CHECK_COMMAND, expected_code=1)
    pair.check_round_trip()
    assert read_tags(pair.s3) == expected
    pair.run_script("picket-backup backup --mirror picket:photos backup:photos")
    assert read_tags(pair.remote) == expected


# A record's name holds only the start of the last two prefixes, and is hashed for the last one.
@pytest.mark.parametrize("prefix", ["a b/é", "p" * 150, "真" * 30], ids=["short", "long", "hashed"])
@pytest.mark.parametrize("option", ["", "--mirror"])
def test_prefix_leaves_other_keys_alone(pair, option, prefix):
    def run_command(command, key_prefix, expected_code=0):
        return pair.run_script(f"picket-backup {command} {option} --prefix '{key_prefix}' "
                               "picket:photos backup:photos", expected_code)

    for key in ("1-deleted", "1-replaced", "2-deleted", "2-replaced"):
        pair.put_object(prefix + key)
    assert run_command("backup", prefix + "1") == "2 copied, 0 failed\n"
    assert run_command("backup", prefix + "2") == "2 copied, 0 failed\n"
    for digit in "12":
        pair.delete_object(f"{prefix}{digit}-deleted")
        pair.put_object(f"{prefix}{digit}-replaced", b"new")
    assert run_command("backup", prefix + "1") == (
        "1 copied, 1 deleted, 0 failed\n" if option else "1 deleted, 1 replaced, 0 failed\n")
    assert run_command("check", prefix + "1") == "1 equal, 0 failed\n"
    assert run_command("check", prefix + "2", expected_code=1).endswith("\n2 failed\n")
    pair.delete_object(prefix + "1-replaced")
    assert run_command("backup", prefix + "1") == "1 deleted, 0 failed\n"


def test_processes_share_a_backup_and_its_restore(pair):
    for index in range(32):
        pair.put_object(f"{index % 16:x}/{index}", str(index).encode())
    expected = pair.read_bodies()
    assert sorted(pair.run_section("Share the work among hosts", ("printf",)).splitlines()) == (
        ["2 copied, 0 failed"] * 16 + ["2 equal, 0 failed"] * 16)
    pair.delete_objects()
    read_paths = []

    def record_path(request, forward):
        read_paths.append(request.path)
        return forward()

    with pair.intercept_requests("backup", record_path):
        pair.run_script("picket-backup restore --prefix a/ backup:photos/latest picket:photos")
    assert pair.read_bodies() == {key: expected[key] for key in ("a/10", "a/26")}
    assert {path.partition("/latest/")[2][:1] for path in read_paths} == {"", "a"}
