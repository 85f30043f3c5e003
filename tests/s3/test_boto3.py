"""The S3 operations, through boto3 with its default settings."""

import base64
import concurrent.futures
import datetime
import hashlib
import io
import zlib

import pytest

from harness import IMAGE, wait_until
from s3_harness import AWKWARD_KEYS, MIB, create_key, expect_error, make_bytes

# boto3 has the other CRCs only with awscrt. The tests of the AWS CLI and of mc use them.
ALGORITHMS = ["CRC32", "SHA1", "SHA256"]


def read_object(s3, bucket, key, **options):
    return s3.get_object(Bucket=bucket, Key=key, **options)["Body"].read()


def upload_parts(s3, bucket, key, bodies, **options):
    """Returns the arguments of complete_multipart_upload."""
    upload = {"Bucket": bucket, "Key": key}
    upload["UploadId"] = s3.create_multipart_upload(**upload, **options)["UploadId"]
    algorithm = {name: options[name] for name in options.keys() & {"ChecksumAlgorithm"}}
    parts = []
    for number, body in enumerate(bodies, 1):
        result = s3.upload_part(**upload, PartNumber=number, Body=body, **algorithm)
        parts.append({"PartNumber": number, **{name: value for name, value in result.items()
                                               if name.startswith(("ETag", "Checksum"))}})
    return {**upload, "MultipartUpload": {"Parts": parts}}


def test_bucket_life_cycle(s3, other_s3):
    s3.create_bucket(Bucket="life.cycle")
    s3.create_bucket(Bucket="life.cycle", CreateBucketConfiguration={"LocationConstraint": "EU"})
    assert "life.cycle" in [entry["Name"] for entry in other_s3.list_buckets()["Buckets"]]
    assert s3.list_buckets(Prefix="life.")["Prefix"] == "life."
    assert other_s3.head_bucket(Bucket="life.cycle")["BucketRegion"] == "us-east-1"
    assert s3.get_bucket_location(Bucket="life.cycle")["LocationConstraint"] is None
    assert "Status" not in s3.get_bucket_versioning(Bucket="life.cycle")
    other_s3.put_object(Bucket="life.cycle", Key="key")
    with expect_error("BucketNotEmpty"):
        s3.delete_bucket(Bucket="life.cycle")
    s3.delete_object(Bucket="life.cycle", Key="key")
    s3.delete_bucket(Bucket="life.cycle")
    with expect_error("404"):
        other_s3.head_bucket(Bucket="life.cycle")
    with expect_error("NoSuchBucket"):
        other_s3.put_object(Bucket="life.cycle", Key="key")
    with expect_error("NoSuchBucket"):
        s3.delete_objects(Bucket="life.cycle", Delete={"Objects": [{"Key": "key"}]})
    with expect_error("InvalidBucketName"):
        s3.create_bucket(Bucket="Upper_Case")


def test_photo_keeps_its_headers_and_metadata(s3, other_s3, bucket):
    attributes = {"ContentType": "image/jpeg", "CacheControl": "max-age=60",
                  "ContentDisposition": 'inline; filename="a  b.jpg"', "ContentLanguage": "de",
                  "ContentEncoding": "identity", "Metadata": {"owner": "ada", "empty": ""}}
    body = IMAGE.read_bytes()
    etag = s3.put_object(Bucket=bucket, Key="photo", Body=body, **attributes)["ETag"]
    assert etag == f'"{hashlib.md5(body).hexdigest()}"'
    for call in (other_s3.head_object, other_s3.get_object):
        result = call(Bucket=bucket, Key="photo")
        assert result.items() >= {**attributes, "ETag": etag, "ContentLength": len(body)}.items()
    assert result["Body"].read() == body
    listed = s3.list_objects_v2(Bucket=bucket)["Contents"][0]
    assert listed["LastModified"] == result["LastModified"]
    result = s3.get_object(Bucket=bucket, Key="photo", ResponseContentType="text/plain")
    assert result["ContentType"] == "text/plain"
    s3.delete_object(Bucket=bucket, Key="photo")
    with expect_error("NoSuchKey"):
        other_s3.get_object(Bucket=bucket, Key="photo")
    with expect_error("MetadataTooLarge"):
        s3.put_object(Bucket=bucket, Key="photo", Metadata={"large": "x" * 8000})


