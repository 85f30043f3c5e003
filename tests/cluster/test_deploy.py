"""`picket deploy`, and a cluster that runs from nothing but its output."""

import configparser
import json
import shutil
import socket
import subprocess
import time
import tomllib

import pytest

from harness import (EXIT_FAILED, EXIT_USAGE, IMAGE, PICKET, REPOSITORY, TIMEOUT_S,
                     find_free_ports, format_assignments, run_picket)

MONITORS = '[[hosts]]\nnames = ["monitor{0..4}"]\nroles = ["monitor"]\n'
TWELVE_DISKS = f"data_dirs = {[f'/disk{index}' for index in range(12)]}\n"


def deploy(directory, inventory, **options):
    (directory / "inventory.toml").write_text(inventory)
    return run_picket("deploy", directory / "inventory.toml", "--output", directory / "output",
                      "--json", **options)


def format_rack(rack, host_count=40):
    return f'[[hosts]]\nnames = ["rack{rack}-{{01..{host_count}}}.example"]\nrack = {rack}\n'


CLUSTER = MONITORS + format_rack(0, 3)


def read_config(directory, path):
    return tomllib.loads((directory / "output/hosts" / path).read_text())


def get_node_ids(result):
    return {server["host"]: server["id"] for server in json.loads(result.stdout)["servers"]
            if server["role"] == "node"}


def test_nodes_keep_their_ids_when_their_directories_become_body_dirs(tmp_path):
    def deploy_nodes(directories, **options):
        return deploy(tmp_path, CLUSTER + directories, **options)

    def list_nodes(result):
        return [(server["id"], server["address"])
                for server in json.loads(result.stdout)["servers"]]

    nodes = list_nodes(deploy_nodes('data_dirs = ["/hdd0", "/hdd1"]'))
    moved = 'data_dirs = ["/ssd/0", "/ssd/1"]\nbody_dirs = '
    for _ in range(2):
        assert list_nodes(deploy_nodes(moved + '["/hdd0", "/hdd1"]')) == nodes
    config = read_config(tmp_path, "rack0-01.example/node-1.toml")
    assert (config["data_dir"], config["body_dir"]) == ("/ssd/1", "/hdd1")
    for body_dirs, error in (('["/hdd0"]', "one directory for each of data_dirs"),
                             ('["/hdd0", "/hdd0"]', "its own directory"),
                             ('["/hdd0", "/ssd"]', "its own directory")):
        assert error in deploy_nodes(moved + body_dirs, expected_code=EXIT_USAGE).stderr
    assert list_nodes(deploy_nodes('data_dirs = ["/hdd0", "/hdd1"]')) == nodes
    # The former body_dir is a further node if the data_dir stays in use.
    deploy_nodes(moved + '["/hdd0", "/hdd1"]')
    extended = list_nodes(deploy_nodes('data_dirs = ["/ssd/0", "/ssd/1", "/hdd0"]'))
    assert set(nodes) < set(extended) and len(set(extended)) == len(nodes) + 3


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


def format_zone(zone, rack, roles="['monitor', 'node']"):
    return f"[[hosts]]\nnames = 'host-{rack}'\nzone = '{zone}'\nrack = {rack}\nroles = {roles}\n"


ZONES = format_zone("west", 0) + format_zone("east", 1) + format_zone("north", 2)


def test_named_zones_keep_their_numbers_and_no_weight_is_the_default(tmp_path):
    result = deploy(tmp_path, ZONES)
    assert (json.loads(result.stdout)["zones"], result.stderr) == (
        {"west": 0, "east": 1, "north": 2}, "")
    result = deploy(tmp_path, format_zone("south", 3, "'node'") + ZONES.replace("east", "coast"))
    assert json.loads(result.stdout)["zones"] == {"south": 3, "west": 0, "coast": 1, "north": 2}
    config = read_config(tmp_path, "host-1/node-0.toml")
    assert config["zone"] == 1 and "weight" not in config


