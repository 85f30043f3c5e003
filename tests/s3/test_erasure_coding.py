"""Erasure coding on real processes: the space that it saves, and every byte through faults."""

import itertools
import mmap
import shutil
import subprocess
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import (EXIT_CONDITION_FAILED, EXIT_FAILED, EXIT_UNAVAILABLE, EXIT_USAGE, PICKET,
                     SHORT_TIMEOUT, TIMEOUT_S, run_picket, wait_until)
from s3_harness import MIB, Gateway, make_bytes
from stored_data import StoredData, has_new_feature_version, send_request
from test_released_directories import start_on_directories

pytestmark = pytest.mark.fault

MIN_BODY_BYTES = 512 << 10
CHUNK_BYTES = MIB
VERSIONING = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
# Without caches, each read of a coded body needs its fragments.
SETTINGS = {"store_cache_bytes": 0, "client_cache_bytes": 0, "client_chunk_bytes": CHUNK_BYTES,
            "gateway_threads": 1}


class Photos:
    """The expected content of the versioned bucket `photos`, by key and version id."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.gateway = Gateway.from_cluster(cluster)
        self.bodies = {}
        send_request(self.gateway, "PUT", "/photos")
        send_request(self.gateway, "PUT", "/photos?versioning", VERSIONING)

    def put_object(self, key, size, api="s3"):
        body = make_bytes(size, seed=f"{key}/{len(self.bodies)}")
        if api == "s3":
            headers = send_request(self.gateway, "PUT", f"/photos/{key}", body).headers
        else:
            self.cluster.put(f"photos/{key}", body)
            headers = send_request(self.gateway, "HEAD", f"/photos/{key}").headers
        self.bodies[key, headers["x-amz-version-id"]] = body

    def put_objects(self):
        """Plain, noncurrent and chunked objects of uneven sizes, through both APIs."""
        for api in ("s3", "library"):
            for index in range(4):
                self.put_object(f"{api}-{index % 3}", MIN_BODY_BYTES + 100_003 * index, api)
            for _ in range(2):
                self.put_object(f"{api}-video", 5 * CHUNK_BYTES + 600_001, api)
            self.put_object(f"{api}-thumbnail", 3000, api)

    def count_large_bytes(self):
        return sum(len(body) for body in self.bodies.values() if len(body) >= MIN_BODY_BYTES)

    def check_object(self, key, version_id):
        body = self.bodies[key, version_id]
        target = f"/photos/{key}?versionId={version_id}"
        arguments = (f"photos/{key}", "--version-id", version_id)
        assert send_request(self.gateway, "GET", target).body == body, target
        assert self.cluster.get(*arguments) == body, target
        # One byte of each fragment of 6+3, both sides of each boundary, and a range across chunks.
        size = min(len(body), CHUNK_BYTES)
        step = -(-size // 6)
        ranges = [(0, 0), (len(body) - 1, len(body) - 1), (size // 2, len(body) - 2),
                  *((step * index - 1, step * index) for index in range(1, 6)),
                  *((step * index + 7, step * index + 7) for index in range(6))]
        for first, last in ranges:
            response = send_request(self.gateway, "GET", target, expected_status=206,
                                    headers={"range": f"bytes={first}-{last}"})
            assert response.body == body[first:last + 1], (target, first, last)
        first, last = ranges[2]
        assert self.cluster.get(*arguments, "--range", f"{first}-{last}") == body[first:last + 1]

    def check_objects(self):
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(lambda version: self.check_object(*version), self.bodies))


def start_coding(cluster, code="6+3"):
    cluster.run("settings", "set", f"erasure_code={code}", "erasure_min_age_ms=0")


def wait_for_coded_bytes(cluster, byte_count):
    return cluster.wait_for_status(
        lambda status: status["health"] == "ok" and status["erasure"]["backlog_bytes"] == 0
        and status["erasure"]["coded_bytes"] == byte_count, f"{byte_count} bytes are coded")


def start_coded_cluster(start_cluster, settings=None, **options):
    cluster = start_cluster(**{"nodes": 10, "racks": 5, "monitors": 1, "groups": 20, **options},
                            settings={**SETTINGS, **(settings or {})})
    photos = Photos(cluster)
    photos.put_objects()
    start_coding(cluster)
    wait_for_coded_bytes(cluster, photos.count_large_bytes())
    return cluster, photos


def count_live_bytes(status):
    return sum(node["disk"]["live_bytes"] for node in status["nodes"])


def get_group_ids(cluster):
    status = cluster.get_status()
    first_id = status["splits"]["split_count"]
    return range(first_id, first_id + status["groups"]["total"])


def describe_groups(cluster):
    return [cluster.run_json("group", group) for group in get_group_ids(cluster)]


def get_member_nodes(group):
    return [member["node"] for member in group["record"]["members"]]


def list_survivable_triples(groups):
    """The triples of holders of the first set whose failure leaves every group a quorum."""
    return [triple for triple in itertools.combinations(groups[0]["set"]["holder_nodes"], 3)
            if all(len(set(triple) & set(get_member_nodes(group))) < 2 for group in groups)]


def inject_faults(cluster, action, node_ids, **parameters):
    for node_id in node_ids:
        cluster.inject_fault(action, f"node:{node_id}", **parameters)


def find_files_with(cluster, samples):
    """Returns the nodes' files that contain one of `samples`."""
    paths = []
    for path in (cluster.directory / "data").rglob("*"):
        try:
            with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
                if any(data.find(sample) >= 0 for sample in samples):
                    paths.append(path)
        except (IsADirectoryError, FileNotFoundError, ValueError):
            pass
    return paths


