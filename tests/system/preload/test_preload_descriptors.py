"""Descriptors that are replaced, closed or mapped while the preload library uses them."""

import contextlib
import fcntl
import itertools
import re
import signal
import subprocess
from pathlib import Path

import pytest

from harness.mount import build_application
from harness.mount_scripts import run_script, start_script
from harness.mpi import LDFS_RUN
from harness.process import DEFAULT_TIMEOUT, wait_until

WITH_SIZE_LIMIT = ("prlimit", f"--fsize={1 << 40}")  # The mount then uses no sentinel.


@pytest.fixture
def with_lock_wait_count(make_mock_prefix):
    """`ldfs run`, with a function get_lock_wait_count() that includes the child processes.

    The preload library reads the clock only when it waits for a descriptor's lock. The mock counts
    these reads, and ends each such wait by a timeout.
    """
    prefix = make_mock_prefix("""
        #define _GNU_SOURCE
        #include <dlfcn.h>
        #include <string.h>
        #include <sys/mman.h>
        #include <sys/syscall.h>
        #include <time.h>
        #include <unistd.h>
        static _Atomic int* count;
        __attribute__((constructor)) static void map_count(void) {
          count = mmap(0, sizeof *count, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
        }
        int get_lock_wait_count(void) { return *count; }
        int clock_gettime(clockid_t clock, struct timespec* time) {
          Dl_info caller;
          const int result = syscall(SYS_clock_gettime, clock, time);
          if (dladdr(__builtin_return_address(0), &caller) && strstr(caller.dli_fname, "libldfs"))
            time->tv_sec += 3600 * ++*count;
          return result;
        }
    """)
    return [*prefix, *LDFS_RUN]


def run_shared_descriptor(mode, directory, prefix=(), threads="single"):
    command = [*prefix, *LDFS_RUN, build_application("shared_descriptor"), mode, directory, threads]
    subprocess.run(command, check=True, timeout=DEFAULT_TIMEOUT)


def resume_until_transfer(script):
    def is_in_transfer(path):
        # The low bits of the command kRunQueue, or a length of 2 or 20 MiB.
        return re.match(r"\d+ \w+ (0x\w{4}d774|\w+ 0x(2|14)00000) ", path.read_text())

    script.resume()
    tasks = Path(f"/proc/{script.pid}/task")
    wait_until(lambda: any(map(is_in_transfer, tasks.glob("*/syscall"))), "a transfer runs")


def run_step_during_transfer(cluster, script):
    """Resume `script` twice: to start a write on a thread, and then while that write waits."""
    cluster.pause(*cluster.get_node_names("server"))
    resume_until_transfer(script)
    script.wait_until_paused()
    script.resume()
    script.wait_until_paused()
    cluster.resume(*cluster.get_node_names("server"))


@pytest.mark.parametrize(
    ("mode", "prefix"),
    [
        ("replace_in_long_write", ()),
        ("replace_in_long_pwrite", ()),
        ("rotate", ()),
        ("rotate", WITH_SIZE_LIMIT),
    ],
)
def test_write_stays_in_its_file_during_dup2(mounts, mode, prefix):
    run_shared_descriptor(mode, mounts[0], prefix)


def test_write_of_a_lock_holder_finishes_during_dup2(mounts):
    run_shared_descriptor("replace_in_locked_write", mounts[0])


@pytest.mark.parametrize("threads", ["single", "threaded", "worker"])
@pytest.mark.parametrize(
    "mode", ["jump", "jump_after_sigint", "jump_in_overwrite", "jump_in_append"]
)
def test_write_ends_when_a_signal_handler_jumps_out_of_it(mounts, mode, threads):
    run_shared_descriptor(mode, mounts[0], threads=threads)


@pytest.mark.parametrize("threads", ["single", "threaded", "worker"])
def test_write_of_a_signal_handler_follows_no_hole(mounts, threads):
    run_shared_descriptor("write_in_handler", mounts[0], threads=threads)


@pytest.mark.parametrize("threads", ["single", "threaded", "worker"])
def test_write_finishes_during_the_dup2_of_a_signal_handler(mounts, threads):
    run_shared_descriptor("replace_in_handler", mounts[0], threads=threads)


