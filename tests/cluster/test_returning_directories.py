"""A body_dir or a node that returns with the last bytes of an object supplies them."""

import re
import subprocess
from pathlib import Path

import pytest

from harness import SHORT_TIMEOUT, wait_until
from test_body_dirs import (SETTINGS, check_photos, get_directory, put_photos, restart_and_repair,
                            stop_node)

pytestmark = pytest.mark.fault

PHOTO_BYTES = 600_000


def copy_sparsely(*paths):
    subprocess.run(["cp", "--archive", "--sparse=always", *paths], check=True)


def wait_until_coded(cluster, photos):
    cluster.wait_for_status(
        lambda status: status["groups"]["clean"] == status["groups"]["total"]
        and status["erasure"]["coded_count"] == len(photos), "every photo is coded and complete")


def wait_until_readable(cluster, photos):
    for path, body in photos.items():
        wait_until(lambda: cluster.run("get", path, "-", *SHORT_TIMEOUT,
                                       expected_code=None).stdout == body, f"{path} is readable")


def code_photos(cluster, photos):
    cluster.run("settings", "set", "erasure_code=2+2", "erasure_min_age_ms=0")
    wait_until_coded(cluster, photos)


def list_outside_holders(cluster):
    """Three holders of group 0, of which as few as possible are its members."""
    group = cluster.run_json("group", 0)
    members = {member["node"] for member in group["record"]["members"]}
    return sorted(group["set"]["holder_nodes"], key=members.__contains__)[:3]


def swap_body_dirs(cluster, node_ids, other_parent):
    """Exchanges the body_dir of each stopped node with the directory `other_parent`/ID."""
    for node_id in node_ids:
        directory, other = get_directory(cluster, node_id), other_parent / str(node_id)
        other.mkdir(exist_ok=True)
        directory.rename(other_parent / "swapped")
        other.rename(directory)
        (other_parent / "swapped").rename(other)


def add_hidden_files(hidden_directory, body_directory):
    manual = (Path(__file__).parents[2] / "docs/hardware.md").read_text()
    command = re.search(r"\n +(\S.* /srv/ssd/hidden/extents-.*)", manual)[1]
    subprocess.run(command.replace("/srv/ssd/hidden", str(hidden_directory))
                   .replace("/srv/hdd0/picket", str(body_directory)).replace("&& sync", ""),
                   shell=True, check=True)


def restart_nodes(cluster, node_ids):
    cluster.wait_until_down(*node_ids)
    for node_id in node_ids:
        cluster.inject_fault("restart", f"node:{node_id}")
    cluster.wait_for_status(
        lambda status: all(status["nodes"][node_id]["up"] for node_id in node_ids),
        "the nodes are up")


@pytest.mark.parametrize("is_coded", [False, True])
def test_bodies_return_after_a_rolling_restart_without_the_disks(start_cluster, tmp_path, is_coded):
    """Photos that were put meanwhile return by the steps of docs/hardware.md."""
    cluster = start_cluster(nodes=5, racks=5, monitors=1, groups=1, gateways=0, body_dirs=True,
                            settings=SETTINGS)
    photos = put_photos(cluster, "", size=PHOTO_BYTES)
    node_ids = [member["node"] for member in cluster.run_json("group", 0)["record"]["members"]]
    if is_coded:
        code_photos(cluster, photos)
        node_ids = list_outside_holders(cluster)
    cluster.scrub()  # No start then waits for the body of an uncommitted entry.
    for node_id in node_ids:
        stop_node(cluster, node_id, graceful=True)
        swap_body_dirs(cluster, [node_id], tmp_path)
        restart_nodes(cluster, [node_id])
        cluster.wait_until_clean()
    later_photos = put_photos(cluster, "later", count=3, size=PHOTO_BYTES)
    if is_coded:
        wait_until_coded(cluster, photos | later_photos)

    cluster.scrub()
    cluster.stop()
    swap_body_dirs(cluster, node_ids, tmp_path)
    cluster.start()
    wait_until_readable(cluster, photos)
    cluster.stop()
    for node_id in node_ids:
        add_hidden_files(tmp_path / str(node_id), get_directory(cluster, node_id))
    cluster.start()
    cluster.wait_until_clean()
    check_photos(cluster, photos | later_photos)


