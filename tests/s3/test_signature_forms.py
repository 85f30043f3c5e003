"""A signature is valid only in the form for which it was made: header, query or form."""

import base64
import email.utils
import hmac
import time
import urllib.parse

import pytest

from s3_harness import send_form, send_unsigned_request


@pytest.fixture
def path(gateway, bucket):
    assert gateway.send_request("PUT", f"/{bucket}/key", b"body").status == 200
    yield f"/{bucket}/key"
    assert gateway.send_request("GET", f"/{bucket}/key").body == b"body"


def encode_query(parameters):
    return urllib.parse.urlencode(parameters, quote_via=urllib.parse.quote)


def make_v4_query(signer, lifetime_s, signed_headers="host"):
    return encode_query({
        "X-Amz-Algorithm": "AWS4-HMAC-SHA256",
        "X-Amz-Credential": f"{signer.access_key}/{signer.scope}", "X-Amz-Date": signer.time,
        "X-Amz-Expires": lifetime_s, "X-Amz-SignedHeaders": signed_headers})


def sign_v2(gateway, message):
    digest = hmac.digest(gateway.secret_key.encode(), message.encode(), "sha1")
    return base64.b64encode(digest).decode()


@pytest.mark.parametrize("method", ["GET", "PUT", "DELETE"])
def test_signature_of_expired_v4_url_is_refused_in_a_header(clients, gateway, bucket, path, method):
    url = gateway.create_boto_client(signature_version="s3v4").generate_presigned_url(
        f"{method.lower()}_object", {"Bucket": bucket, "Key": "key"}, ExpiresIn=1)
    time.sleep(2)
    assert b"has expired" in send_unsigned_request(method, url).body
    query = dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(url).query))
    headers = {"date": query["X-Amz-Date"], "x-amz-content-sha256": "UNSIGNED-PAYLOAD",
               "authorization": f"AWS4-HMAC-SHA256 Credential={query['X-Amz-Credential']}, "
                                f"SignedHeaders=host, Signature={query.pop('X-Amz-Signature')}"}
    url = f"{gateway.endpoint}{path}?{encode_query(query)}"
    assert send_unsigned_request(method, url, headers=headers).code == "AccessDenied"


def test_old_v4_header_signature_gets_no_new_lifetime(gateway, path):
    signer, now = gateway.create_signer(-3600), gateway.create_signer().time
    headers = signer.sign_headers("DELETE", path, {"host": gateway.host})
    url = gateway.endpoint + path
    for query, changes in [("", {"date": now}), ("", {"x-amz-date": now}),
                           (f"X-Amz-Date={now}", {}), ("X-Amz-Expires=7200", {})]:
        # In the hour after midnight, the new time no longer matches the credential's date.
        has_other_date = changes.get("x-amz-date", signer.time)[:8] != signer.time[:8]
        assert send_unsigned_request("DELETE", f"{url}?{query}", b"",
                                     headers | changes).status == (400 if has_other_date else 403)
    del headers["authorization"]
    query = make_v4_query(signer, 7200, ";".join(sorted(headers)))
    url += f"?{query}&X-Amz-Signature={signer.signature}"
    assert send_unsigned_request("DELETE", url, b"", headers).code == "SignatureDoesNotMatch"


def test_old_v2_signatures_are_refused_in_every_form(gateway, bucket, path):
    now_s = int(time.time())
    date, old_date = (email.utils.formatdate(now_s - age_s, usegmt=True) for age_s in (0, 3600))

    def send_request(query, headers):
        url = f"{gateway.endpoint}{path}?{encode_query(query)}"
        return send_unsigned_request("GET", url, b"", headers).status

    signature = sign_v2(gateway, f"GET\n\n\n{date}\n{path}")
    authorization = {"authorization": f"AWS {gateway.access_key}:{signature}"}
    assert send_request({}, {**authorization, "date": date}) == 200
    for signed_time in (now_s - 60, old_date, f"\nx-amz-date:{old_date}"):
        message = f"GET\n\n\n{signed_time}\n{path}"
        signature = sign_v2(gateway, message)
        authorization = {"authorization": f"AWS {gateway.access_key}:{signature}"}
        fields = {"AWSAccessKeyId": gateway.access_key, "Signature": signature}
        for query in ({}, {"Expires": now_s + 60}, {"Expires": signed_time}, {"Expires": ""},
                      {"x-amz-date": old_date}):
            for headers in ({"date": date}, {"date": now_s - 60}, {"x-amz-date": date},
                            {"date": old_date, "x-amz-date": date},
                            {"date": date, "x-amz-date": old_date}):
                assert send_request(query, authorization | headers) in (400, 403)
                assert send_request(query | fields, headers) in (400, 403)
        form = {"url": f"{gateway.endpoint}/{bucket}",
                "fields": {**fields, "key": "key", "policy": message}}
        assert send_form(form, b"other").code == "InvalidPolicyDocument"


def test_v2_signature_of_object_attributes(clients, gateway, bucket, path):
    s3 = gateway.create_boto_client(signature_version="s3")
    result = s3.get_object_attributes(Bucket=bucket, Key="key", ObjectAttributes=["ObjectSize"])
    assert result["ObjectSize"] == 4
    url = s3.generate_presigned_url("get_object", {"Bucket": bucket, "Key": "key"}) + "&attributes"
    for headers, status in (({}, 400), ({"x-amz-object-attributes": "ETag"}, 403)):
        assert send_unsigned_request("GET", url, b"", headers).status == status


def test_mc_with_v2_signatures(clients, gateway, bucket, path, tmp_path):
    for command in (
            f"alias set --api=S3v2 -- old {gateway.endpoint} {gateway.access_key} "
            f"{gateway.secret_key}",
            f"mirror -a old/{bucket} output", f"ilm rule add --expire-days=7 old/{bucket}",
            f"ilm rule ls old/{bucket}"):
        gateway.run_program("mc", *command.split(), home=tmp_path)
    assert (tmp_path / "output/key").read_bytes() == gateway.send_request("GET", path).body
    url = gateway.create_boto_client(signature_version="s3").generate_presigned_url(
        "get_bucket_lifecycle_configuration", {"Bucket": bucket})
    assert send_unsigned_request("GET", url, b"", {}).status == 200
