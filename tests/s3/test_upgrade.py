"""Upgrades a running cluster of an earlier release, under load from old and new clients."""

from pathlib import Path

import pytest

from harness import EXIT_FAILED, PICKET, TIMEOUT_S, run_picket, wait_until
from replication_harness import SOURCE_SETTINGS, Replication
from s3_harness import Gateway
from stored_data import (NEW_FEATURE_VERSION, PART_SIZE, StoredData, Upload, check_access_keys,
                         check_bucket_configuration, configure_bucket, create_access_keys,
                         has_new_feature_version)
from webhook_harness import add_destination, format_rule, put_objects, put_rules

RACK_COUNT = 3


def restart_rack(cluster, rack):
    cluster.run("ok-to-stop", f"rack:{rack}", "--wait", "--timeout", TIMEOUT_S)
    boot_ids = {node["id"]: node["boot_id"] for node in cluster.get_status()["nodes"]
                if node["rack"] == rack}
    cluster.inject_fault("restart", f"rack:{rack}", binary=PICKET, graceful=True)
    cluster.wait_for_status(
        lambda status: all(status["nodes"][node]["boot_id"] > boot_id
                           for node, boot_id in boot_ids.items()), f"rack {rack} has booted")
    cluster.wait_until_clean()


def check_old_node_is_refused(cluster, old_binary):
    cluster.inject_fault("kill", "node:0", graceful=True)
    node = cluster.get_process("node", 0)
    # An empty directory, because the release refuses a store of a newer format by itself.
    data_directory = cluster.directory / "old-node"
    data_directory.mkdir()
    result = run_picket("node", "--config", node["config"], "--set", f"data_dir={data_directory}",
                        binary=old_binary, expected_code=EXIT_FAILED)
    assert f"requires feature version {NEW_FEATURE_VERSION}" in result.stderr
    cluster.inject_fault("restart", "node:0")
    cluster.wait_until_healthy()


def start_loads(cluster, binary, gateway):
    """Returns the loads of one release. Only the first is fast enough to wait for.

    That one shares its keys with the other release's, whose deletes it would take for losses.
    """
    options = {"binary": binary, "initial_write_count": 0, "clients": 1, "read_fraction": 0.6,
               "seed": len(cluster.loads) + 1}
    return [cluster.start_load(rate=500, objects=100, key_prefix="shared/", delete_fraction=0,
                               **options),
            cluster.start_load(rate=20, objects=10, size=200_000, **options),
            cluster.start_load(rate=60, objects=30, api="s3", endpoint=gateway.endpoint,
                               access_key=gateway.access_key, secret_key=gateway.secret_key,
                               **options)]


@pytest.mark.fault
@pytest.mark.parametrize("binary_fixture", ["previous_binary", "oldest_binary"])
def test_rolling_upgrade_fails_no_request(request, start_cluster, binary_fixture):
    old_binary = request.getfixturevalue(binary_fixture)
    cluster = start_cluster(binary=old_binary, gateways=2, racks=RACK_COUNT,
                            settings={"gateway_threads": 2})
    old_gateway, new_gateway = (Gateway.from_cluster(cluster, index) for index in range(2))
    clients = [(old_binary, old_gateway), (PICKET, new_gateway)]
    cluster.run("bucket", "create", "stored")
    access_keys = create_access_keys(cluster)
    data = StoredData(cluster)
    data.store_objects("before", *clients[0])
    open_upload = Upload.create(old_gateway, "open-multipart")
    open_upload.add_part(old_gateway, PART_SIZE)
    configure_bucket(old_gateway, expiry_prefix="before/")

    # One gateway goes first and the other last, so that each release's meets the other's servers.
    cluster.inject_fault("restart", "gateway:1", binary=PICKET, graceful=True)
    old_loads, new_loads = (start_loads(cluster, *client) for client in clients)
    loads = old_loads + new_loads

    def wait_for_writes():
        for load in (old_loads[0], new_loads[0]):
            load.wait_for_writes(5)

    wait_for_writes()
    for rack in range(RACK_COUNT):
        assert not has_new_feature_version(cluster)
        cluster.inject_fault("restart", f"monitor:{rack}", binary=PICKET, graceful=True)
        cluster.wait_until_healthy()
        restart_rack(cluster, rack)
        wait_for_writes()
        for _, gateway in clients:
            check_bucket_configuration(gateway)
        if rack < len(clients):
            data.store_objects(f"rack-{rack}", *clients[rack])
            data.check_objects(*clients[1 - rack])

    cluster.binary = PICKET
    wait_until(lambda: has_new_feature_version(cluster), "the feature version rises")
    check_old_node_is_refused(cluster, old_binary)
    wait_for_writes()
    data.store_objects("after", *clients[1])
    data.store_objects("after-by-old-client", *clients[0])
    for client in clients:
        data.check_objects(*client)
        check_bucket_configuration(client[1])
    for load in loads:
        report = load.stop()
        assert report["error_count"] == 0, f"{load.history.stem}: {report['problems']}"
        assert report["put"]["count"] > 0
    run_picket("check-history", *(load.history for load in loads))

    cluster.inject_fault("restart", "gateway:0", graceful=True)
    open_upload.add_part(new_gateway, 1000)
    data.add_object(open_upload.key, open_upload.complete(new_gateway), new_gateway)
    data.check_usage()
    assert cluster.scrub()["mismatch_count"] == 0

    # What the new build has rewritten on disk must open as well.
    cluster.stop()
    cluster.start()
    check_access_keys(access_keys, data, new_gateway.endpoint)
    check_bucket_configuration(new_gateway)


