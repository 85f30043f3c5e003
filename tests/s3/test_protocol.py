"""Requests that no SDK sends: damaged, forged, oversized, slow or unsupported."""

import base64
import contextlib
import dataclasses
import hashlib
import socket
import zlib
from pathlib import Path

import pytest

from harness import wait_until
from s3_harness import (MIB, format_header, make_bytes, read_metrics, read_response,
                        start_small_cluster)

SIGNED_CHUNKS = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"


def format_crc32(body):
    return base64.b64encode(zlib.crc32(body).to_bytes(4)).decode()


@pytest.fixture
def path(gateway, bucket):
    """An object that the test must leave as it is."""
    path = f"/{bucket}/key"
    assert gateway.send_request("PUT", path, b"original").status == 200
    yield path
    assert gateway.send_request("GET", path).body == b"original"


@pytest.mark.parametrize("method, query, headers", [
    *((method, query, {}) for method in ("PUT", "DELETE")
      for query in ("?annotation", "?retention", "?legal-hold", "?future", "?partNumber=1",
                    "?uploads", "?x-amz-server-side-encryption=AES256")),
    ("DELETE", "?acl", {}), ("POST", "?restore", {}), ("PATCH", "", {}), ("GET", "?torrent", {}),
    *(("PUT", "", {name: value}) for name, value in [
        ("x-amz-server-side-encryption", "AES256"),
        ("x-amz-server-side-encryption-customer-algorithm", "AES256"), ("x-amz-mfa", "a 123"),
        ("x-amz-object-lock-mode", "COMPLIANCE"),
        ("x-amz-storage-class", "GLACIER"), ("x-amz-write-offset-bytes", "8"),
        ("x-amz-checksum-future", "AAAA"), ("content-range", "bytes 0-2/8"),
        ("if-unmodified-since", "Sat, 01 Jan 2000 00:00:00 GMT")]),
    ("PUT", "", {"if-match": "*", "if-none-match": '"etag"'}),
    ("DELETE", "", {"x-amz-if-match-size": "1"}), ("DELETE", "", {"if-none-match": "*"})])
def test_unsupported_features_change_nothing(gateway, path, method, query, headers):
    response = gateway.send_request(method, path + query, b"new", headers)
    assert (response.status, response.code) == (501, "NotImplemented")


@pytest.mark.parametrize("query", ["replication", "logging", "encryption", "website"])
def test_unsupported_subresource_keeps_the_bucket(gateway, bucket, query):
    for method in ("PUT", "DELETE"):
        assert gateway.send_request(method, f"/{bucket}?{query}").code == "NotImplemented"
    assert gateway.send_request("HEAD", f"/{bucket}").status == 200


@pytest.mark.parametrize("size", [100, 9 * MIB])
@pytest.mark.parametrize("code, headers", [
    ("BadDigest", {"content-md5": base64.b64encode(hashlib.md5().digest()).decode()}),
    ("BadDigest", {"x-amz-checksum-crc32": "AAAAAA=="}),
    ("InvalidDigest", {"content-md5": "short"}),
    ("XAmzContentSHA256Mismatch", {"x-amz-content-sha256": hashlib.sha256().hexdigest()})])
def test_damaged_upload_stores_nothing(gateway, path, size, code, headers):
    assert gateway.send_request("PUT", path, make_bytes(size), headers).code == code


@pytest.mark.parametrize("size", [100, 9 * MIB])
def test_truncated_upload_stores_nothing(gateway, path, size):
    for headers, body in [({"content-length": size + 1}, make_bytes(size)),
                          ({"transfer-encoding": "chunked"},
                           b"%x\r\n%b\r\n" % (size, make_bytes(size)))]:
        request = gateway.sign_header("PUT", path, headers) + body
        assert gateway.send_bytes(request, closes_output=True).code == "IncompleteBody"