def read_page(cluster, path):
    address = cluster.get_status()["monitors"][0]["status_address"]
    with urllib.request.urlopen(f"http://{address}{path}", timeout=TIMEOUT_S) as response:
        return response.read().decode()


def test_coding_halves_the_space_and_replicas_restores_it(start_cluster):
    cluster, photos = start_coded_cluster(start_cluster)
    data_bytes = sum(map(len, photos.bodies.values()))
    status = cluster.wait_for_status(lambda status: count_live_bytes(status) <= 1.52 * data_bytes,
                                     "the members have freed their copies")
    assert status["erasure"]["saved_bytes"] == pytest.approx(1.5 * photos.count_large_bytes())
    assert b"6+3; " in cluster.run("status").stdout
    assert b"holder" in cluster.run("group", 0).stdout
    assert "Erasure code 6+3" in read_page(cluster, "/")
    assert "picket_cluster_saved_bytes" in read_page(cluster, "/metrics")
    photos.check_objects()
    assert cluster.scrub()["mismatch_count"] == 0
    result = cluster.run("settings", "set", "erasure_code=3+2", expected_code=EXIT_CONDITION_FAILED)
    assert "erasure_code=replicas" in result.stderr

    cluster.run("settings", "set", "erasure_code=replicas")
    wait_for_coded_bytes(cluster, 0)
    cluster.wait_for_status(
        lambda status: count_live_bytes(status) >= 3 * data_bytes and not any(
            node["fragment_bytes"] or node["fragment_range_count"] for node in status["nodes"]),
        "the holders have erased their fragments")
    cluster.inject_fault("restart", "all", power_loss=True)
    cluster.wait_until_clean()
    photos.check_objects()
    start_coding(cluster, "3+2")
    wait_for_coded_bytes(cluster, photos.count_large_bytes())
    photos.check_objects()


