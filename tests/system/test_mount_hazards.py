"""Calls that the kernel would answer from its own state: they are right, or they fail."""

import errno
import fcntl
import itertools
import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.mount import KERNEL_VERSION, build_application
from harness.process import wait_until

RECORD = bytes(range(1, 227)) * 208  # 47,008 bytes.
MIB = 1 << 20


def expect_errno(error_number):
    return pytest.raises(OSError, match=rf"\[Errno {error_number}\]")


@pytest.fixture
def short_timeout_mount(cluster, start_mount):
    return start_mount(cluster.config_path, "--timeout=3s")


def test_read_fstat_and_seek_see_remote_extension(descriptors):
    local, remote = descriptors
    os.pwrite(remote, RECORD, 4001)
    assert os.pread(local, MIB, 0) == bytes(4001) + RECORD
    os.pwrite(remote, b"x", MIB)
    assert os.fstat(local).st_size == MIB + 1
    os.pwrite(remote, b"x", 2 * MIB)
    assert os.lseek(local, 0, os.SEEK_END) == 2 * MIB + 1


def test_append_flag_from_fcntl_appends_after_remote_data(descriptors):
    local, remote = descriptors
    fcntl.fcntl(local, fcntl.F_SETFL, os.O_APPEND)
    os.write(remote, RECORD)
    os.write(local, b"appended")
    assert os.pread(remote, MIB, 0) == RECORD + b"appended"


def test_preloaded_rwf_append_appends_after_remote_data(cluster, descriptors):
    local, remote = descriptors
    os.write(remote, RECORD)
    script = f"import os; os.pwritev({local}, [b'x', b'y'], -1, os.RWF_APPEND)"
    cluster.run("run", "--", sys.executable, "-c", script, pass_fds=[local])
    assert os.pread(remote, MIB, 0) == RECORD + b"xy"
    assert os.lseek(local, 0, os.SEEK_CUR) == len(RECORD) + 2


def test_copy_file_range_continues_past_cached_size(mounts, descriptors):
    local, remote = descriptors
    os.pwrite(local, b"old", 0)
    os.write(remote, RECORD)
    with (mounts[0] / "copy").open("wb") as copy:
        while os.copy_file_range(local, copy.fileno(), MIB):
            pass
    assert (mounts[1] / "copy").read_bytes() == RECORD


def test_ftruncate_to_cached_size_is_applied(descriptors):
    local, remote = descriptors
    os.write(remote, RECORD)
    os.ftruncate(local, 0)
    assert os.fstat(remote).st_size == 0


def test_fallocate_keeps_concurrent_writes(descriptors):
    local, remote = descriptors
    for index in range(50):
        offset = index * len(RECORD)
        writer = threading.Thread(target=os.pwrite, args=(remote, RECORD, offset))
        writer.start()
        os.posix_fallocate(local, 0, offset + 1000)
        writer.join()
    os.posix_fallocate(local, 50 * len(RECORD), 10)
    assert os.pread(remote, 4 * MIB, 0) == RECORD * 50 + bytes(10)


def test_fsync_and_close_repeat_write_error(cluster, short_timeout_mount):
    descriptor = os.open(short_timeout_mount.path / "file", os.O_WRONLY | os.O_CREAT)
    cluster.kill(*cluster.get_node_names("server"))
    with expect_errno(errno.ETIMEDOUT):
        os.write(descriptor, RECORD)
    with expect_errno(errno.ETIMEDOUT):
        os.fsync(descriptor)
    with expect_errno(errno.ETIMEDOUT):
        os.close(descriptor)


def test_rwf_append_does_not_overwrite(descriptors):
    local, remote = descriptors
    os.write(remote, RECORD)
    os.pwritev(local, [b"appended"], 0, os.RWF_APPEND)
    assert os.pread(remote, MIB, 0) == RECORD + b"appended"


