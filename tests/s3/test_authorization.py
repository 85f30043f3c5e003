"""Scoped keys and anonymous callers can do what they were granted, and nothing else."""

import hashlib
import json

import pytest

from harness import wait_until
from s3_harness import create_key, expect_error, make_public_policy, send_unsigned_request

BODY = b"body"
ETAG = f'"{hashlib.md5(BODY).hexdigest()}"'
UPLOAD = "uploadId=" + "0" * 32
CORS = (b"<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin>"
        b"<AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>")
RIGHTS = ("get", "list", "put", "delete")


def list_object_calls(bucket, prefix):
    """Returns every call on the objects below `prefix`, with the rights that it needs."""
    path = f"/{bucket}/{prefix}key"
    copy = {"x-amz-copy-source": f"{bucket}/{prefix}source"}
    return [
        ({"get"}, "GET", path), ({"get"}, "HEAD", path), ({"get"}, "GET", f"{path}?tagging"),
        ({"get"}, "GET", f"{path}?acl"), ({"put"}, "PUT", f"{path}?acl"),
        ({"get"}, "GET", f"{path}?attributes", b"", {"x-amz-object-attributes": "ETag"}),
        ({"get"}, "GET", path, b"", {"if-none-match": ETAG}),
        ({"get"}, "GET", path, b"", {"range": "bytes=99-"}),
        ({"get", "list"}, "GET", f"{path}-absent"), ({"get", "list"}, "HEAD", f"{path}-absent"),
        *(({"list"}, "GET", f"/{bucket}?{kind}prefix={prefix.replace('/', '%2F')}")
          for kind in ("", "list-type=2&", "versions&", "uploads&")),
        ({"put"}, "PUT", path, BODY), ({"put"}, "PUT", path, BODY, {"if-none-match": "*"}),
        ({"put"}, "POST", f"{path}?uploads"), ({"put"}, "GET", f"{path}?{UPLOAD}"),
        ({"put"}, "PUT", f"{path}?partNumber=1&{UPLOAD}", BODY),
        ({"put"}, "POST", f"{path}?{UPLOAD}"), ({"put"}, "DELETE", f"{path}?{UPLOAD}"),
        ({"put", "get"}, "PUT", path, b"", copy),
        ({"put", "get"}, "PUT", f"{path}?partNumber=1&{UPLOAD}", b"", copy),
        ({"put", "get", "list"}, "PUT", path, b"", {"x-amz-copy-source": f"{path}-absent"}),
        *(call for etag in (ETAG, '"other"') for call in [
            ({"put", "get"}, "PUT", path, BODY, {"if-match": etag}),
            ({"put", "get"}, "POST", f"{path}?{UPLOAD}", b"", {"if-match": etag}),
            ({"delete", "get"}, "DELETE", f"{path}-absent", b"", {"if-match": etag})]),
        ({"delete"}, "DELETE", f"{path}-absent", b"", {"if-match": "*"}),
        ({"delete"}, "DELETE", f"{path}-absent")]


def list_bucket_calls(bucket):
    """Returns the calls that no key with a prefix may make."""
    return [("GET", f"/{bucket}"), ("GET", f"/{bucket}?prefix=in"), ("GET", f"/{bucket}?uploads"),
            ("PUT", f"/{bucket}-new"), ("DELETE", f"/{bucket}"), ("PUT", f"/{bucket}?cors", CORS),
            ("DELETE", f"/{bucket}?cors"), ("GET", "/picket.gateway"),
            ("GET", f"/{bucket}?policyStatus"), ("PUT", f"/{bucket}?acl"),
            *((method, f"/{bucket}?{name}") for method in ("GET", "PUT", "DELETE")
              for name in ("policy", "lifecycle", "tagging", "publicAccessBlock",
                           "ownershipControls"))]


@pytest.fixture
def objects(gateway, bucket):
    for key in ("in/key", "in/source", "out/key", "out/source"):
        assert gateway.send_request("PUT", f"/{bucket}/{key}", BODY).status == 200