@pytest.mark.parametrize("api, gateway_count", [("native", 0), ("s3", 1)])
def test_media_workload_is_coded_while_it_runs(start_cluster, api, gateway_count):
    cluster = start_cluster(nodes=10, racks=5, monitors=1, gateways=gateway_count, groups=20,
                            settings={"store_cache_bytes": 0, "erasure_min_age_ms": 0})
    cluster.run("bucket", "create", "photos")
    cluster.put("photos/old", make_bytes(MIB))
    wait_until(lambda: cluster.get("photos/old") and b"would add" in cluster.run("status").stdout,
               "the status predicts the added disk reads")
    cluster.run("delete", "photos/old")
    start_coding(cluster)
    report = cluster.run_json("bench", "--workload", "cinderlane-media", "--objects", 100,
                              "--concurrency", 4, "--think-time", 0.02, "--clients", 1,
                              "--duration", 5, "--check", "--read-back", "--api", api)
    assert (report["error_count"], report["wrong_result_count"]) == (0, 0)
    data_bytes = cluster.run_json("bucket", "usage", "bench")["body_bytes"]
    assert data_bytes > 20 * MIB
    cluster.wait_for_status(
        lambda status: status["health"] == "ok" and status["erasure"]["backlog_bytes"] == 0
        and 1.5 * data_bytes <= count_live_bytes(status) <= 1.52 * data_bytes,
        f"the live bytes are at most 1.52 times {data_bytes}")


def test_settings_refuse_a_code_that_cannot_work(start_cluster):
    cluster = start_cluster(nodes=9, racks=3, monitors=1, gateways=0, groups=4)
    result = cluster.run("settings", "set", "erasure_code=6+3", "erasure_min_age_ms=1",
                         expected_code=EXIT_CONDITION_FAILED)
    assert "needs 5 racks" in result.stderr
    assert cluster.run_json("settings", "list")["settings"] == {}
    result = cluster.run("settings", "set", "erasure_code=6", expected_code=EXIT_USAGE)
    assert "K+M" in result.stderr
    result = run_picket("monitor", "--config", cluster.get_process("monitor", 0)["config"],
                        "--set", "erasure_code=5+4", expected_code=EXIT_USAGE)
    assert "picket settings set erasure_code=5+4" in result.stderr
    cluster.run("settings", "set", "erasure_code=5+4")
    cluster.wait_until_healthy()
    result = cluster.run("node", "drain", "node:0", "--force", expected_code=EXIT_CONDITION_FAILED)
    assert "the code 5+4 needs 9" in result.stderr


