"""Calls that the kernel splits, or answers from its cache. The expected failures remain open."""

import contextlib
import errno
import mmap
import os
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.mount import RWF_NOAPPEND, WITHOUT_TRACING, build_application, is_size_raised
from harness.mount_scripts import run_script, start_script
from harness.mpi import LDFS_RUN
from harness.process import DEFAULT_TIMEOUT, wait_for_exit, wait_until

MIB = 1 << 20


def expect_failure(reason):
    return pytest.mark.xfail(reason=reason, strict=True)


def expect_splice_failure(reason, exception_type):
    # Some kernels bypass the page cache.
    return pytest.mark.xfail(reason=reason, strict=False, raises=exception_type)


@pytest.mark.parametrize(
    "call",
    [
        "io_uring",
        "libaio",
        "copy_file_range",
        "sendfile",
        pytest.param("mmap", marks=expect_failure("N44: mmap sends no request")),
    ],
)
def test_reader_finds_a_remote_extension_without_fstat(mounts, call):
    paths = [mount / "file" for mount in mounts]
    command = [build_application("cached_size"), "remote_extension", call, *paths]
    subprocess.run(command, check=True, timeout=DEFAULT_TIMEOUT)


@pytest.mark.parametrize(
    "call",
    [
        "fadvise",
        pytest.param(
            "mmap", marks=expect_splice_failure("N44: pages of a mapping", AssertionError)
        ),
    ],
)
def test_sendfile_without_fanotify_returns_no_old_pages(
    cluster, start_mount, tmp_path, without_fanotify, call
):
    remote = cluster.connect().open("/file")
    remote.pwrite(b"old", 0)
    path = start_mount(cluster.config_path, prefix=without_fanotify).path / "file"
    with path.open("rb") as file, (tmp_path / "copy").open("w+b") as copy:
        with path.open("ab"), mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY) as mapping:
            if call == "mmap":
                mapping.read_byte()
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_WILLNEED)
            remote.pwrite(b"new", 0)
            try:
                os.sendfile(copy.fileno(), file.fileno(), 0, 3)
            except OSError as error:
                assert error.errno == errno.EINVAL
        assert os.pread(copy.fileno(), 3, 0) in {b"", b"new"}


@pytest.mark.parametrize(
    ("mount_prefix", "prefix", "is_mapped"),
    [
        pytest.param((), (), True, id="traceable"),
        pytest.param(WITHOUT_TRACING, LDFS_RUN, True, id="preload"),
        pytest.param(WITHOUT_TRACING, (), False, id="untraceable"),
        pytest.param(
            WITHOUT_TRACING,
            (),
            True,
            id="mapped",
            marks=expect_splice_failure(
                "N118: it equals a page fault", subprocess.CalledProcessError
            ),
        ),
    ],
)
def test_copy_to_another_mount_without_fanotify_returns_no_old_pages(
    cluster, start_mount, without_fanotify, mount_prefix, prefix, is_mapped
):
    source = """
        remote, copy = (os.open(path, os.O_RDWR | os.O_CREAT) for path in sys.argv[2:4])
        os.pwrite(remote, b"old", 0)
        local = os.open(sys.argv[1], os.O_RDONLY)
        mapping = sys.argv[4] == "True" and mmap.mmap(local, 0, mmap.MAP_PRIVATE)
        for data in (b"one", b"two"):
            os.pwrite(remote, data, 0)
            error_number = get_error_number(os.copy_file_range, local, copy, 3, 0, 0)
            assert error_number in {errno.EXDEV, errno.EINVAL} or os.pread(copy, 3, 0) == data
    """
    local = start_mount(cluster.config_path, prefix=[*mount_prefix, *without_fanotify]).path
    remote = start_mount(cluster.config_path).path
    run_script(prefix, source, local / "file", remote / "file", remote / "copy", is_mapped)


