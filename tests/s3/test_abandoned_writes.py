"""No write commits after its client has gone, and slow ones keep their connection alive."""

import base64
import contextlib
import hashlib
import json
import socket
import time

import pytest

from harness import TIMEOUT_S, wait_until
from s3_harness import (MIB, Gateway, expect_error, make_bytes, make_public_policy, read_metrics,
                        read_response, start_small_cluster)

PART_ETAG = hashlib.md5(b"part").hexdigest()
PART_LIST = (f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{PART_ETAG}</ETag>"
             "</Part></CompleteMultipartUpload>").encode()
KEEP_ALIVE_INTERVAL_MS = 50


@pytest.fixture
def cluster(start_cluster):
    return start_small_cluster(start_cluster,
                               gateway_keep_alive_interval_ms=KEEP_ALIVE_INTERVAL_MS)[0]


def slow_down_disks(cluster, delay_ms):
    for node in range(3):
        cluster.inject_fault("slow_disk", f"node:{node}", fsync_delay_ms=delay_ms)


def wait_until_idle(cluster):
    process = cluster.get_process("gateway", 0)
    wait_until(lambda: read_metrics(process)["picket_gateway_connections"] == 0, "requests end")


def start_upload(gateway, key):
    body = gateway.send_request("POST", f"/bucket/{key}?uploads").body
    upload = f"/bucket/{key}?uploadId=" + body.split(b"UploadId>")[1][:-2].decode()
    assert gateway.send_request("PUT", f"{upload}&partNumber=1", b"part").status == 200
    return upload


def make_form(gateway):
    signer = gateway.create_signer()
    fields = {"key": "key", "x-amz-algorithm": "AWS4-HMAC-SHA256", "x-amz-date": signer.time,
              "x-amz-credential": f"{gateway.access_key}/{signer.scope}"}
    policy = {"expiration": "2100-01-01T00:00:00Z", "conditions": [{"bucket": "bucket"}, fields]}
    text = base64.b64encode(json.dumps(policy).encode())
    fields |= {"policy": text.decode(), "x-amz-signature": signer.sign_policy(text), "file": "x"}
    return "".join([*(f'--b\r\nContent-Disposition: form-data; name="{name}"\r\n\r\n{value}\r\n'
                      for name, value in fields.items()), "--b--\r\n"]).encode()


def test_no_kind_of_write_commits_after_a_disconnect(cluster):
    gateway = Gateway.from_cluster(cluster)
    for key in ("key", "source"):
        assert gateway.send_request("PUT", f"/bucket/{key}", key.encode()).status == 200
    assert gateway.send_request("PUT", "/empty").status == 200
    upload = start_upload(gateway, "key")
    copy = {"x-amz-copy-source": "bucket/source"}
    calls = [
        ("PUT", "/bucket/key", b"new", {}), ("PUT", "/bucket/key", b"", copy),
        ("POST", "/bucket", make_form(gateway), {"content-type": "multipart/form-data;boundary=b"}),
        ("PUT", f"{upload}&partNumber=1", b"new", {}), ("PUT", f"{upload}&partNumber=1", b"", copy),
        ("POST", upload, PART_LIST, {}), ("DELETE", upload, b"", {}),
        ("POST", "/bucket/key?uploads", b"", {}), ("DELETE", "/bucket/key", b"", {}),
        ("POST", "/bucket?delete", b"<Delete><Object><Key>key</Key></Object></Delete>", {}),
        ("PUT", "/bucket?policy", make_public_policy("bucket/*").encode(), {}),
        ("PUT", "/new-bucket", b"", {}), ("DELETE", "/empty", b"", {})]

    def read_state():
        return [(response.status, response.code or response.body) for response in (
            gateway.send_request("GET", target)
            for target in ("/", "/bucket", "/bucket?uploads", "/bucket?policy", upload))]

    state = read_state()
    cluster.inject_fault("pause", "gateway:0")
    connections = [gateway.connect() for _ in calls]
    for connection, (method, target, body, headers) in zip(connections, calls):
        headers = {"content-length": len(body), **headers}
        connection.sendall(gateway.sign_header(method, target, headers) + body)
        connection.shutdown(socket.SHUT_WR)
    cluster.inject_fault("resume", "gateway:0")
    for connection, call in zip(connections, calls):
        with connection:
            body = read_response(connection).body
            assert b"cancelled" in body or b"closed its output" in body, call
    assert read_state() == state


