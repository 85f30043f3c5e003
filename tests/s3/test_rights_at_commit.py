"""A right must hold when a write commits, and removing something needs the right to create it."""

import base64
import datetime
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import pytest

from harness import wait_until
from s3_harness import (MIB, create_key, encode_form, format_header, make_bytes, make_public_policy,
                        read_response, send_unsigned_request, start_small_cluster)

TAGGING = b"<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"
VERSIONING = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
BLOCK = (b"<PublicAccessBlockConfiguration><RestrictPublicBuckets>true</RestrictPublicBuckets>"
         b"</PublicAccessBlockConfiguration>")


def send_header(gateway, header):
    """Returns the connection once the gateway has admitted the request, and waits for its body."""
    connection = gateway.connect()
    connection.sendall(header)
    assert connection.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
    return connection


def start_request(gateway, method, target, body, headers=None):
    headers = {"content-length": len(body), "expect": "100-continue", **(headers or {})}
    return send_header(gateway, gateway.sign_header(method, target, headers))


def finish_request(connection, body):
    with connection:
        connection.sendall(body)
        return read_response(connection)


def make_notification(prefix):
    return ("<NotificationConfiguration><QueueConfiguration><Id>events</Id><Queue>"
            "arn:picket:sqs:::events</Queue><Event>s3:ObjectCreated:*</Event><Filter><S3Key>"
            f"<FilterRule><Name>prefix</Name><Value>{prefix}</Value></FilterRule></S3Key></Filter>"
            "</QueueConfiguration></NotificationConfiguration>").encode()


def test_no_write_commits_after_its_key_is_revoked(s3_cluster, s3, gateway, bucket):
    writer = create_key(s3_cluster, "--read", "*", "--write", "*")
    s3.put_object(Bucket=bucket, Key="old", Body=b"old")
    upload = {"Bucket": bucket, "Key": "parts"}
    upload_id = upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    etag = s3.upload_part(**upload, PartNumber=1, Body=b"part")["ETag"]
    writes = [
        ("PUT", "/small", b"new"), ("PUT", "/large", make_bytes(9 * MIB)),
        ("PUT", "/replica", b"new", {"x-picket-replication": 0}),
        ("PUT", "/old?tagging", TAGGING),
        ("PUT", f"/parts?partNumber=2&uploadId={upload_id}", b"x"),
        ("POST", f"/parts?uploadId={upload_id}", "<CompleteMultipartUpload><Part><PartNumber>1"
         f"</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>".encode()),
        ("POST", "?delete", b"<Delete><Object><Key>old</Key></Object></Delete>"),
        ("PUT", "?tagging", TAGGING), ("PUT", "?versioning", VERSIONING),
        ("PUT", "?notification", b"<NotificationConfiguration/>"),
        ("PUT", "-new", b"<CreateBucketConfiguration/>")]

    def read_state():
        paths = ["?versions", "/old?tagging", f"/parts?uploadId={upload_id}", "?tagging",
                 "?versioning", "-new"]
        responses = [gateway.send_request("GET", f"/{bucket}{path}") for path in paths]
        return [response.code or response.body for response in responses]

    initial_state = read_state()
    connections = [start_request(writer, method, f"/{bucket}{path}", *rest)
                   for method, path, *rest in writes]
    s3_cluster.run("access-key", "revoke", writer.access_key)
    for connection, (method, path, body, *_) in zip(connections, writes):
        # The gateway may not know the cause yet if the monitors refuse the write.
        assert finish_request(connection, body).code in (
            "AccessDenied", "ServiceUnavailable"), (method, path)
    assert read_state() == initial_state


def test_form_does_not_commit_after_its_key_is_revoked(s3_cluster, gateway, bucket):
    writer = create_key(s3_cluster, "--put", bucket)
    signer = writer.create_signer()
    fields = {"key": "key", "x-amz-algorithm": "AWS4-HMAC-SHA256", "x-amz-date": signer.time,
              "x-amz-credential": f"{writer.access_key}/{signer.scope}"}
    policy = base64.b64encode(json.dumps({"expiration": "2100-01-01T00:00:00Z", "conditions": [
        {"bucket": bucket, **fields}]}).encode())
    body = encode_form({**fields, "policy": policy.decode(),
                        "x-amz-signature": signer.sign_policy(policy)}, make_bytes(20 * MIB))
    connection = send_header(writer, format_header("POST", f"/{bucket}", {
        "host": writer.host, "content-length": len(body), "expect": "100-continue",
        "content-type": "multipart/form-data; boundary=b0undary"}))
    connection.sendall(body[:-100])
    wait_until(lambda: s3_cluster.run_json("bucket", "usage", bucket)["body_bytes"],
               "the form's first chunk is stored")
    s3_cluster.run("access-key", "revoke", writer.access_key)
    assert finish_request(connection, body[-100:]).status == 403
    assert gateway.send_request("GET", f"/{bucket}/key").status == 404


def test_write_outlasts_the_revocation_of_another_key(s3_cluster, gateway, bucket):
    connection = start_request(gateway, "PUT", f"/{bucket}/key", b"new")
    s3_cluster.run("access-key", "revoke", create_key(s3_cluster, "--put", bucket).access_key)
    assert finish_request(connection, b"new").status == 200