@pytest.mark.sanitizer
@pytest.mark.parametrize(("vector_count", "vector_length"), [(600, 1), (1, 3 * MIB // 2)])
def test_piece_of_a_split_call_is_atomic(descriptors, vector_count, vector_length):
    def write_alternately():
        for _ in range(40):
            os.pwritev(local, [b"a" * vector_length] * vector_count, offset)
            os.lseek(local, offset, os.SEEK_SET)
            os.writev(local, [b"b" * vector_length] * vector_count)

    local, remote = descriptors
    offset = 2 * MIB - vector_count * vector_length - 1
    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(write_alternately)
        while not writer.done():
            piece = os.pread(remote, MIB // 2, max(offset, 5 * MIB // 4))  # One request.
            assert piece[:1] == piece[-1:]
        writer.result()
    assert os.pread(remote, 3 * MIB, 0) == bytes(offset) + b"b" * vector_count * vector_length


@pytest.mark.parametrize(
    "prefix",
    [
        (),
        pytest.param(
            WITHOUT_TRACING,
            marks=pytest.mark.xfail(
                reason="N44: it equals two calls", strict=False, raises=AssertionError
            ),
        ),
    ],
    ids=["traceable", "untraceable"],
)
def test_piece_of_a_split_read_is_atomic(cluster, start_mount, prefix):
    def write_values():
        for value in range(1, 100):
            remote.pwrite(bytes([value]) * size, 0)
            values.append(value)

    def read_vectors():
        vectors = [bytearray(1000) for _ in range(1000)]
        assert os.preadv(file.fileno(), vectors, 0) == 10**6
        return b"".join(vectors)

    def read_at_file_offset():
        file.seek(0)
        return file.read(3 * MIB)

    size, values = 2 * MIB - 7, [0]
    remote = cluster.connect().open("/file")
    remote.pwrite(bytes(size), 0)
    path = start_mount(cluster.config_path, prefix=prefix).path / "file"
    with path.open("rb", buffering=0) as file, ThreadPoolExecutor(1) as executor:
        # The buffers are not aligned, so the kernel splits these calls within a stripe.
        calls = {
            10**6: read_vectors,
            size: read_at_file_offset,
            MIB: lambda: os.pread(file.fileno(), MIB, 0),
        }
        writer = executor.submit(write_values)
        while not writer.done():
            for length, read_bytes in calls.items():
                min_value, data = values[-1], read_bytes()
                assert len(data) == length
                for offset in range(0, length, MIB):
                    assert min_value <= data[offset] == data[min(offset + MIB, length) - 1]
        writer.result()


def test_split_read_returns_the_bytes_of_its_range(descriptors):
    local, remote = descriptors
    generator = random.Random(1)
    data = generator.randbytes(3 * MIB + 5)
    os.write(remote, data)
    for _ in range(40):
        offset = generator.randrange(len(data))
        max_length = generator.choice([1, 5000, 20000])
        vectors = [bytearray(generator.randint(0, max_length)) for _ in range(700)]
        count = os.preadv(local, vectors, offset)
        assert b"".join(vectors)[:count] == data[offset : offset + sum(map(len, vectors))]


def test_copy_within_a_file_stops_at_the_end_of_its_source(descriptors):
    os.write(descriptors[0], b"x" * 100)
    assert os.copy_file_range(descriptors[0], descriptors[0], 1000, 0, 1000) == 100


def test_stat_is_current_during_fallocate(mounts):
    def append_bytes():
        for _ in range(1000):
            sizes.append(sizes[-1] + remote.write(b"x" * 512))

    def allocate_bytes():
        while not appender.done():
            os.posix_fallocate(local.fileno(), 0, sizes[-1])

    def check_sizes():
        while not appender.done():
            min_size, status = sizes[-1], (mounts[0] / "file").stat()
            # st_blocks comes from the mount's reply, but the kernel can replace st_size.
            assert status.st_size >= max(min_size, status.st_blocks * 512)

    with (
        (mounts[0] / "file").open("ab") as local,
        (mounts[1] / "file").open("ab", buffering=0) as remote,
        ThreadPoolExecutor(5) as executor,
    ):
        sizes = [remote.write(b"x" * 512)]
        appender = executor.submit(append_bytes)
        others = [executor.submit(function) for function in [allocate_bytes] + [check_sizes] * 3]
        for future in [appender, *others]:
            future.result()


@pytest.mark.parametrize(
    "prefix",
    [(), pytest.param(WITHOUT_TRACING, marks=expect_failure("N44: it equals an append"))],
    ids=["traceable", "untraceable"],
)
def test_io_uring_rwf_noappend_at_the_cached_size_writes_at_its_offset(
    cluster, start_mount, prefix
):
    mounts = [start_mount(cluster.config_path, prefix=prefix).path for _ in range(2)]
    with (mounts[0] / "file").open("ab") as file:
        (mounts[1] / "file").write_bytes(b"remote")
        arguments = map(str, ["io_uring", file.fileno(), 0, RWF_NOAPPEND])
        command = [build_application("flagged_write"), *arguments]
        subprocess.run(command, input=b"x", pass_fds=[file.fileno()], check=True)
    assert (mounts[1] / "file").read_bytes() == b"xemote"


@expect_failure("K41: the request equals that of RWF_APPEND")
def test_untraceable_overwrite_at_the_cached_size_succeeds_at_once(cluster, start_mount):
    source = """
        os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)  # This ends the sentinel.
        local, remote = (os.open(path, os.O_WRONLY) for path in sys.argv[1:])
        os.write(remote, b"remote")
        assert libc.write(local, b"x", 1) == 1
    """
    mounts = [start_mount(cluster.config_path, prefix=WITHOUT_TRACING).path for _ in range(2)]
    run_script([], source, *(mount / "file" for mount in mounts))


def test_untraceable_overwrite_succeeds_at_once_after_an_own_copy(cluster, start_mount):
    source = """
        os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)  # This ends the sentinel.
        descriptor = os.open(sys.argv[1], os.O_RDWR)
        os.write(descriptor, b"abc")
        assert os.copy_file_range(descriptor, descriptor, 3, 0, 3) == 3
        assert libc.write(descriptor, b"x", 1) == 1
        assert os.pread(descriptor, 10, 0) == b"abcxbc"
    """
    run_script([], source, start_mount(cluster.config_path, prefix=WITHOUT_TRACING).path / "file")


@expect_failure("N216: kernel_read_file() finds the sentinel")
def test_cached_size_of_a_reader_allows_loading_a_module(mounts):
    """This checks the size that finit_module() would find, without changing the kernel."""
    (mounts[1] / "module.ko").write_bytes(b"module")
    with (mounts[0] / "module.ko").open("rb") as file:
        assert not is_size_raised(file.fileno())


@expect_failure("N44: the kernel returns the bytes of a call's earlier requests")
def test_long_read_is_short_only_at_the_end(start_cluster, start_mount):
    cluster = start_cluster(servers=2, replicas=1)
    path = start_mount(cluster.config_path, "--timeout=3s").path / "file"
    cluster.connect().open("/file").pwrite(b"x" * 32 * MIB, 0)
    with path.open("rb") as file:
        cluster.kill("server-0")
        with ThreadPoolExecutor(16) as executor:
            reads = [
                executor.submit(os.pread, file.fileno(), 16 * MIB, index * MIB)
                for index in range(16)
            ]
    assert all(read.exception() or len(read.result()) == 16 * MIB for read in reads)


@expect_failure("N44: the kernel computes the offset from its cached size")
def test_file_offset_after_an_append_is_the_end_of_its_record(mounts):
    with (mounts[0] / "file").open("ab", buffering=0) as file:
        (mounts[1] / "file").write_bytes(b"remote")
        file.write(b"local")
        assert file.tell() == len(b"remotelocal")


@expect_failure("N45: the wait for the inode's lock is uninterruptible")
def test_sigkill_ends_an_append_that_waits_for_another(cluster, start_mount):
    source = """
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        wait_for_test()
        os.write(descriptor, b"line")
    """
    path = start_mount(cluster.config_path, "--timeout=600s").path / "file"
    with start_script([], source, path) as first, start_script([], source, path) as second:
        cluster.pause(*cluster.get_node_names("server"))
        first.resume_until_blocked()
        second.resume()
        status = Path(f"/proc/{second.pid}/status")
        wait_until(lambda: "disk sleep" in status.read_text(), "the second append waits")
        second.kill()
        assert wait_for_exit(second.pid, 3)


@expect_failure("N97: the mount learns of an append only when it has the inode's lock")
def test_timeouts_of_appends_do_not_add_up(cluster, start_mount):
    path = start_mount(cluster.config_path, "--timeout=1s").path / "file"
    descriptors = [os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND) for _ in range(4)]
    cluster.pause(*cluster.get_node_names("server"))
    start_time = time.monotonic()
    with ThreadPoolExecutor(len(descriptors)) as executor:
        for descriptor in descriptors:
            executor.submit(os.write, descriptor, b"line")
    duration = time.monotonic() - start_time
    cluster.resume(*cluster.get_node_names("server"))
    for descriptor in descriptors:
        with contextlib.suppress(OSError):
            os.close(descriptor)
    assert duration < 3


@pytest.mark.xfail(reason="N140: the first call finds a mapping's pages", raises=OSError)
def test_sendfile_is_refused_only_at_its_first_call(cluster, start_mount, without_fanotify):
    path = start_mount(cluster.config_path, prefix=without_fanotify).path / "file"
    path.write_bytes(bytes(8 * MIB))
    with (
        path.open("rb") as file,
        mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE) as mapping,
        os.fdopen(os.memfd_create("copy"), "wb") as copy,
    ):
        mapping.read_byte()
        try:
            os.sendfile(copy.fileno(), file.fileno(), 0, 1)
        except OSError as error:
            assert error.errno == errno.EINVAL
        else:
            assert os.sendfile(copy.fileno(), file.fileno(), 7 * MIB, 1) == 1
