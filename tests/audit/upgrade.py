"""Upgrades a cluster of the previous release one rack at a time, with failovers in between."""

import re

from harness import PICKET, wait_until

from . import client_scenarios, scenarios
from .injector import RACK_COUNT

# None of these restarts a server, which would upgrade it.
MIXED_VERSION_SCENARIOS = (client_scenarios.isolate_primary_with_own_client,
                           client_scenarios.pause_primary_with_own_client,
                           scenarios.partition_rack_with_leader)


def read_version_events(cluster):
    events = cluster.run("events", "--limit", 0).stdout
    return set(re.findall(rb"the feature version is \d+", events))


def upgrade_cluster(injector):
    cluster = injector.cluster
    old_events = read_version_events(cluster)
    cluster.binary = PICKET
    injector.record_event(scenario="upgrade")
    # The manual upgrades gateways last. The first one stands for a program with the new library.
    injector.inject("restart", "gateway:0", graceful=True)
    for rack in range(RACK_COUNT):
        for target in (f"monitor:{rack}", f"rack:{rack}"):
            injector.inject("restart", target, graceful=True)
            injector.wait_until_repaired()
        for scenario in MIXED_VERSION_SCENARIOS:
            scenario(injector)
            injector.wait_for_writes()
            injector.wait_until_repaired()
        print(f"rack {rack} is upgraded", flush=True)
    wait_until(lambda: read_version_events(cluster) - old_events,
               "the feature version is raised")
    injector.wait_for_writes()
    injector.inject("restart", "gateway:1", graceful=True)
