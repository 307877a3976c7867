"""mmap and executing files on a mount, and the calls that could see their pages."""

import errno
import mmap
import os
import random
import shutil
import signal
import subprocess
import sys
import textwrap
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.build import LIBRARY_DIRECTORY
from harness.mount_scripts import start_script
from harness.mpi import LDFS_RUN
from harness.process import DEFAULT_TIMEOUT, wait_for_exit

DATA = random.Random(1).randbytes(300_000)
# Unlike the mmap module, map_file() calls no fstat.
MAPPING_PRELUDE = """
import contextlib, ctypes, errno, fcntl, mmap, os, sys
local, remote = (os.open(f"{mount}/file", os.O_RDWR | os.O_CREAT) for mount in sys.argv[1:])
os.pwrite(remote, b"old", 0)
libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_long

def map_file(descriptor, protection=mmap.PROT_READ, flags=mmap.MAP_SHARED):
    return libc.mmap(None, ctypes.c_size_t(3), protection, flags, descriptor, ctypes.c_long(0))

"""


def run_mapping_script(prefix, source, *mounts):
    command = [*prefix, sys.executable, "-c", MAPPING_PRELUDE + textwrap.dedent(source), *mounts]
    subprocess.run(command, check=True, timeout=DEFAULT_TIMEOUT)


def read_through_pipe(descriptor, call_name):
    """Return the first three bytes, or None if the call is refused."""
    read_end, write_end = os.pipe()
    try:
        if call_name == "sendfile":
            os.sendfile(write_end, descriptor, 0, 3)
        else:
            os.splice(descriptor, write_end, 3, offset_src=0)
        return os.read(read_end, 3)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
        return None
    finally:
        os.close(read_end)
        os.close(write_end)


def test_new_mapping_and_other_calls_return_current_data(mounts, descriptors):
    local, remote = descriptors
    for contents in (b"one", b"two", b"end"):
        os.pwrite(remote, contents + DATA, 0)
        os.lseek(local, 0, os.SEEK_END)
        for call_name in ("sendfile", "splice"):
            assert read_through_pipe(local, call_name) in {contents, None}
        with mmap.mmap(local, 0, access=mmap.ACCESS_COPY) as mapping:
            assert mapping[:] == contents + DATA
            os.pwrite(remote, b"new", 0)
            assert os.pread(local, 3, 0) == b"new"
            with (mounts[0] / "copy").open("w+b") as copy:
                os.copy_file_range(local, copy.fileno(), 3, 0, 0)
                assert copy.read() == b"new"
            with mmap.mmap(local, 0, access=mmap.ACCESS_COPY) as second_mapping:
                assert second_mapping[:3] == b"new"


@pytest.mark.parametrize("call_name", ["sendfile", "splice"])
def test_call_leaves_no_pages(descriptors, call_name):
    local, remote = descriptors
    os.pwrite(local, b"old", 0)
    assert read_through_pipe(local, call_name) in {b"old", None}
    os.pwrite(remote, b"new", 0)
    assert read_through_pipe(local, call_name) in {b"new", None}


@pytest.mark.sanitizer
@pytest.mark.skipif(os.geteuid() != 0, reason="fanotify permission events need root")
@pytest.mark.parametrize("call_name", ["sendfile", "splice"])
def test_call_never_returns_pages_of_a_live_mapping(mounts, call_name):
    def overwrite_and_check(index):
        # Each open follows a last close, after which the mount stops watching the file.
        for _ in range(10):
            with (
                (mounts[1] / str(index)).open("w+b") as remote,
                (mounts[0] / str(index)).open("rb") as local,
            ):
                os.pwrite(remote.fileno(), b"old", 0)
                assert os.pread(local.fileno(), 3, 0) == b"old"
                with mmap.mmap(local.fileno(), 0, access=mmap.ACCESS_COPY) as mapping:
                    for contents in (b"one", b"two", b"end"):
                        assert mapping[:3] != contents
                        os.pwrite(remote.fileno(), contents, 0)
                        assert read_through_pipe(local.fileno(), call_name) in {contents, None}

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(overwrite_and_check, range(4)))


def test_private_changes_survive_other_calls_and_stay_private(cluster, mounts, descriptors):
    local, remote = descriptors
    os.write(remote, DATA)
    with mmap.mmap(local, 0, access=mmap.ACCESS_COPY) as mapping:
        mapping[:3] = b"own"
        assert (mounts[0] / "file").read_bytes() == DATA
        # This lookup gets no size from the servers.
        cluster.pause(*cluster.get_node_names("server"))
        assert os.access(mounts[0] / "file", os.F_OK)
        cluster.resume(*cluster.get_node_names("server"))
        assert mapping[:] == b"own" + DATA[3:]


