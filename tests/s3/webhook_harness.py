"""A webhook for tests, and the calls that connect a bucket to it."""

import base64
import hmac
import json
import socket
import ssl
import threading
import urllib.parse
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import find_free_ports, wait_until
from s3_harness import read_metrics

SECRET = "a-secret-for-webhook-tests"
# Only the address that the tests' receivers listen on.
SETTINGS = {"gateway_outbound_networks": "127.0.0.1", "gateway_threads": 2}
ALL_EVENTS = ("s3:ObjectCreated:*", "s3:ObjectRemoved:*")


@dataclass
class Event:
    path: str
    headers: dict
    body: bytes

    def __post_init__(self):
        (self.record,) = json.loads(self.body)["Records"]
        self.name = self.record["eventName"]
        self.object = self.record["s3"]["object"]
        self.key = urllib.parse.unquote_plus(self.object["key"])

    def is_signed_with(self, secret):
        key = base64.b64decode(secret[6:]) if secret.startswith("whsec_") else secret.encode()
        prefix = f"{self.headers['webhook-id']}.{self.headers['webhook-timestamp']}."
        signature = base64.b64encode(hmac.digest(key, prefix.encode() + self.body, "sha256"))
        return self.headers["webhook-signature"] == "v1," + signature.decode()


def format_response(status, *headers):
    lines = [f"HTTP/1.1 {status} Status", "Content-Length: 0", *headers]
    return "\r\n".join([*lines, "", ""]).encode()


ACCEPTANCE = format_response(200)


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        receiver = self.server.receiver
        size = int(self.headers["content-length"])
        body = self.rfile.read(size)
        if len(body) < size:
            return
        event = Event(self.path, dict(self.headers), body)
        receiver.attempts.append(event)
        response = receiver.make_response(event)
        if response is None:
            self.rfile.read()
            return
        if response == ACCEPTANCE:
            receiver.events.append(event)
        self.wfile.write(response)
        self.close_connection = not response.startswith(b"HTTP/1.1")


class Server(ThreadingHTTPServer):
    request_queue_size = 1024

    def process_request(self, connection, address):
        self.receiver.connections.append(connection)
        super().process_request(connection, address)

    def handle_error(self, connection, address):
        """Gateways reset connections."""


class Receiver:
    """`make_response(event)` returns the bytes to send, or None to hang.

    `events` has those that it has answered with ACCEPTANCE, and `attempts` all.
    """

    def __init__(self, host="127.0.0.1", certificate=None, key=None):
        self.address = (host, find_free_ports(1))
        self.tls = certificate and ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        if self.tls:
            self.tls.load_cert_chain(certificate, key)
        self.url = f"{'https' if self.tls else 'http'}://{host}:{self.address[1]}/hook?token=t0ken"
        self.events, self.attempts, self.connections = [], [], []
        self.server = None
        self.accept_events()
        self.start()

    def accept_events(self):
        self.make_response = lambda event: ACCEPTANCE

    def start(self):
        self.server = Server(self.address, Handler)
        self.server.receiver = self
        if self.tls:
            self.server.socket = self.tls.wrap_socket(self.server.socket, server_side=True,
                                                      do_handshake_on_connect=False)
        threading.Thread(target=self.server.serve_forever, args=(0.05,), daemon=True).start()

    def stop(self):
        if self.server:
            self.server.shutdown()
            self.server.server_close()
            self.server = None
            self.close_connections()

    def close_connections(self):
        for connection in self.connections[:]:
            try:
                socket.socket.shutdown(connection, socket.SHUT_RDWR)
            except OSError:
                continue

    def list_events(self):
        """Returns the accepted events in the order of their arrival, without duplicates."""
        return list({event.headers["webhook-id"]: event for event in self.events[:]}.values())

    def wait_for_keys(self, *keys):
        wait_until(lambda: set(keys) <= {event.key for event in self.events[:]},
                   f"{len(keys)} keys have an event")

    def wait_for_events(self, count):
        wait_until(lambda: len(self.list_events()) >= count, f"{count} events have arrived")
        return self.list_events()


def add_destination(cluster, name, url, *options, bucket="*", secret=SECRET, **run_options):
    return cluster.run("destination", "add", name, url, "--bucket", bucket, "--secret-file", "-",
                       *options, input=secret.encode(), **run_options)


def format_rule(destination, events=ALL_EVENTS, rule_id="", **filters):
    rules = "".join(f"<FilterRule><Name>{name}</Name><Value>{value}</Value></FilterRule>"
                    for name, value in filters.items())
    return (f"<QueueConfiguration><Id>{rule_id}</Id><Queue>arn:picket:sqs:::{destination}</Queue>"
            + "".join(f"<Event>{event}</Event>" for event in events)
            + f"<Filter><S3Key>{rules}</S3Key></Filter></QueueConfiguration>")


def put_rules(gateway, bucket, *rules):
    document = f"<NotificationConfiguration>{''.join(rules)}</NotificationConfiguration>"
    return gateway.send_request("PUT", f"/{bucket}?notification", document.encode())


def subscribe_bucket(cluster, gateway, bucket, url, *options, **rule_options):
    """Creates the bucket and a destination of the same name."""
    assert gateway.send_request("PUT", f"/{bucket}").status == 200
    add_destination(cluster, bucket, url, *options, bucket=bucket)
    response = put_rules(gateway, bucket, format_rule(bucket, **rule_options))
    assert response.status == 200, response.body


def put_objects(gateway, bucket, *keys):
    for key in keys:
        assert gateway.send_request("PUT", f"/{bucket}/{key}", b"body").status == 200


def find_backlog(status, bucket):
    return next((feed["backlog"] for feed in status["feeds"] if feed["bucket"] == bucket), {})


def wait_for_error(cluster, bucket, text):
    return cluster.wait_for_status(
        lambda status: text in find_backlog(status, bucket).get("last_error", ""),
        f"the last error of {bucket} has {text!r}")


def read_delivery_metric(cluster, name, destination, gateway_id=0):
    metrics = read_metrics(cluster.get_process("gateway", gateway_id))
    return metrics.get(f'picket_gateway_{name}{{destination="{destination}"}}', 0)
