"""What an outdated backup of the monitors must not bring back, and must not take away."""

import pytest

from harness import EXIT_FAILED, EXIT_USAGE, PICKET, run_picket, wait_until
from replication_harness import SOURCE_SETTINGS, Replication
from s3_harness import (Gateway, create_key, make_public_policy, send_unsigned_request,
                        start_small_cluster)
from test_rights_at_commit import finish_request, start_request
from webhook_harness import SETTINGS, add_destination, format_rule, put_rules, subscribe_bucket

pytestmark = pytest.mark.fault

CORS_RULES = (b"<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin>"
              b"<AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>")
PREFLIGHT = {"Origin": "https://example.com", "Access-Control-Request-Method": "GET"}


def rebuild_monitor(cluster, backup, restarted_nodes=(), absent_node=None):
    """Returns the command's output."""
    cluster.inject_fault("wipe_disk", "monitor:0")
    run_picket("monitor", "bootstrap", "--config", cluster.get_process("monitor", 0)["config"])
    for target in (*(f"node:{node}" for node in restarted_nodes), "monitor:0"):
        cluster.inject_fault("restart", target)
    command = ("monitor", "rebuild", "--backup", backup)
    if absent_node is None:
        return cluster.run(*command).stdout.decode()
    wait_until(lambda: f"their state yet ({absent_node})" in cluster.run(
        *command, "--timeout", 0, expected_code=None).stderr, "the other nodes have called")
    return cluster.run(*command, "--force", "--timeout", 0).stdout.decode()


def confirm_key(cluster, gateway):
    cluster.inject_fault("restart", "gateway:0")
    cluster.run("access-key", "confirm", gateway.access_key)
    wait_until(lambda: gateway.send_request("HEAD", "/bucket").status == 200, "the key works")


def test_only_what_the_operator_confirms_admits_a_request(start_cluster, tmp_path):
    cluster, gateway = start_small_cluster(start_cluster)
    former_user = create_key(cluster, "--read", "bucket")
    assert gateway.send_request("PUT", "/bucket/a").status == 200
    assert gateway.send_request("PUT", "/bucket?cors", CORS_RULES).status == 200
    cluster.run("monitor", "backup", tmp_path / "backup")
    cluster.run("access-key", "revoke", former_user.access_key)
    assert "public-access block" in rebuild_monitor(cluster, tmp_path / "backup")
    cluster.run("access-key", "confirm", expected_code=EXIT_USAGE)
    confirm_key(cluster, gateway)
    assert former_user.send_request("GET", "/bucket/a").status != 200

    url = f"{gateway.endpoint}/bucket/a"
    assert send_unsigned_request("OPTIONS", url, headers=PREFLIGHT).status == 403
    assert gateway.send_request("PUT", "/bucket?cors", CORS_RULES).status == 200
    wait_until(lambda: send_unsigned_request("OPTIONS", url, headers=PREFLIGHT).status == 200,
               "the rules are in force")

    policy = make_public_policy("bucket/*").encode()
    assert b"put that block again" in gateway.send_request("PUT", "/bucket?policy", policy).body
    assert send_unsigned_request("GET", url).status == 403
    assert gateway.send_request("DELETE", "/bucket?publicAccessBlock").status == 204
    assert gateway.send_request("PUT", "/bucket?policy", policy).status == 204
    wait_until(lambda: send_unsigned_request("GET", url).status == 200, "the object is public")


def test_write_in_progress_of_a_suspended_key_may_be_repeated(start_cluster, tmp_path):
    cluster, gateway = start_small_cluster(start_cluster)
    cluster.run("monitor", "backup", tmp_path / "backup")
    connection = start_request(gateway, "PUT", "/bucket/a", b"image")
    rebuild_monitor(cluster, tmp_path / "backup", restarted_nodes=[0])
    wait_until(lambda: b"is suspended" in gateway.send_request("GET", "/bucket/a").body,
               "the gateway has suspended the key")
    assert finish_request(connection, b"image").status == 503