def test_rack_keeps_its_number_when_its_case_changes(tmp_path):
    for name in ("north", "North"):
        inventory = CLUSTER + f"[[hosts]]\nnames = 'a'\nrack = '{name}'\n"
        assert json.loads(deploy(tmp_path, inventory).stdout)["racks"] == {name: 1}


def test_named_racks_keep_their_numbers_and_each_disk_its_weight(tmp_path):
    def format_named_rack(name):
        return f"[[hosts]]\nnames = 'host-{name}'\nrack = '{name}'\n"

    disks = "data_dirs = ['/srv/a', '/srv/b']\nweight = [4, 16]\n" + MONITORS + format_rack(0, 1)
    result = deploy(tmp_path, disks + format_named_rack("west") + format_named_rack("east"))
    assert (json.loads(result.stdout)["racks"], result.stderr) == ({"west": 1, "east": 2}, "")
    racks = "".join(map(format_named_rack, ["north", "east", "west"]))
    assert json.loads(deploy(tmp_path, disks + racks).stdout)["racks"] == {
        "west": 1, "east": 2, "north": 3}
    configs = [read_config(tmp_path, f"host-east/node-{index}.toml") for index in range(2)]
    assert [(config["rack"], config["weight"]) for config in configs] == [(2, 4), (2, 16)]
    assert "the number that rack east has" in deploy(tmp_path, disks + racks + format_rack(2),
                                                     expected_code=EXIT_USAGE).stderr


def format_hosts(racks):
    """Host hN is in the Nth word of `racks`."""
    return MONITORS + "".join(f"[[hosts]]\nnames = 'h{index}'\nrack = '{rack}'\n"
                              for index, rack in enumerate(racks.split()))


def read_output_files(directory):
    return {path: path.read_bytes() for path in directory.glob("output/**/*") if path.is_file()}


def check_refused_rerun(directory, inventory, cause):
    files = read_output_files(directory)
    assert cause in deploy(directory, inventory, expected_code=EXIT_USAGE).stderr
    assert read_output_files(directory) == files


@pytest.mark.parametrize("has_old_state", [False, True])
@pytest.mark.parametrize("racks, expected_numbers", [
    ("x x b b 2 2 x", [0, 0, 1, 1, 2, 2, 0]),
    ("b b a a 2 2 a", [0, 0, 1, 1, 2, 2, 1]),
    ("a a b b x x x", [0, 0, 1, 1, 2, 2, 2]),
    ("x x b b 2 2 a", [0, 0, 1, 1, 2, 2, 3]),
    ("x x x b 2 2 x", [0, 0, 0, 1, 2, 2, 0]),
    ("a a x b 2 2 x", [0, 0, 3, 1, 2, 2, 3]),
])
def test_renamed_rack_keeps_its_number(tmp_path, racks, expected_numbers, has_old_state):
    deploy(tmp_path, format_hosts("a a b b 2 2"))
    if has_old_state:  # As release 0.3.0 wrote it.
        state = json.loads((tmp_path / "output/state.json").read_text())
        state.pop("host_racks", None)
        (tmp_path / "output/state.json").write_text(json.dumps(state))
    result = deploy(tmp_path, format_hosts(racks))
    assert [read_config(tmp_path, f"h{index}/node-0.toml")["rack"]
            for index in range(7)] == expected_numbers
    assert ("has moved" in result.stderr) == (expected_numbers[2] != 1)
    files = read_output_files(tmp_path)
    deploy(tmp_path, format_hosts(racks))
    assert read_output_files(tmp_path) == files


def test_renumbered_rack_is_refused(tmp_path):
    deploy(tmp_path, format_hosts("0 1 2"))
    check_refused_rerun(tmp_path, format_hosts("7 1 2 7"), "of rack 7 were deployed in rack 0")


