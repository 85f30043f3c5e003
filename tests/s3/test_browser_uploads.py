"""Presigned URLs, POST forms and CORS, by hand and in headless Chromium."""

import json

import pytest

from browser import PageServer, run_page
from harness import IMAGE, wait_until
from s3_harness import MIB, expect_error, make_bytes, send_form, send_unsigned_request


@pytest.fixture(params=[None, "s3v4"], ids=["default", "v4"])
def presigner(request, clients, gateway):
    return gateway.create_boto_client(signature_version=request.param)


def test_presigned_urls(presigner, s3, bucket):
    target = {"Bucket": bucket, "Key": "a b+c/é.jpg"}
    url = presigner.generate_presigned_url("put_object", {**target, "ContentType": "image/jpeg"})
    assert send_unsigned_request("PUT", url, b"body", {"content-type": "image/jpeg"}).status == 200
    for method, forged_url, headers in [
            ("PUT", url, {"content-type": "text/html"}), ("DELETE", url, {}),
            ("PUT", url.replace(".jpg", ".png"), {}), ("PUT", url + "&x-amz-meta-a=b", {}),
            ("PUT", url + "&uploadId=1&partNumber=1", {}),
            ("PUT", url, {"x-amz-copy-source": f"{bucket}/secret"})]:
        headers = {"content-type": "image/jpeg", **headers}
        assert send_unsigned_request(method, forged_url, b"forged", headers).status == 403
    url = presigner.generate_presigned_url(
        "get_object", {**target, "ResponseContentDisposition": 'attachment; filename="a b"'})
    response = send_unsigned_request("GET", url)
    assert (response.body, response.headers["Content-Type"]) == (b"body", "image/jpeg")
    assert response.headers["Content-Disposition"] == 'attachment; filename="a b"'
    assert send_unsigned_request("GET", url + "&response-content-type=text/html").status == 403
    url = presigner.generate_presigned_url("get_object", target, ExpiresIn=1)
    wait_until(lambda: b"expired" in send_unsigned_request("GET", url).body, "the URL expires")
    upload = {**target, "UploadId": s3.create_multipart_upload(**target)["UploadId"]}
    url = presigner.generate_presigned_url("upload_part", {**upload, "PartNumber": 1})
    assert send_unsigned_request("PUT", url, b"part").status == 200
    assert s3.list_parts(**upload)["Parts"][0]["Size"] == 4


def test_form_obeys_its_policy(presigner, s3, bucket):
    fields = {"x-amz-meta-owner": "ada", "success_action_status": "201"}
    form = presigner.generate_presigned_post(
        bucket, "uploads/${filename}", {**fields, "Content-Type": "image/jpeg"},
        [*({name: value} for name, value in fields.items()),
         ["content-length-range", 2, 6 * MIB], ["starts-with", "$Content-Type", "image/"]])
    s3.create_bucket(Bucket=f"{bucket}-other")
    for code, response in [
            ("EntityTooSmall", send_form(form, b"1")),
            ("EntityTooLarge", send_form(form, bytes(6 * MIB + 1))),
            ("MalformedPOSTRequest", send_form(form, bytes(1000), end=b"")),
            ("AccessDenied", send_form(form, b"body", key="elsewhere")),
            ("AccessDenied", send_form(form, b"body", **{"Content-Type": "text/html"})),
            ("AccessDenied", send_form(form, b"body", **{"Content-Type": "image/png,text/html"})),
            ("AccessDenied", send_form(form, b"body", **{"x-amz-meta-extra": "1"})),
            ("AccessDenied", send_form({**form, "url": form["url"] + "-other"}, b"body")),
            ("AccessDenied", send_form({**form, "fields": {"key": "unsigned"}}, b"body")),
            ("SignatureDoesNotMatch", send_form(form, b"body", policy="e30=")),
            ("MaxPostPreDataLengthExceededError", send_form(form, b"body", large="x" * 40_000)),
            ("AccessDenied", send_form(
                presigner.generate_presigned_post(bucket, "late", ExpiresIn=-5), b"body")),
            ("AccessControlListNotSupported", send_form(presigner.generate_presigned_post(
                bucket, "public", {"acl": "public-read"}, [{"acl": "public-read"}]), b"body"))]:
        assert response.code == code
    assert s3.list_objects_v2(Bucket=bucket)["KeyCount"] == 0
    body = make_bytes(6 * MIB - 11) + b"\r\n--b0undar"
    response = send_form(form, body, r"C:\photos\cat.jpg")
    assert response.status == 201 and b"<Key>uploads/cat.jpg</Key>" in response.body
    result = s3.get_object(Bucket=bucket, Key="uploads/cat.jpg")
    assert (result["ContentType"], result["Metadata"]) == ("image/jpeg", {"owner": "ada"})
    assert result["Body"].read() == body


