"""Lifecycle rules through S3, which the nodes apply."""

import re
import time
from datetime import timedelta
from email.utils import parsedate_to_datetime

import pytest

from harness import EXIT_UNAVAILABLE, PICKET, wait_until
from s3_harness import (MIB, Gateway, create_key, expect_error, format_expiry_rule,
                        read_access_log, read_metrics, start_small_cluster)
from stored_data import has_new_feature_version

DAY_S = 0.5
SHORT_DAYS = {"gateway_lifecycle_day_ms": int(DAY_S * 1000), "gateway_lifecycle_interval_ms": 100}
RULE = format_expiry_rule("<Filter><Prefix>tmp/</Prefix></Filter>")
TAG = {"Key": "class", "Value": "temporary"}
VERSION_RULES = [
    {"ID": "tagged objects", "Status": "Enabled", "Expiration": {"Days": 1},
     "Filter": {"And": {"Prefix": "tmp/", "Tags": [TAG]}}},
    {"ID": "history", "Status": "Enabled", "Filter": {"Prefix": "tmp/"},
     "NoncurrentVersionExpiration": {"NoncurrentDays": 1},
     "Expiration": {"ExpiredObjectDeleteMarker": True}},
    {"ID": "last two", "Status": "Enabled", "Filter": {"Tag": TAG},
     "NoncurrentVersionExpiration": {"NoncurrentDays": 1, "NewerNoncurrentVersions": 2}}]


def put_rules(s3, bucket, rules):
    s3.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration={"Rules": rules})


def put_objects(gateway, *keys):
    for key in keys:
        assert gateway.send_request("PUT", f"/bucket/{key}", b"body").status == 200


def list_keys(cluster):
    return cluster.run("list", "bucket").stdout.decode().split()


def sum_node_metric(cluster, name):
    return sum(read_metrics(cluster.get_process("node", node))[name] for node in range(3))


@pytest.mark.fault
def test_nodes_expire_objects_without_a_gateway_and_after_a_failover(start_cluster, tmp_path):
    log_path = tmp_path / "access.log"
    cluster, gateway = start_small_cluster(start_cluster, gateway_access_log_file=str(log_path),
                                           **SHORT_DAYS)
    keys = {f"tmp/{index}" for index in range(30)}
    put_objects(gateway, "kept", *keys)
    start_time = time.monotonic()
    rule = RULE.replace(b"<Days>1<", b"<Days>4<")
    assert gateway.send_request("PUT", "/bucket?lifecycle", rule).status == 200
    cluster.inject_fault("kill", "gateway:0", graceful=True)
    wait_until(lambda: len(list_keys(cluster)) <= len(keys), "an object expires")
    assert time.monotonic() - start_time >= 4 * DAY_S
    wait_until(lambda: keys == {record["key"] for record in read_access_log(log_path)
                                if record["operation"] == "ExpireObject"}, "all are logged")
    assert sum_node_metric(cluster, "picket_expired_objects_total") > 0

    for key in keys:
        cluster.put(f"bucket/{key}", b"body")
    cluster.inject_fault("kill", "node:0")
    cluster.wait_until_down(0)
    cluster.wait_until_active()
    wait_until(lambda: list_keys(cluster) == ["kept"], "the new primaries expire the objects")


