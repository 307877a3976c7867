"""Writes whose flags the mount cannot read, while the kernel's cached size is a real size."""

import contextlib
import errno
import mmap
import os
import random
import re
import resource
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.mount import (
    RWF_NOAPPEND,
    WITHOUT_TRACING,
    build_application,
    has_rwf_noappend,
    is_size_raised,
    wait_until_size_is_raised,
)
from harness.mpi import LDFS_RUN
from harness.process import DEFAULT_TIMEOUT, wait_until

MIB = 1 << 20
HEADER = b"header\n"
RECORD = bytes(range(1, 227)) * 208  # 47,008 bytes.
# In the first two, a checkpoint's rank may write at the cached size.
STATES = ["seek", "size_limit", "appender", "mapping"]
STUCK_WRITER = """
import mmap, os, sys
source = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 1, access=mmap.ACCESS_COPY)
descriptor = os.open(sys.argv[2], os.O_WRONLY | os.O_CREAT)
print(flush=True)
input()
os.write(descriptor, source)
"""


def is_waiting_in(process_id, pattern):
    paths = Path(f"/proc/{process_id}/task").glob("*/wchan")
    return any(re.search(pattern, path.read_text()) for path in paths)


class SharedFile:
    """A file that starts with HEADER, with a descriptor on each of two mounts."""

    def __init__(self, cluster, start_mount, exit_stack, interface, prefix):
        self.start_mount = lambda: start_mount(cluster.config_path, prefix=prefix)
        self.exit_stack = exit_stack
        self.interface = interface
        self.is_traceable = not prefix
        self.mount = self.start_mount()
        self.path = self.mount.path / "file"
        self.remote_path = self.start_mount().path / "file"
        self.remote_path.write_bytes(HEADER)
        self.remote = self.open_descriptor(self.remote_path, os.O_RDWR)
        self.local = None

    def open_descriptor(self, path, flags):
        descriptor = os.open(path, flags)
        self.exit_stack.callback(os.close, descriptor)
        return descriptor

    def enter_state(self, state):
        """Open `local`. In each of STATES, the kernel keeps the present size as its cached size."""
        limits = resource.getrlimit(resource.RLIMIT_FSIZE)
        if state == "size_limit":
            resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 40, limits[1]))
        try:
            self.local = self.open_descriptor(self.path, os.O_RDWR)
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        if state == "seek":
            self.block_size_adjustments()
            os.lseek(self.local, 0, os.SEEK_END)
        elif state == "appender":
            self.open_descriptor(self.path, os.O_WRONLY | os.O_APPEND)
        elif state == "mapping":
            mapping = mmap.mmap(self.local, 1, access=mmap.ACCESS_COPY)
            assert self.exit_stack.enter_context(mapping)[0] == HEADER[0]
        has_sentinel = state == "sentinel"
        wait_until(lambda: is_size_raised(self.local) == has_sentinel, f"the state is {state}")

    def block_size_adjustments(self):
        """Make the mount's thread wait for the lock of a write whose buffer cannot be paged in."""
        source_mount = self.start_mount()
        other_path = self.mount.path / "other"
        command = [sys.executable, "-c", STUCK_WRITER, source_mount.path / "file", other_path]
        writer = self.exit_stack.enter_context(
            subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        )
        writer.stdout.readline()
        executor = self.exit_stack.enter_context(ThreadPoolExecutor(1))
        source_mount.process.send_signal(signal.SIGSTOP)
        self.exit_stack.callback(source_mount.process.send_signal, signal.SIGCONT)
        writer.stdin.write(b"\n")
        wait_until(lambda: is_waiting_in(writer.pid, "request_wait|fuse"), "the write is stuck")
        executor.submit(lambda: other_path.open("ab").close())
        wait_until(
            lambda: is_waiting_in(self.mount.process.pid, "rwsem|chown"), "the thread is stuck"
        )

    def write_once(self, data, offset, flags=0):
        """Return the byte count or the negative errno of one call."""
        arguments = [self.interface, self.local, offset, flags]
        output = subprocess.check_output(
            [build_application("flagged_write"), *map(str, arguments)],
            input=data,
            pass_fds=[self.local],
            timeout=DEFAULT_TIMEOUT,
        )
        return int(output)

    def write_after_refusal(self, data, offset, flags=0):
        """Check that the call changes nothing and fails with EINTR, and that it can be repeated."""
        contents = self.read_contents()
        assert self.write_once(data, offset, flags) == -errno.EINTR
        assert self.read_contents() == contents
        assert self.write_once(data, offset, flags) == len(data)

    def read_contents(self):
        return os.pread(self.remote, 8 * MIB, 0)


