"""Access that was withdrawn stays withdrawn, and the monitors know every gateway."""

import contextlib
import dataclasses
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness import EXIT_NOT_FOUND, EXIT_UNAVAILABLE, PICKET, wait_until
from s3_harness import create_key, start_small_cluster

REVOCATION_BOUND_S = 3
CLONE_ADDRESS = "127.0.0.1:0"


def get_clone_field(cluster, name):
    return next((int(entry[name]) for entry in cluster.get_status()["gateways"]
                 if entry["address"] == CLONE_ADDRESS), 0)


@contextlib.contextmanager
def start_clone(cluster):
    """All clones have one host name, listen address and source address, as behind a NAT."""
    previous_token = get_clone_field(cluster, "process_token")
    command = [PICKET, "gateway", "--config", cluster.get_process("gateway", 0)["config"],
               "--set", f"listen_address={CLONE_ADDRESS}", "--set", "status_address="]
    with subprocess.Popen(command) as clone:
        try:
            wait_until(lambda: get_clone_field(cluster, "process_token") != previous_token
                       and get_clone_field(cluster, "min_map_epoch"), "the clone reports a map")
            yield clone
        finally:
            clone.kill()


def find_listening_port(pid):
    targets = set()
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            targets.add(str(descriptor.readlink()))
    listen_state = "0A"
    rows = map(str.split, Path(f"/proc/{pid}/net/tcp").read_text().splitlines())
    return next(int(row[1].partition(":")[2], 16) for row in rows
                if row[3] == listen_state and f"socket:[{row[9]}]" in targets)


def wait_for_revocation(cluster, access_key):
    """With two of three nodes paused, the command gets only as far as the groups' logs."""
    revocation = ("access-key", "revoke", access_key)
    wait_until(lambda: "admits no new request" in cluster.run(
        *revocation, expected_code=EXIT_UNAVAILABLE).stderr,
        "the gateways have confirmed the revocation")


def test_revocation_is_not_confirmed_while_a_logged_write_may_commit(start_cluster):
    cluster = start_cluster(nodes=6, monitors=1, groups=1)
    cluster.run("bucket", "create", "bucket")
    writer = create_key(cluster, "--put", "bucket")
    assert writer.send_request("PUT", "/bucket/key", b"old").status == 200
    record = cluster.run_json("group", 0)["record"]
    backups = [f"node:{member['node']}" for member in record["members"]
               if member["node"] != record["primary"]]
    for target in backups:
        cluster.inject_fault("slow_disk", target, fsync_delay_ms=40000)
    assert writer.send_request("PUT", "/bucket/key", b"late").status >= 500
    revocation = ("access-key", "revoke", writer.access_key)
    assert "earlier write" in cluster.run(*revocation, expected_code=EXIT_UNAVAILABLE).stderr
    for target in backups:
        cluster.inject_fault("restore_disk", target)
        cluster.inject_fault("restart", target)
    wait_until(lambda: cluster.run(*revocation, expected_code=None).returncode == EXIT_NOT_FOUND,
               "the revocation is confirmed")
    assert writer.send_request("PUT", "/bucket/key", b"new").status == 403


def test_local_up_restores_no_revoked_key(start_cluster):
    cluster, gateway = start_small_cluster(start_cluster)
    cluster.run("access-key", "revoke", gateway.access_key)
    cluster.start()
    time.sleep(REVOCATION_BOUND_S)
    assert gateway.send_request("GET", "/bucket").code == "InvalidAccessKeyId"


def test_revocation_waits_for_a_gateway_that_is_cut_off_with_most_nodes(start_cluster):
    cluster, gateway = start_small_cluster(start_cluster, monitors=3)
    for node in (0, 1):
        cluster.inject_fault("pause", f"node:{node}")
    cluster.inject_fault("pause", "gateway:0")
    revocation = ("access-key", "revoke", gateway.access_key)
    assert "not confirmed" in cluster.run(*revocation, expected_code=EXIT_UNAVAILABLE).stderr
    cluster.inject_fault("resume", "gateway:0")
    wait_for_revocation(cluster, gateway.access_key)
    time.sleep(REVOCATION_BOUND_S)
    assert gateway.send_request("GET", "/").status in (403, 503)


