"""Commands, Debian packages, CPU sets and CPU accounting."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
DEFAULT_PROGRAM = REPOSITORY / "build/release/bin/picket"
MIB = 1 << 20

Json = dict[str, Any]


class HarnessError(Exception):
    """A failure whose message is meant for the user."""


def run_main(main: Callable[[], int]) -> None:
    """Runs `main` so that SIGTERM, like SIGINT, unwinds it and stops its clusters."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        sys.exit(main())
    except HarnessError as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        sys.exit("interrupted")


def make_command(arguments: Iterable[object], cpus: Sequence[int] = ()) -> list[str]:
    prefix = ["taskset", "--cpu-list", ",".join(map(str, cpus))] if cpus else []
    return prefix + [str(argument) for argument in arguments]


def run_command(arguments: Iterable[object], cpus: Sequence[int] = ()) -> str:
    """Returns the standard output. Raises HarnessError if the command fails."""
    command = make_command(arguments, cpus)
    try:
        result = subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL)
    except OSError as error:
        raise HarnessError(f"cannot run {command[0]}: {error.strerror}") from error
    if result.returncode != 0:
        raise HarnessError(
            f"`{' '.join(command)}` exited with {result.returncode}: "
            f"{(result.stderr or result.stdout).strip()[-2000:]}"
        )
    return result.stdout


def run_json(arguments: Iterable[object], cpus: Sequence[int] = ()) -> Json:
    result: Json = json.loads(run_command([*arguments, "--json"], cpus))
    return result


def install_packages(packages: Sequence[str]) -> None:
    """Installs those of the Debian `packages` that are missing."""
    installed = run_command(["dpkg-query", "--show", "-f", "${db:Status-Status} ${Package}\n"])
    missing = [name for name in packages if f"installed {name}" not in installed.splitlines()]
    if not missing:
        return
    print(f"Installing {' '.join(missing)}", flush=True)
    apt_get = ["sudo"] if os.geteuid() != 0 else []
    apt_get += ["env", "DEBIAN_FRONTEND=noninteractive", "apt-get"]
    run_command([*apt_get, "update"])
    run_command([*apt_get, "install", "--yes", "--no-install-recommends", *missing])


def parse_cpu_list(text: str) -> list[int]:
    """Parses a list such as 0-3,8."""
    cpus: list[int] = []
    for part in text.split(","):
        first, _, last = part.partition("-")
        cpus += range(int(first), int(last or first) + 1)
    if not cpus or not set(cpus) <= os.sched_getaffinity(0):
        raise ValueError(text)
    return cpus


def parse_assignment(text: str) -> tuple[str, str]:
    name, value = text.split("=", 1)
    return name, value


def get_cpu_seconds(pids: Iterable[int]) -> float:
    """Returns the user and system time of all threads of the processes."""
    tick_count = 0
    for pid in pids:
        try:
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        except OSError as error:
            raise HarnessError(f"the server with pid {pid} has exited") from error
        tick_count += int(fields[11]) + int(fields[12])
    return tick_count / os.sysconf("SC_CLK_TCK")


def get_disk_bytes(directory: Path) -> int:
    """Files may disappear meanwhile."""
    byte_count = 0
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            byte_count += path.stat().st_blocks * 512
    return byte_count


def get_steal_seconds() -> float:
    """Returns how long the CPUs of this virtual machine have waited for its host's."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def wait_until(is_done: Callable[[], bool], timeout_s: float, description: str) -> None:
    deadline = time.monotonic() + timeout_s
    while not is_done():
        if time.monotonic() > deadline:
            raise HarnessError(f"timeout after {timeout_s:g} s while waiting until {description}")
        time.sleep(0.25)


@contextlib.contextmanager
def create_work_directory(parent: Path, is_kept: bool = False) -> Iterator[Path]:
    parent.mkdir(parents=True, exist_ok=True)
    directory = Path(tempfile.mkdtemp(prefix="run-", dir=parent)).resolve()
    try:
        yield directory
    finally:
        if not is_kept:
            shutil.rmtree(directory, ignore_errors=True)