def test_respelled_host_is_refused(tmp_path):
    inventory = format_hosts("0 1 2")
    deploy(tmp_path, inventory)
    check_refused_rerun(tmp_path, inventory.replace("h1", "H1"), "host H1 was deployed as h1")


def test_respelled_directory_keeps_its_id(tmp_path):
    for directory in ("/srv/a", "/srv/a/", "/srv//./a"):
        result = deploy(tmp_path, f"data_dirs = '{directory}'\n" + CLUSTER)
        assert list(get_node_ids(result).values()) == [0, 1, 2]


def test_directory_with_a_tilde_is_refused(tmp_path):
    deploy(tmp_path, CLUSTER)
    check_refused_rerun(tmp_path, "data_dirs = '~/data'\n" + CLUSTER, "no server expands the ~")


def test_certificate_that_cannot_be_issued_changes_no_file(tmp_path):
    def format_inventory(domain):
        return (f"[settings]\ngateway_domains = '{domain}'\n{CLUSTER}"
                "[[hosts]]\nnames = 'edge'\nroles = 'gateway'\n")

    deploy(tmp_path, format_inventory("s3.example"))
    check_refused_rerun(tmp_path, format_inventory("s3.example:9000"), "neither a DNS name")
    shutil.copy(tmp_path / "output/hosts/edge/tls.key", tmp_path / "output/secrets/ca.key")
    check_refused_rerun(tmp_path, format_inventory("other.example"), "the certificate authority")


def test_timings_are_checked_against_each_other(tmp_path):
    deploy(tmp_path, "[settings]\nheartbeat_interval_ms = 500\npeer_timeout_ms = 2000\n" + CLUSTER)


def test_renewal_extends_the_authority(tmp_path):
    output = tmp_path / "output"

    def run_openssl(arguments):
        result = subprocess.run(["openssl", *arguments.split()], cwd=output, capture_output=True,
                                text=True)
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    deploy(tmp_path, CLUSTER)
    run_openssl("x509 -in secrets/ca.pem -signkey secrets/ca.key -days 5 -out old.pem")
    other_authority = run_openssl("req -x509 -key hosts/monitor1/tls.key -subj /CN=other")
    (output / "secrets/ca.pem").write_text((output / "old.pem").read_text() + other_authority)
    (output / "hosts/monitor0/tls.pem").unlink()
    deploy(tmp_path, CLUSTER)

    certificates = "hosts/monitor0/tls.pem hosts/monitor1/tls.pem"
    later_time_s = int(time.time()) + 9 * 365 * 86400
    for directory in ("secrets", "client", "hosts/monitor1"):
        run_openssl(f"verify -CAfile {directory}/ca.pem -attime {later_time_s} {certificates}")
        assert (output / directory / "ca.pem").read_text().endswith(other_authority)
    run_openssl(f"verify -CAfile old.pem {certificates}")


def test_gateway_certificates_follow_gateway_domains(tmp_path):
    def matches_host(name):
        return "does match" in subprocess.run(
            ["openssl", "x509", "-noout", "-checkhost", name, "-in",
             tmp_path / "output/hosts/edge/tls.pem"], capture_output=True, text=True).stdout

    inventory = CLUSTER + "[[hosts]]\nnames = 'edge'\nroles = 'gateway'\n"
    deploy(tmp_path, inventory)
    assert read_config(tmp_path, "edge/gateway.toml")["credential_file"] == "gateway.credential"
    assert not list(tmp_path.glob("output/hosts/*/admin.credential"))
    assert matches_host("edge") and not matches_host("s3.example")
    deploy(tmp_path, "[settings]\ngateway_domains = ['s3.example']\n" + inventory)
    assert all(map(matches_host, ["edge", "s3.example", "photos.s3.example"]))


