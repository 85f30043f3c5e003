"""Nodes with a body_dir, of which either device is lost, old, swapped, full or failing."""

import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from harness import (EXIT_FAILED, EXIT_NOT_FOUND, EXIT_USAGE, PICKET, SHORT_TIMEOUT, run_picket,
                     wait_until)

pytestmark = pytest.mark.fault

# Small files keep the clusters' space small.
SETTINGS = {"store_max_segment_bytes": 8 << 20, "store_cache_bytes": 0}
PHOTO_LOAD = {"rate": 600, "objects": 60, "size": 70_000, "read_fraction": 0.88,
              "initial_write_count": 20}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=3, groups=8, gateways=0, body_dirs=True, settings=SETTINGS)


def get_directory(cluster, node_id, key="body_dir"):
    return Path(cluster.get_process("node", node_id)[key])


def put_photos(cluster, prefix, count=12, size=300_000):
    cluster.run("bucket", "create", "photos", expected_code=None)
    photos = {f"photos/{prefix}{index}": os.urandom(size) for index in range(count)}
    for path, body in photos.items():
        cluster.put(path, body)
    return photos


def check_photos(cluster, photos):
    for path, body in photos.items():
        assert cluster.get(path) == body


def holds_body(directory, body):
    return any(body[:64] in path.read_bytes() for path in directory.iterdir() if path.is_file())


def replace_directory(directory, source):
    shutil.rmtree(directory)
    shutil.copytree(source, directory)


def restart_and_repair(cluster, node_id):
    cluster.inject_fault("restart", f"node:{node_id}")
    cluster.wait_for_status(lambda status: status["nodes"][node_id]["up"], "the node is up")
    cluster.wait_until_clean()


def stop_node(cluster, node_id, **parameters):
    cluster.inject_fault("kill", f"node:{node_id}", **parameters)
    cluster.wait_until_down(node_id)


@pytest.mark.parametrize("device", ["body", "data"])
def test_each_device_is_wiped_in_turn_under_load(cluster, device):
    photos = put_photos(cluster, "")
    load = cluster.start_load(**PHOTO_LOAD)
    for node_id in range(3):
        cluster.inject_fault("wipe_disk", f"node:{node_id}", device=device)
        cluster.wait_until_down(node_id)
        restart_and_repair(cluster, node_id)
        load.wait_for_writes(10)
    load.finish()
    check_photos(cluster, photos)


@pytest.mark.parametrize("key", ["body_dir", "data_dir"])
def test_an_old_copy_of_one_directory_is_repaired_without_a_scrub(cluster, tmp_path, key):
    photos = put_photos(cluster, "old")
    shutil.copytree(get_directory(cluster, 0, key), tmp_path / "copy",
                    ignore_dangling_symlinks=True)
    photos |= put_photos(cluster, "new")
    stop_node(cluster, 0, power_loss=True)
    replace_directory(get_directory(cluster, 0, key), tmp_path / "copy")
    restart_and_repair(cluster, 0)
    assert all(holds_body(get_directory(cluster, 0), body) for body in photos.values())
    assert cluster.scrub()["mismatch_count"] == 0
    check_photos(cluster, photos)


def test_bodies_are_unavailable_while_no_disk_is_mounted_and_then_return(cluster, tmp_path):
    photos = put_photos(cluster, "")
    thumbnails = put_photos(cluster, "small", size=5000)
    cluster.wait_until_clean()
    for node_id in range(3):
        cluster.wait_for_state_write(node_id)
    cluster.stop()
    (cluster.directory / "bodies").rename(tmp_path / "unmounted")
    cluster.start()
    check_photos(cluster, thumbnails)
    assert cluster.run("get", "photos/0", "-", *SHORT_TIMEOUT,
                       expected_code=None).returncode not in (0, EXIT_NOT_FOUND)
    assert cluster.get_status()["health"] != "ok"
    cluster.stop()
    replace_directory(cluster.directory / "bodies", tmp_path / "unmounted")
    cluster.start()
    cluster.wait_until_clean()
    check_photos(cluster, photos)


@pytest.mark.parametrize("key, owner", [("body_dir", "body_dir"),
                                        ("data_dir", "the data directory")])