@pytest.fixture(params=["io_uring", "untraceable_io_uring", "untraceable"])
def file(request, cluster, start_mount, mock_ring_probe):
    prefix = WITHOUT_TRACING if "untraceable" in request.param else ()
    if prefix and os.geteuid() != 0:
        pytest.skip("only root can start a mount with fewer capabilities")
    if request.param == "untraceable_io_uring":
        # These calls pass an offset, so they are right on kernels that would refuse them too.
        prefix = (*prefix, *mock_ring_probe(has_fault=False))
    interface = "io_uring" if "io_uring" in request.param else "pwritev2"
    with contextlib.ExitStack() as stack:
        yield SharedFile(cluster, start_mount, stack, interface, prefix)


@pytest.mark.sanitizer
@pytest.mark.parametrize("state", STATES)
def test_append_does_not_overwrite_remote_data(file, state):
    file.enter_state(state)
    os.pwrite(file.remote, RECORD, len(HEADER))
    file.write_after_refusal(b"appended", 0, os.RWF_APPEND)
    assert file.read_contents() == HEADER + RECORD + b"appended"


@pytest.mark.parametrize("state", STATES)
def test_append_follows_a_remote_hole(file, state):
    file.enter_state(state)
    os.pwrite(file.remote, RECORD, MIB)
    file.write_after_refusal(b"one", 0, os.RWF_APPEND)
    assert file.read_contents() == HEADER.ljust(MIB, b"\0") + RECORD + b"one"


@pytest.mark.parametrize("state", STATES)
def test_append_follows_a_remote_truncate(file, state):
    file.enter_state(state)
    os.ftruncate(file.remote, 1)
    file.write_after_refusal(b"two", 0, os.RWF_APPEND)
    assert file.read_contents() == HEADER[:1] + b"two"


@pytest.mark.parametrize("state", STATES[:2])
def test_rank_writes_beyond_the_end_after_a_remote_truncate_and_a_seek(file, state):
    file.enter_state(state)
    assert file.write_once(RECORD, len(HEADER)) == len(RECORD)
    os.ftruncate(file.remote, 0)
    os.lseek(file.local, 0, os.SEEK_END)
    assert file.write_once(b"x", 100) == 1


@pytest.mark.parametrize("state", STATES)
def test_writes_and_appends_at_the_end_succeed_at_once(file, state):
    file.enter_state(state)
    expected = HEADER
    for length, flags in [(10, 0), (10, os.RWF_APPEND), (3 * MIB, 0), (3 * MIB, os.RWF_APPEND)]:
        data = random.Random(len(expected)).randbytes(length)
        assert file.write_once(data, 0 if flags else len(expected), flags) == length
        expected += data
    assert file.read_contents() == expected


@pytest.mark.parametrize("state", STATES[:2])
@pytest.mark.parametrize("is_presized", [False, True], ids=["extended", "presized"])
def test_rank_writes_at_the_cached_size_below_remote_records(file, state, is_presized):
    file.enter_state(state)
    data = random.Random(1).randbytes(2 * MIB)
    os.pwrite(file.remote, RECORD, len(HEADER + data))
    if is_presized:
        os.ftruncate(file.remote, len(HEADER + data + RECORD))
    if not file.is_traceable:
        # The request equals that of test_append_follows_a_remote_hole.
        file.write_after_refusal(data, len(HEADER))
    else:
        assert file.write_once(data, len(HEADER)) == len(data)
    assert file.read_contents() == HEADER + data + RECORD


