"""Drives a local cluster through the `picket` command, as a user would."""

import fcntl
import functools
import json
import os
import random
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path

from defect_reports import check_for_defects

REPOSITORY = Path(__file__).resolve().parent.parent
PICKET = Path(os.environ.get("PICKET_BINARY", REPOSITORY / "build/release/bin/picket")).resolve()
IS_SANITIZED = "PICKET_IS_SANITIZED" in os.environ
IMAGE = REPOSITORY / "examples/fence.jpg"

# A symbolizer would stall each server at its first suppressed report. check_for_defects() names the
# frames afterwards.
os.environ.setdefault("TSAN_OPTIONS", "symbolize=0 stack_trace_format='    #%n (%m+%o)' "
                                      f"suppressions='{REPOSITORY}/tests/tsan_suppressions.txt'")
os.environ.setdefault("UBSAN_OPTIONS", "print_stacktrace=1")

# No test measures speed: this only ends a wait for something that will never happen.
TIMEOUT_S = 180
THINK_TIME_S = 0.1
MAX_SMALL_PORT_COUNT = 10

EXIT_FAILED = 1
EXIT_USAGE = 2
EXIT_NOT_FOUND = 3
EXIT_CONDITION_FAILED = 4
EXIT_UNAVAILABLE = 5

SHORT_TIMEOUT = ("--set", "client_request_timeout_ms=2000")


def run_picket(*arguments, expected_code=0, binary=PICKET, **options):
    """Returns the finished process, with `stderr` as text. `expected_code=None` accepts any."""
    result = subprocess.run([binary, *map(str, arguments)], capture_output=True,
                            timeout=2 * TIMEOUT_S, **options)
    result.stderr = result.stderr.decode(errors="replace")
    check_for_defects(result.stderr, f"picket {arguments}")
    assert expected_code in (None, result.returncode), f"picket {arguments}: {result.stderr}"
    return result


def wait_until(get_result, description):
    """Returns the first true value of `get_result()`."""
    deadline = time.monotonic() + TIMEOUT_S
    while not (result := get_result()):
        assert time.monotonic() < deadline, f"timed out waiting until {description}"
        time.sleep(0.1)
    return result


@functools.cache
def open_port_locks():
    return open(Path(tempfile.gettempdir()) / f"picket-test-ports-{os.getuid()}.lock", "a")


def find_free_ports(count):
    """Returns the first of `count` consecutive free ports, below the ephemeral range.

    A byte-range lock keeps parallel test processes from choosing them before a server binds them.
    The locks last until the process exits and fragment their range, so a large `count` has its own.
    """
    port_range = (20000, 32000) if count <= MAX_SMALL_PORT_COUNT else (12000, 19000)
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        assert time.monotonic() < deadline, f"no {count} consecutive free ports in {port_range}"
        first_port = random.SystemRandom().randrange(*port_range)
        try:
            fcntl.lockf(open_port_locks(), fcntl.LOCK_EX | fcntl.LOCK_NB, count, first_port)
            for port in range(first_port, first_port + count):
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
            return first_port
        except OSError:
            continue


def format_options(options):
    """Converts read_fraction=0.5 to --read-fraction 0.5, and body_dirs=True to --body-dirs."""
    return [text for name, value in options.items()
            for text in ("--" + name.replace("_", "-"), str(value))[:1 if value is True else 2]]


def format_assignments(option, values):
    return [f"{option}={name}={value if isinstance(value, str) else json.dumps(value)}"
            for name, value in values.items()]


