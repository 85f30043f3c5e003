"""Each answer is right for one version of its object, beside concurrent and unsettled writes."""

import concurrent.futures
import hashlib
import re
import threading
import time

import pytest

from s3_harness import MIB, make_bytes, start_small_cluster


def format_etag(body):
    return f'"{hashlib.md5(body).hexdigest()}"'


def get_element(response, name):
    return re.search(f"<{name}>(.*?)</", response.body.decode())[1]


def start_upload(gateway, path, body):
    """Returns the target and the body of the request that completes an upload of `body`."""
    creation = gateway.send_request("POST", f"{path}?uploads")
    target = f"{path}?uploadId={get_element(creation, 'UploadId')}"
    assert gateway.send_request("PUT", f"{target}&partNumber=1", body).status == 200
    return target, (f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"
                    f"{format_etag(body)}</ETag></Part></CompleteMultipartUpload>").encode()


def test_failed_condition_is_not_reported_before_an_unknown_write_is_settled(start_cluster):
    cluster, gateway = start_small_cluster(start_cluster, client_request_timeout_ms=3000)
    path, etag = "/bucket/key", format_etag(b"pending")
    completion = start_upload(gateway, path, b"part")
    for node in cluster.run_json("locate", "bucket/key")["members"][1:]:
        cluster.inject_fault("slow_disk", f"node:{node}", fsync_delay_ms=15_000)
    assert gateway.send_request("PUT", path, b"pending").status == 500
    condition = {"if-match": etag}
    deletion = f"<Delete><Object><Key>key</Key><ETag>{etag}</ETag></Object></Delete>".encode()
    calls = [("DELETE", path, b"", condition), ("PUT", path, b"new", condition),
             ("POST", "/bucket?delete", deletion), ("POST", *completion, condition),
             ("PUT", path, b"", {"x-amz-copy-source": path, "x-amz-metadata-directive": "REPLACE",
                                 **condition})]
    with concurrent.futures.ThreadPoolExecutor(len(calls)) as executor:
        codes = list(executor.map(lambda call: gateway.send_request(*call).code, calls))
    # If the disks have synced by now, one of the calls has found the pending version.
    assert None in codes or set(codes) <= {"ServiceUnavailable", "SlowDown", "InternalError"}


def test_copy_in_place_keeps_the_metadata_of_a_concurrent_put(gateway, other_gateway, bucket):
    path, body, name = f"/{bucket}/key", make_bytes(MIB), "x-amz-meta-visibility"
    copy = {"x-amz-copy-source": path, "x-amz-checksum-algorithm": "SHA256"}
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        for index in range(100):
            assert gateway.send_request("PUT", path, body, {name: "public"}).status == 200
            put = executor.submit(gateway.send_request, "PUT", path, body, {name: "private"})
            time.sleep(index % 10 / 1000)
            response = other_gateway.send_request("PUT", path, headers=copy)
            assert response.code in (None, "ConditionalRequestConflict")
            assert put.result().status == 200
            assert gateway.send_request("HEAD", path).headers[name] == "private"


def test_copy_reports_the_stored_time(start_cluster):
    cluster, gateway = start_small_cluster(start_cluster)
    assert gateway.send_request("PUT", "/bucket/source").status == 200
    for node in range(3):
        cluster.inject_fault("slow_disk", f"node:{node}", fsync_delay_ms=1000)
    copy = gateway.send_request("PUT", "/bucket/copy", b"", {"x-amz-copy-source": "bucket/source"})
    listing = gateway.send_request("GET", "/bucket?prefix=copy")
    assert get_element(copy, "LastModified") == get_element(listing, "LastModified")


def test_concurrent_repetitions_of_a_completion_with_if_match_succeed(gateway, bucket):
    path, repetition_count = f"/{bucket}/key", 16

    def complete_upload(index):
        time.sleep(index / 2000)
        return gateway.send_request("POST", *completion, {"if-match": format_etag(b"old")}).code

    with concurrent.futures.ThreadPoolExecutor(repetition_count) as executor:
        for _ in range(50):
            assert gateway.send_request("PUT", path, b"old").status == 200
            completion = start_upload(gateway, path, b"part")
            assert set(executor.map(complete_upload, range(repetition_count))) == {None}


def test_range_is_evaluated_on_one_version(gateway, other_gateway, bucket):
    path, short_body, long_body = f"/{bucket}/key", bytes(10), bytes(1000)
    assert gateway.send_request("PUT", path, long_body).status == 200
    is_stopped = threading.Event()

    def replace_object():
        while not is_stopped.is_set():
            for body in (short_body, long_body):
                assert other_gateway.send_request("PUT", path, body).status == 200

    etag = format_etag(long_body)
    short_results = [({"if-match": etag}, (412, None)), ({"if-range": etag}, (200, None)),
                     ({}, (416, "bytes */10"))]
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        replacement = executor.submit(replace_object)
        try:
            for condition, short_result in short_results * 500:
                response = gateway.send_request("GET", path, b"",
                                                {"range": "bytes=500-", **condition})
                result = response.status, response.headers["content-range"]
                assert result in (short_result, (206, "bytes 500-999/1000"))
                assert response.status != 200 or response.body == short_body
        finally:
            is_stopped.set()
        replacement.result()


def test_invalid_range_states_the_size(gateway, bucket):
    assert gateway.send_request("PUT", f"/{bucket}/key", b"body").status == 200
    response = gateway.send_request("GET", f"/{bucket}/key", headers={"range": "bytes=4-"})
    assert (response.status, get_element(response, "ActualObjectSize")) == (416, "4")
    assert get_element(response, "RangeRequested") == "bytes=4-"


def test_completion_may_be_repeated_after_its_version_was_replaced(s3_cluster, s3, bucket):
    s3_cluster.run("bucket", "versioning", bucket, "enable")
    target = {"Bucket": bucket, "Key": "key"}
    upload = {**target, "UploadId": s3.create_multipart_upload(**target)["UploadId"]}
    etag = s3.upload_part(**upload, PartNumber=1, Body=b"part")["ETag"]

    def complete_upload():
        response = s3.complete_multipart_upload(
            **upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
        return response["ETag"], response["VersionId"]

    expected = complete_upload()
    for _ in range(40):
        s3.put_object(**target, Body=b"newer")
    assert complete_upload() == expected
    assert s3.get_object(**target)["Body"].read() == b"newer"
    s3.delete_object(**target, VersionId=expected[1])
    with pytest.raises(s3.exceptions.NoSuchUpload):
        complete_upload()


def test_completion_succeeds_beside_a_duplicate_of_its_part(start_cluster):
    cluster, gateway = start_small_cluster(start_cluster)
    for node in range(3):
        cluster.inject_fault("slow_disk", f"node:{node}", fsync_delay_ms=10)
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        for index in range(30):
            target, document = start_upload(gateway, f"/bucket/{index}", b"part")
            duplicate = executor.submit(gateway.send_request, "PUT", f"{target}&partNumber=1",
                                        b"part")
            time.sleep(index * 0.002)
            response = gateway.send_request("POST", target, document)
            assert b"<CompleteMultipartUploadResult" in response.body
            assert duplicate.result().status in (200, 404)
