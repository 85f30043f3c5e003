"""Bucket notifications: their configuration, their records, and the clients that set them."""

import datetime
import functools
import hashlib
import io
import json
import os
import shutil
import subprocess
import sys

import pytest

from harness import IMAGE, REPOSITORY, Cluster, find_free_ports, wait_until
from s3_harness import MIB, create_key, expect_error, format_expiry_rule, make_bytes, send_form
from webhook_harness import (ALL_EVENTS, SECRET, SETTINGS, add_destination, format_response,
                             format_rule, put_objects, put_rules, subscribe_bucket)


@pytest.fixture(scope="module")
def s3_cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("event-cluster"))
    try:
        cluster.start(nodes=3, monitors=1, gateways=2, groups=8, settings={
            **SETTINGS, "gateway_lifecycle_interval_ms": 200, "gateway_lifecycle_day_ms": 500})
        yield cluster
    finally:
        cluster.close()
    cluster.check_logs()
    shutil.rmtree(cluster.directory)


def test_record_has_the_format_of_s3(s3_cluster, gateway, s3, bucket, receiver):
    subscribe_bucket(s3_cluster, gateway, bucket, receiver.url, rule_id='new "photos"')
    s3.put_object(Bucket=bucket, Key='album 1/é+%"\x01.jpg', Body=b"photo")
    (event,) = receiver.wait_for_events(1)
    assert event.is_signed_with(SECRET) and not event.is_signed_with(SECRET + "x")
    assert (event.path, event.headers["content-type"]) == ("/hook?token=t0ken", "application/json")
    time = datetime.datetime.fromisoformat(event.record.pop("eventTime"))
    assert abs(datetime.datetime.now(datetime.UTC) - time) < datetime.timedelta(minutes=10)
    assert int(event.object.pop("sequencer"), 16) > 0
    assert event.record == {
        "eventVersion": "2.1", "eventSource": "aws:s3", "awsRegion": "us-east-1",
        "eventName": "ObjectCreated:Put", "userIdentity": {"principalId": "picket"},
        "requestParameters": {"sourceIPAddress": "0.0.0.0"},
        "responseElements": {"x-amz-request-id": "", "x-amz-id-2": ""},
        "s3": {"s3SchemaVersion": "1.0", "configurationId": 'new "photos"',
               "bucket": {"name": bucket, "ownerIdentity": {"principalId": "picket"},
                          "arn": f"arn:aws:s3:::{bucket}"},
               "object": {"key": "album+1/%C3%A9%2B%25%22%01.jpg", "size": 5,
                          "eTag": hashlib.md5(b"photo").hexdigest()}}}


def test_merged_configurations_deliver_both_backlogs(s3_cluster, gateway, s3, bucket, receiver):
    def list_names():
        feeds = s3_cluster.run_json("status")["feeds"]
        return sorted(feed["subscription"]["name"] for feed in feeds if feed["bucket"] == bucket)

    add_destination(s3_cluster, bucket, receiver.url, bucket=bucket)
    receiver.make_response = lambda event: format_response(500)
    rules = (format_rule(bucket, rule_id=name, prefix=name) for name in "abcd")
    assert put_rules(gateway, bucket, *rules).status == 200
    put_objects(gateway, bucket, "b")
    assert put_rules(gateway, bucket, format_rule(bucket, rule_id="all")).status == 200
    wait_until(lambda: list_names() == ["all", "b"], "only the one with an event remains retired")
    configurations = s3.get_bucket_notification_configuration(Bucket=bucket)["QueueConfigurations"]
    assert [configuration["Id"] for configuration in configurations] == ["all"]
    put_objects(gateway, bucket, "b2")
    receiver.accept_events()
    wait_until(lambda: list_names() == ["all"], "the retired configuration is removed")
    assert {(event.key, event.record["s3"]["configurationId"])
            for event in receiver.wait_for_events(2)} == {("b", "b"), ("b2", "all")}


def test_each_write_has_its_event_in_order(s3_cluster, gateway, s3, bucket, receiver):
    subscribe_bucket(s3_cluster, gateway, bucket, receiver.url,
                     events=(*ALL_EVENTS, "s3:ObjectTagging:*"))
    target = {"Bucket": bucket, "Key": "a"}
    large = make_bytes(9 * MIB)
    expected = []

    def expect_object(action):
        head = s3.head_object(**target)
        expected.append((f"ObjectCreated:{action}", head["ContentLength"], head["ETag"][1:-1]))

    for body in (b"", large):
        s3.put_object(**target, Body=body)
        expect_object("Put")
        s3.copy_object(**target, CopySource=target, MetadataDirective="REPLACE")
        expect_object("Copy")
        assert send_form(s3.generate_presigned_post(**target), body).status == 204
        expect_object("Post")
    assert ":call" not in s3_cluster.run_json("stat", f"{bucket}/a")["metadata"]
    s3.upload_fileobj(io.BytesIO(large), **target)
    expect_object("CompleteMultipartUpload")
    s3_cluster.put(f"{bucket}/a", b"native")
    expect_object("Put")
    with expect_error("PreconditionFailed"):
        s3.put_object(**target, Body=b"refused", IfNoneMatch="*")
    upload_id = s3.create_multipart_upload(**target)["UploadId"]
    s3.upload_part(**target, UploadId=upload_id, PartNumber=1, Body=b"part")
    s3.abort_multipart_upload(**target, UploadId=upload_id)
    s3.put_object_tagging(**target, Tagging={"TagSet": [{"Key": "k", "Value": "v"}]})
    s3.delete_object_tagging(**target)
    s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": "a"}]})
    expected += [(name, None, None) for name in
                 ("ObjectTagging:Put", "ObjectTagging:Delete", "ObjectRemoved:Delete")]
    events = receiver.wait_for_events(len(expected))
    assert [(event.name, event.object.get("size"), event.object.get("eTag"))
            for event in events] == expected
    sequencers = [event.object["sequencer"] for event in events]
    assert sequencers == sorted(set(sequencers))


