"""`replication apply-deletes` gives each key the outcome that docs/replication.md tabulates."""

import collections
import itertools
import random
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import datetime, timedelta, timezone

import pytest

from harness import EXIT_FAILED, EXIT_NOT_FOUND, EXIT_USAGE, wait_until
from replication_harness import SOURCE_SETTINGS, Replication, accept_losses, list_keys
from s3_harness import MIB, Gateway, create_key, make_bytes, read_metrics

ACTIONS = ["put"] * 3 + ["delete"] * 2 + ["tag"]
SHORT_DAY_SETTINGS = {"gateway_lifecycle_day_ms": 100, "gateway_lifecycle_interval_ms": 100}
VERSION_ACTIONS = ["destroy_newest"] * 3 + ["destroy_previous"]


class Failover(Replication):
    """A replication from a new cluster, with a key that the failover revokes."""

    def __init__(self, source, destination, bucket, directory, is_versioned=True):
        super().__init__(source, Gateway.from_cluster(destination), bucket)
        self.destination, self.point_path = destination, directory / "failover.json"
        if is_versioned:
            destination.run("bucket", "versioning", bucket, "enable")
        self.key = create_key(destination, "--read", bucket, "--write", bucket)
        self.add_destination(self.key)
        self.run("create")

    def wait_until_trimmed(self):
        self.wait_until_delivered()
        self.cluster.wait_for_status(lambda status: not any(feed["backlog"]["stored_bytes"]
                                                            for feed in status["feeds"]),
                                     "no row is left for a new primary")

    def stop_deliveries(self):
        self.wait_until_delivered()
        self.destination.run("access-key", "revoke", self.key.access_key)

    def mark_failover(self, **options):
        return self.destination.run("replication", "mark-failover", self.bucket, self.point_path,
                                    **options)

    def run_apply_deletes(self, *arguments, expected_code=None):
        return self.run("apply-deletes", "--remote-config", self.destination.config, *arguments,
                        expected_code=expected_code)

    def apply_changes(self, *arguments, time=None):
        """Returns the undecided keys, which must be letters, digits and slashes."""
        failover = (("--failover-time", time.isoformat()) if time
                    else ("--failover-point", self.point_path))
        result = self.run_apply_deletes(*failover, *arguments)
        keys = {line.partition(": ")[0] for line in result.stderr.splitlines()
                if ": the second site" in line or ": the first site" in line}
        assert result.returncode == (EXIT_FAILED if keys else 0), result.stderr
        return keys

    def read_remote_bodies(self):
        return {key: self.remote.get_object(Bucket=self.bucket, Key=key)["Body"].read()
                for key in self.list_remote_keys()}


@pytest.fixture
def start_failover(clients, start_cluster, s3_cluster, bucket, tmp_path):
    def start(destination=s3_cluster, is_versioned=True, name=bucket, **settings):
        source = start_cluster(nodes=3, monitors=1, groups=2,
                               settings={**SOURCE_SETTINGS, "feed_recheck_delay_ms": 20000,
                                         **settings})
        return Failover(source, destination, f"{name}-failover", tmp_path, is_versioned)

    return start


def put_expiry_rule(s3, bucket, prefix, days):
    s3.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration={"Rules": [
        {"ID": "expiry", "Status": "Enabled", "Filter": {"Prefix": prefix},
         "Expiration": {"Days": days}}]})


@dataclass(frozen=True)
class Version:
    id: str
    body: bytes | None  # None for a marker.
    tag: str | None = None


