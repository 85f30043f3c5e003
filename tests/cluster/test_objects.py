"""The client commands."""

import json
import os
import pty
import signal
import subprocess
import time
import uuid

import pytest

from harness import (EXIT_CONDITION_FAILED, EXIT_FAILED, EXIT_NOT_FOUND, EXIT_UNAVAILABLE,
                     EXIT_USAGE, IMAGE, PICKET, SHORT_TIMEOUT, TIMEOUT_S, run_picket, wait_until)

MEBIBYTE = 1 << 20


@pytest.fixture
def bucket(shared_cluster):
    name = f"bucket-{uuid.uuid4().hex}"
    shared_cluster.run("bucket", "create", name)
    return name


def test_image_comes_back_unchanged(shared_cluster, bucket, tmp_path):
    environment = {**os.environ, "PICKET_CONFIG": str(shared_cluster.config)}
    run_picket("put", f"{bucket}/2027/fence é.jpg", IMAGE, env=environment)
    run_picket("--config", shared_cluster.config, "get", f"{bucket}/2027/fence é.jpg", "copy.jpg",
               cwd=tmp_path)
    assert (tmp_path / "copy.jpg").read_bytes() == IMAGE.read_bytes()
    assert os.listdir(tmp_path) == ["copy.jpg"]


@pytest.mark.parametrize("size", [0, 1, MEBIBYTE, 4 * MEBIBYTE, 4 * MEBIBYTE + 1, 21 * MEBIBYTE])
def test_streams_of_every_size(shared_cluster, bucket, size):
    body = os.urandom(size)
    shared_cluster.put(f"{bucket}/key", body)
    assert shared_cluster.get(f"{bucket}/key") == body
    assert shared_cluster.run_json("stat", f"{bucket}/key")["size"] == size


def test_bucket_usage(shared_cluster, bucket):
    shared_cluster.put(f"{bucket}/small", b"123")
    shared_cluster.put(f"{bucket}/chunked", bytes(9 * MEBIBYTE))
    size = 9 * MEBIBYTE + 3
    assert shared_cluster.run_json("bucket", "usage", bucket) == {
        "name": bucket, "object_count": 2, "history_count": 0, "body_bytes": size}
    text = shared_cluster.run("bucket", "usage", bucket).stdout.decode()
    assert text.split() == ["objects", "2", "bytes", str(size)]
    shared_cluster.run("bucket", "usage", "absent-bucket", expected_code=EXIT_NOT_FOUND)


def test_ranges(shared_cluster, bucket):
    path = f"{bucket}/digits"
    shared_cluster.put(path, b"0123456789")
    for text, expected in [("2-4", b"234"), ("7-", b"789"), ("-2", b"89"), ("3+2", b"34"),
                           ("8-99", b"89")]:
        assert shared_cluster.get(path, f"--range={text}") == expected
    shared_cluster.run("get", path, "-", "--range", "10-", expected_code=EXIT_FAILED)
    for text in ("4-2", "x", "-", "1+"):
        shared_cluster.run("get", path, "-", f"--range={text}", expected_code=EXIT_USAGE)


def test_conditions(shared_cluster, bucket):
    path = f"{bucket}/key"
    first = json.loads(shared_cluster.put(path, b"1", "--if-absent", "--json").stdout)["version"]
    shared_cluster.put(path, b"2", "--if-absent", expected_code=EXIT_CONDITION_FAILED)
    shared_cluster.put(path, b"3", "--if-version", first)
    shared_cluster.put(path, b"4", "--if-version", first, expected_code=EXIT_CONDITION_FAILED)
    shared_cluster.run("delete", path, "--if-version", first, expected_code=EXIT_CONDITION_FAILED)
    assert shared_cluster.get(path) == b"3"
    second = shared_cluster.run_json("stat", path)["version"]
    shared_cluster.run("delete", path, "--if-version", second)
    shared_cluster.run("stat", path, expected_code=EXIT_NOT_FOUND)
    shared_cluster.run("delete", path)


def test_metadata_and_keys_cannot_forge_output(shared_cluster, bucket):
    path = f"{bucket}/two\nlines\x1b[2J"
    shared_cluster.run("put", "--metadata", "owner=a=b", "--metadata", "note=x\ny", path, IMAGE)
    assert shared_cluster.run_json("stat", path)["metadata"] == {"owner": "a=b", "note": "x\ny"}
    assert b'note="x\\ny"' in shared_cluster.run("stat", path).stdout
    assert shared_cluster.run("list", bucket).stdout == b'"two\\nlines\\x1b[2J"\n'
    plain_key = 'a "b" \\ \u00a0 \U0001fae0'
    shared_cluster.put(f"{bucket}/{plain_key}", b"")
    assert shared_cluster.run("list", f"{bucket}/a").stdout.decode() == plain_key + "\n"


