"""Describes a source bucket in its backup: see docs/formats/backup.md."""

import dataclasses
import json
import re

from .errors import FormatError, run_with_retries
from .location import Location
from .transfer import open_download, put_bytes

DESCRIPTION_NAME = b"bucket/description.json"
MAX_DESCRIPTION_BYTES = 1 << 16


@dataclasses.dataclass(frozen=True)
class BucketDescription:
    """`bucket_id` is empty for another store, and for a gateway of release 0.5.0."""

    bucket_id: str
    partition_depth: int

    def is_other_bucket(self, other: "BucketDescription") -> bool:
        return len({self.bucket_id, other.bucket_id} - {""}) == 2


def fetch_description(source: Location) -> BucketDescription:
    response = run_with_retries(lambda: source.send_request("HEAD", None))
    response.close()
    partition_depth = int(response.headers.get("x-picket-partition-depth", "0"))
    return BucketDescription(response.headers.get("x-picket-bucket-id", ""), partition_depth)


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