def test_events_name_their_versions(s3_cluster, gateway, s3, bucket, receiver):
    subscribe_bucket(s3_cluster, gateway, bucket, receiver.url)
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    target = {"Bucket": bucket, "Key": "a"}
    version = s3.put_object(**target, Body=b"1")["VersionId"]
    marker = s3.delete_object(**target)["VersionId"]
    s3.delete_object(**target, VersionId=version)
    s3.delete_object(**target, VersionId=marker)
    assert [(event.name, event.object["versionId"]) for event in receiver.wait_for_events(4)] == [
        ("ObjectCreated:Put", version), ("ObjectRemoved:DeleteMarkerCreated", marker),
        ("ObjectRemoved:Delete", version), ("ObjectRemoved:Delete", marker)]


def test_expiry_has_its_own_event(s3_cluster, gateway, bucket, receiver):
    subscribe_bucket(s3_cluster, gateway, bucket, receiver.url,
                     events=("s3:ObjectRemoved:*", "s3:LifecycleExpiration:*"))
    put_objects(gateway, bucket, "old")
    rule = format_expiry_rule("<Prefix></Prefix>")
    assert gateway.send_request("PUT", f"/{bucket}?lifecycle", rule).status == 200
    assert receiver.wait_for_events(1)[0].name == "LifecycleExpiration:Delete"


def test_filters_select_events(s3_cluster, gateway, bucket, receiver):
    add_destination(s3_cluster, bucket, receiver.url)
    rules = (format_rule(bucket, ["s3:ObjectCreated:Put"], "photos", Prefix="in/", suffix=".jpg"),
             format_rule(bucket, ["s3:ObjectRemoved:Delete"], "removals"))
    put_objects(gateway, bucket, "in/earlier.jpg")
    assert put_rules(gateway, bucket, *rules).status == 200
    put_objects(gateway, bucket, "in/a.png", "out/a.jpg", "in/a.jpg")
    assert gateway.send_request("DELETE", f"/{bucket}/in/a.png").status == 204
    receiver.wait_for_events(2)
    assert put_rules(gateway, bucket).status == 200
    put_objects(gateway, bucket, "in/between.jpg")
    assert put_rules(gateway, bucket, *rules).status == 200
    put_objects(gateway, bucket, "in/last.jpg")
    receiver.wait_for_keys("in/last.jpg")
    assert {(event.key, event.record["s3"]["configurationId"]) for event in receiver.events} == {
        ("in/a.jpg", "photos"), ("in/a.png", "removals"), ("in/last.jpg", "photos")}


def test_changed_configuration_keeps_pending_events(s3_cluster, gateway, bucket, receiver):
    receiver.make_response = lambda event: format_response(500)
    subscribe_bucket(s3_cluster, gateway, bucket, receiver.url)
    put_objects(gateway, bucket, "pending")
    assert put_rules(gateway, bucket, format_rule(bucket, prefix="other/")).status == 200
    receiver.accept_events()
    receiver.wait_for_keys("pending")


def test_configuration_is_returned_as_written(s3_cluster, s3, other_s3, bucket, receiver):
    add_destination(s3_cluster, bucket, receiver.url)
    assert "QueueConfigurations" not in s3.get_bucket_notification_configuration(Bucket=bucket)
    rules = [{"Id": "<a>", "QueueArn": f"arn:aws:sqs:us-east-1:000000000000:{bucket}",
              "Events": ["s3:ObjectRemoved:DeleteMarkerCreated", "s3:ObjectRemoved:Delete"]},
             {"Id": "b", "QueueArn": f"arn:picket:sqs:::{bucket}", "Events": ["s3:ObjectCreated:*"],
              "Filter": {"Key": {"FilterRules": [{"Name": "prefix", "Value": "é &/"},
                                                 {"Name": "suffix", "Value": ".jpg"}]}}}]
    for expected in (rules, rules[::-1], rules[:1]):
        s3.put_bucket_notification_configuration(
            Bucket=bucket, NotificationConfiguration={"QueueConfigurations": expected},
            SkipDestinationValidation=True)
        result = other_s3.get_bucket_notification_configuration(Bucket=bucket)
        assert result["QueueConfigurations"] == expected
    with expect_error("NoSuchBucket"):
        s3.get_bucket_notification_configuration(Bucket="absent")


