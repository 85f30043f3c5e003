"""The checker accepts correct histories, and rejects each with a planted violation."""

import itertools
import random

import pytest

from .checker import check_history
from .payload import compute_digest, make_body, make_metadata
from .register import ABSENT, ALWAYS, Step, find_impossible_step, require_value

A, B, C = "a.1.100", "b.1.100", "c.1.100"
VERSIONS = {A: [1, 1], B: [1, 2], C: [1, 3]}


def make_operation(name, start_ns, end_ns, code="ok", **fields):
    return {"api": "library", "op": name, "bucket": "bucket", "start_ns": start_ns,
            "end_ns": end_ns, "code": code, **fields}


def make_info(value, **fields):
    return {"key": "key", "size": 100, "etag": value, "version": VERSIONS[value],
            "metadata": make_metadata(value), **fields}


def make_put(value, start_ns, end_ns, code="ok", **fields):
    return make_operation("put", start_ns, end_ns, code, key="key", value=value, etag=value,
                          **fields)


def make_delete(start_ns, end_ns, code="ok"):
    return make_operation("delete", start_ns, end_ns, code, key="key")


def make_get(value, start_ns, end_ns, body=None, info=None, **fields):
    if value is ABSENT:
        return make_operation("get", start_ns, end_ns, "not_found", key="key")
    body = make_body(value) if body is None else body
    return make_operation("get", start_ns, end_ns, key="key", object=info or make_info(value),
                          byte_count=len(body), digest=compute_digest(body), **fields)


def make_listing(objects, start_ns, end_ns, **fields):
    return make_operation("list", start_ns, end_ns, prefix="", start_after="", limit=10,
                          objects=objects, **fields)


def make_dated_get(value, start_ns, time_us, is_second_shared=False):
    return make_get(value, start_ns, start_ns + 1, info=make_info(
        value, modified_time_us=time_us, is_second_shared=is_second_shared))


def make_revalidation(value, start_ns, end_ns):
    return make_operation("get", start_ns, end_ns, "not_modified", key="key", expected_value=value)


def check_after_first_put(operations, outages=()):
    return check_history([make_operation("create_bucket", 0, 1), make_put(A, 2, 3), *operations],
                         outages)


CORRECT_HISTORIES = {
    "concurrent reads": [make_put(B, 10, 20), make_get(B, 11, 15), make_get(A, 12, 16)],
    "unknown put, applied": [make_put(B, 10, 11, "unknown"), make_get(B, 12, 13)],
    "unknown put, not applied": [make_put(B, 10, 11, "unknown"), make_get(A, 12, 13)],
    "unknown put fails a condition": [make_put(B, 10, 11, "unknown"),
                                      make_put(C, 12, 13, "condition_failed", expected_value=A)],
    "unanswered S3 put, applied later": [make_put(C, 10, 11, "no_answer"), make_put(B, 12, 13),
                                         make_get(C, 14, 15)],
    "range": [make_get(A, 10, 11, make_body(A)[90:], range=[90, 50])],
    "interrupted read": [make_get(A, 10, 11, make_body(A)[:7], code="no_answer")],
    "page that ends before the key": [make_listing([], 10, 11, next_start_after="j")],
    "current version not modified": [make_revalidation(A, 10, 11)],
    "marked second": [make_dated_get(A, 4, 7), make_put(B, 10, 11), make_dated_get(B, 12, 8, True)],
    "next second": [make_dated_get(A, 4, 7), make_put(B, 10, 11), make_dated_get(B, 12, 10**6)],
    "refused overload": [make_put(B, 10, 11, "overloaded"), make_get(A, 12, 13)],
    "refused at the timeout": [make_put(B, 10, 10**10 + 10, "overloaded", timeout_ms=10000)],
    "withdrawn access denied": [make_operation("get", 10, 11, "http_403", key="key",
                                               is_access_withdrawn=True)],
    "re-created bucket": [make_delete(10, 11), make_operation("delete_bucket", 12, 13),
                          make_operation("create_bucket", 14, 15), make_get(ABSENT, 16, 17)],
}