def test_listing(shared_cluster, bucket):
    for key in ("b/2", "a", "b/1", "c", "b/d/3"):
        shared_cluster.put(f"{bucket}/{key}", key.encode())

    def list_keys(path, *options):
        return shared_cluster.run("list", path, *options).stdout.decode().split()

    assert list_keys(bucket) == ["a", "b/1", "b/2", "b/d/3", "c"]
    assert list_keys(f"{bucket}/b/") == ["b/1", "b/2", "b/d/3"]
    assert list_keys(bucket, "--delimiter", "/") == ["a", "b/", "c"]
    assert list_keys(bucket, "--start-after", "b/1", "--limit", 2) == ["b/2", "b/d/3"]
    listing = shared_cluster.run_json("list", f"{bucket}/b/", "--delimiter", "/")
    assert [(item["key"], item["size"]) for item in listing["objects"]] == [("b/1", 3), ("b/2", 3)]
    assert listing["common_prefixes"] == ["b/d/"]


def test_empty_option_value_does_not_take_the_next_argument(shared_cluster, bucket):
    shared_cluster.put(f"{bucket}/!key", b"")
    assert len(shared_cluster.run_json("list", bucket, "--start-after=")["objects"]) == 1


@pytest.mark.parametrize("command", [("bucket", "list"), ("bench", "--duration", 1)])
def test_options_before_the_subcommand_are_applied(shared_cluster, command):
    result = run_picket("--config", shared_cluster.config, "--set", "unknown_key=1", *command,
                        *SHORT_TIMEOUT, expected_code=EXIT_USAGE)
    assert "unknown_key" in result.stderr


def test_later_set_option_overrides_one_before_the_subcommand(shared_cluster):
    shared_cluster.run("--set", "client_cache_bytes=invalid", "bucket", "list",
                       "--set", "client_cache_bytes=0")


def test_listing_of_several_pages(shared_cluster):
    shared_cluster.run("bench", "--phase", "preload", "--objects", 2500, "--size", 16,
                       "--concurrency", 32)
    keys = [item["key"] for item in shared_cluster.run_json("list", "bench")["objects"]]
    assert len(set(keys)) == 2500 and keys == sorted(keys)


def test_buckets(shared_cluster, bucket):
    assert bucket in shared_cluster.run("bucket", "list").stdout.decode().split()
    assert "exists" in shared_cluster.run("bucket", "create", bucket,
                                          expected_code=EXIT_FAILED).stderr
    shared_cluster.run("bucket", "create", "Not_Valid", expected_code=EXIT_USAGE)
    shared_cluster.put(f"{bucket}/key", b"body")
    shared_cluster.run("bucket", "delete", bucket, expected_code=EXIT_FAILED)
    shared_cluster.run("delete", f"{bucket}/key")
    shared_cluster.run("bucket", "delete", bucket)
    shared_cluster.put(f"{bucket}/key", b"body", expected_code=EXIT_NOT_FOUND)


def test_bucket_may_have_the_name_of_a_command(shared_cluster):
    for name in ("list", "status"):
        shared_cluster.run("bucket", "create", name)
        assert shared_cluster.run("list", name).stdout == b""
        assert shared_cluster.run("bucket", "list", name).stdout == f"{name}\n".encode()


def test_get_keeps_the_mode_and_follows_a_link(shared_cluster, bucket, tmp_path):
    shared_cluster.put(f"{bucket}/key", b"new")
    (tmp_path / "file").write_bytes(b"old")
    (tmp_path / "file").chmod(0o640)
    (tmp_path / "link").symlink_to("file")
    shared_cluster.run("get", f"{bucket}/key", tmp_path / "link")
    assert (tmp_path / "link").is_symlink()
    assert (tmp_path / "file").read_bytes() == b"new"
    assert (tmp_path / "file").stat().st_mode & 0o777 == 0o640


def test_get_creates_the_target_of_a_dangling_link(shared_cluster, bucket, tmp_path):
    shared_cluster.put(f"{bucket}/key", b"new")
    (tmp_path / "link").symlink_to("file")
    shared_cluster.run("get", f"{bucket}/key", tmp_path / "link")
    assert (tmp_path / "link").is_symlink()
    assert (tmp_path / "file").read_bytes() == b"new"
    (tmp_path / "loop").symlink_to("loop")
    assert "symbolic links" in shared_cluster.run("get", f"{bucket}/key", tmp_path / "loop",
                                                  expected_code=EXIT_FAILED).stderr


@pytest.mark.root
def test_get_keeps_the_owner(shared_cluster, bucket, tmp_path):
    shared_cluster.put(f"{bucket}/key", b"new")
    path = tmp_path / "file"
    path.write_bytes(b"old")
    os.chown(path, 1234, 5678)
    shared_cluster.run("get", f"{bucket}/key", path)
    assert (path.stat().st_uid, path.stat().st_gid) == (1234, 5678)


