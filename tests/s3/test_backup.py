"""Runs the commands of docs/backup.md between two clusters."""

import re
import time

import pytest

from harness import REPOSITORY
from s3_harness import MIB, Gateway, make_bytes, make_public_policy

HEADERS = {"ContentType": "image/jpeg", "CacheControl": "max-age=60"}
LIFECYCLE_RULE = {"ID": "daily", "Status": "Enabled", "Filter": {"Prefix": "incoming/"},
                  "Expiration": {"Days": 1}}


def run_section(gateway, title, home):
    manual = (REPOSITORY / "docs/backup.md").read_text()
    section = manual.partition(f"\n## {title}\n")[2].partition("\n## ")[0]
    commands = re.findall(r"^    (\S.*)", section, re.MULTILINE)
    assert commands
    # rclone compares times in whole seconds, so a later replacement must get another second.
    time.sleep(1)
    gateway.run_program("/bin/bash", "-ec", "\n".join(commands), home=home)


def read_objects(s3, bucket):
    responses = {item["Key"]: s3.get_object(Bucket=bucket, Key=item["Key"])
                 for item in s3.list_objects_v2(Bucket=bucket).get("Contents", [])}
    return {key: (response["Body"].read(), response["Metadata"].get("owner"),
                  *map(response.get, HEADERS)) for key, response in responses.items()}


def read_configuration(s3):
    return (s3.get_bucket_policy(Bucket="photos")["Policy"].strip(),
            s3.get_bucket_cors(Bucket="photos")["CORSRules"],
            s3.get_bucket_lifecycle_configuration(Bucket="photos")["Rules"])


def put_objects(s3, bucket, seed):
    for key in ("a", "a/b", "a b+c", "fotografía/写真"):
        s3.put_object(Bucket=bucket, Key=key, Body=make_bytes(1000, f"{seed}{key}"),
                      Metadata={"owner": key.encode().hex()}, **HEADERS)
    upload = {"Bucket": bucket, "Key": "video"}
    upload["UploadId"] = s3.create_multipart_upload(**upload, **HEADERS)["UploadId"]
    etag = s3.upload_part(**upload, PartNumber=1, Body=make_bytes(6 * MIB, seed))["ETag"]
    s3.complete_multipart_upload(**upload,
                                 MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})


@pytest.fixture
def remote(clients, start_cluster, tmp_path):
    """A client of a second cluster, which is rclone's remotes `backup` and `old`."""
    gateway = Gateway.from_cluster(start_cluster(nodes=3, monitors=1))
    config = tmp_path / ".config/rclone/rclone.conf"
    config.parent.mkdir(parents=True)
    config.write_text("".join(
        f"[{name}]\ntype = s3\nprovider = Other\nendpoint = {gateway.endpoint}\n"
        f"access_key_id = {gateway.access_key}\nsecret_access_key = {gateway.secret_key}\n"
        for name in ("backup", "old")))
    return gateway.create_boto_client()


def test_deleted_bucket_is_restored_from_its_backup(start_cluster, remote, tmp_path):
    cluster = start_cluster(nodes=3, monitors=1)
    gateway = Gateway.from_cluster(cluster)
    s3 = gateway.create_boto_client()
    s3.create_bucket(Bucket="photos")
    s3.put_bucket_policy(Bucket="photos", Policy=make_public_policy("photos/a*"))
    s3.put_bucket_cors(Bucket="photos", CORSConfiguration={
        "CORSRules": [{"AllowedOrigins": ["*"], "AllowedMethods": ["GET"]}]})
    s3.put_bucket_lifecycle_configuration(Bucket="photos",
                                          LifecycleConfiguration={"Rules": [LIFECYCLE_RULE]})
    put_objects(s3, "photos", seed=1)
    cluster.put("photos/native", b"stored without an ETag")
    cluster.put("photos/deleted", b"deleted by mistake")
    run_section(gateway, "Back up", tmp_path)

    put_objects(s3, "photos", seed=2)
    s3.delete_object(Bucket="photos", Key="deleted")
    run_section(gateway, "Back up", tmp_path)
    assert [item[0] for key, item in read_objects(remote, "photos").items()
            if key.endswith("Z/deleted")] == [b"deleted by mistake"]

    objects, configuration = read_objects(s3, "photos"), read_configuration(s3)
    for key in objects:
        s3.delete_object(Bucket="photos", Key=key)
    s3.delete_bucket(Bucket="photos")
    run_section(gateway, "Restore", tmp_path)
    assert read_objects(s3, "photos") == objects
    assert read_configuration(s3) == configuration


def test_migration_follows_replaces_and_deletes(gateway, s3, remote, tmp_path):
    remote.create_bucket(Bucket="videos")
    put_objects(remote, "videos", seed=1)
    run_section(gateway, "Migrate", tmp_path)
    put_objects(remote, "videos", seed=2)
    remote.delete_object(Bucket="videos", Key="a")
    run_section(gateway, "Migrate", tmp_path)
    assert read_objects(s3, "videos") == read_objects(remote, "videos")
