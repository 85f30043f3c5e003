"""Writes and compares copies that have the original's own key, body and metadata."""

from .errors import CopyError, TransientError
from .location import Location, ObjectInfo
from .metadata import format_metadata
from .transfer import ObjectReader, compute_digest, open_download, upload_object

DEFAULT_CONTENT_TYPES = ("binary/octet-stream", "application/octet-stream")


def check_omissions(info: ObjectInfo) -> None:
    if info.omissions:
        raise CopyError(f"the copy lacks the attributes that the source reports as "
                        f"{', '.join(info.omissions)}")


def list_metadata_differences(original: ObjectInfo, copy: ObjectInfo) -> list[str]:
    entries = original.metadata.items() ^ copy.metadata.items()
    if not (original.version and copy.version):
        # Standard headers do not tell a store's default from a stored value.
        entries -= {(":content-type", value) for value in DEFAULT_CONTENT_TYPES}
    return sorted({name for name, _ in entries})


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


def write_copy(reader: ObjectReader, location: Location, key: bytes, if_absent: bool = False,
               part_bytes: int | None = None) -> None:
    metadata = reader.info.metadata
    if location.remote.infers_content_type:
        metadata = {":content-type": DEFAULT_CONTENT_TYPES[0], **metadata}
    etag = upload_object(location, key, reader, reader.info.size, format_metadata(metadata),
                         if_absent, part_bytes)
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
