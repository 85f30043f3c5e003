"""Command-line clients mirror, migrate and configure buckets with their default settings."""

import contextlib
import functools
import hashlib
import http.server
import json
import os
import shutil
import threading

import pytest

from s3_harness import MIB, make_bytes

pytestmark = pytest.mark.usefixtures("clients")


@pytest.fixture
def mc(gateway, tmp_path):
    return functools.partial(gateway.run_program, "mc", home=tmp_path)


def test_mc_mirror_preserves_attributes(mc, s3, bucket, tmp_path):
    files = {"a.jpg": b"photo", "album 1/video.mp4": make_bytes(21 * MIB)}
    for name, content in files.items():
        path = tmp_path / "source" / name
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(content)
        path.chmod(0o640)
        os.utime(path, (1_000_000_000, 1_000_000_000))
    mc("mb", f"picket/{bucket}-copy")
    for source, target in (("source", f"picket/{bucket}"),
                           (f"picket/{bucket}", f"picket/{bucket}-copy"),
                           (f"picket/{bucket}-copy", "output")):
        mc("mirror", "-a", source, target)
    for name, content in files.items():
        path = tmp_path / "output" / name
        assert path.read_bytes() == content
        assert (path.stat().st_mode & 0o777, path.stat().st_mtime) == (0o640, 1_000_000_000)
    (tmp_path / "source/b.jpg").write_bytes(b"new")
    mc("mirror", "-a", "--overwrite", "source", f"picket/{bucket}")
    assert s3.get_object(Bucket=bucket, Key="b.jpg")["Body"].read() == b"new"
    shutil.rmtree(tmp_path)


@pytest.mark.parametrize("command", [
    "mc mirror -a --remove picket/{0}/old picket/{0}/new",
    "mc cp -a --recursive picket/{0}/old/ picket/{0}/new/",
    "rclone sync -M picket:{0}/old picket:{0}/new",
    "s5cmd sync --delete --metadata-directive=COPY s3://{0}/old/* s3://{0}/new/",
    "aws s3 sync --delete s3://{0}/old s3://{0}/new"])
def test_mirror_keeps_the_metadata(gateway, s3, bucket, tmp_path, command):
    s3.put_object(Bucket=bucket, Key="old/a b+c", Body=b"photo", ContentType="image/avif",
                  Metadata={"owner": "ada"})
    gateway.run_program(*command.format(bucket).split(), home=tmp_path)
    result = s3.get_object(Bucket=bucket, Key="new/a b+c")
    assert (result["ContentType"], result["Metadata"]["owner"]) == ("image/avif", "ada")
    assert result["Body"].read() == b"photo"


def test_mc_ilm(mc, s3, gateway, bucket):
    def list_rules():
        return s3.get_bucket_lifecycle_configuration(Bucket=bucket)["Rules"]

    target = f"picket/{bucket}"
    mc("ilm", "rule", "add", "--prefix=incoming/", "--expire-days=7", target)
    rule, = list_rules()
    assert (rule["Filter"], rule["Expiration"]) == ({"Prefix": "incoming/"}, {"Days": 7})
    assert rule["ID"] in mc("ilm", "rule", "ls", target)
    mc("ilm", "rule", "edit", "--id", rule["ID"], "--expire-days=9", target)
    mc("ilm", "rule", "add", "--transition-days=1", "--transition-tier=COLD", target,
       expected_code=1)
    assert list_rules() == [{**rule, "Expiration": {"Days": 9}}]
    mc("ilm", "rule", "add", "--tags=a=b", "--expire-days=1", target)
    assert list_rules()[1]["Filter"] == {"Tag": {"Key": "a", "Value": "b"}}
    mc("ilm", "rule", "add", "--size-gt=1MiB", "--expire-days=1", target)
    assert list_rules()[2]["Filter"] == {"ObjectSizeGreaterThan": 1 << 20}
    assert len(json.loads(mc("ilm", "rule", "export", target))["Rules"]) == 3
    mc("ilm", "rule", "rm", "--all", "--force", target)
    assert gateway.send_request("GET", f"/{bucket}?lifecycle").status == 404