@pytest.mark.parametrize("rights", [*zip(RIGHTS), ("get", "list"), ("put", "delete"),
                                    ("get", "put"), ("get", "delete"), RIGHTS])
def test_scoped_key_has_exactly_its_rights(s3_cluster, gateway, bucket, objects, rights):
    key = create_key(s3_cluster, *(f"--{right}={bucket}/in/" for right in rights))
    for needed_rights, *call in list_object_calls(bucket, "in/"):
        status = key.send_request(*call).status
        assert status < 500 and (status != 403) == needed_rights.issubset(rights), call
    forbidden_calls = [
        *(call for _, *call in list_object_calls(bucket, "out/")),
        *(call for _, *call in list_object_calls(f"{bucket}-other", "in/")),
        *list_bucket_calls(bucket),
        ("PUT", f"/{bucket}/in/copy", b"", {"x-amz-copy-source": f"{bucket}/out/key"}),
        ("PUT", f"/{bucket}/in/copy", b"", {"x-amz-copy-source": f"{bucket}/in/../out/key"})]
    for call in forbidden_calls[:-1]:
        assert key.send_request(*call).status == 403, call
    assert key.send_request(*forbidden_calls[-1]).status in (403, 404)


def test_write_only_key_learns_nothing_about_content(s3_cluster, bucket, objects):
    key = create_key(s3_cluster, "--write", bucket)
    for needed_rights, *call in list_object_calls(bucket, "in/"):
        assert (key.send_request(*call).status != 403) == (needed_rights <= {"put", "delete"}), call
    policy = make_public_policy(f"{bucket}/*").encode()
    assert key.send_request("PUT", f"/{bucket}?policy", policy).code == "AccessDenied"
    assert key.send_request("DELETE", f"/{bucket}?policy").status == 204


def test_batch_delete_checks_each_key(s3_cluster, s3, bucket, objects):
    client = create_key(s3_cluster, "--delete", f"{bucket}/in/*").create_boto_client()
    result = client.delete_objects(Bucket=bucket, Delete={"Objects": [
        {"Key": "in/key"}, {"Key": "out/key"}, {"Key": "in/source", "ETag": ETAG},
        {"Key": "in/source", "ETag": '"other"'}]})
    assert result["Deleted"] == [{"Key": "in/key"}]
    assert [error["Code"] for error in result["Errors"]] == ["AccessDenied"] * 3
    assert s3.list_objects_v2(Bucket=bucket)["KeyCount"] == 3


