"""Nodes fail while large bodies are on their way, with TLS."""

import pytest

from harness import IS_SANITIZED

pytestmark = pytest.mark.fault

# The full rate would take the processors of the other tests with sanitized servers.
RATE = 120 if IS_SANITIZED else 600


@pytest.mark.parametrize("fault, undo", [("kill", "restart"), ("partition", "heal"),
                                         ("pause", "resume")])
def test_no_request_fails_and_no_body_is_lost(start_cluster, fault, undo):
    cluster = start_cluster(nodes=3, monitors=1, gateways=0, settings={"tls": "on"})
    load = cluster.start_load(rate=RATE, size=70_000, read_fraction=0.5, objects=50)
    cluster.inject_fault(fault, "node:0")
    cluster.wait_until_down(0)
    load.wait_for_writes()
    cluster.inject_fault(undo, "node:0")
    assert load.finish()["error_count"] == 0
