"""`picket restore` undoes a bad deploy, and `picket purge` destroys versions."""

import contextlib
import datetime
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import (EXIT_CONDITION_FAILED, EXIT_NOT_FOUND, EXIT_USAGE, PICKET, TIMEOUT_S,
                     wait_until)
from s3_harness import MIB, Gateway, make_bytes


def get_time():
    return datetime.datetime.now(datetime.UTC).isoformat()


def list_versions(cluster, path, *options):
    return cluster.run_json("versions", path, *options)["versions"]


def read_bodies(cluster, bucket):
    return {info["key"]: cluster.get(f"{bucket}/{info['key']}")
            for info in cluster.run_json("list", bucket)["objects"]}


def restore(cluster, path, time, *options):
    """Returns the counts that are not 0."""
    report = cluster.run_json("restore", path, "--time", time, *options)
    return {name.removesuffix("_count"): count for name, count in report.items()
            if name.endswith("_count") and count}


@pytest.fixture
def versioned(s3_cluster, bucket):
    assert s3_cluster.run("bucket", "versioning", bucket, "enable").stdout == b"enabled\n"
    return bucket


def test_restore_handles_each_kind_of_history_and_may_be_repeated(s3_cluster, s3, bucket):
    def write_keys(**histories):
        for key, bodies in histories.items():
            for body in bodies:
                (s3.put_object(Bucket=bucket, Key=key, Body=body) if body
                 else s3.delete_object(Bucket=bucket, Key=key))

    write_keys(null=[b"good"])
    s3_cluster.run("bucket", "versioning", bucket, "enable")
    write_keys(same=[b"good"], deleted=[b"old", b"good"], replaced=[b"good"], both=[b"good"],
               gone=[b"old", None], returned=[b"old", None])
    time = get_time()
    write_keys(null=[b"bad!"], deleted=[None, None], replaced=[b"bad!", None, b"bad!"],
               both=[b"bad!", None], returned=[b"new"], added=[b"new"])
    versions = list_versions(s3_cluster, bucket)
    expected_counts = {"undeleted": 1, "copied": 3, "unchanged": 2, "newer": 2}
    assert restore(s3_cluster, bucket, time, "--dry-run") == expected_counts
    assert list_versions(s3_cluster, bucket) == versions
    assert restore(s3_cluster, bucket, time) == expected_counts
    expected = dict.fromkeys(["null", "same", "deleted", "replaced", "both"], b"good")
    assert read_bodies(s3_cluster, bucket) == expected | {"returned": b"new", "added": b"new"}
    restored_versions = list_versions(s3_cluster, bucket)
    assert restore(s3_cluster, bucket, time) == {"unchanged": 6, "newer": 2}
    assert list_versions(s3_cluster, bucket) == restored_versions
    assert restore(s3_cluster, bucket, time, "--delete-newer") == {"unchanged": 6, "deleted": 2}
    assert read_bodies(s3_cluster, bucket) == expected
    remaining = {(info["key"], info["version_id"]) for info in list_versions(s3_cluster, bucket)}
    assert all(info["is_delete_marker"] or (info["key"], info["version_id"]) in remaining
               for info in versions)


def test_copy_keeps_attributes_and_equal_attributes_prove_nothing(s3_cluster, s3, versioned):
    video = make_bytes(9 * MIB)
    s3.put_object(Bucket=versioned, Key="s3", Body=video, Metadata={"a": "b"}, Tagging="c=d",
                  ContentType="video/mp4")
    s3_cluster.put(f"{versioned}/native", video)
    before = s3.head_object(Bucket=versioned, Key="s3", ChecksumMode="ENABLED")
    time = get_time()
    for key in ("s3", "native"):
        s3_cluster.put(f"{versioned}/{key}", video[:-1] + bytes([video[-1] ^ 1]))
    assert restore(s3_cluster, versioned, time) == {"copied": 2}
    assert restore(s3_cluster, versioned, time) == {"unchanged": 2}
    assert read_bodies(s3_cluster, versioned) == {"s3": video, "native": video}
    after = s3.head_object(Bucket=versioned, Key="s3", ChecksumMode="ENABLED")
    for name in ("ETag", "Metadata", "ContentType", "TagCount", "ChecksumCRC32"):
        assert after[name] == before[name]


