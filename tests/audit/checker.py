"""Checks a recorded history against the promises. README.md describes the record and each check."""

import bisect
import functools
import itertools
import json
from collections import defaultdict
from dataclasses import dataclass

from .payload import compute_digest, get_size, make_body, make_metadata
from .register import ABSENT, ALWAYS, Condition, Step, find_impossible_step, require_value

WRITES = ("put", "delete")
UNKNOWN_CODES = ("unknown", "no_answer")
EXPECTED_CODES = {"ok", "not_found", "no_bucket", "already_exists", "not_empty", "condition_failed",
                  "invalid_range", "unavailable", "overloaded", "not_modified", *UNKNOWN_CODES}
DENIED_CODE = "http_403"
# The library clients with at least this timeout have bounded concurrency, and time for any body.
MIN_BOUNDED_CALLER_TIMEOUT_MS = 10000
BUCKET_EXISTS = "exists"
# Stands for the values of unanswered puts that nobody saw. No step can tell those apart.
UNSEEN = "unseen"
EVIDENCE_COUNT = 12

make_cached_body = functools.lru_cache(maxsize=256)(make_body)


@dataclass
class Violation:
    kind: str
    description: str
    operations: list

    def __str__(self):
        lines = [f"{self.kind}: {self.description}", *map(json.dumps, self.operations)]
        return "\n    ".join(lines)


@dataclass
class EndsBeforeOffset:
    """The condition under which a range that starts at `offset` is invalid."""

    offset: int

    def accepts(self, value):
        return value == UNSEEN or (value != ABSENT and get_size(value) <= self.offset)


def get_expected_bytes(value, operation):
    body = make_cached_body(value)
    if "range" in operation:
        offset, length = operation["range"]
        return body[offset:offset + length]
    return body[-operation["suffix_length"]:] if "suffix_length" in operation else body


def is_refused_early(operation):
    timeout_ms = operation.get("timeout_ms") or 0
    return (timeout_ms >= MIN_BOUNDED_CALLER_TIMEOUT_MS
            and operation["end_ns"] - operation["start_ns"] < timeout_ms * 10**6)


def describe_step(kind, name, impossible_step, steps):
    end_ns = impossible_step.operation["end_ns"]
    writes = sorted((step.operation for step in steps
                     if step.new_value is not None and step.operation["start_ns"] < end_ns),
                    key=lambda operation: operation["start_ns"])
    return Violation(kind, f"{'/'.join(name)}: the first result is impossible after these writes",
                     [impossible_step.operation, *writes[-EVIDENCE_COUNT:]])


