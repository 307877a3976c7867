"""A holder that has lost its lock replaces no data of the next holder."""

import fcntl
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import set_config_value
from harness.mount_scripts import start_script
from harness.mpi import LDFS_RUN
from harness.process import DEFAULT_TIMEOUT

LEASE_SECONDS = 6


def shorten_leases(cluster):
    cluster.terminate("manager-0")
    config_path = cluster.directory / "manager-0/manager.toml"
    set_config_value(config_path, "lease_duration", f"{LEASE_SECONDS}s")
    cluster.start("manager-0")


@pytest.mark.parametrize("prefix", [[], LDFS_RUN], ids=["mount", "preload"])
def test_lost_fcntl_lock_fails_all_descriptors_of_its_process(cluster, start_mount, prefix):
    source = """
        locked, other = (os.open(sys.argv[1], os.O_RDWR | os.O_CREAT) for _ in range(2))
        fcntl.lockf(locked, fcntl.LOCK_EX)
        wait_for_test()
        assert get_error_number(os.pwrite, other, b"former", 0) == errno.EIO
        assert get_error_number(os.truncate, sys.argv[1], 0) == errno.EIO
        for descriptor in (locked, other):
            assert get_error_number(os.fsync, descriptor) == errno.EIO
            assert get_error_number(os.lseek, descriptor, 0, os.SEEK_END) == errno.EIO
            assert get_error_number(os.fchmod, descriptor, 0) == errno.EIO
            assert get_error_number(os.utime, descriptor, (1, 1)) == errno.EIO
        assert os.stat(sys.argv[1]).st_mode & 0o400
        wait_for_test()
        assert get_error_number(fcntl.lockf, locked, fcntl.LOCK_UN) == errno.ENOLCK
        os.fchmod(locked, 0o600)
        os.pwrite(other, b"2", os.lseek(other, 0, os.SEEK_END))
    """
    shorten_leases(cluster)
    local, remote = (start_mount(cluster.config_path) for _ in range(2))
    with start_script(prefix, source, local.path / "file") as script:
        local.process.send_signal(signal.SIGSTOP)
        try:
            with (remote.path / "file").open("r+b") as file:
                fcntl.lockf(file, fcntl.LOCK_EX)
                file.write(b"next")
        finally:
            local.process.send_signal(signal.SIGCONT)
        script.resume()
        script.wait_until_paused()
        with (local.path / "file").open("r+b") as file:
            os.pwrite(file.fileno(), b"1", file.seek(0, os.SEEK_END))
        script.resume()
        assert script.wait(DEFAULT_TIMEOUT) == 0
    assert (remote.path / "file").read_bytes() == b"next12"


def test_exit_of_a_former_holder_fails_no_write_of_the_next_one(cluster, start_mount):
    source = """
        descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
        wait_for_test()
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        wait_for_test()
        os.pwrite(descriptor, b"next", 0)
        os.close(descriptor)
    """
    shorten_leases(cluster)
    local, remote = (start_mount(cluster.config_path) for _ in range(2))
    path = local.path / "file"
    with start_script([], source, path) as former, start_script([], source, path) as successor:
        former.resume()
        former.wait_until_paused()
        local.process.send_signal(signal.SIGSTOP)
        try:
            with (remote.path / "file").open("r+b") as file:
                fcntl.lockf(file, fcntl.LOCK_EX)
        finally:
            local.process.send_signal(signal.SIGCONT)
        successor.resume()
        successor.wait_until_paused()
        cluster.pause(*cluster.get_node_names("server"))
        successor.resume_until_blocked()
        former.kill()
        former.wait(DEFAULT_TIMEOUT)
        cluster.resume(*cluster.get_node_names("server"))
        assert successor.wait(DEFAULT_TIMEOUT) == 0


def test_unlock_of_an_expired_lock_fails_the_running_write(cluster):
    shorten_leases(cluster)
    client = cluster.connect()
    file = client.open("/file")
    file.flock(fcntl.LOCK_EX)
    cluster.pause(*cluster.get_node_names())
    with ThreadPoolExecutor(1) as executor:
        write = executor.submit(file.pwrite, b"former", 0)
        time.sleep(LEASE_SECONDS + 1)
        client.set_timeout(100)
        with pytest.raises(OSError):
            file.flock(fcntl.LOCK_UN)
        cluster.resume(*cluster.get_node_names())
        with pytest.raises(OSError, match="No locks available"):
            write.result()
