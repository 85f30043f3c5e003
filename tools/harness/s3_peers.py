"""Other S3 servers on loopback, each with three copies in three racks, to compare Picket with.

Each is asked to sync before it acknowledges. Logs of single requests are off, in their favor.
"""

import argparse
import contextlib
import json
import os
import random
import secrets
import shutil
import socket
import subprocess
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

from harness import system
from harness.ceph_cluster import CEPH_PACKAGES, CephCluster, find_free_ports
from harness.system import HarnessError, make_command, run_command, wait_until

CONDA_PREFIX = system.REPOSITORY / ".cache/s3-peers"
START_TIMEOUT_S = 120
STORAGE_SERVER_COUNT = 6
RACK_COUNT = 3
RGW_POOLS = {
    **{name: 8 for name in (".rgw.root", "default.rgw.log", "default.rgw.control")},
    "default.rgw.meta": 8,
    "default.rgw.buckets.index": 32,
    "default.rgw.buckets.data": 128,
}


def install_peers(names: Sequence[str]) -> None:
    if "rgw" in names:
        system.install_packages([*CEPH_PACKAGES, "radosgw"])
    if set(names) <= {"rgw"} or (CONDA_PREFIX / "bin/weed").exists():
        return
    if shutil.which("micromamba") is None:
        raise HarnessError("SeaweedFS and Garage come from conda-forge; put micromamba in PATH")
    run_command(
        ["micromamba", "create", "--yes", "--prefix", CONDA_PREFIX, "--override-channels"]
        + ["--channel", "conda-forge", "seaweedfs", "garage"]
    )


def retry_command(arguments: Sequence[object]) -> None:
    """Repeats a command that fails while a server starts."""
    failures: list[HarnessError] = []

    def is_done() -> bool:
        try:
            run_command(arguments)
        except HarnessError as error:
            failures.append(error)
            return False
        return True

    try:
        wait_until(is_done, START_TIMEOUT_S, "a command succeeds")
    except HarnessError as timeout:
        raise HarnessError(f"{timeout}: {failures[-1]}") from timeout


class S3Peer:
    """The processes, endpoints and access key of one system. `stack` ends the processes."""

    def __init__(self, directory: Path, options: argparse.Namespace, stack: contextlib.ExitStack):
        directory.mkdir()
        self.directory = directory
        self.options = options
        self.stack = stack
        self.access_key = "GK" + secrets.token_hex(12)  # The only format that Garage accepts.
        self.secret_key = secrets.token_hex(32)
        self.ports: list[int] = []
        self.pids: list[int] = []

    def start_server(self, name: str, arguments: Iterable[object]) -> None:
        environment = os.environ | {"AWS_EC2_METADATA_DISABLED": "true", "RUST_LOG": "warn"}
        with open(self.directory / f"{name}.out", "wb") as output:
            process = subprocess.Popen(
                make_command(arguments, self.options.server_cpus),
                stdout=output,
                stderr=output,
                cwd=self.directory,
                env=environment,
            )
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        self.pids.append(process.pid)

    def get_bench_command(self) -> list[object]:
        command = [self.options.program_directory / "picket", "bench", "--api", "s3"]
        command += [f"--endpoint=http://127.0.0.1:{port}" for port in self.ports]
        return [*command, "--access-key", self.access_key, "--secret-key", self.secret_key]

    def wait_for_writes(self) -> None:
        retry_command([*self.get_bench_command(), "--phase", "preload", "--objects", 16])


def start_rgw(peer: S3Peer) -> None:
    ceph = CephCluster(peer.directory / "ceph", peer.options.server_cpus)
    peer.stack.enter_context(ceph.start(peer.options.osds, peer.options.osd_size_mib, RGW_POOLS))
    peer.pids += ceph.list_pids()
    peer.ports = find_free_ports(1)
    # The secure mode, which these programs default to, needs authentication.
    connection = ["--conf", ceph.config_path, "--ms-mon-client-mode=crc"]
    run_command(
        ["radosgw-admin", *connection, "user", "create", "--uid=bench", "--display-name=bench"]
        + [f"--access-key={peer.access_key}", f"--secret={peer.secret_key}"]
    )
    peer.start_server(
        "rgw",
        ["radosgw", *connection, "--name=client.rgw", "--foreground"]
        + [f"--rgw-frontends=beast endpoint=127.0.0.1:{peer.ports[0]} tcp_nodelay=1"]
        + [f"--rgw-data={peer.directory}", "--rgw-thread-pool-size=64"]
        + [f"--rgw-{name}=false" for name in ("enable-ops-log", "dynamic-resharding")],
    )


