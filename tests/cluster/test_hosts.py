"""Servers on hosts with IPv6 only, or with a log that nobody reads."""

import fcntl
import os
import subprocess

import pytest

from harness import EXIT_FAILED, PICKET, TIMEOUT_S, run_picket
from test_deploy import deploy


def test_host_names_with_only_ipv6_or_only_ipv4_addresses(network_namespace, tmp_path):
    addresses = {"host0": "fd00::1", "host1": "fd00::2", "host2": "192.0.2.3"}
    inventory = ("roles = ['monitor', 'node']\ndata_dirs = ['node']\nmonitor_data_dir = 'monitor'\n"
                 "[settings]\ngroup_count = 8\n")
    for rack, (name, address) in enumerate(addresses.items()):
        subprocess.run(["ip", "address", "add", address, "dev", "lo"], check=True)
        inventory += f"[[hosts]]\nnames = '{name}'\nrack = {rack}\nbase_port = {7400 + 10 * rack}\n"
    deploy(tmp_path, inventory)
    hosts_file = tmp_path / "hosts"
    hosts_file.write_text("".join(f"{address} {name}\n" for name, address in addresses.items()))
    command = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"',
               hosts_file, PICKET]
    servers = []
    try:
        for name in addresses:
            for role, config_name in (("monitor", "monitor.toml"), ("node", "node-0.toml")):
                config = tmp_path / "output/hosts" / name / config_name
                if role == "monitor":
                    run_picket("monitor", "bootstrap", "--config", config)
                servers.append(subprocess.Popen([*command, role, "--config", config,
                                                 "--set", f"disk_marker_file={config}.marker"]))
        subprocess.run([*command, "status", "--wait", "clean", "--timeout", str(TIMEOUT_S),
                        "--config", tmp_path / "output/admin/client.toml"], check=True)
    finally:
        for server in servers:
            server.kill()
            server.wait()


@pytest.mark.parametrize("cause, expected_code", [("disk", EXIT_FAILED), ("signal", 0)])
def test_node_exits_although_its_log_is_blocked(start_cluster, cause, expected_code):
    cluster = start_cluster(nodes=3, gateways=0, groups=8)
    cluster.inject_fault("kill", "node:0", graceful=True)
    cluster.wait_until_down(0)
    command = [PICKET, "node", "--config", cluster.get_process("node", 0)["config"]]
    reader, writer = os.pipe()
    os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
    with open(reader), open(writer, "w"), subprocess.Popen(command, stderr=writer) as node:
        try:
            cluster.wait_until_clean()
            if cause == "disk":
                cluster.inject_fault("fail_disk", "node:0")
                cluster.start_load()
            else:
                node.terminate()
            assert node.wait(TIMEOUT_S) == expected_code
        finally:
            node.kill()
