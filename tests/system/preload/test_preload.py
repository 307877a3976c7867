"""libldfs_preload.so and `ldfs run`. The ranks are Python interpreters under `ldfs run`."""

import contextlib
import os
import random
import re
import signal
import subprocess
import sys
import textwrap
from pathlib import Path

import pytest

from harness.build import LDFS_PROGRAM, LIBRARY_DIRECTORY
from harness.cluster import set_config_value
from harness.mount import WITHOUT_TRACING
from harness.process import DEFAULT_TIMEOUT, is_stopped, run_ldfs, wait_until

# is_in_region() shows that a call went through shared memory, and not through the kernel.
PRELUDE = """
import ctypes, errno, fcntl, os, random, resource, sys, threading
path = sys.argv[1]

def list_regions():
    return [line for line in open("/proc/self/maps") if "memfd:ldfs-preload" in line]

def is_in_region(data):  # It follows the table row of its range.
    addresses = [int(line.split("-")[0], 16) for line in list_regions()]
    return any(ctypes.string_at(address + 16, len(data)) == data for address in addresses)

def get_error_number(function, *arguments):
    try:
        function(*arguments)
    except OSError as error:
        return error.errno

descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
"""
KILLED_RANK_SOURCE = """
os.pwrite(descriptor, b"older", 0)
input("\\n")
os.pwrite(descriptor, b"stale", 0)
"""
# Flips a bit of the next payload once the file MARKER_PATH exists, and removes that file.
CORRUPTING_RECV_SOURCE = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