@pytest.mark.fault
def test_ages_of_the_previous_release_survive_the_upgrade(start_cluster, oldest_binary):
    cluster = start_cluster(binary=oldest_binary, nodes=3, monitors=1, groups=4,
                            settings={"gateway_lifecycle_interval_ms": 100})
    gateway = Gateway.from_cluster(cluster)
    assert gateway.send_request("PUT", "/bucket").status == 200
    put_objects(gateway, "kept", "tmp/old")
    assert gateway.send_request("PUT", "/bucket?lifecycle", RULE).status == 200
    path = "picket.gateway/" + wait_until(
        lambda: re.search(r"expiry/\S+", cluster.run("list", "picket.gateway").stdout.decode()),
        "the gateway stores its progress")[0]
    # Field 3, the group count, is followed by field 4, a checkpoint.
    wait_until(lambda: b"\x18\x04\x22" in cluster.get(path), "the progress has a checkpoint")
    cluster.inject_fault("kill", "gateway:0", graceful=True)
    cluster.put("bucket/tmp/new", b"body")
    # The last value of field 1 counts, so this sets elapsed_ms to 2 ** 28, which is 3 days.
    cluster.put(path, cluster.get(path) + b"\x08\x80\x80\x80\x80\x01")

    for target in ("monitor:0", "node:0", "node:1", "node:2"):
        cluster.inject_fault("restart", target, binary=PICKET, graceful=True)
    cluster.binary = PICKET
    wait_until(lambda: has_new_feature_version(cluster), "the feature version rises")
    cluster.wait_until_clean()
    wait_until(lambda: "tmp/old" not in list_keys(cluster), "the old object expires")

    cluster.inject_fault("restart", "gateway:0", binary=oldest_binary)
    records = set()
    wait_until(lambda: records.add(cluster.get(path)) or len(records) > 3,
               "the old gateway advances its progress beside the nodes")
    assert list_keys(cluster) == ["kept", "tmp/new"]


@pytest.mark.fault
def test_versions_and_markers_expire_across_a_split_and_a_crash(clients, start_cluster, tmp_path):
    log_path = tmp_path / "access.log"
    cluster = start_cluster(nodes=3, monitors=1, groups=4,
                            settings={"gateway_access_log_file": str(log_path), **SHORT_DAYS})
    s3 = create_key(cluster, "--read=*", "--write=*", "--history=*",
                    "--purge=*").create_boto_client()
    s3.create_bucket(Bucket="bucket")
    s3.put_bucket_versioning(Bucket="bucket", VersioningConfiguration={"Status": "Enabled"})

    def put_versions(key, count, tagging="class=temporary"):
        return [s3.put_object(Bucket="bucket", Key=key, Tagging=tagging)["VersionId"]
                for _ in range(count)]

    def list_version_ids():
        page = s3.list_object_versions(Bucket="bucket")
        return {entry["VersionId"]
                for entry in page.get("Versions", []) + page.get("DeleteMarkers", [])}

    replaced_id, current_id = put_versions("tmp/untagged", 2, "class=permanent")
    expected_ids = {current_id, *put_versions("document", 6)[-3:]}
    put_versions("tmp/tagged", 2)
    put_rules(s3, "bucket", VERSION_RULES)
    wait_until(lambda: list_version_ids() == expected_ids, "only the retained versions remain")
    wait_until(lambda: any(record["operation"] == "ExpireVersion"
                           and record["version_id"] == replaced_id
                           for record in read_access_log(log_path)), "the version is logged")

    for index in range(20):
        put_versions(f"tmp/{index}", 2)
    cluster.run("split", "--groups", 8, "--force")
    cluster.wait_for_status(lambda status: status["groups"]["total"] == 8, "the groups have split")
    cluster.inject_fault("kill", "node:0")
    cluster.inject_fault("restart", "node:0")
    cluster.wait_until_clean()
    wait_until(lambda: list_version_ids() == expected_ids, "the children expire the new versions")


@pytest.mark.fault
def test_versioning_and_new_rules_wait_for_the_last_old_gateway(start_cluster, oldest_binary):
    cluster = start_cluster(nodes=3, monitors=1, groups=4, gateways=2)
    gateway = Gateway.from_cluster(cluster)
    cluster.run("bucket", "create", "bucket")
    tag_rule = format_expiry_rule("<Filter><Tag><Key>a</Key><Value>b</Value></Tag></Filter>")

    def put_tag_rule():
        return gateway.send_request("PUT", "/bucket?lifecycle", tag_rule)

    cluster.inject_fault("restart", "gateway:1", binary=oldest_binary, graceful=True)
    wait_until(lambda: b"picket gateway forget" in put_tag_rule().body, "the rule is refused")
    assert gateway.send_request("PUT", "/bucket?lifecycle", RULE).status == 200
    assert put_tag_rule().status == 503
    assert b"<Tag>" not in gateway.send_request("GET", "/bucket?lifecycle").body
    enabling = ("bucket", "versioning", "bucket", "enable")
    assert "upgrade it" in cluster.run(*enabling, expected_code=EXIT_UNAVAILABLE).stderr
    cluster.inject_fault("restart", "gateway:1", binary=PICKET, graceful=True)
    wait_until(lambda: put_tag_rule().status == 200, "the rule is accepted")
    cluster.run(*enabling)