@pytest.mark.parametrize("size", [0, 1, 65537, 4 * MIB, 4 * MIB + 1, 13 * MIB])
def test_single_put_of_any_size(s3, other_s3, bucket, size):
    body = make_bytes(size)
    s3.put_object(Bucket=bucket, Key="key", Body=body)
    assert read_object(other_s3, bucket, "key") == body


def test_keys_are_opaque_and_listed_in_byte_order(s3, bucket):
    for key in AWKWARD_KEYS:
        s3.put_object(Bucket=bucket, Key=key, Body=key.encode())
        s3.copy_object(Bucket=bucket, Key="copy", CopySource={"Bucket": bucket, "Key": key})
        assert read_object(s3, bucket, key) == read_object(s3, bucket, "copy") == key.encode()
    s3.delete_object(Bucket=bucket, Key="copy")
    for operation, name in [("list_objects", "Contents"), ("list_objects_v2", "Contents"),
                            ("list_object_versions", "Versions")]:
        pages = s3.get_paginator(operation).paginate(
            Bucket=bucket, PaginationConfig={"PageSize": 1})
        assert list(pages.search(f"{name}[].Key")) == sorted(AWKWARD_KEYS, key=str.encode)
    objects = [{"Key": key, "VersionId": "null"} for key in AWKWARD_KEYS]
    assert s3.delete_objects(Bucket=bucket, Delete={"Objects": objects})["Deleted"] == objects
    assert s3.list_objects_v2(Bucket=bucket)["KeyCount"] == 0
    with expect_error("KeyTooLongError"):
        s3.put_object(Bucket=bucket, Key="k" * 1025)


@pytest.mark.parametrize("operation", ["list_objects", "list_objects_v2"])
@pytest.mark.parametrize("page_size", [1, 2, 1000])
def test_listing_with_a_delimiter(s3, bucket, operation, page_size):
    for key in ["a", "p/1", "p/d/1", "p/d/2", "p/e", "p/f/1", "q"]:
        s3.put_object(Bucket=bucket, Key=key)
    result = s3.get_paginator(operation).paginate(
        Bucket=bucket, Prefix="p/", Delimiter="/",
        PaginationConfig={"PageSize": page_size}).build_full_result()
    assert [entry["Key"] for entry in result["Contents"]] == ["p/1", "p/e"]
    assert [entry["Prefix"] for entry in result["CommonPrefixes"]] == ["p/d/", "p/f/"]
    assert s3.list_objects_v2(Bucket=bucket, StartAfter="p/f/1")["KeyCount"] == 1
    assert s3.list_objects_v2(Bucket=bucket, MaxKeys=0)["KeyCount"] == 0


