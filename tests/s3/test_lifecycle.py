"""Lifecycle rules through S3, which the nodes apply."""

import re
import time

import pytest

from harness import PICKET, wait_until
from s3_harness import (Gateway, format_expiry_rule, read_access_log, read_metrics,
                        start_small_cluster)
from stored_data import has_new_feature_version

DAY_S = 0.5
SHORT_DAYS = {"gateway_lifecycle_day_ms": int(DAY_S * 1000), "gateway_lifecycle_interval_ms": 100}
RULE = format_expiry_rule("<Filter><Prefix>tmp/</Prefix></Filter>")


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
def test_ages_of_the_previous_release_survive_the_upgrade(start_cluster, previous_binary):
    cluster = start_cluster(binary=previous_binary, nodes=3, monitors=1, groups=4,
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

    cluster.inject_fault("restart", "gateway:0", binary=previous_binary)
    records = set()
    wait_until(lambda: records.add(cluster.get(path)) or len(records) > 3,
               "the old gateway advances its progress beside the nodes")
    assert list_keys(cluster) == ["kept", "tmp/new"]
