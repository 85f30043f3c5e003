"""Upgrades a running cluster of the previous release, under load from old and new clients."""

import os
from pathlib import Path

import pytest

from harness import EXIT_FAILED, PICKET, TIMEOUT_S, run_picket, wait_until
from s3_harness import Gateway, make_public_policy, send_unsigned_request
from stored_data import (PART_SIZE, StoredData, Upload, check_access_keys, create_access_keys,
                         send_request)

RACK_COUNT = 3
NEW_FEATURE_VERSION = 4
LIFECYCLE_RULES = (b"<LifecycleConfiguration><Rule><ID>daily</ID><Status>Enabled</Status>"
                   b"<Filter><Prefix>before/</Prefix></Filter>"
                   b"<Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>")
CORS_RULES = (b"<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin>"
              b"<AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>")


def configure_bucket(gateway):
    policy = make_public_policy("stored/before/s3-*").encode()
    for name, document in (("policy", policy), ("lifecycle", LIFECYCLE_RULES),
                           ("cors", CORS_RULES)):
        response = gateway.send_request("PUT", f"/stored?{name}", document)
        assert response.status in (200, 204), response.body


def check_bucket_configuration(gateway):
    public, private = (send_unsigned_request("GET", f"{gateway.endpoint}/stored/before/{api}-100",
                                             headers={"origin": "https://photos.example"})
                       for api in ("s3", "native"))
    assert (public.status, private.status) == (200, 403)
    assert public.headers["access-control-allow-origin"] == "*"
    assert b"<ID>daily</ID>" in send_request(gateway, "GET", "/stored?lifecycle").body


def restart_rack(cluster, rack):
    cluster.run("ok-to-stop", f"rack:{rack}", "--wait", "--timeout", TIMEOUT_S)
    boot_ids = {node["id"]: node["boot_id"] for node in cluster.get_status()["nodes"]
                if node["rack"] == rack}
    cluster.inject_fault("restart", f"rack:{rack}", binary=PICKET, graceful=True)
    cluster.wait_for_status(
        lambda status: all(status["nodes"][node]["boot_id"] > boot_id
                           for node, boot_id in boot_ids.items()), f"rack {rack} has booted")
    cluster.wait_until_clean()


def has_new_feature_version(cluster):
    events = cluster.run("events", "--limit", 0).stdout.decode()
    return f"the feature version is {NEW_FEATURE_VERSION}" in events


def check_old_node_is_refused(cluster, previous_binary):
    cluster.inject_fault("kill", "node:0", graceful=True)
    node = cluster.get_process("node", 0)
    # An empty directory, because the release refuses a store of a newer format by itself.
    data_directory = cluster.directory / "old-node"
    data_directory.mkdir()
    result = run_picket("node", "--config", node["config"], "--set", f"data_dir={data_directory}",
                        binary=previous_binary, expected_code=EXIT_FAILED)
    assert f"requires feature version {NEW_FEATURE_VERSION}" in result.stderr
    cluster.inject_fault("restart", "node:0")
    cluster.wait_until_healthy()


def start_loads(cluster, binary, gateway):
    """Returns the loads of one release. Only the first is fast enough to wait for.

    That one shares its keys with the other release's, whose deletes it would take for losses.
    """
    options = {"binary": binary, "initial_write_count": 0, "clients": 1, "read_fraction": 0.6,
               "seed": len(cluster.loads) + 1}
    # The client of 0.3.0 takes the delay of nodes under TSan for an overload.
    if (os.environ.get("PICKET_IS_SANITIZED") == "tsan"
            and b"0.3.0" in run_picket("--version", binary=binary).stdout):
        options["set"] = "client_shed_load=false"
    return [cluster.start_load(rate=500, objects=100, key_prefix="shared/", delete_fraction=0,
                               **options),
            cluster.start_load(rate=20, objects=10, size=200_000, **options),
            cluster.start_load(rate=60, objects=30, api="s3", endpoint=gateway.endpoint,
                               access_key=gateway.access_key, secret_key=gateway.secret_key,
                               **options)]


@pytest.mark.fault
@pytest.mark.heavy_load
def test_rolling_upgrade_fails_no_request(start_cluster, released_binary):
    cluster = start_cluster(binary=released_binary, gateways=2, racks=RACK_COUNT,
                            settings={"gateway_threads": 2})
    old_gateway, new_gateway = (Gateway.from_cluster(cluster, index) for index in range(2))
    clients = [(released_binary, old_gateway), (PICKET, new_gateway)]
    cluster.run("bucket", "create", "stored")
    access_keys = create_access_keys(cluster)
    data = StoredData(cluster)
    data.store_objects("before", *clients[0])
    open_upload = Upload.create(old_gateway, "open-multipart")
    open_upload.add_part(old_gateway, PART_SIZE)
    configure_bucket(old_gateway)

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
    check_old_node_is_refused(cluster, released_binary)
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


def test_node_refuses_a_cluster_that_the_first_release_can_still_join(start_cluster,
                                                                      previous_binary):
    cluster = start_cluster(binary=previous_binary, nodes=3, monitors=1,
                            settings={"max_feature_version": 1})
    cluster.inject_fault("kill", "node:0", graceful=True)
    config = Path(cluster.get_process("node", 0)["config"])
    config.write_text(config.read_text().replace("max_feature_version = 1", ""))
    result = run_picket("node", "--config", config, expected_code=EXIT_FAILED)
    assert "finish the upgrade to release 0.2.0 first" in result.stderr


def test_rebuild_from_a_backup_before_the_import_finishes_the_upgrade_again(
        start_cluster, previous_binary, tmp_path):
    cluster = start_cluster(binary=previous_binary, nodes=3, monitors=1, gateways=1, groups=4)
    cluster.run("bucket", "create", "stored")
    configure_bucket(Gateway.from_cluster(cluster, 0))
    cluster.run("monitor", "backup", tmp_path / "backup")
    cluster.inject_fault("restart", "all", binary=PICKET, graceful=True)
    cluster.binary = PICKET
    cluster.wait_until_clean()

    def is_upgrade_finished():
        return "upgrade" not in cluster.run("bucket", "list").stderr

    wait_until(is_upgrade_finished, "the documents are imported")
    wait_until(lambda: b"policy" not in cluster.run("list", "picket.gateway").stdout,
               "the policy's object is deleted")
    cluster.inject_fault("wipe_disk", "monitor:0")
    run_picket("monitor", "bootstrap", "--config", cluster.get_process("monitor", 0)["config"])
    cluster.inject_fault("restart", "monitor:0")
    output = cluster.run("monitor", "rebuild", "--backup", tmp_path / "backup").stdout
    wait_until(is_upgrade_finished, "the import is repeated")
    assert b"put the missing ones again" in output