def test_get_keeps_the_old_file_if_the_new_one_cannot_be_synced(shared_cluster, bucket, tmp_path):
    shared_cluster.put(f"{bucket}/key", b"new")
    (tmp_path / "file").write_bytes(b"old")
    result = subprocess.run(
        ["strace", "-e", "trace=fsync", "-e", "inject=fsync:error=EIO", PICKET, "get",
         f"{bucket}/key", tmp_path / "file", "--config", shared_cluster.config],
        capture_output=True, timeout=TIMEOUT_S)
    assert result.returncode == EXIT_FAILED
    assert b"file: Input/output error" in result.stderr
    assert os.listdir(tmp_path) == ["file"]
    assert (tmp_path / "file").read_bytes() == b"old"


def test_json_has_no_raw_control_character(shared_cluster, bucket):
    key = "\x7f\x80\x9b\x9f \xa0é"
    shared_cluster.put(f"{bucket}/{key}", b"")
    output = shared_cluster.run("list", bucket, "--json").stdout.decode()
    assert "\\u007f\\u0080\\u009b\\u009f \xa0é" in output
    assert json.loads(output)["objects"][0]["key"] == key


def test_get_writes_a_file_whose_name_is_two_plus_signs(shared_cluster, bucket, tmp_path):
    shared_cluster.put(f"{bucket}/key", b"body")
    shared_cluster.run("get", f"{bucket}/key", "++", cwd=tmp_path)
    assert (tmp_path / "++").read_bytes() == b"body"
    shared_cluster.run("put", f"{bucket}/copy", "++", cwd=tmp_path)
    assert shared_cluster.get(f"{bucket}/copy") == b"body"


def test_file_errors_name_their_cause(shared_cluster, bucket, tmp_path):
    path = f"{bucket}/key"
    for arguments, cause in [(("put", path, tmp_path / "absent"), "No such file"),
                             (("put", path, tmp_path), "Is a directory"),
                             (("get", path, tmp_path), "Is a directory")]:
        assert cause in shared_cluster.run(*arguments, expected_code=EXIT_FAILED).stderr
    shared_cluster.run("stat", path, expected_code=EXIT_NOT_FOUND)
    shared_cluster.put(path, b"body")
    assert "No space" in shared_cluster.run("get", path, "/dev/full",
                                            expected_code=EXIT_FAILED).stderr


def test_failed_get_leaves_the_old_file(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3)
    cluster.run("bucket", "create", "photos")
    output = tmp_path / "output"
    output.mkdir()
    (output / "file").write_bytes(b"old")
    cluster.run("get", "photos/absent", output / "file", expected_code=EXIT_NOT_FOUND)
    cluster.run("get", "photos/absent", output / "other", expected_code=EXIT_NOT_FOUND)
    cluster.put("photos/key", b"new")
    cluster.inject_fault("pause", "all")
    cluster.run("get", "photos/key", output / "file", *SHORT_TIMEOUT,
                expected_code=EXIT_UNAVAILABLE)
    with subprocess.Popen([PICKET, "get", "photos/key", output / "file",
                           "--config", cluster.config]) as process:
        wait_until(lambda: len(os.listdir(output)) == 2, "the download has begun")
        process.terminate()
        assert process.wait(TIMEOUT_S) == -signal.SIGTERM
    assert os.listdir(output) == ["file"]
    assert (output / "file").read_bytes() == b"old"


def test_progress_is_shown_on_a_terminal(shared_cluster, bucket):
    controller, terminal = pty.openpty()
    with subprocess.Popen([PICKET, "put", f"{bucket}/key", "-", "--config", shared_cluster.config],
                          stdin=subprocess.PIPE, stderr=terminal) as process:
        process.stdin.write(bytes(MEBIBYTE))
        time.sleep(0.3)  # The meter stays silent for its first 200 ms.
        process.stdin.write(bytes(MEBIBYTE))
    assert process.returncode == 0
    os.close(terminal)
    assert b"MiB at " in os.read(controller, 4096)
    os.close(controller)


def test_locate_and_status_have_the_documented_fields(shared_cluster, bucket):
    location = shared_cluster.run_json("locate", f"{bucket}/key")
    status = shared_cluster.wait_until_healthy()
    assert location["primary"] in location["members"]
    assert {status["nodes"][node]["rack"] for node in location["members"]} == {0, 1, 2}
    assert 0 < location["epoch"] <= status["epoch"]
    assert status["monitor_leader"] in range(3)
    assert [(node["id"], node["up"], node["in"]) for node in status["nodes"]] == [
        (node, True, True) for node in range(6)]
    assert sum(node["primary_count"] for node in status["nodes"]) == status["groups"]["total"] == 32
    group = shared_cluster.run_json("group", location["group"])
    assert {member["node"] for member in group["record"]["members"]} == set(location["members"])
    shared_cluster.run("group", 32, expected_code=EXIT_NOT_FOUND)
