"""Public-access blocks, conditions on the source address, and ACLs that stay disabled."""

import http.client
import json
from pathlib import Path

import pytest

from harness import EXIT_USAGE, PICKET, run_picket, wait_until
from s3_harness import (Gateway, create_key, expect_error, make_public_policy, send_form,
                        start_small_cluster)

ALL_FLAGS = ("BlockPublicAcls", "IgnorePublicAcls", "BlockPublicPolicy", "RestrictPublicBuckets")
CDN_ADDRESS, OTHER_ADDRESS, PROXY_ADDRESS = "127.0.8.1", "127.0.9.1", "127.0.10.1"


def make_source_policy(bucket, *ranges):
    policy = json.loads(make_public_policy(f"{bucket}/*"))
    policy["Statement"][0]["Condition"] = {"IpAddress": {"aws:SourceIp": ranges}}
    return json.dumps(policy)


def put_block(s3, bucket, *flags):
    s3.put_public_access_block(Bucket=bucket,
                               PublicAccessBlockConfiguration=dict.fromkeys(flags, True))


def get_read_status(host, bucket="bucket", source=OTHER_ADDRESS, forwarded_for=None):
    connection = http.client.HTTPConnection(host, source_address=(source, 0))
    try:
        connection.request("GET", f"/{bucket}/a",
                           headers={"x-forwarded-for": forwarded_for} if forwarded_for else {})
        return connection.getresponse().status
    finally:
        connection.close()


def test_block_disables_a_public_policy_and_refuses_a_new_one(s3_cluster, s3, other_s3,
                                                              other_gateway, bucket):
    s3.put_object(Bucket=bucket, Key="a")
    policy = make_public_policy(f"{bucket}/*")
    s3.put_bucket_policy(Bucket=bucket, Policy=policy)
    assert s3.get_bucket_policy_status(Bucket=bucket)["PolicyStatus"]["IsPublic"]
    assert get_read_status(other_gateway.host, bucket) == 200
    put_block(s3, bucket, *ALL_FLAGS)
    assert get_read_status(other_gateway.host, bucket) == 403
    assert (other_s3.get_public_access_block(Bucket=bucket)["PublicAccessBlockConfiguration"]
            == dict.fromkeys(ALL_FLAGS, True))
    assert other_s3.get_bucket_policy(Bucket=bucket)["Policy"] == policy
    assert b"public" not in s3_cluster.run("bucket", "list", bucket).stdout
    for public_policy in (policy, make_source_policy(bucket, "0.0.0.0/1")):
        with expect_error("AccessDenied"):
            other_s3.put_bucket_policy(Bucket=bucket, Policy=public_policy)

    configurer = create_key(s3_cluster, f"--configure={bucket}", f"--read={bucket}")
    stranger = create_key(s3_cluster, f"--put={bucket}")
    assert stranger.send_request("GET", f"/{bucket}/a").status == 403
    assert configurer.send_request("GET", f"/{bucket}/a").status == 200
    assert configurer.send_request("DELETE", f"/{bucket}?publicAccessBlock").status == 403
    with expect_error("AccessDenied"):
        put_block(configurer.create_boto_client(), bucket, "BlockPublicPolicy")

    s3.delete_public_access_block(Bucket=bucket)
    assert get_read_status(other_gateway.host, bucket) == 200
    with expect_error("NoSuchPublicAccessBlockConfiguration"):
        other_s3.get_public_access_block(Bucket=bucket)


@pytest.mark.parametrize("body", [
    "<RestrictPublicBuckets>yes</RestrictPublicBuckets>", "<RestrictPublicBuckets/>",
    "<BlockPublicPolicy>true</BlockPublicPolicy>" * 2, "<BlockEverything>true</BlockEverything>"])
def test_invalid_block_is_refused(gateway, bucket, body):
    document = f"<PublicAccessBlockConfiguration>{body}</PublicAccessBlockConfiguration>".encode()
    target = f"/{bucket}?publicAccessBlock"
    assert gateway.send_request("PUT", target, document).code in ("MalformedXML", "NotImplemented")
    assert gateway.send_request("GET", target).status == 404