@pytest.mark.parametrize("length", [1, 20 << 20])
def test_close_in_a_signal_handler_releases_the_flock(cluster, mounts, length):
    source = """
        libc.signal(signal.SIGUSR1, libc.close)  # It closes the descriptor with that number.
        signal.pthread_sigmask(signal.SIG_SETMASK, [])
        threading.Thread(target=signal.pause, daemon=True).start()
        original = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
        descriptor = os.dup2(original, signal.SIGUSR1)
        os.close(original)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        wait_for_test()
        assert os.write(descriptor, b"x" * int(sys.argv[2])) == int(sys.argv[2])
        assert get_error_number(os.fstat, descriptor) == errno.EBADF
        wait_for_test()
    """

    def try_flock(file):
        with contextlib.suppress(BlockingIOError):
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return True
        return False

    path = mounts[0] / "file"
    with (
        (mounts[1] / "file").open("w+b") as file,
        start_script(LDFS_RUN, source, path, length) as script,
    ):
        fcntl.lockf(file, fcntl.LOCK_SH)
        cluster.pause(*cluster.get_node_names("server"))
        resume_until_transfer(script)
        script.send_signal(signal.SIGUSR1)
        cluster.resume(*cluster.get_node_names("server"))
        script.wait_until_paused()
        assert file.read() == b"x" * length
        if path not in map(Path.readlink, Path(f"/proc/{script.pid}/fd").iterdir()):
            wait_until(lambda: try_flock(file), "the asynchronous RELEASE request has finished")
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


@contextlib.contextmanager
def reopen_in_handler(cluster, path, mode, length):
    """Yield after a write whose signal handler has reopened and locked `path`."""
    source = "os.execv(sys.argv[1], sys.argv[1:])"
    arguments = [build_application("reopen_in_handler"), path, mode, length]
    with start_script(LDFS_RUN, source, *arguments) as script:
        cluster.pause(*cluster.get_node_names("server"))
        resume_until_transfer(script)
        script.send_signal(signal.SIGUSR1)
        cluster.resume(*cluster.get_node_names("server"))
        script.wait_until_paused()
        yield script


def test_handler_that_locks_again_keeps_its_lock_and_no_duplicate(cluster, mounts):
    path = mounts[0] / "file"
    with reopen_in_handler(cluster, path, "fcntl_pwrite", 20 << 20) as script:
        assert is_locked(mounts[1] / "file")
        assert list(map(Path.readlink, Path(f"/proc/{script.pid}/fd").iterdir())).count(path) == 1
        script.resume()
        assert script.wait(DEFAULT_TIMEOUT) == 0
    assert not is_locked(mounts[1] / "file")


DUPLICATE_HOLDS_THE_FLOCK = pytest.mark.xfail(
    reason="N246: the unfinished write holds the flock", strict=True, raises=AssertionError
)


@pytest.mark.parametrize(
    ("mode", "length"),
    [
        ("flock", 2 << 20),
        ("flock", 20 << 20),
        pytest.param("flock_pwrite", 20 << 20, marks=DUPLICATE_HOLDS_THE_FLOCK),
    ],
)
def test_handler_gets_the_flock_of_the_file_that_it_reopens(cluster, mounts, mode, length):
    with reopen_in_handler(cluster, mounts[0] / "file", mode, length) as script:
        script.resume()
        assert script.wait(DEFAULT_TIMEOUT) == 0
    assert (mounts[1] / "file").read_bytes() == b"x" * length


@pytest.mark.parametrize("length", [100, 2 << 20, 20 << 20])
def test_append_sets_the_offset_of_the_description_that_a_handler_closed(cluster, mounts, length):
    with reopen_in_handler(cluster, mounts[0] / "file", "append", length) as script:
        script.resume()
        assert script.wait(DEFAULT_TIMEOUT) == 0


@pytest.mark.parametrize("is_blocked_by_main_thread", [False, True])
def test_sigint_cancels_only_the_call_of_its_receiver(cluster, mounts, is_blocked_by_main_thread):
    source = """
        from concurrent.futures import ThreadPoolExecutor, wait

        signal.signal(signal.SIGINT, lambda *_: None)
        signal.pthread_sigmask(signal.SIG_SETMASK, [])
        descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT | os.O_APPEND)
        wait_for_test()
        append = ThreadPoolExecutor(1).submit(libc.write, descriptor, b"x", 1)
        if sys.argv[2] == "True":
            signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])
            wait_for_test()
            assert append.result() == -1
            wait_for_test()
        else:
            wait_for_test()
            assert libc.pread(descriptor, bytes(8), 8, ctypes.c_long(0)) == -1
            wait([append], timeout=0.5)
            wait_for_test()
            assert append.result() == 1
    """
    with start_script(LDFS_RUN, source, mounts[0] / "file", is_blocked_by_main_thread) as script:
        cluster.pause(*cluster.get_node_names("server"))
        resume_until_transfer(script)
        script.wait_until_paused()
        if is_blocked_by_main_thread:
            script.resume()
        else:
            script.resume_until_blocked(thread_count=2)
        script.send_signal(signal.SIGINT)
        script.wait_until_paused()
        cluster.resume(*cluster.get_node_names("server"))
        script.resume()
        assert script.wait(DEFAULT_TIMEOUT) == 0


