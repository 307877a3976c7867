"""Lookups and opens leave out size queries and share truncates, and show no outdated size."""

import fcntl
import mmap
import os
import subprocess
from pathlib import Path

import pytest

from harness.metrics import count_manager_requests
from harness.mount import WITHOUT_TRACING, is_size_raised
from harness.mount_scripts import run_script
from harness.process import DEFAULT_TIMEOUT, wait_until


def read_cached_size(path):
    return int(subprocess.check_output(["stat", "-Lc%s", "--cached=always", path]))


def change_size_remotely(mounts, old_size, new_size):
    """The second mount last sees the file with `old_size` bytes."""
    (mounts[0] / "file").write_bytes(b"o" * old_size)
    assert (mounts[1] / "file").stat().st_size == old_size
    (mounts[0] / "file").write_bytes(b"n" * new_size)
    return mounts[1] / "file"


def test_only_a_lookup_for_cached_attributes_queries_the_size(mounts):
    path = change_size_remotely(mounts, 10, 20)
    descriptor = os.open(path, os.O_PATH)
    assert read_cached_size(f"/proc/{os.getpid()}/fd/{descriptor}") == 10
    assert read_cached_size(path) == 20
    os.close(descriptor)


@pytest.mark.parametrize("old_size", [10, 100_000])
def test_open_without_the_sentinel_has_the_present_size(cluster, start_mount, old_size):
    mounts = [start_mount(cluster.config_path, prefix=WITHOUT_TRACING).path for _ in range(2)]
    for flags in (os.O_RDONLY, os.O_WRONLY | os.O_APPEND):
        descriptor = os.open(change_size_remotely(mounts, old_size, 20_000), flags)
        assert read_cached_size(f"/proc/{os.getpid()}/fd/{descriptor}") == 20_000
        os.close(descriptor)


def test_writer_gets_the_size_when_its_sentinel_ends(mounts):
    with change_size_remotely(mounts, 10, 20_000).open("r+b", buffering=0) as file:
        assert is_size_raised(file.fileno())
        with mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE) as mapping:
            assert mapping[:] == b"n" * 20_000


def test_append_flag_ends_the_sentinel_at_the_present_size(mounts):
    descriptor = os.open(change_size_remotely(mounts, 10, 20_000), os.O_RDWR)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    os.write(descriptor, b"a")
    wait_until(lambda: not is_size_raised(descriptor), "the sentinel has ended")
    assert read_cached_size(f"/proc/{os.getpid()}/fd/{descriptor}") == 20_001
    os.close(descriptor)


def test_waiting_opens_share_a_truncate_and_a_later_one_does_not(cluster, mounts):
    def count_lock_waiters():
        return sum("do_truncate" in Path(f"/proc/{rank.pid}/stack").read_text() for rank in ranks)

    if not os.access("/proc/self/stack", os.R_OK) or os.getuid() != 0:
        pytest.skip("only root may read the kernel's stacks")
    path = mounts[0] / "file"
    path.write_bytes(b"old")
    with path.open("r+b", buffering=0) as file:
        cluster.pause(*cluster.get_node_names("server"))
        ranks = [subprocess.Popen(["sh", "-c", ': > "$0"', path]) for _ in range(16)]
        wait_until(lambda: count_lock_waiters() == len(ranks), "all ranks are truncating")
        request_count = count_manager_requests(cluster)
        cluster.resume(*cluster.get_node_names("server"))
        assert [rank.wait(DEFAULT_TIMEOUT) for rank in ranks] == [0] * len(ranks)
        # Each truncate updates the modification time, with two requests.
        assert count_manager_requests(cluster) - request_count < 2 * len(ranks)
        assert (mounts[1] / "file").stat().st_size == 0

        file.write(b"new")
        os.close(os.open(path, os.O_WRONLY | os.O_TRUNC))
        assert (mounts[1] / "file").stat().st_size == 0


def test_lookup_of_an_untraceable_caller_queries_the_size(cluster, start_mount):
    mounts = [start_mount(cluster.config_path, prefix=WITHOUT_TRACING).path for _ in range(2)]
    assert read_cached_size(change_size_remotely(mounts, 10, 20)) == 20


def test_truncate_that_shrinks_a_file_ignores_the_size_limit(mounts):
    source = """
        resource.setrlimit(resource.RLIMIT_FSIZE, (100, 100))
        os.truncate(sys.argv[1], 2000)
    """
    run_script([], source, change_size_remotely(mounts, 10, 3000))
