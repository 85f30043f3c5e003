"""Every acknowledged write gets its event, whatever fails, and a bad webhook harms only itself."""

import collections
import hashlib
import http.client
import itertools
import random
import threading

import pytest

from harness import wait_until
from s3_harness import Gateway, start_small_cluster
from webhook_harness import (ACCEPTANCE, SECRET, SETTINGS, find_backlog, format_response,
                             put_objects, read_delivery_metric, subscribe_bucket, wait_for_error)

pytestmark = pytest.mark.fault

HOUR_MS = 3_600_000


class Writers:
    """Each thread overwrites and deletes its own keys, through random gateways."""

    def __init__(self, gateways, thread_count=6):
        self.gateways = gateways
        self.acknowledged = []  # Of (key, ETag). A delete has no ETag.
        self.attempted = set()
        self.is_stopped = threading.Event()
        self.threads = [threading.Thread(target=self.write_keys, args=(index,), daemon=True)
                        for index in range(thread_count)]
        for thread in self.threads:
            thread.start()

    def write_keys(self, index):
        generator = random.Random(index)
        for number in itertools.count():
            if self.is_stopped.wait(0.02):
                return
            key = f"{index}/{generator.choice([number, generator.randrange(10)])}"
            body = b"" if generator.random() < 0.2 else f"{index}-{number}".encode()
            write = (key, hashlib.md5(body).hexdigest() if body else None)
            self.attempted.add(write)
            try:
                response = generator.choice(self.gateways).send_request(
                    "PUT" if body else "DELETE", f"/photos/{key}", body)
            except (OSError, http.client.HTTPException):
                continue
            if response.status in (200, 204):
                self.acknowledged.append(write)

    def wait_for_writes(self, count=150):
        total = len(self.acknowledged) + count
        wait_until(lambda: len(self.acknowledged) >= total, f"{count} writes are acknowledged")

    def stop(self):
        self.is_stopped.set()
        for thread in self.threads:
            thread.join()


def group_by_key(writes):
    etags = collections.defaultdict(list)
    for key, etag in writes:
        etags[key].append(etag)
    return etags


def is_subsequence(items, sequence):
    remaining = iter(sequence)
    return all(item in remaining for item in items)


def check_events(writers, receiver):
    """In the order of `sequencer`, each key's events include its acknowledged writes."""
    def list_delivered_writes():
        events = sorted(receiver.list_events(), key=lambda event: event.object["sequencer"])
        return [(event.key, event.object.get("eTag")) for event in events]

    def has_every_write():
        delivered = group_by_key(list_delivered_writes())
        return all(is_subsequence(etags, delivered[key])
                   for key, etags in group_by_key(writers.acknowledged).items())

    wait_until(has_every_write, "every acknowledged write has its event")
    assert set(list_delivered_writes()) <= writers.attempted
    bodies = {}
    for event in receiver.attempts:
        assert event.is_signed_with(SECRET)
        assert bodies.setdefault(event.headers["webhook-id"], event.body) == event.body


def test_every_acknowledged_write_gets_its_event(start_cluster, receiver):
    cluster = start_cluster(gateways=2, groups=16,
                            settings={**SETTINGS, "gateway_webhook_timeout_ms": 3000})
    gateways = [Gateway.from_cluster(cluster, index) for index in range(2)]
    subscribe_bucket(cluster, gateways[0], "photos", receiver.url)
    writers = Writers(gateways)
    try:
        writers.wait_for_writes()
        # The gateway dies with requests in flight.
        receiver.make_response = lambda event: None
        writers.wait_for_writes()
        cluster.inject_fault("kill", "gateway:0")
        receiver.stop()
        (monitor,) = cluster.inject_fault("kill", "monitor:leader")
        cluster.inject_fault("kill", "rack:1", power_loss=True)
        writers.wait_for_writes()
        for target in ("gateway:0", monitor.replace("-", ":"), "rack:1"):
            cluster.inject_fault("restart", target)
        cluster.run("split", "--groups", 32, "--wait")
        writers.wait_for_writes()

        # The backlog drains through further failures.
        generator = random.Random(1)
        receiver.make_response = lambda event: generator.choice(
            [ACCEPTANCE] * 8 + [format_response(500), b""])
        receiver.start()
        writers.wait_for_writes()
        cluster.wait_until_clean()
        cluster.inject_fault("kill", "gateway:1")
        cluster.inject_fault("kill", "rack:2", power_loss=True)
        writers.wait_for_writes()
        for target in ("gateway:1", "rack:2"):
            cluster.inject_fault("restart", target)
        receiver.accept_events()
        writers.wait_for_writes()
    finally:
        writers.stop()
    check_events(writers, receiver)
    cluster.wait_for_status(lambda status: find_backlog(status, "photos").get("pending_count") == 0,
                            "no event is pending")


def test_backlog_survives_a_power_loss_of_everything(start_cluster, receiver):
    cluster, gateway = start_small_cluster(start_cluster, **SETTINGS)
    receiver.stop()
    subscribe_bucket(cluster, gateway, "photos", receiver.url)
    keys = [str(number) for number in range(100)]
    put_objects(gateway, "photos", *keys)
    wait_for_error(cluster, "photos", "Connection refused")
    cluster.inject_fault("kill", "all", power_loss=True)
    receiver.start()
    cluster.inject_fault("restart", "all")
    receiver.wait_for_keys(*keys)
    cluster.wait_for_status(lambda status: find_backlog(status, "photos").get("last_error") == "",
                            "the error is gone")


def test_hung_webhook_delays_nothing_else(start_cluster, start_receiver):
    # No timeout can end the hung requests, so whatever waited for them would never finish.
    cluster, gateway = start_small_cluster(start_cluster, **SETTINGS, gateway_webhook_concurrency=4,
                                           gateway_webhook_timeout_ms=HOUR_MS,
                                           gateway_shutdown_timeout_ms=HOUR_MS)
    hung, healthy = start_receiver(), start_receiver()
    hung.make_response = lambda event: None
    subscribe_bucket(cluster, gateway, "hung", hung.url)
    subscribe_bucket(cluster, gateway, "healthy", healthy.url)
    keys = [str(number) for number in range(100)]
    put_objects(gateway, "hung", *keys)
    wait_until(lambda: read_delivery_metric(cluster, "running_deliveries", "hung") == 4,
               "4 requests hang")
    put_objects(gateway, "healthy", *keys)
    healthy.wait_for_keys(*keys)
    assert len(hung.connections) == 4

    hung.accept_events()
    cluster.stop()
    assert "stopped" in (cluster.directory / "logs/gateway-0.log").read_text().splitlines()[-1]
    cluster.start()
    hung.wait_for_keys(*keys)


def test_rejected_events_block_only_their_keys(start_cluster, receiver):
    cluster, gateway = start_small_cluster(start_cluster, **SETTINGS)
    receiver.make_response = lambda event: (
        format_response(500) if event.key.startswith("bad") else ACCEPTANCE)
    subscribe_bucket(cluster, gateway, "photos", receiver.url)
    bad_keys = [f"bad-{number}" for number in range(300)]
    put_objects(gateway, "photos", *bad_keys, "bad-0", "good")
    receiver.wait_for_keys("good")
    wait_for_error(cluster, "photos", "status 500")
    assert len({event.body for event in receiver.attempts if event.key == "bad-0"}) <= 1
    receiver.accept_events()
    receiver.wait_for_events(len(bad_keys) + 2)
