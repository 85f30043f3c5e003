"""Losses that a client causes, and that no answer of the gateway can prevent."""

from known_issues import check_promise, mark_known_issue
from s3_harness import read_response, start_small_cluster


@mark_known_issue("s5cmd takes a failed listing for an empty source")
def test_s5cmd_sync_keeps_its_destination_after_a_failed_listing(gateway, s3, bucket, tmp_path):
    for key in ("old/a", "old/b\x01", "new/a"):
        s3.put_object(Bucket=bucket, Key=key)
    gateway.run_program("/bin/sh", "-c", f"s5cmd --retry-count=0 sync --delete "
                        f"'s3://{bucket}/old/*' s3://{bucket}/new/ || true", home=tmp_path)
    check_promise(s3.list_objects_v2(Bucket=bucket, Prefix="new/a")["KeyCount"] == 1,
                  "s5cmd deleted the copy of an object that exists")


@mark_known_issue("a client that loses power looks like one that still waits")
def test_write_of_a_silent_client_replaces_no_later_write(start_cluster):
    cluster, gateway = start_small_cluster(start_cluster)
    with gateway.connect() as connection:
        connection.sendall(gateway.sign_header("PUT", "/bucket/key", {"content-length": 1}))
        cluster.put("bucket/key", b"newer")
        # A link has delayed the last byte, which the client sent before it lost power.
        connection.sendall(b"x")
        read_response(connection)
    check_promise(cluster.get("bucket/key") == b"newer", "the earlier put has won")