@pytest.mark.parametrize("state", STATES)
def test_overwrite_at_the_cached_size_succeeds_when_repeated(file, state):
    file.enter_state(state)
    os.pwrite(file.remote, RECORD, len(HEADER))
    if file.is_traceable:
        assert file.write_once(b"x", len(HEADER)) == 1
    else:
        file.write_after_refusal(b"x", len(HEADER))
    assert file.write_once(b"y", 0) == 1
    assert file.read_contents() == b"y" + HEADER[1:] + b"x" + RECORD[1:]


@pytest.mark.parametrize("length", [0, 5])
def test_append_after_a_copy_or_fallocate_does_not_overwrite(file, length):
    file.enter_state("appender")
    with (file.mount.path / "source").open("w+b", buffering=0) as source:
        source.write(bytes(length))
        assert os.copy_file_range(source.fileno(), file.local, 10, 0, 100) == length
    for _ in range(2):
        os.pwrite(file.remote, RECORD, os.fstat(file.remote).st_size)
        contents = file.read_contents()
        file.write_after_refusal(b"appended", 0, os.RWF_APPEND)
        assert file.read_contents() == contents + b"appended"
        os.posix_fallocate(file.local, len(contents), 1000)


def test_size_from_before_the_open_does_not_refuse_an_overwrite(file):
    file.path.stat()
    os.pwrite(file.remote, RECORD, len(HEADER))
    file.enter_state("size_limit")
    assert file.write_once(b"x", len(HEADER)) == 1


def test_closed_appender_does_not_refuse_a_write(file):
    with file.path.open("ab"):
        file.local = file.open_descriptor(file.path, os.O_RDWR)
    wait_until_size_is_raised(file.local)
    os.pwrite(file.remote, RECORD, len(HEADER))
    assert file.write_once(b"x", len(HEADER)) == 1


@pytest.mark.skipif(not has_rwf_noappend(), reason="RWF_NOAPPEND needs Linux 6.9")
def test_rwf_noappend_beyond_the_cached_size_writes_at_its_offset(file):
    file.local = file.open_descriptor(file.path, os.O_WRONLY | os.O_APPEND)
    assert file.write_once(b"x", 100, RWF_NOAPPEND) == 1
    assert file.read_contents() == HEADER.ljust(100, b"\0") + b"x"


def test_identified_append_of_several_requests_after_a_seek(cluster, start_mount):
    with contextlib.ExitStack() as stack:
        file = SharedFile(cluster, start_mount, stack, "pwritev2", prefix=())
        file.enter_state("seek")
        os.pwrite(file.remote, RECORD, len(HEADER))
        assert os.pwritev(file.local, [b"ab"] * 300, 0, os.RWF_APPEND) == 600
        assert file.read_contents() == HEADER + RECORD + b"ab" * 300


@pytest.mark.parametrize("state", ["sentinel", *STATES[1:]])
def test_concurrent_appends_and_seeks_of_two_nodes_lose_nothing(cluster, start_mount, state):
    if os.geteuid() != 0:
        pytest.skip("only root can start a mount with fewer capabilities")

    def append_lines(descriptor, letter):
        for index in range(100):
            os.lseek(descriptor, 0, os.SEEK_END)
            # Python repeats a call after EINTR.
            line = letter * (47_000 if index % 3 == 0 else 9) + b"%d\n" % index
            assert os.pwritev(descriptor, [line], 0, os.RWF_APPEND) == len(line)
            yield line

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(4) as executor:
        file = SharedFile(cluster, start_mount, stack, "pwritev2", WITHOUT_TRACING)
        file.enter_state(state)
        appenders = map(append_lines, [file.local, file.remote] * 2, [b"a", b"b", b"c", b"d"])
        expected = [line for lines in executor.map(list, appenders) for line in lines]
        lines = file.read_contents().splitlines(keepends=True)
    assert sorted(lines[1:], key=lambda line: line[0]) == expected