def test_certificate_follows_the_address_of_its_host(tmp_path):
    path = tmp_path / "output/hosts/edge/tls.pem"
    for address in ("old.example", "new.example", "192.0.2.1", "192.0.2.2"):
        inventory = f"{CLUSTER}[[hosts]]\nnames = 'edge'\nroles = 'gateway'\naddress = '{address}'"
        deploy(tmp_path, inventory)
        assert address in subprocess.check_output(
            ["openssl", "x509", "-noout", "-ext", "subjectAltName", "-in", path], text=True)
        certificate = path.read_text()
        deploy(tmp_path, inventory)
        assert path.read_text() == certificate


def test_prometheus_targets_are_reachable_addresses(tmp_path):
    deploy(tmp_path, "status_host = '0.0.0.0'\n" + CLUSTER)
    targets = json.loads((tmp_path / "output/prometheus-targets.json").read_text())
    assert len(targets) == 8
    assert targets[-1] == {
        "targets": ["rack0-03.example:7501"],
        "labels": {"role": "node", "server_id": "2", "host": "rack0-03.example", "rack": "0"}}


@pytest.mark.parametrize("inventory, warning", [
    (CLUSTER, "the nodes are in 1 of the 3 racks"),
    (CLUSTER + format_rack(1, 1) + format_rack(2, 1), "rack 0 has 60% of the weight"),
    (MONITORS + "rack = 0\n" + format_rack(0, 3), "rack 0 has 5 of 5 monitors"),
    (ZONES.replace("north", "east"), "the nodes are in 2 of the 3 zones"),
    (ZONES + format_zone("east", 3, "'node'"), "zone east has 50% of the weight"),
    ("data_dirs = '/home/data'\n" + CLUSTER, 'cannot write to "/home/data"'),
])
def test_weak_layouts_get_a_warning(tmp_path, inventory, warning):
    assert warning in deploy(tmp_path, inventory).stderr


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
    ("[settings]\nlog_level = 1\n" + MONITORS, "inventory.toml:2: log_level must be one of"),
    (MONITORS + format_rack("'a b'"), "rack must be a number up to 65535, or a name"),
    (MONITORS + "[[hosts]]\nnames = 'a'\nrack = 'north '", "rack must be a number up to 65535, or"),
    ("[[hosts]]\nnames = 'a'\nrack = 'north'\n[[hosts]]\nnames = 'b'\nrack = 'North'",
     'inventory.toml:4: rack "North" and rack "north" of host a differ only in case'),
    (MONITORS + MONITORS.replace("monitor{", "Monitor{"), "host Monitor0 is listed twice"),
    ("weight = [1, 2]\n" + CLUSTER, "a list as long as data_dirs (1)"),
    (ZONES + format_rack(3, 1), "host rack3-01.example needs the key zone"),
    (ZONES + MONITORS, "host monitor0 needs the key zone"),
    (ZONES + format_zone("east", 3), "zone east has 2 of 4 monitors"),
    (ZONES + format_rack(0, 1) + "zone = 'east'", "rack 0 is in zone west on host host-0, and in"),
    (ZONES + format_zone("East", 3), 'zone "East" and zone "east" of host host-1 differ'),
    (ZONES + format_zone("a b", 3), "zone must be a number up to 65535, or a name"),
    ("weight = 0\n" + CLUSTER, "weight must be"),
    ("data_dirs = ['/srv/a', '/srv/a/']\n" + CLUSTER, "each server needs its own directory"),
    ("data_dirs = '/var/lib/picket'\nroles = ['monitor', 'node']\n" + format_rack(0, 3),
     '"/var/lib/picket" is or contains "/var/lib/picket/monitor"'),
    ("gateway_port = 7501\nroles = ['node', 'gateway']\n" + CLUSTER, "would both use rack0-01"),
    (CLUSTER + "[[hosts]]\nnames = 'a'\nrack = 1\naddress = 'rack0-01.example'", "would both use"),
    (CLUSTER + "[[hosts]]\nnames = 'a'\nrack = 1\naddress = 'RACK0-01.example'", "would both use"),
    (CLUSTER + "[[hosts]]\nnames = 'localhost'\nrack = 1", "cannot reach each other"),
    (CLUSTER + "[[hosts]]\nnames = '0.0.0.0'\nrack = 1", "cannot connect to 0.0.0.0"),
    ("listen_host = '127.0.0.1'\n" + CLUSTER, "cannot be reached at monitor0"),
    ("status_host = '0.0.0.0:80'\n" + CLUSTER, "status_host must be a host without a port"),
    (MONITORS + format_rack(0, 1366) + TWELVE_DISKS, "would get node id 16384"),
    ("[settings]\ninitial_node_count = 4\n" + CLUSTER, "the inventory has only 3 nodes"),
    ("[settings]\nheartbeat_interval_ms = 400\npeer_timeout_ms = 600\n" + CLUSTER,
     "peer_timeout_ms is 600"),
])
def test_bad_inventories_are_refused(tmp_path, inventory, cause):
    assert cause in deploy(tmp_path, inventory, expected_code=EXIT_USAGE).stderr
    assert not (tmp_path / "output").exists()


