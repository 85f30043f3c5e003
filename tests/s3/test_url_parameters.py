"""URLs as applications make and store them: headers as parameters, `+`, and foreign parameters."""

import base64
import hashlib
import hmac
import time
import urllib.parse

import pytest

from s3_harness import make_public_policy, send_form, send_unsigned_request

CONTENT_HEADERS = {"Content-Type": "image/jpeg", "Cache-Control": "max-age=60",
                   "Content-Disposition": 'attachment; filename="a b.jpg"',
                   "Content-Encoding": "gzip", "Content-Language": "nl", "x-amz-meta-album": "pets"}
BODY_MD5 = base64.b64encode(hashlib.md5(b"body").digest()).decode()


def encode_query(parameters):
    return urllib.parse.urlencode(sorted(parameters.items()), quote_via=urllib.parse.quote)


def presign_put_v4(gateway, path, parameters):
    """As the JavaScript SDK 2 does, this also signs the metadata as headers."""
    signer = gateway.create_signer()
    headers = {"host": gateway.host, **{name: value for name, value in parameters.items()
                                        if name.startswith("x-amz-meta-")}}
    query = encode_query({
        **parameters, "X-Amz-Algorithm": "AWS4-HMAC-SHA256", "X-Amz-Date": signer.time,
        "X-Amz-Credential": f"{signer.access_key}/{signer.scope}", "X-Amz-Expires": 900,
        "X-Amz-SignedHeaders": ";".join(headers)})
    request = "\n".join(["PUT", path, query, *map(":".join, headers.items()), "", ";".join(headers),
                         "UNSIGNED-PAYLOAD"])
    signature = signer.sign_lines("AWS4-HMAC-SHA256", hashlib.sha256(request.encode()).hexdigest())
    return f"{gateway.endpoint}{path}?{query}&X-Amz-Signature={signature}"


def presign_put_v2(gateway, path, parameters):
    expiry = str(int(time.time()) + 900)
    headers = {name.lower(): value for name, value in parameters.items()}
    message = "\n".join([
        "PUT", headers.get("content-md5", ""), headers.get("content-type", ""), expiry,
        *(f"{name}:{value}" for name, value in headers.items() if name.startswith("x-amz-")), path])
    signature = base64.b64encode(hmac.digest(gateway.secret_key.encode(), message.encode(), "sha1"))
    return f"{gateway.endpoint}{path}?" + encode_query({
        **parameters, "AWSAccessKeyId": gateway.access_key, "Expires": expiry,
        "Signature": signature})


@pytest.fixture(params=[presign_put_v2, presign_put_v4])
def presign_put(request, gateway, bucket):
    return lambda parameters: request.param(gateway, f"/{bucket}/key", parameters)


@pytest.mark.parametrize("headers", [{}, CONTENT_HEADERS])
def test_presigned_put_stores_the_headers_in_its_query(gateway, bucket, presign_put, headers):
    url = presign_put(CONTENT_HEADERS)
    assert send_unsigned_request("PUT", url, b"body", headers).status == 200
    response = gateway.send_request("GET", f"/{bucket}/key")
    assert {name: response.headers[name] for name in CONTENT_HEADERS} == CONTENT_HEADERS


def test_unsigned_content_type_does_not_replace_the_presigned_one(gateway, bucket):
    url = presign_put_v4(gateway, f"/{bucket}/key", {"Content-Type": "image/jpeg"})
    assert send_unsigned_request("PUT", url, b"body", {"content-type": "text/html"}).status == 200
    assert gateway.send_request("GET", f"/{bucket}/key").headers["content-type"] == "image/jpeg"


@pytest.mark.parametrize("name", ["content-md5", "Content-MD5"])
def test_presigned_put_verifies_the_md5_in_its_query(gateway, bucket, presign_put, name):
    url = presign_put({name: BODY_MD5})
    other_md5 = base64.b64encode(hashlib.md5(b"other").digest()).decode()
    assert send_unsigned_request("PUT", url, b"other").code == "BadDigest"
    assert send_unsigned_request("PUT", url, b"other", {name: other_md5}).status == 403
    assert gateway.send_request("GET", f"/{bucket}/key").status == 404
    assert send_unsigned_request("PUT", url, b"body").status == 200