def test_revocation_waits_for_each_of_two_equal_gateways(start_cluster):
    cluster, gateway = start_small_cluster(start_cluster, monitors=3)
    with start_clone(cluster) as first_clone:
        first_clone.send_signal(signal.SIGSTOP)
        with start_clone(cluster):
            for node in (0, 1):
                cluster.inject_fault("pause", f"node:{node}")
            assert "not confirmed" in cluster.run("access-key", "revoke", gateway.access_key,
                                                  expected_code=EXIT_UNAVAILABLE).stderr
            first_clone.send_signal(signal.SIGCONT)
            wait_for_revocation(cluster, gateway.access_key)


@pytest.mark.parametrize("is_busy", [False, True])
def test_revocation_does_not_wait_for_a_gateway_process_that_has_shut_down(start_cluster, is_busy):
    cluster, gateway = start_small_cluster(start_cluster, monitors=3,
                                           gateway_shutdown_timeout_ms=100)
    with start_clone(cluster) as first_clone, contextlib.ExitStack() as stack:
        # The main thread publishes each epoch, and needs its connection for the stop report.
        epoch = get_clone_field(cluster, "min_map_epoch")
        cluster.run("bucket", "create", "other")
        wait_until(lambda: get_clone_field(cluster, "min_map_epoch") > epoch, "its epoch rises")
        if is_busy:
            clone_gateway = dataclasses.replace(
                gateway, endpoint=f"http://127.0.0.1:{find_listening_port(first_clone.pid)}")
            upload = stack.enter_context(clone_gateway.connect())
            headers = {"content-length": 4, "expect": "100-continue"}
            upload.sendall(clone_gateway.sign_header("PUT", "/bucket/key", headers))
            assert upload.recv(100).startswith(b"HTTP/1.1 100 ")
        first_clone.terminate()
        wait_until(lambda: first_clone.poll() == 0, "the clone has exited")
    with start_clone(cluster):
        for node in (0, 1):
            cluster.inject_fault("pause", f"node:{node}")
        wait_for_revocation(cluster, gateway.access_key)


def test_gateway_without_a_link_to_the_leader_follows_changes_of_keys(start_cluster):
    cluster, gateway = start_small_cluster(start_cluster, monitors=3)
    leader = cluster.get_status()["monitor_leader"]
    cluster.inject_fault("partition", f"monitor:{leader}", peers="gateway:0")
    cluster.inject_fault("restart", "gateway:0")
    key = cluster.run_json("access-key", "create", "--read", "*")
    reader = dataclasses.replace(gateway, access_key=key["access_key"],
                                 secret_key=key["secret_key"])
    wait_until(lambda: reader.send_request("GET", "/bucket").status == 200, "the new key works")
    # Without these nodes, the revocation needs the epoch in the gateway's reports.
    for node in (0, 1):
        cluster.inject_fault("pause", f"node:{node}")
    cluster.run("access-key", "revoke", reader.access_key, expected_code=None)
    wait_for_revocation(cluster, reader.access_key)
    time.sleep(REVOCATION_BOUND_S)
    assert reader.send_request("GET", "/").status in (403, 503)


def test_gateways_with_equal_names_are_known_after_a_restart(start_cluster):
    cluster = start_cluster(nodes=3, monitors=1, settings={"gateway_threads": 1})
    cluster.wait_for_status(lambda status: status["gateways"], "the gateway has called")
    # The same host name and listen address from another IP address, as on a cloned host.
    cluster.inject_fault("kill", "gateway:0")
    process = cluster.get_process("gateway", 0)
    source_address = cluster.get_process("node", 0)["status_address"].partition(":")[0]
    with subprocess.Popen([PICKET, "gateway", "--config", process["config"], "--set",
                           f"source_address={source_address}"]) as clone:
        try:
            cluster.wait_for_status(
                lambda status: sorted(entry["up"] for entry in status["gateways"]) == [False, True],
                "one of two gateways is down")
        finally:
            clone.kill()
    cluster.inject_fault("restart", "monitor:0", graceful=True)
    assert len(cluster.wait_until_active()["gateways"]) == 2
