"""A hot object is read through gateways and relays, while it is replaced and nodes fail."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from s3_harness import Gateway, make_bytes, read_metrics

NODE_COUNT = 7
READER_COUNT = 4


@pytest.mark.parametrize("size", [3_000, 300_000])
def test_each_write_is_read_at_once_through_relays(start_cluster, size):
    cluster = start_cluster(nodes=NODE_COUNT, monitors=1, gateways=2, settings={
        "gateway_threads": 1, "hot_object_reads_per_s": 1, "hot_object_min_clients": 1})
    gateways = [Gateway.from_cluster(cluster, index) for index in range(2)]
    assert gateways[0].send_request("PUT", "/bucket").status == 200
    acknowledged_index = 0
    is_stopped = threading.Event()

    def make_body(index):
        return index.to_bytes(4, "big") + make_bytes(size, index)

    def put_version(index):
        """A put that has timed out cannot follow a later one."""
        nonlocal acknowledged_index
        wait_until(lambda: gateways[0].send_request("PUT", "/bucket/hot", make_body(index)).status
                   == 200, "the put is acknowledged")
        acknowledged_index = index

    def read_until_stopped(gateway):
        while not is_stopped.wait(0.02):
            min_index = acknowledged_index
            response = gateway.send_request("GET", "/bucket/hot")
            if response.status == 503:
                continue
            assert response.status == 200
            index = int.from_bytes(response.body[:4], "big")
            assert index >= min_index
            assert response.body == make_body(index)

    def count_relayed_reads(nodes):
        return sum(read_metrics(cluster.get_process("node", node))
                   ["picket_node_relayed_reads_total"] for node in nodes)

    def replace_while_relayed(nodes):
        for _ in range(3):
            put_version(acknowledged_index + 1)
            min_count = count_relayed_reads(nodes) + 5
            wait_until(lambda: count_relayed_reads(nodes) >= min_count
                       or any(future.done() for future in futures), "relays take the reads")

    put_version(1)
    location = cluster.run_json("locate", "bucket/hot")
    nodes = set(range(NODE_COUNT))
    with ThreadPoolExecutor(READER_COUNT) as executor:
        futures = [executor.submit(read_until_stopped, gateways[reader % 2])
                   for reader in range(READER_COUNT)]
        try:
            replace_while_relayed(nodes)
            relay = max(nodes - set(location["members"]),
                        key=lambda node: count_relayed_reads([node]))
            for node in (relay, location["primary"]):
                cluster.inject_fault("kill", f"node:{node}")
                nodes.remove(node)
                replace_while_relayed(nodes)
        finally:
            is_stopped.set()
        for future in futures:
            future.result()
