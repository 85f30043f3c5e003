"""One run of the load generator in the background, on a known timeline."""

import contextlib
import json
import signal
import subprocess
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from harness.system import HarnessError, Json, make_command


class Load:
    """Times are seconds from second 0 of the run, which follows the warm-up."""

    def __init__(self, process: "subprocess.Popen[str]", start_time: float) -> None:
        self.start_time = start_time
        self._process = process

    def get_time_s(self) -> float:
        return time.time() - self.start_time

    def sleep_until(self, time_s: float) -> None:
        time.sleep(max(0.0, time_s - self.get_time_s()))

    def interrupt(self) -> None:
        self._process.send_signal(signal.SIGINT)

    def wait_for_report(self) -> Json:
        """Returns the report even if it shows errors or wrong results."""
        output, errors = self._process.communicate()
        if not output:
            raise HarnessError(
                f"the load generator exited with {self._process.returncode}: {errors.strip()}"
            )
        report: Json = json.loads(output)
        return report


@contextlib.contextmanager
def start_load(
    command: Sequence[object],
    config_path: Path,
    cpus: Sequence[int],
    warmup_s: float,
    connect_s: float = 2,
) -> Iterator[Load]:
    """Runs the load generator `command` on preloaded objects, and checks its history."""
    start_time = round(time.time() + connect_s + warmup_s, 3)
    arguments = [*command, "--config", config_path, "--phase", "run", "--check", "--json"]
    arguments += ["--warmup", warmup_s, "--start-time", start_time]
    with subprocess.Popen(
        make_command(arguments, cpus), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as process:
        try:
            yield Load(process, start_time)
        finally:
            process.kill()


def count_wrong_results(report: Json) -> int:
    """Counts wrong answers, keys that are not linearizable, and uploads that were not read back."""
    names = ("wrong_result_count", "violation_count", "read_back_error_count")
    return sum(report.get(name, 0) for name in names)