class Checker:
    def __init__(self, operations):
        self.operations = operations
        self.violations = []
        self.late_effects = []
        self.puts = defaultdict(dict)  # By (bucket, key), then by value.
        self.steps = defaultdict(list)  # By (bucket, key). The key "" is the bucket's existence.
        self.versions = defaultdict(list)  # (operation, value, version) by (bucket, key).
        self.dated_reads = defaultdict(list)  # (operation, info) by (bucket, key).
        self.values_by_size = defaultdict(list)  # By (bucket, key, size).
        self.values_by_etag = defaultdict(list)  # By (bucket, key, etag).
        self.seen_values = set()
        for operation in operations:
            if operation["op"] == "put":
                bucket, key, value = operation["bucket"], operation["key"], operation["value"]
                self.puts[bucket, key][value] = operation
                self.values_by_size[bucket, key, get_size(value)].append(value)
                self.values_by_etag[bucket, key, operation.get("etag")].append(value)
        self.names = sorted(self.puts)

    def report(self, kind, description, *operations):
        self.violations.append(Violation(kind, description, list(operations)))

    def list_keys(self, bucket, prefix):
        first_index = bisect.bisect_left(self.names, (bucket, prefix))
        end_index = bisect.bisect_left(self.names, (bucket, prefix + "\U0010ffff"))
        return [key for _, key in self.names[first_index:end_index]]

    def add_read(self, operation, key, condition):
        self.steps[operation["bucket"], key].append(Step(operation, condition))

    def add_write(self, operation, key, condition, new_value):
        code = operation["code"]
        if code == "ok" or code in UNKNOWN_CODES:
            self.steps[operation["bucket"], key].append(Step(
                operation, condition, new_value, is_optional=code != "ok",
                is_unbounded=code == "no_answer"))

    def add_object(self, operation, key, info):
        """Checks that `info` describes one put to `key`. Returns the values that it may be."""
        puts = self.puts.get((operation["bucket"], key), {})
        if "metadata" in info:
            # A gateway keeps its own attributes under names that start with a colon.
            metadata = {name: text for name, text in info["metadata"].items() if name[0] != ":"}
            value = metadata.get("value")
            is_known = value in puts and metadata == make_metadata(value)
            candidates = [value] if is_known else []
        else:
            candidates = self.values_by_size[operation["bucket"], key, info["size"]]
        # The command stores no etag, and a gateway then makes one up.
        values = [value for value in candidates if get_size(value) == info["size"]
                  and puts[value].get("etag", info["etag"]) == info["etag"]]
        if not values:
            self.report("wrong_attributes", f"no put to {key} has {info}", operation)
            return []
        if all(puts[value]["code"] not in ("ok", *UNKNOWN_CODES) for value in values):
            self.report("failed_write_visible", key, puts[values[0]], operation)
            return []
        if "version" in info:
            self.versions[operation["bucket"], key].append((operation, values[0], info["version"]))
        if "modified_time_us" in info:
            self.dated_reads[operation["bucket"], key].append((operation, info))
        self.seen_values.update(values)
        self.add_read(operation, key, Condition(frozenset(values)))
        return values

    def add_get(self, operation):
        """A read that broke off counts too: the bytes that did arrive must be a correct prefix."""
        for value in self.add_object(operation, operation["key"], operation["object"]):
            if operation["op"] == "get":
                expected = get_expected_bytes(value, operation)
                if operation["code"] != "ok":
                    expected = expected[:operation["byte_count"]]
                if (len(expected), compute_digest(expected)) != (operation["byte_count"],
                                                                 operation["digest"]):
                    self.report("wrong_bytes", f"the body is not that of {value}", operation)

    def add_listing(self, operation):
        keys = [info["key"] for info in operation["objects"]]
        last_key = operation.get("next_start_after", "\U0010ffff")

        def is_in_page(key):
            return (key.startswith(operation["prefix"])
                    and operation["start_after"] < key <= last_key)

        if keys != sorted(set(filter(is_in_page, keys))) or len(keys) > operation["limit"]:
            self.report("malformed_listing", "wrong order, range or length", operation)
        for info in operation["objects"]:
            self.add_object(operation, info["key"], info)
        known_keys = self.list_keys(operation["bucket"], operation["prefix"])
        for key in sorted(set(filter(is_in_page, known_keys)) - set(keys)):
            self.add_read(operation, key, require_value(ABSENT))

    def get_write_condition(self, operation):
        """`If-Match` holds for every put with that ETag, such as two of an empty body."""
        if "expected_value" not in operation:
            return ALWAYS
        values = {operation["expected_value"], *self.values_by_etag.get(
            (operation["bucket"], operation["key"], operation.get("if_etag", "")), ())}
        self.seen_values.update(values)
        return Condition(frozenset(values))

    def add_object_write(self, operation):
        key, condition = operation["key"], self.get_write_condition(operation)
        self.add_write(operation, key, condition, operation.get("value", ABSENT))
        if operation["code"] == "condition_failed":
            self.add_read(operation, key, condition.negate())
        if "version" in operation:
            self.versions[operation["bucket"], key].append(
                (operation, operation["value"], operation["version"]))
        if operation.get("returned_etag", operation.get("etag")) != operation.get("etag"):
            self.report("wrong_attributes", "the put returned a wrong ETag", operation)

    def add_bucket_steps(self, operation):
        name, code = operation["op"], operation["code"]
        exists = require_value(BUCKET_EXISTS)
        if name == "create_bucket":
            # S3 also reports success for an existing bucket.
            condition = ALWAYS if operation["api"] == "s3" else exists.negate()
            self.add_write(operation, "", condition, BUCKET_EXISTS)
        elif name == "delete_bucket":
            self.add_write(operation, "", exists, ABSENT)
        if code == "no_bucket":
            self.add_read(operation, "", exists.negate())
        elif code in ("already_exists", "not_empty") or (name, code) == ("put", "ok"):
            self.add_read(operation, "", exists)
        if code == "no_bucket" or (name, code) == ("delete_bucket", "ok"):
            for key in self.list_keys(operation["bucket"], ""):
                self.add_read(operation, key, require_value(ABSENT))

    def check_code(self, operation):
        code, is_withdrawn = operation["code"], operation.get("is_access_withdrawn")
        if code not in EXPECTED_CODES and not (is_withdrawn and code == DENIED_CODE):
            self.report("unexpected_error", code, operation)
        if is_withdrawn and "object" in operation:
            self.report("withdrawn_access", "the object was served", operation)
        if code == "overloaded" and is_refused_early(operation):
            self.report("refused_bounded_caller", operation.get("message", ""), operation)

    def add_operation(self, operation):
        name, code = operation["op"], operation["code"]
        self.check_code(operation)
        self.add_bucket_steps(operation)
        if name in WRITES:
            self.add_object_write(operation)
        elif "object" in operation:
            self.add_get(operation)
        elif "objects" in operation:
            self.add_listing(operation)
        # For a multipart put, not_found may refer to its expired upload.
        if code == "not_found" and "key" in operation and "part_bytes" not in operation:
            self.add_read(operation, operation["key"], require_value(ABSENT))
        elif code == "invalid_range":
            offset = operation.get("range", [0])[0]
            self.add_read(operation, operation["key"], EndsBeforeOffset(offset))
        elif code == "not_modified":
            self.add_read(operation, operation["key"], require_value(operation["expected_value"]))

    def check_register(self, name, steps):
        for step in steps:
            if (step.is_optional and step.operation["op"] == "put"
                    and step.new_value not in self.seen_values):
                step.new_value = UNSEEN
        strict_step = find_impossible_step(steps, allow_late_effect=False)
        if strict_step is None:
            return
        if step := find_impossible_step(steps, allow_late_effect=True):
            self.violations.append(describe_step("not_linearizable", name, step, steps))
        else:
            self.late_effects.append(describe_step("late_effect", name, strict_step, steps))

    def check_versions(self, entries):
        """Requires one version for each value, one value for each version, and increasing order."""
        first_entries = {}
        for entry in entries:
            for identity in (entry[1], tuple(entry[2])):
                first = first_entries.setdefault(identity, entry)
                if first[1:] != entry[1:]:
                    return self.report("wrong_version", "not unique", first[0], entry[0])
        returned = sorted(entries, key=lambda entry: entry[0]["end_ns"], reverse=True)
        newest = None
        for operation, _, version in sorted(entries, key=lambda entry: entry[0]["start_ns"]):
            while returned[-1][0]["end_ns"] < operation["start_ns"]:
                entry = returned.pop()
                newest = entry if newest is None or entry[2] > newest[2] else newest
            if newest and version < newest[2]:
                return self.report("wrong_version", "it decreased", newest[0], operation)

    def check_modified_times(self, reads):
        """Requires one time for each version, increasing times, and a mark on a shared second."""
        reads.sort(key=lambda read: read[1]["version"])
        for (older_read, older), (newer_read, newer) in itertools.pairwise(reads):
            older_us, newer_us = older["modified_time_us"], newer["modified_time_us"]
            if older["version"] == newer["version"]:
                is_correct = older_us == newer_us
            else:
                is_correct = older_us < newer_us and (
                    newer["is_second_shared"] or older_us // 10**6 < newer_us // 10**6)
            if not is_correct:
                return self.report("wrong_modified_time", newer["key"], older_read, newer_read)

    def check_outage(self, outage):
        for operation in self.operations:
            if (operation["op"] in WRITES and operation["code"] == "ok"
                    and outage["start_ns"] < operation["start_ns"]
                    and operation["end_ns"] < outage["end_ns"]):
                self.report("write_without_quorum", f"acknowledged during {outage}", operation)


def check_history(operations, outages=()):
    """Returns a Checker with its `violations` and `late_effects`.

    `outages` are the periods in which two replicas of every group were stopped.
    """
    checker = Checker(operations)
    for operation in operations:
        checker.add_operation(operation)
    for name, steps in checker.steps.items():
        checker.check_register(name, steps)
    for entries in checker.versions.values():
        checker.check_versions(entries)
    for reads in checker.dated_reads.values():
        checker.check_modified_times(reads)
    for outage in outages:
        checker.check_outage(outage)
    return checker
