"""Updates and checks a backup that consists of records."""

import dataclasses
import datetime
import functools
import urllib.parse

from .absence import AbsenceChecker, AbsentKeyError
from .description import BucketDescription, fetch_description, load_description, save_description
from .errors import CopyError, FormatError, format_key
from .location import Location
from .object_copy import check_omissions, find_difference
from .record import (RecordEncoder, get_record_name, list_record_names, open_record,
                     select_records)
from .runner import Runner
from .transfer import compute_digest, open_download, upload_object

LATEST_PREFIX = "latest"


class Backup:
    """Changes and reports nothing for a key that does not start with `key_prefix`.

    A source bucket that was created again may be partly restored. Its absent keys count as deleted
    only with `accepts_new_bucket`.
    """

    def __init__(self, source: Location, destination: Location, key_prefix: bytes,
                 accepts_new_bucket: bool) -> None:
        self._destination = destination
        self._accepts_new_bucket = accepts_new_bucket
        self._kept_record_names: set[bytes] = set()
        timestamp = datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
        self._key_prefix = key_prefix
        self._source = source.select_keys(key_prefix)
        self._source_checker = AbsenceChecker(self._source)
        self._latest = select_records(destination.append_prefix(LATEST_PREFIX), key_prefix)
        self._replaced = destination.append_prefix(f"replaced/{timestamp}")
        self._deleted = destination.append_prefix(f"deleted/{timestamp}")
        # The records that _add_record() must not skip: it is retried, or their key is unreadable.
        self._unfinished_names: set[bytes] = set()

    def update_objects(self, runner: Runner) -> None:
        current = fetch_description(self._source)
        saved = self._update_description(current)
        # The bucket may also be replaced while the records are compared with it.
        is_replaced = functools.cache(
            lambda: saved.is_other_bucket(fetch_description(self._source)))
        self._source_checker.process_keys(
            runner, list_record_names(self._latest), self._update_record,
            lambda name: self._keep_record(name) if is_replaced() else self._delete_record(name))
        self._source_checker.process_keys(runner, self._source.list_keys(), self._add_record)
        if self._kept_record_names:
            raise CopyError(
                f"{self._source} was created after this backup began, and lacks "
                f"{len(self._kept_record_names)} of its objects, whose records were kept: finish "
                "the restore, and then run this command once with --new-bucket")
        if saved.is_other_bucket(current) and not self._key_prefix and not runner.failure_count:
            save_description(self._destination, current)

    def check_objects(self, runner: Runner) -> None:
        AbsenceChecker(self._latest).process_keys(runner, list_record_names(self._latest),
                                                  self._check_record)
        runner.process_keys(self._source.list_keys(), self._check_record_exists)

    def _update_description(self, current: BucketDescription) -> BucketDescription:
        """Returns the description of the bucket whose objects the records are."""
        saved = load_description(self._destination)
        if saved and (saved == current or (saved.bucket_id and not self._accepts_new_bucket)):
            return saved
        save_description(self._destination, current)
        return current

    def _add_record(self, key: bytes) -> str | None:
        name = get_record_name(key)
        if name not in self._unfinished_names and self._latest.find_object(name):
            return None
        self._unfinished_names.add(name)
        outcome = self._update_object(key)
        self._unfinished_names.discard(name)
        return outcome

    def _update_object(self, key: bytes, is_record_listed: bool = False) -> str:
        name = get_record_name(key)
        info = self._source.find_object(key)
        if info is None:
            raise AbsentKeyError(key)
        try:
            with open_record(self._latest, name) as record:
                has_record = record is not None or is_record_listed
                if record and dataclasses.astuple(record.info) == dataclasses.astuple(info):
                    check_omissions(record.info)
                    return "unchanged"
        except FormatError:
            has_record = True
        if has_record:
            self._archive_record(name, self._replaced)
        with open_download(self._source, key) as download:
            if download is None:
                raise AbsentKeyError(key)
            encoder = RecordEncoder(key, download)
            upload_object(self._latest, name, encoder, encoder.size)
            check_omissions(download.info)
        return "replaced" if has_record else "copied"

    def _update_record(self, name: bytes) -> str | None:
        key = urllib.parse.unquote_to_bytes(name)
        if not key or get_record_name(key) != name:
            self._unfinished_names.add(name)
            with open_record(self._latest, name) as record:
                if record is None:
                    raise self._make_unreadable_error()
                key = record.key
            self._unfinished_names.discard(name)
        if not key.startswith(self._key_prefix):
            return None
        return self._update_object(key, is_record_listed=True)

    def _keep_record(self, name: bytes) -> None:
        self._kept_record_names.add(name)

    def _delete_record(self, name: bytes) -> str:
        self._archive_record(name, self._deleted)
        self._latest.delete_object(name)
        return "deleted"

    def _archive_record(self, name: bytes, archive: Location) -> None:
        # An earlier attempt may have archived the record and then replaced it.
        if archive.find_object(name):
            return
        with open_download(self._latest, name) as download:
            if download is None:
                raise self._make_unreadable_error()
            upload_object(archive, name, download, download.info.size)

    def _make_unreadable_error(self) -> CopyError:
        # Only this command deletes records.
        return CopyError(f"{self._latest} lists the record, but answers its read with NoSuchKey")

    def _check_record(self, name: bytes) -> str | None:
        with open_record(self._latest, name) as record:
            if record is None:
                raise AbsentKeyError(name)
            if not record.key.startswith(self._key_prefix):
                return None
            difference = find_difference(record, self._source, record.key)
            compute_digest(record)  # Verifies the bytes that the comparison did not read.
            if difference:
                raise CopyError(f"the record of {format_key(record.key)} is intact, but outdated: "
                                f"{difference}")
            check_omissions(record.info)
        return "equal"

    def _check_record_exists(self, key: bytes) -> None:
        if self._latest.find_object(get_record_name(key)) is None:
            raise CopyError(f"it is missing from {self._latest}")
