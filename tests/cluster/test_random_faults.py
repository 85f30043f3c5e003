"""Overlapping faults in a seeded random order. PICKET_FAULT_SEEDS=FIRST-LAST runs other seeds."""

import os
import random
import time

import pytest

pytestmark = pytest.mark.fault

FIRST_SEED, LAST_SEED = map(int, os.environ.get("PICKET_FAULT_SEEDS", "1-2").split("-"))
STEP_COUNT = 30
MAX_CONCURRENT_FAULTS = 3
TARGETS = [f"{kind}:{index}" for kind, count in [("node", 6), ("rack", 3), ("monitor", 3)]
           for index in range(count)]
# Each is an action, its parameters, and the action that ends it.
FAULTS = [("kill", {}, "restart"),
          ("kill", {"power_loss": True}, "restart"),
          ("pause", {}, "resume"),
          ("partition", {"peers": "all"}, "heal"),
          ("partition", {"peers": "servers", "direction": "inbound"}, "heal"),
          ("partition", {"peers": "servers", "direction": "outbound"}, "heal"),
          ("slow_disk", {"fsync_delay_ms": 500, "probability": 0.5}, "restore_disk")]


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_random_faults_break_no_promise(start_cluster, seed):
    generator = random.Random(seed)
    # The short delay makes groups move while further faults happen.
    cluster = start_cluster(settings={"mark_out_delay_ms": 2000})
    load = cluster.start_load(read_fraction=0.6, delete_fraction=0.05, seed=seed)
    undo_actions = []
    for _ in range(STEP_COUNT):
        if generator.randrange(MAX_CONCURRENT_FAULTS) < len(undo_actions):
            cluster.inject_fault(*undo_actions.pop(generator.randrange(len(undo_actions))))
        else:
            action, parameters, undo_action = generator.choice(FAULTS)
            target = generator.choice(TARGETS)
            cluster.inject_fault(action, target, **parameters)
            undo_actions.append((undo_action, target))
        # This is the length of the fault, from well below the failure timeout to well above it.
        time.sleep(generator.choice([0.05, 0.3, 0.9, 2.5]))
    for undo_action in undo_actions:
        cluster.inject_fault(*undo_action)
    load.finish()
