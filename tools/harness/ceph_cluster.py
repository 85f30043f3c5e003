"""A Ceph cluster on loopback, from Debian's packages, to compare Picket with.

It has three monitors, a manager, and BlueStore OSDs in three racks. The pool `bench` keeps three
copies, or is erasure-coded. Authentication, debug logs, scrubbing and the operation tracker are
off, in Ceph's favor.
"""

import configparser
import contextlib
import json
import os
import socket
import subprocess
import uuid
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.system import make_command, run_command, wait_until

CEPH_PACKAGES = ["ceph-mon", "ceph-mgr", "ceph-osd", "librados-dev"]
PLACEMENT_GROUP_COUNT = 256
BENCH_POOL = {"bench": PLACEMENT_GROUP_COUNT}
MONITOR_NAMES = ("a", "b", "c")
# Ceph formats log lines into memory up to the second level of each subsystem's setting.
LOG_SUBSYSTEMS = (
    "osd ms bluestore bluefs bdev rocksdb optracker objecter objclass rados monc mgrc mon paxos "
    "mgr rgw auth crush finisher throttle tp timer heartbeatmap perfcounter context asok"
).split()


def find_free_ports(count: int) -> list[int]:
    with contextlib.ExitStack() as stack:
        listeners = [
            stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)
        ]
        ports = [listener.getsockname()[1] for listener in listeners]
    return ports


