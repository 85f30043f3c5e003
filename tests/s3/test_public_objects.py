"""Who may publish, what operators see of it, and public reads while servers are down."""

import subprocess
import time

import pytest

from harness import PICKET, run_picket, wait_until
from s3_harness import (Gateway, create_key, format_expiry_rule, make_public_policy, read_response,
                        send_unsigned_request, start_small_cluster)

CORS_RULES = (b"<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin>"
              b"<AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>")
PREFLIGHT = {"origin": "https://photos.example", "access-control-request-method": "GET"}


def put_policy(gateway, *resources, bucket="bucket"):
    policy = make_public_policy(*(f"{bucket}/{resource}" for resource in resources))
    return gateway.send_request("PUT", f"/{bucket}?policy", policy.encode())


def get_anonymously(gateway, key):
    return send_unsigned_request("GET", f"{gateway.endpoint}/bucket/{key}")


def read_events(cluster):
    return cluster.run("events", "--limit", 0).stdout.decode()


def test_publishing_needs_its_own_right_and_is_shown(s3_cluster, bucket):
    def list_bucket():
        entry, = s3_cluster.run_json("bucket", "list", bucket)["buckets"]
        return entry["public"], s3_cluster.run("bucket", "list", bucket).stdout.decode()

    options = ("--read", bucket, "--write", bucket)
    owner = create_key(s3_cluster, *options)
    publisher = create_key(s3_cluster, *options, "--publish", f"{bucket}/small/")
    for key, resource in ((owner, "small/*"), (publisher, "*")):
        response = put_policy(key, resource, bucket=bucket)
        assert response.status == 403 and b"lacks the right publish" in response.body
    assert list_bucket() == ([], f"{bucket}\n")
    assert put_policy(publisher, "small/*", "small/a\nb", bucket=bucket).status == 204
    assert list_bucket() == (["small/*", "small/a\nb"],
                             f'{bucket}  public: "small/*" "small/a\\nb"\n')
    assert owner.send_request("DELETE", f"/{bucket}?policy").status == 204
    assert list_bucket() == ([], f"{bucket}\n")
    events = read_events(s3_cluster)
    assert (f'access key "{publisher.access_key}" set the policy of bucket "{bucket}": '
            'everyone may read "small/*" "small/a\\nb"') in events
    assert f'"{owner.access_key}" deleted the policy of bucket "{bucket}"' in events


@pytest.mark.fault
def test_gateway_without_monitors_denies_nothing_that_it_does_not_know(start_cluster):
    cluster, gateway = start_small_cluster(start_cluster)
    assert gateway.send_request("PUT", "/bucket/key", b"body").status == 200
    assert put_policy(gateway, "key").status == 204
    # The gateway loads a changed policy for its first use.
    assert get_anonymously(gateway, "key").status == 200
    cluster.inject_fault("kill", "monitor:0")
    wait_until(lambda: send_unsigned_request("GET", f"{gateway.endpoint}/new/key").status == 503,
               "an unknown bucket gets 503")
    assert [get_anonymously(gateway, key).status for key in ("key", "other")] == [200, 503]

    cluster.inject_fault("kill", "gateway:0")
    command = [PICKET, "gateway", "--config", cluster.get_process("gateway", 0)["config"]]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
        def is_listening():
            try:
                gateway.connect().close()
            except ConnectionRefusedError:
                return False
            return True

        try:
            wait_until(is_listening, "the gateway listens")
            assert get_anonymously(gateway, "key").status == 503
            url = f"{gateway.endpoint}/bucket/key"
            assert send_unsigned_request("OPTIONS", url, headers=PREFLIGHT).status == 503
            cluster.inject_fault("restart", "monitor:0")
            wait_until(lambda: get_anonymously(gateway, "key").status != 503, "it has a map")
            assert get_anonymously(gateway, "key").body == b"body"
        finally:
            process.kill()


@pytest.mark.fault
def test_configuration_needs_no_group(start_cluster):
    cluster = start_cluster(nodes=9, groups=64)
    gateway = Gateway.from_cluster(cluster)
    keys = [str(index) for index in range(20)]
    for path in ("/bucket", *(f"/bucket/{key}" for key in keys)):
        assert gateway.send_request("PUT", path).status == 200
    assert put_policy(gateway, "*").status == 204
    assert gateway.send_request("PUT", "/bucket?cors", CORS_RULES).status == 200
    members = cluster.run_json("locate", "bucket/0")["members"]
    for node in set(range(9)) - set(members):
        cluster.inject_fault("kill", f"node:{node}")
    cluster.inject_fault("restart", "gateway:0")
    response = send_unsigned_request("GET", f"{gateway.endpoint}/bucket/0", headers=PREFLIGHT)
    assert (response.status, response.headers["access-control-allow-origin"]) == (200, "*")
    assert gateway.send_request("DELETE", "/bucket?policy").status == 204
    assert get_anonymously(gateway, "0").status == 403


