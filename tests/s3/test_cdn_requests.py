"""Requests as CDNs, proxies and tools send them."""

import pytest

from date_conditions import get_status_for_later_date
from s3_harness import MIB, expect_error, make_public_policy, send_unsigned_request


@pytest.fixture
def path(gateway, bucket):
    assert gateway.send_request("PUT", f"/{bucket}/key", b"body").status == 200
    return f"/{bucket}/key"


@pytest.mark.parametrize("signature_version", ["s3", "s3v4"])
def test_cdn_may_add_its_header(clients, gateway, bucket, path, signature_version):
    url = gateway.create_boto_client(signature_version=signature_version).generate_presigned_url(
        "get_object", {"Bucket": bucket, "Key": "key"})
    assert send_unsigned_request("GET", url, headers={"X-Amz-Cf-Id": "a=="}).body == b"body"
    assert send_unsigned_request("GET", url, headers={"X-Amz-Meta-A": "a"}).status == 403
    for parameter in ("tagging", "response-content-type=text%2Fhtml", "partNumber=1"):
        assert send_unsigned_request("GET", f"{url}&{parameter}").code == "SignatureDoesNotMatch"
    # Version 4 signs the whole query.
    expected_status = 200 if signature_version == "s3" else 403
    assert send_unsigned_request("GET", f"{url}&v=2").status == expected_status


def test_only_reads_ignore_cache_parameters(gateway, path):
    for query in ("v=2", "1699999999", "a3f9c", "utm_source=mail&w=100"):
        assert gateway.send_request("GET", f"{path}?{query}").body == b"body"
        assert gateway.send_request("HEAD", f"{path}?{query}").status == 200
        for method in ("PUT", "DELETE"):
            assert gateway.send_request(method, f"{path}?{query}").status == 501
    for query in ("future", "retention=1", "uploads=1", "VersionId=1"):
        assert gateway.send_request("GET", f"{path}?{query}").status == 501


def test_public_url_may_have_a_parameter_without_a_value(gateway, s3, bucket, path):
    s3.put_bucket_policy(Bucket=bucket, Policy=make_public_policy(f"{bucket}/*"))
    url = gateway.endpoint + path
    for query in ("download", "download=", "raw&v=2"):
        assert send_unsigned_request("GET", f"{url}?{query}").body == b"body"
        assert send_unsigned_request("HEAD", f"{url}?{query}").status == 200
    for query, expected_status in (("acl", 403), ("torrent", 501), ("download&tagging", 403)):
        assert send_unsigned_request("GET", f"{url}?{query}").status == expected_status


def test_target_in_absolute_form(gateway, path):
    request = gateway.sign_header("GET", path).replace(b"GET ", f"GET {gateway.endpoint}".encode())
    assert gateway.send_bytes(request).body == b"body"
    request = request.replace(f"host: {gateway.host}".encode(), b"host: other.localhost")
    assert gateway.send_bytes(request).body == b"body"


def test_delete_may_bypass_governance_retention(s3, bucket, path):
    s3.delete_object(Bucket=bucket, Key="absent", BypassGovernanceRetention=True)
    s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": "key"}]},
                      BypassGovernanceRetention=True)
    assert s3.list_objects_v2(Bucket=bucket)["KeyCount"] == 0


def test_aws_chunked_in_content_encoding_with_a_plain_body(gateway, path):
    headers = {"content-encoding": "gzip, aws-chunked"}
    assert gateway.send_request("PUT", path, b"plain", headers).status == 200
    framed_headers = {**headers, "x-amz-decoded-content-length": 1}
    assert gateway.send_request("PUT", path, b"1\r\na\r\n0\r\n\r\n", framed_headers).status == 400
    response = gateway.send_request("GET", path)
    assert (response.body, response.headers["content-encoding"]) == (b"plain", "gzip")


def test_key_that_xml_cannot_carry_breaks_no_response(s3, bucket):
    keys = ["a\x01", "a\x02", "a\x02", "a b", "b\uffff"]
    ids = [s3.create_multipart_upload(Bucket=bucket, Key=key)["UploadId"] for key in keys]
    pages = s3.get_paginator("list_multipart_uploads").paginate(
        Bucket=bucket, PaginationConfig={"PageSize": 1})
    uploads = [upload for page in pages for upload in page["Uploads"]]
    assert [upload["Key"] for upload in uploads] == ["a%01", "a%02", "a%02", "a b", "b%EF%BF%BF"]
    assert sorted(upload["UploadId"] for upload in uploads) == sorted(ids)
    upload = {"Bucket": bucket, "Key": keys[0], "UploadId": ids[0]}
    part = {"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=b"a")["ETag"]}
    assert len(s3.list_parts(**upload)["Parts"]) == 1
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
    assert s3.list_objects_v2(Bucket=bucket)["Contents"][0]["Key"] == keys[0]
    assert s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": keys[0]}]})["Deleted"]


def test_object_attributes(s3, bucket, tmp_path):
    all_names = ("ETag", "Checksum", "ObjectParts", "StorageClass", "ObjectSize")

    def get_attributes(key, names=all_names):
        result = s3.get_object_attributes(Bucket=bucket, Key=key, ObjectAttributes=names)
        assert result.pop("LastModified") and result.pop("ResponseMetadata")
        return result

    stored = s3.put_object(Bucket=bucket, Key="small", Body=b"body")
    assert get_attributes("small") == {
        "ETag": stored["ETag"].strip('"'), "StorageClass": "STANDARD", "ObjectSize": 4,
        "Checksum": {"ChecksumCRC32": stored["ChecksumCRC32"], "ChecksumType": "FULL_OBJECT"}}
    (tmp_path / "large").write_bytes(bytes(9 * MIB))
    s3.upload_file(tmp_path / "large", bucket, "large")
    parts = [{"PartNumber": 1, "Size": 8 * MIB}, {"PartNumber": 2, "Size": MIB}]
    assert get_attributes("large", ["ObjectParts", "ObjectSize"]) == {
        "ObjectSize": 9 * MIB, "ObjectParts": {
            "TotalPartsCount": 2, "PartNumberMarker": 0, "NextPartNumberMarker": 2,
            "MaxParts": 1000, "IsTruncated": False, "Parts": parts}}
    for marker in (0, 1, 2, 3):
        page = s3.get_object_attributes(Bucket=bucket, Key="large", PartNumberMarker=marker,
                                        MaxParts=1, ObjectAttributes=["ObjectParts"])["ObjectParts"]
        assert page.get("Parts", []) == parts[marker:marker + 1]
        assert page["IsTruncated"] == (marker == 0)
    with expect_error("NoSuchKey"):
        get_attributes("absent")
    with expect_error("InvalidArgument"):
        get_attributes("small", ["Owner"])


def test_date_never_validates_a_replaced_object(gateway, path):
    for index in range(20):
        date = gateway.send_request("HEAD", path).headers["last-modified"]
        if index % 2:
            assert gateway.send_request("DELETE", path).status == 204
        body = str(index).encode()
        assert gateway.send_request("PUT", path, body).status == 200
        for date in (date, "Fri, 01 Jan 2100 00:00:00 GMT"):
            assert gateway.send_request("GET", path, b"", {"if-modified-since": date}).body == body


def test_later_date_validates_an_object(gateway, path):
    assert get_status_for_later_date(gateway, path) == 304
