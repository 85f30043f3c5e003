"""Planned changes fail no request. planned_changes.py measures their latency."""

import pytest

from planned_changes import grow_and_shrink, restart_every_server

pytestmark = pytest.mark.fault


@pytest.mark.parametrize("change", [restart_every_server, grow_and_shrink])
def test_planned_change_fails_no_request(cluster, change):
    load = cluster.start_load()
    change(cluster)
    assert load.finish()["error_count"] == 0