class CephCluster:
    def __init__(
        self,
        directory: Path,
        cpus: Sequence[int],
        erasure_code: tuple[int, int] | None = None,
        osd_settings: Mapping[str, str] | None = None,
    ) -> None:
        """`erasure_code` holds the numbers of data and parity chunks of every pool."""
        self.config_path = directory / "ceph.conf"
        self._directory = directory
        self._cpus = cpus
        self._erasure_code = erasure_code
        self._osd_settings = osd_settings or {}
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    def list_pids(self) -> list[int]:
        return [process.pid for process in self._processes.values()]

    @contextlib.contextmanager
    def start(
        self, osd_count: int, osd_size_mib: int, pools: Mapping[str, int] = BENCH_POOL
    ) -> Iterator[None]:
        """`pools` maps the name of each pool to its number of placement groups."""
        self._directory.mkdir()
        try:
            self._start_monitors(max(1, len(self._cpus) // osd_count))
            self._start_osds(osd_count, osd_size_mib)
            self._set_up_pools(pools)
            yield
        finally:
            for process in self._processes.values():
                process.kill()
                process.wait()

    def kill_osd(self, osd_id: int) -> None:
        """Returns once the monitors have marked it down."""
        up_count = self._count_up_osds()
        process = self._processes.pop(f"osd.{osd_id}")
        process.kill()
        process.wait()
        wait_until(lambda: self._count_up_osds() < up_count, 120, f"OSD {osd_id} is down")

    def mark_out(self, osd_ids: Sequence[int]) -> None:
        self._run_ceph("osd", "out", *osd_ids)

    def fetch_group_states(self) -> dict[str, int]:
        """Returns the number of placement groups in each state."""
        summary = json.loads(self._run_ceph("pg", "stat", "-f", "json"))["pg_summary"]
        return {state["name"]: state["num"] for state in summary["num_pg_by_state"]}

    def fetch_stored_bytes(self, osd_id: int) -> int:
        nodes = json.loads(self._run_ceph("osd", "df", f"osd.{osd_id}", "-f", "json"))["nodes"]
        return int(nodes[0]["kb_used_data"]) << 10

    def _run_ceph(self, *arguments: object) -> str:
        return run_command(["ceph", "-c", self.config_path, "--connect-timeout", 60, *arguments])

    def _start_daemon(self, kind: str, name: object) -> None:
        command = [f"ceph-{kind}", "-c", self.config_path, "-i", name, "--foreground"]
        # The size of the allocator's cache is the one in Debian's /etc/default/ceph.
        environment = os.environ | {"TCMALLOC_MAX_TOTAL_THREAD_CACHE_BYTES": str(128 << 20)}
        with open(self._directory / f"{kind}.{name}.out", "wb") as output:
            self._processes[f"{kind}.{name}"] = subprocess.Popen(
                make_command(command, self._cpus), stdout=output, stderr=output, env=environment
            )

    def _write_config(self, cluster_id: str, addresses: Sequence[str], shard_count: int) -> None:
        config = configparser.ConfigParser(interpolation=None)
        config["global"] = {
            "fsid": cluster_id,
            "mon_host": ",".join(addresses),
            "public_addr": "127.0.0.1",
            "cluster_addr": "127.0.0.1",
            "ms_bind_msgr1": "false",
            "admin_socket": "",
            "keyring": f"{self._directory}/keyring",
            "log_file": f"{self._directory}/$name.log",
            "mon_cluster_log_file": f"{self._directory}/cluster.log",
            "mon_max_pg_per_osd": str(2 * PLACEMENT_GROUP_COUNT),
            "mgr_initial_modules": "iostat",
            "osd_pool_default_pg_autoscale_mode": "off",
            **{f"auth_{party}_required": "none" for party in ("cluster", "service", "client")},
            **{f"{name}_dir": str(self._directory) for name in ("run", "crash")},
            **{f"{kind}_data": f"{self._directory}/$name" for kind in ("mon", "mgr", "osd")},
            **{f"debug_{subsystem}": "0/0" for subsystem in LOG_SUBSYSTEMS},
        }
        config["mon"] = {"public_addr": "", "mon_data_avail_crit": "1"}
        config["osd"] = {
            "bluestore_debug_enforce_settings": "ssd",  # A virtual disk may claim to rotate.
            "osd_op_num_shards": str(shard_count),
            "osd_op_num_threads_per_shard": "2",
            "osd_enable_op_tracker": "false",
            "osd_crush_update_on_start": "false",
            **self._osd_settings,
        }
        config["client"] = {
            "public_addr": "",
            "log_file": "",
            "objecter_inflight_ops": "0",  # No throttle: the load generator sets the concurrency.
            "objecter_inflight_op_bytes": "0",
        }
        with open(self.config_path, "w") as file:
            config.write(file)

    def _start_monitors(self, shard_count: int) -> None:
        cluster_id = str(uuid.uuid4())
        addresses = [f"[v2:127.0.0.1:{port}]" for port in find_free_ports(len(MONITOR_NAMES))]
        self._write_config(cluster_id, addresses, shard_count)
        monitor_map = self._directory / "monmap"
        members = [word for pair in zip(MONITOR_NAMES, addresses) for word in ("--addv", *pair)]
        run_command(["monmaptool", "--create", "--fsid", cluster_id, *members, monitor_map])
        run_command(["ceph-authtool", "-C", self._directory / "keyring", "-g", "-n", "mon."])
        for name in MONITOR_NAMES:
            run_command(
                ["ceph-mon", "-c", self.config_path, "-i", name, "--mkfs", "--monmap", monitor_map]
            )
            self._start_daemon("mon", name)
        # This module would otherwise query the host's disks with smartctl.
        self._run_ceph(
            "config", "set", "mgr", "mgr/devicehealth/enable_monitoring", "false", "--force"
        )
        (self._directory / "mgr.a").mkdir()
        self._start_daemon("mgr", "a")

    def _start_osd(self, size_mib: int) -> None:
        osd_uuid = uuid.uuid4()
        osd_id = int(self._run_ceph("osd", "new", osd_uuid))
        directory = self._directory / f"osd.{osd_id}"
        directory.mkdir()
        # Written blocks spare the OSD the file system's allocation, as a raw device would.
        run_command(
            ["dd", "if=/dev/zero", f"of={directory}/block", "bs=1M", f"count={size_mib}"]
            + ["oflag=direct", "conv=fsync"]
        )
        run_command(
            ["ceph-osd", "-c", self.config_path, "-i", osd_id, "--mkfs", "--osd-uuid", osd_uuid]
        )
        location = ["root=default", f"rack=rack-{osd_id % 3}", f"host=host-{osd_id}"]
        self._run_ceph("osd", "crush", "add", f"osd.{osd_id}", 1, *location)
        self._start_daemon("osd", osd_id)

    def _start_osds(self, osd_count: int, size_mib: int) -> None:
        with ThreadPoolExecutor(osd_count) as executor:
            list(executor.map(self._start_osd, [size_mib] * osd_count))
        wait_until(lambda: self._count_up_osds() == osd_count, 120, "every OSD is up")

    def _count_up_osds(self) -> int:
        return int(json.loads(self._run_ceph("osd", "stat", "-f", "json"))["num_up_osds"])

    def _set_up_pools(self, pools: Mapping[str, int]) -> None:
        self._run_ceph("osd", "crush", "rule", "create-replicated", "racks", "default", "rack")
        for flag in ("noscrub", "nodeep-scrub"):
            self._run_ceph("osd", "set", flag)
        pool_type = ["replicated", "racks"]
        if self._erasure_code is not None:
            data_count, parity_count = self._erasure_code
            profile = ["plugin=isa", "technique=cauchy", f"k={data_count}", f"m={parity_count}"]
            self._run_ceph("osd", "erasure-code-profile", "set", "coded", *profile)
            pool_type = ["erasure", "coded"]
        for name, count in pools.items():
            self._run_ceph("osd", "pool", "create", name, count, count, *pool_type)
        group_count = sum(pools.values())
        wait_until(lambda: self._is_clean(group_count), 180, "every placement group is clean")
        self._run_ceph("balancer", "off")

    def _is_clean(self, group_count: int) -> bool:
        states = json.loads(self._run_ceph("status", "-f", "json"))["pgmap"].get("pgs_by_state", [])
        return [state["state_name"] for state in states] == ["active+clean"] and bool(
            states[0]["count"] >= group_count
        )