def test_asynchronous_rwf_append_does_not_overwrite(mounts, descriptors):
    command = [build_application("asynchronous_io"), "append", mounts[0] / "file"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"open\n"
        os.write(descriptors[1], RECORD)
        assert int(process.communicate(b"\n")[0]) == 4096
    assert os.pread(descriptors[1], MIB, 0)[:-4096] == RECORD


def test_asynchronous_read_returns_preloaded_write(cluster, mounts):
    (mounts[0] / "file").touch()
    command = [build_application("asynchronous_io"), "read-own-write", mounts[0] / "file"]
    assert cluster.run("run", "--", *command, input="\n").stdout == "open\n4096\n"


@pytest.mark.parametrize("sizes", [range(1, 13), range(12, 0, -1)], ids=["growing", "shrinking"])
def test_seek_end_during_stat_is_current(cluster, mounts, descriptors, sizes):
    local, remote = descriptors

    def resize_and_seek(size):
        if sizes.step > 0:
            os.write(remote, b"x")
        else:
            os.ftruncate(remote, size)
        return os.lseek(local, 0, os.SEEK_END)

    with ThreadPoolExecutor(2) as executor:
        for size, server in zip(sizes, cluster.get_node_names("server") * 3, strict=True):
            # A paused server without a copy of the stripe delays stat until after the write.
            cluster.pause(server)
            stat_call = executor.submit((mounts[0] / "file").stat)
            time.sleep(0.03)
            seek_call = executor.submit(resize_and_seek, size)
            time.sleep(0.03)
            cluster.resume(server)
            stat_call.result()
            assert seek_call.result() == size


BAD_BUFFER_MODES = ["bad-buffer", "after-fallocate", "after-copy", "after-getxattr"]


@pytest.mark.parametrize(
    ("mode", "error_number"),
    [("write", errno.ETIMEDOUT), *((mode, errno.EFAULT) for mode in BAD_BUFFER_MODES)],
)
def test_failed_asynchronous_write_does_not_truncate(
    cluster, short_timeout_mount, mode, error_number
):
    file = cluster.connect().open("/file")
    command = [build_application("asynchronous_io"), mode, short_timeout_mount.path / "file"]
    paused_servers = cluster.get_node_names("server") if mode == "write" else []
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"open\n"
        file.pwrite(RECORD, 4 * MIB)
        cluster.pause(*paused_servers)
        assert int(process.communicate(b"\n")[0]) == -error_number
    cluster.resume(*paused_servers)
    assert "refused the kernel's truncate" in short_timeout_mount.read_log()
    assert file.pread(MIB, 4 * MIB) == RECORD


def test_extending_writes_run_in_parallel_and_leave_the_size_exact(cluster, mounts, descriptors):
    local, remote = descriptors

    def extend_in_thread(index):
        thread = threading.Thread(target=os.pwrite, args=(local, RECORD, index * len(RECORD)))
        thread.start()
        return thread

    for index in range(2):
        extend_in_thread(index).join()
    cluster.pause("manager-0", *cluster.get_node_names("server"))
    threads = [extend_in_thread(index) for index in range(2, 6)]

    def is_waiting_for_reply(thread):
        # A thread that waits for the inode lock is in state D.
        directory = Path(f"/proc/{thread.native_id}")
        is_writing = hex(len(RECORD)) in (directory / "syscall").read_text()
        return is_writing and "(sleeping)" in (directory / "status").read_text()

    # An older kernel may have a backport, as Debian's 6.1.197 does.
    expected_counts = {len(threads)} if KERNEL_VERSION >= (6, 2) else {1, len(threads)}
    try:
        wait_until(
            lambda: sum(map(is_waiting_for_reply, threads)) in expected_counts,
            f"the count of writes at the mount is in {expected_counts}",
        )
    finally:
        cluster.resume(*cluster.get_node_names("server"), "manager-0")
    for thread in threads:
        thread.join()
    assert os.lseek(local, 0, os.SEEK_END) == os.fstat(local).st_size == 6 * len(RECORD)
    assert os.pread(remote, MIB, 0) == RECORD * 6


def test_size_is_exact_under_concurrent_extension_stat_and_seek(mounts):
    path = mounts[0] / "file"
    path.touch()
    indexes = itertools.count()

    def extend_and_check(mount):
        with (
            (mount / "file").open("r+b", buffering=0) as writer,
            path.open("rb", buffering=0) as reader,
        ):
            for _ in range(150):
                offset = next(indexes)
                os.pwrite(writer.fileno(), b"x", offset)
                assert offset < reader.seek(0, os.SEEK_END) <= next(indexes)
                assert offset < path.stat().st_size <= next(indexes)

    with ThreadPoolExecutor(12) as executor:
        list(executor.map(extend_and_check, [mounts[0], mounts[0], mounts[1]] * 4))
