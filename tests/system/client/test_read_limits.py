"""Reads take bounded memory on a server, however many extents a file has."""

import os
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.list_io import run_list

MIB = 1 << 20


def get_peak_memory_mib(cluster):
    status = Path(f"/proc/{cluster.get_pid('server-0')}/status").read_text()
    return int(re.findall(r"VmHWM:\s+(\d+)", status)[0]) / 1024


def test_readers_of_tiny_extents(start_cluster):
    cluster = start_cluster(servers=1, replicas=1, capacity="1GiB")
    client = cluster.connect()
    for first_offset, byte in ((0, b"a"), (8, b"b")):
        ranges = [(offset, 8) for offset in range(first_offset, MIB, 16)]
        data = bytearray(byte * (MIB // 2))
        assert set(run_list(client, client.open("/file"), ranges, data, is_write=True)) == {8}
    initial_mib = get_peak_memory_mib(cluster)
    files = [cluster.connect().open("/file", os.O_RDONLY) for _ in range(16)]
    with ThreadPoolExecutor(len(files)) as executor:
        contents = set(executor.map(lambda file: file.pread(MIB, 0), files))
    assert contents == {b"aaaaaaaabbbbbbbb" * (MIB // 16)}
    assert get_peak_memory_mib(cluster) - initial_mib < 128
