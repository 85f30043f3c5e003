"""Accidents with disks and identities, and the commands that end a group's wait."""

import itertools
import json
import random
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from harness import (EXIT_CONDITION_FAILED, EXIT_FAILED, EXIT_NOT_FOUND, EXIT_UNAVAILABLE,
                     EXIT_USAGE, SHORT_TIMEOUT, TIMEOUT_S, find_free_ports, wait_until)

pytestmark = pytest.mark.fault

# With 26 chunks, each of two groups has one in all but 2 ** -25 of the runs.
VIDEO_BYTES = 2_500_001
CHUNK_OPTIONS = ("--set", "client_chunk_bytes=100000")


def put_objects(cluster, count):
    cluster.run("bucket", "create", "photos")
    objects = {f"photos/{index}": b"photo %d" % index for index in range(count)}
    for path, body in objects.items():
        cluster.put(path, body)
    return objects


def check_objects(cluster, objects):
    assert {path: cluster.get(path) for path in objects} == objects


def get_data_directory(cluster, node_id):
    return Path(cluster.get_process("node", node_id)["data_dir"])


def wait_for_command(cluster, prefix):
    """Returns the arguments of the `picket` command that a problem of the status names."""
    pattern = re.compile(f"`picket ({prefix}[^`]*)`")
    status = cluster.wait_for_status(lambda status: pattern.search(" ".join(status["problems"])),
                                     f"the status names `picket {prefix}`")
    return pattern.search(" ".join(status["problems"]))[1].split()


def test_status_names_the_command_that_ends_the_wait_after_a_power_loss(start_cluster):
    cluster = start_cluster(nodes=8, racks=4, monitors=5, gateways=0)
    objects = put_objects(cluster, 40)
    waiting_paths = {path for path in objects if 0 in cluster.run_json("locate", path)["members"]}
    assert 0 < len(waiting_paths) < len(objects)
    cluster.inject_fault("kill", "all", power_loss=True)
    for target in [f"monitor:{index}" for index in range(1, 5)] + [
            f"node:{index}" for index in range(1, 8)]:
        cluster.inject_fault("restart", target)

    command = wait_for_command(cluster, "node lost")
    assert command == ["node", "lost", "node:0"]
    check_objects(cluster, {path: objects[path] for path in objects.keys() - waiting_paths})
    cluster.run("get", min(waiting_paths), "-", *SHORT_TIMEOUT, expected_code=EXIT_UNAVAILABLE)
    cluster.run("node", "lost", "node:1", expected_code=EXIT_CONDITION_FAILED)
    cluster.run(*command)
    cluster.wait_until_clean()
    check_objects(cluster, objects)


def test_lost_index_and_empty_disk_do_not_outvote_the_writes_that_they_held(start_cluster):
    cluster = start_cluster(nodes=3, gateways=0)
    cluster.inject_fault("kill", "node:1", graceful=True)
    objects = put_objects(cluster, 3)
    cluster.inject_fault("wipe_disk", "node:2")
    cluster.inject_fault("kill", "node:0", graceful=True)
    shutil.rmtree(get_data_directory(cluster, 0) / "index")
    for node_id in range(3):
        cluster.inject_fault("restart", f"node:{node_id}")
    wait_for_command(cluster, "accept-loss")
    for path in objects:
        cluster.run("get", path, "-", *SHORT_TIMEOUT, expected_code=EXIT_UNAVAILABLE)


def test_accepted_loss_continues_from_the_intact_replica(start_cluster):
    cluster = start_cluster(nodes=4, racks=4, groups=1, gateways=0)
    objects = put_objects(cluster, 10)
    location = cluster.run_json("locate", "photos/0")
    primary = location["primary"]
    absent, intact = (node_id for node_id in location["members"] if node_id != primary)
    cluster.scrub()
    cluster.inject_fault("restart", f"node:{primary}", graceful=True)
    cluster.wait_until_clean()
    for node_id in (primary, absent):
        cluster.inject_fault("kill", f"node:{node_id}", power_loss=True)
    shutil.rmtree(get_data_directory(cluster, primary) / "index")
    cluster.inject_fault("restart", f"node:{primary}")

    preview = wait_until(
        lambda: cluster.run("accept-loss", "--all", "--dry-run", expected_code=None).stdout,
        "the group is lost")
    assert b"from the copy on node %d," % intact in preview
    cluster.run("accept-loss", "--all", "--confirm-data-loss")
    cluster.wait_until_clean()
    check_objects(cluster, objects)