def test_source_condition_trusts_only_configured_proxies(clients, start_cluster):
    cluster, gateway = start_small_cluster(start_cluster, gateway_trusted_proxies=PROXY_ADDRESS)
    s3 = gateway.create_boto_client()
    s3.put_object(Bucket="bucket", Key="a")
    put_block(s3, "bucket", *ALL_FLAGS)
    s3.put_bucket_policy(Bucket="bucket", Policy=make_source_policy(
        "bucket", "127.0.8.0/24", "2001:db8::/48", PROXY_ADDRESS))
    assert not s3.get_bucket_policy_status(Bucket="bucket")["PolicyStatus"]["IsPublic"]
    for source, forwarded_for, expected_status in [
            (CDN_ADDRESS, None, 200), (CDN_ADDRESS, OTHER_ADDRESS, 200),
            (OTHER_ADDRESS, None, 403), (OTHER_ADDRESS, CDN_ADDRESS, 403),
            (PROXY_ADDRESS, CDN_ADDRESS, 200), (PROXY_ADDRESS, "2001:db8::7", 200),
            (PROXY_ADDRESS, "2001:db8:1::7", 403), (PROXY_ADDRESS, None, 403),
            (PROXY_ADDRESS, PROXY_ADDRESS, 403),
            (PROXY_ADDRESS, f"{CDN_ADDRESS}, {OTHER_ADDRESS}", 403)]:
        status = get_read_status(gateway.host, source=source, forwarded_for=forwarded_for)
        assert status == expected_status, (source, forwarded_for)
    result = run_picket("gateway", "--config", cluster.get_process("gateway", 0)["config"],
                        "--set", "gateway_trusted_proxies=proxy", expected_code=EXIT_USAGE)
    assert 'gateway_trusted_proxies has "proxy"' in result.stderr


@pytest.mark.parametrize("operator, source_range", [("IpAddress", "127.0.0.0/8"),
                                                    ("NotIpAddress", "203.0.113.0/24")])
def test_unstated_load_balancer_meets_no_source_condition(s3, gateway, bucket, operator,
                                                          source_range):
    s3.put_object(Bucket=bucket, Key="a")
    s3.put_bucket_policy(Bucket=bucket, Policy=make_source_policy(bucket, source_range).replace(
        "IpAddress", operator))
    for forwarded_for in (None, "203.0.113.9"):
        assert get_read_status(gateway.host, bucket, PROXY_ADDRESS, forwarded_for) == 403


@pytest.mark.fault
@pytest.mark.parametrize("is_block_in_backup", [False, True])
def test_rebuild_of_the_monitors_lifts_no_block(clients, start_cluster, tmp_path,
                                                is_block_in_backup):
    cluster, gateway = start_small_cluster(start_cluster)
    s3 = gateway.create_boto_client()
    s3.put_object(Bucket="bucket", Key="a")
    policy = make_public_policy("bucket/*")
    s3.put_bucket_policy(Bucket="bucket", Policy=policy)
    if is_block_in_backup:
        put_block(s3, "bucket", "RestrictPublicBuckets")
    cluster.run("monitor", "backup", tmp_path / "backup")
    put_block(s3, "bucket", *ALL_FLAGS)
    cluster.inject_fault("wipe_disk", "monitor:0")
    run_picket("monitor", "bootstrap", "--config", cluster.get_process("monitor", 0)["config"])
    cluster.inject_fault("restart", "monitor:0")
    cluster.run("monitor", "rebuild", "--backup", tmp_path / "backup")
    cluster.inject_fault("restart", "gateway:0")
    cluster.run("access-key", "confirm", gateway.access_key)
    wait_until(lambda: gateway.send_request("GET", "/bucket/a").status == 200, "the key works")
    assert get_read_status(gateway.host) == 503
    response = gateway.send_request("PUT", "/bucket?policy", policy.encode())
    assert response.status == 503 and b"put that block again" in response.body
    if is_block_in_backup:
        put_block(s3, "bucket", "RestrictPublicBuckets")
        s3.put_bucket_policy(Bucket="bucket", Policy=policy)
        assert get_read_status(gateway.host) == 403


@pytest.mark.fault
def test_gateway_of_the_previous_release_serves_nothing_that_is_forbidden(clients, start_cluster,
                                                                          oldest_binary):
    cluster = start_cluster(nodes=3, monitors=1, gateways=2, binary=oldest_binary)
    config = Path(cluster.get_process("gateway", 1)["config"])
    config.write_text('gateway_trusted_proxies = "none"\n' + config.read_text())
    cluster.inject_fault("restart", "gateway:1", binary=PICKET, graceful=True)
    old_gateway, gateway = (Gateway.from_cluster(cluster, index) for index in range(2))
    s3 = gateway.create_boto_client(retries={"total_max_attempts": 1})
    wait_until(lambda: gateway.send_request("PUT", "/bucket").status == 200, "the gateway serves")
    s3.put_object(Bucket="bucket", Key="a")
    policy = make_public_policy("bucket/*")
    source_policy = make_source_policy("bucket", CDN_ADDRESS)
    s3.put_bucket_policy(Bucket="bucket", Policy=policy)
    with expect_error("ServiceUnavailable"):
        put_block(s3, "bucket", *ALL_FLAGS)
    with expect_error("ServiceUnavailable"):
        s3.put_bucket_policy(Bucket="bucket", Policy=source_policy)

    for target in ("monitor:0", "node:0", "node:1", "node:2"):
        cluster.inject_fault("restart", target, binary=PICKET, graceful=True)
        cluster.wait_until_clean()
    wait_until(lambda: gateway.send_request("DELETE", "/bucket?tagging").status == 204,
               "the feature version is 5")
    assert get_read_status(old_gateway.host) == 200
    put_block(s3, "bucket", *ALL_FLAGS)
    assert get_read_status(old_gateway.host) == 503
    response = old_gateway.send_request("PUT", "/bucket?policy", policy.encode())
    assert b"BlockPublicPolicy" in response.body
    s3.put_bucket_policy(Bucket="bucket", Policy=source_policy)
    assert get_read_status(old_gateway.host) == 503
    assert get_read_status(gateway.host, source=CDN_ADDRESS) == 200
    assert old_gateway.send_request("GET", "/bucket/a").status == 200


