"""Calls that are running when their mount is aborted, terminated or killed."""

import contextlib
import ctypes
import os
import signal
import subprocess

import pytest

from harness.mount_scripts import start_script
from harness.mpi import LDFS_RUN
from harness.process import DEFAULT_TIMEOUT, is_stopped, wait_until

MIB = 1 << 20
MNT_FORCE = 1

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="umount -f and fanotify need root")


def abort_connection(mount):
    ctypes.CDLL(None).umount2(bytes(mount.path), MNT_FORCE)


@pytest.mark.parametrize("prefix", [[], LDFS_RUN], ids=["mount", "preload"])
def test_write_of_an_aborted_mount_replaces_no_later_write(cluster, start_mount, prefix):
    source = """
        def write_until_error(offset):
            os.pwrite(descriptor, b"o" * 47_000, offset)
            barrier.wait()
            while not get_error_number(os.pwrite, descriptor, b"o" * 47_000, offset):
                pass

        descriptor = os.open(sys.argv[1], os.O_WRONLY)
        barrier = threading.Barrier(17)
        for index in range(16):
            threading.Thread(target=write_until_error, args=[index << 20]).start()
        barrier.wait()
        print()
    """
    record, offsets = b"n" * 47_000, range(0, 16 * MIB, MIB)
    file = cluster.connect().open("/file")
    for _ in range(10):
        mount = start_mount(cluster.config_path)
        with start_script(prefix, source, mount.path / "file") as script:
            mount.process.send_signal(signal.SIGSTOP)
            try:
                wait_until(lambda pid=mount.process.pid: is_stopped(pid), "the mount is paused")
                abort_connection(mount)
                script.wait(DEFAULT_TIMEOUT)
                for offset in offsets:
                    file.pwrite(record, offset)
            finally:
                mount.process.send_signal(signal.SIGCONT)
        assert mount.process.wait(DEFAULT_TIMEOUT) == 0
        ctypes.CDLL(None).umount2(bytes(mount.path), 0)
        assert [offset for offset in offsets if file.pread(len(record), offset) != record] == []


def test_unmount_during_a_read_of_the_device_is_no_failure(cluster, start_mount, make_mock_prefix):
    prefix = make_mock_prefix("""
        #include <errno.h>
        #include <sys/syscall.h>
        long syscall(long, ...);
        long read(int descriptor, void* buffer, unsigned long size) {
          const long result = syscall(SYS_read, descriptor, buffer, size);
          if (result < 0 && errno == ENODEV) errno = ECONNABORTED;
          return result;
        }
    """)
    mount = start_mount(cluster.config_path, prefix=prefix)
    assert list(mount.path.iterdir()) == []
    subprocess.run(["fusermount3", "-uz", mount.path], check=True)
    assert mount.process.wait(DEFAULT_TIMEOUT) == 0, mount.read_log()


def test_killed_mount_fails_reads_of_a_mapped_file(cluster, start_mount):
    source = """
        def read_until_error():
            while not get_error_number(os.pread, descriptor, 1, 0):
                reads.release()

        descriptor = os.open(sys.argv[1], os.O_RDONLY)
        mapping = mmap.mmap(descriptor, 0, access=mmap.ACCESS_COPY)
        mapping.read_byte()
        reads = threading.Semaphore(0)
        for _ in range(4):
            threading.Thread(target=read_until_error).start()
        for _ in range(50):
            reads.acquire()
        print()
    """
    cluster.connect().open("/file").pwrite(b"data", 0)
    for _ in range(20):
        mount = start_mount(cluster.config_path)
        with start_script([], source, mount.path / "file") as script:
            mount.process.kill()
            try:
                script.wait(DEFAULT_TIMEOUT)
                mount.process.wait(DEFAULT_TIMEOUT)
            finally:
                abort_connection(mount)


@pytest.mark.sanitizer
@pytest.mark.parametrize("signal_name", ["SIGTERM", "SIGKILL"])
def test_signal_ends_a_mount_during_a_page_fault_and_a_close(cluster, start_mount, signal_name):
    source = """
        descriptor = os.open(sys.argv[1], os.O_RDONLY)
        mapping = mmap.mmap(descriptor, 0, access=mmap.ACCESS_COPY)
        mapping.read_byte()
        copy = os.memfd_create("copy")
        wait_for_test()
        threading.Thread(target=get_error_number, args=[os.write, copy, mapping]).start()
        wait_for_test()
        get_error_number(os.close, descriptor)
    """
    mount = start_mount(cluster.config_path, "--timeout=600s")
    (mount.path / "file").write_bytes(b"x" * 16 * MIB)
    with start_script([], source, mount.path / "file") as script, contextlib.ExitStack() as stack:
        stack.callback(abort_connection, mount)
        cluster.pause(*cluster.get_node_names("server"))
        script.resume_until_blocked()
        script.resume_until_blocked(thread_count=2)
        mount.process.send_signal(signal.Signals[signal_name])
        assert script.wait(DEFAULT_TIMEOUT) == 0
        assert mount.process.wait(DEFAULT_TIMEOUT) == {"SIGTERM": 0, "SIGKILL": -9}[signal_name]


def test_unmount_in_a_manager_outage_keeps_the_modification_time(cluster, start_mount):
    mount, other_mount = (start_mount(cluster.config_path) for _ in range(2))
    path = mount.path / "file"
    path.touch()
    os.utime(path, (1, 1))
    with path.open("r+b", buffering=0) as file:
        cluster.kill("manager-0")
        file.write(b"data")
    subprocess.run(["fusermount3", "-u", mount.path], check=True)
    assert mount.process.wait(DEFAULT_TIMEOUT) == 0
    cluster.start("manager-0")
    other_path = other_mount.path / "file"
    wait_until(lambda: other_path.stat().st_mtime > 1, "the servers have reported the write")


def test_write_of_a_killed_mount_updates_the_modification_time(cluster, start_mount):
    mount, other_mount = (start_mount(cluster.config_path) for _ in range(2))
    path, other_path = mount.path / "file", other_mount.path / "file"
    path.write_bytes(b"old")
    with path.open("r+b", buffering=0) as file:
        os.utime(other_path, (1, 1))
        file.write(b"new")
        mount.kill()
        with pytest.raises(OSError, match=r"not connected|connection abort"):
            file.close()
    wait_until(lambda: other_path.stat().st_mtime > 1, "the servers have reported the write")
