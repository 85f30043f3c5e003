"""`picket check-chunks` for multipart objects, whose manifests list their chunks in a body."""

import json

import pytest

from harness import EXIT_FAILED, EXIT_UNAVAILABLE, wait_until
from s3_harness import Gateway, read_metrics

# An object's chunk is in the other group, and its manifest in group 0, with a probability of 1/4.
OBJECT_COUNT = 80


@pytest.mark.fault
def test_check_names_the_deleted_objects_that_a_loss_brought_back(clients, start_cluster):
    cluster = start_cluster(nodes=6, racks=6, groups=2,
                            settings={"client_reclaim_interval_ms": 1000})
    s3 = Gateway.from_cluster(cluster).create_boto_client()
    s3.create_bucket(Bucket="videos")
    locations = {str(index): cluster.run_json("locate", f"videos/{index}")
                 for index in range(OBJECT_COUNT)}
    keys = [key for key, location in locations.items() if location["group"] == 0]
    for key in keys:
        upload = {"Bucket": "videos", "Key": key}
        upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
        part = {"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=b"a")["ETag"]}
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
    lagging_node, *lost_nodes = locations[keys[0]]["members"]
    cluster.inject_fault("kill", f"node:{lagging_node}", graceful=True)
    for key in keys[1:]:
        s3.delete_object(Bucket="videos", Key=key)
    other_node = next(location["primary"] for location in locations.values() if location["group"])
    wait_until(lambda: read_metrics(cluster.get_process("node", other_node))["picket_store_objects"]
               <= 1, "the other group's chunks are reclaimed")
    for node_id in lost_nodes:
        cluster.inject_fault("wipe_disk", f"node:{node_id}")
    for node_id in (lagging_node, *lost_nodes):
        cluster.inject_fault("restart", f"node:{node_id}")
    wait_until(lambda: cluster.run("accept-loss", 0, "--confirm-data-loss",
                                   expected_code=None).returncode == 0, "the loss is accepted")
    cluster.wait_until_clean()
    unreadable_paths = [
        f"videos/{key}" for key in keys
        if cluster.run("get", f"videos/{key}", "-", expected_code=None).returncode
        == EXIT_UNAVAILABLE]
    result = cluster.run("check-chunks", "--json", expected_code=EXIT_FAILED)
    assert ([item["path"] for item in json.loads(result.stdout)["unreadable_objects"]]
            == sorted(unreadable_paths))
