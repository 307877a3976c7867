"""Ranks of one node that access adjacent records, and so share requests."""

import os
import random
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.build import LIBRARY_DIRECTORY
from harness.list_io import transfer_list
from harness.metrics import scrape_metrics
from harness.process import DEFAULT_TIMEOUT

RANK_COUNT = 6
RECORD_SIZE = 47_008
STRIDE = 24 * RECORD_SIZE
ROW_COUNT = 24
# The mount waits for a rank in proportion to the latency of the first calls.
FIRST_LATENCY_SECONDS = 0.3
with_each_thread_count = pytest.mark.parametrize(
    "threads", ["--io-threads=0", pytest.param("--io-threads=2", marks=pytest.mark.sanitizer)]
)

READER = f"""
import os, sys
file = os.open(sys.argv[1], os.O_RDONLY)
print(flush=True)
for row, line in enumerate(sys.stdin):
    offset = row * {STRIDE} + int(sys.argv[2]) * {RECORD_SIZE}
    data = os.pread(file, {RECORD_SIZE}, offset)
    print(data[:8].hex(), data[-8:].hex(), flush=True)
"""


def count_requests(cluster, access):
    return sum(
        scrape_metrics(cluster.directory / name)[f"ldfs_server_{access}_latency_seconds_count"]
        for name in cluster.get_node_names("server")
    )


def delay_servers(cluster, start_calls):
    """Return the result of `start_calls`, whose calls get a latency of FIRST_LATENCY_SECONDS."""
    names = [*cluster.get_node_names("manager"), *cluster.get_node_names("server")]
    cluster.pause(*names)
    try:
        result = start_calls()
        time.sleep(FIRST_LATENCY_SECONDS)
    finally:
        cluster.resume(*names)
    return result


def run_ranks(cluster, path, run_rank):
    descriptors = [os.open(path, os.O_RDWR) for _ in range(RANK_COUNT)]
    try:
        with ThreadPoolExecutor(RANK_COUNT) as executor:
            ranks = range(RANK_COUNT)
            list(delay_servers(cluster, lambda: executor.map(run_rank, ranks, descriptors)))
    finally:
        for descriptor in descriptors:
            os.close(descriptor)


@with_each_thread_count
@pytest.mark.parametrize("list_length", [1, 3])
def test_neighbors_share_requests(cluster, start_mount, threads, list_length):
    path = start_mount(cluster.config_path, threads).path / "file"
    path.touch()
    data = random.Random(1).randbytes(ROW_COUNT * STRIDE)
    # The file ends inside the last record of rank 2.
    size = (ROW_COUNT - 1) * STRIDE + 2 * RECORD_SIZE + 1000

    def list_calls(rank, content):
        offsets = range(rank * RECORD_SIZE, len(data), STRIDE)
        for index in range(0, ROW_COUNT, list_length):
            ranges = [(offset, RECORD_SIZE) for offset in offsets[index : index + list_length]]
            yield ranges, b"".join(content[offset : offset + length] for offset, length in ranges)

    def write_records(rank, descriptor):
        for ranges, records in list_calls(rank, data):
            count = transfer_list(descriptor, ranges, bytearray(records), is_write=True)
            assert count == len(records)

    def read_records(rank, descriptor):
        for ranges, expected in list_calls(rank, data[:size]):
            memory = bytearray(list_length * RECORD_SIZE)
            count = transfer_list(descriptor, ranges, memory, is_write=False)
            assert memory[:count] == expected

    run_ranks(cluster, path, write_records)
    os.truncate(path, size)
    run_ranks(cluster, path, read_records)
    # Only a few rows of single records are batched before the latency has fallen.
    if list_length > 1:
        assert count_requests(cluster, "write") < RANK_COUNT * ROW_COUNT
        assert count_requests(cluster, "read") < RANK_COUNT * ROW_COUNT


@with_each_thread_count
def test_death_of_a_reader_fails_no_neighbor(cluster, start_mount, threads):
    path = start_mount(cluster.config_path, threads).path / "file"
    data = random.Random(2).randbytes(4 * STRIDE)
    path.write_bytes(data)
    readers = {
        rank: subprocess.Popen(
            [sys.executable, "-c", READER, path, str(rank)],
            env={**os.environ, "LD_PRELOAD": str(LIBRARY_DIRECTORY / "libldfs_preload.so")},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        for rank in range(3)
    }

    def start_reads():
        for reader in readers.values():
            print(file=reader.stdin, flush=True)

    def check_reads(row):
        for rank, reader in readers.items():
            record = data[row * STRIDE + rank * RECORD_SIZE :][:RECORD_SIZE]
            assert reader.stdout.readline().split() == [record[:8].hex(), record[-8:].hex()]

    def kill_first_reader():
        start_reads()
        time.sleep(FIRST_LATENCY_SECONDS)
        with readers.pop(0) as reader:
            reader.kill()

    try:
        for reader in readers.values():
            assert reader.stdout.readline() == "\n"
        for row, start_calls in enumerate([start_reads, start_reads, kill_first_reader]):
            delay_servers(cluster, start_calls)
            check_reads(row)
    finally:
        for reader in readers.values():
            reader.communicate(timeout=DEFAULT_TIMEOUT)


@with_each_thread_count
def test_long_calls_of_neighbors_are_exact(start_cluster, start_mount, threads):
    """A cluster of over 8 servers batches the transfers of calls that exceed their slots."""
    cluster = start_cluster(servers=9)
    path = start_mount(cluster.config_path, threads).path / "file"
    path.touch()
    rank_count, row_count = 3, 200
    records = [random.Random(rank).randbytes(row_count * RECORD_SIZE) for rank in range(rank_count)]

    def transfer_records(rank, memory, is_write):
        ranges = [(row * STRIDE + rank * RECORD_SIZE, RECORD_SIZE) for row in range(row_count)]
        with path.open("r+b", buffering=0) as file:
            barrier.wait()
            return memory[: transfer_list(file.fileno(), ranges, memory, is_write=is_write)]

    def transfer_all(memories, *, is_write):
        with ThreadPoolExecutor(rank_count) as executor:
            ranks = range(rank_count)
            return list(executor.map(transfer_records, ranks, memories, [is_write] * rank_count))

    barrier = threading.Barrier(rank_count, timeout=DEFAULT_TIMEOUT)
    assert transfer_all(map(bytearray, records), is_write=True) == records
    # The file ends inside the last record of rank 1.
    os.truncate(path, (row_count - 1) * STRIDE + RECORD_SIZE + 1000)
    expected = [records[0], records[1][: 1000 - RECORD_SIZE], records[2][:-RECORD_SIZE]]
    assert transfer_all([bytearray(len(data)) for data in records], is_write=False) == expected