@pytest.mark.parametrize("state", ["sentinel", "size_limit"])
def test_checkpoint_with_seeks_is_exact_if_refused_writes_are_repeated(cluster, start_mount, state):
    if os.geteuid() != 0:
        pytest.skip("only root can start a mount with fewer capabilities")
    rank_count, record_count = 6, 150
    records = [random.Random(index).randbytes(len(RECORD)) for index in range(record_count)]

    def write_records(descriptor, rank):
        for index in range(rank, record_count, rank_count):
            os.lseek(descriptor, 0, os.SEEK_END)
            offset = len(HEADER) + index * len(RECORD)
            # Python repeats a call after EINTR.
            assert os.pwrite(descriptor, records[index], offset) == len(RECORD)

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(rank_count) as executor:
        file = SharedFile(cluster, start_mount, stack, "pwritev2", WITHOUT_TRACING)
        file.enter_state(state)
        list(executor.map(write_records, [file.local, file.remote] * 3, range(rank_count)))
        assert file.read_contents() == HEADER + b"".join(records)


def test_preload_library_repeats_a_refused_write(cluster, start_mount):
    if os.geteuid() != 0:
        pytest.skip("only root can start a mount with fewer capabilities")
    with contextlib.ExitStack() as stack:
        file = SharedFile(cluster, start_mount, stack, "pwritev2", WITHOUT_TRACING)
        file.enter_state("appender")
        os.pwrite(file.remote, b"remote", len(HEADER))
        arguments = f"{file.local}, b'x', 1, ctypes.c_long({len(HEADER)})"
        source = f"import ctypes; assert ctypes.CDLL(None).pwrite({arguments}) == 1"
        # This mount cannot share memory with another network namespace, so the call uses FUSE.
        command = ["unshare", "--net", *LDFS_RUN, sys.executable, "-c", source]
        subprocess.run(command, pass_fds=[file.local], check=True)
        assert "refused a write" in file.mount.read_log()
        assert file.read_contents() == HEADER + b"xemote"


def test_announced_write_at_the_cached_size_is_not_refused(cluster, start_mount):
    if os.geteuid() != 0:
        pytest.skip("only root can start a mount with fewer capabilities")
    with contextlib.ExitStack() as stack:
        file = SharedFile(cluster, start_mount, stack, "pwritev2", WITHOUT_TRACING)
        file.enter_state("appender")
        os.lseek(file.local, len(HEADER), os.SEEK_SET)
        os.pwrite(file.remote, b"remote", len(HEADER))
        source = f"import ctypes; assert ctypes.CDLL(None).write({file.local}, b'x', 1) == 1"
        subprocess.run([*LDFS_RUN, sys.executable, "-c", source], pass_fds=[file.local], check=True)
        assert "refused a write" not in file.mount.read_log()
        assert file.read_contents() == HEADER + b"xemote"


def test_open_that_precedes_the_sentinel_has_the_size_of_the_file(cluster, start_mount):
    if os.geteuid() != 0:
        pytest.skip("only root can start a mount with fewer capabilities")
    with contextlib.ExitStack() as stack:
        file = SharedFile(cluster, start_mount, stack, "pwritev2", WITHOUT_TRACING)
        reader = file.open_descriptor(file.path, os.O_RDONLY)
        copy = file.open_descriptor(file.mount.path / "copy", os.O_WRONLY | os.O_CREAT)
        file.block_size_adjustments()
        os.pwrite(file.remote, RECORD, len(HEADER))
        writer = file.open_descriptor(f"/proc/self/fd/{reader}", os.O_RDWR)  # It has no lookup.
        assert os.copy_file_range(writer, copy, 1, len(HEADER)) == 1
