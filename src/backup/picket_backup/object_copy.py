"""Writes and compares copies that have the original's own key, body, metadata and tags."""

import urllib.parse
from xml.sax.saxutils import escape

from .errors import CopyError, TransientError, run_with_retries
from .location import Location, ObjectInfo
from .metadata import DEFAULT_CONTENT_TYPES, MAX_HEADER_BYTES, count_header_bytes, format_metadata
from .remote import Fields
from .transfer import ObjectReader, compute_digest, open_download, put_bytes, upload_object


def check_omissions(info: ObjectInfo) -> None:
    if info.omissions:
        raise CopyError(f"the copy lacks the attributes that the source reports as "
                        f"{', '.join(info.omissions)}")


def list_metadata_differences(original: ObjectInfo, copy: ObjectInfo) -> list[str]:
    entries = original.metadata.items() ^ copy.metadata.items()
    if not (original.version and copy.version):
        # Standard headers do not tell a store's default from a stored value.
        entries -= {(":content-type", value) for value in DEFAULT_CONTENT_TYPES}
    return sorted({name for name, _ in entries}
                  | {f"tag {name}" for name, _ in original.tags.items() ^ copy.tags.items()})


def find_difference(reader: ObjectReader, location: Location, key: bytes) -> str | None:
    """Compares the metadata and every byte of `reader` with the object `key`."""
    with open_download(location, key) as download:
        if download is None:
            return f"it is missing from {location}"
        if names := list_metadata_differences(reader.info, download.info):
            return f"the metadata {names} differs"
        if (reader.info.size != download.info.size
                or compute_digest(reader) != compute_digest(download)):
            return "the content differs"
    return None


def put_tags(location: Location, key: bytes, etag: str, tags: Fields) -> None:
    """Does nothing if an application has already replaced the copy that has `etag`."""
    copy = location.find_object(key)
    if copy and copy.etag == etag:
        elements = "".join(f"<Tag><Key>{escape(name)}</Key><Value>{escape(value)}</Value></Tag>"
                           for name, value in tags.items())
        put_bytes(location, key, {"tagging": ""}, {},
                  f"<Tagging><TagSet>{elements}</TagSet></Tagging>".encode())


def write_copy(reader: ObjectReader, location: Location, key: bytes, if_absent: bool = False,
               part_bytes: int | None = None) -> None:
    metadata = reader.info.metadata
    if location.remote.infers_content_type:
        metadata = {":content-type": DEFAULT_CONTENT_TYPES[0], **metadata}
    tags = reader.info.tags
    headers = format_metadata(metadata)
    tag_header = {"x-amz-tagging": urllib.parse.urlencode(tags, quote_via=urllib.parse.quote)}
    if tags and count_header_bytes(headers | tag_header) <= MAX_HEADER_BYTES:
        headers |= tag_header
    etag = upload_object(location, key, reader, reader.info.size, headers, if_absent, part_bytes)
    if tags and "x-amz-tagging" not in headers:
        run_with_retries(lambda: put_tags(location, key, etag, tags))
    copy = location.find_object(key)
    if copy is None:
        raise CopyError(f"{location} accepted the copy, but answers its read with NoSuchKey")
    # With another ETag, an application has already replaced the copy.
    if copy.etag == etag and (names := list_metadata_differences(reader.info, copy)):
        if ":content-type" in names and ":content-type" not in metadata:
            location.remote.infers_content_type = True
            raise TransientError(f"{location} gave the copy a Content-Type that the original lacks")
        raise CopyError(f"{location} stored the content, but not the metadata {names}")
    check_omissions(reader.info)
