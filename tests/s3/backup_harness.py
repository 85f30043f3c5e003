"""Runs the commands of docs/backup.md between two clusters."""

import contextlib
import http.server
import re
import threading
from dataclasses import replace

from harness import PICKET, REPOSITORY
from s3_harness import Gateway, format_header

DESCRIPTION_KEY = "bucket/description.json"


class BackupPair:
    """The remote `picket` is `cluster`, and `backup` and `old` are `remote_gateway`.

    The manual's buckets are renamed to `bucket`, so that tests can share the clusters.
    """

    def __init__(self, cluster, remote_gateway, bucket, home):
        self.cluster, self.bucket, self.home = cluster, bucket, home
        self.gateway = Gateway.from_cluster(cluster)
        self.s3 = self.gateway.create_boto_client()
        self.remote = remote_gateway.create_boto_client()
        self.remotes = {"picket": self.gateway, "backup": remote_gateway, "old": remote_gateway}
        self.config_path = home / ".config/picket/backup.conf"
        self.config_path.parent.mkdir(parents=True)

    def run_script(self, script, expected_code=0):
        """Returns the standard output and error."""
        self.config_path.write_text("".join(
            f"[{name}]\nendpoint = {gateway.endpoint}\naccess_key_id = {gateway.access_key}\n"
            f"secret_access_key = {gateway.secret_key}\n"
            + (f"ca_file = {gateway.certificate}\n" if gateway.certificate else "")
            for name, gateway in self.remotes.items()))
        script = re.sub(r"\b(photos|videos)\b", self.bucket, script)
        return self.gateway.run_program("/bin/bash", "-ec", f"PATH=$0:$PATH; exec 2>&1\n{script}",
                                        PICKET.parent, home=self.home, expected_code=expected_code)

    def run_section(self, title, programs=("picket-backup",), expected_code=0, time=""):
        manual = (REPOSITORY / "docs/backup.md").read_text()
        section = manual.partition(f"\n## {title}\n")[2].partition("\n## ")[0]
        commands = [command for command in re.findall(r"^    (\S.*)", section, re.MULTILINE)
                    if command.startswith(programs)]
        assert commands
        return self.run_script("\n".join([f"TIME={time}", *commands]), expected_code)

    def put_object(self, key, body=b"image", **options):
        self.s3.put_object(Bucket=self.bucket, Key=key, Body=body, **options)

    def put_native_object(self, key, metadata, body=b"image"):
        self.cluster.put(f"{self.bucket}/{key}", body,
                         *(f"--metadata={name}={value}" for name, value in metadata.items()))

    def delete_object(self, key):
        self.s3.delete_object(Bucket=self.bucket, Key=key)

    def list_keys(self, s3=None):
        pages = (s3 or self.s3).get_paginator("list_objects_v2").paginate(Bucket=self.bucket)
        return [item["Key"] for page in pages for item in page.get("Contents", [])
                if item["Key"] != DESCRIPTION_KEY]

    def read_bodies(self):
        return {key: self.cluster.get(f"{self.bucket}/{key}") for key in self.list_keys()}

    def read_objects(self):
        """Returns each body and its metadata, as the native API shows them."""
        objects = {}
        for key, body in self.read_bodies().items():
            metadata = self.cluster.run_json("stat", f"{self.bucket}/{key}")["metadata"]
            objects[key] = body, {name: value for name, value in metadata.items()
                                  if name not in (":checksum", ":upload")}
        return objects

    def delete_objects(self):
        for key in self.list_keys():
            self.delete_object(key)

    def check_round_trip(self):
        expected = self.read_objects()
        assert expected
        self.run_section("Back up")
        self.delete_objects()
        self.run_section("Restore")
        assert self.read_objects() == expected

    @contextlib.contextmanager
    def intercept_requests(self, remote_name, handle_request):
        """Proxies a remote. handle_request(request, forward) returns the bytes of the response."""
        gateway = self.remotes[remote_name]

        class Handler(http.server.BaseHTTPRequestHandler):
            def forward_request(self):
                headers = {**self.headers, "connection": "close"}
                with gateway.connect() as connection:
                    connection.sendall(format_header(self.command, self.path, headers) + self.body)
                    return connection.makefile("rb").read()

            def send_reply(self):
                self.body = self.rfile.read(int(self.headers.get("content-length", 0)))
                with contextlib.suppress(ConnectionError):
                    self.wfile.write(handle_request(self, self.forward_request))

            do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = send_reply

        with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
            threading.Thread(target=server.serve_forever).start()
            self.remotes[remote_name] = replace(gateway,
                                                endpoint=f"http://127.0.0.1:{server.server_port}")
            try:
                yield
            finally:
                self.remotes[remote_name] = gateway
                server.shutdown()
