"""A mount that cannot trace its callers serves the page reads that have no fallback."""

import os
import subprocess

import pytest

from harness.mount import WITHOUT_TRACING
from harness.mount_scripts import run_script
from harness.mpi import LDFS_RUN

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0, reason="only root can drop a capability of a mount"
)
KNOWN_FAILURE = pytest.mark.xfail(
    reason="N152: it equals a sendfile", strict=False, raises=subprocess.CalledProcessError
)


@pytest.fixture
def path(request, cluster, start_mount):
    prefix = WITHOUT_TRACING
    if getattr(request, "param", None) == "yama":
        prefix = request.getfixturevalue("under_yama")
    path = start_mount(cluster.config_path, prefix=prefix).path / "lower" / "file"
    path.parent.mkdir()
    path.write_bytes(b"data")
    return path


@pytest.mark.parametrize(
    ("path", "prefix", "opener"),
    [
        pytest.param("no_capability", (), "child", id="plain"),
        pytest.param("no_capability", LDFS_RUN, "child", id="preload"),
        pytest.param("no_capability", (), "parent", id="inherited", marks=KNOWN_FAILURE),
        pytest.param("no_capability", LDFS_RUN, "parent", id="inherited_with_preload"),
        pytest.param("yama", (), "closing_parent", id="inherited_by_the_mapper_only"),
    ],
    indirect=["path"],
)
def test_other_process_reads_an_untouched_mapping(path, prefix, opener):
    source = """
        descriptor = os.open(sys.argv[1], os.O_RDONLY) if sys.argv[2] != "child" else None
        read_end, write_end = os.pipe()
        child_id = os.fork()
        if child_id == 0:
            signal.alarm(60)
            descriptor = descriptor or os.open(sys.argv[1], os.O_RDONLY)
            mapping = mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE)
            address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
            os.write(write_end, struct.pack("PN", address, 4))
            signal.pause()
        try:
            os.close(write_end)
            if sys.argv[2] == "closing_parent":
                os.close(descriptor)
            buffer = ctypes.create_string_buffer(4)
            local, remote = struct.pack("PN", ctypes.addressof(buffer), 4), os.read(read_end, 16)
            one, zero = ctypes.c_ulong(1), ctypes.c_ulong(0)
            assert libc.process_vm_readv(child_id, local, one, remote, one, zero) == 4
            assert buffer.raw == b"data"
        finally:
            os.kill(child_id, signal.SIGKILL)
            os.waitpid(child_id, 0)
    """
    run_script(prefix, source, path, opener)


@pytest.mark.parametrize(
    ("path", "is_absolute"),
    [
        ("no_capability", True),
        pytest.param("no_capability", False, marks=KNOWN_FAILURE),
        ("yama", False),
    ],
    indirect=["path"],
)
def test_overlayfs_copies_a_file_up(path, tmp_path, is_absolute):
    source = """
        top, mount_point, lower = sys.argv[1:]
        assert libc.mount(b"tmpfs", top.encode(), b"tmpfs", 0, None) == 0
        for name in ("upper", "work", "merged"):
            os.mkdir(f"{top}/{name}")
        os.chdir(mount_point)
        options = f"lowerdir={lower},upperdir={top}/upper,workdir={top}/work".encode()
        assert libc.mount(b"overlay", f"{top}/merged".encode(), b"overlay", 0, options) == 0
        with open(f"{top}/merged/file", "r+b") as file:
            assert file.read() == b"data"
    """
    top = tmp_path / "overlay"
    top.mkdir()
    lower = path.parent if is_absolute else path.parent.name
    run_script(["unshare", "--mount"], source, top, path.parent.parent, lower)


@pytest.mark.parametrize("path", ["no_capability", "yama"], indirect=True)
def test_sendfile_with_o_noatime_is_refused_without_an_overlayfs(path):
    source = """
        descriptor, copy = os.open(sys.argv[1], os.O_NOATIME), os.memfd_create("copy")
        assert get_error_number(os.sendfile, copy, descriptor, 0, 4) == errno.EINVAL
    """
    run_script([], source, path)


@pytest.mark.xfail(
    reason="N239: mmap locks the memory map",
    strict=False,
    raises=(AssertionError, subprocess.CalledProcessError),
)
def test_page_fault_does_not_wait_for_another_threads_mmap(cluster, start_mount):
    source = """
        import time

        def start_thread(function, *arguments):
            thread = threading.Thread(target=function, args=arguments)
            thread.start()
            time.sleep(0.1)
            return thread

        def map_file(address=None):
            flags = mmap.MAP_PRIVATE | (0x10 if address else 0)  # MAP_FIXED.
            return libc.mmap(address, 4, mmap.PROT_READ, flags, descriptor, None)

        libc.mmap.restype = ctypes.POINTER(ctypes.c_char)
        descriptor, mount_id = os.open(sys.argv[1], os.O_RDONLY), int(sys.argv[2])
        mapping, other = map_file(), map_file()
        os.kill(mount_id, signal.SIGSTOP)
        if os.fork() == 0:
            time.sleep(0.5)
            os.kill(mount_id, signal.SIGCONT)
            os._exit(0)
        for thread in [start_thread(libc.strlen, mapping), start_thread(map_file, other)]:
            thread.join()
    """
    mount = start_mount(cluster.config_path, prefix=WITHOUT_TRACING)
    (mount.path / "file").write_bytes(b"data")
    run_script([], source, mount.path / "file", mount.process.pid)
    assert mount.find_deadlock_timeouts() == []


def test_overlayfs_knows_the_size_of_a_new_file(mounts, tmp_path):
    source = """
        os.chdir(sys.argv[1])
        options = f"lowerdir={sys.argv[2]}:empty".encode()
        assert libc.mount(b"overlay", b"merged", b"overlay", 0, options) == 0
        count = fcntl.ioctl(os.open("merged/file", os.O_RDONLY), 0x541B, bytes(4))  # FIONREAD
        assert struct.unpack("i", count) == (4,)
    """
    for directory in (tmp_path / "empty", tmp_path / "merged", mounts[1] / "lower"):
        directory.mkdir()
    (mounts[1] / "lower/file").write_bytes(b"data")
    run_script(["unshare", "--mount"], source, tmp_path, mounts[0] / "lower")
