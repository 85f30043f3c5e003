"""Downloads and uploads one whole version of an object."""

import base64
import contextlib
import hashlib
from typing import Iterator, Protocol
from xml.sax.saxutils import escape

from .errors import CopyError, TransientError, run_with_retries
from .location import Location, ObjectInfo, parse_object_info
from .remote import Fields, Response

BLOCK_BYTES = 1 << 20
PART_BYTES = 16 << 20
MAX_BUFFER_BYTES = 64 << 20
MAX_PART_COUNT = 10000


class Reader(Protocol):
    def read(self, size: int) -> bytes:
        """Returns fewer than `size` bytes only at the end. Verifies before the last byte."""


class ObjectReader(Reader, Protocol):
    info: ObjectInfo


class Download:
    """Resumes after a broken connection. Raises TransientError if the version has changed."""

    def __init__(self, location: Location, key: bytes, response: Response) -> None:
        self._location, self._key, self._response = location, key, response
        self._offset = 0
        self._is_interrupted = False
        self.info = location.read_object_info(key, response)
        if self.info.tags and location.find_object(key) != self.info:
            raise TransientError("the object was replaced or deleted while its tags were read")

    def read(self, size: int) -> bytes:
        end_offset = min(self._offset + size, self.info.size)
        blocks = []
        while self._offset < end_offset:
            block = run_with_retries(lambda: self._read_block(end_offset - self._offset))
            if block is None:
                raise TransientError("the object was replaced or deleted during its download")
            blocks.append(block)
            self._offset += len(block)
        return b"".join(blocks)

    def _read_block(self, size: int) -> bytes | None:
        if self._is_interrupted:
            self.close()
            if self._location.find_object(self._key) != self.info:
                return None
            response = self._location.get_object(self._key, {"range": f"bytes={self._offset}-"})
            if response is None:
                return None
            self._response = response
            if response.status != 206 or parse_object_info(response) != self.info:
                return None
        self._is_interrupted = True
        block = self._response.read(size)
        if not block:
            raise TransientError(f"the download ended at byte {self._offset} of {self.info.size}")
        self._is_interrupted = False
        return block

    def close(self) -> None:
        self._response.close()


@contextlib.contextmanager
def open_download(location: Location, key: bytes) -> Iterator[Download | None]:
    """Yields None if `key` does not exist."""
    response = location.get_object(key)
    if response is None:
        yield None
    else:
        with contextlib.closing(response), \
                contextlib.closing(Download(location, key, response)) as download:
            yield download


def compute_digest(reader: Reader) -> bytes:
    digest = hashlib.sha256()
    while block := reader.read(BLOCK_BYTES):
        digest.update(block)
    return digest.digest()


def put_bytes(location: Location, key: bytes, query: Fields, headers: Fields, body: bytes) -> str:
    checksum = base64.b64encode(hashlib.md5(body, usedforsecurity=False).digest()).decode()
    response = location.send_request("PUT", key, query, {**headers, "content-md5": checksum}, body)
    response.close()
    return response.headers.get("etag", "")


def upload_object(location: Location, key: bytes, reader: Reader, size: int,
                  headers: Fields | None = None, if_absent: bool = False,
                  part_bytes: int | None = None) -> str:
    """Stores nothing unless `reader` reaches its end. Returns the ETag.

    With `part_bytes`, the upload is multipart at any size.
    """
    condition = {"if-none-match": "*"} if if_absent else {}
    if part_bytes is None and size <= MAX_BUFFER_BYTES:
        return put_bytes(location, key, {}, (headers or {}) | condition, reader.read(size))
    part_bytes = max(part_bytes or PART_BYTES, -(-size // MAX_PART_COUNT))
    document = location.send_request("POST", key, {"uploads": ""}, headers).read_document()
    query = {"uploadId": document.findtext("{*}UploadId", "")}
    if not query["uploadId"]:
        raise CopyError(f"{location} returned no UploadId")
    try:
        parts = []
        for number, _ in enumerate(range(0, size, part_bytes), 1):
            body = reader.read(part_bytes)
            etag = run_with_retries(
                lambda: put_bytes(location, key, {**query, "partNumber": str(number)}, {}, body))
            parts.append(f"<Part><PartNumber>{number}</PartNumber>"
                         f"<ETag>{escape(etag)}</ETag></Part>")
        body = f"<CompleteMultipartUpload>{''.join(parts)}</CompleteMultipartUpload>".encode()
        result = location.send_request("POST", key, query, condition, body).read_document()
        if result.find("{*}ETag") is None:
            raise TransientError(f"completing the upload to {location}: "
                                 f"{result.findtext('{*}Code')} {result.findtext('{*}Message')}")
        return result.findtext("{*}ETag", "")
    except CopyError:
        with contextlib.suppress(CopyError):
            location.send_request("DELETE", key, query).close()
        raise
