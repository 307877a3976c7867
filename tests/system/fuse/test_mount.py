"""Ordinary system calls and tools on two mounts, and the mount's life cycle."""

import configparser
import ctypes
import errno
import os
import shlex
import signal
import stat
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.build import LIBRARY_DIRECTORY, REPOSITORY_ROOT
from harness.mount import APPLICATION_DIRECTORY, is_mounted
from harness.process import DEFAULT_TIMEOUT, wait_until


@pytest.mark.usefixtures("start_mount")
def test_command_returns_once_mounted(cluster, tmp_path):
    path = tmp_path / "detached"
    assert "mount point" in cluster.run("mount", path, expected_status=1).stderr
    assert "mount point" in cluster.run("mount", cluster.config_path, expected_status=1).stderr
    path.mkdir()
    cluster.run("mount", path)
    try:
        assert is_mounted(path)
        (path / "file").write_bytes(b"data")
    finally:
        subprocess.run(["fusermount3", "-u", path], check=True)
    assert cluster.connect().open("/file").pread(10, 0) == b"data"


def test_systemd_unit_clears_the_mount_of_a_killed_process(cluster, start_mount):
    mount = start_mount(cluster.config_path)
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(REPOSITORY_ROOT / "packaging/systemd/ldfs-mount@.service")
    cleanup_command = shlex.split(unit["Service"]["ExecStopPost"].replace("%f", str(mount.path)))
    mount.process.kill()
    mount.process.wait()
    try:
        assert "fusermount3 -uz" in cluster.run("mount", mount.path, expected_status=1).stderr
    finally:
        subprocess.run(cleanup_command, check=True)
    assert not is_mounted(mount.path)
    subprocess.run(cleanup_command, check=True)  # It also runs after a clean unmount.


@pytest.mark.sanitizer
def test_other_mount_sees_names_and_attributes_at_once(mounts):
    local, remote = (mount / "directory" for mount in mounts)
    assert not remote.exists()
    local.mkdir(0o750)
    (local / "file").write_bytes(b"0123456789")
    (local / "link").symlink_to("file")
    assert stat.filemode(remote.stat().st_mode) == "drwxr-x---"
    assert (remote / "link").read_bytes() == b"0123456789"

    os.truncate(local / "file", 4)
    (local / "file").chmod(0o600)
    os.utime(local / "file", ns=(-1_500_000_000, 7_000_000_001))
    status = (remote / "file").stat()
    assert (status.st_size, status.st_mode, status.st_blksize) == (4, 0o100600, 4096)
    assert (status.st_atime_ns, status.st_mtime_ns) == (-1_500_000_000, 7_000_000_001)

    (local / "file").write_bytes(b"x")
    assert (remote / "file").read_bytes() == b"x"
    with pytest.raises(OSError, match=os.strerror(errno.ENOTEMPTY)):
        remote.rmdir()
    for path in local.iterdir():
        path.unlink()
    remote.rmdir()
    assert not local.exists()
    space = os.statvfs(mounts[0])
    assert 0 < space.f_bavail <= space.f_blocks
    assert 0 < space.f_favail <= space.f_files


def test_mknod_creates_only_regular_files(mounts):
    os.mknod(mounts[0] / "file", stat.S_IFREG | 0o600)
    status = (mounts[1] / "file").stat()
    assert (status.st_mode, status.st_size) == (0o100600, 0)
    (mounts[0] / "file").write_bytes(b"data")
    with pytest.raises(FileExistsError):
        os.mknod(mounts[1] / "file")
    assert (mounts[1] / "file").read_bytes() == b"data"
    with pytest.raises(PermissionError):
        os.mkfifo(mounts[0] / "fifo")