def test_restore_leaves_later_writes_and_other_keys(s3_cluster, versioned):
    keys = ("users/1", "users/1/a", "users/1/b", "users/1/c", "users/12")
    for key in keys:
        s3_cluster.put(f"{versioned}/{key}", b"good")
    time = get_time()
    for key in keys:
        s3_cluster.run("delete", f"{versioned}/{key}")
    until = get_time()
    s3_cluster.put(f"{versioned}/users/1/b", b"later")
    s3_cluster.run("delete", f"{versioned}/users/1/c")
    assert restore(s3_cluster, f"{versioned}/users/1", time, "--exact") == {"undeleted": 1}
    assert restore(s3_cluster, f"{versioned}/users/1/", time, "--until", until) == {
        "undeleted": 1, "skipped": 2}
    assert read_bodies(s3_cluster, versioned) == {
        "users/1": b"good", "users/1/a": b"good", "users/1/b": b"later"}


def test_listed_time_and_id_select_a_version(s3_cluster, versioned):
    path = f"{versioned}/key"
    for body in (b"first", b"second", b"third"):
        s3_cluster.put(path, body, "--tag", f"body={body.decode()}")
    marker = s3_cluster.run_json("delete", path)["version_id"]
    versions = list_versions(s3_cluster, path, "--exact")
    assert [(info["is_latest"], info["is_delete_marker"]) for info in versions] == [
        (True, True), *[(False, False)] * 3]
    assert s3_cluster.get(path, "--version-id", versions[3]["version_id"]) == b"first"
    assert s3_cluster.run_json("stat", path, "--version-id", versions[2]["version_id"])["tags"] == {
        "body": "second"}
    s3_cluster.run("stat", path, "--version-id", marker, expected_code=EXIT_NOT_FOUND)
    s3_cluster.run("delete", path, "--version-id", marker)
    s3_cluster.run("delete", path, "--version-id=", expected_code=EXIT_USAGE)
    assert s3_cluster.get(path) == b"third"
    assert restore(s3_cluster, path, versions[2]["modified_time"]) == {"copied": 1}
    assert s3_cluster.get(path) == b"second"


def test_unsafe_or_invalid_commands_change_nothing(s3_cluster, bucket):
    time = get_time()
    s3_cluster.put(f"{bucket}/key", b"only copy")
    for _ in ("off", "suspended"):
        s3_cluster.run("restore", bucket, "--time", time, "--delete-newer",
                       expected_code=EXIT_CONDITION_FAILED)
        s3_cluster.run("bucket", "versioning", bucket, "suspend")
    s3_cluster.run("bucket", "versioning", bucket, "enable")
    for text in ("", "yesterday", "2027-01-09T12:00:00", "2027-02-30T12:00:00Z",
                 "2200-01-01T00:00:00Z", "9999-01-01T00:00:00Z"):
        s3_cluster.run("restore", bucket, "--time", text, "--delete-newer",
                       expected_code=EXIT_USAGE)
    for arguments in (("purge", bucket), ("purge", f"{bucket}/"),
                      ("purge", f"{bucket}/key", "--concurrency", 0),
                      ("bucket", "versioning", bucket, "disable")):
        s3_cluster.run(*arguments, expected_code=EXIT_USAGE)
    s3_cluster.run("purge", "absent-bucket/key", expected_code=EXIT_NOT_FOUND)
    assert s3_cluster.run_json("purge", f"{bucket}/key", "--dry-run")["version_count"] == 1
    assert read_bodies(s3_cluster, bucket) == {"key": b"only copy"}


def test_purge_never_makes_an_old_version_current(s3_cluster, gateway, versioned):
    def put_version(index):
        assert gateway.send_request("PUT", f"/{versioned}/user/1", b"%d" % index).status == 200

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(put_version, range(1100)))  # More than one page.
        s3_cluster.run("delete", f"{versioned}/user/1")
        s3_cluster.put(f"{versioned}/user/12", b"kept")
        purge = executor.submit(s3_cluster.run_json, "purge", f"{versioned}/user/1", "--exact")
        while not purge.done():
            assert gateway.send_request("HEAD", f"/{versioned}/user/1").status == 404
    assert (purge.result()["key_count"], purge.result()["version_count"]) == (1, 1101)
    assert [info["key"] for info in list_versions(s3_cluster, versioned)] == ["user/12"]
    s3_cluster.run("purge", versioned, "--all")
    s3_cluster.run("bucket", "delete", versioned)