def test_every_byte_survives_three_dead_holders_and_a_fourth_loses_nothing(start_cluster):
    cluster, photos = start_coded_cluster(start_cluster, groups=2)
    groups = describe_groups(cluster)
    holders = groups[0]["set"]["holder_nodes"]
    triples = list_survivable_triples(groups)
    for triple in (triples[0], triples[len(triples) // 2], triples[-1]):
        inject_faults(cluster, "kill", triple)
        cluster.wait_until_down(*triple)
        photos.check_objects()
        status = cluster.wait_for_status(lambda status: status["erasure"]["missing_fragment_count"],
                                         "the status counts the missing fragments")
        assert status["health"] != "ok"
        fourth = next(node_id for node_id in holders if node_id not in triple)
        cluster.run("ok-to-stop", f"node:{fourth}", expected_code=EXIT_CONDITION_FAILED)
        inject_faults(cluster, "restart", triple)
        cluster.wait_until_healthy()

    members = get_member_nodes(groups[cluster.run_json("locate", "photos/s3-1")["group"]])
    dead_nodes = [node_id for node_id in holders if node_id not in members][:4]
    inject_faults(cluster, "kill", dead_nodes)
    cluster.run("get", "photos/s3-1", "-", *SHORT_TIMEOUT, expected_code=EXIT_UNAVAILABLE)
    cluster.run("stat", "photos/s3-1")
    inject_faults(cluster, "restart", dead_nodes)
    cluster.wait_until_healthy()
    photos.check_objects()


def test_every_byte_survives_three_dead_holders_after_a_split(start_cluster):
    cluster, photos = start_coded_cluster(start_cluster, {"split_delay_ms": 0}, groups=1)
    cluster.run("split", "--wait", "--timeout", TIMEOUT_S)
    photos.put_object("later", MIB - 1)
    wait_for_coded_bytes(cluster, photos.count_large_bytes())
    groups = describe_groups(cluster)
    assert len(groups) == 2
    # The first triple has the lowest indexes, so it holds data fragments.
    dead_nodes = list_survivable_triples(groups)[0]
    inject_faults(cluster, "kill", dead_nodes)
    cluster.wait_until_down(*dead_nodes)
    photos.check_objects()


def test_check_chunks_names_the_objects_that_four_wiped_holders_have_lost(start_cluster):
    cluster, photos = start_coded_cluster(start_cluster, {"client_reclaim_interval_ms": 200},
                                          groups=1)
    (group,) = describe_groups(cluster)
    wiped_nodes = [node_id for node_id in group["set"]["holder_nodes"]
                   if node_id not in get_member_nodes(group)][:4]
    assert cluster.run_json("check-chunks")["unreadable_objects"] == []
    inject_faults(cluster, "wipe_disk", wiped_nodes)
    cluster.wait_until_down(*wiped_nodes)
    cluster.wait_for_status(lambda status: status["erasure"]["endangered_group_count"],
                            "the group is endangered")
    assert "do not answer" in cluster.run("check-chunks", expected_code=EXIT_UNAVAILABLE).stderr
    cluster.run("recovery", "pause")
    inject_faults(cluster, "restart", wiped_nodes)
    cluster.wait_for_status(lambda status: all(node["up"] for node in status["nodes"]),
                            "the holders are up")
    cluster.run("check-chunks", expected_code=EXIT_UNAVAILABLE)
    cluster.run("recovery", "resume")
    status = cluster.wait_for_status(
        lambda status: status["erasure"]["undecodable_count"] == status["erasure"]["coded_count"],
        "every coded body is undecodable")
    assert "picket check-chunks" in " ".join(status["problems"])
    photos.put_object("later", MIB)
    objects = cluster.run_json("check-chunks", expected_code=EXIT_FAILED)["unreadable_objects"]
    assert {(item["path"], item["version_id"]) for item in objects} == {
        (f"photos/{key}", version_id) for (key, version_id), body in photos.bodies.items()
        if len(body) >= MIN_BODY_BYTES and key != "later"}
    for item in objects:
        cluster.run("delete", item["path"], "--version-id", item["version_id"])
        del photos.bodies[item["path"].removeprefix("photos/"), item["version_id"]]
    wait_for_coded_bytes(cluster, MIB)
    photos.check_objects()


@pytest.mark.parametrize("target, options", [("rack:1", {}),
                                             ("zone:2", {"nodes": 9, "racks": 9, "zones": 3})])
def test_every_byte_survives_a_paused_domain_across_a_split(start_cluster, target, options):
    cluster, photos = start_coded_cluster(start_cluster, {"split_delay_ms": 0}, **options)
    for splits in (False, True):
        if splits:
            cluster.run("split", "--wait", "--timeout", TIMEOUT_S)
            photos.put_object("later", MIB - 1)
            status = wait_for_coded_bytes(cluster, photos.count_large_bytes())
            assert (status["groups"]["total"], status["erasure"]["set_count"]) == (40, 4)
        cluster.run("ok-to-stop", target, "--wait", "--timeout", TIMEOUT_S)
        cluster.inject_fault("pause", target)
        photos.check_objects()
        cluster.inject_fault("resume", target)
        cluster.wait_until_healthy()


def test_every_node_is_wiped_and_repaired_in_turn_across_a_split(start_cluster):
    cluster, photos = start_coded_cluster(start_cluster, {"split_delay_ms": 0}, groups=8)
    for node_id in range(10):
        if node_id == 5:
            cluster.run("split", "--wait", "--timeout", TIMEOUT_S)
            cluster.wait_until_healthy()
        cluster.inject_fault("wipe_disk", f"node:{node_id}")
        cluster.inject_fault("restart", f"node:{node_id}")
        cluster.wait_for_status(
            lambda status: status["nodes"][node_id]["incarnation"] == 2
            and status["health"] == "ok", f"node {node_id} is repaired")
    cluster.inject_fault("kill", "rack:0")
    photos.check_objects()


def test_drained_and_lost_nodes_are_replaced(start_cluster):
    cluster, photos = start_coded_cluster(start_cluster, nodes=12, racks=6)
    holders = describe_groups(cluster)[0]["set"]["holder_nodes"]
    drained, lost = holders[:2]
    cluster.run("node", "drain", f"node:{drained}", "--wait", "--timeout", TIMEOUT_S)
    assert cluster.get_status()["nodes"][drained]["fragment_bytes"] == 0
    cluster.run("ok-to-stop", f"node:{drained}")
    inject_faults(cluster, "wipe_disk", (drained, lost))
    cluster.wait_until_down(drained, lost)

    def declare_lost():
        result = cluster.run("node", "lost", f"node:{lost}", expected_code=None)
        assert result.returncode == 0 or "has reported its copy" in result.stderr, result.stderr
        return result.returncode == 0

    wait_until(declare_lost, "the other members have reported their copies")
    wait_until(lambda: cluster.run("node", "remove", f"node:{drained}", f"node:{lost}",
                                   expected_code=None).returncode == 0, "both nodes are removed")
    cluster.wait_until_clean()
    cluster.inject_fault("kill", f"rack:{holders[2] % 6}")
    photos.check_objects()


def test_deleted_bytes_leave_all_files_although_a_holder_was_down(start_cluster):
    cluster, photos = start_coded_cluster(
        start_cluster, {"store_erase_time_ms": 10_000, "client_reclaim_interval_ms": 200}, groups=2)
    versions = [version for version in photos.bodies if version[0] in ("s3-0", "library-video")]
    # One sample from each data fragment of an object's first body.
    samples = [body[offset:offset + 32] for body in map(photos.bodies.get, versions)
               for size in [min(len(body), CHUNK_BYTES)] for offset in range(100, size, size // 6)]
    assert find_files_with(cluster, samples)
    holder = describe_groups(cluster)[0]["set"]["holder_nodes"][0]
    cluster.inject_fault("kill", f"node:{holder}")
    for key, version_id in versions:
        send_request(photos.gateway, "DELETE", f"/photos/{key}?versionId={version_id}",
                     expected_status=204)
        del photos.bodies[key, version_id]
    cluster.inject_fault("restart", f"node:{holder}")
    wait_until(lambda: not find_files_with(cluster, samples), "no file has the deleted bytes")
    photos.check_objects()


def test_released_directories_are_coded_and_the_released_client_reads_them(start_cluster,
                                                                           oldest_binary):
    cluster, expected = start_on_directories(start_cluster, "0.4.0")
    wait_until(lambda: has_new_feature_version(cluster), "the feature version rises")
    cluster.start(nodes=9, settings={"store_cache_bytes": 0})
    start_coding(cluster, "5+4")
    large_bytes = sum(item["size"] for item in expected["objects"].values()
                      if item["size"] >= MIN_BODY_BYTES)
    cluster.wait_for_status(
        lambda status: status["health"] == "ok"
        and status["erasure"]["coded_bytes"] > 0.99 * large_bytes, "the large bodies are coded")
    assert cluster.scrub()["mismatch_count"] == 0
    cluster.inject_fault("kill", "rack:0")
    data = StoredData(cluster, expected["objects"])
    for binary in (oldest_binary, PICKET):
        data.check_objects(binary, Gateway.from_cluster(cluster))


def rebuild_monitor(cluster, backup, *options):
    """No node keeps a map, so the backup's counts."""
    running_nodes = [node["id"] for node in cluster.get_status()["nodes"] if node["up"]]
    cluster.inject_fault("wipe_disk", "monitor:0")
    inject_faults(cluster, "kill", running_nodes)
    run_picket("monitor", "bootstrap", "--config", cluster.get_process("monitor", 0)["config"])
    cluster.inject_fault("restart", "monitor:0")
    inject_faults(cluster, "restart", running_nodes)
    wait_until(lambda: cluster.run("monitor", "rebuild", "--backup", backup, *options,
                                   expected_code=None).returncode == 0, "the rebuild succeeds")


def test_rebuild_from_a_backup_before_the_code_finds_every_fragment(start_cluster, tmp_path):
    cluster = start_cluster(nodes=10, racks=5, monitors=1, groups=20,
                            settings={**SETTINGS, "split_delay_ms": 0})
    photos = Photos(cluster)
    cluster.run("monitor", "backup", tmp_path / "backup")
    photos.put_objects()
    start_coding(cluster)
    cluster.run("split", "--wait", "--timeout", TIMEOUT_S)
    wait_for_coded_bytes(cluster, photos.count_large_bytes())
    rebuild_monitor(cluster, tmp_path / "backup")
    status = cluster.wait_for_status(
        lambda status: status["groups"]["clean"] == 40
        and status.get("erasure", {}).get("coded_bytes") == photos.count_large_bytes(),
        "the fragments are rediscovered")
    assert (status["erasure"]["data_count"], status["erasure"]["parity_count"]) == (6, 3)
    cluster.inject_fault("kill", "rack:3")
    for (key, version_id), body in photos.bodies.items():
        assert cluster.get(f"photos/{key}", "--version-id", version_id) == body


def test_read_copy_saves_bodies_that_were_converted_back_since(start_cluster, tmp_path):
    cluster = start_cluster(nodes=5, racks=5, monitors=1, groups=1, settings=SETTINGS)
    photos = Photos(cluster)
    for key, size in (("photo", MIB - 1), ("photo", MIB - 2), ("video", 3 * MIB)):
        photos.put_object(key, size)
    cluster.run("bucket", "create", "plain")
    cluster.put("plain/photo", make_bytes(MIB))
    start_coding(cluster, "2+2")
    wait_for_coded_bytes(cluster, photos.count_large_bytes() + MIB)
    cluster.wait_for_status(
        lambda status: count_live_bytes(status) < 2.05 * status["erasure"]["coded_bytes"],
        "the members have freed their copies")
    keeper = get_member_nodes(describe_groups(cluster)[0])[0]
    cluster.inject_fault("kill", f"node:{keeper}", graceful=True)
    cluster.run("node", "out", f"node:{keeper}")
    cluster.run("settings", "set", "erasure_code=replicas")
    cluster.wait_for_status(
        lambda status: not any(node["fragment_bytes"] or node["fragment_range_count"]
                               for node in status["nodes"] if node["up"]),
        "the holders have erased their fragments")
    listing = cluster.run_json("read-copy", cluster.get_process("node", keeper)["data_dir"], 0,
                               "--output", tmp_path / "saved")
    assert sorted((tmp_path / "saved" / item["file"]).read_bytes() for item in listing["objects"]) \
        == sorted([*photos.bodies.values(), make_bytes(MIB)])


def test_read_copy_saves_coded_bodies_that_the_group_has_lost(start_cluster, tmp_path):
    cluster = start_cluster(nodes=8, racks=8, monitors=1, groups=1,
                            settings={**SETTINGS, "store_erase_time_ms": 10_000})
    photos = Photos(cluster)
    cluster.run("monitor", "backup", tmp_path / "backup")
    keeper, lost, survivor = get_member_nodes(describe_groups(cluster)[0])
    directories = {node_id: Path(cluster.get_process("node", node_id)["data_dir"])
                   for node_id in (keeper, survivor)}
    photos.put_object("first", MIB)
    start_coding(cluster, "2+4")
    wait_for_coded_bytes(cluster, MIB)
    cluster.inject_fault("kill", f"node:{survivor}", graceful=True)
    subprocess.run(["cp", "--archive", "--sparse=always", directories[survivor], tmp_path / "old"],
                   check=True)
    cluster.inject_fault("restart", f"node:{survivor}")
    photos.put_object("photo", MIB - 7)
    photos.put_object("video", 5 * MIB)
    wait_for_coded_bytes(cluster, photos.count_large_bytes())

    inject_faults(cluster, "kill", (keeper, survivor), power_loss=True)
    cluster.inject_fault("wipe_disk", f"node:{lost}")
    shutil.rmtree(directories[survivor])
    (tmp_path / "old").rename(directories[survivor])
    inject_faults(cluster, "restart", (survivor, lost))
    wait_until(lambda: cluster.run("accept-loss", 0, "--confirm-data-loss",
                                   expected_code=None).returncode == 0, "the loss is accepted")
    cluster.run("node", "out", f"node:{keeper}")

    def wait_for_kept_fragments():
        cluster.wait_for_status(
            lambda status: status["groups"]["clean"] == 1
            and "keep fragments" in " ".join(status["problems"]), "a list has omitted the bodies")

    wait_for_kept_fragments()
    rebuild_monitor(cluster, tmp_path / "backup", "--force", "--timeout", 7)
    cluster.run("node", "out", f"node:{keeper}")
    wait_for_kept_fragments()
    listing = cluster.run_json("read-copy", directories[keeper], 0, "--output", tmp_path / "saved")
    assert {(item["key"], item["version_id"]): (tmp_path / "saved" / item["file"]).read_bytes()
            for item in listing["objects"]} == photos.bodies

    cluster.run("node", "lost", f"node:{keeper}")
    discard = ("discard-copies", "--all", "--confirm-data-loss")
    assert f"replaced disks of nodes {lost} " in cluster.run(
        *discard, expected_code=EXIT_CONDITION_FAILED).stderr
    cluster.run(*discard, "--replaced-disks-are-lost")
    cluster.wait_for_status(
        lambda status: "keep fragments" not in " ".join(status["problems"]) and sum(
            node["fragment_bytes"] for node in status["nodes"] if node["up"]) < 3.1 * MIB,
        "the kept fragments are erased")


def test_discard_of_an_older_copy_keeps_the_fragments_of_a_newer_one(start_cluster, tmp_path):
    cluster = start_cluster(nodes=8, racks=8, monitors=1, groups=1, settings=SETTINGS)
    photos = Photos(cluster)
    members = newest, older, oldest = get_member_nodes(describe_groups(cluster)[0])
    directories = {node_id: Path(cluster.get_process("node", node_id)["data_dir"])
                   for node_id in members}
    start_coding(cluster, "2+4")
    for node_id in (oldest, older, newest):
        photos.put_object(f"photo{node_id}", MIB)
        wait_for_coded_bytes(cluster, photos.count_large_bytes())
        if node_id != newest:
            cluster.scrub()
            cluster.inject_fault("kill", f"node:{node_id}", graceful=True)
            subprocess.run(["cp", "--archive", "--sparse=always", directories[node_id],
                            tmp_path / f"old{node_id}"], check=True)
            cluster.inject_fault("restart", f"node:{node_id}")
    cluster.scrub()

    inject_faults(cluster, "kill", members)
    for node_id in (older, oldest):
        shutil.rmtree(directories[node_id])
        (tmp_path / f"old{node_id}").rename(directories[node_id])
    cluster.inject_fault("restart", f"node:{oldest}")
    wait_until(lambda: cluster.run("accept-loss", 0, "--confirm-data-loss",
                                   expected_code=None).returncode == 0, "the loss is accepted")
    cluster.run("node", "out", f"node:{newest}")
    cluster.inject_fault("restart", f"node:{older}")

    def preview_discard():
        return cluster.run_json("discard-copies", "--all", "--dry-run")

    wait_until(lambda: preview_discard()["kept_copies"]
               and preview_discard()["kept_fragment_range_count"] >= 3,
               "the older copy and the fragments are kept")
    assert b"a newer copy may name them" in cluster.run(
        "discard-copies", "--all", "--confirm-data-loss").stdout
    assert preview_discard()["kept_fragment_range_count"] > 0
    listing = cluster.run_json("read-copy", directories[newest], 0, "--output", tmp_path / "saved")
    assert {(item["key"], item["version_id"]): (tmp_path / "saved" / item["file"]).read_bytes()
            for item in listing["objects"]} == photos.bodies

    cluster.run("node", "lost", f"node:{newest}")
    cluster.run("discard-copies", "--all", "--confirm-data-loss")