@pytest.mark.parametrize("role, unit", [("monitor", "picket-monitor"), ("node", "picket-node@")])
@pytest.mark.parametrize("fault", ["disk", "port"])
def test_units_retry_for_ever_while_a_disk_or_port_is_unavailable(tmp_path, role, unit, fault):
    port = find_free_ports(1)
    deploy(tmp_path, CLUSTER)
    config = next(tmp_path.glob(f"output/hosts/*/{role}*.toml"))
    (tmp_path / "unmounted").touch()
    data_dir = tmp_path / ("unmounted/data" if fault == "disk" else "data")
    with socket.socket() as other_server:
        if fault == "port":
            other_server.bind(("127.0.0.1", port))
            other_server.listen()
        result = run_picket(role, "--config", config, expected_code=None, *format_assignments(
            "--set", {"data_dir": str(data_dir), "listen_address": f"127.0.0.1:{port}",
                      "monitors": ",".join([f"127.0.0.1:{port}"] * 5)}))
    assert (str(data_dir) if fault == "disk" else str(port)) in result.stderr.splitlines()[-1]
    settings = configparser.ConfigParser(interpolation=None)
    settings.read(REPOSITORY / f"packaging/systemd/{unit}.service")
    assert result.returncode not in (0, settings["Service"].getint("RestartPreventExitStatus"))
    assert settings["Service"]["Restart"] == "always"
    assert settings["Unit"].getint("StartLimitIntervalSec") == 0


@pytest.mark.parametrize("role, name", [
    ("monitor", "tls_ca_file"), ("node", "tls_certificate_file"), ("node", "tls_key_file"),
    ("node", "credential_file"), ("gateway", "gateway_tls_certificate_file"),
    ("gateway", "gateway_tls_key_file")])
def test_absent_file_allows_a_restart_and_an_invalid_file_does_not(tmp_path, role, name):
    deploy(tmp_path, "roles = ['monitor', 'node', 'gateway']\n"
           + "".join(format_rack(rack, 1) for rack in range(3)))
    config = next(tmp_path.glob(f"output/hosts/*/{role}*.toml"))
    values = tomllib.loads(config.read_text())
    settings = {"listen_address": f"127.0.0.1:{find_free_ports(1)}",
                "monitors": ",".join([f"127.0.0.1:{find_free_ports(1)}"] * 3)}
    if role == "gateway":
        settings |= {f"gateway_{key}": str(config.parent / values[key])
                     for key in ("tls_certificate_file", "tls_key_file")}
    else:
        settings["data_dir"] = str(tmp_path / "data")
    path = tmp_path / "late.pem"
    arguments = (role, "--config", config,
                 *format_assignments("--set", settings | {name: str(path)}))
    assert "No such file" in run_picket(*arguments, expected_code=EXIT_FAILED).stderr
    path.write_text("invalid")
    path.chmod(0o600)
    assert str(path) in run_picket(*arguments, expected_code=EXIT_USAGE).stderr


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