def test_deferred_signal_handler_does_not_replace_errno(cluster, start_mount):
    source = """
        libc.signal(signal.SIGUSR1, libc.fchdir)  # It sets errno to EBADF.
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        wait_for_test()
        assert get_error_number(os.write, descriptor, b"x") in {errno.EIO, errno.ETIMEDOUT}
    """
    path = start_mount(cluster.config_path, "--timeout=3s").path / "file"
    with start_script(LDFS_RUN, source, path) as script:
        cluster.pause(*cluster.get_node_names("server"))
        resume_until_transfer(script)
        script.send_signal(signal.SIGUSR1)
        assert script.wait(DEFAULT_TIMEOUT) == 0


def test_signal_handler_passes_no_blocked_signals_to_a_program(mounts):
    run_shared_descriptor("exec_in_handler", mounts[0])


def test_append_does_not_wait_for_a_fork(mounts):
    run_shared_descriptor("fork_with_lock", mounts[0])


def test_append_diverts_no_signal_to_another_thread(cluster, mounts):
    source = """
        signal.signal(signal.SIGALRM, print)
        signal.pthread_sigmask(signal.SIG_SETMASK, [])
        threading.Thread(target=signal.pause).start()
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        wait_for_test()
        os.write(descriptor, b"x")
    """
    with start_script(LDFS_RUN, source, mounts[0] / "file") as script:
        cluster.pause(*cluster.get_node_names("server"))
        resume_until_transfer(script)
        status = Path(f"/proc/{script.pid}/status").read_text()
        cluster.resume(*cluster.get_node_names("server"))
    assert f"SigBlk:\t{0:016}" in status


@pytest.mark.parametrize(
    ("call", "length"),
    [
        *itertools.product(
            ["close", "close_range", "dup2", "dup3", "fclose", "freopen"], [1, 20 << 20]
        ),
        ("closefrom", 1),
        ("raw_close", 20 << 20),
        pytest.param(
            "raw_close",
            1,
            marks=pytest.mark.xfail(
                reason="N31: it does not wait for an append", strict=False, raises=AssertionError
            ),
        ),
    ],
)
def test_write_survives_the_replacement_of_its_descriptor(cluster, mounts, call, length):
    source = """
        os.chdir(sys.argv[1])
        length, counts = int(sys.argv[3]), []
        descriptor = os.open("file", os.O_WRONLY | os.O_CREAT | os.O_APPEND * (length == 1))
        copy, other = os.dup(descriptor), os.open("other", os.O_WRONLY | os.O_CREAT)
        if sys.argv[2] == "closefrom":
            descriptor = os.dup2(descriptor, 100)
        libc.fdopen.restype = ctypes.c_void_p
        stream = ctypes.c_void_p(libc.fdopen(descriptor, b"w"))
        calls = {
            "close": lambda: os.close(descriptor),
            "close_range": lambda: os.closerange(descriptor, descriptor + 1),
            "closefrom": lambda: libc.closefrom(descriptor),
            "raw_close": lambda: libc.syscall(436, descriptor, descriptor, 0),  # SYS_close_range
            "dup2": lambda: os.dup2(other, descriptor),
            "dup3": lambda: os.dup2(other, descriptor, inheritable=False),
            "fclose": lambda: libc.fclose(stream),
            "freopen": lambda: libc.freopen(b"other", b"r+", stream),
        }
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        thread = threading.Thread(target=lambda: counts.append(os.write(descriptor, b"x" * length)))
        wait_for_test()
        thread.start()
        wait_for_test()
        threading.Timer(0.1, print).start()  # This resumes the servers.
        calls[sys.argv[2]]()
        thread.join()
        assert counts == [length] == [os.lseek(copy, 0, os.SEEK_CUR)]
        assert os.lseek(other, 0, os.SEEK_CUR) == os.fstat(other).st_size == 0
        fcntl.lockf(os.open(sys.argv[4], os.O_WRONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
    """
    with start_script(LDFS_RUN, source, mounts[0], call, length, mounts[1] / "file") as script:
        run_step_during_transfer(cluster, script)
        assert script.wait(DEFAULT_TIMEOUT) == 0
    assert (mounts[1] / "file").read_bytes().count(b"x") == length