def send_chunks(gateway, path, mode, edit_pieces=lambda pieces: pieces):
    """Uploads b"firstsecond" as aws-chunked inside HTTP chunks, after an edit of its pieces."""
    signer = gateway.create_signer()
    headers = {"x-amz-content-sha256": mode, "content-encoding": "aws-chunked",
               "x-amz-decoded-content-length": 11, "transfer-encoding": "chunked"}
    trailer = f"x-amz-checksum-crc32:{format_crc32(b'firstsecond')}"
    if mode.endswith("TRAILER"):
        headers["x-amz-trailer"] = "x-amz-checksum-crc32"
    header = gateway.sign_header("PUT", path, headers, signer)
    if mode.startswith(SIGNED_CHUNKS):
        pieces = [signer.sign_chunk(data) for data in (b"first", b"second", b"")]
        pieces.append(b"\r\n" if mode == SIGNED_CHUNKS else signer.sign_trailer(trailer))
    else:
        pieces = [b"5\r\nfirst\r\n", b"6\r\nsecond\r\n", b"0\r\n", f"{trailer}\r\n\r\n".encode()]
    body = b"".join(b"1\r\n%c\r\n" % byte for byte in b"".join(edit_pieces(pieces)))
    return gateway.send_bytes(header + body + b"0\r\n\r\n")


@pytest.mark.parametrize("mode", [SIGNED_CHUNKS, SIGNED_CHUNKS + "-TRAILER",
                                  "STREAMING-UNSIGNED-PAYLOAD-TRAILER"])
def test_chunked_payloads(gateway, path, mode):
    assert send_chunks(gateway, path + "2", mode).status == 200
    response = gateway.send_request("GET", path + "2")
    assert (response.body, response.headers["Content-Encoding"]) == (b"firstsecond", None)
    edits = [lambda pieces: [piece.replace(b"first", b"fIrst") for piece in pieces],
             lambda pieces: [pieces[1], pieces[0], *pieces[2:]],
             lambda pieces: pieces[1:], lambda pieces: pieces[:1], lambda pieces: pieces[:2]]
    if mode.endswith("TRAILER"):
        edits.append(lambda pieces: [*pieces[:3], b"\r\n"])
    for edit in edits:
        assert send_chunks(gateway, path, mode, edit).status in (400, 403)


def test_signature_covers_the_request(gateway, path):
    request = gateway.sign_header("PUT", path, {"content-length": 0, "x-amz-meta-a": "b"})
    for old, new, code in [
            (b"PUT ", b"DELETE ", "SignatureDoesNotMatch"),
            (b"/key", b"/key2", "SignatureDoesNotMatch"),
            (b"/key", b"/key?uploadId=1", "SignatureDoesNotMatch"),
            (b"a: b", b"a: c", "SignatureDoesNotMatch"),
            (b"a: b", b"a: b\r\nx-amz-meta-a: c", "SignatureDoesNotMatch"),
            (b"host: 127", b"host: 128", "SignatureDoesNotMatch"),
            (b"a: b", b"a: b\r\nx-amz-copy-source: /other/key", "AccessDenied"),
            (b"authorization:", b"other:", "AccessDenied"),
            (b"/s3/", b"/sts/", "AuthorizationHeaderMalformed")]:
        assert gateway.send_bytes(request.replace(old, new)).code == code
    for offset_s in (-1000, 1000):
        request = gateway.sign_header("DELETE", path, signer=gateway.create_signer(offset_s))
        assert gateway.send_bytes(request).code == "RequestTimeTooSkewed"
    for changes, code in [({"secret_key": "wrong"}, "SignatureDoesNotMatch"),
                          ({"access_key": "unknown"}, "InvalidAccessKeyId")]:
        assert dataclasses.replace(gateway, **changes).send_request("DELETE", path).code == code


def test_user_text_cannot_split_a_response(gateway, path):
    for target in (f"{path}?response-content-type=a%0D%0AInjected%3A%201",
                   f"{path}?x-amz-meta-a=b%0D%0AInjected%3A%201"):
        response = gateway.send_request("GET", target)
        assert (response.code, response.headers["Injected"]) == ("InvalidArgument", None)
    assert b"<script>" not in gateway.send_request("GET", f"{path}?%3Cscript%3E").body


