"""The steps of "Kept copies" in docs/disaster-recovery.md, with the commands as written there."""

import contextlib
import json
import os
import re
import subprocess

import pytest

from harness import (EXIT_CONDITION_FAILED, EXIT_NOT_FOUND, EXIT_UNAVAILABLE, EXIT_USAGE, PICKET,
                     REPOSITORY, TIMEOUT_S, wait_until)
from s3_harness import Gateway
from stored_data import send_request

pytestmark = pytest.mark.fault

MANUAL = (REPOSITORY / "docs/disaster-recovery.md").read_text().partition("\n## Kept copies\n")[2]
LISTING_COLUMNS = ("VERSION", "LOST", "STATE", "SIZE", "FILE", "CONDITION", "ID")


class Accident:
    """A cluster of one group. `keeper` returns with a kept copy after `lose_writes`."""

    def __init__(self, start_cluster, directory):
        self.cluster = start_cluster(nodes=4, racks=4, monitors=1, groups=1)
        self.directory = directory
        self.cluster.run("bucket", "create", "photos")
        self.keeper, self.wiped_node, self.survivor = self.cluster.run_json(
            "locate", "photos/key")["members"]

    @contextlib.contextmanager
    def lose_writes(self):
        self.cluster.scrub()
        self.cluster.inject_fault("kill", f"node:{self.survivor}", graceful=True)
        yield
        self.cluster.inject_fault("kill", f"node:{self.keeper}", graceful=True)
        self.cluster.inject_fault("wipe_disk", f"node:{self.wiped_node}")
        self.cluster.inject_fault("restart", f"node:{self.survivor}")
        wait_until(lambda: self.cluster.run("accept-loss", 0, "--confirm-data-loss",
                                            expected_code=None).returncode == 0,
                   "the loss is accepted")
        self.cluster.inject_fault("restart", f"node:{self.wiped_node}")
        self.cluster.wait_until_clean()
        self.cluster.inject_fault("restart", f"node:{self.keeper}")
        wait_until(lambda: self.cluster.run_json("discard-copies", "--all",
                                                 "--dry-run")["kept_copies"], "the copy is kept")

    def run_command(self, command, values=None):
        for name, value in (values or {}).items():
            command = re.sub(rf"\b{name}\b", value, command)
        environment = os.environ | {"PATH": f"{PICKET.parent}:{os.environ['PATH']}",
                                    "PICKET_CONFIG": str(self.cluster.config)}
        return subprocess.run(["bash", "-c", command], cwd=self.directory, env=environment,
                              timeout=TIMEOUT_S, check=False).returncode

    def save_copy(self):
        """Returns the rows of the listing."""
        self.cluster.inject_fault("kill", f"node:{self.keeper}", graceful=True)
        command = re.search(r"^ +(picket read-copy .*)", MANUAL, re.MULTILINE)[1]
        data_directory = self.cluster.get_process("node", self.keeper)["data_dir"]
        assert self.run_command(command.replace("/srv/disk0/picket", data_directory)) == 0
        self.cluster.inject_fault("restart", f"node:{self.keeper}")
        lines = (self.directory / "listing.txt").read_text().splitlines()
        return [dict(zip(LISTING_COLUMNS, line.split()), PATH=line.split()[-1])
                for line in lines if " photos/" in line]

    def repeat_writes(self, rows):
        """Returns the exit code of the command for each key's last row."""
        def repeat_write(row):
            advice = re.search(rf"^\| `STATE` is [^|]*`{row['STATE']}`.*", MANUAL, re.MULTILINE)[0]
            return self.run_command(re.search("`(picket .*?)`", advice)[1], row)

        rows = sorted(rows, key=lambda row: tuple(map(int, row["VERSION"].split("-"))))
        last_rows = {row["PATH"]: row for row in rows if row["STATE"] != "destroyed"}
        exit_codes = {path: repeat_write(row) for path, row in last_rows.items()
                      if row["CONDITION"].startswith("--if-")}
        for row in rows:
            if row["STATE"] == "destroyed":
                assert repeat_write(row) in (0, EXIT_NOT_FOUND)
        return exit_codes

    def discard_copies(self):
        command = re.search(r"^ +(picket discard-copies .*--confirm.*)", MANUAL, re.MULTILINE)[1]
        wait_until(lambda: self.run_command(command) == 0, "the copies are discarded")


@pytest.fixture
def accident(start_cluster, tmp_path):
    return Accident(start_cluster, tmp_path)