ssize_t recv(int descriptor, void* buffer, size_t length, int flags) {
  const ssize_t count = recvfrom(descriptor, buffer, length, flags, NULL, NULL);
  char* match = count > 0 ? memmem(buffer, count, "payload.", 8) : NULL;
  if (match && unlink(getenv("MARKER_PATH")) == 0) *match ^= 1;
  return count;
}
"""


def make_rank_command(source, *arguments):
    program = PRELUDE + textwrap.dedent(source)
    return [LDFS_PROGRAM, "run", "--", sys.executable, "-uc", program, *arguments]


def run_rank(source, *arguments):
    subprocess.run(make_rank_command(source, *arguments), timeout=DEFAULT_TIMEOUT, check=True)


@pytest.fixture
def start_rank(request):
    """Return a function that starts a rank and waits until it calls input("\\n")."""

    def start(source, *arguments):
        command = make_rank_command(source, *arguments)
        rank = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        request.addfinalizer(rank.kill)
        assert rank.stdout.readline() == b"\n"
        return rank

    return start


def finish_rank(rank):
    rank.communicate(b"\n", DEFAULT_TIMEOUT)
    assert rank.returncode == 0


def start_blocked_write(rank):
    rank.stdin.write(b"\n")
    channel = Path(f"/proc/{rank.pid}/wchan")
    wait_until(lambda: re.search("request_wait|fuse", channel.read_text()), "the rank is blocked")


def kill_rank(rank):
    rank.kill()
    # An exiting process drops its memory first, and then waits for the mount to close its files.
    maps = Path(f"/proc/{rank.pid}/maps")
    wait_until(lambda: maps.read_text() == "", "the rank is exiting")


@contextlib.contextmanager
def pause_process(pid):
    os.kill(pid, signal.SIGSTOP)
    try:
        wait_until(lambda: is_stopped(pid), f"process {pid} is stopped")
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def test_library_depends_only_on_libc():
    command = ["objdump", "-p", LIBRARY_DIRECTORY / "libldfs_preload.so"]
    lines = subprocess.check_output(command, text=True).splitlines()
    assert [line.split()[1] for line in lines if "NEEDED" in line] == ["libc.so.6"]


def test_run_passes_arguments_and_exit_status_and_keeps_user_hints(tmp_path):
    script = 'cat "$ROMIO_HINTS"; printf "<%s>" "$GFORTRAN_UNFORMATTED_BUFFER_SIZE" "$@"; exit 7'
    arguments = ["--help", "", "[a,b]", "--", "--config"]
    result = run_ldfs("run", "--", "sh", "-c", script, "sh", *arguments, expected_status=7)
    hints = "romio_ds_write disable\nromio_cb_write disable\n"
    assert result.stdout == hints + "<><--help><><[a,b]><--><--config>"
    assert "No such file" in run_ldfs("run", "--", tmp_path / "missing", expected_status=1).stderr
    run_ldfs("run", expected_status=2)

    hints_path = tmp_path / "hints"
    environment = {**os.environ, "ROMIO_HINTS": str(hints_path)}
    result = run_ldfs("run", "--", "printenv", "ROMIO_HINTS", env=environment)
    assert result.stdout == f"{hints_path}\n"


def test_run_selects_mpi_io_for_pnetcdf_and_keeps_its_other_hints():
    environment = {**os.environ, "PNETCDF_HINTS": "nc_var_align_size=4"}
    result = run_ldfs("run", "--", "printenv", "PNETCDF_HINTS", env=environment)
    assert result.stdout == "nc_driver=mpiio;nc_var_align_size=4\n"


def test_data_calls_use_shared_memory_and_the_kernel_offset(mounts):
    source = """
        assert os.write(descriptor, b"one") == 3 and not is_in_region(b"one")
        assert os.writev(os.dup(descriptor), [b"t", b"", b"wo"]) == 3 and not is_in_region(b"two")
        assert os.pwrite(descriptor, b"four", 11) == 4 and is_in_region(b"four")
        assert os.pwritev(descriptor, [b"th", b"ree"], 6) == 5 and is_in_region(b"three")
        assert os.lseek(descriptor, 0, os.SEEK_CUR) == 6
        assert os.read(descriptor, 100) == b"threefour"
        assert os.pread(descriptor, 100, 12) == b"our" and is_in_region(b"our")
        buffers = [bytearray(2), bytearray(3)]
        assert os.preadv(descriptor, buffers, 11) == 4 and buffers == [b"fo", b"ur\\0"]
        assert is_in_region(b"four")
        assert os.pread(descriptor, 1, 15) == b""
        assert get_error_number(os.pwrite, descriptor, b"x", -1) == errno.EINVAL
        assert os.writev(descriptor, [b"5"] * 300) == 300 and not is_in_region(b"5" * 300)
        assert os.lseek(descriptor, 0, os.SEEK_CUR) == 315
    """
    run_rank(source, mounts[0] / "file")
    assert (mounts[1] / "file").read_bytes() == b"onetwothreefour" + b"5" * 300


def test_read_repeats_a_payload_that_the_network_has_corrupted(cluster, start_mount, tmp_path):
    source_path = tmp_path / "corrupt.c"
    source_path.write_text(CORRUPTING_RECV_SOURCE)
    library = tmp_path / "corrupt.so"
    subprocess.run(["clang-19", "-shared", "-fPIC", "-o", library, source_path], check=True)
    marker = tmp_path / "marker"
    prefix = ["env", f"LD_PRELOAD={library}", f"MARKER_PATH={marker}"]
    source = """
        data = b"payload." * 5876
        os.pwrite(descriptor, data, 0)
        open(sys.argv[2], "w").close()
        assert os.pread(descriptor, len(data), 0) == data and is_in_region(data)
    """
    run_rank(source, start_mount(cluster.config_path, prefix=prefix).path / "file", marker)
    assert not marker.exists()


def test_write_with_a_wrong_checksum_fails_and_changes_nothing(mounts):
    source = """
        import mmap, socket, struct
        os.pwrite(descriptor, b"intact", 0)
        endpoint = fcntl.ioctl(descriptor, 0x8078D76C, bytes(120))
        connection = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        connection.connect(endpoint[10:118])
        token, [memory], _, _ = socket.recv_fds(connection, 16, 1)
        slot = mmap.mmap(memory, 12 << 20)

        def write_zeros(checksum):
            struct.pack_into("=QII", slot, 0, 0, 32, checksum)
            first_submission = (8 << 20) + (64 << 10) + 80
            struct.pack_into("=III", slot, first_submission, 0, 1, 1)
            step = struct.pack("=QIBBBBQ24xQ", os.fstat(descriptor).st_ino, 1, 0, 0, 0, 1, 1, 1)
            message = fcntl.ioctl(descriptor, 0xC070D774, token + step + bytes(40))
            return struct.unpack_from("=q", message, 104)[0]

        assert write_zeros(0x8A9136AB) == errno.EIO
        assert os.read(descriptor, 100) == b"intact"
        assert write_zeros(0x8A9136AA) == 0
        assert os.read(descriptor, 100) == bytes(26)
        os._exit(0)
    """
    run_rank(source, mounts[0] / "file")


def test_call_longer_than_a_slot(mounts):
    source = """
        data = random.Random(1).randbytes(20_000_000)
        assert os.pwritev(descriptor, [data[:9_000_001], data[9_000_001:]], 4001) == len(data)
        assert os.pread(descriptor, 30_000_000, 4001) == data
    """
    run_rank(source, mounts[0] / "file")
    assert (mounts[1] / "file").read_bytes() == bytes(4001) + random.Random(1).randbytes(20_000_000)


def test_threads_and_children_that_share_an_offset_never_overlap(mounts):
    source = """
        os.write(descriptor, bytes(4700))
        is_child = os.fork() == 0
        assert len(list_regions()) == (0 if is_child else 1)

        def write_records(value):
            for _ in range(10):
                # With this many vectors, the kernel splits the call.
                vector_count = 470 if value % 4 else 1
                os.writev(descriptor, [bytes([value]) * (4700 // vector_count)] * vector_count)

        values = range(41, 81) if is_child else range(1, 41)
        threads = [threading.Thread(target=write_records, args=[value]) for value in values]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        assert len(list_regions()) == 1
        assert is_child or os.wait()[1] == 0
    """
    run_rank(source, mounts[0] / "file")
    contents = (mounts[1] / "file").read_bytes()
    records = [contents[offset : offset + 4700] for offset in range(4700, len(contents), 4700)]
    assert sorted(records) == [bytes([value]) * 4700 for value in range(1, 81) for _ in range(10)]


def test_long_reads_that_share_an_offset_are_disjoint_and_short_only_at_the_end(mounts):
    source = """
        import concurrent.futures, mmap
        records = [bytes([value]) * (2 << 20) for value in range(20)] + [b"x" * (1 << 20)]
        os.pwrite(descriptor, b"".join(records), 0)

        def read_records(_):
            # In aligned memory, the last count is also that of a read whose second request fails.
            buffer = mmap.mmap(-1, 2 << 20)
            return [buffer[:count] for count in iter(lambda: os.readv(descriptor, [buffer]), 0)]

        with concurrent.futures.ThreadPoolExecutor(4) as executor:
            assert sorted(sum(executor.map(read_records, range(4)), [])) == records
        assert os.lseek(descriptor, 0, os.SEEK_CUR) == sum(map(len, records))
    """
    run_rank(source, mounts[0] / "file")


def test_read_keeps_the_length_limit_of_the_kernel(mounts):
    source = """
        import mmap
        os.ftruncate(descriptor, 3 << 30)
        # All vectors share their memory.
        assert os.readv(descriptor, [mmap.mmap(-1, 64 << 20)] * 40) == 0x7FFFF000
    """
    run_rank(source, mounts[0] / "file")


def test_descriptor_survives_exec_and_regions_are_freed(cluster, start_mount):
    mount = start_mount(cluster.config_path)
    source = """
        os.write(descriptor, b"before ")
        os.dup2(descriptor, 1)
        os.execvp("dash", ["dash", "-c", "printf after; grep -q memfd:ldfs-preload /proc/$$/maps"])
    """
    run_rank(source, mount.path / "file")
    assert (mount.path / "file").read_bytes() == b"before after"
    maps = Path(f"/proc/{mount.process.pid}/maps")
    wait_until(lambda: "ldfs-preload" not in maps.read_text(), "the mount has no regions")


def test_descriptor_number_reused_without_close(mounts, tmp_path):
    source = """
        libc = ctypes.CDLL(None)
        libc.fdopen.restype = ctypes.c_void_p
        for target in sys.argv[1:]:
            libc.fclose(ctypes.c_void_p(libc.fdopen(descriptor, b"w")))
            assert os.open(target, os.O_WRONLY | os.O_CREAT) == descriptor
            os.closerange(descriptor + 1, 1000)
            os.pwrite(descriptor, target.encode(), 0)
            assert is_in_region(target.encode()) != target.endswith("local")
    """
    paths = [mounts[0] / "first", tmp_path / "local", mounts[1] / "second", mounts[0] / "third"]
    run_rank(source, *paths)
    assert [path.read_text() for path in paths] == list(map(str, paths))


def test_access_is_limited_to_that_of_the_descriptor(mounts):
    source = """
        os.write(descriptor, b"data")
        assert get_error_number(os.pwrite, os.open(path, os.O_RDONLY), b"x", 0) == errno.EBADF
        assert get_error_number(os.pread, os.open(path, os.O_WRONLY), 1, 0) == errno.EBADF
        assert get_error_number(os.pread, os.open(path, os.O_PATH), 1, 0) == errno.EBADF
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
        os.pwrite(descriptor, b"x", 0)
    """
    run_rank(source, mounts[0] / "file")
    assert (mounts[1] / "file").read_bytes() == b"datax"


def test_copy_file_range_sees_a_preloaded_extension(mounts):
    source = """
        target = os.open(path + ".copy", os.O_WRONLY | os.O_CREAT)
        os.pwrite(descriptor, b"data", 0)
        assert os.copy_file_range(descriptor, target, 100) == 4
    """
    run_rank(source, mounts[0] / "file")
    assert (mounts[1] / "file.copy").read_bytes() == b"data"


@pytest.mark.parametrize(
    ("route", "prefix"), [("kernel", ()), ("split", ()), ("split", WITHOUT_TRACING), ("region", ())]
)
def test_failed_write_keeps_the_offset_and_shows_in_fsync_and_close(
    cluster, start_mount, start_rank, route, prefix
):
    set_config_value(cluster.config_path, "timeout", "3s")
    source = """
        input("\\n")
        calls = {
            "kernel": lambda: os.write(descriptor, b"data"),
            "split": lambda: os.writev(descriptor, [b"data"] * 300),
            "region": lambda: os.pwritev(descriptor, [b"data"] * 300, 0),
        }
        assert get_error_number(calls[sys.argv[2]]) == errno.ETIMEDOUT
        assert is_in_region(b"data") == (sys.argv[2] == "region")
        assert os.lseek(descriptor, 0, os.SEEK_CUR) == 0
        assert get_error_number(os.fsync, descriptor) == errno.ETIMEDOUT
        assert get_error_number(os.close, descriptor) == errno.ETIMEDOUT
    """
    rank = start_rank(source, start_mount(cluster.config_path, prefix=prefix).path / "file", route)
    cluster.kill(*cluster.get_node_names("server"))
    finish_rank(rank)


@pytest.mark.parametrize("prefix", [(), WITHOUT_TRACING], ids=["traceable", "untraceable"])
@pytest.mark.parametrize(("vector_count", "vector_length"), [(600, 1), (1, 3 << 19)])
def test_write_at_the_file_offset_keeps_its_pieces_whole(
    cluster, start_mount, prefix, vector_count, vector_length
):
    source = """
        vector_count, vector_length, offset = map(int, sys.argv[2:])
        resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 40, 1 << 40))
        for value in b"ab" * 30:
            os.lseek(descriptor, offset, os.SEEK_SET)
            count = os.writev(descriptor, [bytes([value]) * vector_length] * vector_count)
            assert count == vector_count * vector_length
    """
    length = vector_count * vector_length
    offset = (2 << 20) - length - 1
    path = start_mount(cluster.config_path, prefix=prefix).path / "file"
    remote = cluster.connect().open("/file")
    command = make_rank_command(source, path, *map(str, (vector_count, vector_length, offset)))
    with subprocess.Popen(command) as rank:
        while rank.poll() is None:
            piece = remote.pread(1 << 20, max(offset, 1 << 20))
            assert piece[:1] == piece[-1:]
    assert rank.returncode == 0
    assert path.read_bytes() == bytes(offset) + b"b" * length


@pytest.mark.parametrize("prefix", [(), WITHOUT_TRACING], ids=["traceable", "untraceable"])
def test_short_write_stores_exactly_its_count(cluster, start_mount, prefix):
    source = """
        limit = 10_000_001
        resource.setrlimit(resource.RLIMIT_FSIZE, (limit, limit))
        assert os.write(descriptor, random.Random(1).randbytes(12_000_000)) == limit
        assert os.lseek(descriptor, 0, os.SEEK_CUR) == os.fstat(descriptor).st_size == limit
        assert get_error_number(os.write, descriptor, b"x") == errno.EFBIG
        assert os.pwrite(descriptor, b"x", limit) == 1  # This bypasses the kernel's limit.
    """
    path = start_mount(cluster.config_path, prefix=prefix).path / "file"
    run_rank(source, path)
    assert path.read_bytes() == random.Random(1).randbytes(12_000_000)[:10_000_001] + b"x"


def test_killed_mount_fails_calls_and_its_replacement_is_attached(cluster, start_mount, start_rank):
    source = """
        os.write(descriptor, b"old")
        input("\\n")
        assert get_error_number(os.write, descriptor, b"x") == errno.ENOTCONN
        assert get_error_number(os.pwrite, descriptor, b"x", 0) == errno.ENOTCONN
        get_error_number(os.close, descriptor)
        descriptor = os.open(input("\\n"), os.O_WRONLY)
        os.pwrite(descriptor, b"n", 0)
        os.pwrite(descriptor, b"ew", 1)
        assert is_in_region(b"ew")
    """
    mount = start_mount(cluster.config_path)
    rank = start_rank(source, mount.path / "file")
    mount.kill()
    rank.stdin.write(b"\n")
    assert rank.stdout.readline() == b"\n"
    path = start_mount(cluster.config_path).path / "file"
    rank.stdin.write(bytes(path))
    finish_rank(rank)
    assert path.read_bytes() == b"new"


def test_slot_of_a_killed_mount_keeps_its_bytes(cluster, start_mount, start_rank):
    # The mount's sockets can send those pages after its death.
    source = """
        os.pwrite(descriptor, b"older", 0)
        input("\\n")
        assert get_error_number(os.pwrite, descriptor, b"first", 0) == errno.ECONNABORTED
        assert get_error_number(os.pwrite, descriptor, b"later", 0) == errno.ENOTCONN
        assert is_in_region(b"first")
    """
    mount = start_mount(cluster.config_path)
    rank = start_rank(source, mount.path / "file")
    with pause_process(mount.process.pid):
        start_blocked_write(rank)
        mount.process.kill()
    mount.kill()
    assert rank.wait(DEFAULT_TIMEOUT) == 0


def test_w3_queued_write_of_a_killed_rank_never_replaces_a_later_write(
    cluster, start_mount, start_rank
):
    mount = start_mount(cluster.config_path)
    rank = start_rank(KILLED_RANK_SOURCE, mount.path / "file")
    with pause_process(mount.process.pid):
        start_blocked_write(rank)
        kill_rank(rank)
        cluster.connect().open("/file").pwrite(b"newer", 0)
    rank.wait(DEFAULT_TIMEOUT)
    assert (mount.path / "file").read_bytes() == b"newer"


@pytest.mark.parametrize("waits_for_exit", [False, True])
def test_w3_mount_returns_no_ticket_for_a_killed_rank(
    start_cluster, start_mount, start_rank, waits_for_exit
):
    cluster = start_cluster(servers=1, replicas=1)
    mount = start_mount(cluster.config_path)
    with (mount.path / "file").open("wb") as observer:
        rank = start_rank(KILLED_RANK_SOURCE, mount.path / "file")
        # This is above the mount's fence, so the rank's next write needs a ticket.
        cluster.connect().open("/file").pwrite(b"newer", 0)
        # With the manager paused too, no epoch changes.
        with (
            pause_process(cluster.get_pid("manager-0")),
            pause_process(cluster.get_pid("server-0")),
        ):
            start_blocked_write(rank)
            # The mount reads requests in order, so it has the write once it answers this ioctl.
            assert not observer.isatty()
            if waits_for_exit:
                kill_rank(rank)
            else:
                rank.kill()
                # The thread waits uninterruptibly once it has reported the signal to the mount.
                status = Path(f"/proc/{rank.pid}/status")
                wait_until(
                    lambda: "disk sleep" in status.read_text() or "cancelled" in mount.read_log(),
                    "the signal is reported",
                )
                assert not observer.isatty()
        rank.wait(DEFAULT_TIMEOUT)
        assert re.search("has exited|cancelled its call", mount.read_log())
    assert (mount.path / "file").read_bytes() == b"newer"
