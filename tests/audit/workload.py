"""Issues random operations through every API, and records each request with its reply."""

import functools
import hashlib
import json
import multiprocessing
import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness import TIMEOUT_S, wait_until

from .native_api import CHUNK_BYTES, CommandApi, LibraryApi
from .payload import compute_digest, make_body, make_metadata, make_value
from .register import ABSENT
from .s3_api import S3Api

BUCKET = "audit"
TEMPORARY_BUCKETS = ("temporary-0", "temporary-1")
API_NAMES = ("library", "command", "s3")
MIN_S3_PART_BYTES = 5 << 20
KEYS_PER_PREFIX = 12
COLD_PREFIX_COUNT = 40
# One recorder process for each entry. Short timeouts produce unknown outcomes, and the long one
# makes retries span a failover.
CLIENT_SETTINGS = (
    {"client_request_timeout_ms": 300, "client_resend_interval_ms": 20},
    {"client_request_timeout_ms": 1500, "client_cache_bytes": 0, "client_hedge_min_delay_ms": 0},
    {"client_request_timeout_ms": 10000},
)
# The uploaders' clients keep the default chunk size, so that they send large bodies whole.
UPLOADER_SETTINGS = (
    {"client_request_timeout_ms": 1500, "client_chunk_bytes": 4 << 20},
    {"client_request_timeout_ms": 10000, "client_chunk_bytes": 4 << 20},
)
MIN_MEDIA_BYTES, MAX_MEDIA_BYTES = 100 << 10, 10 << 20
UPLOADER_COUNT = 4
# The gateways' client_request_timeout_ms: an abandoned S3 write takes effect within it, or never.
ABANDONED_WRITE_LIMIT_MS = 3000
LIBRARY_THREAD_COUNT = 7
MEAN_IDLE_S = 0.012
MEAN_UPLOAD_IDLE_S = 0.3


def get_source_address(client_index):
    return f"127.0.0.{70 + client_index}"


def compute_etag(api, body, part_bytes):
    if api.name != "s3" or part_bytes is None:
        return hashlib.md5(body).hexdigest()
    digests = [hashlib.md5(body[offset:offset + part_bytes]).digest()
               for offset in range(0, len(body), part_bytes)]
    return f"{hashlib.md5(b''.join(digests)).hexdigest()}-{len(digests)}"


class Session:
    """Performs one operation at a time through `api`, and appends it to its own history file."""

    def __init__(self, api, name, output_directory):
        self.api = api
        self.name = name
        self.history = (output_directory / f"history-{name}.jsonl").open("a", buffering=1)

    def perform(self, request, body=b""):
        return self.record_operation(request, self.api.call(request, body))

    def record_operation(self, request, reply):
        operation = {"api": self.api.name, "client": self.name, **request, **reply}
        if operation["code"] == "abandoned":
            operation["code"] = request["abandoned_code"]
            operation["end_ns"] += ABANDONED_WRITE_LIMIT_MS * 1_000_000
        received = operation.pop("body", b"")
        operation.pop("metadata", None)
        if request["op"] == "get":
            operation.update(byte_count=len(received), digest=compute_digest(received))
        self.history.write(json.dumps(operation) + "\n")
        return operation


