"""Reads of every kind of client update the access time, as with `relatime`."""

import os
import subprocess
import time

import pytest

from harness.build import LDFS_PROGRAM
from harness.process import wait_until

OLD_TIME = 1_000_000_000


@pytest.fixture
def path(mounts):
    (mounts[1] / "file").write_bytes(b"state")
    os.utime(mounts[1] / "file", (OLD_TIME, OLD_TIME))
    return mounts[1] / "file"


def test_each_kind_of_read_updates_the_access_time(cluster, mounts, path, tmp_path):
    def read_with_c_api():
        with cluster.connect() as client, client.open("/file", os.O_RDONLY) as file:
            file.pread(10, 0)

    for read_file in (
        (mounts[0] / "file").read_bytes,
        lambda: subprocess.check_output([LDFS_PROGRAM, "run", "--", "cat", mounts[0] / "file"]),
        lambda: cluster.run("get", "/file", "-"),
        lambda: cluster.run("get", "-r", "/file", tmp_path),
        read_with_c_api,
    ):
        os.utime(path, (OLD_TIME, OLD_TIME))
        before = path.stat()
        read_file()
        wait_until(lambda: abs(path.stat().st_atime - time.time()) < 600, "a new access time")
        after = path.stat()
        assert (after.st_mtime_ns, after.st_ctime_ns) == (before.st_mtime_ns, before.st_ctime_ns)
        read_file()
        assert path.stat().st_atime_ns == after.st_atime_ns


def test_other_calls_keep_the_access_time(cluster, path):
    path.open("rb").close()
    with path.open("r+b") as file:
        file.write(b"S")
    descriptor = os.open(path, os.O_RDONLY | os.O_NOATIME)
    assert os.read(descriptor, 10) == b"State"
    os.close(descriptor)
    with cluster.connect() as client, client.open("/file", os.O_RDONLY | os.O_NOATIME) as file:
        assert file.pread(10, 0) == b"State"
    assert path.stat().st_atime == OLD_TIME
    subprocess.check_output(["tar", "--atime-preserve", "-C", path.parent, "-c", path.name])
    assert path.stat().st_atime == OLD_TIME


def test_read_needs_no_manager_and_is_recorded_later(cluster, path):
    with path.open("rb") as file:
        cluster.pause("manager-0")
        assert os.pread(file.fileno(), 10, 0) == b"state"
        cluster.resume("manager-0")
    wait_until(lambda: path.stat().st_atime > OLD_TIME, "a new access time")
