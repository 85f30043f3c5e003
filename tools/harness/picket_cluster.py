"""A local Picket cluster, driven through the `picket` command."""

import contextlib
import json
import os
import threading
import time
import urllib.request
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from harness.system import HarnessError, Json, run_command, run_json


def format_assignments(option: str, values: Mapping[str, object]) -> list[str]:
    return [word for name, value in values.items() for word in (option, f"{name}={value}")]


def fetch_metrics(address: str, timeout_s: float = 0.5) -> dict[str, float]:
    """Returns no metrics while the server is paused or stopped."""
    try:
        with urllib.request.urlopen(f"http://{address}/metrics", timeout=timeout_s) as response:
            lines = response.read().decode().splitlines()
    except OSError:
        return {}
    pairs = (line.rsplit(" ", 1) for line in lines if line.startswith("picket_"))
    return {name.removeprefix("picket_"): float(value) for name, value in pairs}


@dataclass
class PicketCluster:
    program: Path
    directory: Path
    cpus: Sequence[int]
    has_body_dirs: bool = False

    @property
    def config_path(self) -> Path:
        return self.directory / "client.toml"

    @contextlib.contextmanager
    def start(self, shape: Mapping[str, int], settings: Mapping[str, object]) -> Iterator[None]:
        """Runs the cluster on `cpus`. The keys of `shape` are options of `picket local up`."""
        shape = {"gateways": 0, **shape}
        options = [word for name, count in shape.items() for word in (f"--{name}", count)]
        options += ["--body-dirs"] if self.has_body_dirs else []
        options += ["--timeout", 600, *format_assignments("--set", settings)]
        try:
            self._run_local("up", *options)
            yield
        finally:
            if (self.directory / "cluster.json").exists():
                self.inject_fault("kill", "all")
                self._run_local("down")

    def _run_local(self, command: str, *arguments: object) -> None:
        run_command(
            [self.program, "local", command, "--dir", self.directory, *arguments], self.cpus
        )

    def inject_fault(self, action: str, target: str, **parameters: object) -> None:
        self._run_local("fault", action, target, *format_assignments("--param", parameters))

    def run_client(self, *arguments: object) -> Json:
        return run_json([self.program, *arguments, "--config", self.config_path])

    def get_status(self) -> Json:
        return self.run_client("status")

    def read_record(self) -> Json:
        record: Json = json.loads((self.directory / "cluster.json").read_text())
        return record

    def list_processes(self, **fields: object) -> list[Json]:
        """Returns the entries of cluster.json that have the given fields."""
        processes = self.read_record()["processes"]
        return [process for process in processes if fields.items() <= process.items()]

    def fetch_node_metrics(self, node: int) -> dict[str, float]:
        metrics = fetch_metrics(self.list_processes(role="node", id=node)[0]["status_address"], 30)
        if not metrics:
            raise HarnessError(f"node {node} returns no metrics")
        return metrics

    def list_pids(self, **fields: object) -> list[int]:
        return [process["pid"] for process in self.list_processes(**fields)]


def signal_processes(pids: Sequence[int], signal_number: int) -> None:
    """Unlike `picket local fault`, this takes microseconds, so the time of the fault is exact."""
    for pid in pids:
        os.kill(pid, signal_number)


def is_clean(status: Json) -> bool:
    return bool(status["groups"]["clean"] == status["groups"]["total"])


class StatusWatcher:
    """Polls `picket status` in the background."""

    def __init__(self, cluster: PicketCluster, interval_s: float) -> None:
        self.first_down_times: dict[int, float] = {}  # By node id, in seconds since 1970.
        self.first_slow_times: dict[int, float] = {}
        self._cluster = cluster
        self._interval_s = interval_s
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._poll_status, daemon=True)
        self._thread.start()

    def stop(self) -> None:
        self._is_stopped.set()
        self._thread.join()

    def _poll_status(self) -> None:
        while not self._is_stopped.wait(self._interval_s):
            # The monitors may have no leader for a while.
            with contextlib.suppress(HarnessError):
                for node in self._cluster.get_status()["nodes"]:
                    if not node["up"]:
                        self.first_down_times.setdefault(node["id"], time.time())
                    if node["slow"]:
                        self.first_slow_times.setdefault(node["id"], time.time())
