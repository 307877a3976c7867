"""Calls that the kernel would answer from its own state: they are right, or they fail."""

import contextlib
import errno
import fcntl
import itertools
import os
import re
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.mount import (
    IN_PID_NAMESPACE,
    KERNEL_VERSION,
    WITHOUT_TRACING,
    build_application,
    has_rwf_noappend,
    wait_until_size_is_raised,
)
from harness.mpi import LDFS_RUN
from harness.process import DEFAULT_TIMEOUT, wait_until

RECORD = bytes(range(1, 227)) * 208  # 47,008 bytes.
MIB = 1 << 20


def expect_errno(error_number):
    return pytest.raises(OSError, match=rf"\[Errno {error_number}\]")


@pytest.fixture
def short_timeout_mount(cluster, start_mount):
    return start_mount(cluster.config_path, "--timeout=3s")


@pytest.fixture
def untraceable_mounts(cluster, start_mount):
    if os.geteuid() != 0:
        pytest.skip("only root can start a mount with fewer capabilities")
    return [start_mount(cluster.config_path, prefix=WITHOUT_TRACING).path for _ in range(2)]


@pytest.fixture
def untraceable_descriptors(untraceable_mounts):
    local_path, remote_path = (mount / "file" for mount in untraceable_mounts)
    with local_path.open("w+b") as local, remote_path.open("r+b") as remote:
        yield local.fileno(), remote.fileno()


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


