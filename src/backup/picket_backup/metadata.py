"""Converts between HTTP headers and an object's metadata.

Names are those of the native API: a content header starts with ":". Names and values are Latin-1
strings with one character for each byte.
"""

import base64
import contextlib
import io
import re

from .remote import Fields, Response

USER_PREFIX = "x-amz-meta-"
NATIVE_HEADER = "x-amz-picket-metadata"
VERSION_HEADER = "x-amz-picket-version"
# At another store, a replication encodes the entries that no standard header carries in the first
# of these. If the store changes a standard header, the second has every entry.
ENCODED_ENTRIES_NAME, ALL_ENTRIES_NAME = "picket-metadata", "picket-all-metadata"
DEFAULT_CONTENT_TYPES = ("binary/octet-stream", "application/octet-stream")
READ_HEADERS = {"x-picket-metadata-mode": "native"}
CONTENT_HEADERS = ("cache-control", "content-disposition", "content-encoding", "content-language",
                   "content-type", "expires")
MAX_S3_BYTES, MAX_S3_ENTRY_COUNT = 7 << 10, 250
# The gateway's limit of 16 KiB for a request header, less an escaped key and the other fields.
MAX_HEADER_BYTES = 12000


def encode_entries(entries: Fields) -> str:
    return base64.b64encode(b"".join(len(text).to_bytes(2, "big") + text.encode("latin-1")
                                     for entry in entries.items() for text in entry)).decode()


def decode_entries(text: str) -> Fields:
    stream = io.BytesIO(base64.b64decode(text))
    strings = []
    while length := stream.read(2):
        strings.append(stream.read(int.from_bytes(length, "big")).decode("latin-1"))
    return dict(zip(strings[::2], strings[1::2]))


def take_replicated_entries(metadata: Fields, name: str) -> Fields:
    """Removes and decodes the entry `name`, unless it is not in a replication's encoding."""
    with contextlib.suppress(KeyError, ValueError):
        entries = decode_entries(metadata[name])
        if entries and encode_entries(entries) == metadata[name]:
            del metadata[name]
            return entries
    return {}


def parse_metadata(response: Response) -> Fields:
    if VERSION_HEADER in response.headers:
        return decode_entries(response.headers.get(NATIVE_HEADER, ""))
    metadata: Fields = {}
    for header, value in response.fields:
        if header.lower() in CONTENT_HEADERS:
            name = f":{header.lower()}"
        elif header.lower().startswith(USER_PREFIX):
            # A server that capitalizes the prefix has also capitalized the name.
            name = (header if header.startswith(USER_PREFIX) else header.lower())[len(USER_PREFIX):]
        else:
            continue
        metadata[name] = f"{metadata[name]},{value}" if name in metadata else value
    encoded_entries = (take_replicated_entries(metadata, ENCODED_ENTRIES_NAME)
                       | take_replicated_entries(metadata, ALL_ENTRIES_NAME))
    has_default_type = metadata.get(":content-type") in DEFAULT_CONTENT_TYPES
    if has_default_type and ":content-type" in encoded_entries:
        del metadata[":content-type"]
    return encoded_entries | metadata


def is_s3_entry(name: str, value: str) -> bool:
    """Returns whether a standard header stores the entry unchanged."""
    if re.search(r"[\x00-\x1f\x7f]", value) or value != value.strip(" "):
        return False
    if name.startswith(":"):
        return name[1:] in CONTENT_HEADERS and value != "" and "aws-chunked" not in value
    return re.fullmatch(r"[-a-z0-9!#$%&'*+.^_`|~]+", name) is not None


def count_header_bytes(headers: Fields) -> int:
    # The signature lists each name again, and a field has 5 bytes of separators.
    return sum(2 * len(name) + len(value) + 5 for name, value in headers.items())


def format_metadata(metadata: Fields) -> Fields:
    """Returns the headers of a write. Only Picket stores the entries in NATIVE_HEADER."""
    byte_count = sum(len(name) + len(value) for name, value in metadata.items())
    s3_entries = {name: value for name, value in metadata.items() if is_s3_entry(name, value)}
    headers = encode_headers(metadata, s3_entries)
    if (byte_count > MAX_S3_BYTES or len(metadata) > MAX_S3_ENTRY_COUNT
            or count_header_bytes(headers) > MAX_HEADER_BYTES):
        return encode_headers(metadata, {})
    return headers


def encode_headers(metadata: Fields, s3_entries: Fields) -> Fields:
    """Puts `s3_entries` in standard headers, and the rest of `metadata` in NATIVE_HEADER."""
    headers = {name[1:] if name.startswith(":") else USER_PREFIX + name: value
               for name, value in s3_entries.items()}
    if entries := {name: value for name, value in metadata.items() if name not in s3_entries}:
        headers[NATIVE_HEADER] = encode_entries(entries)
    return headers
