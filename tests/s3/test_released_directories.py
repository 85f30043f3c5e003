"""Starts a whole cluster on the data directories that a release wrote.

write_archives.py describes what the archives contain.
"""

import json
import re
import shutil
import signal
import subprocess

import pytest

from date_conditions import get_status_for_later_date
from harness import (EXIT_CONDITION_FAILED, EXIT_NOT_FOUND, PICKET, SHORT_TIMEOUT, TIMEOUT_S,
                     run_picket, wait_until)
from s3_harness import Gateway
from stored_data import (StoredData, Upload, check_access_keys, check_bucket_configuration,
                         has_new_feature_version, make_body, send_request)
from webhook_harness import SETTINGS as WEBHOOK_SETTINGS
from webhook_harness import add_destination
from write_archives import (ARCHIVE_DIRECTORY, CLUSTER_OPTIONS, FEATURE_CLUSTER_OPTIONS,
                            LOSS_CLUSTER_OPTIONS, RELEASES_WITH_INCOMPLETE_LOSSES, VERSION_SIZES)

RELEASES_WITHOUT_SPLITS = ("0.1.0", "0.2.0", "0.3.0", "0.4.0")
EARLIER_RELEASES = (*RELEASES_WITHOUT_SPLITS, "0.5.0")
RELEASES = EARLIER_RELEASES


def restore_archive(start_cluster, name, options):
    """Returns a stopped cluster whose directory has the files of the archive `name`."""
    cluster = start_cluster(**options)
    cluster.stop()
    shutil.rmtree(cluster.directory / "data")
    if options.get("body_dirs"):
        shutil.rmtree(cluster.directory / "bodies")
    subprocess.run(["tar", "-xf", ARCHIVE_DIRECTORY / f"{name}.tar.xz", "--no-same-owner",
                    "-C", cluster.directory], check=True)
    return cluster


def start_on_directories(start_cluster, release):
    """Returns the cluster, and what the release has stored in it."""
    cluster = restore_archive(start_cluster, f"directories-{release}", CLUSTER_OPTIONS)
    cluster.start()
    return cluster, json.loads((cluster.directory / "expected.json").read_text())


def wait_for_document_import(cluster):
    wait_until(lambda: "upgrade" not in cluster.run("bucket", "list").stderr,
               "the documents are imported")


@pytest.mark.fault
@pytest.mark.parametrize("release", RELEASES)
def test_directories_open_whole(start_cluster, release):
    cluster, expected = start_on_directories(start_cluster, release)
    gateway = Gateway.from_cluster(cluster)
    data = StoredData(cluster, expected["objects"])
    data.check_objects(PICKET, gateway)
    if release in EARLIER_RELEASES:
        wait_until(lambda: has_new_feature_version(cluster), "the feature version rises")
    status = cluster.wait_until_clean()
    assert [node["incarnation"] for node in status["nodes"]] == [1] * CLUSTER_OPTIONS["nodes"]
    assert cluster.scrub()["mismatch_count"] == 0
    has_configuration = release != "0.1.0"
    if has_configuration:
        check_bucket_configuration(gateway)

    upload = Upload(**expected["upload"])
    upload.add_part(gateway, 1000)
    data.add_object(upload.key, upload.complete(gateway), gateway)
    data.store_objects("after", PICKET, gateway)
    data.check_usage()
    if release < "0.5.0":
        # These have not recorded whether a release before 0.3.0 ever stored a time in the cluster.
        assert gateway.send_request("PUT", "/later").status == 200
        assert gateway.send_request("PUT", "/later/key").status == 200
        assert get_status_for_later_date(gateway, "/later/key") == 200
    # What this build has rewritten on disk must open as well.
    cluster.stop()
    cluster.start()
    check_access_keys(expected["keys"], data, gateway.endpoint)
    if has_configuration:
        check_bucket_configuration(gateway)
    assert cluster.scrub()["mismatch_count"] == 0


@pytest.mark.fault
@pytest.mark.parametrize("release", RELEASES_WITHOUT_SPLITS)
def test_directories_split_and_an_old_client_gets_no_wrong_answer(start_cluster, oldest_binary,
                                                                  release):
    cluster, expected = start_on_directories(start_cluster, release)
    wait_until(lambda: has_new_feature_version(cluster), "the feature version rises")
    cluster.run("settings", "set", "split_delay_ms=0")
    group_count = cluster.wait_until_clean()["groups"]["total"]
    options = {"rate": 100, "objects": 20, "clients": 1, "read_fraction": 0.7, "delete_fraction": 0,
               "key_prefix": "shared/", "initial_write_count": 5}
    # A closed loop of timeouts would not fill the batch in which the history is written.
    old_load = cluster.start_load(binary=oldest_binary, seed=1, expects_errors=True, **options)
    new_load = cluster.start_load(seed=2, **options)
    wait_until(lambda: "an old client called" in cluster.run(
        "split", expected_code=EXIT_CONDITION_FAILED).stderr, "the monitors know the old client")

    cluster.run("split", "--force", "--wait")
    new_load.wait_for_writes(20)
    wait_until(lambda: re.search(r'"(failed|unknown)"', old_load.history.read_text()),
               "a request of the old client fails")
    old_load.process.send_signal(signal.SIGINT)
    old_load.process.wait(TIMEOUT_S)
    old_report = json.loads(old_load.report.read_text())
    assert old_report["error_count"] > 0
    assert old_report["wrong_result_count"] == 0
    new_load.stop()
    run_picket("check-history", old_load.history, new_load.history)
    for command in (("list", "stored"), ("stat", "bench/shared/object/0")):
        result = cluster.run(*command, *SHORT_TIMEOUT, binary=oldest_binary, expected_code=None)
        assert result.returncode not in (0, EXIT_NOT_FOUND)

    cluster.stop()
    cluster.start()
    StoredData(cluster, expected["objects"]).check_objects(PICKET, Gateway.from_cluster(cluster))
    assert cluster.wait_until_clean()["groups"]["total"] == 2 * group_count
    assert cluster.scrub()["mismatch_count"] == 0