@pytest.mark.fault
def test_abandoned_copy_does_not_overwrite_a_later_put(cluster):
    gateway = Gateway.from_cluster(cluster)
    assert gateway.send_request("PUT", "/bucket/source", make_bytes(48 * MIB)).status == 200
    slow_down_disks(cluster, 300)
    with gateway.connect() as connection:
        connection.sendall(gateway.sign_header("PUT", "/bucket/target",
                                               {"x-amz-copy-source": "bucket/source"}))
        assert connection.recv(12) == b"HTTP/1.1 200"
    assert gateway.send_request("PUT", "/bucket/target", b"newer").status == 200
    wait_until_idle(cluster)
    assert gateway.send_request("GET", "/bucket/target").body == b"newer"


@pytest.mark.fault
def test_commit_is_not_retried_or_applied_late_after_a_disconnect(cluster):
    gateway = Gateway.from_cluster(cluster)
    assert gateway.send_request("PUT", "/bucket/key", b"old").status == 200
    for node in range(3):
        cluster.inject_fault("pause", f"node:{node}")
    with gateway.connect() as connection:
        connection.sendall(gateway.sign_header("PUT", "/bucket/key", {"content-length": 1}) + b"n")
        time.sleep(0.5)  # The attempts wait in the primary's socket.
        connection.shutdown(socket.SHUT_WR)
        assert b"cancelled" in read_response(connection).body
    for node in range(3):
        cluster.inject_fault("resume", f"node:{node}")
    cluster.wait_until_clean()
    assert gateway.send_request("GET", "/bucket/key").body == b"old"


@pytest.mark.fault
def test_slow_copies_and_completions_keep_the_connection_alive(clients, cluster):
    gateway = Gateway.from_cluster(cluster)
    s3 = gateway.create_boto_client(retries={"total_max_attempts": 1})
    etag = s3.put_object(Bucket="bucket", Key="source", Body=b"part")["ETag"]
    upload = start_upload(gateway, "key")
    slow_down_disks(cluster, 6 * KEEP_ALIVE_INTERVAL_MS)
    copy = {"x-amz-copy-source": "bucket/source"}
    with gateway.connect() as connection:
        for method, target, body, headers, root in [
                ("PUT", "/bucket/copy", b"", copy, b"CopyObjectResult"),
                ("PUT", "/bucket/copy", b"", {**copy, "if-none-match": "*"}, b"Error"),
                ("PUT", f"{upload}&partNumber=1", b"", copy, b"CopyPartResult"),
                ("POST", upload, PART_LIST, {}, b"CompleteMultipartUploadResult")]:
            headers = {"content-length": len(body), **headers}
            connection.sendall(gateway.sign_header(method, target, headers) + body)
            response = read_response(connection)
            assert (response.status, response.headers["transfer-encoding"]) == (200, "chunked")
            assert response.body.startswith(b"<?xml ") and b" <" + root in response.body
    request = gateway.sign_header("PUT", "/bucket/copy", copy).replace(b"HTTP/1.1", b"HTTP/1.0")
    response = gateway.send_bytes(request)
    assert "transfer-encoding" not in response.headers
    assert response.body.endswith(b"</CopyObjectResult>")
    arguments = {"Bucket": "bucket", "Key": "copy", "CopySource": "bucket/source"}
    assert s3.copy_object(**arguments)["CopyObjectResult"]["ETag"] == etag
    with expect_error("PreconditionFailed"):
        s3.copy_object(**arguments, IfNoneMatch="*")


@pytest.mark.parametrize("method", ["PUT", "DELETE"])
def test_no_write_commits_after_a_close_behind_pipelined_requests(start_cluster, method):
    cluster, gateway = start_small_cluster(start_cluster)
    assert gateway.send_request("PUT", "/bucket/key", b"old").status == 200
    cluster.inject_fault("pause", "gateway:0")
    with gateway.connect() as connection:
        connection.sendall(gateway.sign_header(method, "/bucket/key", {"content-length": 1}) + b"x")
        connection.sendall(gateway.sign_header("PUT", "/bucket/next", {"content-length": 1 << 30}))
        connection.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            while True:
                connection.send(bytes(MIB))
        connection.shutdown(socket.SHUT_WR)
        cluster.put("bucket/key", b"newer")
        cluster.inject_fault("resume", "gateway:0")
        connection.settimeout(TIMEOUT_S)
        assert read_response(connection).code == "InvalidRequest"
    assert cluster.get("bucket/key") == b"newer"
