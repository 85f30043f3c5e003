"""Fault scenarios, all within the fault model of docs/guarantees.md.

Each scenario ends its own faults. The caller then waits for convergence, so at most one disk is
lost, old or corrupt at any time.
"""

import shutil
import time

from harness import wait_until

from .injector import LONG_TIMEOUT, REVERSE_ACTIONS

SCENARIOS = {}


def register_scenario(function):
    SCENARIOS[function.__name__] = function
    return function


@register_scenario
def kill_primary(injector):
    injector.hold_until_serving("kill", injector.locate_hot_key()[0],
                                power_loss=injector.choose_flag())


@register_scenario
def pause_primary(injector):
    injector.hold_until_serving("pause", injector.locate_hot_key()[0])


@register_scenario
def isolate_primary_from_servers(injector):
    """Clients still reach the deposed primary."""
    injector.hold_until_serving("partition", injector.locate_hot_key()[0], peers="servers")


@register_scenario
def partition_one_way(injector):
    for direction in ("inbound", "outbound"):
        injector.hold_until_serving("partition", injector.locate_hot_key()[0], direction=direction,
                                    peers=injector.random.choice(["all", "servers"]))


@register_scenario
def isolate_primary_without_failover(injector):
    """The primary keeps entries that no backup has, while the backups answer hedged reads."""
    primary = injector.locate_hot_key()[0]
    with injector.apply("pause", "monitor:0", "monitor:1"):
        with injector.apply("partition", primary, peers="servers"):
            injector.sleep(0.3, 0.6)
            injector.hold("pause", primary)
        injector.sleep(0.5, 1)


@register_scenario
def partition_rack_with_leader(injector):
    injector.hold_until_serving("partition", *injector.choose_racks(1), "monitor:leader")


@register_scenario
def stop_two_racks(injector):
    """Every group has one replica in each rack, so no write may be acknowledged."""
    action = injector.random.choice(["kill", "pause"])
    with injector.apply(action, *injector.choose_racks(2)):
        injector.sleep(0.2, 0.2)
        start_ns = time.monotonic_ns()
        injector.sleep(2.5, 3.5)
        injector.outages.append({"start_ns": start_ns, "end_ns": time.monotonic_ns()})


@register_scenario
def partition_both_backups(injector):
    injector.hold("partition", *injector.locate_hot_key()[1:],
                  peers=injector.random.choice(["all", "servers"]))


@register_scenario
def alternate_quorums(injector):
    """Each replica in turn misses writes, and returns just as the next one fails."""
    members = injector.locate_hot_key()
    for target in injector.random.sample(members, len(members)):
        with injector.apply(injector.random.choice(["kill", "pause", "partition"]), target):
            injector.sleep(1, 2)


@register_scenario
def flap_rack(injector):
    rack, = injector.choose_racks(1)
    for _ in range(3):
        with injector.apply(injector.random.choice(["pause", "partition"]), rack):
            injector.sleep(0.5, 1.3)
        injector.sleep(0.1, 0.5)


@register_scenario
def cut_all_power(injector):
    """Slow syncs widen the window in which an early acknowledgement would be lost."""
    with injector.apply("slow_disk", *injector.choose_racks(3), fsync_delay_ms=40):
        injector.sleep(0.5, 1)
        injector.inject("kill", "all", power_loss=True)
    injector.inject("restart", "all")


@register_scenario
def cut_all_power_and_lose_disk(injector):
    """P1 as stated: every acknowledged write must be on another disk."""
    primary = injector.locate_hot_key()[0]
    with injector.expect_new_boot(primary), injector.apply("kill", "all", power_loss=True):
        injector.inject("wipe_disk", primary)


@register_scenario
def lose_disk_while_backup_lags(injector):
    """The latest writes are on two disks only, and one of them is lost."""
    primary, backup, _ = injector.locate_hot_key()
    with injector.expect_new_boot(primary), injector.apply("pause", backup):
        injector.sleep()
        injector.inject("wipe_disk", primary)
        injector.inject("restart", primary)


@register_scenario
def restore_old_disk_while_backup_lags(injector):
    """The old disk and the lagging backup form a majority that lacks the latest writes."""
    primary, backup, witness = injector.locate_hot_key()
    with injector.expect_new_boot(primary):
        copy = injector.copy_disk(primary)
        injector.inject("partition", backup)
        injector.sleep()
        with injector.apply("pause", witness):
            injector.restore_disk(primary, copy)
            injector.inject("heal", backup)
            injector.sleep(3, 4)