class Worker(Session):
    def __init__(self, api, name, workload):
        super().__init__(api, name, workload.output_directory)
        self.random = random.Random(f"{workload.seed}/{name}")
        self.write_counts = workload.write_counts
        self.put_count = 0
        self.unique_key_count = 0
        self.cached_replies = {}  # By key.

    def choose_target(self):
        if self.random.random() < 0.2:
            return {"bucket": BUCKET, "key": "hot/00"}
        prefix = self.random.choice(["hot", f"cold/{self.random.randrange(COLD_PREFIX_COUNT)}"])
        return {"bucket": BUCKET, "key": f"{prefix}/{self.random.randrange(KEYS_PER_PREFIX):02}"}

    def choose_body_options(self, key):
        """Returns a size, and how to transfer it."""
        draw = self.random.random()
        is_hot = key.startswith("hot/")  # Few others are large, which keeps recovery short.
        if is_hot and draw < 0.004 and self.api.name == "s3":
            return MIN_S3_PART_BYTES + self.random.randint(1, 9999), {
                "part_bytes": MIN_S3_PART_BYTES}
        if draw < (0.12 if is_hot else 0.03):
            size = self.random.randint(CHUNK_BYTES, 5 * CHUNK_BYTES)
            part_bytes = size if self.api.name == "s3" else 100_000
            return size, self.random.choice([{}, {"stream": True}, {"part_bytes": part_bytes}])
        return 0 if draw > 0.99 else self.random.randint(1, 4096), {}

    def make_put(self, target, body_options=None):
        """Returns a request and its body."""
        self.put_count += 1
        size, options = body_options or self.choose_body_options(target["key"])
        value = make_value(self.name, self.put_count, size)
        body = make_body(value)
        request = {"op": "put", **target, "value": value, "metadata": make_metadata(value)}
        if self.api.name != "command":
            request.update(options, etag=compute_etag(self.api, body, options.get("part_bytes")))
        return request, body

    def put_object(self, target, body_options=None):
        if self.perform(*self.make_put(target, body_options))["code"] == "ok":
            with self.write_counts.get_lock():
                self.write_counts[API_NAMES.index(self.api.name)] += 1

    def delete_object(self, target):
        self.perform({"op": "delete", **target})

    def get_object(self, target):
        offset = self.random.choice([0, self.random.randrange(2048), CHUNK_BYTES - 10])
        length = self.random.choice([1, 100, 2 * CHUNK_BYTES])
        options = self.random.choice([{}, {}, {}, {"stream": True}, {"range": [offset, length]},
                                      {"suffix_length": length}])
        self.perform({"op": "get", **target, **options})

    def stat_object(self, target):
        return self.perform({"op": "stat", **target})

    def write_conditionally(self, target):
        operation = self.stat_object(target)
        if operation["code"] != "ok" or self.random.random() < 0.1:
            return self.put_object({**target, "if_absent": True, "expected_value": ABSENT})
        info = operation["object"]
        condition = {"if_version": info["version"]} if "version" in info else {
            "if_etag": info["etag"]}
        write = self.random.choice([self.put_object] * 3 + [self.delete_object])
        write({**target, **condition, "expected_value": info["metadata"].get("value")})

    def list_neighbors(self, target):
        prefix = target["key"].rpartition("/")[0] + "/"
        self.perform({"op": "list", "bucket": target["bucket"], "prefix": prefix,
                      "start_after": self.random.choice(["", "", target["key"]]),
                      "limit": self.random.choice([3, 1000, 1000])})

    def get_unique_target(self, index):
        return {"bucket": BUCKET,
                "key": f"unique/{self.name}/{index // KEYS_PER_PREFIX}/{index % KEYS_PER_PREFIX}"}

    def put_unique_key(self, _):
        """No later put hides the loss of this one."""
        self.put_object(self.get_unique_target(self.unique_key_count))
        self.unique_key_count += 1

    def revisit_unique_key(self, _):
        age = self.random.choice([1, self.random.randint(0, self.unique_key_count)])
        action = self.random.choice([self.get_object, self.list_neighbors, self.delete_object])
        action(self.get_unique_target(max(0, self.unique_key_count - age)))

    def run_object_action(self):
        weights = {self.get_object: 45, self.stat_object: 8, self.put_object: 12,
                   self.delete_object: 3, self.write_conditionally: 10, self.list_neighbors: 3,
                   self.put_unique_key: 5, self.revisit_unique_key: 4}
        self.random.choices(list(weights), list(weights.values()))[0](self.choose_target())

    def run_cache_action(self):
        """Revalidates an object by its date, as a CDN does through S3."""
        target = self.choose_target()
        if cached := self.cached_replies.get(target["key"]):
            target.update(if_modified_since=cached["object"]["last_modified"],
                          expected_value=cached["object"]["metadata"].get("value"))
        operation = self.perform({"op": "get", **target})
        if operation["code"] == "ok":
            self.cached_replies[target["key"]] = operation

    def run_bucket_action(self):
        bucket = self.random.choice(TEMPORARY_BUCKETS)
        target = {"bucket": bucket, "key": f"key/{self.random.randrange(2)}"}
        action = self.random.choice(
            ["create_bucket", "delete_bucket", "delete_bucket", self.put_object, self.get_object,
             self.list_neighbors, self.delete_object, self.delete_object])
        if callable(action):
            action(target)
        else:
            self.perform({"op": action, "bucket": bucket})