def test_swapped_directories_are_refused_and_lose_nothing(cluster, tmp_path, key, owner):
    photos = put_photos(cluster, "")

    def swap_directories():
        first, second = get_directory(cluster, 0, key), get_directory(cluster, 1, key)
        first.rename(tmp_path / "swapped")
        second.rename(first)
        (tmp_path / "swapped").rename(second)

    for node_id in (0, 1):
        cluster.wait_for_state_write(node_id)
        stop_node(cluster, node_id)
    swap_directories()
    result = run_picket("node", "--config", cluster.get_process("node", 0)["config"],
                        expected_code=EXIT_USAGE)
    assert f"{owner} belongs to node 1, and this is node 0" in result.stderr
    swap_directories()
    cluster.start()
    status = cluster.wait_until_clean()
    assert [node["incarnation"] for node in status["nodes"]] == [1, 1, 1]
    check_photos(cluster, photos)


@pytest.mark.parametrize("device", ["body", "data"])
def test_a_device_that_fails_by_itself_stops_only_its_node(cluster, device):
    load = cluster.start_load(**PHOTO_LOAD)
    cluster.inject_fault("fail_disk", "node:1", device=device)
    cluster.wait_until_down(1)
    load.wait_for_writes(10)
    cluster.inject_fault("restore_disk", "node:1")
    restart_and_repair(cluster, 1)
    load.finish()


@pytest.mark.parametrize("kind", ["ext4", "xfs"])
def test_deletes_free_a_full_body_device_in_place(mount_file_system, cluster, kind):
    mounted = mount_file_system(kind, 320)
    stop_node(cluster, 0)
    shutil.rmtree(get_directory(cluster, 0))
    get_directory(cluster, 0).symlink_to(mounted)
    restart_and_repair(cluster, 0)
    photos = put_photos(cluster, "", count=40, size=3 << 20)
    assert cluster.get_status()["nodes"][0]["disk"]["capacity_bytes"] <= 320 << 20
    subprocess.run(["fallocate", "-l", str(shutil.disk_usage(mounted).free - (1 << 20)),
                    mounted / "filler"], check=True)
    wait_until(lambda: cluster.put("photos/late", os.urandom(1 << 20), *SHORT_TIMEOUT,
                                   expected_code=None).returncode == EXIT_FAILED, "a put fails")
    deleted = [photos.pop(f"photos/{index}") for index in range(0, 40, 2)]
    for index in range(0, 40, 2):
        cluster.run("delete", f"photos/{index}")
    wait_until(lambda: shutil.disk_usage(mounted).free >= 19 * (3 << 20), "the space returns")
    (mounted / "filler").unlink()
    wait_until(lambda: not any(holds_body(mounted, body) for body in deleted[::5]),
               "the deleted bodies are erased")
    photos |= put_photos(cluster, "new", count=2)
    assert cluster.scrub()["mismatch_count"] == 0
    check_photos(cluster, photos)


def test_nodes_of_the_previous_release_move_to_body_dirs(start_cluster, oldest_binary, tmp_path):
    """Follows docs/hardware.md: the old data directory stays, as the body_dir."""
    cluster = start_cluster(binary=oldest_binary, nodes=3, groups=8, gateways=0,
                            settings=SETTINGS)
    photos = put_photos(cluster, "") | put_photos(cluster, "medium", size=100_000)
    cluster.binary = PICKET
    for node_id in range(3):
        stop_node(cluster, node_id, graceful=node_id != 0)
        old, new = get_directory(cluster, node_id, "data_dir"), tmp_path / f"ssd-{node_id}"
        config = Path(cluster.get_process("node", node_id)["config"])
        config.write_text(config.read_text().replace(f"{old}", f"{new}") + f'body_dir = "{old}"\n')
        refusal = run_picket("node", "--config", config, expected_code=EXIT_USAGE).stderr
        assert "move everything but the extents-* files to data_dir" in refusal
        shutil.rmtree(new)
        new.mkdir()
        subprocess.run(get_move_command(old, new), shell=True, check=True)
        restart_and_repair(cluster, node_id)
        photos |= put_photos(cluster, f"after-{node_id}-", count=3)
    status = cluster.get_status()
    assert [node["incarnation"] for node in status["nodes"]] == [1, 1, 1]
    assert not any("more bodies are missing" in log.read_text()
                   for log in cluster.directory.glob("logs/node-*.log"))
    assert cluster.scrub()["mismatch_count"] == 0
    check_photos(cluster, photos)


