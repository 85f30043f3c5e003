"""Runs one audit: the workload, the scenarios, a final read of every key, and the checks."""

import json
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import PICKET, Cluster, wait_until

from . import access_scenarios, client_scenarios, load_scenarios  # noqa: F401 (they register)
from .checker import Violation, check_history
from .injector import Injector
from .native_api import CHUNK_BYTES, LibraryApi, build_driver
from .s3_api import S3Api
from .scenarios import SCENARIOS
from .upgrade import upgrade_cluster
from .workload import ABANDONED_WRITE_LIMIT_MS, BUCKET, Session, Workload

# The short times reclaim chunks during the run.
SETTINGS = {"client_reclaim_interval_ms": 1000,
            "client_request_timeout_ms": ABANDONED_WRITE_LIMIT_MS, "gateway_threads": 2,
            "client_stream_expiry_ms": 15000, "client_upload_expiry_ms": 15000,
            "recovery_floor_bytes": 32 << 20}
# Each is drawn from the seed. The small values cause snapshots, checkpoints and compaction.
SETTING_CHOICES = {
    "log_retention_entries": (32, 4096), "log_archive_entries": (0, 250000),
    "flap_backoff_ms": (0, 0, 10000),
    "store_checkpoint_entries": (2000, 200000), "store_burst_garbage_bytes": (0, 536870912),
    "store_cache_bytes": (1 << 20, 64 << 20), "raft_log_file_bytes": (65536, 8388608),
    "client_chunk_bytes": (CHUNK_BYTES, 4 << 20),
}


def read_history(output_directory):
    return [json.loads(line) for path in sorted(output_directory.glob("history-*.jsonl"))
            for line in path.read_text().splitlines()]


def read_events(output_directory):
    return [json.loads(line) for path in output_directory.glob("faults.jsonl")
            for line in path.read_text().splitlines()]


def perform_until_answered(session, request):
    def get_answer():
        operation = session.perform(request)
        return operation["code"] in ("ok", "not_found", "no_bucket") and operation

    return wait_until(get_answer, f"{request} is answered")


def apply_to_keys(name, keys, apis, output_directory):
    """Performs the operation `name` once on each (bucket, key), with one thread for each API."""
    def apply_to_share(index):
        session = Session(apis[index], f"final-{index}", output_directory)
        for bucket, key in keys[index::len(apis)]:
            perform_until_answered(session, {"op": name, "bucket": bucket, "key": key})

    with ThreadPoolExecutor(len(apis)) as executor:
        list(executor.map(apply_to_share, range(len(apis))))


def list_bucket(api, output_directory):
    session = Session(api, "final-0", output_directory)
    page = {"next_start_after": ""}
    while "next_start_after" in page:
        page = perform_until_answered(session, {"op": "list", "bucket": BUCKET, "prefix": "",
                                                "start_after": page["next_start_after"],
                                                "limit": 1000})


def inspect_final_state(cluster, driver, output_directory, check_reclamation):
    keys = sorted({(operation["bucket"], operation["key"])
                   for operation in read_history(output_directory) if operation["op"] == "put"})
    library = LibraryApi(driver, cluster.config, {})
    apis = [S3Api(cluster.read_record()["s3"], gateway) for gateway in (0, 1)] + [library] * 6
    try:
        print("reading every key", flush=True)
        apply_to_keys("get", keys, apis, output_directory)
        for api in apis[1:3]:
            list_bucket(api, output_directory)
        if check_reclamation:
            print("deleting every key", flush=True)
            apply_to_keys("delete", keys, apis, output_directory)
            print("waiting until every chunk is reclaimed", flush=True)
            cluster.wait_for_status(
                lambda status: not any(node["disk"]["object_count"] for node in status["nodes"]),
                "every chunk is reclaimed")
    finally:
        library.close()


def run_scenarios(injector, scenario_names):
    for name in scenario_names:
        start_s = time.monotonic()
        injector.record_event(scenario=name)
        SCENARIOS[name](injector)
        injector.wait_for_writes()
        injector.wait_until_repaired()
        print(f"{name}: converged after {time.monotonic() - start_s:.1f} s", flush=True)


def record_history(cluster, driver, output_directory, seed, scenario_names, outages):
    """Raises AssertionError if the cluster does not converge."""
    generator = random.Random(seed)
    settings = {name: generator.choice(values) for name, values in SETTING_CHOICES.items()}
    if cluster.binary != PICKET:
        del settings["log_archive_entries"]  # Release 0.4.0 refuses it.
    print(f"seed {seed}, settings {settings}", flush=True)
    cluster.start({**SETTINGS, **settings}, gateways=2)
    setup = Session(S3Api(cluster.read_record()["s3"], 0), "setup", output_directory)
    perform_until_answered(setup, {"op": "create_bucket", "bucket": BUCKET})
    workload = Workload(cluster, driver, output_directory, seed)
    try:
        injector = Injector(cluster, workload, output_directory, seed, outages)
        workload.wait_for_writes({"library": 200, "s3": 50, "command": 1})
        if cluster.binary != PICKET:
            upgrade_cluster(injector)
        run_scenarios(injector, scenario_names)
    finally:
        has_stopped = workload.stop()
    assert has_stopped, "a recorder failed"
    injector.wait_until_repaired()
    scrub = injector.scrub_cluster()
    assert scrub["mismatch_count"] == 0, f"the replicas differ: {scrub}"


def run_audit(output_directory, seed, scenario_names, check_reclamation=False,
              initial_binary=PICKET):
    """Returns the Checker with the findings. The history and logs stay in `output_directory`."""
    driver = build_driver(output_directory)
    cluster = Cluster(output_directory / "cluster", initial_binary)
    outages = []
    failures = []
    try:
        record_history(cluster, driver, output_directory, seed, scenario_names, outages)
        inspect_final_state(cluster, driver, output_directory, check_reclamation)
        cluster.check_logs()
    except AssertionError as error:
        failures.append(Violation("incomplete_run", str(error), []))
        cluster.print_diagnostics()
    finally:
        cluster.close()
    print("checking the history", flush=True)
    operations = read_history(output_directory)
    events = read_events(output_directory)
    checker = check_history(operations, outages)
    checker.violations += failures
    for api in sorted({operation["api"] for operation in operations}):
        counts = Counter(operation["code"] for operation in operations if operation["api"] == api)
        print(f"{api}: {dict(counts.most_common())}")
    fault_count = sum("action" in event for event in events)
    print(f"{fault_count} fault commands in {len(scenario_names)} scenarios")
    print(f"{len(operations)} operations on {len(checker.names)} keys: "
          f"{len(checker.violations)} violations, {len(checker.late_effects)} keys with a late "
          f"effect")
    return checker