def send_preflight(gateway, bucket, origin, method="PUT", headers="content-type"):
    return send_unsigned_request("OPTIONS", f"{gateway.endpoint}/{bucket}/key", headers={
        "origin": origin, "access-control-request-method": method,
        "access-control-request-headers": headers})


def test_cors_rules(s3, other_s3, other_gateway, bucket):
    origin = "https://app.example.com"
    assert send_preflight(other_gateway, bucket, origin).status == 403
    rules = [{"AllowedOrigins": ["https://*.example.com"], "AllowedMethods": ["GET", "PUT"],
              "AllowedHeaders": ["Content-*"], "ExposeHeaders": ["ETag"], "MaxAgeSeconds": 60}]
    s3.put_bucket_cors(Bucket=bucket, CORSConfiguration={"CORSRules": rules})
    assert other_s3.get_bucket_cors(Bucket=bucket)["CORSRules"] == rules
    assert "picket.gateway" not in [entry["Name"] for entry in s3.list_buckets()["Buckets"]]

    def is_allowed(*arguments):
        headers = send_preflight(other_gateway, bucket, *arguments).headers
        return headers["Access-Control-Allow-Origin"] == arguments[0]

    wait_until(lambda: is_allowed(origin), "the other gateway has the rules")
    assert not is_allowed("https://example.com.other")
    assert not is_allowed(origin, "DELETE") and not is_allowed(origin, "PUT", "x-other")

    def get_error_headers():
        response = other_gateway.send_request("GET", f"/{bucket}/absent", b"", {"origin": origin})
        return response.headers

    wait_until(lambda: get_error_headers()["Access-Control-Expose-Headers"] == "ETag",
               "an error has CORS headers")
    for method, status in (("OPTIONS", 200), ("PUT", 400)):
        response = other_gateway.send_request(
            method, f"/{bucket}/{'k' * 1025}", b"",
            {"origin": origin, "access-control-request-method": "PUT"})
        assert response.status == status
        assert response.headers["Access-Control-Allow-Origin"] == origin
    s3.delete_bucket(Bucket=bucket)
    s3.create_bucket(Bucket=bucket)
    with expect_error("NoSuchCORSConfiguration"):
        other_s3.get_bucket_cors(Bucket=bucket)


def test_chromium_uploads_an_image_and_displays_it(s3, other_s3, bucket, tmp_path):
    with PageServer() as server:
        s3.put_bucket_cors(Bucket=bucket, CORSConfiguration={"CORSRules": [
            {"AllowedOrigins": [server.origin], "AllowedMethods": ["GET", "PUT", "POST"],
             "AllowedHeaders": ["*"], "ExposeHeaders": ["ETag"]}]})
        server.files["/plan"] = json.dumps({
            "put_url": s3.generate_presigned_url(
                "put_object", {"Bucket": bucket, "Key": "put.jpg", "ContentType": "image/jpeg"}),
            "form": s3.generate_presigned_post(bucket, "${filename}"),
            "get_urls": [
                other_s3.generate_presigned_url("get_object", {"Bucket": bucket, "Key": key})
                for key in ("put.jpg", "form.jpg")]}).encode()
        result = run_page(server, tmp_path)
    assert "error" not in result, result
    assert (result["put_status"], result["form_status"]) == (200, 204)
    assert result["original"]["width"] > 0
    assert result["displayed"] == [result["original"]] * 2
    for key in ("put.jpg", "form.jpg"):
        stored = other_s3.get_object(Bucket=bucket, Key=key)
        assert (stored["ETag"], stored["Body"].read()) == (result["etag"], IMAGE.read_bytes())
