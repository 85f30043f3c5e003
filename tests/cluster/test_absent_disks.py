"""While a disk is absent, no command erases what it may need, or calls its bodies lost."""

import shutil

import pytest

from harness import EXIT_CONDITION_FAILED, EXIT_FAILED, EXIT_UNAVAILABLE, wait_until
from test_body_dirs import SETTINGS, check_photos, get_directory, put_photos, stop_node
from test_losses import get_member_nodes, repeat_until_accepted
from test_returning_directories import (PHOTO_BYTES, code_photos, copy_sparsely,
                                        list_outside_holders, restart_nodes, wait_until_coded)

pytestmark = pytest.mark.fault


def test_read_copy_saves_coded_bodies_after_a_discard_without_its_node(start_cluster, tmp_path):
    cluster = start_cluster(nodes=8, racks=8, monitors=1, groups=1, gateways=0, settings=SETTINGS)
    members = absent, wiped, old = get_member_nodes(cluster)
    photos = put_photos(cluster, "old", count=1, size=PHOTO_BYTES)
    cluster.run("settings", "set", "erasure_code=2+4", "erasure_min_age_ms=0")
    wait_until_coded(cluster, photos)
    stop_node(cluster, old, graceful=True)
    copy_sparsely(get_directory(cluster, old, "data_dir"), tmp_path / "old")
    restart_nodes(cluster, [old])
    photos |= put_photos(cluster, "lost", count=4, size=PHOTO_BYTES)
    wait_until_coded(cluster, photos)
    cluster.scrub()
    for node_id in members:
        cluster.inject_fault("kill", f"node:{node_id}", power_loss=True)
    cluster.inject_fault("wipe_disk", f"node:{wiped}")
    shutil.rmtree(get_directory(cluster, old, "data_dir"))
    (tmp_path / "old").rename(get_directory(cluster, old, "data_dir"))
    for node_id in (old, wiped):
        cluster.inject_fault("restart", f"node:{node_id}")
    repeat_until_accepted(cluster, "accept-loss", 0, "--confirm-data-loss")
    cluster.run("node", "out", f"node:{absent}")
    wait_until(lambda: cluster.run_json("discard-copies", "--all", "--dry-run")[
        "kept_fragment_range_count"] >= 3, "three holders keep the fragments")

    assert f"nodes {absent} may have other copies" in cluster.run(
        "discard-copies", "--all", "--confirm-data-loss",
        expected_code=EXIT_CONDITION_FAILED).stderr
    listing = cluster.run_json("read-copy", get_directory(cluster, absent, "data_dir"), 0,
                               "--output", tmp_path / "saved")
    assert {f"photos/{item['key']}": (tmp_path / "saved" / item["file"]).read_bytes()
            for item in listing["objects"]} == photos


def test_check_chunks_lists_no_body_while_a_node_with_full_copies_is_down(start_cluster):
    cluster = start_cluster(nodes=9, racks=9, monitors=1, groups=1, gateways=0, body_dirs=True,
                            settings=SETTINGS)
    photos = put_photos(cluster, "", count=4, size=PHOTO_BYTES)
    cluster.scrub()
    stray = get_member_nodes(cluster)[0]
    stop_node(cluster, stray, graceful=True)
    cluster.run("node", "out", f"node:{stray}")
    wait_until(lambda: stray not in get_member_nodes(cluster), "the node is replaced")
    code_photos(cluster, photos)
    node_ids = list_outside_holders(cluster)
    for node_id in node_ids:
        cluster.inject_fault("kill", f"node:{node_id}", graceful=True)
        cluster.inject_fault("wipe_disk", f"node:{node_id}", device="body")
    restart_nodes(cluster, node_ids)

    def is_stray_named():
        result = cluster.run("check-chunks", expected_code=None)
        assert result.returncode != EXIT_FAILED, result.stdout
        return result.returncode == EXIT_UNAVAILABLE and f"nodes {stray} may" in result.stderr

    wait_until(is_stray_named, "check-chunks names the node that is down")
    restart_nodes(cluster, [stray])
    wait_until_coded(cluster, photos)
    check_photos(cluster, photos)
