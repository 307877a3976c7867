"""The requests of an untraceable caller's `write`, which the mount answers early."""

import os
import subprocess
from pathlib import Path

import pytest

from harness.build import LIBRARY_DIRECTORY
from harness.mount import WITHOUT_TRACING, build_application
from harness.mount_scripts import start_script
from harness.mpi import LDFS_RUN
from harness.process import DEFAULT_TIMEOUT, wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can restrict a mount")

# An uninstrumented program cannot load the library of a sanitizer build.
RELEASE_RUN = [LIBRARY_DIRECTORY.parent / "bin/ldfs", "run", "--"]
BLOCK_LENGTH = 3_000_000  # As in write_in_handler.c.
LATE_RECORD_STATUS = 3


@pytest.mark.sanitizer
def test_write_of_a_signal_handler_is_stored(cluster, start_mount):
    path = start_mount(cluster.config_path, prefix=WITHOUT_TRACING).path / "file"
    for call, length in [("libc", 100), ("libc", 131_000), ("libc", 2_000_000), ("raw", 100)]:
        command = [*RELEASE_RUN, build_application("write_in_handler"), path, call, str(length)]
        subprocess.run(command, check=True, timeout=DEFAULT_TIMEOUT)
        contents = path.read_bytes()
        assert contents.count(b"x") == len(contents) == BLOCK_LENGTH + length


def test_long_raw_write_of_a_signal_handler_is_stored_with_the_interrupted_call(
    cluster, start_mount
):
    path = start_mount(cluster.config_path, prefix=WITHOUT_TRACING).path / "file"
    command = [*LDFS_RUN, build_application("write_in_handler"), path, "raw", "500000"]
    assert subprocess.call(command, timeout=DEFAULT_TIMEOUT) in (0, LATE_RECORD_STATUS)
    contents = path.read_bytes()
    assert contents.count(b"x") == len(contents) == BLOCK_LENGTH + 500_000


@pytest.mark.xfail(
    reason="N451: its request equals the first one of the interrupted call",
    strict=False,
    raises=AssertionError,
)
def test_long_raw_write_of_a_signal_handler_is_stored_when_it_returns(cluster, start_mount):
    path = start_mount(cluster.config_path, prefix=WITHOUT_TRACING).path / "file"
    command = [*LDFS_RUN, build_application("write_in_handler"), path, "raw", "500000"]
    assert subprocess.call(command, timeout=DEFAULT_TIMEOUT) != LATE_RECORD_STATUS


def test_write_is_stored_if_another_thread_sets_o_append(cluster, start_mount):
    source = """
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"x" * 12345)
        counts = []
        data = b"x" * 20_000_000
        thread = threading.Thread(target=lambda: counts.append(os.write(descriptor, data)))
        wait_for_test()
        thread.start()
        wait_for_test()
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
        wait_for_test()
        thread.join()
        assert counts == [len(data)]
        os.close(descriptor)
    """
    mount = start_mount(cluster.config_path, prefix=WITHOUT_TRACING)
    path = mount.path / "file"

    def read_byte_count():  # It includes the requests.
        return int(Path(f"/proc/{mount.process.pid}/io").read_text().split()[1])

    node_names = ["manager-0", *cluster.get_node_names("server")]
    with start_script(LDFS_RUN, source, path) as script:
        initial_count = read_byte_count()
        cluster.pause(*node_names)
        try:
            script.resume()
            script.wait_until_paused()
            wait_until(
                lambda: read_byte_count() > initial_count + 4_000_000, "the write has started"
            )
            script.resume()
            script.wait_until_paused()
        finally:
            cluster.resume(*node_names)
        script.resume()
        assert script.wait(DEFAULT_TIMEOUT) == 0
    contents = path.read_bytes()
    assert contents.count(b"x") == len(contents) == 20_012_345


def test_second_piece_of_a_short_write_follows_the_first(start_cluster, start_mount):
    # Each write has two requests, of which the first crosses a stripe boundary.
    source = """
        descriptors = {index: os.open(sys.argv[1], os.O_WRONLY) for index in range(1, 9)}
        os.pwrite(descriptors[1], b".", 20 << 20)
        wait_for_test()

        def write_record(index):
            os.lseek(descriptors[index], (index << 21) - 500_000, os.SEEK_SET)
            get_error_number(os.write, descriptors[index], b"x" * 1_500_000)

        from concurrent.futures import ThreadPoolExecutor
        list(ThreadPoolExecutor(8).map(write_record, descriptors))
    """
    cluster = start_cluster(servers=2, replicas=1)
    cluster.run("put", "/dev/null", "/file", "--stripe-size", 2 << 20)
    path = start_mount(cluster.config_path, "--timeout=5s", prefix=WITHOUT_TRACING).path / "file"
    with start_script(LDFS_RUN, source, path) as script:
        cluster.kill("server-0")
        script.resume()
        assert script.wait(DEFAULT_TIMEOUT) == 0
    cluster.start("server-0")
    file = cluster.connect().open("/file")
    assert b"\0x" not in [file.pread(2, (index << 21) - 1) for index in range(1, 9)]