@pytest.mark.parametrize("code, document", [
    ("MalformedXML", b"<Delete><Object><Key>key</Key></Object>"),
    ("MalformedXML", b"<Delete><Object><Key>key&#0;2</Key></Object></Delete>"),
    *(("MalformedXML", b"<Delete><Object><Key>key</Key></Object><Object><Key>%b</Key></Object>"
                       b"</Delete>" % key) for key in (b"\xff", b"&#xd800;")),
    ("MalformedXML", b'<!DOCTYPE d [<!ENTITY e "key">]><Delete><Object><Key>&e;</Key></Object>'
                     b"</Delete>"),
    ("MalformedXML", b"<a>" * 40_000 + b"</a>" * 40_000),
    ("MaxMessageLengthExceeded", b"<Delete>" + b"<a/>" * 200_000 + b"</Delete>"),
    ("MaxMessageLengthExceeded", b" " * (4 * MIB + 1)),
    ("NotImplemented", b"<Delete><Object><Key>key</Key><Size>1</Size></Object></Delete>")],
    ids=lambda value: value if isinstance(value, str) else len(value))
def test_bad_xml_is_refused(gateway, bucket, path, code, document):
    assert gateway.send_request("POST", f"/{bucket}?delete", document).code == code


@pytest.mark.parametrize("code, request_bytes", [
    ("BadRequest", b"\x16\x03\x01"), ("BadRequest", b"GET /\r\n\r\n"),
    ("BadRequest", b"PUT /a/b HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\n"),
    ("BadRequest", b"PUT /a/b HTTP/1.1\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n"),
    ("BadRequest", b"GET / HTTP/1.1\r\nHost: \xff\r\n\r\n"),
    ("InvalidURI", b"GET /a/%zz HTTP/1.1\r\n\r\n"),
    ("RequestHeaderSectionTooLarge", b"GET / HTTP/1.1\r\na: " + b"b" * 20_000)],
    ids=lambda value: value if isinstance(value, str) else len(value))
def test_malformed_http_closes_the_connection(gateway, code, request_bytes):
    response = gateway.send_bytes(request_bytes)
    assert (response.code, response.headers["Connection"]) == (code, "close")


def test_upload_needs_a_length(gateway, path):
    for target in (path, f"{path}?partNumber=1&uploadId=1"):
        assert gateway.send_bytes(gateway.sign_header("PUT", target)).code == "MissingContentLength"


def test_ambiguous_copy_is_refused(gateway, bucket, path):
    source = f"/{bucket}/source"
    assert gateway.send_request("PUT", source, b"other").status == 200
    for code, body, query in [("InvalidRequest", b"new", ""), ("InvalidArgument", b"", "?a=null")]:
        response = gateway.send_request("PUT", path, body, {"x-amz-copy-source": source + query})
        assert response.code == code


def test_invalid_bucket_name_is_reported(gateway):
    assert gateway.send_request("GET", "/Upper_Case/key").code == "InvalidBucketName"


def test_listing_repeats_only_utf8(gateway, bucket):
    target = f"/{bucket}?continuation-token=61&list-type=2&start-after=%FF"
    assert gateway.send_request("GET", target).code == "InvalidArgument"


def test_refusal_comes_before_the_body(gateway, path):
    headers = {"expect": "100-continue", "content-length": (5 << 30) + 1}
    with gateway.connect() as connection:
        connection.sendall(gateway.sign_header("PUT", path, headers))
        assert connection.recv(12, socket.MSG_PEEK) == b"HTTP/1.1 400"
        assert read_response(connection).code == "EntityTooLarge"