@pytest.mark.parametrize("versioning", [None, "enable", "suspend"])
def test_repeated_writes_keep_newer_uploads(accident, versioning):
    cluster = accident.cluster
    if versioning:
        cluster.run("bucket", "versioning", "photos", versioning)
    lost_writes, upload_times = ("put", "delete"), ("never", "before-listing", "after-listing")
    for write in lost_writes:
        for time in upload_times:
            cluster.put(f"photos/{write}-{time}", b"old")
    with accident.lose_writes():
        for time in upload_times:
            cluster.put(f"photos/put-{time}", b"first")
            cluster.put(f"photos/put-{time}", b"lost")
            cluster.run("delete", f"photos/delete-{time}")
        cluster.put("photos/created", b"lost")

    for write in lost_writes:
        cluster.put(f"photos/{write}-before-listing", b"new")
    rows = accident.save_copy()
    for write in lost_writes:
        cluster.put(f"photos/{write}-after-listing", b"new")
    exit_codes = accident.repeat_writes(rows)
    accident.discard_copies()

    for write in lost_writes:
        assert exit_codes[f"photos/{write}-after-listing"] == EXIT_CONDITION_FAILED
        assert [cluster.get(f"photos/{write}-{time}") for time in upload_times[1:]] == [b"new"] * 2
    assert cluster.get("photos/put-never") == cluster.get("photos/created") == b"lost"
    cluster.run("stat", "photos/delete-never", expected_code=EXIT_NOT_FOUND)


def test_later_tags_of_an_earlier_object_supersede_no_lost_upload(accident):
    cluster, keys = accident.cluster, ("noncurrent", "tagged")
    cluster.run("bucket", "versioning", "photos", "enable")
    for key in ("noncurrent", *keys):
        cluster.put(f"photos/{key}", b"old")
    oldest_id = cluster.run_json("versions", "photos/noncurrent")["versions"][-1]["version_id"]
    with accident.lose_writes():
        for key in keys:
            cluster.put(f"photos/{key}", b"lost")
    for target in (f"noncurrent?versionId={oldest_id}&tagging", "tagged?tagging"):
        send_request(Gateway.from_cluster(cluster), "PUT", f"/photos/{target}",
                     b"<Tagging><TagSet><Tag><Key>a</Key><Value>1</Value></Tag></TagSet></Tagging>")
    rows = accident.save_copy()
    assert [row["CONDITION"] for row in rows if row["PATH"] == "photos/tagged"] == ["retagged"]
    assert accident.repeat_writes(rows) == {"photos/noncurrent": 0}


def test_later_marker_or_promotion_supersedes_no_lost_upload(accident):
    cluster, keys = accident.cluster, ("marked", "promoted")
    cluster.run("bucket", "versioning", "photos", "enable")
    for key in ("promoted", *keys):
        cluster.put(f"photos/{key}", b"old")
    previous_id = cluster.run_json("stat", "photos/promoted")["version_id"]
    with accident.lose_writes():
        for key in keys:
            cluster.put(f"photos/{key}", b"lost")
    cluster.run("delete", "photos/marked")
    cluster.run("delete", "photos/promoted", "--version-id", previous_id)
    rows = [row for row in accident.save_copy() if row["LOST"] == "yes"]
    assert {row["PATH"]: row["CONDITION"] for row in rows} == {f"photos/{key}": key for key in keys}
    promoted_version = cluster.run_json("stat", "photos/promoted")["version"]
    conditions = {"marked": "--if-absent", "promoted": f"--if-version={promoted_version}"}
    accident.repeat_writes([row | {"CONDITION": conditions[row["CONDITION"]]} for row in rows])
    assert [cluster.get(f"photos/{key}") for key in keys] == [b"lost"] * 2


def test_lost_tags_reach_no_newer_upload(accident):
    cluster, keys = accident.cluster, ("replaced", "unchanged")
    gateway = Gateway.from_cluster(cluster)
    tags = b"<Tagging><TagSet><Tag><Key>trash</Key><Value>1</Value></Tag></TagSet></Tagging>"
    for key in keys:
        cluster.put(f"photos/{key}", b"old")
    with accident.lose_writes():
        for key in keys:
            send_request(gateway, "PUT", f"/photos/{key}?tagging", tags)
    rows = sorted(accident.save_copy(), key=lambda row: row["PATH"])
    cluster.put("photos/replaced", b"new")
    cluster.wait_until_active()
    targets = [f"/{row['PATH']}?tagging&versionId={row['ID']}" for row in rows
               if row["STATE"] == "tagged"]
    assert [gateway.send_request("PUT", target, tags).status for target in targets] == [404, 200]
    assert [cluster.run_json("stat", f"photos/{key}")["tags"] for key in keys] == [
        {}, {"trash": "1"}]


