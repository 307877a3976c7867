"""Callers of a shared mount that have other ids than the mount process."""

import errno
import os

import pytest

from harness.mount_scripts import run_script

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can change its ids")

MIB = 1 << 20
# prlimit() then fails for a caller with another gid.
WITHOUT_RESOURCE_CAPABILITY = ("setpriv", "--bounding-set=-sys_resource")


def test_write_changes_no_byte_past_the_size_limit(cluster, start_mount):
    source = """
        os.setgid(77)
        resource.setrlimit(resource.RLIMIT_FSIZE, (3 << 20, 3 << 20))
        assert os.pwrite(os.open(sys.argv[1], os.O_WRONLY), b"n" * (7 << 20), 0) == 3 << 20
        log = os.open(sys.argv[2], os.O_WRONLY | os.O_CREAT)
        assert os.pwritev(log, [b"record"], 0, os.RWF_APPEND) == 6
        resource.setrlimit(resource.RLIMIT_FSIZE, (1000, 1000))
        assert os.pwritev(log, [b"x" * 2000], 0, os.RWF_APPEND) == 994
    """
    mount = start_mount(cluster.config_path, prefix=WITHOUT_RESOURCE_CAPABILITY).path
    (mount / "file").write_bytes(b"o" * 8 * MIB)
    run_script([], source, mount / "file", mount / "log")
    contents = (mount / "file").read_bytes()
    assert (contents.count(b"n"), contents.count(b"o")) == (3 * MIB, 5 * MIB)
    assert (mount / "log").read_bytes() == b"record" + b"x" * 994


WATCH_SOURCE = """
    os.chdir(sys.argv[1])
    os.setgroups([])
    os.setgid(1000)
    os.setuid(1000)
    path = sys.argv[2]
    if path == "descriptor":
        path = f"/proc/self/fd/{os.open('private', os.O_PATH)}"
        libc.prctl(4, 1)  # PR_SET_DUMPABLE gives the process access to that link again.
    result = libc.inotify_add_watch(libc.inotify_init(), path.encode(), 0x100)  # IN_CREATE
    assert (ctypes.get_errno() if result < 0 else 0) == int(sys.argv[3])
"""


def test_only_a_readable_directory_can_be_watched(cluster, start_mount):
    mount = start_mount(cluster.config_path).path
    for name, mode in {"private": 0o700, "readable": 0o704, "home": 0o701, "home/a": 0o755}.items():
        (mount / name).mkdir()
        (mount / name).chmod(mode)
    for name, expected_error in {"private": errno.EACCES, "readable": 0, "home/a": 0}.items():
        run_script([], WATCH_SOURCE, mount, name, expected_error)


@pytest.mark.xfail(reason="N573: the kernel sends no request for this watch", strict=True)
def test_private_directory_cannot_be_watched_through_a_descriptor(cluster, start_mount):
    mount = start_mount(cluster.config_path).path
    (mount / "private").mkdir(0o700)
    run_script([], WATCH_SOURCE, mount, "descriptor", errno.EACCES)
