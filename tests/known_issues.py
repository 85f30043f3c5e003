"""Expected failures, for the bugs in docs/known-issues.md."""

import pytest


class PromiseViolation(AssertionError):
    """The failure of the assertion that shows a bug, as opposed to a failure of a test's setup."""


def check_promise(condition, message):
    if not condition:
        raise PromiseViolation(message)


def mark_known_issue(reason):
    """The marked test must fail in `check_promise`. A pass, or any other failure, fails the run."""
    return pytest.mark.xfail(reason=reason, raises=PromiseViolation, strict=True)