class Cluster:
    """`binary` is the program that starts the servers and runs the commands."""

    def __init__(self, directory, binary=PICKET):
        self.directory = Path(directory)
        self.binary = binary
        self.config = self.directory / "client.toml"
        self.loads = []

    def start(self, settings=None, **options):
        if not self.config.exists():
            options = {"groups": 32, "base_port": find_free_ports(4), **options}
        run_picket("local", "up", "--dir", self.directory, "--timeout", TIMEOUT_S,
                   *format_options(options), *format_assignments("--set", settings or {}),
                   binary=self.binary)

    def stop(self):
        run_picket("local", "down", "--dir", self.directory, binary=self.binary)

    def close(self):
        for load in self.loads:
            load.process.kill()
            load.process.wait()
        if (self.directory / "cluster.json").exists():
            self.stop()

    def run(self, *arguments, **options):
        return run_picket(*arguments, "--config", self.config, **{"binary": self.binary, **options})

    def run_json(self, *arguments, **options):
        return json.loads(self.run(*arguments, "--json", **options).stdout)

    def put(self, path, body, *arguments, **options):
        return self.run("put", path, "-", *arguments, input=body, **options)

    def get(self, path, *arguments, **options):
        return self.run("get", path, "-", *arguments, **options).stdout

    def inject_fault(self, action, target, binary=None, **parameters):
        """Returns the names of the servers that `target` selected."""
        result = run_picket("local", "fault", "--dir", self.directory, action, target, "--json",
                            *format_assignments("--param", parameters),
                            binary=binary or self.binary)
        return json.loads(result.stdout)["servers"]

    def read_record(self):
        return json.loads((self.directory / "cluster.json").read_text())

    def get_process(self, role, server_id):
        return next(process for process in self.read_record()["processes"]
                    if (process["role"], process["id"]) == (role, server_id))

    def get_status(self):
        return self.run_json("status")

    def wait_for_status(self, is_reached, description):
        def get_matching_status():
            result = self.run("status", "--json", *SHORT_TIMEOUT, expected_code=None)
            status = json.loads(result.stdout) if result.returncode == 0 else None
            return status and is_reached(status) and status

        return wait_until(get_matching_status, description)

    def wait_until_down(self, *node_ids):
        return self.wait_for_status(
            lambda status: not any(node["up"] for node in status["nodes"]
                                   if node["id"] in node_ids),
            f"nodes {node_ids} are down")

    def wait_until_active(self):
        return self.wait_for_status(
            lambda status: status["groups"]["active"] == status["groups"]["total"] > 0,
            "every group is active")

    def wait_until_clean(self):
        return self.wait_for_status(
            lambda status: status["groups"]["clean"] == status["groups"]["total"] > 0,
            "every group is clean")

    def wait_for_state_write(self, node_id):
        """Returns once the node has started and finished a write of its state file."""
        path = Path(self.get_process("node", node_id)["data_dir"]) / "store-state"
        for _ in range(3):
            content = path.read_bytes()
            wait_until(lambda: path.read_bytes() != content, "the node writes its state file")

    def wait_until_healthy(self):
        return self.wait_for_status(lambda status: status["health"] == "ok", "the health is ok")

    def scrub(self):
        return self.run_json("scrub", "--wait", "--timeout", TIMEOUT_S)

    def start_load(self, binary=None, initial_write_count=100, **options):
        self.loads.append(Load(self, f"load-{len(self.loads)}", binary or self.binary, options))
        self.loads[-1].wait_for_writes(initial_write_count)
        return self.loads[-1]

    def check_logs(self):
        for log in self.directory.glob("logs/*.log"):
            check_for_defects(log.read_text(errors="replace"), log)

    def print_diagnostics(self):
        print(f"The files of the cluster are in {self.directory}.")
        for command in (("status", "--nodes"), ("events",)):
            result = self.run(*command, *SHORT_TIMEOUT, expected_code=None)
            print(result.stdout.decode(errors="replace"), result.stderr)
        if (self.directory / "cluster.json").exists() and self.read_record()["partitions"]:
            print(subprocess.getoutput("/usr/sbin/nft list ruleset"))
        for log in sorted(self.directory.glob("logs/*.log")):
            print(f"--- {log.name}", *log.read_text(errors="replace").splitlines()[-6:], sep="\n")


def get_closed_loop_options(binary, rate, client_count):
    """Returns options that send at most `rate` requests a second, and fewer to a slow cluster."""
    # Release 0.4.0 has no --think-time.
    if binary != PICKET:
        return {"concurrency": client_count}
    return {"concurrency": max(client_count, round(rate * THINK_TIME_S)),
            "think_time": THINK_TIME_S}


class Load:
    """A running `picket bench`: 88% reads, Zipf keys, replaces and deletes, with a history.

    It is an open loop against the release build. Against a sanitized one it is a closed loop,
    because an open loop without errors asserts a speed. With `expects_errors` it stays open.
    """

    def __init__(self, cluster, name, binary, options):
        self.cluster = cluster
        self.history = cluster.directory / f"{name}.jsonl"
        self.report = cluster.directory / f"{name}.json"
        self.errors = cluster.directory / f"{name}.err"
        options = {"rate": 600, "duration": 1800, "objects": 300, "size": 4096, "clients": 3,
                   "read_fraction": 0.88, "delete_fraction": 0.02, "zipf": 0.99, "seed": 1,
                   "key_prefix": f"{name}/", **options}
        if not options.pop("expects_errors", False) and IS_SANITIZED:
            options |= get_closed_loop_options(binary, options.pop("rate"), options["clients"])
        self.history.touch()
        with self.report.open("w") as report, self.errors.open("w") as errors:
            self.process = subprocess.Popen(
                [binary, "bench", "--config", cluster.config, "--history", self.history,
                 "--read-back", "--json", *format_options(options)], stdout=report, stderr=errors)

    def wait_for_writes(self, count=100):
        """Waits until `count` writes that start after this call are acknowledged."""
        start_ns = time.time_ns()
        write_count = 0
        with self.history.open("rb") as history:
            history.seek(0, os.SEEK_END)

            def has_enough_writes():
                nonlocal write_count
                assert self.process.poll() is None, self.errors.read_text()
                for line in history:
                    # The first and the last line may be incomplete.
                    if line.startswith(b"{") and line.endswith(b"\n"):
                        operation = json.loads(line)
                        write_count += (operation["op"] == "put" and operation["outcome"] == "ok"
                                        and operation["start_ns"] > start_ns)
                return write_count >= count

            wait_until(has_enough_writes, f"{count} writes are acknowledged")

    def stop(self):
        """Ends the load after a final read of every key, and returns the report."""
        self.process.send_signal(signal.SIGINT)
        assert self.process.wait(TIMEOUT_S) == 0, self.errors.read_text()
        report = json.loads(self.report.read_text())
        assert report["wrong_result_count"] == 0
        assert report["read_back_count"] > 0
        return report

    def finish(self):
        """Checks the promises on a cluster whose faults have ended, and returns the report.

        The history includes a final read of every key, so a lost write makes it non-linearizable.
        """
        self.cluster.wait_until_clean()
        self.wait_for_writes()
        report = self.stop()
        run_picket("check-history", self.history)
        self.cluster.wait_until_clean()
        assert self.cluster.scrub()["mismatch_count"] == 0
        return report
