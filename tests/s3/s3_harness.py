"""Points S3 clients at the gateways of a local cluster, and at nothing else."""

import contextlib
import datetime
import hashlib
import hmac
import http.client
import json
import os
import random
import re
import socket
import subprocess
import urllib.parse
from dataclasses import dataclass, field
from pathlib import Path

import pytest

from harness import REPOSITORY, TIMEOUT_S

FORM_END = b"\r\n--b0undary--\r\n"
CLIENT_DIRECTORY = REPOSITORY / ".cache/s3-clients"
PROGRAM_DIRECTORY = CLIENT_DIRECTORY / "environment/bin"
MIB = 1 << 20
EMPTY_SHA256 = hashlib.sha256().hexdigest()
AWKWARD_KEYS = ["a b", "a+b", "100%25", "a//b", "../up", "./here", "/lead", "trail/", "q?x=1#f",
                "<&>\"'", "fotografía/写真/📷", "tab\tline\nreturn\r", "~!*()=;:@$,", "k" * 1024]


def make_bytes(size, seed=0):
    return random.Random(seed).randbytes(size)


@contextlib.contextmanager
def expect_error(code):
    """Requires that a boto3 call fails with the S3 error `code`."""
    from botocore.exceptions import ClientError

    with pytest.raises(ClientError) as caught:
        yield
    assert caught.value.response["Error"]["Code"] == code


@dataclass
class Response:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    @property
    def code(self):
        match = re.search(rb"<Code>(\w+)</Code>", self.body)
        return match and match[1].decode()


def read_response(connection, method="GET"):
    response = http.client.HTTPResponse(connection, method=method)
    response.begin()
    return Response(response.status, response.headers, response.read())


class Signer:
    """Signature version 4, written independently of the gateway's and of botocore's."""

    def __init__(self, access_key, secret_key, offset_s=0):
        now = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=offset_s)
        self.time = now.strftime("%Y%m%dT%H%M%SZ")
        self.scope = f"{self.time[:8]}/us-east-1/s3/aws4_request"
        self.access_key = access_key
        self.key = b"AWS4" + secret_key.encode()
        for part in self.scope.split("/"):
            self.key = hmac.digest(self.key, part.encode(), "sha256")
        self.signature = None

    def sign_lines(self, algorithm, *lines):
        message = "\n".join([algorithm, self.time, self.scope, *lines])
        self.signature = hmac.digest(self.key, message.encode(), "sha256").hex()
        return self.signature

    def sign_headers(self, method, target, headers):
        headers = {"x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": self.time, **headers}
        path, _, query = target.partition("?")
        parameters = sorted(item.partition("=")[::2] for item in query.split("&") if item)
        names = ";".join(sorted(headers))
        request = "\n".join([method, path, "&".join(map("=".join, parameters)),
                             *(f"{name}:{headers[name]}" for name in sorted(headers)), "", names,
                             headers["x-amz-content-sha256"]])
        self.sign_lines("AWS4-HMAC-SHA256", hashlib.sha256(request.encode()).hexdigest())
        return {**headers, "authorization": f"AWS4-HMAC-SHA256 Credential={self.access_key}/"
                f"{self.scope}, SignedHeaders={names}, Signature={self.signature}"}

    def sign_policy(self, policy):
        return hmac.digest(self.key, policy, "sha256").hex()

    def sign_chunk(self, data):
        self.sign_lines("AWS4-HMAC-SHA256-PAYLOAD", self.signature, EMPTY_SHA256,
                        hashlib.sha256(data).hexdigest())
        header = f"{len(data):x};chunk-signature={self.signature}\r\n".encode()
        return header + data + (b"\r\n" if data else b"")

    def sign_trailer(self, line):
        self.sign_lines("AWS4-HMAC-SHA256-TRAILER", self.signature,
                        hashlib.sha256(f"{line}\n".encode()).hexdigest())
        return f"{line}\r\nx-amz-trailer-signature:{self.signature}\r\n\r\n".encode()


def format_header(method, target, headers):
    lines = [f"{method} {target} HTTP/1.1", *(f"{name}: {text}" for name, text in headers.items())]
    return "\r\n".join([*lines, "", ""]).encode()


