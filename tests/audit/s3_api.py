"""A minimal S3 client. Unlike an SDK it never retries, so one call is one operation."""

import hashlib
import hmac
import http.client
import time
from urllib.parse import quote, urlsplit
from xml.etree import ElementTree

from harness import TIMEOUT_S

METADATA_PREFIX = "x-amz-meta-"
ERROR_CODES = {
    "NoSuchKey": "not_found", "NoSuchBucket": "no_bucket", "BucketNotEmpty": "not_empty",
    "BucketAlreadyOwnedByYou": "already_exists", "PreconditionFailed": "condition_failed",
    "InvalidRange": "invalid_range", "ConditionalRequestConflict": "unavailable",
    "NoSuchUpload": "not_found", "ServiceUnavailable": "unavailable", "SlowDown": "overloaded",
    "InternalError": "unknown", "NotModified": "not_modified",
}
BODILESS_ERROR_NAMES = {304: "NotModified", 404: "NoSuchKey", 503: "ServiceUnavailable"}


class RequestFailure(Exception):
    def __init__(self, code, message):
        super().__init__(message)
        self.code = code


def find_text(xml, name):
    return ElementTree.fromstring(xml).findtext(".//{*}" + name)


def sign_request(credentials, method, path, query, headers):
    """Returns the Authorization header of Signature Version 4."""
    timestamp = headers["x-amz-date"]
    scope = f"{timestamp[:8]}/{credentials['region']}/s3/aws4_request"
    names = sorted(headers)
    canonical_request = "\n".join([
        method, path, query, *(f"{name}:{headers[name]}" for name in names), "", ";".join(names),
        headers["x-amz-content-sha256"]])
    text = "\n".join(["AWS4-HMAC-SHA256", timestamp, scope,
                      hashlib.sha256(canonical_request.encode()).hexdigest()])
    key = ("AWS4" + credentials["secret_key"]).encode()
    for part in [*scope.split("/"), text]:
        key = hmac.digest(key, part.encode(), "sha256")
    return (f"AWS4-HMAC-SHA256 Credential={credentials['access_key']}/{scope}, "
            f"SignedHeaders={';'.join(names)}, Signature={key.hex()}")


def format_conditions(request):
    if request.get("if_absent"):
        return {"if-none-match": "*"}
    return {"if-match": f'"{request["if_etag"]}"'} if "if_etag" in request else {}


def format_metadata(request):
    return {METADATA_PREFIX + name: text for name, text in request["metadata"].items()}


def parse_object(response):
    content_range = response.getheader("content-range")
    size = content_range.split("/")[1] if content_range else response.getheader("content-length")
    return {"size": int(size), "etag": response.getheader("etag").strip('"'),
            "last_modified": response.getheader("last-modified"),
            "metadata": {name.lower().removeprefix(METADATA_PREFIX): text
                         for name, text in response.getheaders()
                         if name.lower().startswith(METADATA_PREFIX)}}