PLANTED_VIOLATIONS = {
    "lost put": ("not_linearizable", [make_get(ABSENT, 10, 11)]),
    "stale read": ("not_linearizable", [make_put(B, 10, 11), make_get(A, 12, 13)]),
    "new, then old": ("not_linearizable",
                      [make_put(B, 10, 20), make_get(B, 11, 12), make_get(A, 13, 14)]),
    "read before the put": ("not_linearizable", [make_get(B, 10, 11), make_put(B, 12, 13)]),
    "deleted object returns": ("not_linearizable", [make_delete(10, 11), make_get(A, 12, 13)]),
    "two winners": ("not_linearizable", [make_put(B, 10, 20, expected_value=A),
                                         make_put(C, 10, 20, expected_value=A)]),
    "if_absent replaces": ("not_linearizable", [make_put(B, 10, 11, expected_value=ABSENT)]),
    "true condition fails": ("not_linearizable",
                             [make_put(B, 10, 11, "condition_failed", expected_value=A)]),
    "put applied twice": ("not_linearizable", [make_put(B, 10, 30), make_get(B, 11, 12),
                                               make_delete(13, 14), make_get(B, 31, 32)]),
    "failed put": ("failed_write_visible",
                   [make_put(B, 10, 11, "unavailable"), make_get(B, 12, 13)]),
    "failed delete": ("not_linearizable",
                      [make_delete(10, 11, "unavailable"), make_get(ABSENT, 12, 13)]),
    "unknown put overtakes": ("not_linearizable", [make_put(C, 10, 11, "unknown"),
                                                   make_put(B, 12, 13), make_get(C, 14, 15)]),
    "unknown delete overtakes": ("not_linearizable", [
        make_delete(10, 11, "unknown"), make_put(B, 12, 13), make_get(ABSENT, 14, 15)]),
    "listing omits a put": ("not_linearizable", [make_listing([], 10, 11)]),
    "listing shows a delete": ("not_linearizable",
                               [make_delete(10, 11), make_listing([make_info(A)], 12, 13)]),
    "stale S3 listing": ("not_linearizable", [
        make_put(B, 10, 11), make_listing([{"key": "key", "size": 100, "etag": A}], 12, 13)]),
    "listing repeats a key": ("malformed_listing", [make_listing([make_info(A)] * 2, 10, 11)]),
    "listing invents a key": ("wrong_attributes",
                              [make_listing([make_info(A), make_info(A, key="other")], 10, 11)]),
    "mixed bytes": ("wrong_bytes", [make_put(B, 10, 20),
                                    make_get(A, 11, 12, make_body(A)[:50] + make_body(B)[50:])]),
    "short body": ("wrong_bytes", [make_get(A, 10, 11, make_body(A)[:99])]),
    "shifted range": ("wrong_bytes", [make_get(A, 10, 11, make_body(A)[6:16], range=[5, 10])]),
    "valid range refused": ("not_linearizable", [
        make_operation("get", 10, 11, "invalid_range", key="key", range=[99, 1])]),
    "mixed metadata": ("wrong_attributes", [make_get(A, 10, 11, info=make_info(
        A, metadata={**make_metadata(B), "value": A}))]),
    "reused version": ("wrong_version", [make_get(A, 4, 5), make_put(B, 10, 11, version=[1, 1])]),
    "lower version": ("wrong_version", [make_get(A, 4, 5), make_put(B, 10, 11, version=[1, 0])]),
    "bucket with an object deleted": ("not_linearizable",
                                      [make_operation("delete_bucket", 10, 11)]),
    "bucket created twice": ("not_linearizable", [make_operation("create_bucket", 10, 11)]),
    "bucket reported missing": ("not_linearizable", [make_put(B, 10, 11, "no_bucket")]),
    "put into a deleted bucket": ("not_linearizable", [
        make_delete(10, 11), make_operation("delete_bucket", 12, 13), make_put(B, 14, 15)]),
    "replaced version not modified": ("not_linearizable",
                                      [make_put(B, 10, 11), make_revalidation(A, 12, 13)]),
    "earlier time": ("wrong_modified_time", [make_dated_get(A, 4, 7), make_put(B, 10, 11),
                                             make_dated_get(B, 12, 6, True)]),
    "unmarked second": ("wrong_modified_time", [make_dated_get(A, 4, 7), make_put(B, 10, 11),
                                                make_dated_get(B, 12, 8)]),
    "two times": ("wrong_modified_time", [make_dated_get(A, 4, 7), make_dated_get(A, 12, 8)]),
    "refused put applied": ("failed_write_visible",
                            [make_put(B, 10, 11, "overloaded"), make_get(B, 12, 13)]),
    "bounded caller refused": ("refused_bounded_caller",
                               [make_put(B, 10, 11, "overloaded", timeout_ms=10000)]),
    "withdrawn access served": ("withdrawn_access",
                                [make_get(A, 10, 11, is_access_withdrawn=True)]),
    "granted access denied": ("unexpected_error",
                              [make_operation("get", 10, 11, "http_403", key="key")]),
    "corruption": ("unexpected_error", [make_operation("get", 10, 11, "corruption", key="key")]),
}