def test_disks_that_were_unmounted_for_one_boot_are_reinstated(start_cluster):
    cluster = start_cluster(nodes=3, groups=8, gateways=0)
    cluster.inject_fault("kill", "node:2", graceful=True)
    objects = put_objects(cluster, 10)
    directories = {node_id: get_data_directory(cluster, node_id) for node_id in (0, 1)}
    for node_id, directory in directories.items():
        cluster.inject_fault("kill", f"node:{node_id}", power_loss=True)
        directory.rename(directory.with_suffix(".unmounted"))
    for node_id in range(3):
        cluster.inject_fault("restart", f"node:{node_id}")
    wait_for_command(cluster, "accept-loss")
    cluster.wait_for_status(
        lambda status: [node["incarnation"] for node in status["nodes"]] == [2, 2, 1],
        "both nodes have booted without their disks")
    for node_id, directory in directories.items():
        cluster.inject_fault("kill", f"node:{node_id}")
        shutil.rmtree(directory)
        directory.with_suffix(".unmounted").rename(directory)
        cluster.inject_fault("restart", f"node:{node_id}")
    cluster.wait_until_clean()
    check_objects(cluster, objects)


def get_member_nodes(cluster):
    return [member["node"] for member in cluster.run_json("group", 0)["record"]["members"]]


def repeat_until_accepted(cluster, *arguments):
    wait_until(lambda: cluster.run(*arguments, expected_code=None).returncode == 0,
               f"{arguments} is accepted")


def find_paths_in_group(cluster, group, path_count):
    paths = (f"videos/{index}" for index in range(100))
    return list(itertools.islice(
        (path for path in paths if cluster.run_json("locate", path)["group"] == group), path_count))


def list_unreadable_paths(cluster, *command):
    result = cluster.run(*command, "--json", expected_code=EXIT_FAILED)
    return [item["path"] for item in json.loads(result.stdout)["unreadable_objects"]]


def test_scrub_reports_an_object_whose_chunks_were_lost(start_cluster):
    cluster = start_cluster(nodes=6, racks=6, groups=2, gateways=0)
    cluster.run("bucket", "create", "videos")
    deleted_path, replaced_path, small_path = find_paths_in_group(cluster, 1, 3)
    for path in (deleted_path, replaced_path):
        cluster.put(path, bytes(VIDEO_BYTES), *CHUNK_OPTIONS)
    cluster.put(small_path, b"photo")
    assert cluster.run_json("check-chunks") == {"unreadable_objects": []}
    lost_nodes = get_member_nodes(cluster)
    assert not set(lost_nodes) & set(cluster.run_json("locate", path)["members"])
    for action in ("wipe_disk", "restart"):
        for node_id in lost_nodes:
            cluster.inject_fault(action, f"node:{node_id}")
    repeat_until_accepted(cluster, "accept-loss", 0, "--confirm-data-loss")
    cluster.wait_until_clean()
    assert "accept-loss" in cluster.run("get", path, "-", expected_code=EXIT_UNAVAILABLE).stderr
    scrub_command = ("scrub", "--wait", "--timeout", TIMEOUT_S)
    for command in (scrub_command, ("check-chunks",)):
        assert list_unreadable_paths(cluster, *command) == sorted([deleted_path, replaced_path])
    cluster.put(replaced_path, bytes(VIDEO_BYTES), *CHUNK_OPTIONS)
    assert list_unreadable_paths(cluster, *scrub_command) == [deleted_path]
    cluster.run("delete", deleted_path)
    cluster.run(*scrub_command)


