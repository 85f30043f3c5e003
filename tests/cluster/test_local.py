"""`picket local`: its record, its processes and its targets."""

import json
import os
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import EXIT_FAILED, EXIT_NOT_FOUND, EXIT_USAGE, find_free_ports, run_picket, wait_until


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def get_pids(cluster):
    return {(process["role"], process["id"]): process["pid"]
            for process in cluster.read_record()["processes"]}


def test_record_follows_the_processes(cluster):
    pids = get_pids(cluster)
    assert all(map(is_running, pids.values()))
    assert (cluster.directory / "cluster.json").stat().st_mode & 0o077 == 0
    cluster.start()
    assert get_pids(cluster) == pids

    assert cluster.inject_fault("kill", "rack:2") == ["node-2", "node-5"]
    assert not is_running(pids["node", 2]) and not cluster.get_process("node", 2)["running"]
    os.kill(pids["node", 0], signal.SIGKILL)
    wait_until(lambda: not is_running(pids["node", 0]), "node 0 has exited")
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda node: cluster.inject_fault("restart", f"node:{node}"), [0, 2, 5]))
    new_pids = get_pids(cluster)
    assert {key for key in pids if pids[key] != new_pids[key]} == {("node", n) for n in (0, 2, 5)}
    assert all(map(is_running, new_pids.values()))

    cluster.inject_fault("pause", "node:1")
    cluster.stop()
    assert not any(map(is_running, new_pids.values()))
    cluster.stop()


def test_reused_pid_is_not_signalled(start_cluster):
    cluster = start_cluster(nodes=3, monitors=1)
    cluster.stop()
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as other_process:
        record = cluster.read_record()
        record["processes"][0]["pid"] = other_process.pid
        (cluster.directory / "cluster.json").write_text(json.dumps(record))
        cluster.inject_fault("kill", "all")
        assert other_process.poll() is None


def test_two_clusters_share_a_port_but_no_data_or_credential(start_cluster):
    options = {"nodes": 3, "monitors": 1, "gateways": 0, "base_port": find_free_ports(2)}
    first, second = start_cluster(**options), start_cluster(**options)
    first.run("bucket", "create", "photos")
    first.inject_fault("partition", "all")
    assert second.run_json("bucket", "list") == {"buckets": []}
    credential = first.directory / "config/admin.credential"
    result = second.run("status", "--set", f"credential_file={credential}",
                        expected_code=EXIT_FAILED)
    assert "credential" in result.stderr


def test_settings_reach_servers_and_clients(start_cluster):
    cluster = start_cluster(nodes=3, settings={"log_retention_entries": 64, "client_cache_bytes": 0,
                                               "tls": "on"})
    node_config = Path(cluster.get_process("node", 0)["config"])
    assert "log_retention_entries = 64" in node_config.read_text()
    assert "client_cache_bytes = 0" in cluster.config.read_text()
    assert "log_retention_entries" not in cluster.config.read_text()
    cluster.run("bucket", "create", "photos")
    cluster.put("photos/key", b"over TLS")
    assert cluster.get("photos/key") == b"over TLS"


def test_failed_start_names_its_cause_and_leaves_no_process(start_cluster):
    cluster = start_cluster(nodes=3)
    cluster.stop()
    host, port = cluster.get_process("node", 2)["address"].split(":")
    with socket.create_server((host, int(port))):
        result = run_picket("local", "up", "--dir", cluster.directory, expected_code=EXIT_FAILED)
    assert "node 2 did not start" in result.stderr and "in use" in result.stderr
    assert not any(map(is_running, get_pids(cluster).values()))
    cluster.start()


def test_setting_is_checked_against_the_stored_ones(start_cluster):
    cluster = start_cluster(nodes=3, monitors=1, gateways=0,
                            settings={"heartbeat_interval_ms": 500, "peer_timeout_ms": 2000})
    result = run_picket("local", "up", "--dir", cluster.directory, "--set", "peer_timeout_ms=900",
                        expected_code=EXIT_USAGE)
    assert "peer_timeout_ms is 900" in result.stderr
    assert all(map(is_running, get_pids(cluster).values()))
    run_picket("local", "up", "--dir", cluster.directory, "--set", "heartbeat_interval_ms=600")


def test_bad_faults_are_refused(start_cluster):
    cluster = start_cluster(nodes=3, monitors=1)
    for arguments, code, cause in [
            (("explode", "node:0"), EXIT_USAGE, "wipe_disk"),
            (("kill", "node"), EXIT_USAGE, "monitor:leader"),
            (("kill", "node:3"), EXIT_NOT_FOUND, "no node 3"),
            (("kill", "node:0", "--param", "peers=all"), EXIT_USAGE, "power_loss"),
            (("partition", "node:0", "--param", "direction=up"), EXIT_USAGE, "inbound"),
            (("slow_disk", "node:0"), EXIT_USAGE, "fsync_delay_ms")]:
        assert cause in run_picket("local", "fault", "--dir", cluster.directory, *arguments,
                                   expected_code=code).stderr
    assert all(map(is_running, get_pids(cluster).values()))
