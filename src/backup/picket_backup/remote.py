"""Sends signed requests to one S3 endpoint.

The SDKs parse `Expires`, and refuse or re-encode header values that are not ASCII. Here, a header
value is a Latin-1 string with one character for each byte that is sent.
"""

import contextlib
import hashlib
import hmac
import http.client
import io
import queue
import re
import select
import ssl
import time
import urllib.parse
from xml.etree import ElementTree

from .config import RemoteConfig
from .errors import NETWORK_ERRORS, CopyError, RequestError, TransientError

INACTIVITY_TIMEOUT_S = 120
# A socket's timeout bounds a whole sendall(), so a body is sent in blocks.
SEND_BLOCK_BYTES = 64 << 10
# Closing a connection for each small object would exhaust the local ports.
MAX_DRAIN_BYTES = 64 << 10
TRANSIENT_CODES = ("RequestTimeout", "ConditionalRequestConflict", "OperationAborted",
                   "NoSuchUpload", "BadDigest", "XAmzContentSHA256Mismatch")
Fields = dict[str, str]

# The default of 100 is less than the number of metadata entries that an object may have.
setattr(http.client, "_MAXHEADERS", 10000)


class Response:
    """Owns its connection until close(), which returns it to `pool` if the body has been read."""

    def __init__(self, connection: http.client.HTTPConnection,
                 pool: queue.LifoQueue[http.client.HTTPConnection]) -> None:
        self._connection, self._pool = connection, pool
        self._response = connection.getresponse()
        self.status = self._response.status
        self.fields = [(name, value.strip(" \t")) for name, value in self._response.getheaders()]
        self.headers = {name.lower(): value for name, value in self.fields}
        self._is_reusable = self._is_closed = False

    def read(self, size: int | None = None) -> bytes:
        try:
            data = self._response.read(size)
        except NETWORK_ERRORS as error:
            raise TransientError(f"reading from {self._connection.host}: {error!r}") from error
        self._is_reusable = size is None
        return data

    def read_document(self) -> ElementTree.Element:
        try:
            return ElementTree.fromstring(self.read().lstrip())
        except ElementTree.ParseError as error:
            raise TransientError(f"{self._connection.host} sent invalid XML: {error}") from error
        finally:
            self.close()

    def close(self) -> None:
        if self._is_closed:
            return
        self._is_closed = True
        if self._response.length and self._response.length <= MAX_DRAIN_BYTES:
            with contextlib.suppress(TransientError):
                self.read(MAX_DRAIN_BYTES)
        self._response.close()
        if self._is_reusable or self._response.length == 0:
            self._pool.put(self._connection)
        else:
            self._connection.close()


class Remote:
    """Threads may share a remote."""

    def __init__(self, config: RemoteConfig) -> None:
        self.endpoint, self.region = config.endpoint, config.region
        self.infers_content_type = False
        self._config = config
        self._url = urllib.parse.urlsplit(config.endpoint)
        self._pool: queue.LifoQueue[http.client.HTTPConnection] = queue.LifoQueue()

    def send_request(self, method: str, path: bytes, query: Fields | None = None,
                     headers: Fields | None = None, body: bytes = b"") -> Response:
        """Returns a response with a status of 2xx, which the caller must close."""
        target = urllib.parse.quote(path)
        parameters = urllib.parse.urlencode(sorted((query or {}).items()),
                                            quote_via=urllib.parse.quote)
        headers = self._sign_headers(method, target, parameters, headers or {}, body)
        try:
            response = self._exchange_messages(
                method, f"{target}?{parameters}" if parameters else target, headers, body)
        except ssl.SSLCertVerificationError as error:
            raise CopyError(f"{self.endpoint}: {error}; see the remote's ca_file") from error
        except NETWORK_ERRORS as error:
            raise TransientError(f"{method} at {self.endpoint}: {error!r}") from error
        if response.status >= 300:
            raise self._read_error(method, response)
        return response

    def _exchange_messages(self, method: str, target: str, headers: Fields,
                           body: bytes) -> Response:
        try:
            connection = self._pool.get_nowait()
            # An idle connection is readable only if the server has closed it.
            if connection.sock and select.select([connection.sock], [], [], 0)[0]:
                connection.close()
        except queue.Empty:
            connection = (
                http.client.HTTPSConnection(self._url.netloc, timeout=INACTIVITY_TIMEOUT_S,
                                            blocksize=SEND_BLOCK_BYTES,
                                            context=self._config.tls_context)
                if self._url.scheme == "https"
                else http.client.HTTPConnection(self._url.netloc, timeout=INACTIVITY_TIMEOUT_S,
                                                blocksize=SEND_BLOCK_BYTES))
        if body:
            headers = {**headers, "content-length": str(len(body))}
        try:
            if connection.sock is None:
                connection.connect()
            # A server that refuses an upload may close the connection after its error response.
            with contextlib.suppress(BrokenPipeError, ConnectionResetError, ssl.SSLEOFError):
                connection.request(method, target, io.BytesIO(body) if body else None, headers)
            return Response(connection, self._pool)
        except NETWORK_ERRORS:
            connection.close()
            raise

    def _read_error(self, method: str, response: Response) -> CopyError:
        try:
            document = response.read_document()
        except TransientError:
            document = ElementTree.Element("Error")
        code = document.findtext("{*}Code", str(response.status))
        message = f"{method} at {self.endpoint}: {code} {document.findtext('{*}Message', '')}"
        if response.status in (408, 429, 500, 502, 503, 504) or code in TRANSIENT_CODES:
            return TransientError(message.strip())
        return RequestError(code, message.strip())

    def _sign_headers(self, method: str, target: str, parameters: str, headers: Fields,
                      body: bytes) -> Fields:
        """Returns `headers` with those of signature version 4."""
        timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        scope = f"{timestamp[:8]}/{self.region}/s3/aws4_request"
        body_hash = hashlib.sha256(body).hexdigest()
        headers = {**headers, "host": self._url.netloc, "x-amz-date": timestamp,
                   "x-amz-content-sha256": body_hash}
        names = sorted(headers)
        lines = [f"{name}:{re.sub(' +', ' ', headers[name])}" for name in names]
        request = "\n".join([method, target, parameters, *lines, "", ";".join(names), body_hash])
        request_hash = hashlib.sha256(request.encode("latin-1")).hexdigest()
        digest = f"AWS4{self._config.secret_key}".encode()
        for text in (*scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{request_hash}"):
            digest = hmac.digest(digest, text.encode(), "sha256")
        return {**headers, "authorization":
                f"AWS4-HMAC-SHA256 Credential={self._config.access_key}/{scope}, "
                f"SignedHeaders={';'.join(names)}, Signature={digest.hex()}"}