def test_append_does_not_wait_for_an_earlier_close_of_its_number(mounts, with_lock_wait_count):
    source = """
        import socket, time

        listener = socket.create_server(("127.0.0.1", 0))
        connection = socket.create_connection(listener.getsockname())
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 3600))
        connection.send(bytes(50 << 20), socket.MSG_DONTWAIT)
        descriptor = connection.detach()
        threading.Thread(target=os.close, args=[descriptor], daemon=True).start()
        while not get_error_number(os.fstat, descriptor):
            time.sleep(0.001)
        assert os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND) == descriptor
        os.write(descriptor, b"x")
        assert libc.get_lock_wait_count() == 0
        assert threading.active_count() == 2  # The close has not returned.
    """
    run_script(with_lock_wait_count, source, mounts[0] / "file")


def test_freopen_can_be_cancelled(tmp_path):
    run_shared_descriptor("cancel_freopen", tmp_path)


def test_child_process_does_not_wait_for_a_write_of_its_parent(
    cluster, start_mount, with_lock_wait_count
):
    source = """
        import subprocess

        os.dup2(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND), 2)
        wait_for_test()
        threading.Thread(target=os.write, args=(2, b"x")).start()
        wait_for_test()
        for hook in (None, os.getpid):  # vfork() and fork().
            subprocess.run("true", stderr=subprocess.DEVNULL, preexec_fn=hook, check=True)
        child_wait_count, thread_count = libc.get_lock_wait_count(), threading.active_count()
        os.dup2(os.dup(2), 2)  # The parent must wait, which shows that the mock counts.
        print()
        assert (child_wait_count, thread_count) == (0, 2)
        assert libc.get_lock_wait_count() > 0
    """
    path = start_mount(cluster.config_path, "--timeout=600s").path / "file"
    with start_script(with_lock_wait_count, source, path) as script:
        run_step_during_transfer(cluster, script)
        assert script.wait(DEFAULT_TIMEOUT) == 0


@pytest.mark.parametrize("call", ["execve", "close_range", "close", "reopen"])
def test_only_its_own_close_ends_a_lock_that_is_taken_during_an_append(cluster, mounts, call):
    source = """
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        for operation in (fcntl.LOCK_EX, fcntl.LOCK_UN):  # A mount's first lock needs the servers.
            fcntl.lockf(descriptor, operation)
        second = os.open(sys.argv[1], os.O_WRONLY) if sys.argv[2] == "reopen" else None
        os.set_inheritable(descriptor, True)
        thread = threading.Thread(target=os.write, args=(descriptor, b"x"))
        wait_for_test()
        thread.start()
        wait_for_test()
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        if sys.argv[2] == "execve":
            os.execvp("sh", ["sh", "-c", "echo; read -r line; echo; read -r line"])
        elif sys.argv[2] == "close_range":
            os.closerange(descriptor + 1, 100)
        else:
            libc.syscall(436, descriptor, descriptor, 0)  # Unlike close_range(), it does not wait.
        if second:
            fcntl.lockf(second, fcntl.LOCK_EX)
        wait_for_test()
        thread.join()
        wait_for_test()
    """
    with start_script(LDFS_RUN, source, mounts[0] / "file", call) as script:
        run_step_during_transfer(cluster, script)
        script.resume()
        script.wait_until_paused()
        expectation = (
            contextlib.nullcontext() if call == "close" else pytest.raises(BlockingIOError)
        )
        with (mounts[1] / "file").open("ab") as file, expectation:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def is_locked(path):
    with path.open("ab") as file:
        try:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


