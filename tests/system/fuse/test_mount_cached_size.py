"""The kernel's cached size hides no data, and its sentinel shows in no result."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import shutil
import struct
import subprocess
import termios
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.mount import WITHOUT_TRACING, build_application
from harness.mount_scripts import run_script, start_script
from harness.mpi import LDFS_RUN
from harness.process import DEFAULT_TIMEOUT, wait_until


def check_cached_size(mounts, prefix, *arguments):
    paths = [mount / "file" for mount in mounts]
    command = [*prefix, build_application("cached_size"), *arguments, *paths]
    subprocess.run(command, check=True, timeout=DEFAULT_TIMEOUT)
    paths[0].unlink(missing_ok=True)


@pytest.mark.sanitizer
@pytest.mark.parametrize("call", ["mmap", "copy_file_range", "libaio", "sendfile"])
def test_fstat_refreshes_the_size_during_stat(mounts, call):
    check_cached_size(mounts, [], "remote_extension+fstat+concurrent_stat", call)


def test_preload_library_refreshes_the_size_during_stat(mounts):
    for call in ("mmap", "copy_file_range", "libaio", "sendfile"):
        check_cached_size(mounts, LDFS_RUN, "remote_extension+concurrent_stat", call)


def test_mapping_includes_the_extension_by_its_descriptor(mounts):
    for call in ("fallocate", "copy_file_range"):
        check_cached_size(mounts, [], "own_extension", call)


def test_seek_during_the_close_of_a_mapped_file_returns_no_sentinel(mounts):
    check_cached_size(mounts, [], "seek_end", "concurrent")


def test_file_that_was_opened_without_its_size_is_not_empty(cluster, mounts):
    (mounts[0] / "file").write_bytes(b"data")
    cluster.pause(*cluster.get_node_names("server"))
    descriptor = os.open(mounts[1] / "file", os.O_RDONLY)
    cluster.resume(*cluster.get_node_names("server"))
    with (mounts[1] / "copy").open("wb") as copy:
        assert os.copy_file_range(descriptor, copy.fileno(), 100) == 4
    os.close(descriptor)


def test_preloaded_call_at_the_file_offset_of_an_append_follows_it_or_fails(descriptors):
    local, remote = descriptors
    os.pwritev(local, [b"first\n"], -1, os.RWF_APPEND)
    subprocess.run([*LDFS_RUN, "dash", "-c", "echo second"], stdout=local, check=True)
    source = """
        descriptor, offset = os.open(sys.argv[1], os.O_WRONLY), int(sys.argv[2])
        assert get_error_number(os.pwrite, descriptor, b"x", offset) == errno.EFBIG
        assert get_error_number(os.pwrite, descriptor, bytes(9 << 20), offset) == errno.EFBIG
        assert get_error_number(os.ftruncate, descriptor, offset) == errno.EFBIG
    """
    run_script(LDFS_RUN, source, f"/proc/{os.getpid()}/fd/{local}", os.lseek(local, 0, os.SEEK_CUR))
    assert os.pread(remote, 100, 0) == b"first\nsecond\n"


@pytest.mark.sanitizer
@pytest.mark.skipif(os.geteuid() != 0, reason="only root can drop a capability of a mount")
def test_untraceable_sendfile_during_stat_stops_at_the_end_of_the_file(cluster, start_mount):
    source = """
        descriptor = os.open(sys.argv[1], os.O_PATH)
        print()
        while True:
            os.fstat(descriptor)
    """
    path = start_mount(cluster.config_path, prefix=WITHOUT_TRACING).path / "file"
    path.write_bytes(b"x" * 1000)
    with contextlib.ExitStack() as stack:
        for _ in range(2):
            stack.enter_context(start_script([], source, path))
        copy = stack.enter_context(os.fdopen(os.memfd_create("copy"), "wb"))
        for _ in range(50):
            # With the mapping, the mount cannot tell the page reads from page faults.
            with (
                path.open("r+b", buffering=0) as file,
                mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE),
            ):
                assert os.sendfile(copy.fileno(), file.fileno(), 0, 1 << 20) == 1000


@pytest.mark.skipif(os.geteuid() != 0, reason="a network namespace needs root")
def test_preload_library_refreshes_the_size_without_shared_memory(mounts):
    # The size limit excludes a region of the process's own, and the namespace one of the mount's.
    prefix = ["unshare", "--net", "prlimit", f"--fsize={100 << 20}", *LDFS_RUN]
    check_cached_size(mounts, prefix, "remote_extension", "mmap")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can drop a capability of a mount")
def test_untraceable_seek_works_after_a_lazy_unmount(cluster, start_mount):
    mount = start_mount(cluster.config_path, prefix=WITHOUT_TRACING)
    try:
        with (mount.path / "file").open("wb", buffering=0) as file:
            file.write(b"data")
            subprocess.run(["fusermount3", "-uz", mount.path], check=True)
            assert file.seek(0, os.SEEK_END) == 4
    finally:
        mount.process.wait(DEFAULT_TIMEOUT)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can drop a capability of a mount")
def test_untraceable_seek_works_while_a_create_waits_for_a_manager(cluster, start_mount):
    source = "wait_for_test(); os.open(sys.argv[1], os.O_CREAT)"
    path = start_mount(cluster.config_path, prefix=WITHOUT_TRACING).path
    with (
        (path / "file").open("wb", buffering=0) as file,
        start_script([], source, path / "new") as creator,
    ):
        file.write(b"data")
        cluster.pause("manager-0")
        try:
            creator.resume_until_blocked()
            assert file.seek(0, os.SEEK_END) == 4
        finally:
            cluster.resume("manager-0")


def test_unmount_can_follow_a_close_at_once(cluster, start_mount):
    if os.geteuid() != 0:
        pytest.skip("only root can call umount")
    mount = start_mount(cluster.config_path)
    (mount.path / "file").write_bytes(b"data")
    libc = ctypes.CDLL(None, use_errno=True)
    assert libc.umount(bytes(mount.path)) == 0, os.strerror(ctypes.get_errno())
    assert mount.process.wait(DEFAULT_TIMEOUT) == 0


@pytest.mark.parametrize("is_traceable", [True, False], ids=["traceable", "untraceable"])
def test_opens_in_a_server_outage_do_not_wait_for_each_other(
    cluster, start_mount, under_yama, is_traceable
):
    """The kernel locks the directory during each lookup, which used to wait 0.5 s for the size."""
    local = start_mount(cluster.config_path, prefix=() if is_traceable else under_yama)
    remote = start_mount(cluster.config_path)
    paths = [local.path / str(index) for index in range(40)]
    for path in paths:
        (remote.path / path.name).write_bytes(b"data")
    cluster.pause(*cluster.get_node_names("server"))
    with ThreadPoolExecutor(len(paths)) as executor:
        descriptors = list(
            executor.map(lambda path: os.open(path, os.O_WRONLY | os.O_CREAT), paths)
        )
    cluster.resume(*cluster.get_node_names("server"))
    for descriptor in descriptors:
        os.close(descriptor)
    timeout_count = local.read_log().count("the size query of a lookup timed out after 500ms")
    assert timeout_count < len(paths) / 2
    assert is_traceable or timeout_count > 0  # The lookups of an untraceable caller need the size.


def test_open_just_after_a_server_outage_finds_the_size(cluster, mounts):
    for name in ("grown", "truncated"):
        (mounts[0] / name).write_bytes(b"data")
    cluster.pause(*cluster.get_node_names("server"))
    assert os.access(mounts[0] / "grown", os.F_OK)
    cluster.resume(*cluster.get_node_names("server"))
    for name, size in (("grown", 10), ("truncated", 1)):
        os.truncate(mounts[1] / name, size)
        descriptor = os.open(mounts[0] / name, os.O_WRONLY | os.O_APPEND)
        os.write(descriptor, b"x")
        offset = os.lseek(descriptor, 0, os.SEEK_CUR)
        os.close(descriptor)
        assert offset == size + 1


def check_copies_of_growing_file(paths, appender_index, call):
    """Copy the end of `paths[0]` to the mount of `paths[1]`, which names the same file."""
    appender = """
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
        print()
        while True:
            os.write(descriptor, b"x" * 100)
    """
    observer = "print()\nwhile True: os.stat(sys.argv[1])"
    with (
        start_script([], appender, paths[appender_index]),
        start_script([], observer, paths[0]),
        start_script([], observer, paths[0]),
        paths[1].with_name("copy").open("w+b") as copy,
    ):
        for _ in range(150):
            with paths[0].open("rb") as file:
                offset = os.fstat(file.fileno()).st_size - 100
                try:
                    if call == "sendfile":
                        os.lseek(copy.fileno(), 0, os.SEEK_SET)
                        count = os.sendfile(copy.fileno(), file.fileno(), offset, 65536)
                    else:
                        count = os.copy_file_range(file.fileno(), copy.fileno(), 65536, offset, 0)
                except OSError as error:
                    assert error.errno in {errno.EINVAL, errno.EXDEV}
                    continue
            assert count >= 100
            assert os.pread(copy.fileno(), count, 0) == b"x" * count


@pytest.mark.parametrize("is_traceable", [True, False], ids=["traceable", "untraceable"])
@pytest.mark.parametrize("appender_index", [0, 1], ids=["local", "remote"])
@pytest.mark.parametrize("call", ["copy_file_range", "sendfile"])
def test_copy_of_a_growing_file_to_another_mount_has_no_zeros(
    cluster, start_mount, is_traceable, appender_index, call
):
    if not is_traceable and os.geteuid() != 0:
        pytest.skip("only root can start a mount with fewer capabilities")
    prefix = () if is_traceable else WITHOUT_TRACING
    paths = [start_mount(cluster.config_path, prefix=prefix).path / "file" for _ in range(2)]
    paths[0].write_bytes(b"x" * 5000)
    check_copies_of_growing_file(paths, appender_index, call)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can restrict a mount")
@pytest.mark.xfail(reason="N101: it equals a page fault", strict=False, raises=AssertionError)
def test_untraceable_copy_of_a_mapped_growing_file_has_no_zeros(
    cluster, start_mount, without_fanotify
):
    prefix = [*WITHOUT_TRACING, *without_fanotify]
    paths = [start_mount(cluster.config_path, prefix=prefix).path / "file" for _ in range(2)]
    paths[0].write_bytes(b"x" * 5000)
    with paths[0].open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY):
        check_copies_of_growing_file(paths, appender_index=1, call="sendfile")


def test_padded_page_of_a_mapping_is_never_cached_under_the_sentinel(mounts):
    """sendfile would copy the padding without a request."""
    observer = (
        "descriptor = os.open(sys.argv[1], os.O_PATH)\nprint()\nwhile True: os.fstat(descriptor)"
    )
    source = """
        AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_SIZE = 0x1000, 0x4000, 0x200
        status = ctypes.create_string_buffer(256)
        for _ in range(100):
            with open(sys.argv[1]) as file:
                with mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY) as mapping:
                    mapping.read_byte()
                    flags = AT_EMPTY_PATH | AT_STATX_DONT_SYNC
                    assert libc.statx(file.fileno(), b"", flags, STATX_SIZE, status) == 0
                    assert struct.unpack_from("Q", status, 40) == (4,)
    """
    path = mounts[0] / "file"
    path.write_bytes(b"data")
    with start_script([], observer, path), start_script([], observer, path):
        run_script([], source, path)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can drop a capability of a mount")
def test_untraceable_program_runs_from_the_mount(cluster, start_mount):
    path = start_mount(cluster.config_path, prefix=WITHOUT_TRACING).path / "program"
    shutil.copy("/bin/true", path)
    subprocess.run([path], check=True)
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE) as mapping:
        assert mapping[:] == file.read()


@pytest.mark.parametrize("prefix", [(), WITHOUT_TRACING], ids=["traceable", "untraceable"])
def test_page_fault_does_not_wait_for_a_seek(cluster, start_mount, prefix):
    if prefix and os.geteuid() != 0:
        pytest.skip("only root can drop a capability of a mount")
    seeker = """
        print()
        while True:
            with open(sys.argv[1], "r+b", buffering=0) as file:
                file.seek(0, os.SEEK_END)
    """
    mapper = """
        for _ in range(250):
            with open(sys.argv[1]) as file:
                mapping = mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE)
            with mapping:
                assert mapping[:] == b"x" * 5000
    """
    mount = start_mount(cluster.config_path, prefix=prefix)
    path = mount.path / "file"
    path.write_bytes(b"x" * 5000)
    with start_script([], seeker, path):
        run_script([], mapper, path)
    assert mount.find_deadlock_timeouts() == []


def count_unread_bytes(file, offset):
    file.seek(offset)
    return struct.unpack("i", fcntl.ioctl(file, termios.FIONREAD, bytes(4)))[0]


def test_fionread_of_a_reader_is_exact(mounts):
    local, remote = (mount / "file" for mount in mounts)
    remote.touch()
    for size in (3500 << 20, 100, 100):
        os.truncate(remote, size)
        with local.open("rb", buffering=0) as file:
            assert count_unread_bytes(file, size - 60) == 60
    with local.open("rb", buffering=0) as file:
        os.truncate(remote, 200)
        with local.open("rb", buffering=0) as second:
            assert count_unread_bytes(second, 0) == 200
        os.truncate(remote, 300)
        local.stat()
        wait_until(lambda: count_unread_bytes(file, 0) == 300, "it follows the size")
        with local.open("r+b", buffering=0) as writer:
            writer.write(bytes(400))
            assert count_unread_bytes(file, 300) < 0  # libstdc++ then uses fstat.


@pytest.mark.xfail(reason="N175: a writer's sentinel does not follow the size", strict=True)
def test_fionread_of_a_writer_is_exact(mounts):
    with (mounts[0] / "file").open("w+b", buffering=0) as file:
        file.write(bytes(100))
        assert count_unread_bytes(file, 0) == 100


@pytest.fixture
def open_32_bit(tmp_path):
    # The calls open and openat of i386, without O_LARGEFILE.
    source = """
        #include <unistd.h>
        int main(int count, char** arguments) {
          int result = 0;
          for (int index = 0; index < (count > 2 ? 1 : 100) && result >= 0; ++index) {
            if (arguments[1][1] == 'b')
              asm volatile("int $0x80" : "=a"(result) : "a"(5), "b"("file"), "c"(0));
            else
              asm volatile("int $0x80" : "=a"(result) : "a"(295), "b"(-100), "c"("file"), "d"(0));
            close(result);
          }
          return result < 0 ? -result : 0;
        }
    """
    program = tmp_path / "open_32_bit"
    command = ["clang-19", "-no-pie", "-xc", "-o", program, "-"]
    subprocess.run(command, input=source, text=True, check=True)
    return program


@pytest.mark.parametrize("mode", ["rb", "r+b"])
def test_32_bit_program_opens_a_file_that_is_open(mounts, open_32_bit, mode):
    (mounts[1] / "file").write_bytes(b"data")

    def open_repeatedly(mount):
        subprocess.run([open_32_bit, mode], cwd=mount, check=True, timeout=DEFAULT_TIMEOUT)

    with (mounts[0] / "file").open(mode):
        open_repeatedly(mounts[0])
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(open_repeatedly, [mounts[1]] * 4))


def test_first_32_bit_open_succeeds_beside_other_opens(mounts, open_32_bit):
    def open_repeatedly(path, process):
        while not process.done():
            path.open("rb").close()

    for index in range(40):
        directory = mounts[0] / str(index)
        directory.mkdir()
        (mounts[1] / str(index) / "file").touch()
        command = [open_32_bit, "rb", "once"]
        with ThreadPoolExecutor(3) as executor:
            process = executor.submit(
                subprocess.call, command, cwd=directory, timeout=DEFAULT_TIMEOUT
            )
            list(executor.map(open_repeatedly, [directory / "file"] * 2, [process] * 2))
        assert process.result() == 0


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can drop a capability of a mount")
@pytest.mark.xfail(reason="N174: its lookup equals any other", strict=True, raises=AssertionError)
def test_untraceable_32_bit_program_opens_a_file_beside_a_writer(cluster, start_mount, open_32_bit):
    mount = start_mount(cluster.config_path, prefix=WITHOUT_TRACING).path
    with (mount / "file").open("wb"):
        status = subprocess.call([open_32_bit, "rb"], cwd=mount, timeout=DEFAULT_TIMEOUT)
    assert status != errno.EOVERFLOW


def test_open_file_can_be_executed_after_a_remote_chmod(mounts):
    local, remote = (mount / "script" for mount in mounts)
    remote.write_text("#!/bin/sh\n")
    with local.open():
        for _ in range(5):
            remote.chmod(0o755)
            subprocess.run([local], check=True, timeout=DEFAULT_TIMEOUT)
            local.chmod(0o644)


def test_private_mapping_keeps_its_changes_beside_remote_appends(mounts):
    source = """
        def map_file(length, offset):
            protection = mmap.PROT_READ | mmap.PROT_WRITE
            offset = ctypes.c_long(offset)
            return libc.mmap(None, length, protection, mmap.MAP_PRIVATE, local, offset)

        libc.mmap.restype = ctypes.POINTER(ctypes.c_byte)
        remote = os.open(sys.argv[2], os.O_WRONLY | os.O_CREAT)
        os.write(remote, bytes(5000))
        local = os.open(sys.argv[1], os.O_RDONLY)
        data = map_file(1 << 20, 0)
        # These mappings and their copies prolong the truncation after a reply with a new size.
        for _ in range(40_000):
            map_file(1, 1 << 40)
        read_end, write_end = os.pipe()
        for _ in range(5):
            if os.fork() == 0:
                os.close(write_end)
                os._exit(len(os.read(read_end, 1)))
        # This page fault ends the sentinel.
        reader = threading.Thread(target=libc.strlen, args=(data,))
        reader.start()
        offsets = []
        for _ in range(50):
            os.write(remote, bytes(5000))
            offsets.append(os.fstat(local).st_size - 1)
            data[offsets[-1]] = 1
        reader.join()
        assert all(data[offset] == 1 for offset in offsets)
    """
    run_script([], source, *(mount / "file" for mount in mounts))


def test_page_fault_does_not_wait_for_the_sentinel_of_a_growing_file(cluster, start_mount):
    source = """
        import time

        remote = os.open(sys.argv[2], os.O_WRONLY | os.O_APPEND)
        deadline = time.monotonic() + 4
        while time.monotonic() < deadline:
            with open(sys.argv[1], "rb") as file:
                os.write(remote, b"x" * 1500)
                with mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE) as mapping:
                    assert mapping[-1:] == b"x"
    """
    local, remote = (start_mount(cluster.config_path) for _ in range(2))

    def map_repeatedly(name):
        (remote.path / name).touch()
        run_script([], source, local.path / name, remote.path / name)

    with ThreadPoolExecutor(6) as executor:
        list(executor.map(map_repeatedly, "abcdef"))
    assert local.find_deadlock_timeouts() == []


@pytest.mark.xfail(reason="N223: no request precedes it", strict=True, raises=AssertionError)
def test_append_succeeds_below_a_later_size_limit(mounts):
    source = """
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
        resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 40, 1 << 40))
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
        assert get_error_number(os.write, descriptor, b"x") in {None, errno.EFBIG}
    """
    run_script([], source, mounts[0] / "file")
    assert (mounts[1] / "file").read_bytes() == b"x"
