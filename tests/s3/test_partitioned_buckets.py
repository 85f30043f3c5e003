"""Partitioned buckets, through the command, S3 and the previous release."""

from harness import EXIT_USAGE, PICKET
from s3_harness import Gateway, make_bytes


def test_s3_uses_a_partitioned_bucket_through_a_failure(clients, start_cluster):
    cluster = start_cluster(monitors=1, gateways=1)
    cluster.run("bucket", "create", "photos", "--partition-depth", 2)
    assert cluster.run_json("bucket", "list", "photos")["buckets"][0]["partition_depth"] == 2
    s3 = Gateway.from_cluster(cluster).create_boto_client()
    keys = sorted(f"users/{index % 2}/{index}.jpg" for index in range(60))
    for key in keys:
        s3.put_object(Bucket="photos", Key=key, Body=key.encode())
    video = {"Bucket": "photos", "Key": "users/1/video"}
    upload_id = s3.create_multipart_upload(**video)["UploadId"]
    body = make_bytes(5 << 20)
    part = s3.upload_part(**video, UploadId=upload_id, PartNumber=1, Body=body)

    node_id = cluster.run_json("locate", "photos/users/1/video")["primary"]
    cluster.inject_fault("kill", f"node:{node_id}")
    cluster.wait_until_down(node_id)
    cluster.wait_until_active()
    uploads = s3.list_multipart_uploads(Bucket="photos", Prefix="users/1/")["Uploads"]
    assert [upload["UploadId"] for upload in uploads] == [upload_id]
    s3.complete_multipart_upload(**video, UploadId=upload_id, MultipartUpload={
        "Parts": [{"PartNumber": 1, "ETag": part["ETag"]}]})
    assert s3.get_object(**video)["Body"].read() == body
    for prefix in ("users/0/", "users/1/", "users/1/3", "users/1", ""):
        pages = s3.get_paginator("list_objects_v2").paginate(
            Bucket="photos", Prefix=prefix, PaginationConfig={"PageSize": 7})
        assert list(pages.search("Contents[].Key")) == [
            key for key in [*keys, video["Key"]] if key.startswith(prefix)]


def test_previous_release_gets_an_error_for_a_partitioned_bucket(start_cluster, oldest_binary):
    cluster = start_cluster(nodes=3, monitors=1, gateways=0)
    cluster.run("bucket", "create", "photos", "--partition-depth", 1)
    cluster.run("bucket", "create", "ordinary")
    paths = [f"photos/user/{index}" for index in range(5)]
    for path in paths:
        cluster.put(path, b"photo")
        for arguments in (("get", path, "-"), ("stat", path), ("delete", path), ("put", path, "-")):
            result = cluster.run(*arguments, binary=oldest_binary, input=b"other",
                                 expected_code=EXIT_USAGE)
            assert "the bucket is partitioned" in result.stderr
        assert cluster.get(path) == b"photo"
    listing = cluster.run("list", "photos/user/", binary=oldest_binary)
    assert len(listing.stdout.split()) == len(paths)
    cluster.put("ordinary/user/1", b"old", binary=oldest_binary)
    assert cluster.get("ordinary/user/1") == b"old"


def test_creation_waits_for_the_upgrade(start_cluster, oldest_binary):
    cluster = start_cluster(nodes=3, monitors=1, gateways=0, binary=oldest_binary)
    result = cluster.run("bucket", "create", "photos", "--partition-depth", 1, binary=PICKET,
                         expected_code=EXIT_USAGE)
    assert "feature version 5" in result.stderr
    assert cluster.run_json("bucket", "list")["buckets"] == []
