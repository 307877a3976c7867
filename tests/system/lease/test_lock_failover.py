"""Locks across a restart of the manager."""

import fcntl
import os
import re
import signal
import subprocess
import sys

import pytest

from harness.build import SYSTEM_TEST_DIRECTORY
from harness.cluster import set_config_value
from harness.etcd import create_file
from harness.process import is_stopped, wait_for_exit, wait_until

DYING_CLIENT = """
import os, sys
from pathlib import Path
from harness.client import Client
Client(Path(sys.argv[1])).open("/file")
os._exit(0)
"""
HOLDER = """
import fcntl, os, signal, sys
from pathlib import Path
from harness.client import Client
file = Client(Path(sys.argv[1])).open("/file")
file.flock(fcntl.LOCK_EX)
os.kill(os.getpid(), signal.SIGSTOP)
try:
    file.pwrite(b"stale", 0)
finally:
    os._exit(0)
"""


def restart_manager(cluster, lease_duration):
    cluster.kill("manager-0")
    set_config_value(cluster.directory / "manager-0/manager.toml", "lease_duration", lease_duration)
    cluster.start("manager-0")


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(servers=2, capacity="64MiB")
    restart_manager(cluster, "4s")
    create_file(cluster, "/file")
    return cluster


def run_dying_client(cluster):
    command = [sys.executable, "-c", DYING_CLIENT, cluster.config_path]
    environment = {**os.environ, "PYTHONPATH": str(SYSTEM_TEST_DIRECTORY)}
    subprocess.run(command, env=environment, check=True)


def test_lock_works_after_lease_duration_is_raised(cluster):
    """The lock waits until the dead client's lease has expired, after its own duration."""
    run_dying_client(cluster)
    restart_manager(cluster, "1h")
    with cluster.connect(timeout_ms=100_000).open("/file") as file:
        file.flock(fcntl.LOCK_EX)
        assert file.pwrite(b"data", 0) == 4


def test_dead_client_without_locks_delays_no_lock_past_its_lease(cluster):
    """The expiry marker would change after half of the lease, when group 0 is not writable."""
    run_dying_client(cluster)
    restart_manager(cluster, "4s")
    # A restarted manager grants a first lock only once it has seen both servers.
    cluster.wait_until_health()
    cluster.kill("server-1")
    with cluster.connect(timeout_ms=15_000).open("/file", os.O_RDONLY) as file:
        file.flock(fcntl.LOCK_SH)
        assert file.pread(5, 0) == b"/file"


def test_recovery_with_a_shorter_lease_duration_gives_no_second_holder(cluster):
    restart_manager(cluster, "60s")
    command = [sys.executable, "-c", HOLDER, cluster.config_path]
    environment = {**os.environ, "PYTHONPATH": str(SYSTEM_TEST_DIRECTORY)}
    holder = subprocess.Popen(command, env=environment)
    try:
        wait_until(lambda: is_stopped(holder.pid), "the holder has its lock")
        cluster.kill("manager-0")
        config_path = cluster.directory / "manager-0/manager.toml"
        set_config_value(config_path, "lease_duration", "4s")
        cluster.run("manager", "recover", "--config", config_path)
        cluster.start("manager-0")
        with cluster.connect(timeout_ms=100_000).open("/file") as file:
            file.flock(fcntl.LOCK_EX)
            file.pwrite(b"newer", 0)
            cluster.pause("manager-0")
            holder.send_signal(signal.SIGCONT)
            wait_for_exit(holder.pid, 5)
            cluster.resume("manager-0")
            assert file.pread(5, 0) == b"newer"
    finally:
        holder.kill()
        holder.wait()


def test_close_of_a_locked_file_waits_once_without_managers(cluster, start_mount):
    restart_manager(cluster, "2min")  # An unanswered renewal would shorten the second wait.
    mounts = [start_mount(cluster.config_path) for _ in range(2)]
    with (mounts[0].path / "file").open("wb", 0) as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
        file.write(b"data")
        cluster.pause("manager-0")
        log_offset = len(mounts[0].read_log())
    timeouts = re.findall("the managers did not confirm (.*)", mounts[0].read_log()[log_offset:])
    cluster.resume("manager-0")
    assert timeouts == ["a modification time within 3s"]
    with (mounts[1].path / "file").open("r+b") as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
        assert file.read() == b"data"
