"""All parts of a long write count from its start, so none replaces a younger write."""

import contextlib
import errno
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, as_completed

import pytest

from harness.list_io import transfer_list
from harness.mount import WITHOUT_TRACING
from harness.mount_scripts import run_script
from harness.process import DEFAULT_TIMEOUT, wait_until

MIB = 1024 * 1024
FILE_SIZE = 48 * MIB
UNIDENTIFIED = [
    pytest.mark.skipif(os.geteuid() != 0, reason="only root can drop a capability of a mount"),
    pytest.mark.xfail(reason="N16: each request may be a call", strict=True, raises=AssertionError),
]


def write_through_kernel(descriptor, offset):
    length = FILE_SIZE - offset
    if os.pwrite(descriptor, b"o" * length, offset) < length:
        os.fsync(descriptor)  # It reports the error of the part that failed.


def write_through_window(descriptor, offset):
    length = FILE_SIZE - offset
    transfer_list(descriptor, [(offset, length)], bytearray(b"o" * length), is_write=True)


def write_overlapping_list(descriptor, offset):
    ranges = [(offset, 5 * MIB), (offset, 5 * MIB), (FILE_SIZE - 5 * MIB, 5 * MIB)]
    transfer_list(descriptor, ranges, bytearray(b"o" * 15 * MIB), is_write=True)


def run_write(write, descriptor, offset):
    """Return the error number of `write`, or 0."""
    try:
        write(descriptor, offset)
    except OSError as error:
        return error.errno
    finally:
        with contextlib.suppress(OSError):  # It repeats the error.
            os.close(descriptor)
    return 0


def find_available_stripe(executor, file, first_offset):
    # With one copy on each of two servers, any four consecutive stripes use both.
    offsets = range(first_offset, first_offset + 4 * MIB, MIB)
    reads = {executor.submit(file.pread, 1, offset): offset for offset in offsets}
    return reads[next(as_completed(reads, DEFAULT_TIMEOUT))]


@pytest.mark.parametrize(
    ("write", "mount_prefix", "mount_options"),
    [
        pytest.param(write_through_kernel, (), (), id="kernel"),
        pytest.param(write_through_kernel, "under_yama", (), id="yama"),
        pytest.param(write_through_window, (), (), id="window"),
        pytest.param(write_through_window, (), ("--io-threads=2",), id="io_threads"),
        pytest.param(write_overlapping_list, (), (), id="overlapping_list"),
        pytest.param(
            write_through_kernel, WITHOUT_TRACING, (), id="unidentified", marks=UNIDENTIFIED
        ),
    ],
)
def test_delayed_long_write_fails_only_if_a_younger_write_differs(
    request, start_cluster, write, mount_prefix, mount_options
):
    start_mount = request.getfixturevalue("start_mount")
    if isinstance(mount_prefix, str):
        mount_prefix = request.getfixturevalue(mount_prefix)
    cluster = start_cluster(servers=2, replicas=1)
    mount = start_mount(cluster.config_path, *mount_options, prefix=mount_prefix)
    client = cluster.connect()
    younger_bytes = {"different": b"Y", "equal": b"o", "none": b""}
    files = {name: client.open(f"/{name}") for name in younger_bytes}
    descriptors = {name: os.open(mount.path / name, os.O_WRONLY) for name in files}
    for name, file in files.items():
        # The mount's first write past the first stripe needs the home group.
        os.pwrite(descriptors[name], b".", FILE_SIZE - MIB)
        for offset in range(0, FILE_SIZE, MIB):
            file.pwrite(b".", offset)

    with ThreadPoolExecutor(9 * len(files)) as executor:
        cluster.pause("manager-0", "server-0")
        try:
            calls, offsets = {}, {}
            for name, file in files.items():
                offset = find_available_stripe(executor, file, 0)
                calls[name] = executor.submit(run_write, write, descriptors[name], offset)
                wait_until(
                    lambda file=file, offset=offset: file.pread(1, offset) == b"o",
                    "the long write has started",
                )
            time.sleep(1.5)
            for name, file in files.items():
                offsets[name] = find_available_stripe(executor, file, FILE_SIZE - 4 * MIB)
                file.pwrite(younger_bytes[name], offsets[name])
            assert not any(call.done() for call in calls.values())
        finally:
            cluster.resume("manager-0", "server-0")
        results = {
            name: (call.result(DEFAULT_TIMEOUT), files[name].pread(1, offsets[name]))
            for name, call in calls.items()
        }
    assert results == {"different": (errno.EIO, b"Y"), "equal": (0, b"o"), "none": (0, b"o")}