def test_commands_with_an_outdated_listing_revive_no_object(clients, start_cluster):
    cluster = start_cluster(nodes=3, monitors=1, groups=1)
    s3 = Gateway.from_cluster(cluster).create_boto_client()
    s3.create_bucket(Bucket="photos")
    target = {"Bucket": "photos", "Key": "target"}

    def set_versioning(action):
        cluster.run("bucket", "versioning", "photos", action)

    def add_versions(key, count):
        for index in range(count):
            s3.put_object(Bucket="photos", Key=key, Body=b"%d" % index)

    @contextlib.contextmanager
    def run_paused(*arguments):
        """Pauses the command after its listing, usually while it works on the key "first"."""
        version_count = len(list_versions(cluster, "photos/first"))
        with subprocess.Popen([PICKET, *arguments, "--config", cluster.config,
                               "--concurrency", "1"]) as process:
            wait_until(lambda: len(list_versions(cluster, "photos/first")) < version_count
                       or process.poll(), "the command has started")
            process.send_signal(signal.SIGSTOP)
            try:
                yield
            finally:
                process.send_signal(signal.SIGCONT)
            assert process.wait(TIMEOUT_S) == 0

    set_versioning("enable")
    for key in ("first", "target"):
        add_versions(key, 1)
    time = get_time()
    add_versions("target", 1)
    s3.delete_object(**target)
    s3.delete_objects(Bucket="photos", Delete={"Objects": [{"Key": "first"}] * 900})
    with run_paused("restore", "photos", "--time", time):
        add_versions("target", 1)
        s3.delete_object(**target)
    assert list_versions(cluster, "photos/target")[0]["is_delete_marker"]

    set_versioning("suspend")
    add_versions("target", 1)
    set_versioning("enable")
    add_versions("target", 1)
    s3.delete_objects(Bucket="photos", Delete={"Objects": [{"Key": "first"}] * 900})
    set_versioning("suspend")
    with run_paused("purge", "photos", "--all"):
        s3.delete_object(**target)
    assert [(info["version_id"], info["is_delete_marker"])
            for info in list_versions(cluster, "photos")] == [("null", True)]


def test_interrupted_restore_finishes_beside_writers_and_faults(clients, start_cluster):
    cluster = start_cluster(nodes=4, racks=4, monitors=1, groups=8)
    s3 = Gateway.from_cluster(cluster).create_boto_client()
    cluster.run("bucket", "create", "photos")
    cluster.run("bucket", "versioning", "photos", "enable")
    expected = {f"{index:04}": b"good %d" % index for index in range(600)}
    keys = list(expected)

    def put_objects(bodies):
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda key: s3.put_object(Bucket="photos", Key=key, Body=bodies[key]),
                              bodies))

    put_objects(expected)
    time = get_time()
    cluster.inject_fault("kill", "node:0", power_loss="true")
    put_objects(dict.fromkeys(keys[::2], b"bad"))
    assert "Errors" not in s3.delete_objects(
        Bucket="photos", Delete={"Objects": [{"Key": key} for key in keys[1::2] + keys[::6]]})
    cluster.inject_fault("restart", "node:0")
    cluster.wait_until_clean()
    command = [PICKET, "restore", "photos", "--config", cluster.config, "--time", time,
               "--until", get_time(), "--retry-timeout", str(TIMEOUT_S)]
    with subprocess.Popen([*command, "--concurrency", "1"]) as process:
        wait_until(lambda: cluster.run("stat", "photos/0001", expected_code=None).returncode == 0
                   or process.poll(), "the restore has started")
        # It holds a listing that the next writes make outdated.
        process.send_signal(signal.SIGSTOP)
        later_bodies = dict.fromkeys(keys[::5], b"later")
        put_objects(later_bodies)
        cluster.inject_fault("kill", "node:1", power_loss="true")
        process.send_signal(signal.SIGCONT)
        wait_until(lambda: cluster.run("stat", "photos/0201", expected_code=None).returncode == 0
                   or process.poll(), "the restore has passed some of those writes")
        process.kill()
    subprocess.run(command, check=True, timeout=2 * TIMEOUT_S)
    assert {key: s3.get_object(Bucket="photos", Key=key)["Body"].read()
            for key in keys} == expected | later_bodies
    cluster.inject_fault("restart", "node:1")
    cluster.wait_until_clean()
    assert cluster.scrub()["mismatch_count"] == 0
