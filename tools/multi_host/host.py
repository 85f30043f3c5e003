"""Each host's part of a timeline. Hosts exchange no commands: they act at agreed instants."""

import contextlib
import dataclasses
import json
import lzma
import os
import signal
import subprocess
import threading
import time
import tomllib
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from harness.picket_cluster import fetch_metrics, is_clean
from harness.system import HarnessError, Json, make_command, run_command, run_json, wait_until
from multi_host.clock import measure_offset
from multi_host.floor import PROBES_PER_NODE, Address, send_probes
from multi_host.timeline import Event, Stage, Timeline

SAMPLE_INTERVAL_S = 5
CLOCK_INTERVAL_S = 20
OBSERVER_LEAD_S = 20  # Time for an observer to connect before its event.
MARK_IN_DELAY_S = 2  # From the end of a `recopy`.
FINAL_TIMEOUT_S = 900
HOT_KEY = "bench/object/0"
# Adds no reads, but makes the load generator report the top Zipf key, and record its history.
MIN_HOT_FRACTION = 1e-12


def read_cpu_ticks() -> list[int]:
    """Returns the host's user, nice, system, idle, iowait, irq, softirq and steal time."""
    return [int(word) for word in Path("/proc/stat").read_text().split(maxsplit=9)[1:9]]


def read_process_cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_tcp_segment_count() -> int:
    """Returns how many segments the host has received and sent."""
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    counters = dict(zip(names, values))
    return int(counters["InSegs"]) + int(counters["OutSegs"])


def summarize_status(status: Json) -> Json:
    nodes = status["nodes"]
    return {name: status[name] for name in ("epoch", "monitor_leader", "groups", "recovery")} | {
        "down": [node["id"] for node in nodes if not node["up"]],
        "out": [node["id"] for node in nodes if not node["in"]],
        "slow": [node["id"] for node in nodes if node["slow"]],
        "without_primaries": [node["id"] for node in nodes if not node["primary_count"]],
        "live_bytes": sum(node["disk"]["live_bytes"] for node in nodes),
        "object_count": sum(node["disk"]["object_count"] for node in nodes),
    }


def compress_file(path: Path) -> None:
    with contextlib.suppress(FileNotFoundError):
        Path(f"{path}.xz").write_bytes(lzma.compress(path.read_bytes(), preset=2))
        path.unlink()