class Uploader:
    """Writes through one client, and reads the result at once through others."""

    def __init__(self, workers):
        self.workers = workers
        self.random = workers[0].random
        self.key_count = 0

    def choose_body_options(self):
        if self.random.random() < 0.7:
            return self.random.randint(1, 16 << 10), {}
        exponent = self.random.random() ** 2
        size = int(MIN_MEDIA_BYTES * (MAX_MEDIA_BYTES / MIN_MEDIA_BYTES) ** exponent)
        return size, self.random.choice([{}, {}, {"stream": True},
                                         {"part_bytes": MIN_S3_PART_BYTES}])

    def write_and_read(self, target, is_delete):
        writer, reader, other_reader = self.random.sample(self.workers, 3)
        reader.get_object(target)  # The reader may cache the old body, or the key's absence.
        if is_delete:
            writer.delete_object(target)
        else:
            writer.put_object(target, self.choose_body_options())
        reader.get_object(target)
        self.random.choice([other_reader.get_object, other_reader.list_neighbors])(target)

    def run_action(self):
        """Creates a key, may replace it, and deletes an older one, which bounds the live data."""
        target = self.workers[0].get_unique_target(self.key_count)
        for _ in range(self.random.choice([1, 1, 2])):
            self.write_and_read(target, is_delete=False)
        if self.key_count >= KEYS_PER_PREFIX and self.random.random() < 0.9:
            old_target = self.workers[0].get_unique_target(self.key_count - KEYS_PER_PREFIX)
            self.write_and_read(old_target, is_delete=True)
        self.key_count += 1
        time.sleep(self.random.expovariate(1 / MEAN_UPLOAD_IDLE_S))


class Workload:
    """The recorder processes. Each has one library client, and connections to both gateways."""

    def __init__(self, cluster, driver, output_directory, seed):
        self.cluster = cluster
        self.driver = driver
        self.output_directory = output_directory
        self.seed = seed
        self.credentials = cluster.read_record()["s3"]
        self.is_stopping = multiprocessing.RawValue("b", False)
        self.write_counts = multiprocessing.Array("q", len(API_NAMES))
        self.driver_pids = multiprocessing.Array("q", len(CLIENT_SETTINGS))
        self.processes = [multiprocessing.Process(target=self.run_recorder, args=(index,))
                          for index in range(len(CLIENT_SETTINGS))]
        self.processes.append(multiprocessing.Process(target=self.run_uploaders))
        for process in self.processes:
            process.start()

    def connect_library(self, client_index, settings):
        return LibraryApi(self.driver, self.cluster.config, {
            "client_chunk_bytes": CHUNK_BYTES, "source_address": get_source_address(client_index),
            **settings})

    def run_uploaders(self):
        libraries = [self.connect_library(index, settings)
                     for index, settings in enumerate(UPLOADER_SETTINGS)]
        actions = []
        for index in range(UPLOADER_COUNT):
            apis = [*libraries, S3Api(self.credentials, 0), S3Api(self.credentials, 1)]
            workers = [Worker(api, f"upload-{index}-{number}", self)
                       for number, api in enumerate(apis)]
            actions.append((Uploader(workers).run_action, workers[0].random))
        self.run_threads(actions)
        for library in libraries:
            library.close()

    def run_recorder(self, index):
        library = self.connect_library(index, CLIENT_SETTINGS[index])
        self.driver_pids[index] = library.process.pid
        roles = [(library, Worker.run_object_action)] * LIBRARY_THREAD_COUNT
        roles += [(S3Api(self.credentials, gateway), Worker.run_object_action)
                  for gateway in (0, 1, index % 2)]
        roles.append((library, Worker.run_bucket_action))
        if index == 0:
            command = CommandApi(self.cluster.config, self.output_directory / "download")
            roles.append((command, Worker.run_object_action))
        else:
            roles.append((S3Api(self.credentials, index % 2), Worker.run_bucket_action))
        roles.append((S3Api(self.credentials, index % 2), Worker.run_cache_action))
        workers = [(Worker(api, f"{index}-{number}", self), action)
                   for number, (api, action) in enumerate(roles)]
        self.run_threads([(functools.partial(action, worker), worker.random)
                          for worker, action in workers])
        library.close()

    def run_threads(self, actions):
        with ThreadPoolExecutor(len(actions)) as executor:
            futures = [executor.submit(self.repeat_action, *entry) for entry in actions]
        for future in futures:
            future.result()

    def repeat_action(self, action, generator):
        try:
            while not self.is_stopping.value:
                action()
                time.sleep(generator.expovariate(1 / MEAN_IDLE_S))
        finally:
            self.is_stopping.value = True

    def wait_for_writes(self, minimum_counts):
        """Waits until each API has had `minimum_counts[name]` further puts acknowledged."""
        targets = [count + minimum_counts.get(name, 0)
                   for name, count in zip(API_NAMES, self.write_counts)]

        def has_enough_writes():
            assert not self.is_stopping.value, "a recorder failed"
            return all(count >= target for count, target in zip(self.write_counts, targets))

        wait_until(has_enough_writes, f"{minimum_counts} puts are acknowledged")

    def stop(self):
        """Returns whether every recorder ended without an error."""
        self.is_stopping.value = True
        for process in self.processes:
            process.join(2 * TIMEOUT_S)
            process.kill()
        return all(process.exitcode == 0 for process in self.processes)
