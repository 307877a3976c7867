"""Opens with O_CREAT under `ldfs run` share the managers' replies, and get no outdated one."""

import errno
import os
import signal
import subprocess
from pathlib import Path

import pytest

from harness.build import LDFS_PROGRAM
from harness.metrics import count_manager_requests
from harness.mount import KERNEL_VERSION
from harness.mount_scripts import run_script, start_script
from harness.process import DEFAULT_TIMEOUT, wait_until

RUN_PREFIX = (str(LDFS_PROGRAM), "run", "--")
RANK_COUNT = 512
OPEN_CALLS = {
    "open": "os.open(path, os.O_WRONLY | os.O_CREAT)",
    "truncating_open": "os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)",
    "fopen": "libc.fopen(os.fsencode(path), b'w')",
}


def count_sleeping_threads(pid):
    """Count the threads that wait for a lock of the kernel."""
    paths = Path(f"/proc/{pid}/task").glob("*/stat")
    return sum(path.read_text().rpartition(") ")[2].startswith("D") for path in paths)


@pytest.mark.skipif(KERNEL_VERSION < (5, 8), reason="the mount identifies no lookup")
@pytest.mark.parametrize("call", OPEN_CALLS)
@pytest.mark.parametrize("exists", [False, True])
def test_waiting_opens_share_their_requests(cluster, mounts, call, exists):
    source = f"""
        path, results = sys.argv[1], []
        def open_file():
            results.append({OPEN_CALLS[call]})
        threads = [threading.Thread(target=open_file) for _ in range({RANK_COUNT})]
        wait_for_test()
        for thread in threads: thread.start()
        for thread in threads: thread.join()
        assert len(results) == len(threads) and all(results)
        wait_for_test()
    """
    (mounts[0] / "other").touch()
    if exists:
        (mounts[1] / "file").write_bytes(b"old")
    with start_script(RUN_PREFIX, source, mounts[0] / "file") as script:
        request_count = count_manager_requests(cluster)
        cluster.pause("manager-0")
        script.resume()
        wait_until(
            lambda: count_sleeping_threads(script.pid) >= RANK_COUNT - 1,
            "the other ranks wait for the directory's lock",
        )
        cluster.resume("manager-0")
        script.wait_until_paused()
        assert count_manager_requests(cluster) - request_count < RANK_COUNT / 2
    assert (mounts[1] / "file").read_bytes() == (b"old" if exists and call == "open" else b"")


QUEUE_PRELUDE = """
        os.chdir(sys.argv[1])
        threads, results = [], {}
        def start_call(function, *arguments):
            def run_call():
                results[index] = get_error_number(function, *arguments)
            wait_for_test()
            index = len(threads)
            threads.append(threading.Thread(target=run_call))
            threads[-1].start()
        def start_lookups():
            # The second one is sent after all later calls have started, so they can share it.
            for _ in range(2):
                start_call(os.open, "file", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
        def join_threads(threads):
            wait_for_test()
            for thread in threads: thread.join()
"""


def queue_four_calls(cluster, script):
    """Start the script's next 4 calls, which then get the directory's lock in that order."""
    cluster.pause("manager-0")
    script.resume_until_blocked()
    for count in range(1, 4):
        script.wait_until_paused()
        script.resume()
        wait_until(
            lambda count=count: count_sleeping_threads(script.pid) >= count,
            "the call waits for the directory's lock",
        )
    script.wait_until_paused()
    cluster.resume("manager-0")
    script.resume()
    script.wait_until_paused()


@pytest.mark.parametrize(
    ("change", "flags", "expected"),
    [
        ('os.unlink, "file"', os.O_EXCL, {"file": b"", "other": b"other"}),
        ('os.rename, "file", "other"', 0, {"file": b"", "other": b"old"}),
        ('os.rename, "file", "other"', os.O_TRUNC, {"file": b"", "other": b"old"}),
    ],
    ids=["unlink", "rename", "rename_before_truncate"],
)
def test_waiting_open_sees_a_local_change_of_its_name(cluster, mounts, change, flags, expected):
    source = f"""{QUEUE_PRELUDE}
        start_lookups()
        start_call({change})
        start_call(os.open, "file", os.O_WRONLY | os.O_CREAT | {flags})
        join_threads(threads)
        assert results == {{0: errno.EEXIST, 1: errno.EEXIST, 2: None, 3: None}}, results
        wait_for_test()
    """
    (mounts[1] / "file").write_bytes(b"old")
    (mounts[1] / "other").write_bytes(b"other")
    (mounts[0] / "missing").exists()  # The mount's first request probes the kernel.
    with start_script(RUN_PREFIX, source, mounts[0]) as script:
        queue_four_calls(cluster, script)
    assert {path.name: path.read_bytes() for path in mounts[1].iterdir()} == expected


