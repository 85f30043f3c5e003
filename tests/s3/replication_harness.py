"""Replicates buckets between servers that the tests start."""

import contextlib
import hashlib
import http.server
import json
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from harness import TIMEOUT_S, find_free_ports, wait_until
from s3_harness import CLIENT_DIRECTORY, Gateway, format_header

SOURCE_SETTINGS = {"gateway_outbound_networks": "127.0.0.1/32", "gateway_threads": 1,
                   "feed_lease_ms": 10000, "feed_trim_delay_ms": 1000}
CONTENT_FIELDS = ("Metadata", "ContentType", "CacheControl", "ContentDisposition",
                  "ContentEncoding", "ContentLanguage")
UNAVAILABLE_RESPONSE = (b"HTTP/1.0 503 Busy\r\nContent-Length: 36\r\n\r\n"
                        b"<Error><Code>SlowDown</Code></Error>")


class MinioServer:
    def __init__(self, directory):
        subprocess.run([Path(__file__).with_name("install-minio"), CLIENT_DIRECTORY], check=True)
        self.directory = directory
        self.gateway = Gateway(f"http://127.0.0.1:{find_free_ports(1)}", "minio-key",
                               "minio-secret")
        self.process = None

    def start(self):
        environment = {"HOME": str(self.directory), "MINIO_ROOT_USER": self.gateway.access_key,
                       "MINIO_ROOT_PASSWORD": self.gateway.secret_key, "MINIO_UPDATE": "off",
                       "MINIO_BROWSER": "off", "GOMAXPROCS": "4"}
        with (self.directory / "minio.log").open("a") as log:
            self.process = subprocess.Popen(
                [CLIENT_DIRECTORY / "minio/bin/minio", "server", self.directory / "data",
                 "--address", self.gateway.host], env=environment, stdout=log, stderr=log)

        def is_serving():
            assert self.process.poll() is None, (self.directory / "minio.log").read_text()
            with contextlib.suppress(OSError):
                return self.gateway.send_request("GET", "/").status == 200

        wait_until(is_serving, "MinIO answers")

    def kill(self):
        self.process.kill()
        self.process.wait()


@contextlib.contextmanager
def run_minio(directory):
    directory.mkdir()
    server = MinioServer(directory)
    try:
        server.start()
        yield server
    finally:
        server.kill()


def accept_losses(cluster):
    """Returns whether every group continues, and the replication knows of the loss."""
    cluster.run("accept-loss", "--all", "--confirm-data-loss", expected_code=None)
    status = cluster.get_status()
    return (status["groups"]["active"] == status["groups"]["total"]
            and "may have lost" in str(status["problems"]))


def is_object_write(request):
    return request.command != "GET" and "X-Amz-Expires" in request.path


def list_keys(s3, bucket):
    pages = s3.get_paginator("list_objects_v2").paginate(Bucket=bucket)
    return [item["Key"] for page in pages for item in page.get("Contents", [])]


def read_objects(s3, bucket, fields=CONTENT_FIELDS):
    """Returns the digest, the tags and `fields` of each key."""
    def read_object(key):
        response = s3.get_object(Bucket=bucket, Key=key, ChecksumMode="ENABLED")
        tags = response.get("TagCount") and s3.get_object_tagging(Bucket=bucket, Key=key)["TagSet"]
        return key, {"digest": hashlib.file_digest(response["Body"], "sha1").hexdigest(),
                     "tags": {tag["Key"]: tag["Value"] for tag in tags or []},
                     **{field: response.get(field) for field in fields}}

    with ThreadPoolExecutor(4) as executor:
        return dict(executor.map(read_object, list_keys(s3, bucket)))


class Replication:
    """From `bucket` of `cluster` to the bucket of that name at `remote_gateway`.

    The destination is named like the bucket, so that tests can share the clusters.
    """

    def __init__(self, cluster, remote_gateway, bucket):
        self.cluster, self.remote_gateway, self.bucket = cluster, remote_gateway, bucket
        self.gateway = Gateway.from_cluster(cluster)
        self.s3 = self.gateway.create_boto_client()
        self.remote = remote_gateway.create_boto_client(
            request_checksum_calculation="when_required")
        self.s3.create_bucket(Bucket=bucket)
        self.remote.create_bucket(Bucket=bucket)
        self.add_destination(remote_gateway)

    def add_destination(self, gateway, cluster=None):
        (cluster or self.cluster).run(
            "destination", "add", self.bucket, gateway.endpoint, "--bucket", "*", "--access-key",
            gateway.access_key, "--secret-file", "-", input=gateway.secret_key.encode())

    def run(self, command, *arguments, **options):
        return self.cluster.run("replication", command, self.bucket, f"{self.bucket}/{self.bucket}",
                                *arguments, **options)

    def run_json(self, command, *arguments):
        return json.loads(self.run(command, *arguments, "--json").stdout)

    def wait_until_delivered(self):
        self.run("status", "--wait", "--timeout", TIMEOUT_S)

    def sync(self, *arguments):
        self.run("sync", "--timeout", TIMEOUT_S, *arguments)

    def put_object(self, key, body=b"image", **options):
        self.s3.put_object(Bucket=self.bucket, Key=key, Body=body, **options)

    def put_parts(self, key, parts, **options):
        upload = {"Bucket": self.bucket, "Key": key}
        upload["UploadId"] = self.s3.create_multipart_upload(**upload, **options)["UploadId"]
        self.s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [
            {"PartNumber": number,
             "ETag": self.s3.upload_part(**upload, PartNumber=number, Body=part)["ETag"]}
            for number, part in enumerate(parts, 1)]})

    def put_tags(self, key, tags):
        self.s3.put_object_tagging(Bucket=self.bucket, Key=key, Tagging={"TagSet": [
            {"Key": name, "Value": value} for name, value in tags.items()]})

    def delete_object(self, key):
        self.s3.delete_object(Bucket=self.bucket, Key=key)

    def list_remote_keys(self):
        return list_keys(self.remote, self.bucket)

    def check_equality(self, fields=CONTENT_FIELDS):
        expected = read_objects(self.s3, self.bucket, fields)
        assert read_objects(self.remote, self.bucket, fields) == expected
        return expected

    @contextlib.contextmanager
    def intercept_requests(self, handle_request):
        """Proxies the destination. handle_request(request, forward) returns the response's bytes.

        `request.data` has the bytes that forward() sends.
        """
        gateway = self.remote_gateway

        class Handler(http.server.BaseHTTPRequestHandler):
            def forward_request(self):
                with gateway.connect() as connection:
                    connection.sendall(self.data)
                    return connection.makefile("rb").read()

            def send_reply(self):
                headers = {**self.headers, "connection": "close"}
                self.data = (format_header(self.command, self.path, headers)
                             + self.rfile.read(int(self.headers.get("content-length", 0))))
                with contextlib.suppress(ConnectionError):
                    self.wfile.write(handle_request(self, self.forward_request))

            do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = send_reply

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 1024

        with Server(("127.0.0.1", 0), Handler) as server:
            threading.Thread(target=server.serve_forever).start()
            try:
                self.add_destination(replace(gateway,
                                             endpoint=f"http://127.0.0.1:{server.server_port}"))
                yield
            finally:
                server.shutdown()
