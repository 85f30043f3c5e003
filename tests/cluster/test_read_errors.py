"""Servers start while reads of their files fail."""

import ctypes
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness import PICKET, wait_until

# Such files have fewer blocks than a start may skip.
SMALL_FILES = {"store_min_segment_bytes": 131072, "store_max_segment_bytes": 131072}
BODIES = {f"photos/{index}": b"photo %d" % index for index in range(8)}


class FailingServer:
    """A server whose every pread() of the files that match `pattern` fails."""

    def __init__(self, cluster, role, server_id, pattern, *arguments, error="EIO"):
        record = cluster.get_process(role, server_id)
        self.log_path = Path(record["log"])
        self.log_offset = self.log_path.stat().st_size
        paths = [f"--trace-path={path}" for path in Path(record["data_dir"]).glob(pattern)]
        assert paths
        with open(self.log_path, "a") as log:
            self.process = subprocess.Popen(
                ["strace", "-D", "-o", os.devnull, *paths, "-e", f"inject=pread64:error={error}",
                 PICKET, role, "--config", record["config"], *arguments], stderr=log)

    def read_log(self):
        return self.log_path.read_bytes()[self.log_offset:].decode()

    def wait_for_log(self, text):
        wait_until(lambda: text in self.read_log() or self.process.poll() is not None, text)
        assert self.process.poll() is None, self.read_log()

    def read_status_field(self, name: str, base: int = 10) -> int:
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        return int(status.split(f"{name}:")[1].split()[0], base)

    def end_read_errors(self):
        """A call that strace has begun to replace would fail with ENOSYS once strace is gone. So
        the traced thread first takes a SIGSTOP, which it does only between two calls."""
        pid, tracer_pid = self.process.pid, self.read_status_field("TracerPid")
        assert tracer_pid != 0
        assert ctypes.CDLL(None).tgkill(pid, pid, signal.SIGSTOP) == 0
        wait_until(lambda: self.read_status_field("SigPnd", 16) & (1 << (signal.SIGSTOP - 1)) == 0,
                   "the server stops")
        os.kill(tracer_pid, signal.SIGKILL)
        wait_until(lambda: self.read_status_field("TracerPid") == 0, "strace is detached")
        os.kill(pid, signal.SIGCONT)


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(nodes=3, gateways=0, groups=8, settings=SMALL_FILES)
    cluster.run("bucket", "create", "photos")
    for path, body in BODIES.items():
        cluster.put(path, body)
    cluster.wait_until_healthy()
    return cluster


@pytest.fixture
def start_failing_server(cluster):
    servers = []

    def start_server(*arguments):
        servers.append(FailingServer(cluster, *arguments))
        servers[-1].wait_for_log("listening on")
        return servers[-1]

    yield start_server
    for server in servers:
        server.process.kill()
        server.process.wait()


def kill_servers(cluster, role):
    for server_id in range(3):
        cluster.inject_fault("kill", f"{role}:{server_id}")


def check_objects(cluster):
    wait_until(lambda: cluster.run("list", "photos", expected_code=None).returncode == 0,
               "every group serves")
    cluster.wait_until_clean()
    assert {path: cluster.get(path) for path in BODIES} == BODIES


ROLES = pytest.mark.parametrize("role, pattern", [("node", "segment-*"),
                                                  ("monitor", "raft-checkpoint")])


@ROLES
def test_read_outage_of_every_copy_loses_nothing(cluster, start_failing_server, role, pattern):
    kill_servers(cluster, role)
    servers = [start_failing_server(role, server_id, pattern) for server_id in range(3)]
    for server in servers:
        server.wait_for_log("cannot skip the unreadable data")
    for server in servers[:2]:
        assert "taken as zeros" not in server.read_log()
        server.end_read_errors()
    servers[2].end_read_errors()
    check_objects(cluster)


