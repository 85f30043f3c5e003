"""Requests for the version "null", which another request may replace while they run."""

import hashlib
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from s3_harness import MIB, make_bytes, start_small_cluster

SELF_COPY = {"x-amz-copy-source": "bucket/key?versionId=null",
             "x-amz-metadata-directive": "REPLACE"}
TAGGING = b"<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"


def set_versioning(cluster, bucket, *actions):
    for action in actions:
        cluster.run("bucket", "versioning", bucket, action)


@pytest.mark.fault
@pytest.mark.parametrize("method, query, is_current", [
    ("PUT", "", True), ("DELETE", "", True), ("PUT", "", False),
    ("DELETE", "?versionId=null", False)])
def test_copy_onto_itself_keeps_a_concurrent_write(start_cluster, method, query, is_current):
    cluster, gateway = start_small_cluster(start_cluster, gateway_keep_alive_interval_ms=600_000)
    assert gateway.send_request("PUT", "/bucket/key", make_bytes(48 * MIB)).status == 200
    set_versioning(cluster, "bucket", "enable")
    if not is_current:
        assert gateway.send_request("PUT", "/bucket/key", b"newer").status == 200
    set_versioning(cluster, "bucket", "suspend")

    def get_body_bytes():
        return cluster.run_json("bucket", "usage", "bucket")["body_bytes"]

    initial_bytes = get_body_bytes()
    cluster.inject_fault("slow_disk", "all", fsync_delay_ms=200)
    with ThreadPoolExecutor(1) as executor:
        copy = executor.submit(gateway.send_request, "PUT", "/bucket/key", headers=SELF_COPY)
        wait_until(lambda: copy.done() or get_body_bytes() > initial_bytes, "the copy has started")
        body = b"concurrent" if method == "PUT" else b""
        assert gateway.send_request(method, f"/bucket/key{query}", body).status in (200, 204)
        cluster.inject_fault("restore_disk", "all")
    # The copy read the source before that write, so it either came first or has failed.
    assert copy.result().code in (None, "ConditionalRequestConflict")
    response = gateway.send_request("GET", f"/bucket/key{query}")
    assert response.body[:100] == body if method == "PUT" else response.status == 404


def test_copy_of_a_noncurrent_version_checks_the_newest_one(s3_cluster, gateway, bucket):
    path = f"/{bucket}/key"

    def copy_null_version(conditions):
        headers = {"x-amz-copy-source": f"{path}?versionId=null", **conditions}
        return gateway.send_request("PUT", path, headers=headers).status

    old_etag = gateway.send_request("PUT", path, b"old").headers["etag"]
    set_versioning(s3_cluster, bucket, "enable")
    new_etag = gateway.send_request("PUT", path, b"new").headers["etag"]
    assert copy_null_version({"if-match": old_etag}) == 412
    assert copy_null_version({"if-none-match": "*"}) == 412
    assert copy_null_version({"if-match": new_etag}) == 200
    assert gateway.send_request("DELETE", path).status == 204
    assert copy_null_version({"if-match": old_etag}) == 404
    assert copy_null_version({"if-none-match": "*"}) == 200
    assert gateway.send_request("GET", path).body == b"old"


# With each request, the answers for an object and for a delete marker.
@pytest.mark.parametrize("method, target, body, headers, expected_answers", [
    ("GET", "key?versionId=null", b"", {}, {(200, None), (405, "true")}),
    ("GET", "key", b"", {}, {(200, None), (404, "true")}),
    ("HEAD", "key", b"", {}, {(200, None), (404, "true")}),
    ("PUT", "key?tagging&versionId=null", TAGGING, {}, {(200, None), (405, "true")}),
    ("PUT", "copy", b"", {"x-amz-copy-source": "{}/key?versionId=null"},
     {(200, None), (400, None)}),
    ("DELETE", "key", b"", {"if-match": '"other"'}, {(412, None)})])
def test_answer_describes_one_state_of_the_key(s3_cluster, gateway, bucket, method, target, body,
                                               headers, expected_answers):
    set_versioning(s3_cluster, bucket, "enable", "suspend")
    headers = {name: value.format(bucket) for name, value in headers.items()}
    assert gateway.send_request("PUT", f"/{bucket}/key", b"body").status == 200
    is_finished = threading.Event()

    def count_answers():
        answers = Counter()
        while not is_finished.is_set():
            response = gateway.send_request(method, f"/{bucket}/{target}", body, headers)
            answers[response.status, response.headers["x-amz-delete-marker"]] += 1
        return answers

    with ThreadPoolExecutor(4) as executor:
        readers = [executor.submit(count_answers) for _ in range(4)]
        try:
            for _ in range(50):
                assert gateway.send_request("DELETE", f"/{bucket}/key").status == 204
                assert gateway.send_request("PUT", f"/{bucket}/key", b"body").status == 200
        finally:
            is_finished.set()
    answers = sum((reader.result() for reader in readers), Counter())
    assert answers and set(answers) <= expected_answers


@pytest.mark.fault
@pytest.mark.parametrize("has_earlier_object", [False, True])
def test_failed_condition_settles_a_put_with_an_unknown_outcome(start_cluster, has_earlier_object):
    cluster, gateway = start_small_cluster(start_cluster, client_request_timeout_ms=5000)
    body = b"withdrawn"
    condition = {"if-match": f'"{hashlib.md5(body).hexdigest()}"'}
    if has_earlier_object:
        wait_until(lambda: gateway.send_request("PUT", "/bucket/key", b"old").status == 200,
                   "the earlier object is stored")
    location = cluster.run_json("locate", "bucket/key")
    for node_id in set(location["members"]) - {location["primary"]}:
        cluster.inject_fault("slow_disk", f"node:{node_id}", fsync_delay_ms=15000)
    gateway.send_request("PUT", "/bucket/key", body)
    status = gateway.send_request("DELETE", "/bucket/key?versionId=null", headers=condition).status
    cluster.inject_fault("restore_disk", "all")
    # A refused put goes through the log too, after every earlier write.
    wait_until(lambda: gateway.send_request("PUT", "/bucket/key", headers={
        "if-match": '"other"'}).status in (404, 412), "the put is settled")
    response = wait_until(
        lambda: (read := gateway.send_request("GET", "/bucket/key")).status < 500 and read,
        "the key is readable")
    assert status >= 500 or response.body != body