@register_scenario
def corrupt_disk(injector):
    """Inverts a few bytes of half of the files, then lets a scrub find what no read has met."""
    target = injector.locate_hot_key()[0]
    with injector.expect_new_boot(target), injector.apply("kill", target):
        for path in sorted(injector.get_data_directory(target).rglob("*")):
            if path.is_file() and path.stat().st_size and injector.choose_flag():
                content = bytearray(path.read_bytes())
                for _ in range(5):
                    content[injector.random.randrange(len(content))] ^= 0xff
                path.write_bytes(content)
    injector.wait_for_writes()
    injector.wait_until_repaired()
    injector.scrub_cluster()


@register_scenario
def slow_down_disks(injector):
    primary, backup, _ = injector.locate_hot_key()
    with injector.apply("slow_disk", primary, "monitor:leader", fsync_delay_ms=700,
                        read_delay_ms=200, probability=injector.random.choice([0.1, 1])):
        injector.sleep(1, 2)
        injector.hold("kill", backup, power_loss=True)


@register_scenario
def fail_syncs(injector):
    target = injector.locate_hot_key()[0]
    injector.hold("fail_disk", target)
    injector.inject("restart", target, power_loss=injector.choose_flag())


@register_scenario
def kill_leader_and_primary(injector):
    injector.hold_until_serving("kill", "monitor:leader", injector.locate_hot_key()[0],
                                power_loss=injector.choose_flag())


@register_scenario
def stop_monitor_majority(injector):
    """Running nodes and clients must keep serving."""
    monitors = [f"monitor:{index}" for index in injector.random.sample(range(3), 2)]
    with injector.apply(injector.random.choice(["kill", "pause", "partition"]), *monitors):
        injector.sleep()
        injector.wait_for_writes()


@register_scenario
def lose_monitor_disk(injector):
    target = f"monitor:{injector.cluster.wait_until_clean()['monitor_leader']}"
    if injector.choose_flag():
        injector.hold("wipe_disk", target)
    else:
        copy = injector.copy_disk(target)
        injector.sleep()
        injector.restore_disk(target, copy)
    injector.sleep()


@register_scenario
def fail_gateways(injector):
    for action, gateway in zip(("kill", "pause", "partition"), (0, 1, 0)):
        with injector.apply(action, f"gateway:{gateway}"):
            injector.sleep(0.5, 2.5)


@register_scenario
def pause_client_during_failover(injector):
    """The client resumes with an old map, a warm cache and requests in progress."""
    primary = injector.locate_hot_key()[0]
    pid = injector.random.choice(injector.workload.driver_pids[:])
    with injector.pause_process(pid):
        injector.inject("partition", primary, peers="servers")
        injector.sleep(2, 3)
    injector.sleep(0.5, 1)
    injector.inject("heal", primary)


@register_scenario
def move_replicas_during_failure(injector):
    moved, *others = injector.random.sample(injector.locate_hot_key(), 3)
    for command, target in zip(("out", "in"), others):
        injector.run_command("node", command, moved)
        injector.sleep(0, 0.4)
        injector.hold(injector.random.choice(["kill", "partition"]), target)
        injector.wait_until_repaired()


@register_scenario
def add_and_remove_node(injector):
    cluster = injector.cluster
    old_ids = {node["id"] for node in cluster.wait_until_clean()["nodes"]}
    injector.record_event(command="local up with one more node")
    cluster.start(nodes=len(old_ids) + 1)
    injector.hold("kill", injector.locate_hot_key()[0])
    injector.wait_until_repaired()
    node_id, = {node["id"] for node in cluster.wait_until_clean()["nodes"]} - old_ids
    injector.run_command("node", "drain", f"node:{node_id}", "--wait")
    injector.inject("remove", f"node:{node_id}")
    cluster.wait_until_down(node_id)
    injector.run_command("node", "remove", f"node:{node_id}")


@register_scenario
def restart_gracefully(injector):
    for target in (*injector.choose_racks(1), "monitor:leader", "gateway:1"):
        injector.inject("restart", target, graceful=True)


@register_scenario
def crash_survivors_of_rack_failure(injector):
    """A crash without a reboot must not make a group wait for its absent member."""
    absent, *survivors = injector.choose_racks(3)
    with injector.apply("kill", absent):
        injector.sleep(0, 2)
        with injector.apply("kill", *survivors):
            injector.sleep(0, 1)
        injector.wait_until_serving()


@register_scenario
def crash_all_nodes(injector):
    """The writes in progress are retried, although no node remembers the clients' clock samples."""
    for _ in range(3):
        with injector.apply("kill", *injector.choose_racks(3)):
            injector.sleep(0, 0.5)
        injector.wait_for_writes()


