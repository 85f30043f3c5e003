"""The health and the readiness tell the truth about each fault."""

import subprocess

import pytest

from harness import run_picket, wait_until
from test_monitoring import fetch_page

pytestmark = pytest.mark.fault


def wait_for_problem(cluster, text):
    return cluster.wait_for_status(lambda status: text in "\n".join(status["problems"]),
                                   f"the status says {text!r}")


def test_drain_and_recovery_under_load_never_show_an_error(cluster):
    load = cluster.start_load()
    samples = []

    def sample_until(is_reached, description):
        cluster.wait_for_status(lambda status: samples.append(status) or is_reached(status),
                                description)

    cluster.run("node", "drain", "node:0")
    sample_until(lambda status: status["nodes"][0]["replica_count"] == 0, "node 0 is empty")
    cluster.run("node", "in", "node:0")
    cluster.inject_fault("wipe_disk", "node:1")
    cluster.inject_fault("restart", "node:1")
    sample_until(lambda status: status["health"] == "ok", "the recovery has ended")
    assert [status["problems"] for status in samples if status["health"] == "error"] == []
    assert {status["health"] for status in samples} == {"ok", "warning"}
    assert load.finish()["error_count"] == 0


def test_status_shows_versions_a_dead_gateway_and_only_usable_space(cluster):
    version = run_picket("--version").stdout.decode().split()[-1]
    before = cluster.wait_for_status(
        lambda status: [server["version"] for role in ("monitors", "nodes", "gateways")
                        for server in status[role]] == [version] * 10, "every version is known")
    cluster.inject_fault("kill", "gateway:0")
    cluster.inject_fault("kill", "node:0")
    cluster.inject_fault("kill", "monitor:leader")
    status = wait_for_problem(cluster, "`picket gateway forget`")
    # The nodes share one file system, which counts once.
    assert status["space"]["capacity_bytes"] == before["nodes"][0]["disk"]["capacity_bytes"] > 0
    cluster.run("gateway", "forget")
    assert cluster.get_status()["gateways"] == []


def test_certificate_that_expires_tomorrow_is_a_problem(start_cluster, tmp_path):
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-days", "1",
                    "-subj", "/CN=s3.example", "-keyout", "key.pem", "-out", "certificate.pem"],
                   cwd=tmp_path, check=True, capture_output=True)
    cluster = start_cluster(nodes=3, settings={
        "gateway_tls_certificate_file": str(tmp_path / "certificate.pem"),
        "gateway_tls_key_file": str(tmp_path / "key.pem")})
    assert wait_for_problem(cluster, "expires in 23 h")["health"] == "warning"


def test_node_that_hears_nobody_is_not_ready(start_cluster):
    cluster = start_cluster(nodes=3, gateways=0)
    address = cluster.get_process("node", 0)["status_address"]
    cluster.inject_fault("pause", "all")
    cluster.inject_fault("resume", "node:0")
    wait_until(lambda: "heard nobody" in fetch_page(address, "/readyz")[1], "it is not ready")
    cluster.inject_fault("resume", "node:1")
    wait_until(lambda: fetch_page(address, "/readyz")[0] == 200, "it is ready without monitors")
    cluster.inject_fault("resume", "all")