def test_lost_node_returns_with_the_last_bodies(start_cluster):
    cluster = start_cluster(nodes=5, racks=5, groups=1, gateways=0)
    lost, wiped, lagging = get_member_nodes(cluster)
    cluster.inject_fault("kill", f"node:{lagging}", graceful=True)
    cluster.run("bucket", "create", "photos")
    objects = {f"photos/{index}": bytes([index]) * 300_000 for index in range(10)}
    for path, body in objects.items():
        cluster.put(path, body)
    # Replicas now copy metadata at once, but need minutes for each body.
    settings = {"recovery_mode": "fixed", "recovery_rate_bytes": 1024,
                "recovery_snapshot_cost_bytes": 0}
    cluster.run("settings", "set", *(f"{name}={value}" for name, value in settings.items()))
    cluster.inject_fault("restart", f"node:{lagging}")
    cluster.wait_for_status(lambda status: status["nodes"][lagging]["missing_body_count"] > 5,
                            "the lagging member has the metadata")
    cluster.inject_fault("kill", f"node:{lost}", power_loss=True)
    repeat_until_accepted(cluster, "node", "lost", f"node:{lost}")
    wait_until(lambda: lost not in get_member_nodes(cluster), "the lost member is replaced")
    cluster.inject_fault("wipe_disk", f"node:{wiped}")
    for name in settings:
        cluster.run("settings", "reset", name)
    cluster.inject_fault("restart", f"node:{wiped}")
    wait_until(lambda: "lacks" in cluster.run_json("group", 0)["explanation"]
               and "lost its disk" not in cluster.run_json("group", 0)["explanation"],
               "three members are up without the bodies")
    cluster.inject_fault("restart", f"node:{lost}")
    cluster.wait_until_clean()
    check_objects(cluster, objects)


def test_kept_copy_outlasts_repeated_commands_and_can_be_saved(start_cluster, tmp_path):
    cluster = start_cluster(nodes=6, racks=6, groups=1, gateways=0)
    keeper, lost, survivor = get_member_nodes(cluster)
    objects = put_objects(cluster, 2)
    cluster.wait_until_clean()
    cluster.inject_fault("kill", f"node:{survivor}", graceful=True)
    cluster.run("delete", "photos/1")
    del objects["photos/1"]
    lost_objects = {"photos/../large": b"l" * 300_000, "photos/empty": b"", "photos/last": b"last"}
    for path, body in lost_objects.items():
        cluster.put(path, body)
    for node_id in (keeper, lost):
        cluster.inject_fault("kill", f"node:{node_id}", power_loss=True)
    cluster.inject_fault("restart", f"node:{survivor}")
    repeat_until_accepted(cluster, "accept-loss", 0, "--confirm-data-loss")
    repeat_until_accepted(cluster, "node", "lost", f"node:{lost}")
    cluster.inject_fault("restart", f"node:{keeper}")
    cluster.wait_until_clean()
    wait_for_command(cluster, "discard-copies")

    members = get_member_nodes(cluster)
    for node_id in members:
        cluster.inject_fault("kill", f"node:{node_id}", power_loss=True)
    cluster.inject_fault("restart", f"node:{members[0]}")
    for _ in range(10):
        repeat_until_accepted(cluster, "node", "lost", f"node:{members[2]}")
    cluster.inject_fault("restart", f"node:{members[1]}")
    cluster.wait_until_clean()
    wait_for_command(cluster, "discard-copies")

    directory = get_data_directory(cluster, keeper)
    assert "in use" in cluster.run("read-copy", directory, 0, expected_code=EXIT_UNAVAILABLE).stderr
    cluster.inject_fault("kill", f"node:{keeper}", graceful=True)
    cluster.run("read-copy", tmp_path / "absent", 0, expected_code=EXIT_NOT_FOUND)
    cluster.run("read-copy", directory, 1, expected_code=EXIT_NOT_FOUND)
    assert b"photos/last" in cluster.run("read-copy", directory, 0).stdout
    listing = cluster.run_json("read-copy", directory, 0, "--output", tmp_path / "saved")
    assert [(item["bucket"], item["key"]) for item in listing["lost_deletes"]] == [("photos", "1")]
    saved = {f"{item['bucket']}/{item['key']}": item for item in listing["objects"]}
    assert {path: (tmp_path / "saved" / item["file"]).read_bytes()
            for path, item in saved.items()} == objects | lost_objects
    assert {path for path, item in saved.items() if item["lost"]} == lost_objects.keys()

    cluster.inject_fault("restart", f"node:{keeper}")
    cluster.run(*wait_for_command(cluster, "discard-copies"), "--confirm-data-loss")
    cluster.wait_for_status(lambda status: "kept" not in " ".join(status["problems"]),
                            "the copy is discarded")


