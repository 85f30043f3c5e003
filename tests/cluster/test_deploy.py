"""`picket deploy`, and a cluster that runs from nothing but its output."""

import json
import shutil
import subprocess
import tomllib

import pytest

from harness import (EXIT_FAILED, EXIT_USAGE, IMAGE, PICKET, TIMEOUT_S, find_free_ports, run_picket)

MONITORS = '[[hosts]]\nnames = ["monitor{0..4}"]\nroles = ["monitor"]\n'


def deploy(directory, inventory, **options):
    (directory / "inventory.toml").write_text(inventory)
    return run_picket("deploy", directory / "inventory.toml", "--output", directory / "output",
                      "--json", **options)


def format_rack(rack, host_count=40):
    return f'[[hosts]]\nnames = ["rack{rack}-{{01..{host_count}}}.example"]\nrack = {rack}\n'


def get_node_ids(result):
    return {server["host"]: server["id"] for server in json.loads(result.stdout)["servers"]
            if server["role"] == "node"}


def test_later_runs_keep_ids_and_secrets(tmp_path):
    racks = [format_rack(rack) for rack in range(15)]
    first_ids = get_node_ids(deploy(tmp_path, MONITORS + "".join(racks)))
    assert sorted(first_ids.values()) == list(range(600))
    host = tmp_path / "output/hosts/rack3-07.example"
    files = {path.name: path.read_bytes() for path in host.iterdir()}
    assert sorted(files) == ["ca.pem", "node-0.toml", "node.credential", "tls.key", "tls.pem"]
    assert all((host / name).stat().st_mode & 0o077 == 0 for name in ("node.credential", "tls.key"))
    config = tomllib.loads(files["node-0.toml"].decode())
    assert (config["rack"], config["advertise_address"]) == (3, "rack3-07.example:7401")
    assert "fault_injection_file" not in config and "tls" not in config

    second_ids = get_node_ids(deploy(tmp_path, format_rack(15) + MONITORS + "".join(racks[1:])))
    assert all(first_ids.get(name, node) == node for name, node in second_ids.items())
    assert second_ids["rack15-01.example"] == 600
    assert {path.name: path.read_bytes() for path in host.iterdir()} == files
    assert not (tmp_path / "output/hosts/rack0-01.example/node-0.toml").exists()


def test_lost_secrets_are_not_replaced_silently(tmp_path):
    deploy(tmp_path, MONITORS + format_rack(0, 3))
    shutil.rmtree(tmp_path / "output/secrets")
    assert "cluster.secret" in deploy(tmp_path, MONITORS + format_rack(0, 3),
                                      expected_code=EXIT_FAILED).stderr


@pytest.mark.parametrize("inventory, cause", [
    ("", "[[hosts]]"),
    (MONITORS, "needs 1 monitor and 3 nodes"),
    (MONITORS + "[[hosts]]\nnames = ['a']", "inventory.toml:4: a host with the role node needs"),
    (MONITORS + MONITORS, "host monitor0 is listed twice"),
    ("[[hosts]]\nnames = ['../a']\nrack = 0", "must be host names"),
    ("[[hosts]]\nnames = ['a{1..999}{1..999}']\nrack = 0", "must expand to 1 to 10000"),
    ("[[hosts]]\nname = 'a'", 'inventory.toml:2: unknown key "name"; did you mean names?'),
    ("[[hosts]]\nnames = 'a'\nroles = 'osd'", "monitor, node and gateway"),
    ("[settings]\nread_mode = 1\n" + MONITORS, "inventory.toml:2: read_mode must be one of"),
])
def test_bad_inventories_are_refused(tmp_path, inventory, cause):
    assert cause in deploy(tmp_path, inventory, expected_code=EXIT_USAGE).stderr
    assert not (tmp_path / "output").exists()


def test_deployed_hosts_form_a_cluster_over_tls(tmp_path):
    inventory = (f"base_port = {find_free_ports(102)}\nroles = ['monitor', 'node']\n"
                 "data_dirs = ['node']\nmonitor_data_dir = 'monitor'\n"
                 "[settings]\ntls = 'on'\ngroup_count = 8\n")
    for rack in range(3):
        address = f"127.0.1.{rack + 1}"
        inventory += (f"[[hosts]]\nnames = 'host{rack}'\nrack = {rack}\naddress = '{address}'\n"
                      f"listen_host = '{address}'\nstatus_host = '{address}'\n")
    servers = json.loads(deploy(tmp_path, inventory).stdout)["servers"]
    for name in ("hosts", "client", "admin"):
        (tmp_path / "output" / name).rename(tmp_path / name)
    shutil.rmtree(tmp_path / "output")

    processes = []
    try:
        for server in servers:
            config = tmp_path / "hosts" / server["host"] / server["config"]
            if server["role"] == "monitor":
                run_picket("monitor", "bootstrap", "--config", config)
            processes.append(subprocess.Popen([PICKET, server["role"], "--config", config,
                                               "--set", f"disk_marker_file={config}.marker",
                                               "--set", "shutdown_timeout_ms=0"]))
        client = ("--config", tmp_path / "client/client.toml")
        run_picket("status", "--wait", "active", "--timeout", TIMEOUT_S, *client)
        run_picket("bucket", "create", "photos", *client)
        run_picket("put", "photos/fence.jpg", IMAGE, *client)
        assert run_picket("get", "photos/fence.jpg", "-", *client).stdout == IMAGE.read_bytes()
        run_picket("recovery", "pause", *client, expected_code=EXIT_FAILED)
        run_picket("recovery", "pause", "--config", tmp_path / "admin/client.toml")
        assert not list(tmp_path.glob("hosts/*/monitor/.bootstrap"))
        for process in processes:
            process.terminate()
        assert [process.wait(TIMEOUT_S) for process in processes] == [0] * len(servers)
    finally:
        for process in processes:
            process.kill()
            process.wait()
    shutil.rmtree(tmp_path)
