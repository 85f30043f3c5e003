"""Scenarios with clients of their own: a probe that reads each write at once, or S3 clients."""

import contextlib
import os
import shutil
import time

from .probe import READER_ADDRESS, Probe
from .s3_api import S3Api
from .scenarios import register_scenario
from .workload import ABANDONED_WRITE_LIMIT_MS, BUCKET, Worker, get_source_address


@contextlib.contextmanager
def probe_only_primary(injector, primary):
    """The probe's reader reaches only `primary`, so no other server can tell it of a new one."""
    others = [target for role in ("monitor", "node") for target in injector.list_servers(role)
              if target != primary]
    probe = Probe(injector.workload, primary)
    with injector.apply("partition", *others, peers=READER_ADDRESS), probe.run():
        injector.sleep(0.1, 0.3)
        yield
        injector.sleep(0.5, 0.8)


@register_scenario
def isolate_primary_with_own_client(injector):
    primary = injector.locate_hot_key()[0]
    direction = injector.random.choice(["both", "inbound", "outbound"])
    with probe_only_primary(injector, primary):
        with injector.apply("partition", primary, peers="servers", direction=direction):
            injector.sleep(0.3, 1.5)


@register_scenario
def pause_primary_with_own_client(injector):
    """The primary resumes before or after its failover, with reads in its sockets."""
    primary = injector.locate_hot_key()[0]
    with probe_only_primary(injector, primary):
        with injector.apply("pause", primary):
            injector.sleep(0.1, 0.8)


@register_scenario
def stall_primaries_briefly(injector):
    """A stall that ends by itself may cause a handover. `local fault` is too slow to time it."""
    for _ in range(3):
        primary = injector.locate_hot_key()[0]
        pid = injector.cluster.get_process("node", int(primary.split(":")[1]))["pid"]
        with Probe(injector.workload, primary).run():
            for _ in range(3):
                injector.sleep(0.05, 0.3)
                with injector.pause_process(pid):
                    injector.sleep(0.03, 0.35)
            injector.sleep(0.3, 0.5)


@register_scenario
def hand_over_with_own_client(injector):
    primary = injector.locate_hot_key()[0]
    with probe_only_primary(injector, primary):
        injector.run_command("maintenance", "start", primary)
        injector.sleep(0.2, 0.6)
        injector.run_command("maintenance", "end", primary)


@register_scenario
def fail_over_during_immediate_reads(injector):
    for action, parameters in (("partition", {"peers": "servers"}), ("pause", {}),
                               ("kill", {"power_loss": True})):
        primary = injector.locate_hot_key()[0]
        with Probe(injector.workload, primary).run():
            with injector.apply(action, primary, **parameters):
                injector.sleep(0.2, 1.2)
            injector.sleep(0.3, 0.5)
        injector.wait_until_repaired()


@register_scenario
def fail_successor_during_failover(injector):
    """A backup fails while it may be accepting only new keys, and the old primary returns."""
    primary, *backups = injector.locate_hot_key()
    with Probe(injector.workload, primary).run():
        injector.inject("partition", primary, peers="servers")
        injector.sleep(0.15, 0.5)
        with injector.apply(injector.random.choice(["kill", "pause", "partition"]),
                            injector.random.choice(backups)):
            injector.inject("heal", primary)
            injector.sleep(1, 2)


@register_scenario
def degrade_links(injector):
    """Loss and a bandwidth limit drop real packets, which needs root and nftables."""
    limits = [{"delay_ms": injector.random.choice([30, 100, 300])}]
    if os.geteuid() == 0 and shutil.which("nft"):
        limits += [{"loss_percent": injector.random.choice([10, 30])}, {"bandwidth_mbit": 20}]
    for parameters in limits:
        primary, backup, _ = injector.locate_hot_key()
        with Probe(injector.workload, primary).run():
            with injector.apply("slow_link", primary, **parameters):
                injector.sleep()
                injector.wait_until_serving()
                with injector.apply("pause", backup):
                    injector.sleep(0.5, 1.5)
        injector.wait_until_repaired()


@register_scenario
def cut_clients_from_primary(injector):
    """The client goes around the primary, also while a member of its group fails."""
    for client in (get_source_address(injector.random.randrange(2)), "gateway:0", READER_ADDRESS):
        primary, backup, _ = injector.locate_hot_key()
        with Probe(injector.workload, primary).run():
            with injector.apply("partition", primary, peers=client,
                                direction=injector.random.choice(["both", "outbound"])):
                injector.sleep(1, 2)
                with injector.apply(injector.random.choice(["kill", "pause"]),
                                    injector.random.choice([primary, backup])):
                    injector.sleep(0.5, 1.5)
        injector.wait_until_repaired()


@register_scenario
def abandon_s3_writes(injector):
    """Clients disconnect while their writes wait, and write again through the other gateway."""
    name = f"abandon-{time.monotonic_ns()}"
    credentials = injector.workload.credentials
    abandoner, writer = (Worker(S3Api(credentials, index), f"{name}-{index}", injector.workload)
                         for index in (0, 1))
    targets = [{"bucket": BUCKET, "key": f"{name}/{index:02}"} for index in range(40)]

    def abandon_writes(selected_targets, code):
        for target in selected_targets:
            request = {**target, "close_after_s": injector.random.choice([0, 0.001, 0.02]),
                       "abandoned_code": code}
            if injector.random.random() < 0.3:
                abandoner.delete_object(request)
            else:
                abandoner.put_object(request, (injector.random.randint(1, 4096), {}))

    for target in targets:
        writer.put_object(target)
    with injector.apply("pause", *injector.choose_racks(2)):
        abandon_writes(targets[:30], "unknown")
        injector.inject("pause", "gateway:0")
        # These connections are closed before the gateway can check them.
        abandon_writes(targets[30:], "unavailable")
    time.sleep(ABANDONED_WRITE_LIMIT_MS / 1000)
    for target in targets[::2]:
        writer.put_object(target)
    injector.inject("resume", "gateway:0")
    injector.sleep(1, 2)
    for target in targets:
        writer.get_object(target)
