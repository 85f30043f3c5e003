"""Objects, uploads, keys and rules that one release stores and another must serve unchanged."""

import hashlib
import re
from dataclasses import dataclass, field

from harness import PICKET
from s3_harness import MIB, Gateway, make_bytes, make_public_policy, send_unsigned_request

PART_SIZE = 5 * MIB
# One object is empty, one takes a single large body, and one has several chunks.
OBJECT_SIZES = (0, 100, 4096, 300_000, 9 * MIB)
# Repeating bodies keep an archive small. With a prime period, every chunk still differs.
BODY_PERIOD = 251
NEW_FEATURE_VERSION = 6
CORS_RULES = (b"<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin>"
              b"<AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>")


def make_body(size, seed):
    return (make_bytes(BODY_PERIOD, seed) * (size // BODY_PERIOD + 1))[:size]


def send_request(gateway, *arguments, expected_status=200, **options):
    response = gateway.send_request(*arguments, **options)
    assert response.status == expected_status, response.body
    return response


def get_digest(body):
    return hashlib.sha256(body).hexdigest()


@dataclass
class Upload:
    """A multipart upload, which any gateway can continue. `parts` has each ETag and size."""

    key: str
    id: str
    parts: list = field(default_factory=list)

    @classmethod
    def create(cls, gateway, key):
        response = send_request(gateway, "POST", f"/stored/{key}?uploads")
        return cls(key, re.search("<UploadId>(.*?)<", response.body.decode())[1])

    def add_part(self, gateway, size):
        number = len(self.parts) + 1
        body = make_body(size, seed=f"{self.key}/{number}")
        target = f"/stored/{self.key}?partNumber={number}&uploadId={self.id}"
        self.parts.append((send_request(gateway, "PUT", target, body).headers["ETag"], size))

    def complete(self, gateway):
        """Returns the object's body."""
        parts = "".join(f"<Part><PartNumber>{number}</PartNumber><ETag>{etag}</ETag></Part>"
                        for number, (etag, _) in enumerate(self.parts, 1))
        response = send_request(gateway, "POST", f"/stored/{self.key}?uploadId={self.id}",
                                f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>"
                                .encode())
        assert response.code is None, response.body
        return b"".join(make_body(size, seed=f"{self.key}/{number}")
                        for number, (_, size) in enumerate(self.parts, 1))


class StoredData:
    """The expected content of the bucket `stored`."""

    def __init__(self, cluster, objects=None):
        self.cluster = cluster
        self.objects = objects or {}

    def store_objects(self, prefix, binary, gateway):
        for size in OBJECT_SIZES:
            for api in ("native", "s3"):
                key = f"{prefix}/{api}-{size}"
                body = make_body(size, seed=key)
                if api == "native":
                    self.cluster.put(f"stored/{key}", body, "--metadata", f"key={key}",
                                     binary=binary)
                else:
                    send_request(gateway, "PUT", f"/stored/{key}", body,
                                 {"content-type": "image/jpeg", "x-amz-meta-key": key})
                self.add_object(key, body, gateway)
        upload = Upload.create(gateway, f"{prefix}/multipart")
        for size in (PART_SIZE, 1000):
            upload.add_part(gateway, size)
        self.add_object(upload.key, upload.complete(gateway), gateway)
        self.cluster.put(f"stored/{prefix}/deleted", b"deleted", binary=binary)
        self.cluster.run("delete", f"stored/{prefix}/deleted", binary=binary)

    def add_object(self, key, body, gateway):
        self.objects[key] = {"size": len(body), "digest": get_digest(body),
                             "headers": self.read_headers(key, gateway)}

    def read_headers(self, key, gateway):
        headers = send_request(gateway, "HEAD", f"/stored/{key}").headers
        return [headers[name] for name in
                ("etag", "content-length", "content-type", "last-modified", "x-amz-meta-key")]

    def check_objects(self, binary, gateway):
        listing = self.cluster.run("list", "stored", binary=binary).stdout.decode()
        assert listing.splitlines() == sorted(self.objects)
        listing = send_request(gateway, "GET", "/stored?list-type=2").body.decode()
        assert re.findall("<Key>(.*?)</Key>", listing) == sorted(self.objects)
        for key, expected in self.objects.items():
            for body in (self.cluster.get(f"stored/{key}", binary=binary),
                         send_request(gateway, "GET", f"/stored/{key}").body):
                assert get_digest(body) == expected["digest"], key
            assert self.read_headers(key, gateway) == expected["headers"], key

    def check_usage(self):
        usage = self.cluster.run_json("bucket", "usage", "stored")
        assert usage["object_count"] == len(self.objects)
        manifest_bytes = usage["body_bytes"] - sum(item["size"] for item in self.objects.values())
        part_count = 2 * sum(key.endswith("multipart") for key in self.objects)
        assert 0 < manifest_bytes <= 32 * part_count


def create_access_keys(cluster):
    """Returns the credentials of a key that may read the bucket, and of a revoked one."""
    keys = [cluster.run_json("access-key", "create", "--read", "stored") for _ in range(2)]
    cluster.run("access-key", "revoke", keys[1]["access_key"])
    return [[key["access_key"], key["secret_key"]] for key in keys]


def check_access_keys(keys, data, endpoint):
    reader, revoked = (Gateway(endpoint, *key) for key in keys)
    data.check_objects(PICKET, reader)
    send_request(reader, "PUT", "/stored/denied", expected_status=403)
    send_request(revoked, "GET", "/stored?list-type=2", expected_status=403)


def configure_bucket(gateway, expiry_prefix):
    policy = make_public_policy("stored/before/s3-*").encode()
    lifecycle = ("<LifecycleConfiguration><Rule><ID>daily</ID><Status>Enabled</Status>"
                 f"<Filter><Prefix>{expiry_prefix}</Prefix></Filter>"
                 "<Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>").encode()
    for name, document in (("policy", policy), ("lifecycle", lifecycle), ("cors", CORS_RULES)):
        response = gateway.send_request("PUT", f"/stored?{name}", document)
        assert response.status in (200, 204), response.body


def check_bucket_configuration(gateway):
    public, private = (send_unsigned_request("GET", f"{gateway.endpoint}/stored/before/{api}-100",
                                             headers={"origin": "https://photos.example"})
                       for api in ("s3", "native"))
    assert (public.status, private.status) == (200, 403)
    assert public.headers["access-control-allow-origin"] == "*"
    assert b"<ID>daily</ID>" in send_request(gateway, "GET", "/stored?lifecycle").body


def has_new_feature_version(cluster):
    events = cluster.run("events", "--limit", 0).stdout.decode()
    return f"the feature version is {NEW_FEATURE_VERSION}" in events