@pytest.mark.parametrize("access_mode", ["O_WRONLY", "O_RDONLY"])
def test_waiting_open_does_not_truncate_a_remotely_renamed_file(cluster, start_mount, access_mode):
    """The listing holds the directory's lock during a page fault on a paused mount."""
    source = f"""{QUEUE_PRELUDE}
        buffer = mmap.mmap(os.open(sys.argv[2], os.O_RDONLY), 0, access=mmap.ACCESS_COPY)
        address = ctypes.byref(ctypes.c_char.from_buffer(buffer))
        directory = os.open(".", os.O_RDONLY)
        start_lookups()
        start_call(libc.getdents64, directory, address, len(buffer))
        start_call(os.open, "file", os.{access_mode} | os.O_CREAT | os.O_TRUNC)
        join_threads(threads[:2])
        wait_for_test()
        assert len(results) == 2, results
        join_threads(threads)
        assert results[3] is None, results
        wait_for_test()
    """
    local, remote = (start_mount(cluster.config_path) for _ in range(2))
    (remote.path / "file").write_bytes(b"old")
    (remote.path / "buffer").write_bytes(bytes(4096))
    with start_script(RUN_PREFIX, source, local.path, remote.path / "buffer") as script:
        remote.process.send_signal(signal.SIGSTOP)
        try:
            queue_four_calls(cluster, script)
            cluster.run("mv", "/file", "/renamed")
            script.resume()
            script.wait_until_paused()
        finally:
            remote.process.send_signal(signal.SIGCONT)
        script.resume()
        script.wait_until_paused()
    assert (remote.path / "renamed").read_bytes() == b"old"
    assert (remote.path / "file").read_bytes() == b""


def has_time_namespaces():
    return subprocess.call(["unshare", "--time", "true"], timeout=DEFAULT_TIMEOUT) == 0


@pytest.mark.parametrize("clock_offset", [0, -5])
def test_open_sees_the_changes_that_preceded_it(mounts, clock_offset):
    """Each open has a new thread, and follows another thread's open of the same name."""
    source = """
        local, remote = (f"{mount}/file" for mount in sys.argv[1:])
        def open_in_thread(flags=0):
            results = []
            def open_file():
                results.append(os.open(local, os.O_RDWR | os.O_CREAT | flags))
            thread = threading.Thread(target=open_file)
            thread.start()
            thread.join()
            return results[0]
        def write_remotely(path, data):
            with open(path, "wb") as file: file.write(data)

        for _ in range(10):
            write_remotely(remote, b"old")
            open_in_thread()
            write_remotely(remote + ".new", b"renamed")
            os.rename(remote + ".new", remote)
            assert os.pread(open_in_thread(), 100, 0) == b"renamed"
            os.truncate(remote, 2)
            assert os.pread(open_in_thread(), 100, 0) == b"re"
            for _ in range(2):
                write_remotely(remote, b"old")
                assert os.pread(open_in_thread(os.O_TRUNC), 100, 0) == b""
            os.unlink(remote)
            assert os.fstat(open_in_thread()).st_ino == os.stat(remote).st_ino
    """
    prefix = RUN_PREFIX
    if clock_offset:
        if not has_time_namespaces():
            pytest.skip("cannot create a time namespace")
        prefix = ("unshare", "--time", "--fork", f"--boottime={clock_offset}", *prefix)
    run_script(prefix, source, *mounts)


@pytest.mark.skipif(os.getuid() != 0, reason="only root can act as another user")
def test_open_sees_a_preceding_change_of_the_mode(mounts):
    source = f"""
        local, remote = sys.argv[1:]
        os.chdir(local)
        def open_as_other_user():
            if (pid := os.fork()) == 0:
                os.setuid(1234)
                os._exit(get_error_number(os.open, "file", os.O_WRONLY | os.O_CREAT) or 0)
            return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
        for _ in range(10):
            for mode, expected in ((0o666, 0), (0o644, {errno.EACCES})):
                os.chmod(remote + "/file", mode)
                assert open_as_other_user() == expected
    """
    mounts[0].chmod(0o755)
    (mounts[0] / "file").touch()
    run_script(RUN_PREFIX, source, *mounts)
