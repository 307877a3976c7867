"""Calls of the preload library that exceed a slot, and so are several transfers of its queue."""

import os
import random
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.list_io import transfer_list
from harness.mount import WITHOUT_TRACING
from harness.mpi import LDFS_RUN
from harness.process import DEFAULT_TIMEOUT, wait_until

MIB = 1024 * 1024
with_each_thread_count = pytest.mark.parametrize("threads", ["--io-threads=0", "--io-threads=3"])


def draw_ascending_ranges(generator, total_length):
    """Return runs of ranges of very different lengths, some of them adjacent or empty."""
    ranges = []
    offset = generator.randrange(MIB)
    while total_length > 0:
        max_length, count = generator.choice([(3, 20_000), (47_008, 100), (6 * MIB, 1)])
        for _ in range(count):
            length = generator.randint(0, max_length)
            ranges.append((offset, length))
            offset += length + generator.choice([0, generator.randint(0, max_length)])
            total_length -= length
    return ranges


@pytest.mark.sanitizer
@pytest.mark.parametrize(("stripe_size", "thread_count"), [(4096, 3), (1_000_003, 0), (4 * MIB, 3)])
def test_long_lists_match_a_model(cluster, start_mount, stripe_size, thread_count):
    option = f"--io-threads={thread_count}"
    mounts = [start_mount(cluster.config_path, option).path for _ in range(2)]
    cluster.run("put", "/dev/null", "/file", "--stripe-size", stripe_size)
    generator = random.Random(stripe_size)
    ranges = draw_ascending_ranges(generator, 20 * MIB)
    data = bytearray(generator.randbytes(sum(length for _, length in ranges)))
    expected = bytearray(max(offset + length for offset, length in ranges if length > 0))
    position = 0
    for offset, length in ranges:
        expected[offset : offset + length] = data[position : position + length]
        position += length
    with (mounts[0] / "file").open("r+b", buffering=0) as file:
        assert transfer_list(file.fileno(), ranges, data, is_write=True) == len(data)
        assert file.seek(0, os.SEEK_END) == len(expected)
    assert (mounts[1] / "file").read_bytes() == expected

    ranges = [*draw_ascending_ranges(generator, 20 * MIB), (100 * MIB, 20 * MIB)]
    memory = bytearray(b"x" * sum(length for _, length in ranges))
    prefix = b"".join(expected[offset : offset + length] for offset, length in ranges)
    with (mounts[1] / "file").open("rb") as file:
        assert transfer_list(file.fileno(), ranges, memory, is_write=False) == len(prefix)
    assert memory == prefix.ljust(len(memory), b"x")


def is_readable(file, offset):
    try:
        return file.pread(1, offset) != b""
    except TimeoutError:
        return False


def test_paused_server_delays_only_its_own_pieces(start_cluster, start_mount):
    cluster = start_cluster(servers=4, replicas=1)
    path = start_mount(cluster.config_path).path / "file"
    path.write_bytes(bytes(48 * MIB))
    client = cluster.connect()
    observer = client.open("/file")
    offsets = range(0, 48 * MIB, MIB)
    with path.open("r+b") as file, ThreadPoolExecutor(len(offsets)) as executor:
        assert all(is_readable(observer, offset) for offset in offsets)
        client.set_timeout(3000)
        cluster.pause("manager-0", "server-0")
        try:
            states = list(executor.map(lambda offset: is_readable(observer, offset), offsets))
            first = states.index(False)
            ranges = [
                (offset, MIB)
                for index, offset in enumerate(offsets)
                if index == first or (index > first and states[index])
            ]
            assert len(ranges) > 16
            data = bytearray(b"x" * len(ranges) * MIB)
            call = executor.submit(transfer_list, file.fileno(), ranges, data, is_write=True)
            wait_until(
                lambda: observer.pread(1, ranges[-1][0]) == b"x", "the last range is written", 30
            )
            assert not call.done()
        finally:
            cluster.resume("manager-0", "server-0")
        assert call.result(DEFAULT_TIMEOUT) == len(data)
    assert path.read_bytes().count(b"x") == len(data)