class Site:
    """Runs random histories. Every body and tag is unique."""

    def __init__(self, s3, bucket, is_versioned):
        self.s3, self.bucket, self.is_versioned = s3, bucket, is_versioned

    def list_versions(self, key):
        """Returns the ids of the key's objects and markers, newest first."""
        page = self.s3.list_object_versions(Bucket=self.bucket, Prefix=key)
        items = page.get("Versions", []) + page.get("DeleteMarkers", [])
        return sorted((item["VersionId"] for item in items), reverse=True)

    def read_current(self, key):
        try:
            response = self.s3.get_object(Bucket=self.bucket, Key=key)
        except self.s3.exceptions.NoSuchKey:
            return None
        tags = self.s3.get_object_tagging(Bucket=self.bucket, Key=key)["TagSet"]
        return Version(response.get("VersionId", "null"), response["Body"].read(),
                       tags[0]["Value"] if tags else None)

    def run_history(self, key, seed):
        """Returns the actions that have changed the key's newest version."""
        generator, target, actions = random.Random(seed), {"Bucket": self.bucket, "Key": key}, []
        for index in range(generator.choice([0, 1, 1, 2, 3])):
            action = generator.choice(ACTIONS + VERSION_ACTIONS * self.is_versioned)
            depth = action == "destroy_previous"
            if action == "put":
                self.s3.put_object(**target, Body=f"{seed} {index}".encode())
            elif action == "delete":
                self.s3.delete_object(**target)
            elif action == "tag" and self.read_current(key):
                self.s3.put_object_tagging(**target, Tagging={"TagSet": [
                    {"Key": "tag", "Value": f"{seed} {index}"}]})
            elif action != "tag" and len(ids := self.list_versions(key)) > depth:
                self.s3.delete_object(**target, VersionId=ids[depth])
            else:
                continue
            actions += [action] * (not depth)
        return actions


def get_content(version):
    return version and (version.body, version.tag)


def get_body(version):
    return version and version.body


def map_keys(function, keys):
    with ThreadPoolExecutor(8) as executor:
        return dict(zip(keys, executor.map(function, keys)))


@dataclass
class History:
    """One key. `base` is the object that both sites had when the deliveries stopped."""

    base: Version | None
    first: Version | None
    second: Version | None
    first_actions: list
    second_actions: list
    has_second_write: bool  # The newest version at the second site is from after the failover.

    def list_outcomes(self, is_versioned, has_gap):
        """Returns those allowed among the first site's state, the second's, and a failure."""
        first, second, base = map(get_content, (self.first, self.second, self.base))
        if first == second or self.has_second_write:
            return {"second"}
        if first == base:
            return {"second", "undecided"} if self.first_actions or has_gap else {"second"}
        if second is not None:
            if not self.second_actions:
                return {"first"}
            has_later_tags = (self.second_actions[-1] == "tag"
                              and get_body(self.first) == get_body(self.second))
            return {"second" if has_later_tags else "undecided"}
        if not is_versioned or get_body(self.first) == get_body(self.base):
            return {"undecided"}
        if self.second_actions:  # They may have destroyed the first site's object.
            return {"undecided"}
        is_new_upload = self.first.body.startswith(b"first")
        return {"first"} if is_new_upload and not has_gap else {"first", "undecided"}


def fill_backlog(failover):
    indexes = itertools.count()

    def add_events():
        for index in itertools.islice(indexes, 50):
            failover.delete_object(f"{index}{'k' * 900}")
        return "dropped" in failover.run_json("status")["incomplete_reason"]

    wait_until(add_events, "events are dropped")


@pytest.mark.parametrize("is_source_versioned, is_destination_versioned, has_gap, seed", [
    (True, True, False, 0), (False, True, False, 1), (True, False, False, 2),
    (True, True, True, 3)])
