"""Fixtures for the tests that run real processes."""

import ctypes
import os
import shutil
import subprocess

import pytest

pytest.register_assert_rewrite("harness")

from file_systems import MEBIBYTE  # noqa: E402
from harness import PICKET, REPOSITORY, Cluster  # noqa: E402

CLONE_NEWNET = 0x40000000
LIBC = ctypes.CDLL(None, use_errno=True)
ROOT_FIXTURES = {"mount_file_system", "network_namespace"}


def pytest_addoption(parser):
    parser.addoption("--private-network", action="store_true",
                     help="give each test process its own network namespace; needs root")


def pytest_configure(config):
    # Clusters draw their addresses at random, and a partition drops packets by address.
    if config.getoption("private_network"):
        enter_network_namespace(mtu=65536)


def enter_network_namespace(mtu):
    """Gives this thread, and what it starts, a loopback interface of their own."""
    assert LIBC.unshare(CLONE_NEWNET) == 0, os.strerror(ctypes.get_errno())
    subprocess.run(f"ip link set lo mtu {mtu} up".split(), check=True)


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    for item in items:
        if ROOT_FIXTURES.intersection(item.fixturenames):
            item.add_marker("root")


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    if report.skipped and not hasattr(report, "wasxfail"):
        report.outcome = "failed"
        report.longrepr = f"a test that cannot run counts as failed: {report.longrepr}"
    item.has_failed = getattr(item, "has_failed", False) or report.failed


@pytest.fixture
def network_namespace():
    with open("/proc/thread-self/ns/net", "rb") as original:
        enter_network_namespace(mtu=9000)
        yield
        assert LIBC.setns(original.fileno(), CLONE_NEWNET) == 0


@pytest.fixture
def mount_file_system(tmp_path_factory):
    """List it before `start_cluster`, so that the servers stop first."""
    directories = []

    def mount(kind, size_mebibytes, mkfs_options=()):
        parent = tmp_path_factory.mktemp(kind)
        image, directory = parent / "image", parent / "mounted"
        directory.mkdir()
        with image.open("wb") as file:
            file.truncate(size_mebibytes * MEBIBYTE)
        options = ["-m", "0", *mkfs_options] if kind == "ext4" else mkfs_options
        subprocess.run([f"/usr/sbin/mkfs.{kind}", "-q", *options, image], check=True)
        result = subprocess.run(["mount", "-o", "loop", image, directory], capture_output=True)
        image.unlink()
        if result.returncode != 0:
            pytest.skip(f"needs root, loop devices and the kernel's {kind}: {result.stderr}")
        directories.append(directory)
        return directory

    yield mount
    for directory in directories:
        subprocess.run(["umount", "--lazy", directory], check=True)


def build_release(*arguments):
    result = subprocess.run([REPOSITORY / "tests/build-previous-release", *arguments],
                            capture_output=True, text=True)
    assert result.returncode == 0, result.stderr[-5000:]
    return result.stdout.strip()


@pytest.fixture(scope="session")
def previous_binary():
    """The program of release 0.5.0, which has feature version 5."""
    return build_release()


@pytest.fixture(scope="session")
def oldest_binary():
    """The program of release 0.4.0, the oldest that runs beside this build."""
    return build_release(str(os.cpu_count()), "b3d1e3b")


@pytest.fixture
def start_cluster(request, tmp_path):
    """Starts clusters with the options of `picket local up`. A failed test keeps their files."""
    clusters = []

    def start(binary=PICKET, **options):
        clusters.append(Cluster(tmp_path / f"cluster-{len(clusters)}", binary))
        clusters[-1].start(**options)
        return clusters[-1]

    yield start
    has_failed = request.node.has_failed
    for cluster in clusters:
        if has_failed:
            cluster.print_diagnostics()
        cluster.close()
    for cluster in clusters:
        cluster.check_logs()
    if not has_failed:
        shutil.rmtree(tmp_path)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster()


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """One cluster for the tests of a module that inject no fault."""
    cluster = Cluster(tmp_path_factory.mktemp("cluster"))
    try:
        cluster.start()
        yield cluster
    finally:
        cluster.close()
    cluster.check_logs()
    shutil.rmtree(cluster.directory)