def test_unread_body_is_not_taken_for_a_request(gateway, path):
    hidden = gateway.sign_header("DELETE", path)
    with gateway.connect() as connection:
        connection.sendall(format_header("PUT", path, {"content-length": len(hidden)}) + hidden
                           + gateway.sign_header("GET", path) * 300)
        connection.shutdown(socket.SHUT_WR)
        output = connection.makefile("rb").read()
    assert output.startswith(b"HTTP/1.1 403")
    assert output.count(b"HTTP/1.1 ") == output.count(b"\r\n\r\noriginal") + 1 == 301


def test_virtual_host_and_if_range(gateway, bucket, path):
    host = {"host": f"{bucket}.localhost:9000"}
    etag = gateway.send_request("HEAD", "/key", headers=host).headers["ETag"]
    for validator, expected in [(etag, b"ori"), ('"other"', b"original")]:
        headers = {**host, "range": "bytes=0-2", "if-range": validator}
        assert gateway.send_request("GET", "/key", headers=headers).body == expected


def test_idle_and_slow_connections_are_closed(start_cluster):
    cluster, gateway = start_small_cluster(start_cluster, **{
        f"gateway_{kind}_timeout_ms": 2000 for kind in ("header", "idle", "transfer")})
    assert gateway.send_request("PUT", "/bucket/large", bytes(40 * MIB)).status == 200
    requests = [b"", b"GET / HTTP/1.1\r\n", gateway.sign_header("GET", "/"),
                gateway.sign_header("PUT", "/bucket/key", {"content-length": 2}) + b"1",
                gateway.sign_header("GET", "/bucket/large")]
    silent, in_header, idle, in_body, not_reading = connections = [
        gateway.connect() for _ in requests]
    for connection, request in zip(connections, requests):
        connection.sendall(request)
    assert read_response(idle).status == 200
    assert silent.recv(1) == idle.recv(1) == b""
    assert read_response(in_header).code == read_response(in_body).code == "RequestTimeout"
    process = cluster.get_process("gateway", 0)
    wait_until(lambda: read_metrics(process)["picket_gateway_connections"] == 0, "all are closed")
    assert len(not_reading.makefile("rb").read()) < 40 * MIB
    assert read_metrics(process)["picket_gateway_reserved_bytes"] == 0
    assert gateway.send_request("GET", "/bucket/key").code == "NoSuchKey"


def test_log_level_changes_without_a_restart(start_cluster):
    cluster, gateway = start_small_cluster(start_cluster)
    log = Path(cluster.get_process("gateway", 0)["log"])
    cluster.run("settings", "set", "log_level=debug")
    wait_until(lambda: gateway.send_request("GET", "/bucket/key").status == 404
               and '"GET" "/bucket/key": 404' in log.read_text(), "the gateway logs requests")


def test_stalled_uploads_keep_out_nothing_but_connections(start_cluster):
    cluster, gateway = start_small_cluster(start_cluster, gateway_buffer_bytes=32 * MIB,
                                           gateway_max_connections=8)
    process = cluster.get_process("gateway", 0)
    with contextlib.ExitStack() as uploads:
        for _ in range(5):  # A bucket may hold three quarters of the budget.
            upload = uploads.enter_context(gateway.connect())
            header = gateway.sign_header("PUT", "/bucket/first", {"content-length": 4 * MIB})
            upload.sendall(header + bytes(3 * MIB))
        assert gateway.send_request("PUT", "/other").status == 200
        for path in ("/bucket/photo", "/other/photo"):
            assert gateway.send_request("PUT", path, bytes(4 * MIB)).status == 200
            assert gateway.send_request("GET", path).body == bytes(4 * MIB)
        connections = [gateway.connect() for _ in range(20)]
        assert read_response(connections[-1]).code == "SlowDown"
    for connection in connections:
        connection.close()
    wait_until(lambda: read_metrics(process)["picket_gateway_connections"] == 0, "all are closed")
    assert gateway.send_request("PUT", "/bucket/third", bytes(30 * MIB)).status == 200
    wait_until(lambda: read_metrics(process)["picket_gateway_reserved_bytes"] == 0, "all is free")