@pytest.mark.parametrize("name", CORRECT_HISTORIES)
def test_correct_history_is_accepted(name):
    checker = check_after_first_put(CORRECT_HISTORIES[name])
    assert checker.violations + checker.late_effects == []


@pytest.mark.parametrize("name", PLANTED_VIOLATIONS)
def test_planted_violation_is_rejected(name):
    kind, operations = PLANTED_VIOLATIONS[name]
    assert kind in [violation.kind for violation in check_after_first_put(operations).violations]


def test_write_without_quorum_is_rejected():
    checker = check_after_first_put([make_put(B, 10, 11)], [{"start_ns": 9, "end_ns": 12}])
    assert [violation.kind for violation in checker.violations] == ["write_without_quorum"]


def test_late_effect_is_detected():
    checker = check_after_first_put(
        [make_put(B, 10, 11, "unknown"), make_get(A, 12, 13), make_get(B, 14, 15)])
    assert [violation.kind for violation in checker.late_effects] == ["late_effect"]


def is_valid_order(order, allow_late_effect):
    value = ABSENT
    for index, step in enumerate(order):
        for earlier in order[:index]:
            is_acknowledged_write = earlier.new_value is not None and not earlier.is_optional
            may_be_late = allow_late_effect and step.is_optional and not is_acknowledged_write
            if step.get_end_ns() < earlier.operation["start_ns"] and not may_be_late:
                return False
        if not step.condition.accepts(value):
            return False
        value = step.new_value or value
    return True


def has_valid_order(steps, allow_late_effect):
    choices = [([step], []) if step.is_optional else ([step],) for step in steps]
    return any(is_valid_order(order, allow_late_effect) for subset in itertools.product(*choices)
               for order in itertools.permutations(itertools.chain(*subset)))


def make_random_step(generator):
    start_ns = generator.randrange(12)
    times = {"start_ns": start_ns, "end_ns": start_ns + generator.randrange(5)}
    condition = require_value(generator.choice([ABSENT, A, B]))
    if generator.random() < 0.45:
        return Step(times, generator.choice([condition, condition, condition.negate()]))
    is_optional = generator.random() < 0.5
    return Step(times, generator.choice([ALWAYS, ALWAYS, condition]),
                generator.choice([ABSENT, A, B]), is_optional,
                is_optional and generator.random() < 0.3)


@pytest.mark.parametrize("allow_late_effect", [False, True])
def test_search_agrees_with_trying_every_order(allow_late_effect):
    verdicts = set()
    for seed in range(1500):
        generator = random.Random(seed)
        steps = [make_random_step(generator) for _ in range(6)]
        is_linearizable = find_impossible_step(steps, allow_late_effect) is None
        assert is_linearizable == has_valid_order(steps, allow_late_effect), seed
        verdicts.add(is_linearizable)
    assert verdicts == {False, True}


@pytest.mark.parametrize("etag, violation_count", [(A, 0), (B, 1)])
def test_if_match_holds_only_for_a_put_with_that_etag(etag, violation_count):
    operations = [{**make_put(B, 10, 11), "etag": etag},
                  make_put(C, 12, 13, if_etag=A, expected_value=A)]
    assert len(check_after_first_put(operations).violations) == violation_count
