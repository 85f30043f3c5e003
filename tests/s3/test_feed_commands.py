"""`picket feed`, the status page and the metrics, while a webhook's backlog reaches its bound."""

import itertools
import urllib.request

import pytest

from harness import EXIT_UNAVAILABLE, run_picket, wait_until
from s3_harness import start_small_cluster
from webhook_harness import (SETTINGS, find_backlog, format_rule, put_objects, put_rules,
                             subscribe_bucket)


def read_leader_page(cluster, path):
    status = cluster.get_status()
    address = cluster.get_process("monitor", status["monitor_leader"])["status_address"]
    with urllib.request.urlopen(f"http://{address}{path}") as response:
        return response.read().decode()


@pytest.mark.fault
def test_full_webhook_refuses_writes_until_it_drains_or_is_removed(start_cluster, receiver):
    cluster, gateway = start_small_cluster(start_cluster, feed_max_bytes=4096, **SETTINGS)
    assert "No bucket has a webhook" in cluster.run("feed", "status").stdout.decode()
    subscribe_bucket(cluster, gateway, "photos", receiver.url, rule_id="thumbnails")
    numbers = itertools.count()
    accepted_keys = []

    def is_put_refused():
        key = str(next(numbers))
        response = gateway.send_request("PUT", f"/photos/{key}", b"body")
        if response.status == 200:
            accepted_keys.append(key)
        return response.status == 503 and b"undelivered events" in response.body

    def fill_outbox():
        receiver.stop()
        wait_until(is_put_refused, "a put is refused")
        return cluster.wait_for_status(lambda status: find_backlog(status, "photos")["is_full"],
                                       "the webhook is full")

    assert any("the bucket refuses writes" in problem for problem in fill_outbox()["problems"])
    assert "full: refuses writes" in cluster.run("feed", "status").stdout.decode()
    assert "1 subscriptions" in cluster.run("status").stdout.decode()
    wait_until(lambda: "full: refuses writes" in read_leader_page(cluster, "/"), "the page has it")
    assert 'picket_cluster_feeds{state="full"} 1' in read_leader_page(cluster, "/metrics")

    receiver.start()
    receiver.wait_for_keys(*accepted_keys)
    wait_until(lambda: gateway.send_request("PUT", "/photos/again", b"body").status == 200,
               "puts are accepted again")
    cluster.wait_for_status(lambda status: not find_backlog(status, "photos")["is_full"],
                            "the webhook has drained")
    cluster.run("feed", "clear-gap", "photos")

    fill_outbox()
    result = cluster.run("feed", "remove", "photos", "other", expected_code=3)
    assert 'has no webhook "other"' in result.stderr
    cluster.run("feed", "remove", "photos", "thumbnails")
    put_objects(gateway, "photos", "after")
    assert cluster.run_json("feed", "status") == []


def retire_webhook(cluster, gateway, receiver):
    """Returns the former rules. The retired `b` and the configured `a` have a pending event."""
    subscribe_bucket(cluster, gateway, "photos", receiver.url)
    receiver.stop()
    rules = [format_rule("photos", rule_id=prefix, prefix=prefix) for prefix in "ab"]
    assert put_rules(gateway, "photos", *rules).status == 200
    put_objects(gateway, "photos", "a1", "b1")
    assert put_rules(gateway, "photos", format_rule("photos", rule_id="a")).status == 200
    return rules


def test_removal_of_a_retired_webhook_keeps_the_configured_one(start_cluster, receiver):
    cluster, gateway = start_small_cluster(start_cluster, **SETTINGS)
    assert put_rules(gateway, "photos", *retire_webhook(cluster, gateway, receiver)).status == 200
    put_objects(gateway, "photos", "b2")
    status = cluster.run("feed", "status").stdout
    output = cluster.run("feed", "remove", "photos", "b").stdout
    assert b"<Id>b</Id>" in gateway.send_request("GET", "/photos?notification").body
    assert status.count(b"retired webhook") == 1 and b"retired" in output
    put_objects(gateway, "photos", "b3")
    receiver.start()
    receiver.wait_for_keys("a1", "b2", "b3")
    assert b"retired" not in cluster.run("feed", "status").stdout


@pytest.mark.parametrize("rules", [[], [format_rule("photos", rule_id="c")]], ids=len)
def test_retired_webhook_outlasts_the_removal_of_its_successor(start_cluster, receiver, rules):
    cluster, gateway = start_small_cluster(start_cluster, **SETTINGS)
    retire_webhook(cluster, gateway, receiver)
    cluster.run("feed", "remove", "photos", "a")
    assert put_rules(gateway, "photos", *rules).status == 200
    assert len(cluster.get_status()["feeds"]) == len(rules) + 1
    receiver.start()
    receiver.wait_for_keys("b1")


@pytest.mark.fault
def test_feed_status_fails_while_the_monitors_wait_for_a_rebuild(start_cluster):
    cluster, _ = start_small_cluster(start_cluster)
    cluster.inject_fault("wipe_disk", "monitor:0")
    run_picket("monitor", "bootstrap", "--config", cluster.get_process("monitor", 0)["config"])
    cluster.inject_fault("restart", "monitor:0")
    cluster.wait_for_status(lambda status: status["epoch"] == 0, "the empty monitor leads")
    cluster.run("feed", "status", expected_code=EXIT_UNAVAILABLE)
