"""A program that the mount cannot examine may only repeat a failed write."""

import contextlib
import errno
import os

import pytest

from harness.mount import WITHOUT_TRACING
from harness.process import wait_until


def try_write(descriptor, data, offset):
    with contextlib.suppress(TimeoutError):
        return os.pwrite(descriptor, data, offset)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can drop a capability of a mount")
def test_other_changes_fail_until_the_write_is_repeated(start_cluster, start_mount):
    cluster = start_cluster(servers=1, replicas=1)
    remote = cluster.connect().open("/file")
    remote.pwrite(b"neighbour", 0)
    path = start_mount(cluster.config_path, "--timeout=5s", prefix=WITHOUT_TRACING).path / "file"
    descriptor = os.open(path, os.O_WRONLY)
    cluster.kill("server-0")
    assert try_write(descriptor, b"record", 9) is None
    cluster.start("server-0")
    for call, *arguments in [(os.pwrite, b"x", 0), (os.pwrite, b"records", 9), (os.ftruncate, 9)]:
        with pytest.raises(OSError, match=os.strerror(errno.EIO)):
            call(descriptor, *arguments)
    wait_until(lambda: try_write(descriptor, b"rec", 9), "the first part is written")
    wait_until(lambda: try_write(descriptor, b"ord", 12), "the second part is written")
    wait_until(lambda: try_write(descriptor, b"s", 15), "the next record is written")
    assert remote.pread(100, 0) == b"neighbourrecords"
    with pytest.raises(TimeoutError):
        os.close(descriptor)
