"""No part of a request's document is ignored, and no URL can be edited to mean something else."""

import base64
import hashlib
import re

import pytest

from s3_harness import encode_form, send_form, send_unsigned_request

ETAG = hashlib.md5(b"part").hexdigest()
# The method, the target below the bucket, and a valid document.
DOCUMENTS = [
    ("PUT", "", "<CreateBucketConfiguration><LocationConstraint>a</LocationConstraint>"
     "</CreateBucketConfiguration>"),
    ("PUT", "?lifecycle", "<LifecycleConfiguration><Rule><ID>a</ID><Filter><Prefix>a/</Prefix>"
     "</Filter><Status>Enabled</Status><Expiration><Days>1</Days></Expiration>"
     "<AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation>"
     "</AbortIncompleteMultipartUpload></Rule></LifecycleConfiguration>"),
    ("PUT", "?cors", "<CORSConfiguration><CORSRule><ID>a</ID><AllowedOrigin>*</AllowedOrigin>"
     "<AllowedMethod>GET</AllowedMethod><MaxAgeSeconds>1</MaxAgeSeconds></CORSRule>"
     "</CORSConfiguration>"),
    ("POST", "?delete", "<Delete><Quiet>true</Quiet><Object><Key>a</Key><VersionId>null</VersionId>"
     "</Object></Delete>"),
    ("POST", "/key?uploadId={}", "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber>"
     f"<ETag>{ETAG}</ETag><ChecksumCRC32></ChecksumCRC32></Part></CompleteMultipartUpload>")]
REPEATABLE_NAMES = {"Rule", "CORSRule", "AllowedOrigin", "AllowedMethod", "Object", "Part"}


def list_invalid_variants(document):
    """Gives each element in turn an attribute, an unknown child, stray text and a duplicate."""
    for tag in re.finditer(r"<(\w+)>", document):
        name, head, tail = tag[1], document[:tag.start()], document[tag.end():]
        content = tail[:tail.index(f"</{name}>")]
        yield f'{head}<{name} Prefix="a/">{tail}'
        yield f"{head}<{name}><Unknown/>{tail}"
        yield f"{head}text<{name}>{tail}"
        if name not in REPEATABLE_NAMES:
            yield f"{head}<{name}>{content}</{name}><{name}>{tail}"


@pytest.mark.parametrize("method, target, document", DOCUMENTS)
def test_every_part_of_a_document_is_understood(gateway, bucket, method, target, document):
    creation = gateway.send_request("POST", f"/{bucket}/key?uploads")
    upload_id = re.search("<UploadId>(.*?)<", creation.body.decode())[1]
    gateway.send_request("PUT", f"/{bucket}/key?partNumber=1&uploadId={upload_id}", b"part")
    target = f"/{bucket}{target.format(upload_id)}"
    for variant in list_invalid_variants(document):
        response = gateway.send_request(method, target, variant.encode())
        assert response.code in ("MalformedXML", "NotImplemented"), variant
    assert gateway.send_request(method, target, document.encode()).status == 200


def test_listing_is_presigned_only_with_version_4(clients, gateway, bucket):
    upload_id = gateway.create_boto_client().create_multipart_upload(
        Bucket=bucket, Key="a/1")["UploadId"]
    scope = {"Bucket": bucket, "Prefix": "a/"}
    for operation, parameters in (
            ("list_objects", scope), ("list_objects", {"Bucket": bucket}),
            ("list_objects_v2", scope), ("list_object_versions", scope),
            ("list_multipart_uploads", scope), ("list_buckets", {"Prefix": bucket}),
            ("list_parts", {"Bucket": bucket, "Key": "a/1", "UploadId": upload_id})):
        v2_response, v4_response = (
            send_unsigned_request("GET", gateway.create_boto_client(
                signature_version=version).generate_presigned_url(operation, parameters))
            for version in ("s3", "s3v4"))
        assert v2_response.code == "InvalidRequest" and b"version 4" in v2_response.body, operation
        assert v4_response.status == 200, operation