def test_local_up_moves_the_extents_of_an_existing_cluster(start_cluster):
    cluster = start_cluster(nodes=3, groups=8, gateways=0, settings=SETTINGS)
    photos = put_photos(cluster, "")
    result = run_picket("local", "fault", "--dir", cluster.directory, "wipe_disk", "node:0",
                        "--param", "device=body", expected_code=EXIT_USAGE)
    assert "--body-dirs" in result.stderr
    cluster.start(body_dirs=True)
    assert holds_body(get_directory(cluster, 0), photos["photos/0"])
    check_photos(cluster, photos)


def get_refusal(config):
    """Returns the error of a node that must not start."""
    return run_picket("node", "--config", config, expected_code=EXIT_USAGE).stderr


def get_move_command(old, new):
    manual = (Path(__file__).parents[2] / "docs/hardware.md").read_text()
    command = re.search(r"cd /srv/hdd0/picket .*?\n\n", manual, re.DOTALL)[0]
    return command.replace("/srv/hdd0/picket", str(old)).replace("/srv/ssd/picket-0", str(new))


def test_an_interrupted_move_is_refused_and_can_be_repeated(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, groups=8, gateways=0, settings=SETTINGS)
    photos = put_photos(cluster, "")
    stop_node(cluster, 0, graceful=True)
    old, new = get_directory(cluster, 0, "data_dir"), tmp_path / "ssd"
    new.mkdir()
    config = Path(cluster.get_process("node", 0)["config"])
    old_config = shutil.copy(config, config.with_name("old.toml"))
    config.write_text(config.read_text().replace(f"{old}", f"{new}") + f'body_dir = "{old}"\n')
    command = get_move_command(old, new)
    # SIGXFSZ ends the copy within its first large file.
    assert subprocess.run(["bash", "-c", "ulimit -c 0 -f 64; " + command], check=False).returncode
    assert "data_dir holds body-state" in get_refusal(old_config)
    # The removal is interrupted too, and leaves only the index.
    subprocess.run(command.replace("rm -r $files", "rm segment-* store-*"), shell=True, check=True)
    assert "body_dir holds index/" in get_refusal(config)
    subprocess.run(command, shell=True, check=True)
    (old / "body-state").unlink()
    assert "data_dir holds only extents-* files" in get_refusal(old_config)
    (old / "body-state").touch()
    restart_and_repair(cluster, 0)
    log = (cluster.directory / "logs/node-0.log").read_text()
    assert "the index is lost" not in log and "more bodies are missing" not in log
    assert cluster.get_status()["nodes"][0]["incarnation"] == 1
    check_photos(cluster, photos)


def test_the_first_start_after_a_move_refuses_foreign_extents(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, groups=8, gateways=0, settings=SETTINGS)
    put_photos(cluster, "")
    for node_id in (0, 1):
        stop_node(cluster, node_id, graceful=True)
        (tmp_path / f"hdd{node_id}").mkdir()
        for path in get_directory(cluster, node_id, "data_dir").glob("extents-*"):
            shutil.move(path, tmp_path / f"hdd{node_id}")
    config = Path(cluster.get_process("node", 0)["config"])
    config.write_text(config.read_text() + f'body_dir = "{tmp_path}/hdd1"\n')
    assert "data_dir knows none of its files" in get_refusal(config)
    assert not (tmp_path / "hdd1/body-state").exists()
    config.write_text(config.read_text().replace("/hdd1", "/hdd0"))
    cluster.inject_fault("restart", "node:0")
    cluster.wait_for_status(lambda status: status["nodes"][0]["up"], "the node is up")


def test_read_copy_names_its_option_for_the_body_dir(cluster):
    put_photos(cluster, "", count=1)
    group = cluster.run_json("locate", "photos/0")["group"]
    stop_node(cluster, 0, graceful=True)
    arguments = ("read-copy", get_directory(cluster, 0, "data_dir"), group)
    assert "--body-dir is not set" in cluster.run(*arguments, expected_code=EXIT_USAGE).stderr
    assert b"photos/0" in cluster.run(*arguments, "--body-dir", get_directory(cluster, 0)).stdout