@pytest.mark.sanitizer
@with_each_thread_count
def test_failed_call_leaves_the_slot_usable(start_cluster, start_mount, threads):
    cluster = start_cluster(servers=2, replicas=1)
    path = start_mount(cluster.config_path, "--timeout=3s", threads).path / "file"
    data = bytearray(random.Random(1).randbytes(20 * MIB))
    ranges = [(0, len(data))]
    path.write_bytes(data)
    descriptor = os.open(path, os.O_RDWR)
    cluster.kill("server-0")
    for is_write in (False, True):
        with pytest.raises(TimeoutError):
            transfer_list(descriptor, ranges, bytearray(len(data)), is_write=is_write)
    with pytest.raises(TimeoutError):
        os.close(descriptor)
    cluster.up()
    with path.open("r+b") as file:
        assert transfer_list(file.fileno(), ranges, data, is_write=True) == len(data)
    assert path.read_bytes() == data


@with_each_thread_count
def test_w3_mount_returns_no_ticket_for_a_rank_that_died_between_two_steps(
    start_cluster, start_mount, tmp_path, threads
):
    # The rank dies of SIGBUS while it copies its fifth MiB, after the first ones have been started.
    source = """if True:
        import mmap, os, resource, sys
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
        with open(sys.argv[2], "w+b") as file:
            file.truncate(16 << 20)
            memory = mmap.mmap(file.fileno(), 0)
            file.truncate(4 << 20)
        os.pwrite(descriptor, b"older", 0)
        input("\\n")
        os.pwrite(descriptor, memory, 0)
    """
    cluster = start_cluster(servers=1, replicas=1)
    mount = start_mount(cluster.config_path, threads)
    command = [*LDFS_RUN, sys.executable, "-uc", source, mount.path / "file", tmp_path / "memory"]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
    ) as rank:
        assert rank.stdout.readline() == b"\n"
        # This is above the mount's fence, so the rank's next write needs a ticket.
        cluster.connect().open("/file").pwrite(b"newer", 0)
        cluster.pause("manager-0", "server-0")
        try:
            rank.stdin.write(b"\n")
            # Until the rank is reaped, only its mutex tells the mount that it is dead.
            os.waitid(os.P_PID, rank.pid, os.WEXITED | os.WNOWAIT)
        finally:
            cluster.resume("manager-0", "server-0")
        wait_until(lambda: "has exited" in mount.read_log(), "the mount has dropped the write")
    assert rank.returncode == -signal.SIGBUS
    assert (mount.path / "file").read_bytes()[:5] == b"newer"


@pytest.mark.parametrize("prefix", [(), WITHOUT_TRACING], ids=["traceable", "untraceable"])
def test_failed_long_write_counts_only_durable_bytes(start_cluster, start_mount, prefix):
    source = """if True:
        import os, random, sys
        data = memoryview(random.Random(1).randbytes(30_000_001))[1:]
        descriptor = os.open(sys.argv[1], os.O_WRONLY)
        assert os.write(descriptor, data[::-1].tobytes()) == len(data)
        os.lseek(descriptor, int(input("\\n")), os.SEEK_SET)
        print(os.write(descriptor, data), os.lseek(descriptor, 0, os.SEEK_CUR))
        os._exit(0)
    """
    data = random.Random(1).randbytes(30_000_001)[1:]
    cluster = start_cluster(servers=4, replicas=1)
    path = start_mount(cluster.config_path, "--timeout=3s", prefix=prefix).path / "file"
    path.touch()
    command = [*LDFS_RUN, sys.executable, "-uc", source, path]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
    ) as rank:
        assert rank.stdout.readline() == b"\n"
        assert path.read_bytes() == data[::-1]
        client = cluster.connect()
        observer = client.open("/file")
        client.set_timeout(3000)
        cluster.pause("manager-0", "server-0")
        try:
            with ThreadPoolExecutor(24) as executor:
                states = bytes(
                    executor.map(lambda index: is_readable(observer, index * MIB), range(24))
                )
            # The call fails in its third stripe, while later ones succeed.
            offset = states.index(bytes([True, True, False])) * MIB + 5
            output, _ = rank.communicate(b"%d\n" % offset, DEFAULT_TIMEOUT)
        finally:
            cluster.resume("manager-0", "server-0")
    count, end = map(int, output.split())
    assert 0 < count <= 2 * MIB - 5
    assert end == offset + count
    assert path.read_bytes()[offset:end] == data[:count]
