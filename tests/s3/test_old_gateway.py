"""The feature version does not wait for gateways, so one of release 0.5.0 can run or start."""

import contextlib
import time

import pytest

from harness import EXIT_UNAVAILABLE, PICKET, wait_until
from known_issues import check_promise, mark_known_issue
from replication_harness import SOURCE_SETTINGS, Replication, accept_losses
from s3_harness import Gateway, create_key, send_unsigned_request, start_small_cluster
from test_rebuild import CORS_RULES, PREFLIGHT, confirm_key, rebuild_monitor
from test_rights_at_commit import finish_request, start_request
from webhook_harness import (SETTINGS, add_destination, format_rule, put_objects, put_rules,
                             subscribe_bucket)

pytestmark = pytest.mark.fault


def restart_gateway(cluster, binary):
    cluster.inject_fault("restart", "gateway:0", binary=binary, graceful=True)
    feature_version = 6 if binary == PICKET else 5
    cluster.wait_for_status(
        lambda status: [entry["feature_version"] for entry in status["gateways"]] == [
            feature_version], "the monitors know the gateway's release")
    gateway = Gateway.from_cluster(cluster)
    wait_until(lambda: gateway.send_request("GET", "/").status == 200, "the gateway serves")


def wait_for_fence(replication):
    wait_until(lambda: "no sync has checked" in replication.run_json("status")["last_error"]
               or replication.list_remote_keys() != ["kept", "lost"], "the gateway has an event")
    assert replication.list_remote_keys() == ["kept", "lost"]


@pytest.fixture
def replication(clients, start_cluster, gateway, bucket):
    cluster = start_cluster(nodes=3, monitors=1, groups=1, settings=SOURCE_SETTINGS)
    replication = Replication(cluster, gateway, f"{bucket}-replica")
    replication.put_object("kept")
    replication.run("create")
    replication.wait_until_delivered()
    return replication


def test_old_gateway_neither_syncs_nor_delivers_after_a_loss(replication, previous_binary):
    cluster = replication.cluster
    cluster.wait_for_status(lambda status: not status["feeds"][0]["backlog"]["stored_bytes"],
                            "no row is left for a new primary")
    cluster.inject_fault("kill", "node:0", graceful=True)
    replication.put_object("lost")
    replication.wait_until_delivered()
    for node_id in (1, 2):
        cluster.inject_fault("wipe_disk", f"node:{node_id}")
    for node_id in range(3):
        cluster.inject_fault("restart", f"node:{node_id}")
    wait_until(lambda: accept_losses(cluster), "the group continues after its loss")

    restart_gateway(cluster, previous_binary)
    refusal = replication.run("sync", "--timeout", 10, expected_code=EXIT_UNAVAILABLE)
    assert "upgrade it" in refusal.stderr
    restart_gateway(cluster, PICKET)
    replication.run("sync", "--timeout", 1, expected_code=EXIT_UNAVAILABLE)
    wait_until(lambda: "only copy" in replication.run_json("status")["last_error"],
               "the sync has found the lost object")
    restart_gateway(cluster, previous_binary)
    wait_for_fence(replication)


def test_old_gateway_follows_no_suspended_webhook_or_cors_rule(start_cluster, start_receiver,
                                                               previous_binary, tmp_path):
    cluster, gateway = start_small_cluster(start_cluster, **SETTINGS)
    receivers = {name: start_receiver() for name in ("removed", "kept")}
    for name, receiver in receivers.items():
        subscribe_bucket(cluster, gateway, name, receiver.url)
    assert gateway.send_request("PUT", "/bucket?cors", CORS_RULES).status == 200
    cluster.run("monitor", "backup", tmp_path / "backup")
    assert gateway.send_request("DELETE", "/bucket?cors").status == 204
    rebuild_monitor(cluster, tmp_path / "backup", restarted_nodes=range(3))
    confirm_key(cluster, gateway)
    for name, receiver in receivers.items():
        add_destination(cluster, name, receiver.url)
    assert put_rules(gateway, "kept", format_rule("kept")).status == 200

    restart_gateway(cluster, previous_binary)
    for index in range(3):
        for name in receivers:
            cluster.put(f"{name}/key{index}", b"")
        receivers["kept"].wait_for_keys(f"key{index}")
    preflight = send_unsigned_request("OPTIONS", f"{gateway.endpoint}/bucket/a", headers=PREFLIGHT)
    assert (len(receivers["removed"].attempts), preflight.status) == (0, 403)


@pytest.mark.parametrize("has_old_gateway", [False, True])
def test_merge_of_two_configurations_waits_for_the_upgrade(start_cluster, receiver,
                                                           previous_binary, has_old_gateway):
    settings = {} if has_old_gateway else {"max_feature_version": 5}
    cluster, gateway = start_small_cluster(start_cluster, **SETTINGS, **settings)
    subscribe_bucket(cluster, gateway, "photos", receiver.url)
    receiver.stop()
    rules = [format_rule("photos", rule_id=prefix, prefix=prefix) for prefix in "ab"]
    assert put_rules(gateway, "photos", *rules).status == 200
    put_objects(gateway, "photos", "a", "b")
    if has_old_gateway:
        restart_gateway(cluster, previous_binary)
    response = put_rules(gateway, "photos", format_rule("photos"))
    assert response.status == 503 and b"finish the upgrade" in response.body
    receiver.start()
    receiver.wait_for_keys("a", "b")


def start_write_and_revoke_its_key(start_cluster, previous_binary, make_headers=dict):
    cluster, gateway = start_small_cluster(start_cluster)
    restart_gateway(cluster, previous_binary)
    writer = create_key(cluster, "--read", "bucket", "--write", "bucket")
    connection = start_request(writer, "PUT", "/bucket/key", b"late", make_headers())
    cluster.run("access-key", "revoke", writer.access_key)
    return cluster, gateway, connection


def test_no_copy_commits_after_mark_failover(start_cluster, previous_binary, tmp_path):
    cluster, gateway, connection = start_write_and_revoke_its_key(
        start_cluster, previous_binary, lambda: {"x-picket-replication": int(time.time()) + 25})
    cluster.run("replication", "mark-failover", "bucket", tmp_path / "failover.json")
    with contextlib.suppress(ConnectionError):  # The gateway may have closed the connection.
        finish_request(connection, b"late")
    assert gateway.send_request("HEAD", "/bucket/key").status == 404


@mark_known_issue("a gateway of release 0.5.0 checks a key only when a request arrives")
def test_no_write_commits_after_its_revocation(start_cluster, previous_binary):
    _, _, connection = start_write_and_revoke_its_key(start_cluster, previous_binary)
    check_promise(finish_request(connection, b"late").status != 200, "the write has committed")