def test_read_copy_invents_no_loss_after_the_group_returns_to_an_earlier_copy(start_cluster,
                                                                              tmp_path):
    cluster = start_cluster(nodes=3, groups=1, gateways=0)
    put_objects(cluster, 1)
    cluster.wait_until_clean()
    cluster.inject_fault("kill", "node:2", graceful=True)
    for key, keeper, survivor in (("first", 0, 2), ("second", 2, 0)):
        cluster.put(f"photos/{key}", b"body")
        cluster.inject_fault("kill", f"node:{keeper}")
        cluster.inject_fault("wipe_disk", "node:1")
        subprocess.run(["cp", "--archive", "--sparse=always", get_data_directory(cluster, keeper),
                        tmp_path / key], check=True)
        for node_id in (survivor, 1):
            cluster.inject_fault("restart", f"node:{node_id}")
        cluster.wait_for_status(lambda status: status["nodes"][survivor]["up"], "the copy is back")
        repeat_until_accepted(cluster, "accept-loss", 0, "--confirm-data-loss")
        cluster.wait_until_active()
    assert cluster.get("photos/first") == b"body"

    listings = {key: cluster.run_json("read-copy", tmp_path / key, 0)
                for key in ("first", "second")}
    assert listings["second"]["lost_deletes"] == []
    assert [item["key"] for item in listings["second"]["absent_objects"]] == ["first"]
    for key, is_lost in (("first", None), ("second", True)):
        assert {item["key"]: item["lost"] for item in listings[key]["objects"]}[key] is is_lost


def start_cluster_with_lagging_survivor(start_cluster):
    """Only nodes 0 and 1 have photos/last, and both are down."""
    cluster = start_cluster(nodes=3, groups=1, gateways=0)
    put_objects(cluster, 1)
    cluster.wait_until_clean()
    cluster.inject_fault("kill", "node:2", graceful=True)
    cluster.put("photos/last", b"last")
    for node_id in (0, 1):
        cluster.inject_fault("kill", f"node:{node_id}")
    cluster.inject_fault("restart", "node:2")
    return cluster


def read_lost_column(cluster, node_id):
    listing = cluster.run_json("read-copy", get_data_directory(cluster, node_id), 0)
    return {item["key"]: item["lost"] for item in listing["objects"]}


def test_read_copy_invents_no_loss_of_writes_that_a_down_member_supplied(start_cluster):
    cluster = start_cluster_with_lagging_survivor(start_cluster)
    wait_for_command(cluster, "accept-loss")
    repeat_until_accepted(cluster, "node", "lost", "node:0")
    cluster.inject_fault("restart", "node:1")
    cluster.wait_until_active()
    assert cluster.get("photos/last") == b"last"
    assert read_lost_column(cluster, 0)["last"] is None


def test_read_copy_denies_no_loss_after_another_copy_was_discarded(start_cluster):
    cluster = start_cluster_with_lagging_survivor(start_cluster)
    repeat_until_accepted(cluster, "accept-loss", 0, "--confirm-data-loss")
    cluster.inject_fault("restart", "node:1")
    command = wait_for_command(cluster, "discard-copies")
    assert read_lost_column(cluster, 0)["last"] is True
    cluster.run(*command, "--confirm-data-loss")
    assert read_lost_column(cluster, 0)["last"] is True