def test_presigned_put_evaluates_the_condition_in_its_query(presign_put):
    url = presign_put({"If-None-Match": "*"})
    assert [send_unsigned_request("PUT", url, b"body").status for _ in range(2)] == [200, 412]
    for name in ("If-Unmodified-Since", "Content-Length", "Content-Range"):
        assert send_unsigned_request("PUT", presign_put({name: "1"}), b"body").status in (403, 501)


def test_holder_of_a_url_cannot_change_its_signed_parameters(presign_put):
    url = presign_put({"Content-Type": "image/jpeg", "Content-MD5": BODY_MD5})
    for edited_url in (url.replace("image%2Fjpeg", "text%2Fhtml"), url + "&content-type=a%2Fb",
                       url.replace("Content-MD5", "Content-Language"), url + "&x-amz-meta-a=1"):
        assert send_unsigned_request("PUT", edited_url, b"body").code == "SignatureDoesNotMatch"


def test_expires_is_a_header_outside_a_url_of_version_2(gateway, bucket):
    url = presign_put_v4(gateway, f"/{bucket}/key", {"Expires": "0"})
    assert send_unsigned_request("PUT", url, b"body").status == 200
    assert gateway.send_request("GET", f"/{bucket}/key").headers["expires"] == "0"


def test_form_refuses_a_header_in_its_query(s3, gateway, bucket):
    form = s3.generate_presigned_post(bucket, "key")
    for query in ("x-amz-meta-album=pets", encode_query({"content-md5": BODY_MD5})):
        assert send_form({**form, "url": f"{form['url']}?{query}"}, b"other").status == 501
    assert gateway.send_request("GET", f"/{bucket}/key").status == 404


def test_plus_in_a_path_is_a_space(s3, gateway, bucket):
    s3.put_bucket_policy(Bucket=bucket, Policy=make_public_policy(f"{bucket}/*"))
    for key in ("a b", "a+b"):
        s3.put_object(Bucket=bucket, Key=key, Body=key.encode())
    for path, body in (("a+b", b"a b"), ("a%20b", b"a b"), ("a%2Bb", b"a+b")):
        assert send_unsigned_request("GET", f"{gateway.endpoint}/{bucket}/{path}").body == body

    def send_with_plus(signed_path):
        request = gateway.sign_header("GET", f"/{bucket}/{signed_path}")
        return gateway.send_bytes(request.replace(signed_path.encode(), b"a+b", 1))

    assert send_with_plus("a%20b").body == b"a b"
    assert send_with_plus("a%2Bb").code == "SignatureDoesNotMatch"


def test_ignored_parameter_fails_no_read(s3, gateway, bucket):
    s3.put_bucket_policy(Bucket=bucket, Policy=make_public_policy(f"{bucket}/*"))
    s3.put_object(Bucket=bucket, Key="key", Body=b"body")
    url = f"{gateway.endpoint}/{bucket}/key"
    v2_url = gateway.create_boto_client(signature_version="s3").generate_presigned_url(
        "get_object", {"Bucket": bucket, "Key": "key"})
    queries = ["v=1&v=2", "width=100%", "%zz=1", "=", "next=%26response-", "if-match=a",
               "&".join(f"p{index}=1" for index in range(400))]
    for query in queries:
        assert send_unsigned_request("GET", f"{v2_url}&{query}").body == b"body", query
    for query in (*queries, "Expires=1&Signature=a&Key-Pair-Id=b"):
        assert send_unsigned_request("GET", f"{url}?{query}").body == b"body", query
    assert gateway.send_request("GET", f"/{bucket}/key?v=2&v=1&v=1").body == b"body"
    for query in ("partNumber=1&partNumber=1", "versionId=%"):
        assert send_unsigned_request("GET", f"{url}?{query}").status == 400