@dataclass
class Gateway:
    """One gateway's endpoint with one access key."""

    endpoint: str
    access_key: str
    secret_key: str = field(repr=False)
    certificate: str = None

    @classmethod
    def from_cluster(cls, cluster, index=0):
        record = cluster.read_record()["s3"]
        return cls(record["endpoints"][index], record["access_key"], record["secret_key"])

    @property
    def host(self):
        return urllib.parse.urlsplit(self.endpoint).netloc

    def connect(self):
        address, _, port = self.host.partition(":")
        return socket.create_connection((address, int(port)), TIMEOUT_S)

    def create_signer(self, offset_s=0):
        return Signer(self.access_key, self.secret_key, offset_s)

    def sign_header(self, method, target, headers=None, signer=None):
        signer = signer or self.create_signer()
        headers = signer.sign_headers(method, target, {"host": self.host, **(headers or {})})
        return format_header(method, target, headers)

    def send_bytes(self, request, method="GET", closes_output=False):
        with self.connect() as connection:
            connection.sendall(request)
            if closes_output:
                connection.shutdown(socket.SHUT_WR)
            return read_response(connection, method)

    def send_request(self, method, target, body=b"", headers=None):
        """Sends one signed request, without retries."""
        headers = {"content-length": len(body), **(headers or {})}
        return self.send_bytes(self.sign_header(method, target, headers) + body, method)

    def create_boto_client(self, **config):
        import boto3
        import botocore.config

        return boto3.session.Session().client(
            "s3", "us-east-1", endpoint_url=self.endpoint, aws_access_key_id=self.access_key,
            aws_secret_access_key=self.secret_key, verify=self.certificate,
            config=botocore.config.Config(**config))

    def run_program(self, program, *arguments, home, expected_code=0):
        """Runs a client with only this gateway's endpoint and key in its environment."""
        scheme = self.endpoint.partition(":")[0]
        environment = {
            "PATH": f"{PROGRAM_DIRECTORY}:{os.defpath}", "HOME": str(home), "LANG": "C.UTF-8",
            "AWS_EC2_METADATA_DISABLED": "true", "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": self.access_key, "AWS_SECRET_ACCESS_KEY": self.secret_key,
            "AWS_ENDPOINT_URL": self.endpoint, "S3_ENDPOINT_URL": self.endpoint,
            "MC_HOST_picket": f"{scheme}://{self.access_key}:{self.secret_key}@{self.host}",
            "RCLONE_CONFIG_PICKET_TYPE": "s3", "RCLONE_CONFIG_PICKET_PROVIDER": "Other",
            "RCLONE_CONFIG_PICKET_ENV_AUTH": "true", "RCLONE_CONFIG_PICKET_ENDPOINT": self.endpoint,
            "NODE_PATH": str(CLIENT_DIRECTORY / "node_modules")}
        if self.certificate:
            environment |= dict.fromkeys(("AWS_CA_BUNDLE", "NODE_EXTRA_CA_CERTS"), self.certificate)
        result = subprocess.run([PROGRAM_DIRECTORY / program, *map(str, arguments)], text=True,
                                env=environment, cwd=home, capture_output=True, timeout=TIMEOUT_S)
        output = result.stdout[-2000:] + result.stderr[-2000:]
        assert expected_code in (None, result.returncode), output
        return result.stdout


def start_small_cluster(start_cluster, monitors=1, **settings):
    cluster = start_cluster(nodes=3, monitors=monitors, settings=settings)
    gateway = Gateway.from_cluster(cluster)
    assert gateway.send_request("PUT", "/bucket").status == 200
    return cluster, gateway


def create_certificate(certificate, key):
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes",
                    "-addext", "subjectAltName=IP:127.0.0.1", "-subj", "/CN=s3",
                    "-keyout", key, "-out", certificate], check=True, capture_output=True)


def create_key(cluster, *options):
    """Returns the cluster's first gateway with a new access key."""
    key = cluster.run_json("access-key", "create", *options)
    return Gateway(Gateway.from_cluster(cluster).endpoint, key["access_key"], key["secret_key"])


def make_public_policy(*resources):
    return json.dumps({"Version": "2012-10-17", "Statement": [{
        "Effect": "Allow", "Principal": "*", "Action": "s3:GetObject",
        "Resource": [f"arn:aws:s3:::{resource}" for resource in resources]}]})


def format_expiry_rule(filter_element):
    return (f"<LifecycleConfiguration><Rule>{filter_element}<Status>Enabled</Status><Expiration>"
            "<Days>1</Days></Expiration></Rule></LifecycleConfiguration>").encode()


def send_unsigned_request(method, url, body=b"", headers=None):
    """Requests a presigned URL, as a browser would."""
    parts = urllib.parse.urlsplit(url)
    headers = {"host": parts.netloc, "content-length": len(body), **(headers or {})}
    target = parts.path + (f"?{parts.query}" if parts.query else "")
    request = format_header(method, target, headers) + body
    return Gateway(url, "", "").send_bytes(request, method)


def encode_form(fields, body, file_name="a.jpg", end=FORM_END):
    parts = [f'--b0undary\r\nContent-Disposition: form-data; name="{name}"\r\n\r\n{value}\r\n'
             for name, value in fields.items()]
    parts.append('--b0undary\r\nContent-Disposition: form-data; name="file"; '
                 f'filename="{file_name}"\r\n\r\n')
    return "".join(parts).encode() + body + end


def send_form(form, body, file_name="a.jpg", end=FORM_END, headers=None, **changes):
    payload = encode_form({**form["fields"], **changes}, body, file_name, end)
    headers = {"content-type": "multipart/form-data; boundary=b0undary", **(headers or {})}
    return send_unsigned_request("POST", form["url"], payload, headers)


def read_access_log(path):
    """Returns the records of the complete lines."""
    return [json.loads(line) for line in path.read_bytes().split(b"\n")[:-1]]


def read_peak_rss_mib(process):
    status = Path(f"/proc/{process['pid']}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) / 1024


def read_metrics(process):
    """Returns the samples of one entry of cluster.json, by name with labels."""
    address = f"http://{process['status_address']}/metrics"
    lines = send_unsigned_request("GET", address).body.decode().splitlines()
    return {name: float(value) for name, value in
            (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))}
