"""Loads and merges the result directories of all hosts."""

import bisect
import itertools
import json
import lzma
import math
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from harness.system import HarnessError, Json, run_command, run_json
from multi_host.timeline import Stage, Timeline


def read_text(path: Path) -> str:
    data = path.read_bytes()
    return (lzma.decompress(data) if path.suffix == ".xz" else data).decode()


def read_records(path: Path) -> list[Json]:
    return [json.loads(line) for line in read_text(path).splitlines()]


def read_clock_samples(directory: Path) -> list[Json]:
    samples = read_records(directory / "clock.jsonl")
    return sorted(samples, key=lambda sample: int(sample["local_time_ns"]))


@dataclass(frozen=True)
class CpuUse:
    busy_percent: float  # Without steal time.
    steal_percent: float


def get_cpu_use(records: list[Json], start_s: float, end_s: float) -> CpuUse | None:
    """Returns a host's CPU use between its first and last sample in the range."""
    ticks = [record["cpu_ticks"] for record in records if start_s <= record["time_s"] <= end_s]
    if len(ticks) < 2:
        return None
    deltas = [last - first for first, last in zip(ticks[0], ticks[-1])]
    _, _, _, idle, iowait, _, _, steal = (100 * delta / sum(deltas) for delta in deltas)
    return CpuUse(100 - idle - iowait - steal, steal)


def get_rate(records: list[Json], name: str, start_s: float, end_s: float) -> float:
    """Returns a counter's increase per second between the first and last sample in the range."""
    samples = [record for record in records if start_s <= record["time_s"] <= end_s]
    if len(samples) < 2:
        return math.nan
    first, last = samples[0], samples[-1]
    return float((last[name] - first[name]) / (last["time_s"] - first["time_s"]))


@dataclass
class Results:
    timeline: Timeline
    program: Path
    input_directory: Path
    output_directory: Path

    def find_files(self, name: str) -> list[Path]:
        directory = self.input_directory
        return sorted([*directory.rglob(name), *directory.rglob(f"{name}.xz")])

    def load_records(self, name: str) -> list[list[Json]]:
        """Returns the records of each host that wrote any."""
        return [read_records(path) for path in self.find_files(f"{name}.jsonl")]

    def load_all_records(self, name: str) -> list[Json]:
        return [record for records in self.load_records(name) for record in records]

    def _find_load_files(self, name: str) -> list[Path]:
        """Returns each load host's file of this name."""
        paths = self.find_files(name)
        if len(paths) != self.timeline.load_host_count:
            raise HarnessError(
                f"{len(paths)} of {self.timeline.load_host_count} load hosts have the file {name}"
            )
        return paths

    def merge_histograms(self, stage: Stage) -> None:
        sources = self._find_load_files(f"{stage.name}.histograms")
        paths = [self.output_directory / f"{index}.histograms" for index in range(len(sources))]
        for source, path in zip(sources, paths):
            path.write_text(read_text(source))
        merged_path = self.output_directory / f"{stage.name}.histograms"
        run_command([self.program, "bench-merge", *paths, "--histograms", merged_path])
        for path in paths:
            path.unlink()

    def get_window(self, start_s: float, end_s: float) -> Json:
        """Returns the figures of the requests that were due in this range of one stage."""
        stage = self.timeline.find_stage(start_s)
        if stage is None:
            raise HarnessError(f"no stage of the timeline contains the time {start_s} s")
        command = [self.program, "bench-merge", self.output_directory / f"{stage.name}.histograms"]
        command += ["--from", int(start_s) - stage.start_s, "--to", int(end_s) - stage.start_s]
        report = run_json(command)
        for second in report["seconds"]:
            second["second"] += stage.start_s
        for outage in report["write_outages"]:
            outage["start_s"] += stage.start_s
        return report

    def get_clock_uncertainty_ms(self) -> float:
        """Bounds the error of a load host's timestamps after `_read_history` has shifted them."""
        bounds_ns = []
        for path in self._find_load_files("stages.jsonl"):
            for first, second in itertools.pairwise(read_clock_samples(path.parent)):
                round_trip_ns = max(first["round_trip_ns"], second["round_trip_ns"])
                bounds_ns.append(abs(second["offset_ns"] - first["offset_ns"]) + round_trip_ns / 2)
        return float(max(bounds_ns)) / 1e6

    @staticmethod
    def _read_history(path: Path) -> Iterator[str]:
        """Shifts each timestamp by the clock offset that was measured next after it."""
        samples = read_clock_samples(path.parent)
        times_ns = [sample["local_time_ns"] for sample in samples[:-1]]
        for operation in read_records(path):
            for name in ("start_ns", "end_ns"):
                if operation.get(name) is not None:
                    sample = samples[bisect.bisect(times_ns, operation[name])]
                    operation[name] += sample["offset_ns"]
            yield json.dumps(operation) + "\n"

    def _check_history(self, stage: Stage) -> Json:
        path = self.output_directory / f"{stage.name}.history"
        with path.open("w") as file:
            for source in self._find_load_files(f"{stage.name}.history"):
                file.writelines(self._read_history(source))
        command = [str(self.program), "check-history", str(path), "--json"]
        command += ["--clock-uncertainty-ms", f"{self.get_clock_uncertainty_ms():.3f}"]
        result = subprocess.run(command, capture_output=True, text=True)
        if not result.stdout:
            raise HarnessError(f"cannot check {path}: {result.stderr.strip()}")
        summary: Json = json.loads(result.stdout)
        return summary

    def check_histories(self) -> list[Json]:
        with ThreadPoolExecutor() as executor:
            return list(executor.map(self._check_history, self.timeline.stages))
