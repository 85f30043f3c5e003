"""The AWS CLI, the JavaScript SDK, rclone, mc and s5cmd with their default settings, and HTTPS."""

import functools
import json
import os
import shutil
import signal
import ssl
import subprocess
from pathlib import Path

import pytest

from harness import IMAGE, wait_until
from s3_harness import MIB, Gateway, create_certificate, make_bytes, start_small_cluster

pytestmark = pytest.mark.usefixtures("clients")

SCRIPT = Path(__file__).with_name("javascript_sdk.cjs")


@pytest.fixture
def source(tmp_path):
    """A directory of photos and a video."""
    directory = tmp_path / "source"
    (directory / "album 1").mkdir(parents=True)
    shutil.copy(IMAGE, directory / "album 1/fence+é%.jpg")
    (directory / "empty").touch()
    (directory / "video.mp4").write_bytes(make_bytes(21 * MIB))
    yield directory
    shutil.rmtree(tmp_path)


def read_tree(directory):
    return {path.relative_to(directory): path.read_bytes()
            for path in directory.rglob("*") if path.is_file()}


def check_aws_cli(gateway, source):
    aws = functools.partial(gateway.run_program, "aws", home=source.parent)
    aws("s3", "mb", "s3://aws-cli")
    aws("s3", "sync", source, "s3://aws-cli/first")
    assert aws("s3", "sync", source, "s3://aws-cli/first") == ""
    aws("s3", "mv", "--recursive", "s3://aws-cli/first", "s3://aws-cli/second")
    assert aws("s3", "ls", "s3://aws-cli").split() == ["PRE", "second/"]
    aws("s3", "sync", "s3://aws-cli/second", "output")
    assert read_tree(source.parent / "output") == read_tree(source)
    aws("s3", "cp", source / "video.mp4", "s3://aws-cli/video")
    result = json.loads(aws("s3api", "get-object", "--bucket", "aws-cli", "--key", "video", "file"))
    assert (result["ChecksumType"], result["ContentType"]) == ("FULL_OBJECT", "video/mp4")
    assert "ChecksumCRC64NVME" in result
    aws("s3", "rb", "--force", "s3://aws-cli")
    assert "aws-cli" not in aws("s3", "ls")


def check_javascript_sdk(gateway, source):
    output = gateway.run_program("node", SCRIPT, "javascript", source / "video.mp4",
                                 home=source.parent)
    assert output == "passed\n"


def test_aws_cli(gateway, source):
    check_aws_cli(gateway, source)


def test_javascript_sdk(gateway, source):
    check_javascript_sdk(gateway, source)


def test_rclone(gateway, source):
    rclone = functools.partial(gateway.run_program, "rclone", "--retries=1", home=source.parent)
    rclone("sync", source, "picket:rclone/first")
    rclone("check", source, "picket:rclone/first")
    rclone("touch", "picket:rclone/first/video.mp4")
    rclone("move", "picket:rclone/first", "picket:rclone/second")
    rclone("copy", "picket:rclone/second", "output")
    assert read_tree(source.parent / "output") == read_tree(source)
    rclone("copy", "--s3-upload-cutoff=5M", source, "picket:rclone/parts")
    rclone("check", "--download", source, "picket:rclone/parts")
    rclone("purge", "picket:rclone")
    assert "rclone" not in rclone("lsd", "picket:")


def test_mc(gateway, source):
    mc = functools.partial(gateway.run_program, "mc", home=source.parent)
    mc("mb", "picket/minio-client")
    mc("mirror", source, "picket/minio-client")
    mc("cp", "--checksum", "CRC32C", source / "video.mp4", "picket/minio-client/video.mp4")
    mc("mirror", "picket/minio-client", "output")
    assert read_tree(source.parent / "output") == read_tree(source)
    mc("rb", "--force", "picket/minio-client")
    assert gateway.send_request("HEAD", "/minio-client").status == 404


def test_s5cmd(gateway, bucket, source):
    s5cmd = functools.partial(gateway.run_program, "s5cmd", home=source.parent)
    s5cmd("cp", f"{source}/", f"s3://{bucket}/")
    s5cmd("cp", f"s3://{bucket}/*", "output/")
    assert read_tree(source.parent / "output") == read_tree(source)
    s5cmd("rm", f"s3://{bucket}/*")
    s5cmd("rb", f"s3://{bucket}")


def test_sighup_reloads_the_https_certificate(start_cluster, tmp_path):
    certificate, key = tmp_path / "certificate.pem", tmp_path / "key.pem"
    create_certificate(certificate, key)
    cluster, gateway = start_small_cluster(start_cluster, gateway_tls_key_file=str(key),
                                           gateway_tls_certificate_file=str(certificate))
    process = cluster.get_process("gateway", 0)

    def fetch_certificate():
        return ssl.get_server_certificate(tuple(gateway.host.split(":")))

    old_certificate = certificate.read_text()
    certificate.write_text("half written")
    os.kill(process["pid"], signal.SIGHUP)
    wait_until(lambda: "cannot load the HTTPS" in Path(process["log"]).read_text(), "it fails")
    assert "keeps the previous HTTPS certificate" in Path(process["log"]).read_text()
    assert fetch_certificate() == old_certificate
    subprocess.run(["openssl", "x509", "-key", key, "-days", "-1", "-out", certificate],
                   input=old_certificate.encode(), check=True)
    os.kill(process["pid"], signal.SIGHUP)
    wait_until(lambda: "certificate has expired" in Path(process["log"]).read_text(),
               "it refuses the expired certificate")
    assert fetch_certificate() == old_certificate
    create_certificate(certificate, key)
    os.kill(process["pid"], signal.SIGHUP)
    wait_until(lambda: fetch_certificate() == certificate.read_text(), "it has the new one")


@pytest.mark.parametrize("certificate_source", ["cluster", "own"])
def test_https(start_cluster, tmp_path, certificate_source):
    """Over HTTPS, the AWS CLI and boto3 send their checksums in trailers."""
    settings = {"gateway_tls": "on", "tls": "on"}
    certificate = tmp_path / "cluster-0/config/ca.pem"
    if certificate_source == "own":
        certificate, key = tmp_path / "certificate.pem", tmp_path / "key.pem"
        create_certificate(certificate, key)
        settings = {"gateway_tls": "on", "gateway_tls_certificate_file": str(certificate),
                    "gateway_tls_key_file": str(key)}
    gateway = Gateway.from_cluster(start_cluster(nodes=3, monitors=1, settings=settings))
    assert b"needs HTTPS" in gateway.send_request("GET", "/").body
    gateway.certificate = str(certificate)
    s3 = gateway.create_boto_client()
    s3.create_bucket(Bucket="boto3")
    for size in (0, 100, 9 * MIB):
        s3.put_object(Bucket="boto3", Key="key", Body=make_bytes(size))
        assert s3.get_object(Bucket="boto3", Key="key")["Body"].read() == make_bytes(size)
    source = tmp_path / "home/source"
    source.mkdir(parents=True)
    (source / "video.mp4").write_bytes(make_bytes(21 * MIB))
    (check_aws_cli if certificate_source == "cluster" else check_javascript_sdk)(gateway, source)
