"""Tells a deleted key from one that a store lists but cannot read. Both get NoSuchKey."""

from typing import Iterable

from .errors import CopyError
from .location import Location
from .runner import Operation, Runner

# A key may be deleted and written again between a read and a listing.
MAX_READ_COUNT = 3


class AbsentKeyError(Exception):
    """The store answered a read of `key` with NoSuchKey."""

    def __init__(self, key: bytes) -> None:
        super().__init__(key)
        self.key = key


class AbsenceChecker:
    """A key of `location` counts as deleted only if a listing after its NoSuchKey lacks it too."""

    def __init__(self, location: Location) -> None:
        self._location = location
        self._reported_keys: set[bytes] = set()

    def process_keys(self, runner: Runner, names: Iterable[bytes], operation: Operation,
                     handle_delete: Operation | None = None) -> None:
        """`operation` may raise AbsentKeyError. Its name then goes to `handle_delete`, or fails.

        One listing covers all absent keys, because a listing of one key costs as much as a page.
        """
        absent_names: dict[bytes, bytes] = {}

        def process_name(name: bytes) -> str | None:
            try:
                return operation(name)
            except AbsentKeyError as error:
                absent_names[error.key] = name
                return None

        for _ in range(MAX_READ_COUNT):
            runner.process_keys(names, process_name)
            if not absent_names:
                return
            listed_keys = {key for key in self._location.list_keys() if key in absent_names}
            names = [absent_names.pop(key) for key in sorted(listed_keys)]
            if handle_delete:
                runner.process_keys(sorted(absent_names.values()), handle_delete)
            absent_names.clear()
        runner.process_keys(sorted(listed_keys - self._reported_keys), self._report_key)
        self._reported_keys |= listed_keys

    def _report_key(self, key: bytes) -> None:
        raise CopyError(f"{self._location} lists it, but answers its reads with NoSuchKey")
