"""Writes the archives of one release's data directories to tests/s3/archives.

    PYTHONPATH=tests /usr/bin/python3 tests/s3/write_archives.py "$(tests/build-previous-release)"

The archives spare test_released_directories.py a build of each release. Write them with the
release's final code, and never replace them. `tests/build-previous-release JOBS COMMIT` builds an
older release: 0.1.0 is commit a82a1c9, 0.2.0 is 622862f, 0.3.0 is efac66d, and 0.4.0 is b3d1e3b.
"""

import contextlib
import dataclasses
import json
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import Cluster, run_picket, wait_until
from s3_harness import Gateway
from stored_data import (PART_SIZE, StoredData, Upload, configure_bucket, create_access_keys,
                         make_body, send_request)
from webhook_harness import subscribe_bucket

ARCHIVE_DIRECTORY = Path(__file__).with_name("archives")
# A single monitor, because monitors store each other's addresses.
CLUSTER_OPTIONS = {"nodes": 4, "monitors": 1, "groups": 8}
LOSS_CLUSTER_OPTIONS = {"nodes": 3, "monitors": 1, "groups": 1, "gateways": 0}
FEATURE_CLUSTER_OPTIONS = {"nodes": 4, "racks": 4, "monitors": 1, "groups": 4, "body_dirs": True}
# The versions of one key, oldest first. Each is large enough to be coded.
VERSION_SIZES = (600_000, 700_000)
# These record neither a loss's original version nor whether its version is only a lower bound.
RELEASES_WITH_INCOMPLETE_LOSSES = ("0.2.0", "0.3.0")
# Release 0.2.0 ignored the attribute, and so stored a rule that expires the whole bucket.
MISREAD_RULES = (b'<LifecycleConfiguration><Rule><Filter Prefix="incoming/"/>'
                 b"<Status>Enabled</Status><Expiration><Days>1</Days></Expiration></Rule>"
                 b"</LifecycleConfiguration>")


@contextlib.contextmanager
def create_archive(binary, name):
    """Yields a cluster that is not started, and then stops it and archives its files."""
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(directory, binary)
        try:
            yield cluster
        finally:
            cluster.close()
        members = [member for member in ("data", "bodies", "expected.json", "monitor-backup")
                   if (cluster.directory / member).exists()]
        # RocksDB's text logs only name the paths of this run.
        subprocess.run(["tar", "-cf", ARCHIVE_DIRECTORY / f"{name}.tar.xz", "-I", "xz -9",
                        "--exclude=LOG*", "-C", directory, *members], check=True)


def store_data(cluster, release):
    cluster.start({"store_checkpoint_entries": 16}, **CLUSTER_OPTIONS)
    gateway = Gateway.from_cluster(cluster)
    cluster.run("bucket", "create", "stored")
    access_keys = create_access_keys(cluster)
    data = StoredData(cluster)
    data.store_objects("before", cluster.binary, gateway)
    configure_bucket(gateway, expiry_prefix="temporary/")
    if release == "0.2.0":
        send_request(gateway, "PUT", "/misread")
        send_request(gateway, "PUT", "/misread?lifecycle", MISREAD_RULES)
    # The orderly stop checkpoints those objects.
    cluster.stop()
    cluster.start()
    data.store_objects("logged", cluster.binary, gateway)
    upload = Upload.create(gateway, "open-multipart")
    upload.add_part(gateway, PART_SIZE)
    cluster.wait_until_clean()
    cluster.run("monitor", "backup", cluster.directory / "monitor-backup")
    # These nodes must replay their logs, and the others stop in order.
    cluster.inject_fault("kill", "rack:0")
    (cluster.directory / "expected.json").write_text(json.dumps(
        {"objects": data.objects, "upload": dataclasses.asdict(upload), "keys": access_keys}))


def use_features(cluster):
    """Stores what release 0.5.0 has added to the formats."""
    cluster.start(**FEATURE_CLUSTER_OPTIONS)
    gateway = Gateway.from_cluster(cluster)
    # No gateway may call this address, so the event stays pending.
    subscribe_bucket(cluster, gateway, "events", "http://192.0.2.1/")
    cluster.put("events/pending", b"pending")
    cluster.run("bucket", "create", "photos", "--partition-depth", 1)
    cluster.run("bucket", "versioning", "photos", "enable")
    version_ids = [send_request(gateway, "PUT", "/photos/user/key", make_body(size, seed=size),
                                {"x-amz-tagging": f"size={size}"}).headers["x-amz-version-id"]
                   for size in VERSION_SIZES]
    cluster.run("delete", "photos/user/key")
    cluster.run("settings", "set", "erasure_code=2+2", "erasure_min_age_ms=0")
    cluster.run("split", "--force", "--wait")
    cluster.wait_for_status(
        lambda status: status["health"] == "ok"
        and status["erasure"]["coded_bytes"] == sum(VERSION_SIZES), "both versions are coded")
    cluster.inject_fault("kill", "rack:0")
    (cluster.directory / "expected.json").write_text(json.dumps({"version_ids": version_ids}))


def repeat_until_accepted(cluster, *arguments):
    wait_until(lambda: cluster.run(*arguments, expected_code=None).returncode == 0,
               f"`picket {arguments[0]}` is accepted")


def accept_loss(cluster):
    """The group loses the keys `second` and `third`, which the stopped node 0 still has."""
    cluster.start(**LOSS_CLUSTER_OPTIONS)
    cluster.run("bucket", "create", "photos")
    cluster.put("photos/first", b"first")
    cluster.wait_until_clean()
    cluster.inject_fault("kill", "node:2", graceful=True)
    for key in ("second", "third"):
        cluster.put(f"photos/{key}", b"lost")
    for node_id in (0, 1):
        cluster.inject_fault("kill", f"node:{node_id}")
    cluster.inject_fault("restart", "node:2")
    repeat_until_accepted(cluster, "accept-loss", 0, "--confirm-data-loss")
    cluster.inject_fault("restart", "node:1")
    cluster.wait_until_active()


def write_archives(binary):
    release = run_picket("--version", binary=binary).stdout.decode().split()[1]
    with create_archive(binary, f"directories-{release}") as cluster:
        store_data(cluster, release)
    if release == "0.5.0":
        with create_archive(binary, f"features-{release}") as cluster:
            use_features(cluster)
    if release in RELEASES_WITH_INCOMPLETE_LOSSES:
        with create_archive(binary, f"accepted-loss-{release}") as cluster:
            accept_loss(cluster)
        with create_archive(binary, f"discarded-copy-{release}") as cluster:
            accept_loss(cluster)
            repeat_until_accepted(cluster, "discard-copies", 0, "--confirm-data-loss")


if __name__ == "__main__":
    write_archives(Path(sys.argv[1]).resolve())
