"""Describes a source bucket in its backup: see docs/formats/backup.md."""

import dataclasses
import json
import re

from .errors import FormatError, RequestError, run_with_retries
from .location import Location
from .transfer import open_download, put_bytes

DESCRIPTION_NAME = b"bucket/description.json"
MAX_DESCRIPTION_BYTES = 1 << 16


@dataclasses.dataclass(frozen=True)
class BucketDescription:
    """`creation_time` is empty if the access key may not list the buckets."""

    creation_time: str
    partition_depth: int

    def is_other_bucket(self, other: "BucketDescription") -> bool:
        return len({self.creation_time, other.creation_time} - {""}) == 2


def _fetch_creation_time(source: Location) -> str:
    try:
        response = source.remote.send_request("GET", b"/", {"prefix": source.bucket})
    except RequestError as error:
        if error.code != "AccessDenied":
            raise
        return ""
    return next((bucket.findtext("{*}CreationDate", "")
                 for bucket in response.read_document().iterfind("{*}Buckets/{*}Bucket")
                 if bucket.findtext("{*}Name") == source.bucket), "")


def fetch_description(source: Location) -> BucketDescription:
    response = run_with_retries(lambda: source.send_request("HEAD", None))
    response.close()
    partition_depth = int(response.headers.get("x-picket-partition-depth", "0"))
    return BucketDescription(run_with_retries(lambda: _fetch_creation_time(source)),
                             partition_depth)


def load_description(backup: Location) -> BucketDescription | None:
    def read_text() -> bytes | None:
        with open_download(backup, DESCRIPTION_NAME) as download:
            return download.read(MAX_DESCRIPTION_BYTES) if download else None

    text = run_with_retries(read_text)
    try:
        return None if text is None else BucketDescription(**json.loads(text))
    except (ValueError, TypeError) as error:
        raise FormatError(f"{backup}{DESCRIPTION_NAME.decode()} is damaged: {error!r}") from error


def save_description(backup: Location, description: BucketDescription) -> None:
    text = json.dumps(dataclasses.asdict(description)).encode()
    run_with_retries(lambda: put_bytes(backup, DESCRIPTION_NAME, {}, {}, text))


def find_backup(records: Location) -> Location:
    """Returns the destination of the backup that wrote `records`."""
    return dataclasses.replace(records, prefix=re.sub(
        rb"(latest|(deleted|replaced)/[^/]+)/$", b"", records.prefix))
