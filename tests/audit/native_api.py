"""The native API: the client library through native_driver.cc, and the `picket` command."""

import itertools
import json
import queue
import subprocess
import threading
import time
from pathlib import Path

from harness import (EXIT_CONDITION_FAILED, EXIT_FAILED, EXIT_NOT_FOUND, EXIT_UNAVAILABLE,
                     REPOSITORY, TIMEOUT_S, run_picket, wait_until)

CHUNK_BYTES = 64 << 10  # Small chunks make chunked objects cheap.
LIBRARY_DIRECTORY = REPOSITORY / "build/release"
EXIT_CODES = {0: "ok", EXIT_NOT_FOUND: "not_found", EXIT_CONDITION_FAILED: "condition_failed",
              EXIT_UNAVAILABLE: "unknown"}


def build_driver(output_directory):
    """Compiles the driver with only the public headers and the shared library."""
    driver = output_directory / "native_driver"
    subprocess.run(["ccache", "g++", "-std=c++20", "-O1", f"-I{REPOSITORY}/include", "-c",
                    Path(__file__).with_name("native_driver.cc"), "-o", f"{driver}.o"], check=True)
    subprocess.run(["g++", f"{driver}.o", f"-L{LIBRARY_DIRECTORY}", "-lpicket",
                    f"-Wl,-rpath,{LIBRARY_DIRECTORY}", "-o", driver], check=True)
    return driver


class LibraryApi:
    """One client of the library, which runs up to `concurrency` calls of any threads at once."""

    name = "library"

    def __init__(self, driver, config, settings, concurrency=16):
        command = [driver, config, str(concurrency),
                   *(f"{name}={value}" for name, value in settings.items())]
        wait_until(lambda: self.start_driver(command), "the driver is connected")
        self.timeout_ms = settings.get("client_request_timeout_ms")
        self.ids = itertools.count()
        self.reply_queues = {}
        self.input_lock = threading.Lock()
        threading.Thread(target=self.read_replies, daemon=True).start()

    def start_driver(self, command):
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        if self.process.stdout.readline():
            return True
        assert self.process.wait() == 1, f"the driver exited with {self.process.returncode}"
        return False

    def read_replies(self):
        while line := self.process.stdout.readline():
            reply = json.loads(line)
            reply["body"] = self.process.stdout.read(reply.pop("byte_count"))
            self.reply_queues.pop(reply.pop("id")).put(reply)
        for reply_queue in list(self.reply_queues.values()):
            reply_queue.put(None)

    def encode_call(self, request, body):
        """Returns the arguments for send_bytes() and finish_call()."""
        request_id = next(self.ids)
        reply_queue = self.reply_queues[request_id] = queue.SimpleQueue()
        header = json.dumps({**request, "id": request_id, "byte_count": len(body)})
        return header.encode() + b"\n" + body, reply_queue

    def send_bytes(self, messages):
        with self.input_lock:
            self.process.stdin.write(messages)
            self.process.stdin.flush()

    def finish_call(self, reply_queue):
        reply = reply_queue.get(timeout=TIMEOUT_S)
        assert reply, f"the driver exited with {self.process.wait()}"
        return {**reply, "timeout_ms": self.timeout_ms}

    def call(self, request, body):
        message, reply_queue = self.encode_call(request, body)
        self.send_bytes(message)
        return self.finish_call(reply_queue)

    def close(self):
        self.process.stdin.close()
        assert self.process.wait(TIMEOUT_S) == 0, f"the driver exited: {self.process.returncode}"


def parse_info(info):
    return {**info, "version": [int(number) for number in info["version"].split("-")]}


class CommandApi:
    """Runs `picket` once for each operation, for one thread."""

    name = "command"

    def __init__(self, config, download_path):
        self.config = config
        self.download_path = download_path

    def format_arguments(self, request):
        if request["op"] == "list":
            return ["list", f"{request['bucket']}/{request['prefix']}", "--limit", request["limit"],
                    "--start-after", request["start_after"]]
        arguments = [request["op"], f"{request['bucket']}/{request['key']}"]
        arguments += {"put": ["-"], "get": [self.download_path]}.get(request["op"], [])
        arguments += [f"--metadata={name}={text}"
                      for name, text in request.get("metadata", {}).items()]
        if request.get("if_absent"):
            arguments.append("--if-absent")
        if "if_version" in request:
            arguments.append("--if-version={}-{}".format(*request["if_version"]))
        if "range" in request:
            arguments.append("--range={}+{}".format(*request["range"]))
        if "suffix_length" in request:
            arguments.append(f"--range=-{request['suffix_length']}")
        return arguments

    def call(self, request, body):
        start_ns = time.monotonic_ns()
        result = run_picket(*self.format_arguments(request), "--config", self.config, "--json",
                            f"--set=client_chunk_bytes={CHUNK_BYTES}", input=body,
                            expected_code=None)
        reply = {"code": EXIT_CODES.get(result.returncode, f"exit_{result.returncode}"),
                 "message": result.stderr, "start_ns": start_ns, "end_ns": time.monotonic_ns()}
        if result.returncode == EXIT_FAILED and "the range starts at" in result.stderr:
            reply["code"] = "invalid_range"
        if reply["code"] != "ok":
            return reply
        output = json.loads(result.stdout)
        if request["op"] == "list":
            reply["objects"] = [parse_info(info) for info in output["objects"]]
            if output["next_start_after"] is not None:
                reply["next_start_after"] = output["next_start_after"]
        elif request["op"] == "put":
            reply["version"] = parse_info(output)["version"]
        elif request["op"] != "delete":
            reply["object"] = parse_info(output)
        if request["op"] == "get":
            reply["body"] = self.download_path.read_bytes()
        return reply
