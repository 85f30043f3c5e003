"""A cluster of the previous release that uses a setting which this one lacks."""

import pytest

from harness import EXIT_USAGE, PICKET, run_picket

pytestmark = pytest.mark.fault

REMOVED_SETTINGS = ("long_down_delay_ms", "raft_absence_timeout_ms")


def test_cluster_with_overrides_upgrades(start_cluster, previous_binary):
    cluster = start_cluster(nodes=3, monitors=1, gateways=0, groups=4, binary=previous_binary)
    cluster.run("settings", "set", *(f"{name}=600000" for name in REMOVED_SETTINGS))
    cluster.run("bucket", "create", "photos")
    cluster.put("photos/key", b"image")
    cluster.binary = PICKET
    for target in ("monitor:0", "node:0", "node:1", "node:2"):
        cluster.inject_fault("restart", target, graceful=True)
        cluster.wait_until_clean()
    assert cluster.get("photos/key") == b"image"
    cluster.run("settings", "set", "mark_out_delay_ms=700000")
    for name in REMOVED_SETTINGS:
        cluster.run("settings", "reset", name)
        result = run_picket("monitor", "--config", cluster.get_process("monitor", 0)["config"],
                            "--set", f"{name}=0", expected_code=EXIT_USAGE)
        assert name in result.stderr