@pytest.mark.parametrize(
    ("steps_during_append", "later_steps", "expects_lock"),
    [
        ("close lock execve", "", True),
        ("close lock close_range", "", True),
        ("lock ofd_unlock close_range", "", True),
        ("lock close_range", "unlock lock close", False),
        ("close_range lock", "close", False),
        ("lock close_range close", "", False),
        ("lock close ofd_unlock", "", False),
        ("close_range lock close", "", False),
        ("lock close execve", "", False),
    ],
)
def test_lock_follows_the_closes_during_an_append(
    cluster, mounts, steps_during_append, later_steps, expects_lock
):
    source = """
        from concurrent.futures import ThreadPoolExecutor

        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        os.set_inheritable(descriptor, True)
        for operation in (fcntl.LOCK_EX, fcntl.LOCK_UN):  # A mount's first lock needs the servers.
            fcntl.lockf(descriptor, operation)
        unlock_request = struct.pack("hhqqi4x", fcntl.F_UNLCK, 0, 0, 0, 0)
        steps = {
            "lock": lambda: fcntl.lockf(descriptor, fcntl.LOCK_EX),
            "unlock": lambda: fcntl.lockf(descriptor, fcntl.LOCK_UN),
            "ofd_unlock": lambda: fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, unlock_request),
            "close": lambda: os.close(os.dup(descriptor)),
            "close_range": lambda: os.closerange(32, 100),
            "execve": lambda: os.execvp("sh", ["sh", "-c", "echo; read -r line;" * 2]),
        }
        executor = ThreadPoolExecutor(1)
        wait_for_test()
        append = executor.submit(os.write, descriptor, b"x")  # Its thread outlives the call.
        wait_for_test()
        for name in sys.argv[2].split():
            steps[name]()
        wait_for_test()
        assert append.result() == 1
        for name in sys.argv[3].split():
            steps[name]()
        wait_for_test()
    """
    path = mounts[0] / "file"
    with start_script(LDFS_RUN, source, path, steps_during_append, later_steps) as script:
        run_step_during_transfer(cluster, script)
        script.resume()
        script.wait_until_paused()
        assert is_locked(mounts[1] / "file") == expects_lock


def test_append_releases_no_lock_that_follows_a_close(mounts):
    source = """
        def append_bytes():
            while True:
                os.write(descriptor, b"x")

        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        remote = os.open(sys.argv[2], os.O_WRONLY)
        for _ in range(4):
            threading.Thread(target=append_bytes, daemon=True).start()
        for _ in range(100):
            copy = os.dup(descriptor)
            fcntl.lockf(copy, fcntl.LOCK_EX)
            assert get_error_number(fcntl.lockf, remote, fcntl.LOCK_EX | fcntl.LOCK_NB)
            fcntl.lockf(copy, fcntl.LOCK_UN)
            os.close(copy)
    """
    run_script(LDFS_RUN, source, *(mount / "file" for mount in mounts))


def test_exec_during_an_append_keeps_the_fcntl_lock(cluster, mounts):
    source = """
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        os.set_inheritable(descriptor, True)
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        os.write(descriptor, b"x")
        wait_for_test()
        threading.Thread(target=os.write, args=(descriptor, b"x")).start()
        wait_for_test()
        os.execvp("sh", ["sh", "-c", "echo; read -r line"])
    """
    with start_script(LDFS_RUN, source, mounts[0] / "file") as script:
        cluster.pause(*cluster.get_node_names("server"))
        script.resume_until_blocked()
        script.wait_until_paused()
        script.resume()
        script.wait_until_paused()
        cluster.resume(*cluster.get_node_names("server"))
        with (mounts[1] / "file").open("ab") as file, pytest.raises(BlockingIOError):
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_extending_positional_writes_do_not_wait_for_each_other(cluster, start_mount):
    source = """
        os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)  # This ends the sentinel.
        descriptors = [os.open(sys.argv[1], os.O_WRONLY) for _ in range(4)]
        os.write(descriptors[0], b"x")
        wait_for_test()
        for index, descriptor in enumerate(descriptors):
            threading.Thread(target=os.pwrite, args=(descriptor, b"x", 10 + index)).start()
    """
    path = start_mount(cluster.config_path, "--timeout=600s").path / "file"
    with start_script(LDFS_RUN, source, path) as script:
        cluster.pause(*cluster.get_node_names("server"))
        script.resume()
        paths = Path(f"/proc/{script.pid}/task")
        wait_until(
            lambda: sum("request_wait" in path.read_text() for path in paths.glob("*/wchan")) == 4,
            "the mount has all writes",
        )
        cluster.resume(*cluster.get_node_names("server"))
        assert script.wait(DEFAULT_TIMEOUT) == 0


