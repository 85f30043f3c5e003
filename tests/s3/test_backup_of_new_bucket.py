"""A backup and its restore, after the source bucket was lost."""

import json

import pytest

from backup_harness import DESCRIPTION_KEY, BackupPair
from s3_harness import Gateway, start_small_cluster

BACKUP_COMMAND = "picket-backup backup picket:photos backup:photos-backup"
RESTORE_COMMAND = "picket-backup restore backup:photos-backup/latest picket:photos"


@pytest.fixture
def pair(clients, s3_cluster, bucket, tmp_path):
    return BackupPair(s3_cluster, Gateway.from_cluster(s3_cluster), bucket, tmp_path)


def back_up_and_lose_bucket(pair, keys):
    for key in keys:
        pair.put_object(key)
    pair.run_script(BACKUP_COMMAND)
    pair.delete_objects()
    pair.cluster.run("bucket", "delete", pair.bucket)


def test_backup_during_a_restore_keeps_the_records_that_are_not_restored(pair):
    back_up_and_lose_bucket(pair, ["0a", "1a", "1b"])
    pair.run_script(f"{RESTORE_COMMAND} --prefix 0")
    pair.put_object("2a")
    for option in ("--prefix 1", ""):
        assert "lacks 2 of its objects" in pair.run_script(f"{BACKUP_COMMAND} {option}",
                                                           expected_code=1)
    pair.delete_object("2a")
    pair.run_script(RESTORE_COMMAND)
    assert pair.list_keys() == ["0a", "1a", "1b", "2a"]
    pair.run_script(BACKUP_COMMAND)
    pair.delete_object("1a")
    assert "1 deleted" in pair.run_script(BACKUP_COMMAND)


def test_new_bucket_option_accepts_the_absent_keys(pair):
    back_up_and_lose_bucket(pair, ["0a", "1a"])
    pair.run_script(f"{RESTORE_COMMAND} --prefix 0")
    assert "1 deleted" in pair.run_script(f"{BACKUP_COMMAND} --new-bucket")


def test_restore_creates_no_bucket_without_its_partition_depth(pair):
    pair.cluster.run("bucket", "delete", pair.bucket)
    creation = ("bucket", "create", pair.bucket, "--partition-depth", "2")
    pair.cluster.run(*creation)
    back_up_and_lose_bucket(pair, ["users/1/a"])
    assert f"`picket {' '.join(creation)}`" in pair.run_script(RESTORE_COMMAND, expected_code=1)
    pair.cluster.run(*creation)
    pair.run_script(RESTORE_COMMAND)
    assert pair.list_keys() == ["users/1/a"]


def test_backup_corrects_a_depth_that_an_older_gateway_omitted(pair):
    pair.cluster.run("bucket", "delete", pair.bucket)
    pair.cluster.run("bucket", "create", pair.bucket, "--partition-depth", "2")
    pair.run_script(BACKUP_COMMAND)
    target = {"Bucket": f"{pair.bucket}-backup", "Key": DESCRIPTION_KEY}
    description = json.load(pair.remote.get_object(**target)["Body"])
    assert description["partition_depth"] == 2
    pair.remote.put_object(**target, Body=json.dumps({"bucket_id": "", "partition_depth": 0}))
    pair.run_script(BACKUP_COMMAND)
    assert json.load(pair.remote.get_object(**target)["Body"]) == description


def test_backup_needs_no_monitor(clients, start_cluster, s3_cluster, bucket, tmp_path):
    cluster, _ = start_small_cluster(start_cluster)
    cluster.run("bucket", "create", f"{bucket}-source")
    pair = BackupPair(cluster, Gateway.from_cluster(s3_cluster), f"{bucket}-source", tmp_path)
    pair.put_object("key")
    cluster.inject_fault("kill", "monitor:0")
    pair.run_script(BACKUP_COMMAND)
    assert pair.remote.list_objects_v2(Bucket=f"{pair.bucket}-backup",
                                       Prefix="latest/")["KeyCount"] == 1