def test_write_does_not_commit_after_its_key_has_expired(s3_cluster, gateway, bucket):
    def start_write():
        """Returns nothing if the key has expired before the request was admitted."""
        expiry_s = int(time.time()) + next(lifetimes_s)
        expiry = datetime.datetime.fromtimestamp(expiry_s, datetime.UTC).strftime("%FT%TZ")
        try:
            writer = create_key(s3_cluster, "--put", bucket, "--expires", expiry)
            return writer, start_request(writer, "PUT", f"/{bucket}/key", b"new")
        except AssertionError:
            return None

    lifetimes_s = iter(range(3, 100))
    writer, connection = wait_until(start_write, "a write is admitted")
    wait_until(lambda: writer.send_request("HEAD", f"/{bucket}").status == 403, "the key expires")
    assert finish_request(connection, b"new").status == 403
    assert gateway.send_request("GET", f"/{bucket}/key").status == 404


@pytest.mark.fault
def test_key_without_publish_lifts_no_concurrent_block(start_cluster):
    cluster = start_cluster(nodes=3, monitors=1, gateways=2)
    owner = create_key(cluster, "--read", "*", "--write", "*", "--publish", "*")
    for target, body in [("", b""), ("/image", b"image"),
                         ("?policy", make_public_policy("photos/*").encode())]:
        assert owner.send_request("PUT", f"/photos{target}", body).status < 300
    application = replace(create_key(cluster, "--write", "photos"),
                          endpoint=cluster.read_record()["s3"]["endpoints"][1])
    cluster.inject_fault("slow_link", "gateway:1", delay_ms=50)

    def delete_blocks(has_started, is_blocked):
        while not is_blocked.is_set():
            application.send_request("DELETE", "/photos?publicAccessBlock")
            has_started.set()

    for _ in range(3):
        wait_until(lambda: owner.send_request("DELETE", "/photos?publicAccessBlock").status == 204,
                   "the block is lifted")
        has_started, is_blocked = threading.Event(), threading.Event()
        with ThreadPoolExecutor(8) as executor:
            try:
                for _ in range(8):
                    executor.submit(delete_blocks, has_started, is_blocked)
                wait_until(has_started.is_set, "a delete has ended")
                wait_until(lambda: owner.send_request(
                    "PUT", "/photos?publicAccessBlock", BLOCK).status == 200, "the block is stored")
            finally:
                is_blocked.set()
        assert send_unsigned_request("GET", f"{owner.endpoint}/photos/image").status == 403


@pytest.mark.fault
def test_key_without_purge_tags_no_version_that_became_noncurrent(start_cluster):
    key_count, delay_ms = 24, 200
    cluster = start_cluster(nodes=3, monitors=1, gateways=2)
    owner = create_key(cluster, "--read", "*", "--write", "*", "--history", "*")
    for target, body in [("", b""), ("?versioning", VERSIONING)]:
        assert owner.send_request("PUT", f"/photos{target}", body).status == 200
    tagger = replace(create_key(cluster, "--put", "photos"),
                     endpoint=cluster.read_record()["s3"]["endpoints"][1])
    assert tagger.send_request("PUT", "/photos/first").status == 200
    cluster.inject_fault("slow_link", "gateway:1", delay_ms=delay_ms)

    def read_tags(target):
        return wait_until(
            lambda: (response := owner.send_request("GET", target)).status == 200 and response,
            "the tags are read").body

    def is_tagged_while_noncurrent(index):
        path = f"/photos/{index}"
        version_id = owner.send_request("PUT", path, b"old").headers["x-amz-version-id"]
        target = f"{path}?tagging&versionId={version_id}"
        with ThreadPoolExecutor(1) as executor:
            executor.submit(tagger.send_request, "PUT", target, TAGGING)
            # The puts are spread over the steps of the tagging.
            time.sleep(index * delay_ms / 4000)
            assert owner.send_request("PUT", path, b"new").status == 200
            tags = read_tags(target)
        return read_tags(target) != tags

    with ThreadPoolExecutor(key_count) as executor:
        assert not any(executor.map(is_tagged_while_noncurrent, range(key_count)))


def test_removing_or_changing_a_webhook_needs_list_for_its_prefix(start_cluster, receiver):
    cluster, owner = start_small_cluster(start_cluster, gateway_outbound_networks="127.0.0.1")
    cluster.run("destination", "add", "events", receiver.url, "--bucket", "bucket")
    target = "/bucket?notification"
    assert owner.send_request("PUT", target, make_notification("a/")).status == 200
    configuration = owner.send_request("GET", target).body
    other = create_key(cluster, "--write", "bucket", "--list", "bucket/b/")
    for body in (b"<NotificationConfiguration/>", make_notification("b/")):
        assert other.send_request("PUT", target, body).code == "AccessDenied"
    assert owner.send_request("GET", target).body == configuration
    lister = create_key(cluster, "--configure", "bucket", "--list", "bucket/a/")
    assert lister.send_request("PUT", target, b"<NotificationConfiguration/>").status == 200


def test_removing_or_replacing_a_lifecycle_rule_needs_the_right_of_its_action(s3_cluster, gateway,
                                                                              bucket):
    def make_rule(action):
        return (f"<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status>{action}</Rule>"
                "</LifecycleConfiguration>").encode()

    target = f"/{bucket}?lifecycle"
    assert gateway.send_request("PUT", target, make_rule(
        "<NoncurrentVersionExpiration><NoncurrentDays>9</NoncurrentDays>"
        "</NoncurrentVersionExpiration>")).status == 200
    rules = gateway.send_request("GET", target).body
    writer = create_key(s3_cluster, "--write", bucket)
    expiration = make_rule("<Expiration><Days>9</Days></Expiration>")
    assert writer.send_request("PUT", target, expiration).code == "AccessDenied"
    assert writer.send_request("DELETE", target).code == "AccessDenied"
    assert gateway.send_request("GET", target).body == rules
    purger = create_key(s3_cluster, "--configure", bucket, "--purge", bucket)
    assert purger.send_request("DELETE", target).status == 204
