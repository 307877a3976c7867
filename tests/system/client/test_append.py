"""Logs that are appended to or written sequentially, and the readers that follow them."""

import mmap
import os
import random
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from textwrap import dedent

import pytest

from harness.build import LIBRARY_DIRECTORY
from harness.mount import has_rwf_noappend
from harness.mpi import LDFS_RUN
from harness.process import DEFAULT_TIMEOUT

LINE_COUNT = 300
PRELOADED_WRITER = """
import os, sys
descriptor = os.open(sys.argv[1], int(sys.argv[2]))
for line in sys.stdin.buffer:
    os.write(descriptor, line)
"""


def make_lines(writer_index):
    """Return about 5 MiB of lines, a third of them long enough to cross stripe boundaries often."""
    return [
        f"{writer_index} {index} {'x' * (47_000 if index % 3 == 0 else index)}\n".encode()
        for index in range(LINE_COUNT)
    ]


def write_lines(cluster, interface, path, flags, lines):
    flags |= os.O_WRONLY
    if interface == "preload":
        command = [sys.executable, "-c", PRELOADED_WRITER, path, str(flags)]
        # A sanitizer build's `ldfs run` would preload a library that Python cannot load.
        program = LIBRARY_DIRECTORY.parent / "bin/ldfs"
        subprocess.run(
            [program, "run", "--", *command],
            input=b"".join(lines),
            check=True,
            timeout=DEFAULT_TIMEOUT,
        )
    elif interface == "mount":
        with os.fdopen(os.open(path, flags), "wb", 0) as file:
            file.writelines(lines)
    else:
        with cluster.connect().open(f"/{path.name}", flags) as api_file:
            offset = 0
            for line in lines:
                offset += api_file.pwrite(line, offset)


def follow_log(path, writers):
    """Return the bytes of `path`, each as the first read that reached it found it."""
    chunks = []
    with path.open("rb", 0) as file:
        while not all(writer.done() for writer in writers):
            chunks.append(file.read(1 << 20))
        for writer in writers:
            writer.result()
        return b"".join(chunks) + file.readall()


def test_shell_appends(mounts):
    for index, mount in enumerate(mounts):
        subprocess.run(["sh", "-c", f"echo {index} >> job.log"], cwd=mount, check=True)
    assert (mounts[0] / "job.log").read_text() == "0\n1\n"


@pytest.mark.sanitizer
def test_concurrent_appends_are_whole_and_in_each_writers_order(cluster, mounts):
    (mounts[0] / "log").touch()
    interfaces = ["mount", "mount", "preload", "api", "api"]
    lines = [make_lines(index) for index in range(len(interfaces))]

    def append_lines(index):
        path = mounts[index % 2] / "log"
        write_lines(cluster, interfaces[index], path, os.O_APPEND, lines[index])

    with ThreadPoolExecutor(len(interfaces)) as executor:
        writers = [executor.submit(append_lines, index) for index in range(len(interfaces))]
        log = follow_log(mounts[1] / "log", writers)
    sorted_lines = sorted(log.splitlines(keepends=True), key=lambda line: line[0])
    assert sorted_lines == [line for writer_lines in lines for line in writer_lines]


@pytest.mark.parametrize("interface", ["mount", "preload", "api"])
def test_follower_of_a_sequential_writer_reads_no_zeros(cluster, mounts, interface):
    (mounts[0] / "log").touch()
    lines = [b"x" * 700_000 + b"\n"] * 40
    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(write_lines, cluster, interface, mounts[0] / "log", 0, lines)
        log = follow_log(mounts[1] / "log", [writer])
    assert (len(log), log.count(0)) == (sum(map(len, lines)), 0)


def run_python(prefix, source, *arguments):
    command = [
        *prefix,
        sys.executable,
        "-c",
        f"import errno, os, sys\n{dedent(source)}",
        *arguments,
    ]
    subprocess.run(command, check=True, timeout=DEFAULT_TIMEOUT)