@pytest.mark.parametrize("other_directory", ["empty", "older"])
def test_fragments_return_after_three_holders_ran_on_another_directory(start_cluster, tmp_path,
                                                                       other_directory):
    """The members' caches, or the older files, let the repair move more than M fragments."""
    cache_bytes = 64 << 20 if other_directory == "empty" else 0
    cluster = start_cluster(nodes=8, racks=8, monitors=1, groups=1, gateways=0, body_dirs=True,
                            settings={**SETTINGS, "store_cache_bytes": cache_bytes})
    photos = put_photos(cluster, "", size=PHOTO_BYTES)
    code_photos(cluster, photos)
    check_photos(cluster, photos)
    node_ids = list_outside_holders(cluster)
    if other_directory == "older":
        for node_id in node_ids:
            copy_sparsely(get_directory(cluster, node_id), tmp_path / str(node_id))
            # As after a sweep of the current directory, the token differs.
            (tmp_path / str(node_id) / "body-state").unlink()
    for node_id in node_ids:
        stop_node(cluster, node_id, graceful=True)
    swap_body_dirs(cluster, node_ids, tmp_path)
    restart_nodes(cluster, node_ids)
    cluster.wait_until_clean()
    cluster.stop()
    swap_body_dirs(cluster, node_ids, tmp_path)
    cluster.start()
    cluster.wait_until_clean()
    check_photos(cluster, photos)


def test_the_files_of_an_older_directory_replace_none_of_the_right_one(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, monitors=1, groups=1, gateways=0, body_dirs=True,
                            settings=SETTINGS)
    photos = put_photos(cluster, "old", count=3)
    cluster.scrub()
    for node_id in range(3):
        copy_sparsely(get_directory(cluster, node_id), tmp_path / str(node_id))
    photos |= put_photos(cluster, "new", count=3)
    cluster.scrub()
    cluster.stop()
    for node_id in range(3):
        add_hidden_files(tmp_path / str(node_id), get_directory(cluster, node_id))
    cluster.start()
    check_photos(cluster, photos)


def test_a_move_with_an_older_copy_of_the_files_loses_nothing(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, monitors=1, groups=4, gateways=0,
                            settings={"store_cache_bytes": 0})
    photos = put_photos(cluster, "old", count=4)
    cluster.scrub()
    files = [list(get_directory(cluster, node_id, "data_dir").glob("extents-*"))
             for node_id in range(3)]
    for node_id in range(3):
        (tmp_path / str(node_id)).mkdir()
        copy_sparsely(*files[node_id], tmp_path / str(node_id))
    photos |= put_photos(cluster, "new", count=8)
    cluster.scrub()
    for node_id in range(3):
        stop_node(cluster, node_id, graceful=True)
        for path in get_directory(cluster, node_id, "data_dir").glob("extents-*"):
            path.unlink()
        config = Path(cluster.get_process("node", node_id)["config"])
        config.write_text(config.read_text() + f'body_dir = "{tmp_path / str(node_id)}"\n')
        restart_and_repair(cluster, node_id)
    check_photos(cluster, photos)


def test_a_returning_node_supplies_the_last_full_copies(start_cluster):
    cluster = start_cluster(nodes=5, racks=5, monitors=1, groups=8, gateways=0, body_dirs=True,
                            settings={**SETTINGS, "mark_out_delay_ms": 3000})
    photos = put_photos(cluster, "", count=40, size=PHOTO_BYTES)
    cluster.scrub()
    groups = {group for group in range(8) for member in
              cluster.run_json("group", group)["record"]["members"] if member["node"] == 4}
    held_photos = {path: body for path, body in photos.items()
                   if cluster.run_json("locate", path)["group"] in groups}
    stop_node(cluster, 4, graceful=True)
    cluster.wait_for_status(
        lambda status: not status["nodes"][4]["in"] and status["groups"]["clean"] == 8,
        "node 4 is replaced")
    cluster.run("settings", "set", "mark_out_delay_ms=600000")
    code_photos(cluster, photos)
    for node_id in range(3):
        cluster.inject_fault("kill", f"node:{node_id}", graceful=True)
        cluster.inject_fault("wipe_disk", f"node:{node_id}", device="body")
    restart_nodes(cluster, range(3))
    cluster.wait_for_status(lambda status: status["erasure"]["undecodable_count"] == len(photos),
                            "every body is undecodable")
    restart_nodes(cluster, [4])
    cluster.wait_for_status(
        lambda status: status["erasure"]["undecodable_count"] == len(photos) - len(held_photos)
        and status["erasure"]["unreported_group_count"] == 0, "their fragments are repaired")
    check_photos(cluster, held_photos)