def test_bad_configuration_changes_nothing(s3_cluster, gateway, bucket, receiver):
    subscribe_bucket(s3_cluster, gateway, bucket, receiver.url)
    add_destination(s3_cluster, "foreign", receiver.url, bucket="another-bucket")
    expected = gateway.send_request("GET", f"/{bucket}?notification").body
    for rules, code, text in (
            ([format_rule(bucket), format_rule("absent")], "InvalidArgument", "destination add"),
            ([format_rule("foreign")], "InvalidArgument", "destination add"),
            ([format_rule(bucket, ["s3:ObjectAccessed:*"])], "InvalidArgument", "ObjectAccessed"),
            ([format_rule(bucket)] * 5, "InvalidArgument", "not 5"),
            (["<TopicConfiguration/>"], "NotImplemented", "QueueConfiguration")):
        response = put_rules(gateway, bucket, *rules)
        assert response.code == code and text in response.body.decode()
    assert gateway.send_request("GET", f"/{bucket}?notification").body == expected


def test_configuration_needs_the_rights_configure_and_list(s3_cluster, bucket, receiver):
    add_destination(s3_cluster, bucket, receiver.url)
    reader = create_key(s3_cluster, "--read", bucket)
    assert put_rules(reader, bucket).code == "AccessDenied"
    assert reader.send_request("GET", f"/{bucket}?notification").code == "AccessDenied"
    owner = create_key(s3_cluster, "--configure", bucket, "--list", f"{bucket}/in/")
    assert put_rules(owner, bucket, format_rule(bucket)).code == "AccessDenied"
    assert put_rules(owner, bucket, format_rule(bucket, prefix="in")).code == "AccessDenied"
    assert put_rules(owner, bucket, format_rule(bucket, prefix="in/")).status == 200


def test_aws_cli_and_mc_configure_events(clients, s3_cluster, gateway, bucket, receiver, tmp_path):
    add_destination(s3_cluster, bucket, receiver.url)
    run = functools.partial(gateway.run_program, home=tmp_path)
    arn = f"arn:picket:sqs:::{bucket}"
    rule = {"QueueArn": arn, "Events": ["s3:ObjectCreated:*"],
            "Filter": {"Key": {"FilterRules": [{"Name": "prefix", "Value": "aws/"}]}}}
    run("aws", "s3api", "put-bucket-notification-configuration", "--bucket", bucket,
        "--notification-configuration", json.dumps({"QueueConfigurations": [rule]}))
    mc_rule = (f"picket/{bucket}", arn, "--event", "put,delete", "--prefix", "mc/")
    run("mc", "event", "add", *mc_rule)
    assert "mc/" in run("mc", "event", "ls", f"picket/{bucket}")
    put_objects(gateway, bucket, "aws/a", "mc/a")
    receiver.wait_for_keys("aws/a", "mc/a")
    run("mc", "event", "rm", *mc_rule)
    result = run("aws", "s3api", "get-bucket-notification-configuration", "--bucket", bucket)
    assert json.loads(result) == {"QueueConfigurations": [{"Id": f"{bucket}-1", **rule}]}


def test_thumbnail_example(s3_cluster, gateway, s3, bucket):
    from PIL import Image

    port = find_free_ports(1)
    s3.create_bucket(Bucket="thumbnails")
    secret = s3_cluster.run_json("destination", "add", "thumbnails", f"http://127.0.0.1:{port}/",
                                 "--bucket", bucket)["secret"]
    assert put_rules(gateway, bucket, format_rule("thumbnails")).status == 200
    key = create_key(s3_cluster, "--read", bucket, "--write", "thumbnails")
    environment = {**os.environ, "PYTHONPATH": sys.path[0], "WEBHOOK_SECRET": secret,
                   "AWS_ENDPOINT_URL": key.endpoint, "AWS_ACCESS_KEY_ID": key.access_key,
                   "AWS_SECRET_ACCESS_KEY": key.secret_key, "AWS_DEFAULT_REGION": "us-east-1"}
    with subprocess.Popen([REPOSITORY / "examples/thumbnails.py", "127.0.0.1", str(port)],
                          env=environment) as example:
        try:
            for body in (b"not an image", IMAGE.read_bytes()):
                s3.put_object(Bucket=bucket, Key="my fence.jpg", Body=body)
            wait_until(lambda: s3.list_objects_v2(Bucket="thumbnails")["KeyCount"],
                       "the thumbnail exists")
            thumbnail = s3.get_object(Bucket="thumbnails", Key="my fence.jpg")["Body"].read()
            assert max(Image.open(io.BytesIO(thumbnail)).size) == 128
            s3.delete_object(Bucket=bucket, Key="my fence.jpg")
            wait_until(lambda: not s3.list_objects_v2(Bucket="thumbnails")["KeyCount"],
                       "the thumbnail is deleted")
        finally:
            example.kill()