@pytest.mark.parametrize("prefix", [[], LDFS_RUN], ids=["mount", "preload"])
def test_writable_shared_mapping_is_refused(mounts, prefix):
    source = """
        for flags in (mmap.MAP_SHARED, 3):  # The second is MAP_SHARED_VALIDATE.
            for protection in (mmap.PROT_WRITE, mmap.PROT_READ | mmap.PROT_WRITE):
                assert map_file(local, protection, flags) == -1
                assert ctypes.get_errno() == errno.ENODEV
    """
    run_mapping_script(prefix, source, *mounts)


def test_shared_mapping_without_ldfs_run_is_refused_because_it_could_become_writable(mounts):
    source = "assert map_file(local) == -1 and ctypes.get_errno() == errno.ENODEV"
    run_mapping_script([], source, *mounts)


@pytest.mark.sanitizer
def test_read_only_shared_mapping_under_ldfs_run_is_current_and_stays_read_only(mounts):
    source = """
        fcntl.lockf(local, fcntl.LOCK_EX)
        os.unlink(f"{sys.argv[1]}/file")
        descriptor_count = len(os.listdir("/proc/self/fd"))
        for contents in (b"one", b"two"):
            os.pwrite(remote, contents, 0)
            address = map_file(local)
            assert ctypes.string_at(address, 3) == contents
            protection = mmap.PROT_READ | mmap.PROT_WRITE
            assert libc.mprotect(ctypes.c_long(address), ctypes.c_size_t(3), protection) == -1
            assert ctypes.get_errno() == errno.EACCES
        os.pwrite(remote, b"new", 0)
        assert os.pread(local, 3, 0) == os.read(local, 3) == b"new"
        assert len(os.listdir("/proc/self/fd")) == descriptor_count
        with contextlib.suppress(BlockingIOError):
            fcntl.lockf(remote, fcntl.LOCK_EX | fcntl.LOCK_NB)
            sys.exit("the mapping has released the lock")
        address = map_file(local)
        os.close(local)
        assert ctypes.string_at(address, 3) == b"new"
    """
    run_mapping_script([LIBRARY_DIRECTORY.parent / "bin/ldfs", "run", "--"], source, *mounts)


def test_program_runs_from_mount(mounts):
    for name, exit_status in (("false", 1), ("true", 0)):
        shutil.copy(f"/bin/{name}", mounts[1] / "program")
        processes = [subprocess.Popen([mounts[0] / "program"]) for _ in range(16)]
        assert {process.wait() for process in processes} == {exit_status}


def test_program_needs_execute_permission_of_its_caller(cluster, start_mount, tmp_path):
    config_path = tmp_path / "user.toml"
    cluster.run("credential", "issue", "--uid", 1000, "--gid", 1000, "--output", config_path)
    path = start_mount(config_path).path / "program"
    shutil.copy("/bin/true", path)
    assert subprocess.call([path]) == 0
    path.chmod(0o655)
    with pytest.raises(PermissionError):
        subprocess.call([path])


def test_preload_library_refreshes_size_and_pages(mounts):
    source = """
        assert ctypes.string_at(map_file(local, flags=mmap.MAP_PRIVATE), 3) == b"old"
        os.pwrite(remote, b"new", 0)
        read_end, write_end = os.pipe()
        with contextlib.suppress(OSError):
            os.sendfile(write_end, local, 0, 3)
        os.close(write_end)
        assert os.read(read_end, 3) in (b"", b"new")
    """
    run_mapping_script(LDFS_RUN, source, *mounts)


def test_shared_mapping_shows_a_write_of_its_node_at_once(mounts):
    source = """
        address = map_file(local)
        for contents in (b"one", b"two", b"end"):
            assert ctypes.string_at(address, 3) != contents
            os.pwrite(local, contents, 0)
            assert ctypes.string_at(address, 3) == contents
    """
    run_mapping_script(LDFS_RUN, source, *mounts)