def test_random_histories_end_as_the_model_allows(start_failover, is_source_versioned,
                                                  is_destination_versioned, has_gap, seed):
    # The bucket's name determines which keys share a trace of their destroyed versions.
    failover = start_failover(is_versioned=is_destination_versioned, name=f"histories-{seed}",
                              **SHORT_DAY_SETTINGS,
                              **({"feed_max_bytes": 64 << 10} if has_gap else {}))
    bucket = failover.bucket
    if is_source_versioned:
        failover.cluster.run("bucket", "versioning", bucket, "enable")
    first = Site(failover.s3, bucket, is_source_versioned)
    second = Site(failover.remote, bucket, is_destination_versioned)
    keys = [f"{'expiring' if index < 15 else 'kept'}/{index:03}" for index in range(150)]
    map_keys(lambda key: first.run_history(key, f"shared {seed} {key}"), keys)
    failover.wait_until_trimmed()
    failover.stop_deliveries()
    bases, base_ids = map_keys(second.read_current, keys), map_keys(second.list_versions, keys)
    if has_gap:
        fill_backlog(failover)
    first_actions = map_keys(lambda key: first.run_history(key, f"first {seed} {key}"), keys)
    put_expiry_rule(failover.s3, bucket, "expiring/", 1)
    wait_until(lambda: list_keys(failover.s3, bucket)[0].startswith("kept/"), "the objects expire")
    failover.mark_failover()
    put_expiry_rule(failover.remote, bucket, "expiring/", 1)
    second_actions = map_keys(lambda key: second.run_history(key, f"second {seed} {key}"), keys)

    def read_history(key):
        current = second.read_current(key)
        has_write = (bool(set(second.list_versions(key)[:1]) - set(base_ids[key]))
                     or bool(current and current.body.startswith(b"second")))
        expiry = ["expire"] * key.startswith("expiring/")
        return History(bases[key], first.read_current(key), current, first_actions[key] + expiry,
                       second_actions[key], has_write)

    histories, outcome_counts = map_keys(read_history, keys), collections.Counter()
    undecided_keys = failover.apply_changes()
    results = map_keys(second.read_current, keys)
    for key, history in histories.items():
        outcome = "undecided" if key in undecided_keys else "second"
        if results[key] != history.second:
            assert key not in undecided_keys
            assert get_content(results[key]) == get_content(history.first), (key, history)
            outcome = "first"
        assert outcome in history.list_outcomes(is_destination_versioned, has_gap), (key, history)
        outcome_counts[outcome] += 1
    assert set(outcome_counts) == {"first", "second", "undecided"}
    assert failover.apply_changes() == undecided_keys
    assert map_keys(second.read_current, keys) == results


def test_unsent_changes_arrive_whole(start_failover):
    failover = start_failover()
    s3, bucket = failover.s3, failover.bucket
    failover.cluster.run("bucket", "versioning", bucket, "enable")
    ids = {key: s3.put_object(Bucket=bucket, Key=key, Body=b"old")["VersionId"]
           for key in ("destroyed", "promoted", "reuploaded", "tagged", "undeleted")}
    ids["promoted"] = s3.put_object(Bucket=bucket, Key="promoted", Body=b"faulty")["VersionId"]
    failover.wait_until_delivered()
    ids["undeleted"] = s3.delete_object(Bucket=bucket, Key="undeleted")["VersionId"]
    failover.stop_deliveries()
    failover.delete_object("reuploaded")
    failover.put_object("reuploaded", b"new")
    failover.put_object("destroyed", b"new")
    for key in ("destroyed", "promoted", "undeleted"):
        s3.delete_object(Bucket=bucket, Key=key, VersionId=ids[key])
    failover.put_tags("tagged", {"retain": "yes"})
    failover.put_parts("added", [make_bytes(6 * MIB), b"last part"], Tagging="a=1",
                       ContentType="image/jpeg", Metadata={"owner": "12"})
    failover.mark_failover()
    assert not failover.apply_changes()
    assert len(failover.check_equality(("ETag", "ContentType", "Metadata"))) == 6


def test_point_orders_writes_across_a_split_and_a_new_primary(start_failover, start_cluster):
    destination = start_cluster(nodes=3, monitors=1, groups=2)
    failover = start_failover(destination)
    keys = [f"{index:02}" for index in range(48)]
    destination.run("split", "--groups", 3, "--force")
    for key in keys:
        failover.put_object(key)
    failover.stop_deliveries()
    for key in keys:
        failover.delete_object(key)
    failover.mark_failover()

    def put_objects(new_keys):
        for key in new_keys:
            failover.remote.put_object(Bucket=failover.bucket, Key=key, Body=b"second")

    put_objects(keys[:8])
    destination.run("split", "--groups", 8, "--force")
    put_objects(keys[8:16])
    destination.inject_fault("kill", "node:0", graceful=True)
    destination.wait_until_active()
    put_objects(keys[16:24])
    assert not failover.apply_changes()
    assert failover.list_remote_keys() == keys[:24]


