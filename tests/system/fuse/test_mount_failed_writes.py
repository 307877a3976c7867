"""A program that the mount cannot examine may only repeat a failed write."""

import contextlib
import errno
import os

import pytest

from harness.mount import WITHOUT_TRACING
from harness.mount_scripts import start_script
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


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can drop a capability of a mount")
def test_hard_links_fail_no_disjoint_write(cluster, start_mount):
    source = """
        descriptor, rank = os.open(sys.argv[1], os.O_RDWR), int(sys.argv[2])
        wait_for_test()
        for index in range(3000):
            offset = ctypes.c_long((index * 4 + rank) * 100)
            if libc.pwrite(descriptor, bytes(100), 100, offset) != 100:
                os._exit(ctypes.get_errno())
    """
    mounts = [start_mount(cluster.config_path, prefix=WITHOUT_TRACING).path for _ in range(2)]
    (mounts[0] / "file").touch()
    with contextlib.ExitStack() as stack:
        writers = [
            stack.enter_context(start_script([], source, mounts[rank % 2] / "file", rank))
            for rank in range(4)
        ]
        for writer in writers:
            writer.resume()
        while any(writer.poll() is None for writer in writers):
            for mount in mounts:
                os.link(mount / "file", mount / "link")
                (mount / "link").unlink()
                (mount / "file").stat()
        assert [writer.returncode for writer in writers] == [0] * 4