def find_seaweedfs_port() -> int:
    """Each server also listens 10000 above its port. Both are below the ephemeral range."""
    while True:
        port = random.randrange(10_000, 22_000)
        with contextlib.suppress(OSError):
            for offset in (0, 10_000):
                socket.create_server(("127.0.0.1", port + offset)).close()
            return port


def start_seaweedfs(peer: S3Peer) -> None:
    """One master, six volume servers, and one filer with the S3 API."""
    weed = [CONDA_PREFIX / "bin/weed", "-logtostderr"]

    def bind_server(prefix: str = "") -> list[str]:
        return [f"-{prefix}ip.bind=127.0.0.1", f"-{prefix}port={find_seaweedfs_port()}"]

    def start_role(name: str, role: str, directory_option: str, *arguments: object) -> None:
        (peer.directory / name).mkdir()
        peer.start_server(
            name, [*weed, role, "-ip=127.0.0.1", f"-{directory_option}={name}", *arguments]
        )

    copies = "020"  # Two more copies, in other racks.
    binding = bind_server()
    master = "-master=127.0.0.1:" + binding[1].partition("=")[2]
    binding += ["-peers=none", "-telemetry=false", "-volumeSizeLimitMB=1024"]
    start_role("master", "master", "mdir", *binding, f"-defaultReplication={copies}")
    for index in range(STORAGE_SERVER_COUNT):
        options = [master, f"-rack=rack-{index % RACK_COUNT}", "-max=32"]
        start_role(f"volume-{index}", "volume", "dir", *bind_server(), *options)
    credential = {"accessKey": peer.access_key, "secretKey": peer.secret_key}
    identity = {"name": "bench", "actions": ["Admin"], "credentials": [credential]}
    (peer.directory / "identities.json").write_text(json.dumps({"identities": [identity]}))
    binding = bind_server("s3.")
    peer.ports = [int(binding[1].partition("=")[2])]
    binding += ["-s3", "-s3.config=identities.json", "-s3.port.iceberg=0"]
    binding += ["-localSocket=filer.socket", "-s3.localSocket=s3.socket"]
    start_role("filer", "filer", "defaultStoreDir", *bind_server(), master, *binding)
    peer.wait_for_writes()
    result = subprocess.run(
        make_command([*weed, "shell", master]),
        input=f"fs.configure -locationPrefix=/buckets/bench/ -replication={copies} -fsync -apply\n",
        capture_output=True,
        text=True,
    )
    if '"fsync"' not in result.stdout:
        raise HarnessError(f"cannot turn on fsync in SeaweedFS: {result.stdout} {result.stderr}")


def start_garage(peer: S3Peer) -> None:
    """Six nodes, each with the S3 API."""
    ports = find_free_ports(2 * STORAGE_SERVER_COUNT)
    peer.ports = ports[:STORAGE_SERVER_COUNT]
    commands: list[list[object]] = []
    shared = {"replication_factor": 3, "db_engine": "lmdb", "compression_level": "none"}
    shared |= {"metadata_fsync": True, "data_fsync": True, "rpc_secret": secrets.token_hex(32)}
    for index, rpc_port in enumerate(ports[STORAGE_SERVER_COUNT:]):
        values = {
            **shared,
            **{f"{kind}_dir": f"{peer.directory}/{kind}-{index}" for kind in ("data", "metadata")},
            **{f"rpc_{kind}_addr": f"127.0.0.1:{rpc_port}" for kind in ("bind", "public")},
            "s3_api.s3_region": "us-east-1",
            "s3_api.api_bind_addr": f"127.0.0.1:{peer.ports[index]}",
        }
        path = peer.directory / f"node-{index}.toml"
        path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in values.items()))
        commands.append([CONDA_PREFIX / "bin/garage", "--config", path])
        peer.start_server(f"node-{index}", [*commands[-1], "server"])
    garage = commands[0]
    for index, command in enumerate(commands):
        retry_command([*command, "status"])
        address = run_command([*command, "node", "id", "--quiet"]).strip()
        if index > 0:
            run_command([*garage, "node", "connect", address])
        role = ["--zone", f"rack-{index % RACK_COUNT}", "--capacity", "10G"]
        retry_command([*garage, "layout", "assign", *role, address.partition("@")[0]])
    run_command([*garage, "layout", "apply", "--version", 1])
    retry_command([*garage, "key", "import", "--yes", peer.access_key, peer.secret_key])
    retry_command([*garage, "bucket", "create", "bench"])
    retry_command(
        [*garage, "bucket", "allow", "--read", "--write", "--key", peer.access_key, "bench"]
    )


PEERS: dict[str, Callable[[S3Peer], None]] = {
    "rgw": start_rgw,
    "seaweedfs": start_seaweedfs,
    "garage": start_garage,
}
