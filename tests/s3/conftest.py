"""Fixtures for the tests of the S3 gateway."""

import itertools
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

pytest.register_assert_rewrite("backup_harness", "replication_harness", "s3_harness", "stored_data",
                               "webhook_harness")

from harness import Cluster  # noqa: E402
from s3_harness import CLIENT_DIRECTORY, Gateway  # noqa: E402
from webhook_harness import Receiver  # noqa: E402

BUCKET_NUMBERS = itertools.count()


@pytest.fixture(scope="session")
def clients():
    """Installs the current S3 clients, and makes boto3 importable."""
    result = subprocess.run([Path(__file__).with_name("install-clients"), CLIENT_DIRECTORY],
                            capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    with pytest.MonkeyPatch.context() as patch:
        for name in os.environ.copy():
            if name.startswith("AWS_") or name.lower().endswith("_proxy"):
                patch.delenv(name)
        patch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        patch.setenv("AWS_CONFIG_FILE", os.devnull)
        patch.setenv("AWS_SHARED_CREDENTIALS_FILE", os.devnull)
        modules = CLIENT_DIRECTORY / "modules/lib/python3.11/site-packages"
        patch.setattr(sys, "path", [str(modules), *sys.path])
        yield


@pytest.fixture(scope="session")
def s3_cluster(tmp_path_factory):
    """One cluster with two gateways, for the tests that inject no fault."""
    cluster = Cluster(tmp_path_factory.mktemp("s3-cluster"))
    try:
        cluster.start(gateways=2, settings={"gateway_threads": 2})
        yield cluster
    finally:
        cluster.close()
    cluster.check_logs()
    shutil.rmtree(cluster.directory)


@pytest.fixture
def gateway(s3_cluster):
    return Gateway.from_cluster(s3_cluster)


@pytest.fixture
def other_gateway(s3_cluster):
    return Gateway.from_cluster(s3_cluster, 1)


@pytest.fixture
def s3(clients, gateway):
    """A boto3 client with default settings."""
    return gateway.create_boto_client()


@pytest.fixture
def other_s3(clients, other_gateway):
    return other_gateway.create_boto_client()


@pytest.fixture
def bucket(gateway):
    name = f"bucket-{next(BUCKET_NUMBERS)}"
    assert gateway.send_request("PUT", f"/{name}").status == 200
    return name


@pytest.fixture
def start_receiver():
    """Starts webhooks with the arguments of `Receiver`."""
    receivers = []

    def start(*arguments, **options):
        receivers.append(Receiver(*arguments, **options))
        return receivers[-1]

    yield start
    for receiver in receivers:
        receiver.stop()


@pytest.fixture
def receiver(start_receiver):
    return start_receiver()