def test_page_limit_of_zero_returns_no_uploads_or_parts(s3, bucket):
    upload = {"Bucket": bucket, "Key": "key"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    for number in (1, 2):
        s3.upload_part(**upload, PartNumber=number, Body=b"part")
    s3.create_multipart_upload(Bucket=bucket, Key="other")
    page = s3.list_parts(**upload, MaxParts=0)
    assert (page["MaxParts"], page["IsTruncated"], page.get("Parts")) == (0, False, None)
    assert page["UploadId"] == upload["UploadId"]
    page = s3.list_multipart_uploads(Bucket=bucket, MaxUploads=0)
    assert (page["MaxUploads"], page["IsTruncated"], page.get("Uploads")) == (0, False, None)
    s3.abort_multipart_upload(**upload)
    with pytest.raises(s3.exceptions.NoSuchUpload):
        s3.list_parts(**upload, MaxParts=0)


def test_ranges(s3, bucket):
    body = make_bytes(9 * MIB)
    s3.put_object(Bucket=bucket, Key="key", Body=body)
    for text, expected in [("0-0", body[:1]), ("4194300-4194310", body[4194300:4194311]),
                           ("-5", body[-5:]), ("8000000-", body[8000000:]),
                           (f"5-{2**64 - 1}", body[5:]), ("-99999999", body)]:
        result = s3.get_object(Bucket=bucket, Key="key", Range=f"bytes={text}")
        assert result["ResponseMetadata"]["HTTPStatusCode"] == 206
        assert result["Body"].read() == expected
        assert "ChecksumCRC32" not in result
    assert result["ContentRange"] == f"bytes 0-{len(body) - 1}/{len(body)}"
    assert read_object(s3, bucket, "key", Range="bytes=9-3") == body
    for text in (f"{len(body)}-", "-0"):
        with expect_error("InvalidRange"):
            s3.get_object(Bucket=bucket, Key="key", Range=f"bytes={text}")


def test_conditional_reads(s3, bucket):
    etag = s3.put_object(Bucket=bucket, Key="key", Body=b"body")["ETag"]
    time = s3.head_object(Bucket=bucket, Key="key")["LastModified"]
    earlier = time - datetime.timedelta(seconds=1)
    for options in [{"IfMatch": etag}, {"IfNoneMatch": '"other"'}, {"IfModifiedSince": earlier},
                    {"IfUnmodifiedSince": time}, {"IfMatch": etag, "IfUnmodifiedSince": earlier}]:
        assert read_object(s3, bucket, "key", **options) == b"body"
    for code, options in [("PreconditionFailed", {"IfMatch": '"other"'}),
                          ("PreconditionFailed", {"IfMatch": '"other"', "Range": "bytes=9-"}),
                          ("PreconditionFailed", {"IfUnmodifiedSince": earlier}),
                          ("304", {"IfNoneMatch": etag}), ("304", {"IfModifiedSince": time}),
                          ("304", {"IfNoneMatch": f"W/{etag}"}),
                          ("PreconditionFailed", {"IfMatch": f"W/{etag}"})]:
        with expect_error(code):
            s3.get_object(Bucket=bucket, Key="key", **options)


@pytest.mark.parametrize("size", [10, 5 * MIB])
def test_conditional_writes(s3, bucket, size):
    target = {"Bucket": bucket, "Key": "key"}
    with expect_error("NoSuchKey"):
        s3.put_object(**target, Body=make_bytes(size), IfMatch='"other"')
    etag = s3.put_object(**target, Body=make_bytes(size), IfNoneMatch="*")["ETag"]
    for condition in ({"IfNoneMatch": "*"}, {"IfMatch": '"other"'}):
        with expect_error("PreconditionFailed"):
            s3.put_object(**target, Body=make_bytes(size, 1), **condition)
    new_etag = s3.put_object(**target, Body=make_bytes(size, 2), IfMatch=etag)["ETag"]
    with expect_error("PreconditionFailed"):
        s3.delete_object(**target, IfMatch=etag)
    assert read_object(s3, bucket, "key") == make_bytes(size, 2)
    s3.delete_object(**target, IfMatch=new_etag)
    assert s3.list_objects_v2(Bucket=bucket)["KeyCount"] == 0


def test_racing_increments_lose_no_update(gateway, other_gateway, bucket):
    path = f"/{bucket}/counter"

    def increment_counter(target):
        target.send_request("PUT", path, b"0", {"if-none-match": "*"})
        success_count = 0
        while success_count < 25:
            read = target.send_request("GET", path)
            write = target.send_request("PUT", path, b"%d" % (int(read.body) + 1),
                                        {"if-match": read.headers["ETag"]})
            assert write.status in (200, 412)
            success_count += write.status == 200

    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        list(executor.map(increment_counter, [gateway, other_gateway] * 4))
    assert gateway.send_request("GET", path).body == b"200"


@pytest.mark.parametrize("algorithm", ALGORITHMS)
def test_checksums_are_verified_and_returned(s3, bucket, algorithm):
    name, body = f"Checksum{algorithm}", make_bytes(100_003)
    checksum = s3.put_object(Bucket=bucket, Key="key", Body=body, ChecksumAlgorithm=algorithm)[name]
    result = s3.get_object(Bucket=bucket, Key="key")
    assert (result[name], result["Body"].read()) == (checksum, body)


@pytest.mark.parametrize("algorithm, kind", [
    ("CRC32", "COMPOSITE"), ("SHA256", "COMPOSITE"), ("CRC32", "FULL_OBJECT")])
def test_multipart_checksums(gateway, s3, other_s3, bucket, algorithm, kind):
    name, bodies = f"Checksum{algorithm}", [make_bytes(5 * MIB + 1), make_bytes(777, 1)]
    upload = upload_parts(s3, bucket, "key", bodies, ChecksumAlgorithm=algorithm, ChecksumType=kind)
    if kind == "FULL_OBJECT":
        expected = s3.put_object(Bucket=bucket, Key="whole", Body=b"".join(bodies),
                                 ChecksumAlgorithm=algorithm)[name]
    else:
        digests = b"".join(base64.b64decode(p[name]) for p in upload["MultipartUpload"]["Parts"])
        digest = (zlib.crc32(digests).to_bytes(4) if algorithm == "CRC32"
                  else hashlib.sha256(digests).digest())
        expected = base64.b64encode(digest).decode() + "-2"
    with expect_error("BadDigest"):
        gateway.create_boto_client(retries={"max_attempts": 0}).complete_multipart_upload(
            **upload, **{name: upload["MultipartUpload"]["Parts"][0][name]})
    assert other_s3.complete_multipart_upload(**upload, **{name: expected})[name] == expected
    result = s3.get_object(Bucket=bucket, Key="key")
    assert (result[name], result["ChecksumType"]) == (expected, kind)
    assert result["Body"].read() == b"".join(bodies)


def test_multipart_upload(s3, other_s3, bucket):
    bodies = [make_bytes(5 * MIB), make_bytes(6 * MIB, 1), b"end"]
    upload = upload_parts(s3, bucket, "video", bodies, ContentType="video/mp4", Metadata={"a": "b"})
    name = {key: upload[key] for key in ("Bucket", "Key", "UploadId")}
    parts = upload["MultipartUpload"]["Parts"]
    pages = other_s3.get_paginator("list_parts").paginate(**name, PaginationConfig={"PageSize": 2})
    assert list(pages.search("Parts[].Size")) == list(map(len, bodies))
    assert "NextPartNumberMarker" not in s3.list_parts(**name)
    assert s3.list_objects_v2(Bucket=bucket)["KeyCount"] == 0
    s3.upload_part(**name, PartNumber=4, Body=b"unused")
    for code, selection in [
            ("InvalidPartOrder", parts[::-1]), ("InvalidPart", [{**parts[0], "ETag": '"0"'}]),
            ("InvalidPart", [{**parts[0], "PartNumber": 9}]),
            ("EntityTooSmall", [parts[2], {"PartNumber": 4,
                                           "ETag": hashlib.md5(b"unused").hexdigest()}])]:
        with expect_error(code):
            s3.complete_multipart_upload(**name, MultipartUpload={"Parts": selection})
    s3.put_object(Bucket=bucket, Key="video")
    with expect_error("PreconditionFailed"):
        s3.complete_multipart_upload(**upload, IfNoneMatch="*")
    digests = b"".join(hashlib.md5(body).digest() for body in bodies)
    for client in (other_s3, s3):  # The second call stands for a retry.
        etag = client.complete_multipart_upload(**upload)["ETag"]
        assert etag == f'"{hashlib.md5(digests).hexdigest()}-3"'
    with expect_error("NoSuchUpload"):
        s3.complete_multipart_upload(**name, MultipartUpload={"Parts": parts[:2]})
    result = s3.get_object(Bucket=bucket, Key="video", PartNumber=2)
    assert (result["PartsCount"], result["ContentType"], result["Metadata"]) == (
        3, "video/mp4", {"a": "b"})
    assert result["Body"].read() == bodies[1]
    assert read_object(s3, bucket, "video") == b"".join(bodies)
    with expect_error("NoSuchUpload"):
        s3.abort_multipart_upload(**name)


def test_uploads_are_listed_until_they_are_aborted(s3, bucket):
    uploads = [upload_parts(s3, bucket, key, [b"part"]) for key in ("a", "a", "b")]
    pages = s3.get_paginator("list_multipart_uploads").paginate(
        Bucket=bucket, PaginationConfig={"PageSize": 1})
    assert sorted(pages.search("Uploads[].UploadId")) == sorted(u["UploadId"] for u in uploads)
    for upload in uploads:
        s3.abort_multipart_upload(Bucket=bucket, Key=upload["Key"], UploadId=upload["UploadId"])
        with expect_error("NoSuchUpload"):
            s3.complete_multipart_upload(**upload)
    assert "Uploads" not in s3.list_multipart_uploads(Bucket=bucket)
    with expect_error("NoSuchUpload"):
        s3.upload_part(Bucket=bucket, Key="a", UploadId="nonsense", PartNumber=1, Body=b"")


def test_managed_transfers_and_copies(s3, other_s3, bucket):
    body = make_bytes(21 * MIB)
    s3.upload_fileobj(io.BytesIO(body), bucket, "video", {"Metadata": {"a": "b"}})
    source = {"Bucket": bucket, "Key": "video"}
    other_s3.copy(source, bucket, "by-parts")
    s3.copy_object(Bucket=bucket, Key="whole", CopySource=source)
    assert s3.head_object(Bucket=bucket, Key="whole")["Metadata"] == {"a": "b"}
    with expect_error("InvalidRequest"):
        s3.copy_object(**source, CopySource=source)
    with expect_error("PreconditionFailed"):
        s3.copy_object(Bucket=bucket, Key="whole", CopySource=source, CopySourceIfMatch='"other"')
    s3.copy_object(**source, CopySource=source, MetadataDirective="REPLACE", Metadata={"c": "d"})
    assert s3.head_object(**source)["Metadata"] == {"c": "d"}
    for key in ("video", "by-parts", "whole"):
        output = io.BytesIO()
        other_s3.download_fileobj(bucket, key, output)
        assert output.getvalue() == body


def test_delete_objects_reports_each_key(s3, bucket):
    for key in ("kept", "gone"):
        s3.put_object(Bucket=bucket, Key=key)
    objects = [{"Key": "kept", "VersionId": "3"}, {"Key": "kept", "ETag": '"other"'},
               {"Key": "gone"}, *({"Key": f"absent-{index}"} for index in range(997))]
    result = s3.delete_objects(Bucket=bucket, Delete={"Objects": objects, "Quiet": True})
    assert [error["Code"] for error in result["Errors"]] == ["NoSuchVersion", "PreconditionFailed"]
    assert "Deleted" not in result
    with expect_error("MalformedXML"):
        s3.delete_objects(Bucket=bucket, Delete={"Objects": [*objects, {"Key": "kept"}]})
    assert [entry["Key"] for entry in s3.list_objects(Bucket=bucket)["Contents"]] == ["kept"]


def test_signature_version_2_in_a_header(clients, gateway, bucket):
    s3 = gateway.create_boto_client(signature_version="s3")
    s3.put_object(Bucket=bucket, Key="a b", Body=b"body", Metadata={"a": "b"})
    assert read_object(s3, bucket, "a b") == b"body"
    assert s3.list_objects(Bucket=bucket, Prefix="a")["Contents"][0]["Key"] == "a b"


def test_signature_version_4_with_a_date_header(s3, bucket):
    # botocore then signs Date and omits x-amz-date.
    s3.meta.events.register("before-sign.s3", lambda request, **_: request.headers.add_header(
        "Date", "replaced by botocore"))
    s3.put_object(Bucket=bucket, Key="key", Body=b"body")
    assert read_object(s3, bucket, "key") == b"body"


def test_native_and_s3_objects_are_the_same(s3_cluster, s3, bucket):
    s3_cluster.put(f"{bucket}/native", b"one", "--metadata", "owner=ada", "--metadata", "a b=c",
                   "--metadata", "split=x\r\nInjected: 1")
    result = s3.get_object(Bucket=bucket, Key="native")
    assert (result["Metadata"], result["MissingMeta"]) == ({"owner": "ada"}, 2)
    s3_cluster.put(f"{bucket}/native", b"two")
    with expect_error("PreconditionFailed"):
        s3.put_object(Bucket=bucket, Key="native", IfMatch=result["ETag"])
    s3.put_object(Bucket=bucket, Key="s3", Body=b"three")
    assert s3_cluster.get(f"{bucket}/s3") == b"three"


def test_access_keys_have_permissions_and_can_be_revoked(s3_cluster, gateway, s3, bucket):
    s3.create_bucket(Bucket=f"{bucket}-other")
    for name in (bucket, f"{bucket}-other"):
        s3.put_object(Bucket=name, Key="key", Body=b"body")

    reader_key = create_key(s3_cluster, "--read", bucket)
    reader = reader_key.create_boto_client()
    assert read_object(reader, bucket, "key") == b"body"
    assert [entry["Name"] for entry in reader.list_buckets()["Buckets"]] == [bucket]
    writer = create_key(s3_cluster, "--write", bucket, "--write=not-created").create_boto_client()
    writer.create_bucket(Bucket=bucket)
    writer.put_object(Bucket=bucket, Key="new")
    for call, arguments in [
            (reader.put_object, {"Key": "key"}), (reader.delete_object, {"Key": "key"}),
            (reader.delete_objects, {"Delete": {"Objects": [{"Key": "key"}]}}),
            (reader.create_multipart_upload, {"Key": "key"}), (reader.delete_bucket_cors, {}),
            (reader.get_object, {"Bucket": f"{bucket}-other", "Key": "key"}),
            (writer.get_object, {"Key": "key"}), (writer.list_objects_v2, {}),
            (writer.copy_object, {"Key": "copy", "CopySource": f"{bucket}-other/key"}),
            (writer.create_bucket, {"Bucket": "not-created"}), (writer.delete_bucket, {}),
            (s3.list_objects_v2, {"Bucket": "picket.gateway"})]:
        with expect_error("AccessDenied"):
            call(**{"Bucket": bucket, **arguments})
    s3_cluster.run("access-key", "revoke", reader_key.access_key)
    wait_until(lambda: reader_key.send_request("GET", "/").code == "InvalidAccessKeyId",
               "the key is revoked")


@pytest.mark.parametrize("size", [10, 9 * MIB])
def test_native_put_that_keeps_the_metadata_drops_the_checksum(s3_cluster, s3, bucket, size):
    s3.put_object(Bucket=bucket, Key="key", Body=b"old", ContentType="image/jpeg")
    metadata = s3_cluster.run_json("stat", f"{bucket}/key")["metadata"]
    s3_cluster.put(f"{bucket}/key", make_bytes(size),
                   *(f"--metadata={name}={value}" for name, value in metadata.items()))
    result = s3.get_object(Bucket=bucket, Key="key")
    assert (result["ContentType"], result["Body"].read()) == ("image/jpeg", make_bytes(size))
    assert s3_cluster.run_json("stat", f"{bucket}/key")["metadata"].keys() == {":content-type"}
