"""Local splits on real indexes, through crashes and with disks from before the split."""

import shutil
from pathlib import Path

import pytest

pytestmark = pytest.mark.fault


def wait_for_groups(cluster, count):
    cluster.wait_for_status(
        lambda status: status["groups"]["active"] == status["groups"]["total"] == count,
        f"{count} groups are active")


def test_power_losses_during_splits_lose_nothing(start_cluster):
    cluster = start_cluster(nodes=3, groups=1, gateways=0, settings={"split_delay_ms": 0})
    load = cluster.start_load(objects=5000, size=100, read_fraction=0.6, delete_fraction=0.05)
    for count, target in [(2, "node:0"), (3, "all"), (4, "node:1")]:
        cluster.run("split", "--groups", count, "--force")
        cluster.inject_fault("kill", target, power_loss=True)
        cluster.inject_fault("restart", target)
        wait_for_groups(cluster, count)
        cluster.wait_until_clean()
        load.wait_for_writes()
    load.finish()


def test_disk_from_two_doublings_ago_serves_every_object(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, groups=2, gateways=0, settings={"split_delay_ms": 0})
    load = cluster.start_load(objects=2000, size=100, read_fraction=0.6, delete_fraction=0.05)
    directory = Path(cluster.get_process("node", 2)["data_dir"])
    cluster.inject_fault("kill", "node:2")
    shutil.copytree(directory, tmp_path / "image")
    cluster.inject_fault("restart", "node:2")
    cluster.run("split", "--groups", 8)
    wait_for_groups(cluster, 8)
    load.wait_for_writes()

    cluster.inject_fault("kill", "node:2")
    cluster.wait_until_down(2)
    shutil.rmtree(directory)
    shutil.move(tmp_path / "image", directory)
    cluster.inject_fault("restart", "node:2")
    cluster.wait_until_clean()
    load.finish()
