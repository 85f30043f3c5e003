"""A bucket with an optional prefix, and the requests that need no object body."""

import contextlib
import functools
import urllib.parse
from dataclasses import dataclass, field, replace
from typing import Iterator

from .errors import CopyError, RequestError, TransientError, run_with_retries
from .metadata import READ_HEADERS, VERSION_HEADER, parse_metadata
from .remote import Fields, Remote, Response

# Each of these reports attributes that the program cannot read, or that Picket cannot store.
OMISSION_HEADERS = ("x-amz-missing-meta", "x-amz-website-redirect-location")
EXPIRY_HEADERS = ("x-amz-expiration", "x-picket-may-expire")


@dataclass(frozen=True)
class ObjectInfo:
    """Identifies one version of an object. `version` is empty unless the store is Picket."""

    size: int
    etag: str
    modified_time: str
    version: str
    metadata: Fields
    omissions: list[str] = field(compare=False)
    may_expire: bool = field(compare=False, default=False)
    # Tags can change while the version stays the same.
    tags: Fields = field(compare=False, default_factory=dict)


def parse_object_info(response: Response) -> ObjectInfo:
    headers = response.headers
    try:
        size = int((headers.get("content-range") or headers["content-length"]).rpartition("/")[2])
        return ObjectInfo(size, headers["etag"], headers["last-modified"],
                          headers.get(VERSION_HEADER, ""), parse_metadata(response),
                          [f"{name}: {headers[name]}" for name in OMISSION_HEADERS
                           if headers.get(name, "0") != "0"],
                          any(name in headers for name in EXPIRY_HEADERS))
    except (KeyError, ValueError) as error:
        raise CopyError(f"a header of the response is missing or invalid: {error}") from error


@dataclass(frozen=True)
class Location:
    """`prefix` is empty or ends in a slash. The keys of all methods are relative to it.

    Listings return only the keys that start with `key_prefix`.
    """

    remote: Remote
    bucket: str
    prefix: bytes = b""
    key_prefix: bytes = b""

    def __str__(self) -> str:
        return f"{self.remote.endpoint}/{self.bucket}/{self.prefix.decode(errors='replace')}"

    def append_prefix(self, name: str) -> "Location":
        return replace(self, prefix=self.prefix + f"{name}/".encode())

    def select_keys(self, key_prefix: bytes) -> "Location":
        return replace(self, key_prefix=key_prefix)

    def send_request(self, method: str, key: bytes | None, query: Fields | None = None,
                     headers: Fields | None = None, body: bytes = b"") -> Response:
        """Addresses the bucket if `key` is None."""
        path = f"/{self.bucket}".encode() + (b"" if key is None else b"/" + self.prefix + key)
        return self.remote.send_request(method, path, query, headers, body)

    def has_bucket(self) -> bool:
        try:
            self.has_objects()
        except RequestError as error:
            if error.code != "NoSuchBucket":
                raise
            return False
        return True

    def create_bucket(self) -> None:
        body = "" if self.remote.region == "us-east-1" else (
            f"<CreateBucketConfiguration><LocationConstraint>{self.remote.region}"
            "</LocationConstraint></CreateBucketConfiguration>")
        try:
            run_with_retries(lambda: self.send_request("PUT", None, body=body.encode()).close())
        except RequestError as error:
            # The command for another prefix has created it meanwhile.
            if error.code != "BucketAlreadyOwnedByYou":
                raise

    def has_objects(self) -> bool:
        return next(self.list_keys(), None) is not None

    def list_keys(self) -> Iterator[bytes]:
        token: str | None = ""
        while token is not None:
            keys, token = run_with_retries(functools.partial(self._list_page, token))
            yield from keys

    def _list_page(self, token: str) -> tuple[list[bytes], str | None]:
        query = {"list-type": "2", "encoding-type": "url",
                 "prefix": (self.prefix + self.key_prefix).decode()}
        if token:
            query["continuation-token"] = token
        page = self.send_request("GET", None, query).read_document()
        keys = [(element.text or "").encode() for element in page.iterfind("{*}Contents/{*}Key")]
        if page.findtext("{*}EncodingType") == "url":
            keys = [urllib.parse.unquote_to_bytes(key.replace(b"+", b" ")) for key in keys]
        is_last = page.findtext("{*}IsTruncated") == "false"
        next_token = page.findtext("{*}NextContinuationToken", "")
        if not is_last and next_token in ("", token):
            raise CopyError(f"the listing of {self} is incomplete, and has no new token")
        return [key[len(self.prefix):] for key in keys], None if is_last else next_token

    def find_object(self, key: bytes) -> ObjectInfo | None:
        try:
            response: Response | None = self.send_request("HEAD", key, headers=READ_HEADERS)
        except RequestError:
            # Only the error of a GET has a code, which tells a missing key from a missing bucket.
            response = self.get_object(key)
        if response is None:
            return None
        with contextlib.closing(response):
            return self.read_object_info(key, response)

    def read_object_info(self, key: bytes, response: Response) -> ObjectInfo:
        """Adds the tags that `key` has now, which may be those of a later version."""
        info = parse_object_info(response)
        if response.headers.get("x-amz-tagging-count", "0") == "0":
            return info
        try:
            document = self.send_request("GET", key, {"tagging": ""}).read_document()
        except RequestError as error:
            if error.code != "NoSuchKey":
                raise
            raise TransientError("the object was deleted before its tags were read") from error
        return replace(info, tags={tag.findtext("{*}Key", ""): tag.findtext("{*}Value", "")
                                   for tag in document.iterfind("{*}TagSet/{*}Tag")})

    def get_object(self, key: bytes, headers: Fields | None = None) -> Response | None:
        try:
            return self.send_request("GET", key, headers=READ_HEADERS | (headers or {}))
        except RequestError as error:
            if error.code != "NoSuchKey":
                raise
            return None

    def delete_object(self, key: bytes) -> None:
        self.send_request("DELETE", key).close()