def run_asynchronous_call(mode, path, prepare, prefix=()):
    """Call `prepare` between the program's open and its request, and return the result of that."""
    command = [*prefix, build_application("asynchronous_io"), mode, path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"open\n"
        prepare()
        return int(process.communicate(b"\n")[0])


@pytest.mark.parametrize("mode", ["append", "uring-append"])
@pytest.mark.parametrize("is_extended", [False, True], ids=["opened", "extended"])
def test_asynchronous_rwf_append_does_not_overwrite(mounts, mode, is_extended):
    with (mounts[1] / "file").open("w+b", buffering=0) as remote:

        def write_records():
            if is_extended:
                # Several threads that extend the file must not move the append beyond its end.
                with (mounts[0] / "file").open("r+b") as local, ThreadPoolExecutor(1) as executor:
                    os.pwrite(local.fileno(), b"x", 0)
                    executor.submit(os.pwrite, local.fileno(), b"x", 1).result()
                    wait_until_size_is_raised(local.fileno())
            remote.write(RECORD)

        assert run_asynchronous_call(mode, mounts[0] / "file", write_records) == 4096
        assert os.pread(remote.fileno(), MIB, 0) == RECORD + bytes(4096)


@pytest.mark.sanitizer
def test_rwf_append_of_an_untraceable_caller_does_not_overwrite(untraceable_descriptors):
    local, remote = untraceable_descriptors
    path = Path(f"/proc/self/fd/{local}").readlink()
    expected = b""
    # Each of these calls gets the real size in a reply.
    for call_name in ("open", "fstat", "lseek", "ftruncate", "chown"):
        function, *arguments = {
            "open": [path.read_bytes],
            "fstat": [os.fstat, local],
            "lseek": [os.lseek, local, 0, os.SEEK_END],
            "ftruncate": [os.ftruncate, local, len(expected)],
            "chown": [os.chown, path, -1, -1],
        }[call_name]
        function(*arguments)
        wait_until_size_is_raised(local)
        os.pwrite(remote, RECORD, len(expected))
        os.pwritev(local, [b"appended"], 0, os.RWF_APPEND)
        # At the size that the mount reported last, but no append.
        os.pwrite(local, b"x", len(expected))
        expected += b"x" + RECORD[1:] + b"appended"
        assert os.pread(remote, MIB, 0) == expected


def test_untraceable_appends_of_two_nodes_survive_stat_and_open(untraceable_mounts):
    (untraceable_mounts[0] / "log").touch()

    def append_lines(mount):
        with (mount / "log").open("r+b", buffering=0) as file:
            wait_until_size_is_raised(file.fileno())
            for index in range(200):
                if index % 2:
                    os.fstat(file.fileno())
                else:
                    (mount / "log").open("rb").close()
                os.pwritev(file.fileno(), [b"line\n"], 0, os.RWF_APPEND)

    with ThreadPoolExecutor(2) as executor:
        list(executor.map(append_lines, untraceable_mounts))
    assert (untraceable_mounts[0] / "log").read_bytes() == b"line\n" * 400


def test_file_offset_after_an_append_is_no_sentinel(mounts, descriptors):
    os.write(descriptors[0], RECORD)
    wait_until_size_is_raised(descriptors[0])
    with os.fdopen(os.open(mounts[0] / "file", os.O_WRONLY | os.O_APPEND), "wb", 0) as appender:
        appender.write(b"x")
        assert appender.tell() == len(RECORD) + 1

    # As fdopen() does.
    with (mounts[0] / "other").open("wb", 0) as file:
        fcntl.fcntl(file, fcntl.F_SETFL, os.O_APPEND)
        file.seek(0, os.SEEK_END)
        time.sleep(0.1)  # For a raise, which must not happen.
        file.write(b"x")
        assert file.tell() == 1


def test_write_at_the_file_offset_of_an_append_follows_it_or_fails(descriptors):
    local, remote = descriptors
    wait_until_size_is_raised(local)
    os.pwritev(local, [b"one"], -1, os.RWF_APPEND)
    os.write(local, b"two")
    os.lseek(local, -1, os.SEEK_CUR)
    with expect_errno(errno.EFBIG):
        os.write(local, b"x")
    assert os.pread(remote, MIB, 0) == b"onetwo"


def test_append_under_a_file_size_limit(mounts):
    source = """if True:
        import fcntl, os, resource, sys
        resource.setrlimit(resource.RLIMIT_FSIZE, (100, 100))
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
        os.write(descriptor, b"x")
    """
    subprocess.run([sys.executable, "-c", source, mounts[0] / "file"], check=True)


@pytest.mark.skipif(not has_rwf_noappend(), reason="RWF_NOAPPEND needs Linux 6.9")
def test_asynchronous_rwf_noappend_writes_at_its_offset(mounts, descriptors):
    os.write(descriptors[1], RECORD)
    assert run_asynchronous_call("overwrite", mounts[0] / "file", lambda: None) == 4096
    assert os.fstat(descriptors[1]).st_size == MIB + 4096


def test_killed_mount_ends_calls_while_its_own_thread_waits_for_a_lock(cluster, start_mount):
    mount = start_mount(cluster.config_path)
    descriptor = os.open(mount.path / "file", os.O_WRONLY | os.O_CREAT)
    cluster.pause(*cluster.get_node_names("server"))

    def has_waiting_thread():
        paths = Path(f"/proc/{mount.process.pid}/task").glob("*/wchan")
        return any(re.search("rwsem|chown", path.read_text()) for path in paths)

    def has_waiting_write():
        paths = Path("/proc/self/task").glob("*/wchan")
        return any(re.search("request_wait|fuse", path.read_text()) for path in paths)

    with ThreadPoolExecutor(2) as executor:
        write = executor.submit(os.write, descriptor, RECORD)
        # The open of an appender needs the real size, and lowering it needs the write's lock.
        wait_until(has_waiting_write, "the write has reached the mount")
        executor.submit(os.open, mount.path / "file", os.O_WRONLY | os.O_APPEND)
        wait_until(has_waiting_thread, "a thread of the mount waits for the lock")
        mount.kill()
        assert write.exception().errno == errno.ECONNABORTED
    cluster.resume(*cluster.get_node_names("server"))
    with contextlib.suppress(OSError):
        os.close(descriptor)


def test_asynchronous_read_returns_preloaded_write(cluster, mounts):
    (mounts[0] / "file").touch()
    command = [build_application("asynchronous_io"), "read-own-write", mounts[0] / "file"]
    assert cluster.run("run", "--", *command, input="\n").stdout == "open\n4096\n"


def test_preloaded_io_submit_reads_past_the_cached_size_or_fails(cluster, short_timeout_mount):
    file = cluster.connect().open("/file")
    path = short_timeout_mount.path / "file"

    def extend_and_pause(*names):
        file.pwrite(RECORD, MIB)
        cluster.pause(*names)

    with path.open("ab"):  # It keeps the cached size real.
        assert run_asynchronous_call("read", path, extend_and_pause, LDFS_RUN) == 4096
        os.truncate(path, 0)
        servers = cluster.get_node_names("server")
        result = run_asynchronous_call("read", path, lambda: extend_and_pause(*servers), LDFS_RUN)
        cluster.resume(*servers)
    assert result == -errno.ETIMEDOUT


@pytest.mark.parametrize("sizes", [range(1, 13), range(12, 0, -1)], ids=["growing", "shrinking"])
@pytest.mark.parametrize("fixture_name", ["descriptors", "untraceable_descriptors"])
def test_seek_end_during_stat_is_current(request, cluster, fixture_name, sizes):
    local, remote = request.getfixturevalue(fixture_name)
    path = Path(f"/proc/self/fd/{local}").readlink()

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
            stat_call = executor.submit(path.stat)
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
    # The kernel truncates only beyond its cached size, which an appender keeps from being raised.
    with (
        (short_timeout_mount.path / "file").open("ab"),
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process,
    ):
        assert process.stdout.readline() == b"open\n"
        file.pwrite(RECORD, 4 * MIB)
        cluster.pause(*paused_servers)
        assert int(process.communicate(b"\n")[0]) == -error_number
    cluster.resume(*paused_servers)
    assert "refused the kernel's truncate" in short_timeout_mount.read_log()
    assert file.pread(MIB, 4 * MIB) == RECORD


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can restrict a mount")
@pytest.mark.parametrize("prefix", [WITHOUT_TRACING, IN_PID_NAMESPACE], ids=["thread", "namespace"])
def test_getxattr_lets_no_failed_write_truncate(cluster, start_mount, request, prefix):
    file = cluster.connect().open("/file")
    mount = start_mount(cluster.config_path, prefix=prefix)
    request.addfinalizer(mount.kill)  # unshare forwards no SIGTERM.
    command = [build_application("asynchronous_io"), "after-getxattr", mount.path / "file"]
    with (
        (mount.path / "file").open("ab") as appender,
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process,
    ):
        assert process.stdout.readline() == b"open\n"
        file.pwrite(RECORD, 4 * MIB)
        assert int(process.communicate(b"\n", DEFAULT_TIMEOUT)[0]) == -errno.EFAULT
        assert file.pread(MIB, 4 * MIB) == RECORD
        # A program's own truncates still work. Python repeats one after EINTR.
        file.pwrite(RECORD, 5 * MIB)
        for size in (4 * MIB + len(RECORD), 0, 0, 1):
            os.ftruncate(appender.fileno(), size)
            assert len(file.pread(6 * MIB, 0)) == size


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


@pytest.mark.sanitizer
@pytest.mark.parametrize("fixture_name", ["mounts", "untraceable_mounts"])
def test_size_is_exact_under_concurrent_extension_stat_and_seek(request, fixture_name):
    mounts = request.getfixturevalue(fixture_name)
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