class S3Api:
    """One connection to one gateway, for one thread. Without an access key, it is anonymous."""

    name = "s3"

    def __init__(self, credentials, gateway_index):
        self.credentials = credentials
        self.host = urlsplit(credentials["endpoints"][gateway_index]).netloc
        self.connection = http.client.HTTPConnection(self.host, timeout=TIMEOUT_S)

    def call(self, request, body):
        start_ns = time.monotonic_ns()
        try:
            reply = {"code": "ok", **getattr(self, "call_" + request["op"])(request, body)}
        except RequestFailure as failure:
            reply = {"code": failure.code, "message": str(failure)}
        return {**reply, "start_ns": start_ns, "end_ns": time.monotonic_ns()}

    def exchange(self, method, request, query=None, headers=None, body=b""):
        """Returns the response, its body, and whether that body is complete."""
        path = quote("/" + "/".join(request[name] for name in ("bucket", "key") if name in request))
        query = "&".join(f"{name}={quote(str(text), safe='')}"
                         for name, text in sorted((query or {}).items()))
        headers = {**(headers or {}), "host": self.host,
                   "x-amz-date": time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()),
                   "x-amz-content-sha256": hashlib.sha256(body).hexdigest()}
        if self.credentials["access_key"]:
            headers["authorization"] = sign_request(self.credentials, method, path, query, headers)
        try:
            self.connection.request(method, f"{path}?{query}" if query else path, body, headers)
            if "close_after_s" in request:
                time.sleep(request["close_after_s"])
                self.connection.close()
                raise RequestFailure("abandoned", "the client closed its connection")
            response = self.connection.getresponse()
            try:
                return response, response.read(), True
            except http.client.IncompleteRead as error:
                self.connection.close()
                return response, error.partial, False
        except (OSError, http.client.HTTPException) as error:
            self.connection.close()
            code = "unavailable" if isinstance(error, ConnectionRefusedError) else "no_answer"
            raise RequestFailure(code, repr(error)) from error

    def send(self, method, request, allow_partial=False, **options):
        """As exchange(), but raises RequestFailure for an error response."""
        response, body, is_complete = self.exchange(method, request, **options)
        if not is_complete and not (allow_partial and response.status < 300):
            raise RequestFailure("no_answer", "truncated response")
        # CompleteMultipartUpload may report an error after the status 200.
        if response.status < 300 and not (method == "POST" and b"<Error>" in body):
            return response, body, is_complete
        name = find_text(body, "Code") if body else BODILESS_ERROR_NAMES.get(response.status)
        code = ERROR_CODES.get(name, f"http_{response.status}")
        message = find_text(body, "Message") if body else ""
        raise RequestFailure(code, f"{response.status} {name} {message}")

    def call_create_bucket(self, request, _):
        self.send("PUT", request)
        return {}

    def call_delete_bucket(self, request, _):
        self.send("DELETE", request)
        return {}

    def call_set_policy(self, request, body):
        """An empty `body` deletes the policy."""
        self.send("PUT" if body else "DELETE", request, query={"policy": ""}, body=body)
        return {}

    def call_delete(self, request, _):
        self.send("DELETE", request, headers=format_conditions(request))
        return {}

    def call_stat(self, request, _):
        return {"object": parse_object(self.send("HEAD", request)[0])}

    def call_get(self, request, _):
        headers = {}
        if "range" in request:
            offset, length = request["range"]
            headers["range"] = f"bytes={offset}-{offset + length - 1}"
        if "suffix_length" in request:
            headers["range"] = f"bytes=-{request['suffix_length']}"
        if "if_modified_since" in request:
            headers["if-modified-since"] = request["if_modified_since"]
        response, body, is_complete = self.send("GET", request, True, headers=headers)
        return {"code": "ok" if is_complete else "no_answer", "object": parse_object(response),
                "body": body}

    def call_put(self, request, body):
        if "part_bytes" in request:
            return self.put_parts(request, body)
        headers = {**format_metadata(request), **format_conditions(request)}
        response, _, _ = self.send("PUT", request, headers=headers, body=body)
        return {"returned_etag": response.getheader("etag").strip('"')}

    def put_parts(self, request, body):
        part_bytes = request["part_bytes"]
        parts = ""
        try:
            _, xml, _ = self.send("POST", request, query={"uploads": ""},
                                  headers=format_metadata(request))
            query = {"uploadId": find_text(xml, "UploadId")}
            for number, offset in enumerate(range(0, len(body), part_bytes), 1):
                response, _, _ = self.send("PUT", request, query={**query, "partNumber": number},
                                           body=body[offset:offset + part_bytes])
                parts += (f"<Part><PartNumber>{number}</PartNumber>"
                          f"<ETag>{response.getheader('etag')}</ETag></Part>")
        except RequestFailure as failure:
            # Only the completion can change the object.
            if failure.code in ("unknown", "no_answer"):
                failure.code = "unavailable"
            raise
        xml = f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>".encode()
        _, xml, _ = self.send("POST", request, query=query, headers=format_conditions(request),
                              body=xml)
        return {"returned_etag": find_text(xml, "ETag").strip('"')}

    def call_list(self, request, _):
        _, xml, _ = self.send("GET", request, query={
            "list-type": 2, "prefix": request["prefix"], "start-after": request["start_after"],
            "max-keys": request["limit"]})
        page = ElementTree.fromstring(xml)
        objects = [{"key": entry.findtext("{*}Key"), "size": int(entry.findtext("{*}Size")),
                    "etag": entry.findtext("{*}ETag").strip('"')}
                   for entry in page.iterfind("{*}Contents")]
        if page.findtext("{*}IsTruncated") == "false":
            return {"objects": objects}
        return {"objects": objects,
                "next_start_after": objects[-1]["key"] if objects else request["start_after"]}
