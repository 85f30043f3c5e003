"""Updates and checks a bucket that applications can use in place of the source."""

import contextlib
from email.utils import parsedate_to_datetime

from .absence import AbsenceChecker, AbsentKeyError
from .errors import CopyError, RequestError
from .location import Location, ObjectInfo
from .object_copy import check_omissions, find_difference, list_metadata_differences, write_copy
from .runner import Runner
from .transfer import MAX_BUFFER_BYTES, open_download
from .unlisted import check_listings

MIN_PART_BYTES = 5 << 20
MAX_AGE_ERROR_S = 5


class Mirror:
    """Changes and reports nothing for a key that does not start with `key_prefix`.

    The destination may have a write of each of `pending_keys` that the source never got, so those
    are neither replaced nor deleted.
    """

    def __init__(self, source: Location, destination: Location, key_prefix: bytes,
                 pending_keys: frozenset[bytes]) -> None:
        self._pending_keys = pending_keys
        self._source = source.select_keys(key_prefix)
        self._destination = destination.select_keys(key_prefix)
        self._source_checker = AbsenceChecker(self._source)

    def update_objects(self, runner: Runner) -> None:
        if not self._source.select_keys(b"").has_objects() and self._destination.has_objects():
            raise CopyError(f"the source {self._source} is empty, so --mirror would delete every "
                            f"object in {self._destination}")
        # A store that maps keys to files needs the delete of a/b before the write of a.
        self._source_checker.process_keys(runner, self._destination.list_keys(),
                                          self._require_original, self._delete_copy)
        self._source_checker.process_keys(runner, self._source.list_keys(), self._update_object)
        check_listings(runner, self._source, self._destination)

    def check_objects(self, runner: Runner) -> None:
        self._source_checker.process_keys(runner, self._source.list_keys(), self._check_object)
        self._source_checker.process_keys(runner, self._destination.list_keys(),
                                          self._require_original, self._report_extra_copy)
        check_listings(runner, self._source, self._destination)

    def _update_object(self, key: bytes) -> str | None:
        if self._is_copy_current(key):
            return "unchanged"
        self._refuse_pending_key(key)
        with open_download(self._source, key) as download:
            if download is None:
                raise AbsentKeyError(key)
            write_copy(download, self._destination, key,
                       part_bytes=self._find_part_bytes(key, download.info))
        return "copied"

    def _is_copy_current(self, key: bytes) -> bool:
        copy = self._destination.find_object(key)
        info = self._source.find_object(key) if copy else None
        if not copy or not info or info.size != copy.size or list_metadata_differences(info, copy):
            return False
        lag_s = (parsedate_to_datetime(info.modified_time)
                 - parsedate_to_datetime(copy.modified_time)).total_seconds()
        # An upload of the same bytes restarts the age for lifecycle rules.
        if copy.may_expire and lag_s > MAX_AGE_ERROR_S:
            return False
        # The native API lets an application keep an etag for another body.
        if info.etag != copy.etag or lag_s >= 0:
            with open_download(self._source, key) as download:
                if download is None or find_difference(download, self._destination, key):
                    return False
        check_omissions(info)
        return True

    def _find_part_bytes(self, key: bytes, info: ObjectInfo) -> int | None:
        """Returns the original's part size, with which the copy usually gets the same ETag."""
        if "-" in info.etag and info.size > 0:
            # Not every store supports partNumber.
            with contextlib.suppress(RequestError):
                response = self._source.send_request("HEAD", key, {"partNumber": "1"})
                response.close()
                part_bytes = int(response.headers.get("content-length", 0))
                if min(MIN_PART_BYTES, info.size) <= part_bytes <= MAX_BUFFER_BYTES:
                    return part_bytes
        return None

    def _require_original(self, key: bytes) -> None:
        if self._source.find_object(key) is None:
            raise AbsentKeyError(key)

    def _refuse_pending_key(self, key: bytes) -> None:
        if key in self._pending_keys:
            raise CopyError(f"it is pending, so it stays as it is in {self._destination}; if "
                            f"{self._source} has a later put or delete, remove it from --pending")

    def _delete_copy(self, key: bytes) -> str:
        self._refuse_pending_key(key)
        self._destination.delete_object(key)
        return "deleted"

    def _check_object(self, key: bytes) -> str | None:
        with open_download(self._source, key) as download:
            if download is None:
                raise AbsentKeyError(key)
            if difference := find_difference(download, self._destination, key):
                raise CopyError(difference)
            check_omissions(download.info)
        return "equal"

    def _report_extra_copy(self, key: bytes) -> None:
        raise CopyError(f"it is missing from {self._source}")
