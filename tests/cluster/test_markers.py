"""Each server has its own marker in the host's memory, whatever the path of its `data_dir`."""

import contextlib
import re
import subprocess
from pathlib import Path

import pytest

from harness import PICKET, wait_until

START_PATTERNS = {"node": r"boots as .*", "monitor": r"recovered its log.*"}
TRUSTED_PATTERN = r"replicas, [1-9]\d* verified|RAFT_TRUST_VERIFIED"


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(nodes=3, gateways=0, groups=4)
    cluster.wait_until_healthy()
    return cluster


@contextlib.contextmanager
def run_server(cluster, role, server_id, setting, wrapper_command=()):
    """Restarts a server with `setting`. Yields its log once it has started or exited."""
    cluster.inject_fault("kill", f"{role}:{server_id}")
    log_path = cluster.directory / f"logs/restarted-{role}-{server_id}.log"
    command = [*wrapper_command, PICKET, role, "--set", setting,
               "--config", cluster.get_process(role, server_id)["config"]]
    with log_path.open("w") as log, subprocess.Popen(command, stderr=log) as process:
        try:
            wait_until(lambda: process.poll() is not None
                       or re.search(START_PATTERNS[role], log_path.read_text()), "it has started")
            yield log_path.read_text()
        finally:
            process.kill()


def check_restart_is_trusted(cluster, role):
    log_path = Path(cluster.get_process(role, 0)["log"])
    offset = len(log_path.read_text())
    cluster.inject_fault("restart", f"{role}:0")
    match = wait_until(lambda: re.search(START_PATTERNS[role], log_path.read_text()[offset:]),
                       f"{role} 0 has started")
    assert re.search(TRUSTED_PATTERN, match[0])


@pytest.mark.root
@pytest.mark.parametrize("role", START_PATTERNS)
def test_container_with_the_same_data_dir_has_its_own_marker(cluster, role):
    shared_path, volume = (cluster.get_process(role, index)["data_dir"] for index in range(2))
    container_command = ["unshare", "--mount", "sh", "-c",
                         'mount --bind "$0" "$1" && shift && exec "$@"', volume, shared_path]
    cluster.inject_fault("kill", f"{role}:1")
    cluster.wait_for_status(lambda status: status["health"] != "ok", f"{role} 1 is missed")
    with run_server(cluster, role, 1, f"data_dir={shared_path}", container_command):
        cluster.wait_until_healthy()
        check_restart_is_trusted(cluster, role)


def test_second_server_with_the_same_marker_file_is_refused(cluster, tmp_path):
    setting = f"disk_marker_file={tmp_path}/marker"
    with run_server(cluster, "node", 0, setting), run_server(cluster, "node", 1, setting) as log:
        assert "each server needs its own disk_marker_file" in log
