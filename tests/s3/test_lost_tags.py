"""A change of tags that an accepted loss has dropped, while the object itself survives."""

from harness import wait_until
from s3_harness import Gateway
from stored_data import send_request

TAGGING = b"<Tagging><TagSet><Tag><Key>state</Key><Value>%s</Value></Tag></TagSet></Tagging>"


def test_read_copy_lists_a_lost_change_of_tags(start_cluster):
    cluster = start_cluster(nodes=3, groups=1)
    gateway = Gateway.from_cluster(cluster)
    send_request(gateway, "PUT", "/photos")
    for key in ("changed", "unchanged"):
        send_request(gateway, "PUT", f"/photos/{key}", b"body")
        send_request(gateway, "PUT", f"/photos/{key}?tagging", TAGGING % b"old")
    cluster.scrub()
    cluster.inject_fault("kill", "node:2", graceful=True)
    send_request(gateway, "PUT", "/photos/changed?tagging", TAGGING % b"new")
    cluster.inject_fault("kill", "node:0", graceful=True)
    cluster.inject_fault("wipe_disk", "node:1")
    cluster.inject_fault("restart", "node:2")
    wait_until(lambda: cluster.run("accept-loss", 0, "--confirm-data-loss",
                                   expected_code=None).returncode == 0, "the loss is accepted")
    cluster.inject_fault("restart", "node:1")
    cluster.wait_for_status(lambda status: status["groups"]["active"] == 1, "the group is active")

    listing = cluster.run_json("read-copy", cluster.get_process("node", 0)["data_dir"], "--all")
    assert [(item["key"], item["state"], item["lost"], item["tags"])
            for item in listing["objects"]] == [("changed", "tagged", True, {"state": "new"})]