def read_copy(cluster, node_id, group, output):
    """Returns the saved bodies and the incomplete objects' entries, by key."""
    result = cluster.run("read-copy", get_data_directory(cluster, node_id), group, "--json",
                         "--output", output, expected_code=None)
    items = json.loads(result.stdout)["objects"]
    saved = {item["key"]: (output / item["file"]).read_bytes()
             for item in items if item["state"] == "saved"}
    unsaved = {item["key"]: item for item in items if item["state"] != "saved"}
    assert not any((output / item["file"]).exists() for item in unsaved.values())
    assert result.returncode == (EXIT_UNAVAILABLE if unsaved else 0), result.stderr
    return saved, unsaved


def test_read_copy_saves_several_groups_in_one_directory(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, groups=4, gateways=0)
    objects = put_objects(cluster, 20)
    cluster.scrub()
    cluster.inject_fault("kill", "node:0", graceful=True)
    for group in range(4):
        cluster.run("read-copy", get_data_directory(cluster, 0), group, "--output",
                    tmp_path / "saved")
    assert {path.read_bytes() for path in (tmp_path / "saved").iterdir()
            if path.suffix != ".attributes"} == set(objects.values())


def test_every_kept_copy_is_listed_and_one_command_saves_its_lost_writes(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, groups=8, gateways=0)
    put_objects(cluster, 20)
    cluster.scrub()
    assert cluster.run_json("discard-copies", "--all", "--dry-run")["kept_copies"] == []
    cluster.inject_fault("kill", "node:2", graceful=True)
    lost_objects = {f"lost{index}": b"lost %d" % index for index in range(6)}
    lost_objects["video"] = random.randbytes(VIDEO_BYTES)
    for key, body in lost_objects.items():
        cluster.put(f"photos/{key}", body, *CHUNK_OPTIONS)
    cluster.run("delete", "photos/0")
    groups = {cluster.run_json("locate", f"photos/{key}")["group"] for key in [*lost_objects, "0"]}
    cluster.inject_fault("kill", "node:0")
    cluster.inject_fault("wipe_disk", "node:1")
    cluster.inject_fault("restart", "node:2")
    for group in range(8):
        repeat_until_accepted(cluster, "accept-loss", group, "--confirm-data-loss")
    cluster.inject_fault("restart", "node:0")
    cluster.inject_fault("restart", "node:1")

    def list_copies(selector="--all"):
        listing = cluster.run_json("discard-copies", selector, "--dry-run")
        return {(copy["node"], copy["group"]) for copy in listing["kept_copies"]}

    expected_copies = {(0, group) for group in groups}
    wait_until(lambda: list_copies() >= expected_copies, "node 0 reports its kept copies")
    assert list_copies(min(groups)) == {(0, min(groups))}
    table = cluster.run("discard-copies", "--all", "--dry-run", "--confirm-data-loss").stdout
    assert re.search(rb"^ *0 +%d +%d +\d+-\d+$" % (min(groups), min(groups)), table, re.MULTILINE)
    assert list_copies() >= expected_copies

    cluster.inject_fault("kill", "node:0", graceful=True)
    directory = get_data_directory(cluster, 0)
    for arguments in ((), (0, "--all"), ("--all", "--retained", 1)):
        cluster.run("read-copy", directory, *arguments, expected_code=EXIT_USAGE)
    cluster.wait_for_status(lambda status: status["groups"]["active"] == 8, "every group is active")
    listing = cluster.run_json("read-copy", directory, "--all", "--output", tmp_path / "saved")
    assert {item["key"]: (tmp_path / "saved" / item["file"]).read_bytes()
            for item in listing["objects"]} == lost_objects
    assert [item["key"] for item in listing["lost_deletes"]] == ["0"]


