"""The second site ends equal to the first, whatever fails under load."""

import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from replication_harness import SOURCE_SETTINGS, MinioServer, Replication
from s3_harness import MIB, Gateway, make_bytes

WRITER_COUNT = 4
HOT_KEY_COUNT = 5


class Workload:
    """Each writer creates, replaces and deletes its own keys, through any gateway.

    A deleted key is never written again, and a key's bodies start with increasing numbers. So a
    reader of the destination sees whether a delete was undone, or an older copy came back.
    """

    def __init__(self, replication):
        self.replication = replication
        self.gateways = [Gateway.from_cluster(replication.cluster, index) for index in range(3)]
        self.is_stopped = threading.Event()
        self.write_count = 0
        self.live_keys, self.deleted_keys = set(), []

    def send_write(self, generator, method, key, body=b""):
        """Repeats the write until it is acknowledged, which settles the earlier attempts."""
        def is_acknowledged():
            try:
                with generator.choice(self.gateways).connect() as connection:
                    connection.settimeout(3)
                    gateway = self.gateways[0]
                    connection.sendall(gateway.sign_header(
                        method, f"/photos/{key}", {"content-length": len(body)}) + body)
                    return connection.recv(12).startswith(b"HTTP/1.1 20")
            except OSError:
                return False

        wait_until(is_acknowledged, f"{method} of {key} is acknowledged")
        self.write_count += 1

    def write_keys(self, writer_index):
        generator = random.Random(writer_index)
        keys = []
        for number in itertools.count():
            if self.is_stopped.wait(0.02):
                self.live_keys.update(keys)
                return
            if len(keys) <= HOT_KEY_COUNT or generator.random() < 0.3:
                keys.append(f"{writer_index}-{number}")
                index = -1
            else:
                index = -generator.randint(1, HOT_KEY_COUNT)
            if index != -1 and generator.random() < 0.25:
                key = keys.pop(index)
                self.send_write(generator, "DELETE", key)
                self.deleted_keys.append(key)
            else:
                size = 5 * MIB if number % 400 == 399 else 4000
                self.send_write(generator, "PUT", keys[index],
                                b"%08d" % number + make_bytes(size, number))

    def wait_for_writes(self, count=200):
        target_count = self.write_count + count
        wait_until(lambda: self.write_count >= target_count, f"{count} writes are acknowledged")


def check_histories(replication, workload):
    """The destination's versions record every write that it has applied."""
    histories = {}
    pages = replication.remote.get_paginator("list_object_versions").paginate(Bucket="photos")
    for page in pages:
        for item in page.get("Versions", []):
            histories.setdefault(item["Key"], []).append(item)
    deleted_keys = set(workload.deleted_keys)
    for key, versions in histories.items():
        numbers = [replication.remote_gateway.send_request(
            "GET", f"/photos/{key}?versionId={item['VersionId']}",
            headers={"range": "bytes=0-7"}).body for item in versions]
        assert all(number.isdigit() for number in numbers)
        assert numbers == sorted(numbers, reverse=True), key
    for page in pages:
        for marker in page.get("DeleteMarkers", []):
            assert marker["Key"] in deleted_keys
            assert all(item["LastModified"] <= marker["LastModified"]
                       for item in histories.get(marker["Key"], [])), marker["Key"]


@pytest.fixture
def minio(clients, tmp_path_factory):
    server = MinioServer(tmp_path_factory.mktemp("minio"))
    try:
        server.start()
        yield server
    finally:
        server.kill()


@pytest.mark.fault
@pytest.mark.parametrize("store", ["picket", "minio"])
def test_second_site_ends_equal(request, clients, start_cluster, store):
    cluster = start_cluster(gateways=3, groups=16, settings=SOURCE_SETTINGS)
    if store == "minio":
        server = request.getfixturevalue("minio")
        remote, stop_remote, start_remote = server.gateway, server.kill, server.start
    else:
        second = start_cluster(nodes=3, monitors=1, groups=8, settings={"gateway_threads": 2})
        remote, start_remote = Gateway.from_cluster(second), second.start

        def stop_remote():
            second.inject_fault("kill", "all", power_loss=True)

    replication = Replication(cluster, remote, "photos")
    replication.remote.put_bucket_versioning(Bucket="photos",
                                             VersioningConfiguration={"Status": "Enabled"})
    workload = Workload(replication)
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        writers = [executor.submit(workload.write_keys, index) for index in range(WRITER_COUNT)]
        try:
            workload.wait_for_writes()
            replication.run("create")
            cluster.inject_fault("pause", "gateway:1")
            pause_time = time.monotonic()
            for target in ("gateway:0", "rack:1", "monitor:leader"):
                servers = cluster.inject_fault("kill", target, power_loss=True)
                workload.wait_for_writes(20)
                cluster.inject_fault("restart", target if len(servers) > 1
                                     else servers[0].replace("-", ":"))
            time.sleep(max(0, pause_time + 12 - time.monotonic()))  # Its leases expire.
            cluster.inject_fault("resume", "gateway:1")
            workload.wait_for_writes()
            stop_remote()
            cluster.run("split", "--wait")
            workload.wait_for_writes(400)
            assert replication.run_json("status")["pending_count"] > 0
            start_remote()
            cluster.wait_until_clean()
            cluster.inject_fault("partition", "rack:2")
            workload.wait_for_writes()
            cluster.inject_fault("heal", "rack:2")
            workload.wait_for_writes()
        finally:
            workload.is_stopped.set()
        for writer in writers:
            writer.result()
    replication.wait_until_delivered()
    assert set(replication.check_equality()) == workload.live_keys
    check_histories(replication, workload)