def test_version_2_url_cannot_drop_an_override(clients, gateway, bucket):
    gateway.send_request("PUT", f"/{bucket}/key", b"body")
    url = gateway.create_boto_client(signature_version="s3").generate_presigned_url("get_object", {
        "Bucket": bucket, "Key": "key", "ResponseCacheControl": "private",
        "ResponseContentDisposition": "attachment"})
    assert send_unsigned_request("GET", url).headers["content-disposition"] == "attachment"
    edited_url = url.replace("&response-content-disposition=", "%26response-content-disposition%3D")
    assert send_unsigned_request("GET", edited_url).code == "InvalidRequest"


def test_version_2_url_can_have_an_empty_override(clients, gateway, bucket):
    gateway.send_request("PUT", f"/{bucket}/key", b"body")
    url = gateway.create_boto_client(signature_version="s3").generate_presigned_url("get_object", {
        "Bucket": bucket, "Key": "key", "ResponseCacheControl": "",
        "ResponseContentDisposition": "attachment"})
    assert send_unsigned_request("GET", url).body == b"body"
    for replacement in ("", "response-cache-control=public&"):
        edited_url = url.replace("response-cache-control=&", replacement)
        assert send_unsigned_request("GET", edited_url).code == "SignatureDoesNotMatch"


def encode_digest(algorithm, body):
    return base64.b64encode(hashlib.new(algorithm, body).digest()).decode()


@pytest.mark.parametrize("name, algorithm",
                         [("content-md5", "md5"), ("x-amz-checksum-sha256", "sha256")])
def test_form_ignores_no_digest(s3, gateway, bucket, name, algorithm):
    digest = {name: encode_digest(algorithm, b"body")}
    form = s3.generate_presigned_post(bucket, "key")
    assert send_form(form, b"damaged", headers=digest).status == 501
    form = s3.generate_presigned_post(bucket, "key", dict(digest), [digest])
    assert send_form(form, b"damaged").code == "BadDigest"
    assert gateway.send_request("GET", f"/{bucket}/key").status == 404
    assert send_form(form, b"body").status == 204


def test_form_verifies_content_sha256(s3, gateway, bucket):
    digest = {"x-amz-content-sha256": hashlib.sha256(b"body").hexdigest()}
    plain_form = s3.generate_presigned_post(bucket, "key")
    form = s3.generate_presigned_post(bucket, "key", dict(digest), [digest])
    for response in (send_form(plain_form, b"body", headers=digest), send_form(form, b"damaged")):
        assert response.status == 400 and response.code == "XAmzContentSHA256Mismatch"
    assert gateway.send_request("GET", f"/{bucket}/key").status == 404
    assert send_form(form, b"body").status == 204
    for value in ("UNSIGNED-PAYLOAD",
                  hashlib.sha256(encode_form(plain_form["fields"], b"body")).hexdigest()):
        assert send_form(plain_form, b"body", headers={"x-amz-content-sha256": value}).status == 204


@pytest.mark.parametrize(("name", "algorithm"),
                         [("content-md5", "md5"), ("x-amz-checksum-sha256", "sha256")])
def test_upload_creation_refuses_a_digest_of_the_object(s3, gateway, bucket, name, algorithm):
    target = f"/{bucket}/key?uploads"
    headers = {name: encode_digest(algorithm, b"body")}
    assert gateway.send_request("POST", target, headers=headers).status == 501
    assert "Uploads" not in s3.list_multipart_uploads(Bucket=bucket)
    headers = {"content-md5": encode_digest("md5", b"")}
    assert gateway.send_request("POST", target, headers=headers).status == 200


@pytest.mark.parametrize("is_part", [False, True])
def test_copy_verifies_its_checksum(s3, gateway, bucket, is_part):
    s3.put_object(Bucket=bucket, Key="source", Body=b"body")
    upload_id = s3.create_multipart_upload(Bucket=bucket, Key="key")["UploadId"]
    target = f"/{bucket}/key" + (f"?partNumber=1&uploadId={upload_id}" if is_part else "")

    def send_copy(expected_body):
        return gateway.send_request("PUT", target, headers={
            "x-amz-copy-source": f"{bucket}/source",
            "x-amz-checksum-sha256": encode_digest("sha256", expected_body)})

    response = send_copy(b"other")
    assert response.status == 400 and response.code == "BadDigest"
    assert gateway.send_request("GET", f"/{bucket}/key").status == 404
    assert "Parts" not in s3.list_parts(Bucket=bucket, Key="key", UploadId=upload_id)
    response = send_copy(b"body")
    assert response.status == 200 and encode_digest("sha256", b"body") in response.body.decode()
