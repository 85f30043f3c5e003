"""Scenarios with one more library client, which keeps many calls in progress."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from .native_api import LibraryApi
from .scenarios import register_scenario
from .workload import Worker

MAX_IN_FLIGHT = 8192  # The default of client_max_in_flight.
LARGE_BODY_BYTES = 1 << 20
START_DELAY_S = 2  # For the driver's threads to read their first calls.


@contextlib.contextmanager
def start_worker(injector, concurrency, timeout_ms, sheds_load=True):
    workload = injector.workload
    settings = {"client_request_timeout_ms": timeout_ms, "client_chunk_bytes": 4 << 20,
                "client_shed_load": str(sheds_load).lower()}
    library = LibraryApi(workload.driver, workload.cluster.config, settings, concurrency)
    with contextlib.closing(library):
        yield Worker(library, f"load-{time.monotonic_ns()}", workload)


def make_puts(worker, count, size):
    targets = [worker.get_unique_target(worker.put_count + index) for index in range(count)]
    return [worker.make_put(target, (size, {})) for target in targets]


def make_get(put_request):
    return {"op": "get", "bucket": put_request["bucket"], "key": put_request["key"]}, b""


def perform_calls(worker, calls, interval_s=0):
    """Returns the operations. Call i starts after i * `interval_s`, on a free driver thread."""
    start_ns = time.monotonic_ns() + START_DELAY_S * 10**9
    messages, reply_queues = zip(*(worker.api.encode_call(
        {**request, "earliest_start_ns": start_ns + int(index * interval_s * 10**9)}, body)
        for index, (request, body) in enumerate(calls)))
    worker.api.send_bytes(b"".join(messages))
    return [worker.record_operation(request, worker.api.finish_call(reply_queue))
            for (request, _), reply_queue in zip(calls, reply_queues)]


@register_scenario
def call_with_bounded_concurrency(injector):
    """A closed loop only waits, although the disks are slow and a primary stalls.

    So do callers that start one after another, if their client sheds no load.
    """
    for concurrency, count, size, interval_s in (
            (MAX_IN_FLIGHT // 2, MAX_IN_FLIGHT, 100, 0), (256, 2000, 100, 0),
            (64, 128, LARGE_BODY_BYTES, 0), (MAX_IN_FLIGHT // 2, MAX_IN_FLIGHT, 100, 0.00025),
            (128, 128, LARGE_BODY_BYTES, 0.01)):
        with (start_worker(injector, concurrency, 30000, sheds_load=interval_s == 0) as worker,
              ThreadPoolExecutor() as executor):
            puts = make_puts(worker, count, size)
            gets = [make_get(injector.random.choice([request, puts[0][0]])) for request, _ in puts]
            primary = injector.locate_hot_key()[0]
            with injector.apply("slow_disk", *injector.choose_racks(3), fsync_delay_ms=50):
                future = executor.submit(perform_calls, worker, puts, interval_s)
                injector.sleep(START_DELAY_S, START_DELAY_S + 0.5)
                with injector.apply("pause", primary):
                    injector.sleep(0.3, 1)
                future.result()
            perform_calls(worker, gets, interval_s)
        injector.wait_until_repaired()


@register_scenario
def overload_cluster(injector):
    """Puts arrive faster than the disks take them, and a primary fails. A refusal is final."""
    for count, size, interval_s in ((15000, 100, 0.0001), (200, LARGE_BODY_BYTES, 0.005)):
        with start_worker(injector, min(count, MAX_IN_FLIGHT), 5000) as worker:
            puts = make_puts(worker, count, size)
            primary = injector.locate_hot_key()[0]
            with (injector.apply("slow_disk", *injector.choose_racks(3), fsync_delay_ms=400),
                  ThreadPoolExecutor() as executor):
                future = executor.submit(perform_calls, worker, puts, interval_s)
                injector.sleep(START_DELAY_S, START_DELAY_S + 1)
                injector.hold(injector.random.choice(["kill", "pause", "partition"]), primary)
                codes = [operation["code"] for operation in future.result()]
        print(f"{codes.count('overloaded')} of {count} puts were refused", flush=True)
        injector.wait_until_repaired()