@pytest.mark.sanitizer
def test_shared_mapping_shows_a_remote_write_after_a_lock_or_a_delay(mounts):
    source = """
        import time
        address = map_file(local)
        assert ctypes.string_at(address, 3) == b"old"
        os.pwrite(remote, b"one", 0)
        fcntl.flock(local, fcntl.LOCK_SH)
        assert ctypes.string_at(address, 3) == b"one"
        os.close(local)
        for contents in (b"two", b"end"):
            assert ctypes.string_at(address, 3) != contents
            os.pwrite(remote, contents, 0)
            while ctypes.string_at(address, 3) != contents:  # The script has a timeout.
                time.sleep(0.05)
    """
    run_mapping_script([LIBRARY_DIRECTORY.parent / "bin/ldfs", "run", "--"], source, *mounts)


def test_shared_mapping_shows_an_append_of_its_node_at_once(mounts):
    source = """
        address = map_file(local)
        for contents in (b"one", b"two", b"end"):
            assert ctypes.string_at(address, 3) != contents
            os.ftruncate(remote, 0)
            assert os.pwritev(local, [contents], 0, os.RWF_APPEND) == 3
            assert ctypes.string_at(address, 3) == contents
    """
    run_mapping_script(LDFS_RUN, source, *mounts)


@pytest.mark.parametrize("call", ["lock", "append"])
def test_shared_mapping_shows_a_remote_extension_after_a_call(mounts, call):
    source = f"""
        address = libc.mmap(None, ctypes.c_size_t(1 << 20), 1, 1, local, ctypes.c_long(0))
        log = os.open(f"{{sys.argv[1]}}/file", os.O_WRONLY | os.O_APPEND)
        assert ctypes.string_at(address, 3) == b"old"
        os.pwrite(remote, b"new", 100_000)
        if "{call}" == "lock":
            fcntl.flock(local, fcntl.LOCK_SH)
        else:
            assert ctypes.CDLL("libc.so.6").write(log, b"x", 1) == 1  # Through the kernel.
            assert ctypes.string_at(address + 100_003, 1) == b"x"
        assert ctypes.string_at(address + 100_000, 3) == b"new"
    """
    run_mapping_script(LDFS_RUN, source, *mounts)


@pytest.mark.parametrize("is_interrupted", [False, True], ids=["plain", "after_sigint"])
def test_sigkill_ends_the_lock_of_a_mapped_file_in_an_outage(cluster, start_mount, is_interrupted):
    source = """
        descriptor = os.open(sys.argv[1], os.O_RDONLY)
        mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
        fcntl.flock(descriptor, fcntl.LOCK_SH)  # The next call then needs no manager.
        wait_for_test()
        fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
    """
    path = start_mount(cluster.config_path, "--timeout=600s").path / "file"
    path.write_bytes(b"data")
    with start_script(LDFS_RUN, source, path) as script:
        cluster.pause(*cluster.get_node_names("server"))
        try:
            script.resume_until_blocked()
            if is_interrupted:
                script.send_signal(signal.SIGINT)
                time.sleep(2)  # The mount acts on a signal after 1 s, and nothing shows that.
            script.kill()
            assert wait_for_exit(script.pid, DEFAULT_TIMEOUT)
        finally:
            cluster.resume(*cluster.get_node_names("server"))


def test_unlink_waits_for_the_memory_map_of_its_process_in_an_outage(cluster, start_mount):
    """The mount reads the caller's environment, which needs the lock that mmap() holds."""
    source = """
        def map_file():
            return libc.mmap(None, 4, mmap.PROT_READ, mmap.MAP_PRIVATE, descriptor, None)

        def start_waiting_thread(function, *arguments):
            event = threading.Event()
            threading.Thread(target=lambda: event.wait() and function(*arguments)).start()
            return event

        libc.mmap.restype = ctypes.POINTER(ctypes.c_char)
        descriptor, path = os.open(sys.argv[1], os.O_RDONLY), sys.argv[2].encode()
        events = [start_waiting_thread(libc.strlen, map_file()), start_waiting_thread(map_file)]
        for event in events:
            wait_for_test()
            event.set()
        wait_for_test()
        assert libc.unlink(path) == 0, ctypes.get_errno()
    """
    mount = start_mount(cluster.config_path, "--timeout=600s")
    paths = [mount.path / name for name in ("input", "output")]
    for path in paths:
        path.write_bytes(b"data")
    with start_script([], source, *paths) as script:
        cluster.pause(*cluster.get_node_names("server"))
        for _ in range(3):
            script.resume()
            time.sleep(0.5)  # If a thread is slower, the test passes without the wait.
        time.sleep(5.5)  # Other reads of /proc time out after 5 s.
        cluster.resume(*cluster.get_node_names("server"))
        assert script.wait(DEFAULT_TIMEOUT) == 0
