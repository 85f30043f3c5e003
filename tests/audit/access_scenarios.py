"""A scenario that revokes an access key and deletes a policy while a gateway is out of reach."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from harness import wait_until

from .injector import LONG_TIMEOUT
from .s3_api import S3Api
from .scenarios import register_scenario
from .workload import BUCKET, Worker

POLICY = json.dumps({"Statement": [{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject",
                                    "Resource": f"arn:aws:s3:::{BUCKET}/public/*"}]}).encode()
READ_COUNT = 10


def create_credentials(injector, *rights):
    key = injector.cluster.run_json("access-key", "create", *LONG_TIMEOUT,
                                    *(f"--{right}={BUCKET}" for right in rights))
    return {**injector.workload.credentials, "access_key": key["access_key"],
            "secret_key": key["secret_key"]}


def set_policy(publisher, policy):
    """It takes 3 s, which is also the time that a revocation may take."""
    wait_until(lambda: publisher.call({"op": "set_policy", "bucket": BUCKET}, policy)["code"]
               == "ok", "the policy is stored")


def read_objects(reader, is_access_withdrawn):
    for index in range(READ_COUNT):
        target = {"bucket": BUCKET, "key": f"public/{index}"}
        reader.get_object({**target, "is_access_withdrawn": is_access_withdrawn})


@register_scenario
def withdraw_access(injector):
    """Gateway 0 is paused, loses the leader, or is cut from all servers or from the monitors."""
    workload = injector.workload
    publisher = S3Api(create_credentials(injector, "read", "write", "publish"), 1)
    name = f"access-{time.monotonic_ns()}"
    writer = Worker(publisher, name, workload)
    for index in range(READ_COUNT):
        target = {"bucket": BUCKET, "key": f"public/{index}"}
        wait_until(lambda: writer.perform(*writer.make_put(target))["code"] == "ok",
                   "a put succeeds")
    leader = injector.cluster.wait_until_clean()["monitor_leader"]
    for action, targets, parameters in (
            ("pause", ["gateway:0"], {}), ("kill", [f"monitor:{leader}"], {}),
            ("partition", ["gateway:0"], {}),
            ("partition", injector.list_servers("monitor"), {"peers": "gateway:0"})):
        credentials = create_credentials(injector, "get")
        readers = [Worker(S3Api({**credentials, "access_key": access_key}, gateway),
                          f"{name}-{gateway}-{access_key}", workload)
                   for gateway in (0, 1) for access_key in (credentials["access_key"], None)]
        set_policy(publisher, POLICY)
        with ThreadPoolExecutor(len(readers)) as executor:
            list(executor.map(read_objects, readers, [False] * len(readers)))
            with injector.apply(action, *targets, **parameters):
                injector.run_command("access-key", "revoke", credentials["access_key"])
                set_policy(publisher, b"")
                futures = [executor.submit(read_objects, reader, True) for reader in readers]
                injector.sleep(0.5, 1.5)
            for future in futures:
                future.result()
        injector.wait_until_repaired()