def test_directories_with_the_features_of_0_5_0_open_whole(start_cluster, receiver):
    cluster = restore_archive(start_cluster, "features-0.5.0", FEATURE_CLUSTER_OPTIONS)
    cluster.start(settings=WEBHOOK_SETTINGS)
    status = cluster.wait_for_status(
        lambda status: status.get("erasure", {}).get("coded_bytes") == sum(VERSION_SIZES),
        "both versions are reported as coded")
    assert status["groups"]["total"] == 2 * FEATURE_CLUSTER_OPTIONS["groups"]
    assert [node["incarnation"] for node in status["nodes"]] == [1] * len(status["nodes"])

    gateway = Gateway.from_cluster(cluster)
    version_ids = json.loads((cluster.directory / "expected.json").read_text())["version_ids"]
    for version_id, size in zip(version_ids, VERSION_SIZES, strict=True):
        target = f"/photos/user/key?versionId={version_id}"
        assert send_request(gateway, "GET", target).body == make_body(size, seed=size)
        assert b"<Value>%d<" % size in send_request(gateway, "GET", f"{target}&tagging").body
    send_request(gateway, "GET", "/photos/user/key", expected_status=404)

    add_destination(cluster, "events", receiver.url, bucket="events")
    receiver.wait_for_keys("pending")
    cluster.wait_until_clean()
    assert cluster.scrub()["mismatch_count"] == 0


def import_documents(start_cluster):
    """Returns a cluster that has moved the documents of 0.2.0 from objects to the monitors."""
    cluster, _ = start_on_directories(start_cluster, "0.2.0")
    wait_for_document_import(cluster)
    wait_until(lambda: b"policy" not in cluster.run("list", "picket.gateway").stdout,
               "the policy's object is deleted")
    return cluster


@pytest.mark.fault
def test_import_of_documents_disables_a_misread_rule(start_cluster):
    cluster = import_documents(start_cluster)
    gateway = Gateway.from_cluster(cluster)
    assert cluster.run_json("bucket", "list", "stored")["buckets"][0]["public"] == ["before/s3-*"]
    check_bucket_configuration(gateway)
    wait_until(lambda: all(key.startswith(b"expiry/") for key in
                           cluster.run("list", "picket.gateway").stdout.splitlines()),
               "every document's object is deleted")
    assert b"Enabled" in send_request(gateway, "GET", "/stored?lifecycle").body
    assert b"Disabled" in send_request(gateway, "GET", "/misread?lifecycle").body
    events = cluster.run("events", "--limit", 0).stdout
    assert b"disabled those that expire the whole bucket" in events
    rule = (b"<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status>"
            b"<Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>")
    send_request(gateway, "PUT", "/misread?lifecycle", rule)
    assert b"Enabled" in send_request(gateway, "GET", "/misread?lifecycle").body


def test_rebuild_from_a_backup_before_the_import_finishes_the_upgrade_again(start_cluster):
    cluster = import_documents(start_cluster)
    cluster.inject_fault("wipe_disk", "monitor:0")
    run_picket("monitor", "bootstrap", "--config", cluster.get_process("monitor", 0)["config"])
    cluster.inject_fault("restart", "monitor:0")
    result = cluster.run("monitor", "rebuild", "--backup", cluster.directory / "monitor-backup")
    wait_for_document_import(cluster)
    assert b"put the missing ones again" in result.stdout


@pytest.mark.parametrize("release", RELEASES_WITH_INCOMPLETE_LOSSES)
@pytest.mark.parametrize("state", ["accepted-loss", "discarded-copy"])
def test_read_copy_denies_no_loss_that_an_earlier_release_recorded(start_cluster, state, release):
    cluster = restore_archive(start_cluster, f"{state}-{release}", LOSS_CLUSTER_OPTIONS)
    for target in ("monitor:0", "node:1", "node:2"):
        cluster.inject_fault("restart", target)
    # No marker shows that these directories are current, so the monitor waits for node 0.
    wait_until(lambda: cluster.run("monitor", "lost", expected_code=None).returncode == 0,
               "the monitor leads")
    cluster.wait_until_active()
    listing = cluster.run_json("read-copy", cluster.get_process("node", 0)["data_dir"], 0)
    assert {item["key"]: item["lost"] for item in listing["objects"]}["second"] is None


def test_operator_can_trust_the_times_of_an_upgraded_cluster(start_cluster):
    cluster = restore_archive(start_cluster, "directories-0.4.0", CLUSTER_OPTIONS)
    cluster.start(settings={"gateway_trusts_stored_times": "true"})
    gateway = Gateway.from_cluster(cluster)
    assert gateway.send_request("PUT", "/stored/key").status == 200
    assert get_status_for_later_date(gateway, "/stored/key") == 304