@ROLES
def test_bad_blocks_are_repaired_once_the_other_copies_run(cluster, start_failing_server, role,
                                                           pattern):
    kill_servers(cluster, role)
    cluster.inject_fault("restart", f"{role}:1")
    server = start_failing_server(role, 0, pattern)
    server.wait_for_log("cannot skip the unreadable data")
    server.process.terminate()
    assert server.process.wait() == 0
    start_time = time.monotonic()
    # The other two logs may differ.
    server = start_failing_server(role, 0, pattern, "--set", "store_read_error_timeout_ms=0")
    cluster.inject_fault("restart", f"{role}:2")
    server.wait_for_log("taken as zeros")
    assert time.monotonic() - start_time >= 10, "the errors might have been a short outage"
    server.end_read_errors()
    check_objects(cluster)
    cluster.wait_until_healthy()
    cluster.inject_fault("kill", f"{role}:1")
    cluster.run("bucket", "create", "videos")
    assert {path: cluster.get(path) for path in BODIES} == BODIES


def test_bad_blocks_are_repaired_with_default_settings(cluster, start_failing_server):
    cluster.inject_fault("kill", "node:0")
    server = start_failing_server("node", 0, "segment-*")
    server.wait_for_log("taken as zeros")
    server.end_read_errors()
    check_objects(cluster)


@pytest.mark.parametrize("timeout_ms", [0, 600_000])
def test_unreadable_index_is_rebuilt_only_after_the_timeout(cluster, start_failing_server,
                                                            timeout_ms):
    for _ in range(3):  # The new index must not reuse the table's name at once.
        cluster.inject_fault("restart", "node:0", graceful=True)
        cluster.wait_until_clean()
    stopped_peers = (1, 2) if timeout_ms == 0 else ()
    for node in (0, *stopped_peers):
        cluster.inject_fault("kill", f"node:{node}")
    directory = Path(cluster.get_process("node", 0)["data_dir"])
    table = max(directory.glob("index/*.sst"))
    server = start_failing_server("node", 0, f"index/{table.name}",
                                  "--set", f"store_read_error_timeout_ms={timeout_ms}")
    server.wait_for_log("cannot skip the unreadable data")
    assert not (directory / "index.damaged").exists()
    for node in stopped_peers:
        cluster.inject_fault("restart", f"node:{node}")
    server.wait_for_log("the other copies are intact")
    if timeout_ms == 0:
        server.wait_for_log("moving the damaged index")
    server.end_read_errors()
    check_objects(cluster)
    assert (directory / "index.damaged" / table.name).exists() == (timeout_ms == 0)


@ROLES
def test_operator_skips_blocks_as_damage(cluster, start_failing_server, role, pattern):
    cluster.inject_fault("restart", "node:0", graceful=True)  # Its index then has the groups.
    cluster.wait_until_clean()
    kill_servers(cluster, role)
    server = start_failing_server(role, 0, pattern, "--set", "skip_unreadable_data=true")
    server.wait_for_log("marked as rolled back" if role == "node" else "RAFT_TRUST_ROLLED_BACK")


@ROLES
def test_error_other_than_eio_fails_the_start(cluster, role, pattern):
    cluster.inject_fault("kill", f"{role}:0")
    server = FailingServer(cluster, role, 0, pattern, "--set", "skip_unreadable_data=true",
                           error="ENOMEM")
    try:
        wait_until(lambda: server.process.poll() or "listening on" in server.read_log(),
                   "the start ends")
    finally:
        server.process.kill()
        server.process.wait()
    assert "Cannot allocate memory" in server.read_log()
    assert "taken as zeros" not in server.read_log()


def test_operator_skip_keeps_an_unreadable_index(cluster, start_failing_server):
    cluster.inject_fault("kill", "node:0", graceful=True)
    server = start_failing_server("node", 0, "index/*.sst", "--set", "skip_unreadable_data=true")
    server.end_read_errors()
    server.wait_for_log("boots as incarnation")
    assert "moving the damaged index" not in server.read_log()


def test_waiting_node_needs_a_map_newer_than_the_replies(cluster, start_failing_server):
    cluster.inject_fault("kill", "node:0", graceful=True)
    server = start_failing_server("node", 0, "index/*.sst")
    server.wait_for_log("the other copies are intact")
    kill_servers(cluster, "monitor")
    wait_until(lambda: "no current map" in server.read_log().split("copies are intact")[-1],
               "the node refuses to skip data")