def test_time_decides_no_write_that_is_near_it(start_failover):
    """The operator's clock is ahead of the second site's, so a later write has an earlier time."""
    failover = start_failover()
    failover.put_object("rewritten")
    failover.stop_deliveries()
    failover.delete_object("rewritten")
    failover.put_object("added", b"first")
    failover.remote.put_object(Bucket=failover.bucket, Key="rewritten", Body=b"second")
    assert failover.apply_changes(time=datetime.now(timezone.utc)) == {"rewritten"}
    assert not failover.apply_changes(time=datetime.now(timezone.utc) - timedelta(minutes=20))
    assert failover.read_remote_bodies() == {"added": b"first", "rewritten": b"second"}


def test_lifecycle_rule_of_the_second_site_deletes_no_unsent_upload(start_failover):
    failover = start_failover()
    for key in ("tmp/replaced", "tmp/same", "other"):
        failover.put_object(key)
    failover.stop_deliveries()
    for key in ("tmp/added", "tmp/replaced", "other"):
        failover.put_object(key, b"first")
    failover.put_tags("tmp/same", {})
    failover.mark_failover()
    put_expiry_rule(failover.remote, failover.bucket, "tmp/", 30)
    for key in failover.list_remote_keys():
        failover.remote.delete_object(Bucket=failover.bucket, Key=key)
    assert failover.apply_changes() == {"tmp/replaced"}
    assert failover.apply_changes("--copy-missing") == {"tmp/replaced"}
    assert failover.read_remote_bodies() == {"tmp/added": b"first"}


