"""One bucket's failing events delay nothing of another bucket."""

from harness import wait_until
from s3_harness import start_small_cluster
from webhook_harness import (ACCEPTANCE, SETTINGS, find_backlog, format_response, format_rule,
                             put_objects, put_rules, subscribe_bucket)

EXPIRY_RULE = (b"<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/>"
               b"<Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>")


def test_failing_bucket_starves_no_other_bucket_of_its_destination(start_cluster, receiver):
    cluster, gateway = start_small_cluster(start_cluster, **SETTINGS)
    receiver.make_response = lambda event: (
        format_response(429) if event.key.startswith("line") else ACCEPTANCE)
    subscribe_bucket(cluster, gateway, "logs", receiver.url)
    cluster.run("destination", "add", "logs", receiver.url, "--bucket", "*")
    assert put_rules(gateway, "bucket", format_rule("logs")).status == 200
    put_objects(gateway, "logs", *(f"line-{index}" for index in range(300)))
    wait_until(lambda: len(receiver.attempts) >= 10, "the gateway throttles the deliveries")
    put_objects(gateway, "bucket", "photo")
    receiver.wait_for_keys("photo")


def test_full_backlog_stops_no_expiry_in_another_bucket(start_cluster, receiver):
    cluster, gateway = start_small_cluster(
        start_cluster, **SETTINGS, feed_max_bytes=4096, gateway_lifecycle_day_ms=500,
        gateway_lifecycle_interval_ms=200)
    receiver.make_response = lambda event: format_response(500)
    subscribe_bucket(cluster, gateway, "uploads", receiver.url, events=["s3:LifecycleExpiration:*"])
    assert gateway.send_request("PUT", "/exports").status == 200
    put_objects(gateway, "uploads", *(f"{index:0200}" for index in range(1000)))
    put_objects(gateway, "exports", *map(str, range(20)))
    assert gateway.send_request("PUT", "/uploads?lifecycle", EXPIRY_RULE).status == 200
    cluster.wait_for_status(lambda status: find_backlog(status, "uploads").get("is_full"),
                            "the backlog is full")
    assert gateway.send_request("PUT", "/exports?lifecycle", EXPIRY_RULE).status == 200
    wait_until(lambda: cluster.run_json("bucket", "usage", "exports")["object_count"] == 0,
               "the other bucket's objects have expired")
    assert cluster.run_json("bucket", "usage", "uploads")["object_count"] > 0
