"""Requests at the limits of their fields, and requests that the gateway refuses early."""

import base64
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from s3_harness import MIB, read_metrics, send_form, start_small_cluster
from webhook_harness import SETTINGS, add_destination, format_rule, put_rules


@pytest.mark.parametrize("entries", [
    {b"%03d" % index: b"v" for index in range(256)}, {b"k": b"v" * 8191}], ids=["count", "bytes"])
def test_copy_keeps_the_largest_metadata(gateway, bucket, entries):
    fields = [len(text).to_bytes(2, "big") + text for entry in entries.items() for text in entry]
    metadata = base64.b64encode(b"".join(fields)).decode()
    headers = {"x-amz-picket-metadata": metadata}
    response = gateway.send_request("PUT", f"/{bucket}/a", b"x", headers)
    assert response.status == 200, response.body
    response = gateway.send_request("PUT", f"/{bucket}/b",
                                    headers={"x-amz-copy-source": f"{bucket}/a"})
    assert response.status == 200, response.body
    response = gateway.send_request("HEAD", f"/{bucket}/b",
                                    headers={"x-picket-metadata-mode": "native"})
    assert response.headers["x-amz-picket-metadata"] == metadata


def test_refusal_without_100_continue_closes_the_connection(gateway, bucket):
    """Otherwise botocore 1.29 reports that refusal for the connection's next put."""
    headers = {"content-length": 0, "expect": "100-continue"}
    request = gateway.sign_header("PUT", f"/{bucket}/a", headers)
    response = gateway.send_bytes(request.replace(b"/a ", b"/b ", 1))
    assert (response.status, response.headers["connection"]) == (403, "close")
    response = gateway.send_bytes(request)
    assert (response.status, response.headers["connection"]) == (200, None)


def test_notification_configuration_refuses_control_characters(start_cluster, receiver):
    cluster, gateway = start_small_cluster(start_cluster, **SETTINGS)
    add_destination(cluster, "hook", receiver.url)
    for field in ("rule_id", "prefix", "suffix"):
        wait_until(lambda: put_rules(gateway, "bucket", format_rule("hook", **{field: "&#65;"}))
                   .status == 200, "the gateway accepts a letter")
        response = put_rules(gateway, "bucket", format_rule("hook", **{field: "&#1;"}))
        assert response.code == "InvalidArgument", field


def test_form_expands_the_file_name_in_every_field(s3, bucket):
    fields = {"x-amz-meta-name": "${filename}"}
    form = s3.generate_presigned_post(bucket, "${filename}", fields,
                                      [["starts-with", "$x-amz-meta-name", ""]])
    assert send_form(form, b"image", "cat.jpg").status == 204
    metadata = s3.head_object(Bucket=bucket, Key="cat.jpg")["Metadata"]
    assert metadata == {"name": "cat.jpg"}
    response = send_form(form, b"image", "n" * 1000, **{"x-ignore-name": "${filename}" * 100})
    assert response.code == "MalformedPOSTRequest"


def test_completion_needs_memory_for_its_part_list(start_cluster):
    cluster, gateway = start_small_cluster(
        start_cluster, gateway_buffer_bytes=32 * MIB, gateway_transfer_timeout_ms=3_600_000)
    creation = gateway.send_request("POST", "/bucket/video?uploads")
    target = "/bucket/video?uploadId=" + re.search(rb"<UploadId>(\w+)", creation.body)[1].decode()

    def put_part(number):
        wait_until(lambda: gateway.send_request("PUT", f"{target}&partNumber={number}", b"x")
                   .status == 200, f"part {number} is stored")

    def try_completion():
        response = gateway.send_request(
            "POST", target, b"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber>"
            b"<ETag>other</ETag></Part></CompleteMultipartUpload>")
        is_refused = response.code == "SlowDown" and re.search(b"memory|buffer", response.body)
        return (is_refused or response.code == "InvalidPart") and response

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(put_part, range(1, 1501)))
    process = cluster.get_process("gateway", 0)
    # The document of an unfinished request takes the bucket's whole share of the budget.
    with gateway.connect() as stalled:
        stalled.sendall(gateway.sign_header("POST", target, {"content-length": 3 * MIB + 2})
                        + bytes(3 * MIB + 1))
        wait_until(lambda: read_metrics(process)["picket_gateway_reserved_bytes"] > 24 * MIB,
                   "the budget is exhausted")
        response = wait_until(try_completion, "the completion does not time out")
    assert response.code == "SlowDown", "the gateway read 1,500 parts without memory"