@pytest.mark.parametrize("versioning", [None, "enable"])
def test_object_whose_lost_tags_would_have_kept_it_is_saved(accident, versioning):
    cluster = accident.cluster
    if versioning:
        cluster.run("bucket", "versioning", "photos", versioning)
    cluster.put("photos/key", b"image", "--tag", "trash=1")
    with accident.lose_writes():
        assert Gateway.from_cluster(cluster).send_request(
            "DELETE", "/photos/key?tagging").status == 204
    cluster.run("delete", "photos/key")  # As a rule for that tag would.
    [row] = accident.save_copy()
    assert (row["LOST"], row["STATE"], row["CONDITION"]) == ("yes", "saved", "removed")
    assert accident.repeat_writes([row | {"CONDITION": "--if-absent"}]) == {"photos/key": 0}
    assert cluster.run_json("stat", "photos/key")["tags"] == {}


def test_lost_tags_survive_a_later_version_and_a_lost_undelete(accident):
    cluster, gateway = accident.cluster, Gateway.from_cluster(accident.cluster)
    cluster.run("bucket", "versioning", "photos", "enable")
    keys = ("replaced", "retagged", "undeleted")
    for key in keys:
        cluster.put(f"photos/{key}", b"image", "--tag", "trash=1")
    marker_id = cluster.run_json("delete", "photos/undeleted")["version_id"]
    with accident.lose_writes():
        cluster.run("delete", "photos/undeleted", "--version-id", marker_id)
        for key in keys:
            assert gateway.send_request("DELETE", f"/photos/{key}?tagging").status == 204
    assert gateway.send_request("DELETE", "/photos/retagged?tagging").status == 204
    for key in ("replaced", "retagged"):
        cluster.put(f"photos/{key}", b"new")
    assert {row["PATH"]: row["CONDITION"] for row in accident.save_copy()
            if row["STATE"] == "tagged"} == {
        "photos/replaced": "-", "photos/retagged": "superseded", "photos/undeleted": "-"}


def test_repeated_write_destroys_no_null_version_after_a_suspension(accident):
    cluster, keys = accident.cluster, ("deleted", "replaced")
    for key in keys:
        cluster.put(f"photos/{key}", b"original")
    cluster.run("bucket", "versioning", "photos", "enable")
    with accident.lose_writes():
        cluster.run("delete", "photos/deleted")
        cluster.put("photos/replaced", b"lost")
    cluster.run("bucket", "versioning", "photos", "suspend")
    assert accident.repeat_writes(accident.save_copy()) == {}
    cluster.run("bucket", "versioning", "photos", "enable")
    assert accident.repeat_writes(accident.save_copy()) == {f"photos/{key}": 0 for key in keys}
    assert [cluster.get(f"photos/{key}", "--version-id", "null") for key in keys] == [
        b"original"] * 2


def test_repeated_write_keeps_the_tags_that_were_set_after_the_listing(accident):
    cluster = accident.cluster
    cluster.put("photos/key", b"old")
    with accident.lose_writes():
        cluster.put("photos/key", b"lost")
    rows = accident.save_copy()
    send_request(Gateway.from_cluster(cluster), "PUT", "/photos/key?tagging",
                 b"<Tagging><TagSet><Tag><Key>a</Key><Value>1</Value></Tag></TagSet></Tagging>")
    accident.repeat_writes(rows)
    assert cluster.run_json("stat", "photos/key")["tags"] == {"a": "1"}


def test_suspension_after_the_listing_fails_the_repeated_writes(accident):
    cluster, keys = accident.cluster, ("deleted", "marked", "replaced")
    for key in keys:
        cluster.put(f"photos/{key}", b"original")
    cluster.run("bucket", "versioning", "photos", "enable")
    cluster.run("delete", "photos/marked")
    with accident.lose_writes():
        cluster.run("delete", "photos/deleted")
        for key in keys[1:]:
            cluster.put(f"photos/{key}", b"lost")
    rows = accident.save_copy()
    cluster.run("bucket", "versioning", "photos", "suspend")
    assert accident.repeat_writes(rows) == {f"photos/{key}": EXIT_CONDITION_FAILED for key in keys}
    cluster.run("bucket", "versioning", "photos", "enable")
    assert accident.repeat_writes(rows) == {f"photos/{key}": 0 for key in keys}