def test_acls_are_those_of_the_owner_and_cannot_change(s3, bucket):
    target = {"Bucket": bucket, "Key": "a"}
    for acl in ("private", "bucket-owner-full-control"):
        s3.put_object(**target, ACL=acl, Body=b"original")
    owner = s3.list_buckets()["Owner"]
    for acl in (s3.get_bucket_acl(Bucket=bucket), s3.get_object_acl(**target)):
        assert acl["Owner"] == owner
        assert acl["Grants"] == [{"Grantee": {**owner, "Type": "CanonicalUser"},
                                  "Permission": "FULL_CONTROL"}]
    for grant in ({"ACL": "public-read"}, {"ACL": "authenticated-read"}, {"GrantRead": "id=1"}):
        for call, arguments in [
                (s3.put_object, target), (s3.create_multipart_upload, target),
                (s3.copy_object, {**target, "Key": "copy", "CopySource": target}),
                (s3.put_object_acl, target), (s3.put_bucket_acl, {"Bucket": bucket})]:
            with expect_error("AccessControlListNotSupported"):
                call(**arguments, **grant)
        with expect_error("InvalidBucketAclWithObjectOwnership"):
            s3.create_bucket(Bucket=f"{bucket}-new", **grant)
    with expect_error("AccessControlListNotSupported"):
        s3.put_bucket_acl(Bucket=bucket, AccessControlPolicy={"Owner": owner, "Grants": []})
    with expect_error("InvalidArgument"):
        s3.put_object(**target, ACL="public")
    with expect_error("NoSuchKey"):
        s3.get_object_acl(Bucket=bucket, Key="copy")
    with expect_error("NoSuchBucket"):
        s3.get_bucket_acl(Bucket=f"{bucket}-new")
    assert s3.get_object(**target)["Body"].read() == b"original"


def test_ownership_is_always_enforced(s3, bucket):
    def make_controls(ownership):
        return {"Rules": [{"ObjectOwnership": ownership}]}

    with expect_error("NotImplemented"):
        s3.put_bucket_ownership_controls(Bucket=bucket,
                                         OwnershipControls=make_controls("ObjectWriter"))
    controls = s3.get_bucket_ownership_controls(Bucket=bucket)["OwnershipControls"]
    assert controls == make_controls("BucketOwnerEnforced")
    s3.delete_bucket_ownership_controls(Bucket=bucket)
    with expect_error("OwnershipControlsNotFoundError"):
        s3.get_bucket_ownership_controls(Bucket=bucket)
    s3.put_bucket_ownership_controls(Bucket=bucket, OwnershipControls=controls)
    assert s3.get_bucket_ownership_controls(Bucket=bucket)["OwnershipControls"] == controls


def test_other_expected_owner_is_refused(s3, bucket):
    target = {"Bucket": bucket, "Key": "a"}
    owner_id = s3.get_bucket_acl(Bucket=bucket)["Owner"]["ID"]
    s3.put_object(**target, ExpectedBucketOwner=owner_id)
    with expect_error("AccessDenied"):
        s3.delete_object(**target, ExpectedBucketOwner="111122223333")
    with expect_error("AccessDenied"):
        s3.copy_object(Bucket=bucket, Key="b", CopySource=target,
                       ExpectedSourceBucketOwner="111122223333")
    field = {"x-amz-expected-bucket-owner": "111122223333"}
    assert send_form(s3.generate_presigned_post(bucket, "c", field, [field]), b"").status == 403
    assert s3.list_objects_v2(Bucket=bucket, ExpectedBucketOwner=owner_id)["KeyCount"] == 1