@pytest.mark.fault
@pytest.mark.parametrize("is_outdated", [False, True])
def test_rebuild_suspends_the_documents_of_an_old_backup(start_cluster, tmp_path, is_outdated):
    cluster, gateway = start_small_cluster(start_cluster, gateway_lifecycle_day_ms=200,
                                           gateway_lifecycle_interval_ms=50)
    rule = format_expiry_rule("<Prefix>new/</Prefix>")
    assert gateway.send_request("PUT", "/bucket/a").status == 200
    assert gateway.send_request("PUT", "/bucket?lifecycle", rule).status == 200
    assert put_policy(gateway, "a").status == 204
    cluster.run("monitor", "backup", tmp_path / "backup")
    for name in ("policy", "lifecycle") if is_outdated else ():
        assert gateway.send_request("DELETE", f"/bucket?{name}").status == 204
    cluster.inject_fault("wipe_disk", "monitor:0")
    run_picket("monitor", "bootstrap", "--config", cluster.get_process("monitor", 0)["config"])
    cluster.inject_fault("restart", "monitor:0")
    output = cluster.run("monitor", "rebuild", "--backup", tmp_path / "backup").stdout
    assert (b"are suspended" in output) == is_outdated
    cluster.wait_until_clean()
    if is_outdated:
        wait_until(lambda: b"suspended" in get_anonymously(gateway, "a").body, "it has the backup")
        response = gateway.send_request("GET", "/bucket/a")
        assert response.status == 503 and b"access-key confirm" in response.body
        cluster.run("access-key", "confirm", gateway.access_key)
    wait_until(lambda: gateway.send_request("GET", "/bucket?lifecycle").status == 200,
               "the running gateway has the backup's documents")
    assert gateway.send_request("PUT", "/bucket/new/a").status == 200
    if is_outdated:
        wait_until(lambda: b"suspended" in get_anonymously(gateway, "a").body, "it is suspended")
        assert 'the policy of "bucket"' in " ".join(cluster.get_status()["problems"])
        assert gateway.send_request("DELETE", "/bucket?publicAccessBlock").status == 204
        assert put_policy(gateway, "a").status == 204
        # Younger objects expire twice under the same rule, where that is not suspended.
        assert gateway.send_request("PUT", "/control").status == 200
        assert gateway.send_request("PUT", "/control?lifecycle", rule).status == 200
        for _ in range(2):
            for index in range(20):
                assert gateway.send_request("PUT", f"/control/new/{index}").status == 200
            wait_until(lambda: not cluster.run("list", "control").stdout, "the control expires")
        assert gateway.send_request("GET", "/bucket/new/a").status == 200
        assert gateway.send_request("PUT", "/bucket?lifecycle", rule).status == 200
    assert get_anonymously(gateway, "a").status == 200
    wait_until(lambda: gateway.send_request("GET", "/bucket/new/a").status == 404, "it expires")
    cluster.wait_until_healthy()


@pytest.mark.fault
def test_name_of_a_recovered_bucket_gets_503_until_it_is_restored(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, monitors=1)
    gateway = Gateway.from_cluster(cluster)
    cluster.run("monitor", "backup", tmp_path / "backup")
    for path in ("/bucket", "/bucket/a"):
        assert gateway.send_request("PUT", path).status == 200
    # Gateways of release 0.4.0 store the ages of objects there.
    cluster.run("bucket", "create", "picket.gateway")
    cluster.put("picket.gateway/expiry/1", b"")
    cluster.inject_fault("kill", "all")
    cluster.inject_fault("wipe_disk", "monitor:0")
    run_picket("monitor", "bootstrap", "--config", cluster.get_process("monitor", 0)["config"])
    for target in ("monitor:0", "node:0", "node:1", "node:2"):
        cluster.inject_fault("restart", target)
    cluster.run("monitor", "rebuild", "--backup", tmp_path / "backup")
    cluster.run("access-key", "confirm", gateway.access_key)
    cluster.inject_fault("restart", "gateway:0")
    cluster.wait_until_clean()
    wait_until(lambda: send_unsigned_request("GET", f"{gateway.endpoint}/other/a").status == 403,
               "the gateway has the rebuilt map")
    for response in (get_anonymously(gateway, "a"), gateway.send_request("GET", "/bucket/a"),
                     send_unsigned_request("OPTIONS", f"{gateway.endpoint}/bucket/a",
                                           headers=PREFLIGHT)):
        assert response.status == 503 and b"restore-bucket bucket" in response.body
    cluster.run("monitor", "restore-bucket", "bucket")
    cluster.wait_for_status(
        lambda status: "restore-bucket picket.gateway" in " ".join(status["problems"]),
        "the status names the gateways' bucket")
    cluster.run("monitor", "restore-bucket", "picket.gateway")
    rule = format_expiry_rule("<Prefix>new/</Prefix>")
    assert gateway.send_request("PUT", "/bucket?lifecycle", rule).status == 200
    assert get_anonymously(gateway, "a").status == 403


@pytest.mark.fault
def test_gateway_that_was_paused_or_is_cut_off_accepts_no_revoked_key(start_cluster):
    cluster, gateway = start_small_cluster(start_cluster, gateway_threads=1)
    first_key, second_key = (create_key(cluster, "--read=bucket") for _ in range(2))
    assert second_key.send_request("GET", "/bucket").status == 200
    cluster.inject_fault("pause", "gateway:0")
    cluster.run("access-key", "revoke", first_key.access_key)
    time.sleep(3)
    with gateway.connect() as connection:
        connection.sendall(first_key.sign_header("GET", "/bucket"))
        cluster.inject_fault("resume", "gateway:0")
        assert read_response(connection).code == "InvalidAccessKeyId"

    cluster.inject_fault("partition", "monitor:0", peers="gateway:0")
    cluster.run("access-key", "revoke", second_key.access_key)
    time.sleep(3)
    assert second_key.send_request("GET", "/bucket").status == 503
    url = f"http://{cluster.get_process('gateway', 0)['status_address']}/readyz"
    wait_until(lambda: send_unsigned_request("GET", url).status == 503, "it is not ready")
    cluster.inject_fault("heal", "monitor:0")
    wait_until(lambda: gateway.send_request("GET", "/bucket").status == 200, "it serves again")