def test_configure_right_gives_no_access_to_objects(clients, s3_cluster, bucket, objects):
    key = create_key(s3_cluster, "--configure", bucket, "--get", f"{bucket}/out/",
                     "--publish", bucket)
    for _, *call in list_object_calls(bucket, "in/"):
        assert key.send_request(*call).status == 403, call
    for prefix, status in (("in/", 403), ("", 403), ("out/", 204)):
        policy = make_public_policy(f"{bucket}/{prefix}*").encode()
        assert key.send_request("PUT", f"/{bucket}?policy", policy).status == status
    assert key.send_request("DELETE", f"/{bucket}").status == 403
    for action in ({"Expiration": {"Days": 1}},
                   {"AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 1}}):
        with expect_error("AccessDenied"):
            key.create_boto_client().put_bucket_lifecycle_configuration(
                Bucket=bucket, LifecycleConfiguration={"Rules": [
                    {"Status": "Enabled", "Filter": {"Prefix": "out/"}, **action}]})


def test_key_expires(s3_cluster, bucket, objects):
    key = create_key(s3_cluster, "--read", bucket, "--expires", "5s")
    assert key.send_request("GET", f"/{bucket}/in/key").body == BODY
    wait_until(lambda: b"has expired" in key.send_request("GET", f"/{bucket}/in/key").body,
               "the key expires")


def test_old_gateways_find_no_permission_in_a_scoped_key(s3_cluster):
    for options, is_scoped in ((["--read=a-b", "--write=*"], False), (["--read=a-b/c"], True),
                               (["--read=*", "--expires=1d"], True),
                               (["--read=*", "--put=a-b"], True)):
        key_id = create_key(s3_cluster, *options).access_key
        keys = s3_cluster.run_json("access-key", "list")["access_keys"]
        key, = (key for key in keys if key["id"] == key_id)
        assert (bool(key["grants"]), bool(key["permissions"])) == (is_scoped, not is_scoped)


def test_key_is_imported(s3_cluster, gateway, bucket, objects):
    command = ("access-key", "import", "AKIAIMPORTED", "--secret-file=-", f"--get={bucket}")
    s3_cluster.run(*command, input=b"wJal/rXU+tnFEMI\r\n")
    key = type(gateway)(gateway.endpoint, "AKIAIMPORTED", "wJal/rXU+tnFEMI")
    assert key.send_request("GET", f"/{bucket}/in/key").body == BODY
    assert "exists" in s3_cluster.run(*command, input=b"other-secret", expected_code=1).stderr


@pytest.mark.parametrize("options, message", [
    (["--configure=photos/a"], "whole bucket"), (["--get=Photos"], "Photos"), ([], "--get"),
    (["--get=photos", "--expires=2001-01-01T00:00:00Z"], "--expires"),
    (["--get=photos", "--expires=soon"], "--expires")])
def test_invalid_key_is_refused(s3_cluster, options, message):
    assert message in s3_cluster.run("access-key", "create", *options, expected_code=2).stderr


def test_policy_opens_only_reads_of_its_resources(gateway, other_gateway, s3, bucket, objects):
    def send_anonymously(method, target, *arguments):
        return send_unsigned_request(method, other_gateway.endpoint + target, *arguments)

    path = f"/{bucket}/in/key"
    assert send_anonymously("GET", path).code == "AccessDenied"
    with expect_error("NoSuchBucketPolicy"):
        s3.get_bucket_policy(Bucket=bucket)
    policy = make_public_policy(f"{bucket}/in/*", f"{bucket}/out/k")
    s3.put_bucket_policy(Bucket=bucket, Policy=policy)
    assert send_anonymously("GET", f"{path}?v=2").body == BODY
    assert s3.get_bucket_policy(Bucket=bucket)["Policy"] == policy
    for needed_rights, method, target, *arguments in list_object_calls(bucket, "in/"):
        status = send_anonymously(method, target, *arguments).status
        assert (status != 403) == (needed_rights == {"get"} and target == path), (method, target)
    for call in [*(call for _, *call in list_object_calls(bucket, "out/")), ("GET", "/"),
                 *list_bucket_calls(bucket), ("GET", "/absent-bucket/in/key"),
                 ("HEAD", f"/{bucket}"), ("GET", f"/{bucket}?cors"), ("POST", f"/{bucket}?delete"),
                 ("GET", f"/{bucket}/in/../out/key"), ("GET", "/picket.gateway/policy/1")]:
        assert send_anonymously(*call).status == 403, call
    response = send_anonymously("GET", f"{path}?response-content-type=text%2Fhtml")
    assert response.code == "InvalidRequest"
    s3.delete_bucket_policy(Bucket=bucket)
    assert send_anonymously("GET", path).code == "AccessDenied"


def test_new_bucket_of_the_same_name_is_private(gateway, s3, bucket):
    s3.put_bucket_policy(Bucket=bucket, Policy=make_public_policy(f"{bucket}/*"))
    s3.delete_bucket(Bucket=bucket)
    s3.create_bucket(Bucket=bucket)
    s3.put_object(Bucket=bucket, Key="key")
    assert send_unsigned_request("GET", f"{gateway.endpoint}/{bucket}/key").status == 403


def test_policy_that_is_not_understood_is_refused(s3, bucket):
    denial = json.loads(make_public_policy(f"{bucket}/*"))
    denial["Statement"].append({**denial["Statement"][0], "Effect": "Deny"})
    for policy in (json.dumps(denial), make_public_policy("other-bucket/*")):
        with expect_error("MalformedPolicy"):
            s3.put_bucket_policy(Bucket=bucket, Policy=policy)
    with expect_error("NoSuchBucketPolicy"):
        s3.get_bucket_policy(Bucket=bucket)