@pytest.mark.fault
def test_feed_starts_only_with_the_new_feature_version(clients, start_cluster, oldest_binary,
                                                       receiver):
    cluster = start_cluster(binary=oldest_binary, nodes=3, monitors=1, gateways=2,
                            settings={"gateway_threads": 1})
    cluster.run("bucket", "create", "photos")
    gateway, old_gateway = (Gateway.from_cluster(cluster, index) for index in range(2))
    put_objects(old_gateway, "photos", "before")
    config = Path(cluster.get_process("gateway", 0)["config"])
    config.write_text('gateway_outbound_networks = "127.0.0.1/32"\n' + config.read_text())

    for target in ("gateway:0", "monitor:0", "node:0", "node:1"):
        cluster.inject_fault("restart", target, binary=PICKET, graceful=True)
        cluster.wait_until_clean()
        wait_until(lambda: gateway.send_request("HEAD", "/photos").status == 200,
                   "the gateway serves")
        response = put_rules(gateway, "photos", format_rule("hook"))
        assert response.status == 501 and b"feature version" in response.body
        message = "may be older" if target == "gateway:0" else "need feature version"
        for result in (
                add_destination(cluster, "hook", receiver.url, binary=PICKET, expected_code=None),
                cluster.run("replication", "create", "photos", "west/photos", binary=PICKET,
                            expected_code=None)):
            assert result.returncode != 0 and message in result.stderr, (target, result.stderr)

    cluster.inject_fault("restart", "node:2", binary=PICKET, graceful=True)
    cluster.binary = PICKET
    wait_until(lambda: has_new_feature_version(cluster), "the feature version rises")
    assert cluster.get_status()["feeds"] == []
    add_destination(cluster, "hook", receiver.url)
    wait_until(lambda: put_rules(gateway, "photos", format_rule("hook")).status == 200,
               "the gateway has the new map")
    second = start_cluster(nodes=3, monitors=1, groups=8, settings=SOURCE_SETTINGS)
    replication = Replication(cluster, Gateway.from_cluster(second), "photos")
    replication.run("create")

    # Gateways and clients of release 0.4.0 know no subscription.
    put_objects(old_gateway, "photos", "old-gateway", "deleted")
    cluster.run("put", "photos/old-client", "-", input=b"image", binary=oldest_binary)
    assert old_gateway.send_request("DELETE", "/photos/deleted").status == 204
    assert sorted(event.key for event in receiver.wait_for_events(4)) == [
        "deleted", "deleted", "old-client", "old-gateway"]
    replication.wait_until_delivered()
    assert list(replication.check_equality()) == ["before", "old-client", "old-gateway"]


def test_node_refuses_a_cluster_that_an_older_release_can_still_join(start_cluster,
                                                                     oldest_binary):
    cluster = start_cluster(binary=oldest_binary, nodes=3, monitors=1,
                            settings={"max_feature_version": 3})
    cluster.inject_fault("kill", "node:0", graceful=True)
    config = Path(cluster.get_process("node", 0)["config"])
    config.write_text(config.read_text().replace("max_feature_version = 3", ""))
    result = run_picket("node", "--config", config, expected_code=EXIT_FAILED)
    assert "the cluster has feature version 3, and this build needs 4" in result.stderr