def test_fallocate_fails_if_the_range_exceeds_the_free_space(mounts):
    space = os.statvfs(mounts[0])
    capacity, free_bytes = space.f_blocks * space.f_frsize, space.f_bavail * space.f_frsize
    with (mounts[0] / "file").open("wb") as file:
        for length in (2 * capacity, (capacity + free_bytes) // 2):
            with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
                os.posix_fallocate(file.fileno(), 0, length)
        assert os.fstat(file.fileno()).st_size == 0
        os.posix_fallocate(file.fileno(), 0, free_bytes // 2)
        os.posix_fallocate(file.fileno(), 2 * capacity, 4096)  # The hole needs no space.
        assert os.fstat(file.fileno()).st_size == 2 * capacity + 4096
        with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
            os.posix_fallocate(file.fileno(), 0, 2 * capacity)


def test_close_updates_modification_time_unless_it_was_set(mounts):
    local, remote = (mount / "file" for mount in mounts)
    with local.open("wb", 0) as file:
        file.write(b"data")
        os.utime(file.fileno(), (1000, 1000))
    assert remote.stat().st_mtime == 1000
    with local.open("r+b", 0) as file:
        file.write(b"more")
    assert remote.stat().st_mtime > 1000


@pytest.mark.sanitizer
def test_concurrent_creates_and_paged_listing(mounts):
    paths = [mounts[index % 2] / f"{index:0100}" for index in range(600)]
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda path: path.open("xb").close(), paths))
        assert [path.name for path in mounts[0].iterdir()] == [path.name for path in paths]
        list(executor.map(os.unlink, paths))
    assert not list(mounts[1].iterdir())


@pytest.mark.parametrize(
    ("file_count", "indexes"),
    [(600, [10, 590, 300]), (20, [0, 10, 0, 0, 15, 1])],
    ids=["pages", "start"],
)
def test_saved_directory_positions_survive_unlinks(mounts, file_count, indexes):
    paths = [mounts[0] / f"{index:0200}" for index in range(file_count)]
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda path: path.open("xb").close(), paths))
    libc = ctypes.CDLL(None)
    libc.opendir.restype = libc.readdir.restype = ctypes.c_void_p
    stream = ctypes.c_void_p(libc.opendir(bytes(mounts[0])))
    name_offset = 19  # Of d_name in struct dirent.

    def read_entry():
        position, entry = libc.telldir(stream), libc.readdir(stream)
        return entry and (position, ctypes.string_at(entry + name_offset))

    try:
        entries = list(iter(read_entry, None))
        assert len(entries) == file_count + 2
        for path in paths[:5]:
            path.unlink()
        for index in indexes:
            libc.seekdir(stream, ctypes.c_long(entries[index][0]))
            assert read_entry() == entries[index]
        libc.rewinddir(stream)
        assert len(list(iter(read_entry, None))) == len(entries) - 5
    finally:
        libc.closedir(stream)


def test_open_never_misses_a_file_that_is_being_replaced(mounts):
    def publish_versions():
        for _ in range(100):
            (mounts[0] / "new").touch()
            (mounts[0] / "new").rename(mounts[0] / "file")

    (mounts[0] / "file").touch()
    with ThreadPoolExecutor(1) as executor:
        publisher = executor.submit(publish_versions)
        while not publisher.done():
            try:
                os.close(os.open(mounts[1] / "file", os.O_RDONLY))
            except OSError as error:  # The kernel repeats the lookup only once.
                assert error.errno == errno.ESTALE
        publisher.result()


@pytest.mark.xfail(
    reason="K43: the kernel repeats the lookup only once", raises=AssertionError, strict=False
)
def test_open_of_a_file_that_is_replaced_repeatedly_succeeds(cluster, start_mount):
    writer, reader = (start_mount(cluster.config_path) for _ in range(2))
    deadline = time.monotonic() + 10

    def open_repeatedly():
        while time.monotonic() < deadline:
            try:
                os.close(os.open(reader.path / "file", os.O_RDONLY))
            except OSError as error:
                if error.errno != errno.ESTALE:
                    raise
                return error
        return None

    (writer.path / "file").touch()
    with ThreadPoolExecutor(1) as executor:
        opener = executor.submit(open_repeatedly)
        while not opener.done():
            # The pauses put replacements between the lookups and the opens of one call.
            reader.process.send_signal(signal.SIGSTOP)
            try:
                (writer.path / "new").touch()
                (writer.path / "new").rename(writer.path / "file")
            finally:
                reader.process.send_signal(signal.SIGCONT)
            time.sleep(0.0002)
    assert opener.result() is None


def test_open_file_works_after_rename_and_without_managers(cluster, mounts):
    with (mounts[0] / "old").open("w+b", 0) as file:
        (mounts[1] / "old").rename(mounts[1] / "new")
        file.write(b"first ")
        os.fchmod(file.fileno(), 0o640)
        cluster.kill("manager-0")
        file.write(b"second part")
        file.truncate(12)
        status = os.fstat(file.fileno())
        assert (status.st_size, status.st_mode) == (12, 0o100640)
        assert file.seek(0, os.SEEK_END) == 12
        assert os.pread(file.fileno(), 100, 0) == b"first second"
        os.fsync(file)
    cluster.start("manager-0")
    assert (mounts[1] / "new").read_bytes() == b"first second"