def test_read_copy_reads_a_copy_from_before_a_split_and_from_after_it(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, groups=1, gateways=0, settings={"split_delay_ms": 0})
    objects = {path.removeprefix("photos/"): body
               for path, body in put_objects(cluster, 20).items()}
    objects["video"] = random.randbytes(VIDEO_BYTES)
    cluster.put("photos/video", objects["video"], *CHUNK_OPTIONS)
    cluster.scrub()
    cluster.inject_fault("kill", "node:0", graceful=True)
    cluster.run("split", "--force", "--wait", "--timeout", TIMEOUT_S)
    groups = {key: cluster.run_json("locate", f"photos/{key}")["group"] for key in objects}
    cluster.inject_fault("kill", "node:1", graceful=True)

    # The cluster has no quorum, so each chunk must come from the disk.
    assert read_copy(cluster, 0, 0, tmp_path / "parent") == (objects, {})
    result = cluster.run("read-copy", get_data_directory(cluster, 0), 2,
                         expected_code=EXIT_NOT_FOUND)
    assert "its keys are in the copies of groups [0]" in result.stderr
    for child in (1, 2):
        assert read_copy(cluster, 1, child, tmp_path / f"child-{child}") == (
            {key: body for key, body in objects.items() if groups[key] == child}, {})


def start_cluster_with_two_groups(start_cluster):
    """Returns it with the members of each group, such that a majority of one spares the other."""
    cluster = start_cluster(nodes=9, racks=3, groups=2, gateways=0)
    cluster.run("bucket", "create", "videos")
    locations = {}
    for index in range(20):
        location = cluster.run_json("locate", f"videos/{index}")
        locations[location["group"]] = (str(index), location["members"])
    (_, first_members), (_, second_members) = locations[0], locations[1]
    assert not set(first_members) & set(second_members)
    return cluster, locations


def lose_writes(cluster, group_members, write_objects):
    """The groups go on without these writes. The first member of each keeps them, and is down."""
    cluster.wait_until_clean()
    for _, _, survivor in group_members.values():
        cluster.inject_fault("kill", f"node:{survivor}", graceful=True)
    write_objects()
    for keeper, lost, _ in group_members.values():
        for node_id in (keeper, lost):
            cluster.inject_fault("kill", f"node:{node_id}", power_loss=True)
    for group, (_, lost, survivor) in group_members.items():
        cluster.inject_fault("restart", f"node:{survivor}")
        repeat_until_accepted(cluster, "accept-loss", group, "--confirm-data-loss")
        repeat_until_accepted(cluster, "node", "lost", f"node:{lost}")
    cluster.wait_for_status(lambda status: status["groups"]["blocked"] == 0, "the groups serve")


def test_read_copy_assembles_chunks_from_the_copy_and_the_cluster(start_cluster, tmp_path):
    cluster, locations = start_cluster_with_two_groups(start_cluster)
    videos = {key: random.Random(key).randbytes(VIDEO_BYTES) for key, _ in locations.values()}
    lose_writes(cluster, {0: locations[0][1]},
                lambda: [cluster.put(f"videos/{key}", body, *CHUNK_OPTIONS)
                         for key, body in videos.items()])
    # One manifest is lost. The other is in the cluster, which lacks some of its chunks.
    for group, expected_code in ((0, EXIT_NOT_FOUND), (1, EXIT_UNAVAILABLE)):
        cluster.run("get", f"videos/{locations[group][0]}", "-", expected_code=expected_code)
    keeper = locations[0][1][0]
    listing = cluster.run_json("read-copy", get_data_directory(cluster, keeper), 0)["objects"]
    assert [(item["lost"], item["size"]) for item in listing] == [(True, VIDEO_BYTES)] * 2
    assert read_copy(cluster, keeper, 0, tmp_path / "saved") == (videos, {})
    assert not (tmp_path / "saved/chunks").exists()


