"""Planned changes under load: a rolling restart, and growth from 6 to 12 nodes and back.

As a program, it runs both and prints the slowest request of each:

    PYTHONPATH=tests python3 tests/cluster/planned_changes.py [--upgrade-to OTHER_PICKET]
"""

import argparse
import tempfile
from pathlib import Path

from harness import PICKET, TIMEOUT_S, Cluster

LIMIT_MS = 250


def restart_every_server(cluster, binary=PICKET):
    for process in cluster.read_record()["processes"]:
        target = f"{process['role']}:{process['id']}"
        if process["role"] == "node":
            cluster.run("ok-to-stop", target, "--wait", "--timeout", TIMEOUT_S)
            boot_id = cluster.get_status()["nodes"][process["id"]]["boot_id"]
        cluster.inject_fault("restart", target, binary=binary, graceful=True)
        if process["role"] == "node":
            cluster.wait_for_status(
                lambda status: status["nodes"][process["id"]]["boot_id"] > boot_id,
                f"{target} has booted")
        cluster.wait_until_healthy()


def grow_and_shrink(cluster):
    cluster.start(nodes=12)
    status = cluster.wait_until_clean()
    assert all(node["replica_count"] > 0 for node in status["nodes"])
    added_nodes = [f"node:{node}" for node in range(6, 12)]
    cluster.run("node", "drain", *added_nodes, "--wait", "--timeout", TIMEOUT_S)
    for node in added_nodes:
        cluster.inject_fault("kill", node, graceful=True)
    cluster.wait_until_down(*range(6, 12))
    cluster.run("node", "remove", *added_nodes)
    for node in added_nodes:
        cluster.inject_fault("remove", node)
    assert len(cluster.wait_until_healthy()["nodes"]) == 6


def measure_change(name, change, cluster, rate):
    load = cluster.start_load(rate=rate, objects=20000)
    change(cluster)
    report = load.finish()
    slowest_ms = max(report[operation]["max_ms"] for operation in ("get", "put", "delete"))
    print(f"{name}: {report['completed_count']} requests in {report['duration_s']:.0f} s, "
          f"{report['error_count']} errors, slowest request {slowest_ms:.1f} ms")
    return report["error_count"] == 0 and slowest_ms <= LIMIT_MS


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--upgrade-to", type=Path, default=PICKET,
                        help="the picket program that the servers restart as")
    parser.add_argument("--rate", type=int, default=2052, help="requests per second")
    parser.add_argument("--groups", type=int, default=400)
    arguments = parser.parse_args()
    changes = {"rolling restart": lambda cluster: restart_every_server(cluster,
                                                                       arguments.upgrade_to),
               "6 to 12 to 6 nodes": grow_and_shrink}
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(directory)
        try:
            cluster.start(groups=arguments.groups)
            results = [measure_change(name, change, cluster, arguments.rate)
                       for name, change in changes.items()]
        finally:
            cluster.close()
    if not all(results):
        raise SystemExit(f"a request failed or took more than {LIMIT_MS} ms")


if __name__ == "__main__":
    main()