def accept_loss(cluster):
    wait_until(lambda: cluster.run("accept-loss", "--all", "--confirm-data-loss",
                                   expected_code=None).returncode == 0
               and cluster.run("list", "photos", expected_code=None).returncode == 0,
               "every group continues from one copy")


def kill_after_state_write(cluster, node_id):
    cluster.wait_for_state_write(node_id)
    cluster.inject_fault("kill", f"node:{node_id}")


@pytest.mark.parametrize("pattern", ["segment-*", "index/*.sst"])
def test_survivor_of_a_loss_repairs_itself(cluster, start_failing_server, pattern):
    cluster.inject_fault("restart", "node:0", graceful=True)
    cluster.wait_until_clean()
    for node_id in (1, 2):
        cluster.inject_fault("kill", f"node:{node_id}")
    for node_id in (1, 2):
        cluster.inject_fault("wipe_disk", f"node:{node_id}")
        cluster.inject_fault("restart", f"node:{node_id}")
    accept_loss(cluster)
    check_objects(cluster)
    kill_after_state_write(cluster, 0)
    server = start_failing_server("node", 0, pattern, "--set", "store_read_error_timeout_ms=0")
    server.wait_for_log("taken as zeros" if pattern == "segment-*" else "moving the damaged index")
    server.end_read_errors()
    check_objects(cluster)


def test_node_that_has_run_with_a_kept_copy_skips_no_block(cluster, start_failing_server):
    cluster.inject_fault("kill", "node:1")
    cluster.put("photos/lost", b"lost")
    for node_id in (0, 2):
        cluster.inject_fault("kill", f"node:{node_id}")
    cluster.inject_fault("wipe_disk", "node:2")
    for node_id in (1, 2):
        cluster.inject_fault("restart", f"node:{node_id}")
    accept_loss(cluster)
    cluster.inject_fault("restart", "node:0")
    wait_until(lambda: b"discard-copies" in cluster.run("status").stdout, "node 0 keeps its copy")
    kill_after_state_write(cluster, 0)
    start_failing_server("node", 0, "segment-*").wait_for_log("it may hold writes that group")


def test_read_copy_fails_if_damage_has_shortened_the_log(start_cluster):
    cluster = start_cluster(nodes=3, gateways=0, groups=1, settings=SMALL_FILES)
    cluster.run("bucket", "create", "photos")
    cluster.inject_fault("kill", "node:2")  # Every put then needs node 0.
    for path, body in BODIES.items():
        cluster.put(path, body)
    cluster.inject_fault("kill", "node:0")
    directory = Path(cluster.get_process("node", 0)["data_dir"])
    segment, = (path for path in directory.glob("segment-*") if b"photo 2" in path.read_bytes())
    with segment.open("r+b") as file:
        file.seek(file.read().index(b"photo 2") // 4096 * 4096)
        file.write(bytes(4096))
    for _ in range(2):
        result = cluster.run("read-copy", str(directory), "0", expected_code=5)
        assert "may lack writes after version" in result.stderr


@pytest.mark.parametrize("arguments", [(), ("--retained", "1")])
def test_read_copy_reports_a_damaged_index(cluster, arguments):
    cluster.inject_fault("kill", "node:0", graceful=True)
    directory = Path(cluster.get_process("node", 0)["data_dir"])
    for table in directory.glob("index/*.sst"):
        table.write_bytes(bytes(table.stat().st_size))
    for _ in range(2):  # The first run replaces the index.
        result = cluster.run("read-copy", str(directory), "0", *arguments, expected_code=5)
        assert "has lost its index or a part of its log" in result.stderr


def test_waiting_start_does_not_write_to_the_index(cluster, start_failing_server):
    kill_servers(cluster, "node")
    directory = Path(cluster.get_process("node", 0)["data_dir"]) / "index"
    file_names = sorted(os.listdir(directory))
    start_failing_server("node", 0, "segment-*").wait_for_log("cannot skip the unreadable data")
    assert sorted(os.listdir(directory)) == file_names
