"""A reboot after an orderly stop causes no wait for a third member (S14, S16)."""

import os
import signal

from harness import wait_until


def test_groups_serve_after_all_servers_stop_at_once_and_one_node_stays_away(start_cluster):
    cluster = start_cluster(nodes=3, groups=4, gateways=0)
    cluster.run("bucket", "create", "photos")
    cluster.put("photos/key", b"body")
    cluster.wait_until_healthy()
    for process in cluster.read_record()["processes"]:
        os.kill(process["pid"], signal.SIGTERM)
    wait_until(lambda: not any(map(is_running, cluster.read_record()["processes"])),
               "every server has exited")
    for target in ("monitor:0", "monitor:1", "monitor:2", "node:0", "node:1"):
        cluster.inject_fault("restart", target, power_loss=True)
    cluster.wait_until_active()
    assert cluster.get("photos/key") == b"body"


def test_groups_serve_after_the_monitors_stop_first_and_one_node_stays_away(start_cluster):
    cluster = start_cluster(nodes=3, groups=4, gateways=0)
    cluster.run("bucket", "create", "photos")
    cluster.put("photos/key", b"body")
    cluster.wait_until_healthy()
    for target in ("monitor:0", "monitor:1", "monitor:2", "node:0", "node:1", "node:2"):
        cluster.inject_fault("kill", target, graceful=True)
    for target in ("monitor:0", "monitor:1", "monitor:2", "node:0", "node:1"):
        cluster.inject_fault("restart", target, power_loss=True)
    cluster.wait_until_active()
    assert cluster.get("photos/key") == b"body"


def is_running(process):
    """The link is gone once the process has exited, also while it is a zombie."""
    return os.path.exists(f"/proc/{process['pid']}/exe")


def test_monitor_votes_after_an_orderly_reboot_while_another_is_down(start_cluster):
    cluster = start_cluster(nodes=3, groups=4, gateways=0)
    cluster.wait_until_healthy()
    cluster.inject_fault("kill", "monitor:2")
    cluster.run("bucket", "create", "photos")
    cluster.inject_fault("kill", "monitor:1", graceful=True)
    cluster.inject_fault("restart", "monitor:1", power_loss=True)
    cluster.run("bucket", "create", "videos")
