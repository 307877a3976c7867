"""A read that a mount or the preload library divides ends at a size that the file has had."""

import json
import os
import subprocess
import sys

import pytest

from harness.mpi import LDFS_RUN
from harness.process import DEFAULT_TIMEOUT

RECORD_SIZE = 300_000
RECORD_COUNT = 300
# Follows the file from the end of its last whole record, and prints the ends of the short reads.
READER = """
import json, os, sys
descriptor, (length, record_size, size) = os.open(sys.argv[1], os.O_RDONLY), map(int, sys.argv[2:])
print(flush=True)
offset, ends = 0, set()
while offset < size:
    data = os.pread(descriptor, length, offset)
    assert data.count(b"x") == len(data)
    end = offset + len(data)
    if len(data) < length:
        ends.add(end)
    offset = end - end % record_size
print(json.dumps(list(ends)))
"""


@pytest.mark.parametrize(
    ("server_count", "prefix", "length"),
    [(10, [], 900_000), (4, LDFS_RUN, 16 << 20)],
    ids=["io_threads", "concurrent_transfers"],
)
def test_short_read_ends_after_a_whole_record(
    start_cluster, start_mount, request, server_count, prefix, length
):
    cluster = start_cluster(servers=server_count, capacity="512MiB")
    path = start_mount(cluster.config_path, "--io-threads=4").path / "log"
    file = cluster.connect().open("/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    sizes = map(str, (length, RECORD_SIZE, RECORD_COUNT * RECORD_SIZE))
    command = [*prefix, sys.executable, "-c", READER, path, *sizes]
    readers = [subprocess.Popen(command, stdout=subprocess.PIPE) for _ in range(4)]
    for reader in readers:
        request.addfinalizer(reader.wait)
        request.addfinalizer(reader.kill)
        reader.stdout.readline()
    for _ in range(RECORD_COUNT):
        file.pwrite(b"x" * RECORD_SIZE, 0)
    for reader in readers:
        ends = json.loads(reader.communicate(timeout=DEFAULT_TIMEOUT)[0])
        assert [end for end in ends if end % RECORD_SIZE] == []