def test_removed_webhook_gets_no_event(start_cluster, start_receiver, tmp_path):
    cluster, gateway = start_small_cluster(start_cluster, **SETTINGS)
    receivers = {name: start_receiver() for name in ("removed", "kept")}
    for name, receiver in receivers.items():
        subscribe_bucket(cluster, gateway, name, receiver.url)
    cluster.run("monitor", "backup", tmp_path / "backup")
    assert put_rules(gateway, "removed").status == 200
    output = rebuild_monitor(cluster, tmp_path / "backup", restarted_nodes=range(3))
    assert "2 webhooks" in output
    confirm_key(cluster, gateway)
    for name, receiver in receivers.items():
        add_destination(cluster, name, receiver.url)
        cluster.put(f"{name}/waiting", b"")
    assert put_rules(gateway, "kept", format_rule("kept")).status == 200
    receivers["kept"].wait_for_keys("waiting")
    cluster.put("kept/later", b"")
    receivers["kept"].wait_for_keys("later")
    assert not receivers["removed"].attempts
    assert "1 webhooks may have been removed" in " ".join(cluster.get_status()["problems"])


def test_removed_replication_deletes_nothing(clients, start_cluster, tmp_path):
    cluster, gateway = start_small_cluster(start_cluster, **SOURCE_SETTINGS)
    _, remote_gateway = start_small_cluster(start_cluster)
    replication = Replication(cluster, remote_gateway, "photos")
    replication.run("create")
    replication.put_object("a")
    replication.wait_until_delivered()
    cluster.run("monitor", "backup", tmp_path / "backup")
    output = rebuild_monitor(cluster, tmp_path / "backup", restarted_nodes=range(3))
    assert "replication remove" in output
    confirm_key(cluster, gateway)
    replication.add_destination(remote_gateway)
    replication.delete_object("a")
    wait_until(lambda: "no sync has checked" in replication.run_json("status")["last_error"]
               or not replication.list_remote_keys(), "a gateway has tried the delete")
    assert replication.list_remote_keys() == ["a"]
    replication.run("sync", "--overwrite", expected_code=None)
    assert replication.list_remote_keys() == ["a"]


def test_versions_stay_readable_after_a_rebuild_from_before_the_upgrade(start_cluster, tmp_path,
                                                                        oldest_binary):
    cluster = start_cluster(nodes=3, monitors=1, binary=oldest_binary)
    gateway = Gateway.from_cluster(cluster)
    cluster.run("bucket", "create", "bucket")
    cluster.run("monitor", "backup", tmp_path / "backup")
    for target in ("monitor:0", "node:0", "node:1", "node:2", "gateway:0"):
        cluster.inject_fault("restart", target, binary=PICKET, graceful=True)
    cluster.binary = PICKET
    wait_until(lambda: cluster.run("bucket", "versioning", "bucket", "enable",
                                   expected_code=None).returncode == 0, "the upgrade is finished")
    cluster.wait_until_clean()
    version_ids = [gateway.send_request("PUT", "/bucket/a", body).headers["x-amz-version-id"]
                   for body in (b"first", b"second")]
    cluster.wait_until_clean()
    cluster.inject_fault("kill", "node:2")
    output = rebuild_monitor(cluster, tmp_path / "backup", restarted_nodes=range(2), absent_node=2)
    assert "webhook" in output
    wait_until(lambda: cluster.run("node", "lost", "node:2", expected_code=None).returncode == 0,
               "node 2 is declared lost")
    cluster.wait_until_active()
    confirm_key(cluster, gateway)
    reader = create_key(cluster, "--history", "bucket", "--read", "bucket")
    wait_until(lambda: reader.send_request("GET", "/bucket/a").status == 200, "the new key works")
    response = reader.send_request("GET", f"/bucket/a?versionId={version_ids[0]}")
    assert response.body == b"first", response.body

    (tmp_path / "empty").mkdir()
    result = run_picket("node", "--config", cluster.get_process("node", 2)["config"], "--set",
                        f"data_dir={tmp_path / 'empty'}", binary=oldest_binary,
                        expected_code=EXIT_FAILED)
    assert "requires feature version" in result.stderr
