"""Writes the objects in a backup's records to a bucket."""

from dataclasses import dataclass
from typing import Iterable

from .description import find_backup, load_description
from .errors import CopyError, RequestError, TransientError, format_key
from .location import Location
from .object_copy import check_omissions, find_difference, write_copy
from .record import (RecordDecoder, get_record_name, list_record_names, open_record,
                     select_records)
from .runner import Runner


@dataclass
class Restore:
    """`exact_key` selects one object. With `if_absent`, no existing object is replaced."""

    records: Location
    destination: Location
    key_prefix: bytes
    exact_key: bytes | None
    if_absent: bool

    def restore_objects(self, runner: Runner) -> None:
        if all(b"/" in name for name in list_record_names(self.records)):
            raise CopyError(f"{self.records} has no records; expected a backup's prefix latest, "
                            "deleted/TIME or replaced/TIME")
        names = self._select_record_names()
        if not self.destination.has_bucket():
            self._create_bucket()
        runner.process_keys(names, self._restore_object)
        if not runner.outcome_counts and not runner.failure_count:
            raise CopyError(f"no key in {self.records} starts with {format_key(self.key_prefix)}")

    def _create_bucket(self) -> None:
        """The S3 API cannot set a partition depth, and nothing can change it later."""
        description = load_description(find_backup(self.records))
        if description and description.partition_depth:
            raise CopyError(
                f"the bucket does not exist, and had a partition depth: run `picket bucket create "
                f"{self.destination.bucket} --partition-depth {description.partition_depth}` first")
        self.destination.create_bucket()

    def _select_record_names(self) -> Iterable[bytes]:
        if self.exact_key is None:
            return list_record_names(select_records(self.records, self.key_prefix))
        name = get_record_name(self.exact_key)
        if not name or not self.records.find_object(name):
            raise CopyError(f"no key in {self.records} equals {format_key(self.exact_key)}")
        return [name]

    def _restore_object(self, name: bytes) -> str | None:
        with open_record(self.records, name) as record:
            record = self._require_record(record)
            if not record.key.startswith(self.key_prefix):
                return None
            if self.if_absent:
                if self.destination.find_object(record.key):
                    return "skipped"
            elif self._is_restored(record):
                check_omissions(record.info)
                return "unchanged"
        with open_record(self.records, name) as record:
            record = self._require_record(record)
            try:
                write_copy(record, self.destination, record.key, self.if_absent)
            except RequestError as error:
                if error.code != "PreconditionFailed":
                    raise
                return "skipped"
        return "restored"

    def _is_restored(self, record: RecordDecoder) -> bool:
        try:
            return find_difference(record, self.destination, record.key) is None
        except TransientError:
            return False  # An unreadable object must be replaced.

    def _require_record(self, record: RecordDecoder | None) -> RecordDecoder:
        if record is None:
            raise CopyError(f"the record was removed from {self.records} during the restore")
        return record