def test_size_filter_has_exclusive_bounds_and_uses_a_chunked_objects_size(clients, start_cluster):
    cluster, gateway = start_small_cluster(start_cluster, **SHORT_DAYS)
    s3 = gateway.create_boto_client()
    sizes = {"empty": 0, "lower": 3, "small": 4, "chunked": 5 * MIB, "upper": 5 * MIB + 1}
    for key, size in sizes.items():
        cluster.put(f"bucket/{key}", bytes(size))
    rules = [{"ID": "sizes", "Status": "Enabled", "Expiration": {"Days": 1}, "Filter": {
        "And": {"ObjectSizeGreaterThan": 3, "ObjectSizeLessThan": sizes["upper"]}}}]
    put_rules(s3, "bucket", rules)
    assert s3.get_bucket_lifecycle_configuration(Bucket="bucket")["Rules"] == rules
    assert "Expiration" not in s3.head_object(Bucket="bucket", Key="upper")
    expected_keys = ["empty", "lower", "upper"]
    wait_until(lambda: list_keys(cluster) == expected_keys, "the two objects expire")
    assert "Expiration" in s3.put_object(Bucket="bucket", Key="later", Body=bytes(4))
    wait_until(lambda: "later" not in list_keys(cluster), "a later object expires")
    assert list_keys(cluster) == expected_keys


def test_rules_that_destroy_versions_need_the_purge_right(clients, s3_cluster, bucket):
    options = ("--read", bucket, "--write", bucket)
    writer = create_key(s3_cluster, *options, "--purge", f"{bucket}/tmp/a").create_boto_client()
    put_rules(writer, bucket, VERSION_RULES[:1])
    marker_rule = {**VERSION_RULES[0], "Filter": {"Prefix": "tmp/"},
                   "Expiration": {"ExpiredObjectDeleteMarker": True}}
    for rule in (*VERSION_RULES[1:], marker_rule):
        with expect_error("AccessDenied"):
            put_rules(writer, bucket, [rule])
    purger = create_key(s3_cluster, *options, "--purge", bucket).create_boto_client()
    put_rules(purger, bucket, VERSION_RULES)
    assert writer.get_bucket_lifecycle_configuration(Bucket=bucket)["Rules"] == VERSION_RULES


def test_responses_name_the_first_expiry(s3, bucket):
    weekly_rule = {"ID": "week", "Status": "Enabled", "Filter": {"Prefix": "tmp/"},
                   "Expiration": {"Days": 7}}
    put_rules(s3, bucket, [weekly_rule, VERSION_RULES[0]])
    # The header comes from the gateway's copy of the rules, which this call brings up to date.
    s3.get_bucket_lifecycle_configuration(Bucket=bucket)
    assert "Expiration" not in s3.put_object(Bucket=bucket, Key="kept")
    for tagging, days, rule_id in (("a=b", 7, "week"), ("class=temporary", 1, "tagged%20objects")):
        target = {"Bucket": bucket, "Key": f"tmp/{days}"}
        upload = s3.create_multipart_upload(**target, Tagging=tagging)
        part = s3.upload_part(**target, UploadId=upload["UploadId"], PartNumber=1, Body=b"part")
        responses = [
            s3.complete_multipart_upload(**target, UploadId=upload["UploadId"], MultipartUpload={
                "Parts": [{"PartNumber": 1, "ETag": part["ETag"]}]}),
            s3.put_object(**target, Tagging=tagging), s3.get_object(**target),
            s3.head_object(**target)]
        pattern = f'expiry-date="(.*)", rule-id="{rule_id}"'
        dates = [re.fullmatch(pattern, response["Expiration"])[1] for response in responses]
        age = parsedate_to_datetime(dates[-1]) - responses[-1]["LastModified"]
        assert timedelta(days=days) <= age <= timedelta(days=days, seconds=1)
