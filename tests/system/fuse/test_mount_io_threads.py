"""A mount whose I/O threads each have their own session."""

import collections
import contextlib
import mmap
import os
import random
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.list_io import transfer_list
from harness.metrics import read_node_config, scrape_metrics
from harness.process import DEFAULT_TIMEOUT, run_ldfs, wait_until

MIB = 1024 * 1024
RECORD_SIZE = 47_008


def count_connections(mount):
    """Return the number of the mount's TCP connections by the port of the peer."""
    pid = mount.process.pid
    targets = set()
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            targets.add(str(path.readlink()))
    rows = map(str.split, Path(f"/proc/{pid}/net/tcp").read_text().splitlines()[1:])
    return collections.Counter(
        int(row[2].split(":")[1], 16) for row in rows if f"socket:[{row[9]}]" in targets
    )


def count_data_connections(mount, ports):
    """Return the number of connections to `ports` on which the mount has sent two records."""
    command = ["ss", "--tcp", "--numeric", "--processes", "--info", "--oneline"]
    pattern = rf":(\d+) +users:\S*pid={mount.process.pid},.* bytes_acked:(\d+)"
    rows = re.findall(pattern, subprocess.check_output(command, text=True))
    return sum(int(port) in ports and int(size) >= 2 * RECORD_SIZE for port, size in rows)


def start_io_threads(mount, file, thread_count):
    """Write until the main loop and `thread_count` threads are connected to one server."""

    def has_connected():
        os.pwrite(file.fileno(), b"\0", 0)
        return max(count_connections(mount).values()) > thread_count

    wait_until(has_connected, "the I/O threads have connected")


@pytest.mark.sanitizer
def test_each_read_returns_the_last_write_of_any_thread(cluster, start_mount):
    mount = start_mount(cluster.config_path, "--io-threads=3")

    def overwrite_record(rank):
        generator = random.Random(rank)
        for _ in range(30):
            data = generator.randbytes(RECORD_SIZE)
            assert os.pwrite(file.fileno(), data, rank * RECORD_SIZE) == RECORD_SIZE
            assert os.pread(file.fileno(), RECORD_SIZE, rank * RECORD_SIZE) == data
        return data

    with (mount.path / "file").open("w+b") as file, ThreadPoolExecutor(24) as executor:
        start_io_threads(mount, file, 3)
        expected = b"".join(executor.map(overwrite_record, range(24)))
    assert cluster.connect().open("/file").pread(2 * MIB, 0) == expected


def read_port(cluster, name):
    return int(read_node_config(cluster.directory / name)["listen_address"].rsplit(":", 1)[1])


def count_conflicts(cluster):
    return sum(
        scrape_metrics(cluster.directory / name)["ldfs_server_conflicts_total"]
        for name in cluster.get_node_names("server")
    )


def test_overwrite_of_another_threads_write_has_no_conflict(cluster, start_mount):
    mount = start_mount(cluster.config_path, "--io-threads=3")
    with (mount.path / "file").open("w+b") as file:
        start_io_threads(mount, file, 3)
        for index in range(60):
            assert os.pwrite(file.fileno(), bytes([index]) * 1000, 0) == 1000
    assert count_conflicts(cluster) == 0


@pytest.mark.sanitizer
@pytest.mark.parametrize("uses_queue", [False, True])
def test_calls_after_an_early_reply_see_the_write(cluster, start_mount, uses_queue):
    mount = start_mount(cluster.config_path, "--io-threads=2")
    path = mount.path / "file"

    def write_bytes(data, offset):
        if uses_queue:
            transfer_list(file.fileno(), [(offset, len(data))], bytearray(data), is_write=True)
        else:
            os.pwrite(file.fileno(), data, offset)

    def write_records(rank):
        for index in range(40):
            offset = (4 * index + rank) * 1000
            write_bytes(b"x" * 1000, offset)
            if (index + rank) % 8 == 0:
                assert os.lseek(file.fileno(), 0, os.SEEK_END) >= offset + 1000

    with path.open("w+b") as file, ThreadPoolExecutor(4) as executor:
        start_io_threads(mount, file, 2)
        list(executor.map(write_records, range(4)))
        os.utime(path, ns=(0, 0))
        write_bytes(b"end", 160_000)
        os.fsync(file.fileno())
        assert path.stat().st_mtime_ns > 0
        # A mapping ends the use of the sentinel, after which each write must raise the cached size.
        with mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY) as pages:
            assert pages[159_999:] == b"xend"
        with (mount.path / "copy").open("wb") as copy:
            for offset in range(200_000, 300_000, 10_000):
                write_bytes(b"new", offset)
                assert os.copy_file_range(file.fileno(), copy.fileno(), 10, offset) == 3