def test_concurrent_writes_of_the_second_site_are_kept(start_failover):
    failover = start_failover()
    keys = [f"{index:03}" for index in range(90)]
    for key in keys[:60]:
        failover.put_object(key)
    failover.stop_deliveries()
    map_keys(failover.delete_object, keys[:30])
    map_keys(lambda key: failover.put_object(key, make_bytes(MIB // 4, key)), keys[30:])
    failover.mark_failover()
    expected = {key: b"second" for key in keys[::2]}

    def write_key(key):
        target = {"Bucket": failover.bucket, "Key": key}
        if key in expected:
            return failover.remote.put_object(**target, Body=b"second")
        return failover.remote.delete_object(**target)

    with ThreadPoolExecutor(1) as executor:
        undecided_keys = executor.submit(failover.apply_changes)
        map_keys(write_key, keys[::-1])
        assert not undecided_keys.result()
    assert failover.read_remote_bodies() == expected


def test_copy_undoes_no_delete_during_its_transfer(start_failover, start_cluster):
    destination = start_cluster(nodes=3, monitors=1, groups=2)
    failover = start_failover(destination=destination)
    failover.stop_deliveries()
    failover.put_object("key", bytes(48 * MIB))
    failover.mark_failover()
    destination.run("bucket", "versioning", failover.bucket, "suspend")
    node = destination.get_process("node", 0)
    row_count = read_metrics(node)["picket_store_objects"]
    for node_id in range(3):
        destination.inject_fault("slow_disk", f"node:{node_id}", fsync_delay_ms=300)
    with ThreadPoolExecutor(1) as executor:
        undecided_keys = executor.submit(failover.apply_changes)
        wait_until(lambda: read_metrics(node)["picket_store_objects"] > row_count,
                   "the first chunk is stored")
        failover.remote.delete_object(Bucket=failover.bucket, Key="key")
        destination.inject_fault("restore_disk", "all")
        assert not undecided_keys.result()
    assert failover.list_remote_keys() == []


def test_objects_that_the_second_site_has_lost_are_named(start_failover, start_cluster):
    destination = start_cluster(nodes=3, monitors=1, groups=1)
    failover = start_failover(destination=destination)
    failover.put_object("key")
    failover.wait_until_trimmed()
    failover.stop_deliveries()
    failover.mark_failover()
    for action in ("wipe_disk", "restart"):
        for node_id in range(3):
            destination.inject_fault(action, f"node:{node_id}")
    wait_until(lambda: destination.run("accept-loss", 0, "--confirm-data-loss",
                                       expected_code=None).returncode == 0, "the loss is accepted")
    destination.wait_until_clean()
    assert failover.apply_changes() == {"key"}
    assert not failover.apply_changes("--copy-missing")
    assert failover.read_remote_bodies() == {"key": b"image"}


def test_rule_that_only_the_first_site_has_or_had_deletes_nothing(start_failover):
    failover = start_failover(**SHORT_DAY_SETTINGS)
    for key in ("tmp/a", "deleted"):
        failover.put_object(key)
    failover.stop_deliveries()
    failover.delete_object("deleted")
    failover.mark_failover()
    put_expiry_rule(failover.s3, failover.bucket, "tmp/", 1)
    wait_until(lambda: not list_keys(failover.s3, failover.bucket), "the object expires")
    put_expiry_rule(failover.remote, failover.bucket, "tmp/", 30)
    assert failover.apply_changes() == {"tmp/a"}
    failover.s3.delete_bucket_lifecycle(Bucket=failover.bucket)
    assert failover.apply_changes() == {"tmp/a"}
    assert failover.list_remote_keys() == ["tmp/a"]


def test_expiry_by_a_removed_rule_deletes_no_unsent_upload(start_failover, start_cluster):
    destination = start_cluster(nodes=3, monitors=1, groups=1, settings=SHORT_DAY_SETTINGS)
    failover = start_failover(destination=destination)
    failover.put_object("tmp/a")
    failover.stop_deliveries()
    failover.put_object("tmp/a", b"first")
    failover.mark_failover()
    put_expiry_rule(failover.remote, failover.bucket, "tmp/", 1)
    wait_until(lambda: not failover.list_remote_keys(), "the older object expires")
    failover.remote.delete_bucket_lifecycle(Bucket=failover.bucket)
    assert failover.apply_changes() == {"tmp/a"}
    put_expiry_rule(failover.remote, failover.bucket, "other/", 1)
    assert failover.apply_changes() == {"tmp/a"}


def test_rules_that_changed_before_the_failover_leave_no_key_undecided(start_failover):
    failover = start_failover()
    failover.put_object("key")
    failover.stop_deliveries()
    failover.put_object("key", b"first")
    for prefix in ("", "tmp/"):
        put_expiry_rule(failover.remote, failover.bucket, prefix, 30)
    failover.mark_failover()
    put_expiry_rule(failover.remote, failover.bucket, "tmp/", 30)
    failover.remote.delete_object(Bucket=failover.bucket, Key="key")
    assert not failover.apply_changes()
    assert not failover.list_remote_keys()


def test_marker_that_a_removed_rule_has_expired_revives_nothing(start_failover, start_cluster):
    destination = start_cluster(nodes=3, monitors=1, groups=1, settings=SHORT_DAY_SETTINGS)
    failover = start_failover(destination=destination)
    remote, bucket = failover.remote, failover.bucket
    failover.stop_deliveries()
    failover.put_object("key")
    failover.mark_failover()
    remote.delete_object(Bucket=bucket, Key="key")
    remote.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration={"Rules": [
        {"Status": "Enabled", "Filter": {}, "Expiration": {"ExpiredObjectDeleteMarker": True}}]})
    wait_until(lambda: "DeleteMarkers" not in remote.list_object_versions(Bucket=bucket),
               "the marker expires")
    remote.delete_bucket_lifecycle(Bucket=bucket)
    assert failover.apply_changes() == {"key"}
    assert not failover.list_remote_keys()


def test_undecided_keys_are_settled_by_equal_objects_at_the_first_site(start_failover):
    failover = start_failover()
    remote, bucket, keys = failover.remote, failover.bucket, ("native", "s3")

    def put_objects(body):
        failover.cluster.put(f"{bucket}/native", body)
        failover.put_object("s3", body)

    put_objects(b"image")
    failover.stop_deliveries()
    for key in keys:
        failover.delete_object(key)
    failover.mark_failover()
    put_expiry_rule(remote, bucket, "", 3650)
    for key in keys:
        marker_id = remote.delete_object(Bucket=bucket, Key=key)["VersionId"]
        remote.delete_object(Bucket=bucket, Key=key, VersionId=marker_id)
    assert failover.apply_changes() == set(keys)
    put_objects(b"other")
    assert failover.apply_changes() == set(keys)
    put_objects(b"image")
    assert not failover.apply_changes()


def test_source_that_may_lack_objects_destroys_no_copy(start_failover):
    failover = start_failover()
    cluster = failover.cluster
    for key in ("equal", "replaced"):
        failover.put_object(key)
    cluster.wait_until_clean()
    failover.wait_until_trimmed()
    cluster.inject_fault("kill", "node:0", graceful=True)
    for key in ("added", "replaced"):
        failover.put_object(key, b"lost")
    failover.stop_deliveries()
    failover.mark_failover()
    for node_id in (1, 2):
        cluster.inject_fault("wipe_disk", f"node:{node_id}")
    for node_id in range(3):
        cluster.inject_fault("restart", f"node:{node_id}")
    wait_until(lambda: accept_losses(cluster), "both groups continue after their loss")
    assert failover.apply_changes() == {"added", "replaced"}
    assert failover.read_remote_bodies() == {"added": b"lost", "equal": b"image",
                                             "replaced": b"lost"}


def test_empty_source_with_a_gap_deletes_nothing(start_failover):
    failover = start_failover(feed_max_bytes=64 << 10)
    failover.put_object("key")
    failover.stop_deliveries()
    failover.remote.put_object(Bucket=failover.bucket, Key="extra", Body=b"image")
    failover.delete_object("key")
    fill_backlog(failover)
    failover.mark_failover()
    assert failover.apply_changes() == {"extra"}
    assert failover.list_remote_keys() == ["extra"]


def test_purge_at_the_second_site_covers_an_unsent_upload(start_failover, start_cluster):
    destination = start_cluster(nodes=3, monitors=1, groups=3)
    failover = start_failover(destination)
    for key in ("purged", "purged-earlier"):
        failover.put_object(key)
    failover.stop_deliveries()
    destination.run("purge", f"{failover.bucket}/purged-earlier")
    for key in ("purged", "purged-earlier", "rewritten", "added"):
        failover.put_object(key, b"unsent")
    failover.mark_failover()
    failover.remote.put_object(Bucket=failover.bucket, Key="rewritten", Body=b"second")
    destination.run("purge", f"{failover.bucket}/", "--all")
    destination.run("split", "--groups", 8, "--force")
    assert failover.apply_changes() == {"purged", "rewritten"}
    assert failover.list_remote_keys() == ["added", "purged-earlier"]


def test_object_that_was_destroyed_above_a_marker_is_not_revived(start_failover, start_cluster):
    failover = start_failover(start_cluster(nodes=3, monitors=1, groups=3))
    remote, bucket, keys = failover.remote, failover.bucket, {"current", "noncurrent"}
    failover.stop_deliveries()
    version_ids = {}
    # As if the first site had delivered these, and failed before it trimmed their events.
    for key in keys:
        failover.put_object(key)
        remote.delete_object(Bucket=bucket, Key=key)
        version_ids[key] = remote.put_object(Bucket=bucket, Key=key, Body=b"image")["VersionId"]
    failover.mark_failover()
    marker_id = remote.delete_object(Bucket=bucket, Key="noncurrent")["VersionId"]
    for key, version_id in (*version_ids.items(), ("noncurrent", marker_id)):
        failover.destination.run("delete", f"{bucket}/{key}", "--version-id", version_id)
    assert failover.apply_changes() == keys
    assert failover.list_remote_keys() == []


def test_wrong_arguments_change_nothing(start_failover, bucket):
    failover = start_failover()
    cluster, destination, path = failover.cluster, failover.destination, failover.point_path
    failover.put_object("key")
    failover.stop_deliveries()
    failover.delete_object("key")

    def check_error(message, *arguments):
        assert message in failover.run_apply_deletes(*arguments, expected_code=EXIT_USAGE).stderr

    check_error("give either")
    check_error("in the future", "--failover-time", "2200-01-01T00:00:00Z")
    for site, name in ((cluster, failover.bucket), (destination, bucket)):
        site.run("replication", "mark-failover", name, path)
        check_error("is not that of bucket", "--failover-point", path)
        path.unlink()
    for text in ("", "{}", "2027-01-01T00:00:00Z"):
        path.write_text(text)
        check_error("is not a file of", "--failover-point", path)
    assert "exists" in failover.mark_failover(expected_code=None).stderr
    assert path.read_text() == text
    path.unlink()
    destination.run("replication", "mark-failover", "absent", path, expected_code=EXIT_NOT_FOUND)
    assert failover.list_remote_keys() == ["key"]