def test_mc_policy_with_anonymous_listings_is_refused(mc, gateway, bucket):
    output = mc("--json", "anonymous", "set", "download", f"picket/{bucket}", expected_code=1)
    assert "MalformedPolicy" in output and "s3:GetObject" in output
    assert gateway.send_request("GET", f"/{bucket}?policy").status == 404


@contextlib.contextmanager
def serve_source_object(body, storage_class):
    """Yields the endpoint of a stand-in for AWS, where every key is this object."""
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_HEAD(self):
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.send_header("ETag", f'"{hashlib.md5(body).hexdigest()}"')
            self.send_header("Last-Modified", self.date_time_string())
            self.send_header("x-amz-storage-class", storage_class)
            self.end_headers()

        def do_GET(self):
            self.do_HEAD()
            self.wfile.write(body)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def test_rclone_copies_objects_of_another_storage_class(gateway, s3, bucket, tmp_path):
    for storage_class, expected_code in (("REDUCED_REDUNDANCY", 0), ("DEEP_ARCHIVE", 1)):
        with serve_source_object(b"photo", storage_class) as endpoint:
            gateway.run_program("rclone", "copy", "-M", f"picket,endpoint='{endpoint}':old/a.jpg",
                                f"picket:{bucket}/{storage_class}", "--retries=1",
                                "--low-level-retries=1", home=tmp_path, expected_code=expected_code)
    entry, = s3.list_objects_v2(Bucket=bucket)["Contents"]
    assert (entry["Key"], entry["StorageClass"]) == ("REDUCED_REDUNDANCY/a.jpg", "STANDARD")
    assert s3.get_object(Bucket=bucket, Key=entry["Key"])["Body"].read() == b"photo"


def test_s5cmd_rm_reports_a_key_with_a_control_character(gateway, s3, bucket, tmp_path):
    s3.put_object(Bucket=bucket, Key="old/a\x01")
    output = gateway.run_program("s5cmd", "--retry-count=0", "rm", f"s3://{bucket}/old/*",
                                 home=tmp_path, expected_code=1)
    assert output == ""


def test_mc_mirrors_keys_with_control_characters(mc, s3, bucket):
    names = ["a", "b\x01", "c \uffff", "d"]
    for name in names:
        s3.put_object(Bucket=bucket, Key=f"old/{name}")
    mc("mirror", f"picket/{bucket}/old", f"picket/{bucket}/new")
    page = s3.list_objects_v2(Bucket=bucket, Prefix="new/")
    assert [entry["Key"] for entry in page["Contents"]] == [f"new/{name}" for name in names]


def test_python_clients_read_an_object_with_many_metadata_entries(gateway, s3, bucket, tmp_path):
    body, metadata = make_bytes(9 * MIB), {f"k{index}": "v" for index in range(248)}
    s3.put_object(Bucket=bucket, Key="key", Body=body, Metadata=metadata, CacheControl="no-cache",
                  ContentLanguage="en")
    result = s3.get_object(Bucket=bucket, Key="key", ResponseContentDisposition="attachment")
    assert result["Body"].read() == body
    assert len(result["Metadata"]) + result["MissingMeta"] == len(metadata)
    aws = functools.partial(gateway.run_program, "aws", "s3", home=tmp_path)
    aws("cp", f"s3://{bucket}/key", "file")
    assert (tmp_path / "file").read_bytes() == body
    aws("mv", f"s3://{bucket}/key", f"s3://{bucket}/moved", expected_code=1)
    s3.copy_object(Bucket=bucket, Key="copy", CopySource=f"{bucket}/key")
    with gateway.connect() as connection, connection.makefile("rb") as response:
        connection.sendall(gateway.sign_header("HEAD", f"/{bucket}/copy", {"connection": "close"}))
        assert response.read().count(b"x-amz-meta-") == len(metadata)
