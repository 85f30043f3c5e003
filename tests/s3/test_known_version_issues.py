"""Expected failures that follow from destroyed and noncurrent versions."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from known_issues import check_promise, mark_known_issue
from replication_harness import SOURCE_SETTINGS, Replication
from s3_harness import start_small_cluster
from test_restore import get_time, read_bodies


@mark_known_issue("a delete without versioning leaves no trace")
def test_delete_newer_keeps_a_key_whose_object_left_no_trace(start_cluster):
    cluster, _ = start_small_cluster(start_cluster)
    cluster.put("bucket/key", b"old")
    time = get_time()
    cluster.run("delete", "bucket/key")
    cluster.run("bucket", "versioning", "bucket", "enable")
    cluster.put("bucket/key", b"newer")
    cluster.run("restore", "bucket", "--time", time, "--delete-newer", expected_code=None)
    check_promise(read_bodies(cluster, "bucket") == {"key": b"newer"}, "the key has a marker")


@mark_known_issue("a completion is found only in one of its key's newest 1,024 versions")
@pytest.mark.parametrize("is_versioned", [False, True])
def test_completion_may_be_repeated_after_any_later_puts(s3_cluster, s3, gateway, bucket,
                                                         is_versioned):
    if is_versioned:
        s3_cluster.run("bucket", "versioning", bucket, "enable")
    upload = {"Bucket": bucket, "Key": "key"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    etag = s3.upload_part(**upload, PartNumber=1, Body=b"part")["ETag"]
    upload["MultipartUpload"] = {"Parts": [{"PartNumber": 1, "ETag": etag}]}
    s3.complete_multipart_upload(**upload)
    with ThreadPoolExecutor(16) as executor:
        assert set(executor.map(lambda _: gateway.send_request("PUT", f"/{bucket}/key").status,
                                range(1024 if is_versioned else 1))) == {200}
    try:
        s3.complete_multipart_upload(**upload)
    except s3.exceptions.NoSuchUpload as error:
        check_promise(False, str(error))


@mark_known_issue("only the current object of a key is replicated")
def test_purge_of_a_noncurrent_version_reaches_the_destination(clients, start_cluster, s3_cluster,
                                                               gateway, bucket):
    cluster = start_cluster(nodes=3, monitors=1, groups=1, settings=SOURCE_SETTINGS)
    replication = Replication(cluster, gateway, f"{bucket}-replica")
    for site in (cluster, s3_cluster):
        site.run("bucket", "versioning", replication.bucket, "enable")
    replication.run("create")
    for body in (b"secret", b"new"):
        replication.put_object("key", body)
        replication.wait_until_delivered()
    cluster.run("purge", f"{replication.bucket}/key")
    replication.wait_until_delivered()

    def list_sizes(s3):
        versions = s3.list_object_versions(Bucket=replication.bucket).get("Versions", [])
        return [version["Size"] for version in versions]

    assert len(b"secret") not in list_sizes(replication.s3)
    check_promise(len(b"secret") not in list_sizes(replication.remote), "the destination has it")
