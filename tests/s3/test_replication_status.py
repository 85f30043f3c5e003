"""`picket replication status --wait` while the application writes."""

from harness import wait_until
from replication_harness import SOURCE_SETTINGS, Replication, is_object_write


def test_wait_ends_although_an_event_is_always_pending(clients, start_cluster, gateway, bucket):
    def write_next_key(request, forward):
        if keys and is_object_write(request) and keys[-1] in request.path:
            keys.append(f"key{len(keys)}")
            replication.put_object(keys[-1])
        return forward()

    cluster = start_cluster(nodes=3, monitors=1, groups=1, settings=SOURCE_SETTINGS)
    replication, keys = Replication(cluster, gateway, f"{bucket}-replica"), []
    with replication.intercept_requests(write_next_key):
        replication.run("create")
        replication.wait_until_delivered()
        keys.append("key0")
        replication.put_object("key0")
        wait_until(lambda: len(keys) > 2, "each delivery causes the next event")
        earlier_keys = set(keys[:-1])
        replication.wait_until_delivered()
        assert earlier_keys <= set(replication.list_remote_keys())
        assert replication.run_json("status")["pending_count"] > 0
