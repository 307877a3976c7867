"""List I/O through a mount and through ldfs_run_list."""

import ctypes
import errno
import os
import random

import pytest

from harness.client import File, call_function
from harness.list_io import run_list, transfer_list
from harness.metrics import scrape_metrics

MIB = 1 << 20


def draw_ascending_ranges(generator, count, max_length=512, offset=0):
    ranges = []
    for _ in range(count):
        offset += generator.choice((0, generator.randint(1, max_length)))
        ranges.append((offset, generator.randint(0, max_length)))
        offset += ranges[-1][1]
    return ranges


def draw_data(generator, ranges):
    return bytearray(generator.randbytes(sum(length for _, length in ranges)))


def apply_writes(contents, ranges, data):
    position = 0
    for offset, length in ranges:
        if length > 0:
            contents.extend(bytes(max(0, offset - len(contents))))
            contents[offset : offset + length] = data[position : position + length]
        position += length


def check_random_lists(write_path, read_path):
    generator = random.Random(1)
    shuffled = draw_ascending_ranges(generator, 3000, offset=MIB - 5000)
    generator.shuffle(shuffled)
    lists = [
        draw_ascending_ranges(generator, 6000),
        shuffled,
        [(generator.randrange(3000), generator.randrange(200)) for _ in range(100)],
        draw_ascending_ranges(generator, 70_000, max_length=4),
        [(7, 5), (100, 9 * MIB), (10 * MIB, 5 * MIB), (16 * MIB + 1, 4 * MIB)],
    ]
    expected = bytearray()
    with write_path.open("wb") as writer, read_path.open("rb") as reader:
        for ranges in lists:
            data = draw_data(generator, ranges)
            assert transfer_list(writer.fileno(), ranges, data, is_write=True) == len(data)
            apply_writes(expected, ranges, data)
            assert read_path.read_bytes() == expected

            shifted = [(offset + 3, length) for offset, length in ranges]
            shifted += [(len(expected) - 2, 9), (len(expected) + MIB, 9 * MIB)]
            parts = [(expected[offset : offset + length], length) for offset, length in shifted]
            actual = bytearray(b"?" * sum(length for _, length in shifted))
            count = transfer_list(reader.fileno(), shifted, actual, is_write=False)
            assert count == sum(len(part) for part, _ in parts)
            assert actual == b"".join(part.ljust(length, b"?") for part, length in parts)
        assert writer.tell() == reader.tell() == 0


def test_lists_on_two_mounts_match_oracle(mounts):
    check_random_lists(mounts[0] / "file", mounts[1] / "file")


def test_lists_on_local_file_match_oracle(tmp_path):
    check_random_lists(tmp_path / "file", tmp_path / "file")


def test_invalid_list_writes_nothing(mounts):
    path = mounts[0] / "file"
    path.write_bytes(b"original")
    for mode, ranges, expected_errno in (
        ("rb", [(0, 4)], errno.EBADF),
        ("r+b", [(0, 3)], errno.EINVAL),
        ("r+b", [(0, 2), (2**63 - 1, 2)], errno.EINVAL),
    ):
        with path.open(mode) as file, pytest.raises(OSError, match=os.strerror(expected_errno)):
            transfer_list(file.fileno(), ranges, bytearray(b"data"), is_write=True)
    assert path.read_bytes() == b"original"


@pytest.mark.sanitizer
def test_run_list_sends_few_requests_and_survives_loss_of_a_disk(cluster):
    generator = random.Random(2)
    ranges = draw_ascending_ranges(generator, 20_000)
    generator.shuffle(ranges)
    data = draw_data(generator, ranges)
    expected = bytearray()
    apply_writes(expected, ranges, data)
    client = cluster.connect()
    file = client.open("/file")
    assert run_list(client, file, ranges, data, is_write=True) == [length for _, length in ranges]
    request_count = sum(
        scrape_metrics(cluster.directory / name)["ldfs_server_write_latency_seconds_count"]
        for name in cluster.get_node_names("server")
    )
    # A range that crosses a stripe boundary is two requests of its own.
    assert request_count <= 3 * (len(expected) // MIB + 1)

    cluster.kill(*cluster.get_node_names("server"))
    cluster.wipe_disk("server-0")
    cluster.up()
    ranges += [(len(expected) - 2, 9), (len(expected) + 20, 9), (5, 100), (50, 100)]
    parts = [(expected[offset : offset + length], length) for offset, length in ranges]
    actual = bytearray(b"?" * sum(length for _, length in ranges))
    results = run_list(client, file, ranges, actual, is_write=False)
    assert results == [len(part) for part, _ in parts]
    assert actual == b"".join(part.ljust(length, b"?") for part, length in parts)
    assert file.pread(len(expected) + 1, 0) == expected


def test_largest_list_fits_into_a_frame(cluster):
    client = cluster.connect()
    handle = ctypes.c_void_p()
    arguments = (client.handle, b"/file", os.O_RDWR | os.O_CREAT, 0o644, 4 * MIB)
    call_function("ldfs_open_striped", *arguments, ctypes.byref(handle))
    ranges = [(offset, 255) for offset in range(0, 4 * MIB, 256)]
    with File(handle) as file:
        data = bytearray(b"x" * 255 * len(ranges))
        assert set(run_list(client, file, ranges, data, is_write=True)) == {255}
        assert file.pread(4 * MIB, 0) == b"\0".join([b"x" * 255] * len(ranges))


def test_run_list_fails_only_the_operations_of_unavailable_stripes(start_cluster):
    cluster = start_cluster(servers=2, replicas=1)
    client = cluster.connect()
    file = client.open("/file")
    file.pwrite(b".", 32 * MIB)  # Raises the stripe bound, which needs the home group.
    cluster.kill("server-0")
    client.set_timeout(3000)
    ranges = [(stripe * MIB + offset, 8) for offset in (0, 100, 200) for stripe in range(32)]
    results = run_list(client, file, ranges, bytearray(b"12345678" * 96), is_write=True)
    assert set(results) == {8, -errno.ETIMEDOUT}
    assert results == 3 * results[:32]
    for (offset, length), result in zip(ranges, results, strict=True):
        assert result < 0 or file.pread(length, offset) == b"12345678"
