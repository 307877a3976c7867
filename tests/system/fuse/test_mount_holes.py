"""SEEK_DATA and SEEK_HOLE, through a mount, `ldfs run` and the C API."""

import errno
import functools
import os
import random
import subprocess

import pytest

from harness.build import LDFS_PROGRAM
from harness.metrics import scrape_metrics

BLOCK_SIZE = 4096
MIB = 1 << 20


def try_seek(seek, offset, whence):
    try:
        return seek(offset, whence)
    except OSError as error:
        if error.errno != errno.ENXIO:
            raise
        return None


def compute_boundaries(blocks, size, offset):
    """Return the results of SEEK_DATA and SEEK_HOLE for a file that has data in `blocks`."""
    if offset >= size:
        return [None, None]
    index = offset // BLOCK_SIZE
    data_index = min((block for block in blocks if block >= index), default=None)
    while index in blocks:
        index += 1
    data_offset = None if data_index is None else max(offset, data_index * BLOCK_SIZE)
    return [data_offset, min(size, max(offset, index * BLOCK_SIZE))]


@pytest.mark.sanitizer
def test_seeks_find_the_writes_of_another_mount(cluster, descriptors):
    local, remote = descriptors
    generator = random.Random(1)
    blocks, size = set(), 0
    with cluster.connect() as client, client.open("/file", os.O_WRONLY) as file:
        for step in range(40):
            offset = generator.randrange(generator.choice((4 * MIB, 200 * MIB, 1 << 42)))
            if step % 8 == 7:
                size = offset // BLOCK_SIZE * BLOCK_SIZE
                os.ftruncate(remote, size)
                blocks = {block for block in blocks if block * BLOCK_SIZE < size}
            else:
                end = offset + os.pwrite(
                    remote, bytes(generator.choice((1, 47008, 3 * MIB))), offset
                )
                blocks.update(range(offset // BLOCK_SIZE, (end - 1) // BLOCK_SIZE + 1))
                size = max(size, end)
            for start in (0, offset, offset + 50_000, max(size, 1) - 1, size):
                for seek in (functools.partial(os.lseek, local), file.seek):
                    results = [try_seek(seek, start, kind) for kind in (os.SEEK_DATA, os.SEEK_HOLE)]
                    assert results == compute_boundaries(blocks, size, start), (step, start)
    assert try_seek(functools.partial(os.lseek, local), -1, os.SEEK_DATA) is None


@pytest.mark.xfail(
    reason="N623: tar reads in calls of 512 bytes", strict=True, raises=AssertionError
)
def test_tar_reads_a_sparse_file_with_few_requests(cluster, start_mount, tmp_path):
    def count_read_requests():
        return sum(
            scrape_metrics(cluster.directory / name)["ldfs_server_read_latency_seconds_count"]
            for name in cluster.get_node_names("server")
        )

    mount = start_mount(cluster.config_path).path
    with (mount / "file").open("wb", buffering=0) as file:
        os.pwrite(file.fileno(), b"x" * MIB, 4 * MIB)
    first_count = count_read_requests()
    subprocess.run(["tar", "-cSf", tmp_path / "archive", "file"], cwd=mount, check=True)
    # Without -S, tar reads 10 KiB at a time.
    assert count_read_requests() - first_count < 2 * MIB // 10240


def test_seek_under_ldfs_run_moves_the_file_offset(mounts):
    script = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.pwrite(descriptor, b"record", 1 << 30)
print(os.lseek(descriptor, 0, os.SEEK_DATA), os.read(descriptor, 3))
print(os.lseek(descriptor, 1 << 30, os.SEEK_HOLE), os.read(descriptor, 3))
"""
    command = [LDFS_PROGRAM, "run", "--", "/usr/bin/python3", "-c", script, mounts[0] / "file"]
    output = subprocess.check_output(command, text=True)
    assert output == f"{1 << 30} b'rec'\n{(1 << 30) + 6} b''\n"