def test_read_copy_names_missing_chunks_and_takes_them_from_another_copy(start_cluster, tmp_path):
    cluster, locations = start_cluster_with_two_groups(start_cluster)
    key, video = locations[0][0], random.Random(0).randbytes(VIDEO_BYTES)
    lose_writes(cluster, {group: members for group, (_, members) in locations.items()},
                lambda: cluster.put(f"videos/{key}", video, *CHUNK_OPTIONS))

    def save_group(group):
        return read_copy(cluster, locations[group][1][0], group, tmp_path / "saved")

    saved, unsaved = save_group(0)
    assert not saved and unsaved[key]["state"] == "incomplete"
    missing = unsaved[key]["missing"]
    assert {chunk["group"] for chunk in missing} == {1}
    own_files = set((tmp_path / "saved/chunks").iterdir())
    assert save_group(1) == ({}, {})
    other_files = sorted(set((tmp_path / "saved/chunks").iterdir()) - own_files)
    assert [path.read_bytes().partition(b"\n")[2] for path in other_files] == [
        video[chunk["offset"]:][:chunk["length"]] for chunk in missing]
    assert save_group(0) == ({key: video}, {})

    (tmp_path / "saved" / unsaved[key]["file"]).unlink()
    other_files[0].write_bytes(other_files[0].read_bytes().swapcase())
    (chunk,) = save_group(0)[1][key]["missing"]
    assert chunk["offset"] == missing[0]["offset"] and "fails its checksum" in chunk["cause"]


def test_second_process_with_the_id_of_a_running_node_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, gateways=0)
    node = cluster.get_status()["nodes"][0]
    host, port = node["address"].rpartition(":")[0], find_free_ports(2)
    settings = {"data_dir": tmp_path / "clone", "host": "clone", "listen_address": f"{host}:{port}",
                "status_address": f"{host}:{port + 1}", "disk_marker_file": tmp_path / "marker"}
    clone = subprocess.run(
        [cluster.binary, "node", "--config", cluster.get_process("node", 0)["config"],
         *(f"--set={name}={value}" for name, value in settings.items())],
        capture_output=True, timeout=TIMEOUT_S)
    assert clone.returncode != 0
    assert b"node 0 is already running" in clone.stderr
    current = cluster.wait_until_healthy()["nodes"][0]
    assert (current["host"], current["boot_id"]) == (node["host"], node["boot_id"])


def test_objects_that_a_rebuild_removes_can_be_saved(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, groups=1, gateways=0)
    put_objects(cluster, 1)
    cluster.wait_until_clean()
    cluster.inject_fault("kill", "node:0", graceful=True)
    cluster.put("photos/removed", b"removed")
    scrub = cluster.run_json("scrub", "--wait", "--timeout", TIMEOUT_S,
                             expected_code=EXIT_UNAVAILABLE)
    assert (scrub["object_count"], scrub["skipped_node_count"]) == (2, 1)
    cluster.inject_fault("kill", "node:1", graceful=True)
    cluster.inject_fault("wipe_disk", "node:2")
    cluster.inject_fault("restart", "node:0")
    repeat_until_accepted(cluster, "accept-loss", 0, "--confirm-data-loss")
    cluster.inject_fault("restart", "node:2")
    wait_until(lambda: cluster.put("photos/later", b"later", *SHORT_TIMEOUT,
                                   expected_code=None).returncode == 0, "a put succeeds")
    for index in range(10):
        cluster.put(f"photos/later-{index}", b"later")
    cluster.inject_fault("restart", "node:1")
    cluster.run(*wait_for_command(cluster, "discard-copies"), "--confirm-data-loss")
    cluster.wait_until_clean()
    cluster.run("stat", "photos/removed", expected_code=EXIT_NOT_FOUND)

    cluster.inject_fault("kill", "node:1", graceful=True)
    arguments = ("read-copy", get_data_directory(cluster, 1), 0, "--retained")
    cluster.run(*arguments, 2, expected_code=EXIT_NOT_FOUND)
    (item,) = cluster.run_json(*arguments, 1, "--output", tmp_path / "saved")["objects"]
    assert item["key"] == "removed"
    assert (tmp_path / "saved" / item["file"]).read_bytes() == b"removed"