def test_file_offset_under_ldfs_run_is_the_end_of_the_appended_record(mounts):
    source = """
        flags = os.O_RDWR | os.O_CREAT
        local, remote = (os.open(f"{mount}/log", flags | os.O_APPEND) for mount in sys.argv[1:])
        positional = os.open(f"{sys.argv[1]}/log", flags)
        for index, descriptor in enumerate([local, remote] * 2):
            os.write(descriptor, b"0123456789")
            assert os.lseek(descriptor, 0, os.SEEK_CUR) == 10 * (index + 1)
        os.pwrite(local, b"x", 0)
        assert os.lseek(local, 0, os.SEEK_CUR) == 30
        os.pwritev(positional, [b"y"], -1, os.RWF_APPEND)
        assert os.lseek(positional, 0, os.SEEK_CUR) == 42
        os.write(remote, bytes(9 << 20))
        assert os.lseek(remote, 0, os.SEEK_CUR) == 42 + (9 << 20)
    """
    run_python(LDFS_RUN, source, *mounts)


@pytest.mark.parametrize("prefix", [[], LDFS_RUN], ids=["mount", "preload"])
def test_append_with_invalid_flags_is_refused(mounts, prefix):
    source = """
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
        for flag in (1 << 30, 0x20):  # The second is RWF_NOAPPEND.
            try:
                os.pwritev(descriptor, [b"x"], 0, os.RWF_APPEND | flag)
            except OSError as error:
                assert error.errno in (errno.EOPNOTSUPP, errno.EINVAL)
    """
    run_python(prefix, source, mounts[0] / "log")
    assert (mounts[1] / "log").read_bytes() == b""


@pytest.mark.parametrize("prefix", [[], LDFS_RUN], ids=["mount", "preload"])
def test_records_of_many_vectors_or_pages_stay_whole(mounts, prefix):
    source = """
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        letter = sys.argv[2].encode()
        for index in range(60):
            # A stripe's length takes 257 pages, because the bytes of an object are not aligned.
            vectors = [letter * ((1 << 20) - 1)] if index % 20 == 0 else [letter * 9] * 299
            vectors.append(b"\\n")
            assert os.writev(descriptor, vectors) == sum(map(len, vectors))
    """
    with ThreadPoolExecutor(4) as executor:
        calls = [
            executor.submit(run_python, prefix, source, mounts[index % 2] / "log", letter)
            for index, letter in enumerate("abcd")
        ]
    for call in calls:
        call.result()
    lines = (mounts[0] / "log").read_text().splitlines()
    assert Counter((frozenset(line), len(line)) for line in lines) == {
        (frozenset(letter), length): count
        for letter in "abcd"
        for length, count in (((1 << 20) - 1, 3), (9 * 299, 57))
    }


@pytest.mark.sanitizer
def test_record_from_a_mapping_of_the_same_mount_stays_whole(mounts):
    data = random.Random(1).randbytes(600 * 4096)
    (mounts[1] / "source").write_bytes(data)
    with (
        (mounts[0] / "source").open("rb") as source,
        (mounts[0] / "log").open("ab") as log,
        mmap.mmap(source.fileno(), 0, access=mmap.ACCESS_COPY) as mapping,
    ):
        offsets = range(0, len(data), 4096)
        os.writev(log.fileno(), [memoryview(mapping)[offset : offset + 9] for offset in offsets])
    assert (mounts[1] / "log").read_bytes() == b"".join(
        data[offset : offset + 9] for offset in offsets
    )


@pytest.mark.skipif(not has_rwf_noappend(), reason="RWF_NOAPPEND needs Linux 6.9")
@pytest.mark.parametrize("prefix", [[], LDFS_RUN], ids=["mount", "preload"])
def test_rwf_noappend_writes_at_its_offset(mounts, prefix):
    source = """
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        os.write(descriptor, b"abc")
        for data, offset in ((b"B", 1), (b"E", 4), (b"D", -1)):
            os.pwritev(descriptor, [data], offset, 0x20)
    """
    run_python(prefix, source, mounts[0] / "log")
    assert (mounts[1] / "log").read_bytes() == b"aBcDE"