def test_append_leaves_no_descriptor_in_a_child(mounts):
    source = """
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        descriptors = os.listdir("/proc/self/fd")
        os.write(descriptor, b"x")
        assert os.listdir("/proc/self/fd") == descriptors

        def append_bytes():
            while True:
                os.write(descriptor, b"x")

        threading.Thread(target=append_bytes, daemon=True).start()
        for _ in range(20):
            if os.fork() == 0:
                os._exit(len(os.listdir("/proc/self/fd")) - len(descriptors))
            assert os.wait()[1] == 0
        os._exit(0)
    """
    run_script(LDFS_RUN, source, mounts[0] / "file")


def test_lock_that_is_taken_during_an_append_outlives_it(cluster, mounts):
    source = """
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        fcntl.lockf(descriptor, fcntl.LOCK_UN)
        os.write(descriptor, b"x")
        thread = threading.Thread(target=os.write, args=(descriptor, b"x"))
        wait_for_test()
        thread.start()
        wait_for_test()
        threading.Timer(0, print).start()
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        thread.join()
        wait_for_test()
    """
    with start_script(LDFS_RUN, source, mounts[0] / "file") as script:
        cluster.pause(*cluster.get_node_names("server"))
        script.resume_until_blocked()
        script.wait_until_paused()
        script.resume()
        script.wait_until_paused()
        cluster.resume(*cluster.get_node_names("server"))
        script.wait_until_paused()
        with (mounts[1] / "file").open("ab") as file, pytest.raises(BlockingIOError):
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_lock_of_a_mapped_description_excludes_later_descriptions(mounts):
    source = """
        def set_lock(descriptor, lock_type, command=fcntl.F_OFD_SETLK):
            lock = struct.pack("hhqqi4x", lock_type, 0, 0, 0, 0)
            return get_error_number(fcntl.fcntl, descriptor, command, lock)

        libc.mmap.restype = ctypes.c_long
        # On one core, the kernel reuses the address of the closed description.
        os.sched_setaffinity(0, [libc.sched_getcpu()])
        for _ in range(10):
            reader = os.open(sys.argv[1], os.O_RDONLY | os.O_CREAT)
            assert not set_lock(reader, fcntl.F_RDLCK, fcntl.F_OFD_SETLKW)
            address = libc.mmap(None, 1, mmap.PROT_READ, mmap.MAP_SHARED, reader, ctypes.c_long(0))
            os.close(reader)
            local, remote = (os.open(path, os.O_RDWR) for path in sys.argv[1:])
            assert set_lock(local, fcntl.F_WRLCK) == errno.EAGAIN
            assert libc.munmap(ctypes.c_long(address), 1) == 0
            assert not set_lock(local, fcntl.F_WRLCK, fcntl.F_OFD_SETLKW)
            assert set_lock(remote, fcntl.F_WRLCK) == errno.EAGAIN
            assert not set_lock(local, fcntl.F_UNLCK)
            assert not set_lock(remote, fcntl.F_WRLCK, fcntl.F_OFD_SETLKW)
            os.close(local)
            os.close(remote)
    """
    run_script(LDFS_RUN, source, *(mount / "file" for mount in mounts))


def test_long_write_past_the_largest_size_changes_nothing(mounts):
    source = """
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
        offset = (1 << 63) - (11 << 20)
        assert get_error_number(os.pwrite, descriptor, bytes(12 << 20), offset) == errno.EFBIG
    """
    run_script(LDFS_RUN, source, mounts[0] / "file")
    assert (mounts[1] / "file").stat().st_size == 0


def test_io_getevents_has_the_version_of_its_wrapper(tmp_path):
    """Before glibc 2.36, dlsym() returns the oldest version. Here it returns a newer one."""
    library_source = """
        asm(".symver return_zero,io_getevents@LIBAIO_0.4");
        asm(".symver return_error,io_getevents@@OTHER");
        int return_zero(void) { return 0; }
        int return_error(void) { return -1; }
    """
    library, versions = tmp_path / "mock_aio.so", tmp_path / "versions"
    versions.write_text("LIBAIO_0.4 {}; OTHER {};")
    command = ["clang-19", "-shared", "-fPIC", f"-Wl,--version-script={versions}", "-o", library]
    subprocess.run([*command, "-xc", "-"], input=library_source, text=True, check=True)
    source = """
        ctypes.CDLL(sys.argv[1], ctypes.RTLD_GLOBAL)
        assert libc.io_getevents(None, 0, 0, None, None) == 0
    """
    run_script(LDFS_RUN, source, library)
