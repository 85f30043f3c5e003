"""`picket local fault` degrades links, and cuts one client off."""

import time

import pytest

from harness import EXIT_UNAVAILABLE, EXIT_USAGE, SHORT_TIMEOUT, run_picket

pytestmark = pytest.mark.fault


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(nodes=3, monitors=1, gateways=0)
    cluster.run("bucket", "create", "photos")
    cluster.put("photos/small", b"body")
    return cluster


def measure_get_s(cluster, path):
    start_time = time.monotonic()
    cluster.get(path)
    return time.monotonic() - start_time


def set_node_links(cluster, action, **parameters):
    for node in range(3):
        cluster.inject_fault(action, f"node:{node}", **parameters)


def test_delay_applies_to_replies(cluster):
    set_node_links(cluster, "slow_link", delay_ms=150)
    assert measure_get_s(cluster, "photos/small") >= 0.15


@pytest.mark.root
def test_bandwidth_limits_a_download(cluster):
    cluster.put("photos/large", bytes(4_000_000))
    set_node_links(cluster, "slow_link", bandwidth_mbit=16)
    # The limit lets the first second's 2 MB pass at once.
    assert measure_get_s(cluster, "photos/large") >= 0.8


@pytest.mark.root
def test_loss_lasts_until_the_link_is_restored(cluster):
    set_node_links(cluster, "slow_link", loss_percent=100)
    cluster.run("stat", "photos/small", *SHORT_TIMEOUT, expected_code=EXIT_UNAVAILABLE)
    cluster.inject_fault("restore_link", "all")
    cluster.wait_until_active()
    assert cluster.get("photos/small") == b"body"
    assert "link_limits" not in cluster.read_record()


def test_partition_cuts_off_only_the_named_client(cluster):
    source = ("--set", "source_address=127.0.0.77")
    set_node_links(cluster, "partition", peers="127.0.0.77")
    cluster.run("stat", "photos/small", *source, *SHORT_TIMEOUT, expected_code=EXIT_UNAVAILABLE)
    assert cluster.get("photos/small") == b"body"
    cluster.inject_fault("heal", "all")
    assert cluster.get("photos/small", *source) == b"body"


def test_invalid_parameters_name_the_cause(cluster):
    cases = [(["slow_link", "node:0"], "needs --param delay_ms"),
             (["partition", "node:0", "--param", "peers=gateway:7"], "peers must be")]
    for arguments, expected_text in cases:
        result = run_picket("local", "fault", "--dir", cluster.directory, *arguments,
                            expected_code=EXIT_USAGE)
        assert expected_text in result.stderr
