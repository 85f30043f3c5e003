"""A gateway whose own CPU is the limit. tools/measure_gateway_overload.py has the speed targets."""

import pytest

from harness import wait_until
from s3_harness import read_metrics, start_small_cluster

LOAD = ("bench", "--api", "s3", "--size", 1_200_000, "--objects", 50, "--read-fraction", 1,
        "--attempts", 1)


@pytest.mark.exclusive
def test_only_an_open_loop_is_refused(start_cluster):
    cluster, gateway = start_small_cluster(start_cluster, gateway_threads=1)
    process = cluster.get_process("gateway", 0)
    report = cluster.run_json(*LOAD, "--concurrency", 512, "--duration", 3)
    assert report["error_count"] == 0, report["problems"]
    capacity = report["ops_per_s"]
    # The capacity rises when the machine's other work ends, so the rate rises until it is exceeded.
    for factor in (2, 4, 8, 16):
        report = cluster.run_json(*LOAD, "--phase", "run", "--rate", round(factor * capacity),
                                  "--connections", 2000, "--duration", 4, expected_code=None)
        assert report["wrong_result_count"] == 0
        if report["error_count"] > 0:
            break
        # Without refusals, twice the capacity delays the median request by 2 s. So a higher rate
        # follows only if the gateway has kept up, or if the load generator has not.
        assert report["get"]["p50_ms"] < 1000 or report["max_send_delay_ms"] > 1000, report["get"]
    assert report["completed_count"] > report["error_count"] / 10 > 0
    wait_until(lambda: read_metrics(process)["picket_gateway_overload_refusals_total"] > 0,
               "the refusals are counted")
    assert gateway.send_request("HEAD", "/bucket").status == 200