@dataclass
class Host:
    timeline: Timeline
    start_time: float  # On the reference clock.
    reference_address: tuple[str, int]
    program: Path
    config_path: Path
    output_directory: Path
    offset_s: float = 0

    def get_time_s(self) -> float:
        return time.time() + self.offset_s - self.start_time

    def sleep_until(self, time_s: float) -> None:
        time.sleep(max(0.0, time_s - self.get_time_s()))

    def append_record(self, name: str, record: Json) -> None:
        with (self.output_directory / f"{name}.jsonl").open("a") as file:
            file.write(json.dumps({"time_s": round(self.get_time_s(), 4), **record}) + "\n")

    def synchronize_clock(self) -> None:
        sample = measure_offset(self.reference_address)
        self.offset_s = sample.offset_ns / 1e9
        self.append_record("clock", dataclasses.asdict(sample))

    def step_clock(self) -> None:
        """Sets this host's clock to the reference, so that all hosts' seconds coincide."""
        offset_ns = measure_offset(self.reference_address).offset_ns
        time.clock_settime_ns(time.CLOCK_REALTIME, time.time_ns() + offset_ns)

    def start_sampling(self, name: str, interval_s: float, sample: Callable[[], Json]) -> None:
        def record_samples() -> None:
            os.nice(19)  # Of this thread only, which would otherwise delay a one-core server.
            while True:
                with contextlib.suppress(HarnessError):  # The monitors may have no leader.
                    self.append_record(name, sample())
                time.sleep(interval_s)

        threading.Thread(target=record_samples, daemon=True).start()

    def make_client_command(self, *arguments: object) -> list[object]:
        return [self.program, *arguments, "--config", self.config_path]

    def run_server_part(self, pid_path: Path) -> None:
        """Samples the node or monitor of `config_path`, and pauses it when its rack is due."""
        config = tomllib.loads(self.config_path.read_text())
        address = config["status_address"]
        is_monitor = self.config_path.stem == "monitor"
        pid = int(pid_path.read_text())

        def sample_server() -> Json:
            return {
                "cpu_ticks": read_cpu_ticks(),
                "process_cpu_s": read_process_cpu_s(pid),
                "tcp_segment_count": read_tcp_segment_count(),
                "metrics": fetch_metrics(address),
            }

        self.start_sampling("monitor" if is_monitor else "node", SAMPLE_INTERVAL_S, sample_server)
        for event in self.timeline.list_events("pause", "recopy", "zone_loss"):
            is_target = event.with_leader if is_monitor else event.includes_node(config)
            if not is_target or event.start_s < self.get_time_s():
                continue
            self.sleep_until(event.start_s - 15)
            self.synchronize_clock()
            self.sleep_until(event.start_s - 1)
            if not is_monitor or fetch_metrics(address).get("monitor_is_leader"):
                self._pause_server(pid, event)
        self.sleep_until(self.timeline.get_end_s())

    def _pause_server(self, pid: int, event: Event) -> None:
        for time_s, action in ((event.start_s, signal.SIGSTOP), (event.end_s, signal.SIGCONT)):
            self.sleep_until(time_s)
            os.kill(pid, action)
            self.append_record("signals", {"signal": action.name, "due_s": time_s})

    def _make_bench_command(self, host_index: int) -> list[object]:
        timeline = self.timeline
        return self.make_client_command(
            *("bench", "--workload", timeline.workload, "--clients", timeline.clients_per_host),
            *("--objects", timeline.objects_per_node * timeline.node_count),
            *("--host-count", timeline.load_host_count, "--host-index", host_index),
        )

    def preload_objects(self, host_index: int) -> None:
        print(run_command([*self._make_bench_command(host_index), "--phase", "preload"]))

    def _list_stage_options(self, stage: Stage) -> list[object]:
        rate = self.timeline.get_peak_rate()
        prefix = self.output_directory / stage.name
        options: list[object] = ["--phase", "run", "--rate", rate, "--read-back", "--preloaded"]
        options += ["--start-time", self.start_time + stage.start_s, "--warmup", stage.warmup_s]
        options += ["--duration", stage.end_s - stage.start_s, "--list-rate", stage.list_rate]
        options += ["--hot-fraction", max(stage.hot_fraction, MIN_HOT_FRACTION)]
        options += ["--histograms", f"{prefix}.histograms", "--history", f"{prefix}.history"]
        options += ["--history-sample", self.timeline.history_sample]
        if stage.hot_fraction:
            location = run_json(self.make_client_command("locate", HOT_KEY))
            options += ["--affected-nodes", location["primary"]]
        for event in self.timeline.list_stage_events(stage):
            if event.kind == "slow_disk":
                options += ["--affected-nodes", event.node]
            elif event.kind == "zone_loss":
                options += ["--cache-loss", event.start_s - stage.start_s]
                options += [event.end_s - stage.start_s]
            elif event.kind == "rate":
                for time_s, factor in ((event.start_s, event.load_factor), (event.end_s, 1)):
                    options += ["--rate-step", f"{time_s - stage.start_s}:{rate * factor}"]
        return options

    def _start_logged(self, name: str, command: Sequence[object]) -> "subprocess.Popen[bytes]":
        with (self.output_directory / f"{name}.log").open("w") as log:
            return subprocess.Popen(make_command(command), stdout=log, stderr=log)

    def run_load_part(self, host_index: int) -> None:
        self.start_sampling("load", SAMPLE_INTERVAL_S, lambda: {"cpu_ticks": read_cpu_ticks()})
        self.synchronize_clock()
        self.start_sampling(
            "clock",
            CLOCK_INTERVAL_S,
            lambda: dataclasses.asdict(measure_offset(self.reference_address)),
        )
        for stage in self.timeline.stages:
            command = self._make_bench_command(host_index) + self._list_stage_options(stage)
            exit_code = self._start_logged(stage.name, command).wait()
            self.append_record("stages", {"name": stage.name, "exit_code": exit_code})
        self.synchronize_clock()
        for stage in self.timeline.stages:
            compress_file(self.output_directory / f"{stage.name}.histograms")
            compress_file(self.output_directory / f"{stage.name}.history")

    def run_floor_part(self, addresses: list[Address]) -> None:
        self.offset_s = measure_offset(self.reference_address).offset_ns / 1e9
        self.sleep_until(self.timeline.stages[0].start_s)
        rate = PROBES_PER_NODE * self.timeline.node_count / self.timeline.load_host_count
        probes = send_probes(addresses, rate, self.get_time_s, self.timeline.get_end_s())
        path = self.output_directory / "floor.jsonl"
        path.write_text("".join(json.dumps(probe) + "\n" for probe in probes))
        compress_file(path)

    def _recopy_rack(self, event: Event) -> None:
        def run_at(time_s: float, *arguments: object) -> None:
            self.sleep_until(time_s)
            run_command(self.make_client_command(*arguments))

        run_at(event.start_s, "settings", "set", f"recovery_mode={event.recovery_mode}")
        run_at(event.start_s + event.mark_out_delay_s, "node", "out", f"rack:{event.rack}")
        run_at(event.end_s + MARK_IN_DELAY_S, "settings", "set", "recovery_mode=unlimited")
        run_at(event.end_s + MARK_IN_DELAY_S, "node", "in", f"rack:{event.rack}")

    def _start_observer(self, event: Event) -> "subprocess.Popen[bytes]":
        """Starts a client that counts each group's changes of primary during `event`."""
        name = f"observer-{event.start_s}"
        command = self.make_client_command(
            *("bench", "--phase", "run", "--rate", 1, "--read-fraction", 1, "--clients", 1),
            *("--key-prefix", name, "--start-time", self.start_time + event.start_s),
            *("--duration", event.end_s - event.start_s - 1),
            *("--histograms", self.output_directory / f"{name}.histograms"),
        )
        return self._start_logged(name, command)

    def _wait_for_stable_placement(self) -> None:
        """Waits until every node is back, every group is clean, and the map stops changing."""
        epochs = [0]

        def is_stable() -> bool:
            time.sleep(5)
            status = run_json(self.make_client_command("status"))
            epochs.append(status["epoch"])
            is_complete = all(node["up"] and node["in"] for node in status["nodes"])
            return is_complete and is_clean(status) and epochs[-1] == epochs[-2]

        wait_until(is_stable, FINAL_TIMEOUT_S, "every node is up and every group is clean")

    def run_control_part(self, should_scrub: bool) -> None:
        """Records the cluster's status. At the end, may wait until it is clean and scrub it."""
        status_command = self.make_client_command("status")
        self.start_sampling("status", 0.5, lambda: summarize_status(run_json(status_command)))
        self.append_record("start", run_json(status_command) | {"start_time": self.start_time})
        for event in self.timeline.list_events("pause", "recopy"):
            if event.kind == "recopy":
                self._recopy_rack(event)
            else:
                self.sleep_until(event.start_s - OBSERVER_LEAD_S)
                self._start_observer(event).wait()
        self.sleep_until(self.timeline.get_end_s())
        try:
            if not should_scrub:
                return
            self._wait_for_stable_placement()
            run_command(self.make_client_command("settings", "set", "recovery_mode=unlimited"))
            command = self.make_client_command("scrub", "--wait", "--timeout", FINAL_TIMEOUT_S)
            self.append_record("final-scrub", run_json(command))
            self.append_record("final-status", summarize_status(run_json(status_command)))
        finally:
            self.append_record("events", run_json(self.make_client_command("events", "--limit", 0)))
