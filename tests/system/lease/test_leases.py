"""Unlinked open files and whole-file locks, through mounts and the C API."""

import contextlib
import errno
import fcntl
import os
import re
import signal
import struct
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.build import LDFS_PROGRAM, SYSTEM_TEST_DIRECTORY
from harness.cluster import set_config_value
from harness.process import DEFAULT_TIMEOUT, wait_until

MIB = 1 << 20
SHORT_LEASE_SECONDS = 4
# Pauses with a lock, and exits with the errno of the next ldfs_fstat.
PAUSED_FSTAT_SCRIPT = """
import ctypes, fcntl, os, signal, sys
from pathlib import Path
from harness.client import Client, call_function
client = Client(Path(sys.argv[1]))
file = client.open("/file")
file.flock(fcntl.LOCK_EX)
os.kill(os.getpid(), signal.SIGSTOP)
try:
    call_function("ldfs_fstat", file.handle, ctypes.create_string_buffer(256))
except OSError as error:
    os._exit(error.errno)
"""
# Takes a lock without waiting, and exits with the errno.
TRY_LOCK_SCRIPT = """
import fcntl, sys
try:
    getattr(fcntl, sys.argv[2])(open(sys.argv[1], "r+"), int(sys.argv[3]) | fcntl.LOCK_NB)
except OSError as error:
    sys.exit(error.errno)
"""
COUNTER_SCRIPT = """
import fcntl, os, sys
for _ in range(50):
    descriptor = os.open(sys.argv[1], os.O_RDWR)
    getattr(fcntl, sys.argv[2])(descriptor, fcntl.LOCK_EX)
    os.pwrite(descriptor, b"%8d" % (int(os.pread(descriptor, 8, 0)) + 1), 0)
    os.close(descriptor)
"""
ALARM_SCRIPT = """
import fcntl, signal, sys
file = open(sys.argv[1])
signal.signal(signal.SIGALRM, lambda *_: sys.exit(7))
signal.setitimer(signal.ITIMER_REAL, 0.2)
fcntl.flock(file, fcntl.LOCK_EX)
"""
EXIT_SCRIPT = """
import fcntl, sys
sys.path.append(sys.argv[1])
from harness.client import Client
Client(sys.argv[2]).open("/file").flock(fcntl.LOCK_EX)
"""
LOCK_FUNCTIONS = pytest.mark.parametrize("function_name", ["flock", "lockf"])


def expect_errno(error_number):
    return pytest.raises(OSError, match=rf"\[Errno {error_number}\]")


def run_script(script, *arguments):
    command = [sys.executable, "-c", script, *map(str, arguments)]
    return subprocess.run(command, check=False, timeout=60).returncode


def try_lock(path, function_name="flock", operation=fcntl.LOCK_EX):
    return run_script(TRY_LOCK_SCRIPT, path, function_name, operation)


def get_live_bytes(cluster):
    return sum(server["live_bytes"] for server in cluster.get_status()["servers"])