def test_open_works_without_servers_and_unlink_waits_for_them(cluster, mounts):
    (mounts[0] / "kept").write_bytes(b"old")
    (mounts[0] / "removed").write_bytes(b"old")
    servers = cluster.get_node_names("server")
    cluster.kill(*servers)
    descriptor = os.open(mounts[1] / "kept", os.O_WRONLY)
    with subprocess.Popen(["unlink", mounts[1] / "removed"]) as removal:
        assert mounts[0] / "kept" in mounts[0].iterdir()
        assert removal.poll() is None
        cluster.start(*servers)
    assert removal.returncode == 0
    os.write(descriptor, b"new")
    os.close(descriptor)
    assert (mounts[0] / "kept").read_bytes() == b"new"


@pytest.mark.sanitizer
def test_command_line_tools(mounts):
    subprocess.run([APPLICATION_DIRECTORY / "command_line_tools.sh", *mounts], check=True)


@pytest.mark.parametrize("kind", ["classic", "netCDF-4"])
def test_ncdump(mounts, kind):
    text = "netcdf state { dimensions: x = 3; variables: int t(x); data: t = 4, 5, 6; }"
    command = ["ncgen", "-k", kind, "-o", mounts[0] / "state.nc"]
    subprocess.run(command, input=text, text=True, check=True)
    assert "t = 4, 5, 6" in subprocess.check_output(["ncdump", mounts[1] / "state.nc"], text=True)


@pytest.mark.parametrize("change", ["extend", "unlink", "rename", "replace", "symlink"])
def test_open_with_create_sees_change_since_recent_lookup(mounts, change):
    local, remote, other = mounts[0] / "file", mounts[1] / "file", mounts[1] / "other"
    other.write_bytes(b"other")
    local.touch()
    if change == "extend":
        remote.write_bytes(b"other")
    elif change == "rename":
        remote.rename(other)
    elif change == "replace":
        other.rename(remote)
    else:
        remote.unlink()
    if change == "symlink":
        remote.symlink_to("other")
    descriptor = os.open(local, os.O_RDWR | os.O_CREAT)
    # copy_file_range ends at the size that the kernel has cached.
    with (mounts[0] / "copy").open("wb") as copy:
        assert os.copy_file_range(descriptor, copy.fileno(), 100) == remote.stat().st_size
    assert os.fstat(descriptor).st_ino == remote.stat().st_ino
    os.close(descriptor)


@pytest.mark.sanitizer
@pytest.mark.parametrize("is_preloaded", [False, True])
def test_many_ranks_on_one_mount_survive_server_crash(cluster, mounts, is_preloaded):
    program = LIBRARY_DIRECTORY.parent / "bin/ldfs"  # Without sanitizers, which forbid preloading.
    bench = [*([program, "run", "--"] if is_preloaded else []), program, "bench"]
    options = ["/state", "--size=128MiB", f"--posix={mounts[0]}"]
    path = mounts[1] / "state"
    path.touch()
    with subprocess.Popen([*bench, "checkpoint", *options, "--writers=24"]) as checkpoint:
        wait_until(lambda: path.stat().st_size > 2**23, "the checkpoint has started")
        cluster.kill("server-1")
    assert checkpoint.returncode == 0
    subprocess.run(
        [*bench, "restore", *options, "--readers=20"], check=True, timeout=DEFAULT_TIMEOUT
    )


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_PATH], ids=["open", "path"])
@pytest.mark.parametrize("remover_index", [0, 1], ids=["local", "remote"])
def test_fstat_of_a_removed_directory(mounts, flags, remover_index):
    (mounts[0] / "staging").mkdir()
    descriptor = os.open(mounts[0] / "staging", flags)
    try:
        (mounts[0] / "staging").chmod(0o750)
        (mounts[remover_index] / "staging").rmdir()
        status = os.fstat(descriptor)
    finally:
        os.close(descriptor)
    assert (status.st_nlink, status.st_mode) == (0, stat.S_IFDIR | 0o750)
    assert not (mounts[0] / "staging").exists()