def test_consecutive_writes_under_yama_are_separate_calls(cluster, start_mount, under_yama):
    remote = cluster.connect().open("/file")
    with (start_mount(cluster.config_path, prefix=under_yama).path / "file").open("r+b") as file:
        assert os.pwrite(file.fileno(), b"o" * MIB, 0) == MIB
        time.sleep(1.5)  # A write that starts this much later is younger.
        remote.pwrite(b"Y", MIB)
        assert os.pwrite(file.fileno(), b"o" * MIB, MIB) == MIB
    assert remote.pread(1, MIB) == b"o"


SPLICE_FUNCTION = """
        import time

        def splice_bytes(data):
            read_end, write_end = os.pipe()
            fcntl.fcntl(write_end, fcntl.F_SETPIPE_SZ, len(data))
            if os.fork() == 0:  # A write of this thread would be counted.
                os._exit(os.write(write_end, data) != len(data))
            os.wait()
            count = os.splice(read_end, descriptor, len(data))
            os.close(read_end)
            return count
"""


@pytest.mark.parametrize(
    ("length", "next_call"), [(MIB // 4, "splice"), (MIB, "splice"), (MIB, "write")]
)
def test_splice_under_yama_is_a_call_of_its_own(
    cluster, start_mount, under_yama, length, next_call
):
    """The thread's count of finished writes leaves out splice()."""
    source = """
        descriptor, data = os.open(sys.argv[1], os.O_WRONLY), b"o" * int(sys.argv[3])
        assert splice_bytes(data) == len(data)
        time.sleep(1.5)  # A write that starts this much later is younger.
        if os.fork() == 0:
            os._exit(os.pwrite(os.open(sys.argv[2], os.O_WRONLY), b"Y", len(data)) != 1)
        assert os.wait()[1] == 0
        count = splice_bytes(data) if sys.argv[4] == "splice" else os.write(descriptor, data)
        assert count == len(data)
        os.close(descriptor)
    """
    local = start_mount(cluster.config_path, prefix=under_yama).path / "file"
    remote = start_mount(cluster.config_path).path / "file"
    remote.touch()
    run_script([], SPLICE_FUNCTION + source, local, remote, length, next_call)
    assert remote.read_bytes() == b"o" * 2 * length


@pytest.mark.xfail(
    reason="N791: consecutive splices of 1 MiB look like one call",
    strict=False,  # A pause of 1 s between two of them starts a new call.
    raises=subprocess.CalledProcessError,
)
def test_consecutive_splices_under_yama_are_separate_calls(cluster, start_mount, under_yama):
    source = """
        descriptor, data = os.open(sys.argv[1], os.O_WRONLY), b"o" * (1 << 20)
        for _ in range(15):  # A write that starts 1.5 s later is younger.
            assert splice_bytes(data) == len(data)
            time.sleep(0.1)
        if os.fork() == 0:
            os._exit(os.pwrite(os.open(sys.argv[2], os.O_WRONLY), b"Y", 15 * len(data)) != 1)
        assert os.wait()[1] == 0
        assert splice_bytes(data) == len(data)
    """
    local = start_mount(cluster.config_path, prefix=under_yama).path / "file"
    remote = start_mount(cluster.config_path).path / "file"
    remote.touch()
    run_script([], SPLICE_FUNCTION + source, local, remote)
    assert remote.read_bytes() == b"o" * 16 * MIB