def test_changes_after_the_listing_fail_a_repeated_creation_and_delete(accident):
    cluster = accident.cluster
    cluster.put("photos/deleted", b"old")
    with accident.lose_writes():
        cluster.run("delete", "photos/deleted")
        cluster.put("photos/created", b"lost")
    rows = accident.save_copy()
    send_request(Gateway.from_cluster(cluster), "PUT", "/photos/deleted?tagging",
                 b"<Tagging><TagSet><Tag><Key>a</Key><Value>1</Value></Tag></TagSet></Tagging>")
    cluster.run("bucket", "versioning", "photos", "enable")
    cluster.run("delete", "photos/created")
    assert accident.repeat_writes(rows) == {"photos/created": EXIT_CONDITION_FAILED,
                                            "photos/deleted": EXIT_CONDITION_FAILED}


def test_row_that_the_copy_has_lost_is_no_lost_delete(accident):
    cluster = accident.cluster
    cluster.run("bucket", "versioning", "photos", "enable")
    cluster.put("photos/intact", b"image")
    with accident.lose_writes():
        cluster.put("photos/other", b"lost")
    cluster.inject_fault("kill", f"node:{accident.keeper}", graceful=True)
    data_directory = cluster.get_process("node", accident.keeper)["data_dir"]

    def edit_index(*arguments):
        return subprocess.run(["ldb", f"--db={data_directory}/index", "--hex", *arguments],
                              check=True, capture_output=True, text=True).stdout

    [key] = re.findall(rf"^0x6F\w*{b'intact'.hex().upper()}\w*", edit_index("scan"), re.MULTILINE)
    edit_index("delete", key)
    edit_index("compact")
    result = cluster.run("read-copy", data_directory, 0, "--json", expected_code=EXIT_UNAVAILABLE)
    assert "fails its checksum" in result.stderr
    listing = json.loads(result.stdout)
    assert listing["lost_deletes"] == listing["lost_version_deletes"] == []
    assert [item["key"] for item in listing["absent_objects"]] == ["intact"]


def test_lost_destruction_of_null_versions_is_repeated(accident):
    cluster = accident.cluster
    for key in ("purged", "replaced", "uploaded-again"):
        cluster.put(f"photos/{key}", b"private")
    cluster.run("bucket", "versioning", "photos", "enable")
    with accident.lose_writes():
        for key in ("purged", "uploaded-again"):
            cluster.run("purge", f"photos/{key}")
        cluster.put("photos/replaced", b"public")
        cluster.run("delete", "photos/replaced", "--version-id", "null")
    rows = accident.save_copy()
    assert sorted(row["PATH"] for row in rows if row["STATE"] == "destroyed") == [
        "photos/purged", "photos/replaced", "photos/uploaded-again"]
    cluster.run("bucket", "versioning", "photos", "suspend")
    cluster.put("photos/uploaded-again", b"new")
    cluster.run("bucket", "versioning", "photos", "enable")
    accident.repeat_writes(rows)
    assert [(version["key"], cluster.get(f"photos/{version['key']}", "--version-id",
                                         version["version_id"]))
            for version in cluster.run_json("versions", "photos/")["versions"]] == [
        ("replaced", b"public"), ("uploaded-again", b"new")]


def test_saved_object_returns_with_its_metadata_and_tags(accident):
    cluster = accident.cluster
    gateway = Gateway.from_cluster(cluster)

    def read_attributes():
        info = cluster.run_json("stat", "photos/tagged")
        info["metadata"].pop(":checksum", None)
        return info["etag"], info["metadata"], info["tags"]

    with accident.lose_writes():
        send_request(gateway, "PUT", "/photos/tagged", b"image", headers={
            "content-type": "image/png", "x-amz-meta-owner": "17", "x-amz-tagging": "state=public"})
        expected = read_attributes()
    assert all(expected)
    (row,) = accident.save_copy()
    accident.discard_copies()
    assert accident.repeat_writes([row]) == {"photos/tagged": 0}
    assert read_attributes() == expected
    body_path = accident.directory / "saved" / row["FILE"]
    cluster.run("put", "photos/other", body_path, "--attributes", body_path,
                expected_code=EXIT_USAGE)


def test_drain_does_not_approve_the_disk_of_a_kept_copy(accident):
    with accident.lose_writes():
        accident.cluster.put("photos/key", b"lost")
    command = ("node", "drain", f"node:{accident.keeper}", "--wait", "--timeout", TIMEOUT_S)
    result = accident.cluster.run(*command, expected_code=EXIT_CONDITION_FAILED)
    assert "holds 1 kept copies" in result.stderr
    accident.discard_copies()
    accident.cluster.run(*command)