def wait_until_empty(cluster):
    """The unlinked file has 1 MiB, and the namespace journal much less."""
    wait_until(lambda: get_live_bytes(cluster) < MIB // 4, "the unlinked file is deleted")


def wait_for_deletions(cluster):
    """After its restart, a sole manager deletes no file for the previous lease duration."""
    with cluster.connect() as client:
        with client.open("/deleted") as file:
            file.pwrite(bytes(MIB), 0)
        wait_until(lambda: get_live_bytes(cluster) >= MIB, "the servers report the file")
        client.unlink("/deleted")
    wait_until_empty(cluster)


@pytest.fixture
def short_lease_cluster(cluster):
    cluster.terminate("manager-0")
    config_path = cluster.directory / "manager-0/manager.toml"
    set_config_value(config_path, "lease_duration", f"{SHORT_LEASE_SECONDS}s")
    cluster.start("manager-0")
    return cluster


@pytest.mark.sanitizer
@pytest.mark.parametrize("removal", ["replace", "unlink"])
def test_open_file_stays_usable_until_its_last_close(cluster, mounts, removal):
    for mount in mounts:
        (mount / "restart").write_bytes(b"old")
        with (mounts[0] / "restart").open("r+b", 0) as file:
            if removal == "replace":
                (mount / "next").touch()
                (mount / "next").replace(mount / "restart")
            else:
                (mount / "restart").unlink()
            # Its deletion follows that of any file that was unlinked before it.
            (mount / "later").write_bytes(bytes(MIB))
            (mount / "later").unlink()
            wait_until(lambda: get_live_bytes(cluster) < MIB, "the closed file is deleted")

            assert file.read(100) == b"old"
            file.write(b" and more")
            file.truncate(7)
            os.fchmod(file.fileno(), 0o600)
            status = os.fstat(file.fileno())
            assert (status.st_nlink, status.st_size, status.st_mode) == (0, 7, 0o100600)
            assert os.pread(file.fileno(), 100, 0) == b"old and"
            file.write(bytes(MIB))
        wait_until_empty(cluster)


def test_idle_c_api_client_keeps_its_file_and_lock(short_lease_cluster):
    cluster = short_lease_cluster
    wait_for_deletions(cluster)
    client = cluster.connect()
    unlinked_file, locked_file = client.open("/unlinked"), client.open("/locked")
    unlinked_file.pwrite(b"data", 0)
    locked_file.flock(fcntl.LOCK_EX)
    cluster.run("rm", "/unlinked")
    cluster.kill("manager-0")
    time.sleep(1.5 * SHORT_LEASE_SECONDS)
    locked_file.pwrite(b"written without a manager", 0)
    cluster.start("manager-0")
    time.sleep(1.5 * SHORT_LEASE_SECONDS)

    assert unlinked_file.pread(100, 0) == b"data"
    unlinked_file.pwrite(bytes(MIB), 0)
    other_file = cluster.connect().open("/locked")
    with expect_errno(errno.EAGAIN):
        other_file.flock(fcntl.LOCK_SH | fcntl.LOCK_NB)
    client.disconnect()
    other_file.flock(fcntl.LOCK_EX | fcntl.LOCK_NB)
    other_file.truncate(0)
    wait_until_empty(cluster)


def test_exit_without_close_releases_the_lock(cluster):
    test_directory = SYSTEM_TEST_DIRECTORY
    assert run_script(EXIT_SCRIPT, test_directory, cluster.config_path) == 0
    cluster.connect().open("/file", os.O_RDONLY).flock(fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_c_api_fstat_reports_a_lost_lock(short_lease_cluster):
    cluster = short_lease_cluster
    command = [sys.executable, "-c", PAUSED_FSTAT_SCRIPT, cluster.config_path]
    with subprocess.Popen(command, cwd=SYSTEM_TEST_DIRECTORY) as holder:
        try:
            wait_until(
                lambda: os.waitid(os.P_PID, holder.pid, os.WSTOPPED | os.WNOHANG),
                "the holder has paused",
            )
            cluster.connect().open("/file").flock(fcntl.LOCK_EX)
            holder.send_signal(signal.SIGCONT)
            assert holder.wait(DEFAULT_TIMEOUT) == errno.ENOLCK
        finally:
            holder.kill()


def test_paused_mount_loses_its_lock_and_its_unlinked_file(short_lease_cluster, start_mount):
    cluster = short_lease_cluster
    wait_for_deletions(cluster)
    mount = start_mount(cluster.config_path)
    locked, unlinked = (os.open(mount.path / name, os.O_RDWR | os.O_CREAT) for name in "ab")
    os.write(unlinked, bytes(MIB))
    (mount.path / "b").unlink()
    fcntl.flock(locked, fcntl.LOCK_EX)
    successor = cluster.connect().open("/a")
    # No child process may start meanwhile: closing its inherited descriptors would block it.
    mount.process.send_signal(signal.SIGSTOP)
    try:
        successor.flock(fcntl.LOCK_EX)
    finally:
        mount.process.send_signal(signal.SIGCONT)

    with expect_errno(errno.EIO):
        os.write(locked, b"late")
    with expect_errno(errno.ENOLCK):
        fcntl.flock(locked, fcntl.LOCK_UN)
    assert os.read(locked, 100) == b""
    wait_until_empty(cluster)
    with expect_errno(errno.ENOENT):
        os.pread(unlinked, 100, 0)
    os.close(unlinked)
    with expect_errno(errno.EIO):
        os.close(locked)


@pytest.mark.sanitizer
@LOCK_FUNCTIONS
def test_lock_excludes_other_processes_on_all_mounts(mounts, descriptors, function_name):
    for held, expected in [
        (fcntl.LOCK_SH, [0, errno.EAGAIN]),
        (fcntl.LOCK_EX, [errno.EAGAIN, errno.EAGAIN]),
        (fcntl.LOCK_SH, [0, errno.EAGAIN]),
        (fcntl.LOCK_UN, [0, 0]),
    ]:
        getattr(fcntl, function_name)(descriptors[0], held)
        for mount in mounts:
            operations = (fcntl.LOCK_SH, fcntl.LOCK_EX)
            results = [try_lock(mount / "file", function_name, mode) for mode in operations]
            assert results == expected


@LOCK_FUNCTIONS
def test_locked_increments_are_not_lost(cluster, mounts, function_name):
    (mounts[0] / "counter").write_text("0")

    def increment(index):
        arguments = [COUNTER_SCRIPT, mounts[index % 2] / "counter", function_name]
        if index < 2:
            assert run_script(*arguments) == 0
        else:
            cluster.run("run", "--", sys.executable, "-c", *arguments)

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(increment, range(4)))
    assert int((mounts[1] / "counter").read_text()) == 200


def test_fcntl_lock_is_reported_and_ends_with_any_close(mounts, descriptors):
    local, remote = descriptors

    def get_conflicting_type():
        request = struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
        return struct.unpack_from("h", fcntl.fcntl(remote, fcntl.F_GETLK, request))[0]

    fcntl.lockf(local, fcntl.LOCK_SH)
    assert get_conflicting_type() == fcntl.F_RDLCK
    assert try_lock(mounts[1] / "file", "flock") == 0
    (mounts[0] / "file").read_bytes()
    assert get_conflicting_type() == fcntl.F_UNLCK
    assert try_lock(mounts[1] / "file", "lockf") == 0


@LOCK_FUNCTIONS
def test_lock_is_free_after_close_although_the_holders_manager_is_paused(
    start_cluster, start_mount, function_name
):
    cluster = start_cluster(managers=3)
    managers = {node["state"]: node for node in cluster.get_status()["managers"]}
    paths = []
    for state in ("up", "leader"):
        config_path = cluster.directory / f"{state}.toml"
        managers_line = f'managers = ["{managers[state]["address"]}"]'
        config_path.write_text(
            re.sub("(?m)^managers = .*", managers_line, cluster.config_path.read_text())
        )
        paths.append(start_mount(config_path).path / "file")
    paths[0].touch()
    set_lock = getattr(fcntl, function_name)
    with paths[0].open("rb") as reader, paths[1].open("r+b") as writer:
        set_lock(reader, fcntl.LOCK_SH)
        cluster.pause(managers["up"]["name"])
        timer = threading.Timer(0.3, cluster.resume, [managers["up"]["name"]])
        timer.start()
        try:
            reader.close()
            set_lock(writer, fcntl.LOCK_EX | fcntl.LOCK_NB)
        finally:
            timer.join()


@pytest.mark.parametrize(("length", "start"), [(10, 0), (0, 10)])
def test_byte_range_lock_is_refused(descriptors, length, start):
    with expect_errno(errno.ENOLCK):
        fcntl.lockf(descriptors[0], fcntl.LOCK_EX, length, start)


def test_signal_ends_a_wait_and_leaves_no_lock(cluster, mounts):
    with cluster.connect().open("/file") as file:
        file.flock(fcntl.LOCK_EX)
        assert run_script(ALARM_SCRIPT, mounts[0] / "file") == 7
    assert try_lock(mounts[1] / "file") == 0


def test_lock_and_unlinked_file_survive_the_loss_of_each_manager(start_cluster):
    cluster = start_cluster(managers=3)
    file, other_file = (cluster.connect().open("/file") for _ in range(2))
    file.flock(fcntl.LOCK_EX)
    cluster.run("rm", "/file")
    for name in cluster.get_node_names("manager"):
        cluster.pause(name)
        with expect_errno(errno.EAGAIN):
            other_file.flock(fcntl.LOCK_EX | fcntl.LOCK_NB)
        file.pwrite(name.encode(), 0)
        cluster.resume(name)
        assert other_file.pread(100, 0) == name.encode()
    file.flock(fcntl.LOCK_UN)
    other_file.flock(fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_history_with_paused_lock_holders_has_no_violation(short_lease_cluster, tmp_path):
    cluster = short_lease_cluster
    workloads = ["locks", "append"]
    with contextlib.ExitStack() as stack:
        child_lists = []
        for name in workloads:
            options = ["--clients=4", f"--workload={name}", f"--output={tmp_path / name}"]
            command = [str(LDFS_PROGRAM), "check", "record", "/check", "--duration=1h", *options]
            recorder = stack.enter_context(subprocess.Popen(command, env=cluster.environment))
            stack.callback(recorder.terminate)
            child_lists.append(Path(f"/proc/{recorder.pid}/task/{recorder.pid}/children"))

        def pause_clients():
            pids = [int(pid) for path in child_lists for pid in path.read_text().split()[1:]]
            for signal_number, seconds in (
                (signal.SIGSTOP, 1.5 * SHORT_LEASE_SECONDS),
                (signal.SIGCONT, 1),
            ):
                for pid in pids:
                    os.kill(pid, signal_number)
                time.sleep(seconds)
            return "a lease has expired with" in cluster.read_log("manager-0")

        wait_until(lambda: get_live_bytes(cluster) > MIB // 16, "the clients write")
        wait_until(pause_clients, "a paused client loses a lock")

    directories = [tmp_path / name for name in workloads]
    option = f"--lease-duration={SHORT_LEASE_SECONDS}s"
    report = cluster.run_json("check", "verify", option, *directories)
    assert report["violations"] == []
    assert report["writes"] > 0
    assert report["errors"].keys() <= {"ENOENT", "ENOLCK", "ETIMEDOUT"}
