#!/usr/bin/python3
"""A webhook that keeps a thumbnail in the bucket `thumbnails` for each uploaded photo.

Usage: thumbnails.py HOST PORT. It needs boto3, Pillow, the usual AWS_ variables and WEBHOOK_SECRET.
"""

import base64
import hmac
import io
import json
import os
import sys
import time
import urllib.parse
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import boto3
from PIL import Image

SIGNING_KEY = base64.b64decode(os.environ["WEBHOOK_SECRET"].removeprefix("whsec_"))
MAX_EVENT_BYTES = 65536
MAX_AGE_S = 300
S3 = boto3.client("s3")


def is_authentic(headers: Message, body: bytes) -> bool:
    timestamp = headers.get("webhook-timestamp", "0")
    message = f"{headers['webhook-id']}.{timestamp}.".encode() + body
    expected = b"v1," + base64.b64encode(hmac.digest(SIGNING_KEY, message, "sha256"))
    return (hmac.compare_digest(headers.get("webhook-signature", "").encode(), expected)
            and abs(time.time() - int(timestamp)) < MAX_AGE_S)


def update_thumbnail(bucket: str, key: str) -> None:
    """Works from the photo's present state, so a repeated event does no harm."""
    try:
        photo = S3.get_object(Bucket=bucket, Key=key)["Body"].read()
    except S3.exceptions.NoSuchKey:
        S3.delete_object(Bucket="thumbnails", Key=key)
        return
    try:
        image = Image.open(io.BytesIO(photo)).convert("RGB")
    except (OSError, Image.DecompressionBombError) as error:
        # Another attempt would fail too, so the event counts as handled.
        print(f"{key!r} is not an image: {error}", file=sys.stderr)
        S3.delete_object(Bucket="thumbnails", Key=key)
        return
    image.thumbnail((128, 128))
    output = io.BytesIO()
    image.save(output, "JPEG")
    S3.put_object(Bucket="thumbnails", Key=key, Body=output.getvalue(), ContentType="image/jpeg")


class EventHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self) -> None:
        """An exception closes the connection, and Picket sends the event again."""
        size = int(self.headers.get("content-length", 0))
        body = self.rfile.read(size) if 0 < size <= MAX_EVENT_BYTES else b""
        if not is_authentic(self.headers, body):
            return self.send_error(401)
        for record in json.loads(body)["Records"]:
            key = urllib.parse.unquote_plus(record["s3"]["object"]["key"])
            update_thumbnail(record["s3"]["bucket"]["name"], key)
        self.send_response(204)
        self.end_headers()


if __name__ == "__main__":
    ThreadingHTTPServer.request_queue_size = 256
    ThreadingHTTPServer((sys.argv[1], int(sys.argv[2])), EventHandler).serve_forever()