@register_scenario
def mark_out_and_restore_old_disk(injector):
    """The disk returns with replicas that have since moved to other nodes."""
    target = injector.locate_hot_key()[0]
    injector.run_command("settings", "set", "mark_out_delay_ms=1000")
    with injector.expect_new_boot(target):
        copy = injector.copy_disk(target)
        injector.sleep(0.5, 1)
        injector.inject("kill", target)
        injector.cluster.wait_for_status(
            lambda status: any(f"node:{node['id']}" == target and not node["in"]
                               for node in status["nodes"]), f"{target} is marked out")
        injector.run_command("settings", "reset", "mark_out_delay_ms")
        injector.cluster.wait_until_clean()
        injector.restore_disk(target, copy)


@register_scenario
def overlap_random_faults(injector):
    targets = [*injector.locate_hot_key() * 2, "monitor:0", "monitor:1", "monitor:2", "gateway:0"]
    faults = [("kill", {}), ("kill", {"power_loss": True}), ("pause", {}), ("partition", {}),
              ("partition", {"peers": "servers"}), ("partition", {"direction": "inbound"}),
              ("partition", {"direction": "outbound", "peers": "servers"})]
    active_actions = {}
    for _ in range(20):
        target = injector.random.choice(targets)
        if active_actions and (target in active_actions or len(active_actions) == 3):
            target = injector.random.choice(list(active_actions))
            injector.inject(REVERSE_ACTIONS[active_actions.pop(target)], target)
        else:
            active_actions[target], parameters = injector.random.choice(faults)
            injector.inject(active_actions[target], target, **parameters)
        injector.sleep(0, 0.9)
    for target, action in active_actions.items():
        injector.inject(REVERSE_ACTIONS[action], target)


@register_scenario
def add_and_remove_monitor(injector):
    cluster = injector.cluster
    injector.record_event(command="local up with one more monitor")
    cluster.start(monitors=4)
    monitor_id = max(monitor["id"] for monitor in cluster.wait_until_clean()["monitors"])
    injector.hold_until_serving("kill", "monitor:leader", injector.locate_hot_key()[0])
    injector.wait_until_repaired()
    injector.run_command("monitor", "remove", monitor_id)
    injector.inject("remove", f"monitor:{monitor_id}")


@register_scenario
def reboot_survivors_after_orderly_stop(injector):
    """A reboot after an orderly stop must not make a group wait for its absent member."""
    absent, *survivors = injector.choose_racks(3)
    with injector.apply("kill", absent, power_loss=True):
        injector.sleep(1, 2)
        with injector.apply("kill", *survivors, graceful=True, power_loss=True):
            injector.sleep(0, 1)
        injector.wait_until_serving()


@register_scenario
def restore_disk_of_orderly_stop(injector):
    """The old disk shows an orderly stop, and meets only the backup that also lacks writes."""
    primary, backup, witness = injector.locate_hot_key()
    with injector.expect_new_boot(primary):
        with injector.apply("kill", primary, graceful=True, power_loss=True):
            copy = shutil.copytree(injector.get_data_directory(primary),
                                   injector.output_directory / "copy")
    injector.wait_until_repaired()
    with injector.expect_new_boot(primary):
        injector.inject("partition", backup)
        injector.sleep()
        with injector.apply("pause", witness):
            injector.restore_disk(primary, copy)
            injector.inject("heal", backup)
            injector.sleep(3, 4)


@register_scenario
def boot_without_disk_and_return_it(injector):
    primary, backup, _ = injector.locate_hot_key()
    directory = injector.get_data_directory(primary)
    with injector.apply("pause", backup):
        injector.sleep(1, 2)
        with injector.apply("kill", primary, power_loss=True):
            original = directory.rename(injector.output_directory / "copy")
            directory.mkdir()
        injector.sleep(1, 2)
        injector.restore_disk(primary, original)
        injector.sleep(1, 2)
    injector.sleep(1, 2)


@register_scenario
def declare_node_lost_after_power_loss(injector):
    """The lost disk returns later. Its node may keep copies, with unacknowledged writes only."""
    lost = injector.locate_hot_key()[0]
    injector.inject("kill", "all", power_loss=True)
    for role in ("monitor", "node", "gateway"):
        for target in injector.list_servers(role):
            if target != lost:
                injector.inject("restart", target)
    injector.cluster.wait_until_down(int(lost.split(":")[1]))
    injector.run_command("node", "lost", lost)
    injector.wait_until_serving()
    injector.inject("restart", lost)

    def discard_copies():
        injector.cluster.run("discard-copies", "--all", "--confirm-data-loss", *LONG_TIMEOUT,
                             expected_code=None)
        status = injector.cluster.wait_until_active()
        return (status["groups"]["clean"] == status["groups"]["total"]
                and all(node["up"] for node in status["nodes"]))

    wait_until(discard_copies, f"{lost} is a member again")
