"""A record is the object in a backup that holds one version: see docs/formats/backup.md."""

import contextlib
import dataclasses
import hashlib
import io
import json
import struct
import urllib.parse
from typing import Iterator

from .errors import FormatError
from .location import Location, ObjectInfo
from .transfer import Download, open_download

MAGIC = b"PICKETB1"
# The magic number, and the header's length and SHA-256.
PREAMBLE = struct.Struct(">8sI32s")
DIGEST_BYTES = 32
MAX_HEADER_BYTES = 1 << 20
MAX_NAME_BYTES = 200
HASHED_NAME_PREFIX_BYTES = 128


def get_record_name(key: bytes) -> bytes:
    """Returns one short path segment, which is also valid in stores that map keys to files."""
    name = urllib.parse.quote(key, safe="")
    if len(name) > MAX_NAME_BYTES or name in (".", ".."):
        name = f"{name[:HASHED_NAME_PREFIX_BYTES]}={hashlib.sha256(key).hexdigest()}"
    return name.encode()


def select_records(records: Location, key_prefix: bytes) -> Location:
    """Selects the records of all keys with `key_prefix`. A long prefix selects others too."""
    name_prefix = urllib.parse.quote(key_prefix, safe="")[:HASHED_NAME_PREFIX_BYTES]
    return records.select_keys(name_prefix.encode())


def list_record_names(records: Location) -> Iterator[bytes]:
    """MinIO lists the name `a__XLDIR__` as `a/`. No record's name has a slash."""
    return (name[:-1] + b"__XLDIR__" if name.endswith(b"/") else name
            for name in records.list_keys())


class RecordEncoder:
    """Reads as the record of `download`."""

    def __init__(self, key: bytes, download: Download) -> None:
        header = json.dumps({"key": key.decode("latin-1"),
                             **dataclasses.asdict(download.info)}).encode()
        preamble = PREAMBLE.pack(MAGIC, len(header), hashlib.sha256(header).digest())
        self.size = PREAMBLE.size + len(header) + download.info.size + DIGEST_BYTES
        self._header = io.BytesIO(preamble + header)
        self._download = download
        self._digest = hashlib.sha256(header)
        self._trailer: io.BytesIO | None = None

    def read(self, size: int) -> bytes:
        header = self._header.read(size)
        body = self._download.read(size - len(header))
        self._digest.update(body)
        trailer = b""
        if remaining_bytes := size - len(header) - len(body):
            self._trailer = self._trailer or io.BytesIO(self._digest.digest())
            trailer = self._trailer.read(remaining_bytes)
        return b"".join((header, body, trailer))


class RecordDecoder:
    """Reads as the object in the record `download`. Raises FormatError if that is damaged."""

    def __init__(self, location: Location, name: bytes, download: Download) -> None:
        self._label = f"the record {location}{name.decode(errors='replace')}"
        preamble = download.read(PREAMBLE.size)
        if len(preamble) < PREAMBLE.size or not preamble.startswith(MAGIC):
            raise FormatError(f"{self._label} is damaged, or was not written by picket-backup")
        _, header_bytes, header_digest = PREAMBLE.unpack(preamble)
        header = download.read(min(header_bytes, MAX_HEADER_BYTES))
        self._digest = hashlib.sha256(header)
        self._check_field("header checksum", self._digest.digest() == header_digest)
        try:
            fields = json.loads(header)
            self.key: bytes = fields.pop("key").encode("latin-1")
            self.info = ObjectInfo(**fields)
        except (ValueError, TypeError, KeyError, AttributeError) as error:
            raise FormatError(f"{self._label} has an invalid header: {error!r}") from error
        self._download = download
        self._remaining_bytes = download.info.size - PREAMBLE.size - header_bytes - DIGEST_BYTES
        self._check_field("size", self._remaining_bytes == self.info.size)
        self._check_field("name", get_record_name(self.key) == name)

    def read(self, size: int) -> bytes:
        body = self._download.read(min(size, self._remaining_bytes))
        self._digest.update(body)
        self._remaining_bytes -= len(body)
        if self._remaining_bytes == 0 and (trailer := self._download.read(DIGEST_BYTES)):
            self._check_field("checksum", trailer == self._digest.digest())
        return body

    def _check_field(self, field_name: str, is_valid: bool) -> None:
        if not is_valid:
            raise FormatError(f"{self._label} is damaged: its {field_name} does not match")


@contextlib.contextmanager
def open_record(location: Location, name: bytes) -> Iterator[RecordDecoder | None]:
    """Yields None if `name` does not exist."""
    with open_download(location, name) as download:
        yield RecordDecoder(location, name, download) if download else None