@pytest.mark.sanitizer
def test_threads_divide_the_servers_of_a_large_cluster(start_cluster, start_mount):
    cluster = start_cluster(servers=10)
    mount = start_mount(cluster.config_path, "--io-threads=4")
    cluster.run("put", "/dev/null", "/file", "--stripe-size", 65536)
    ports = [read_port(cluster, name) for name in cluster.get_node_names("server")]
    generator = random.Random(1)
    ranges = [(2 * index * RECORD_SIZE, RECORD_SIZE) for index in range(100)]
    expected = bytearray(200 * RECORD_SIZE)

    def write_file():
        data = bytearray(generator.randbytes(100 * RECORD_SIZE))
        assert transfer_list(file.fileno(), ranges, data, is_write=True) == len(data)
        for offset, length in ranges:
            expected[offset : offset + length] = data[offset // 2 : offset // 2 + length]
            record = generator.randbytes(length)
            assert os.pwrite(file.fileno(), record, offset + length) == length
            expected[offset + length : offset + 2 * length] = record
        return count_connections(mount)

    with (mount.path / "file").open("r+b") as file:
        wait_until(lambda: min(map(write_file().__getitem__, ports)) > 1, "the threads write")
        assert os.pread(file.fileno(), len(expected) + 1, 0) == expected
        data = bytearray(7 * MIB)
        assert transfer_list(file.fileno(), [(MIB * 4, 7 * MIB)], data, is_write=False) == (
            len(expected) - 4 * MIB
        )
        assert data.startswith(expected[4 * MIB :])
        assert len(ports) <= count_data_connections(mount, ports) < 3 * len(ports)
        # A thread also asks any server for its first routes, and after a stall.
        counts = count_connections(mount)
        connection_count = sum(counts[port] for port in ports)
        manager_port = read_port(cluster, "manager-0")
        wait_until(lambda: count_connections(mount)[manager_port] == 1, "one connection remains")
    assert cluster.connect().open("/file").pread(len(expected), 0) == expected
    if connection_count >= 3 * len(ports):
        pytest.xfail("N931: after stalls, each thread asks more servers for routes")


@pytest.mark.sanitizer
def test_overlapping_list_applies_in_order(cluster, start_mount):
    mount = start_mount(cluster.config_path, "--io-threads=3")
    ranges = [(index % 3 * 1000, 3 * MIB) for index in range(8)]
    data = bytearray(b"".join(bytes([index]) * 3 * MIB for index in range(8)))
    with (mount.path / "file").open("w+b") as file:
        start_io_threads(mount, file, 3)
        assert transfer_list(file.fileno(), ranges, data, is_write=True) == len(data)
    assert (mount.path / "file").read_bytes() == b"\6" * 1000 + b"\7" * 3 * MIB + b"\5" * 1000


@pytest.mark.sanitizer
def test_signal_cancels_a_write_on_an_io_thread(cluster, start_mount):
    mount = start_mount(cluster.config_path, "--io-threads=1")
    servers = cluster.get_node_names("server")
    with (mount.path / "file").open("w+b") as file:
        start_io_threads(mount, file, 1)
        source = "import os, sys; os.pwrite(os.open(sys.argv[1], 1), input('\\n').encode(), 0)"
        command = [sys.executable, "-uc", source, file.name]
        with subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
        ) as rank:
            assert rank.stdout.readline() == b"\n"
            cluster.pause("manager-0", *servers)
            try:
                rank.stdin.write(b"stale\n")
                syscall = Path(f"/proc/{rank.pid}/syscall")
                wait_until(lambda: syscall.read_text().split()[3:4] == ["0x5"], "it writes")
                rank.kill()
                rank.wait(DEFAULT_TIMEOUT)
            finally:
                cluster.resume("manager-0", *servers)
        os.pwrite(file.fileno(), b"newer", 0)
        assert os.pread(file.fileno(), 10, 0) == b"newer"


def test_io_threads_without_routes_need_no_manager(cluster, start_mount):
    mount = start_mount(cluster.config_path, "--io-threads=2")
    with (mount.path / "file").open("w+b") as file:
        cluster.pause("manager-0")
        try:
            assert os.pwrite(file.fileno(), b"data", 0) == 4
            assert os.pread(file.fileno(), 10, 0) == b"data"
        finally:
            cluster.resume("manager-0")


def test_too_many_io_threads_are_refused(cluster, tmp_path):
    result = run_ldfs(
        "mount",
        tmp_path,
        "--io-threads=65",
        f"--config={cluster.config_path}",
        expected_status=None,
    )
    assert result.returncode != 0
    assert "I/O threads exceeds 64" in result.stderr
