#!/usr/bin/python3
"""Serial netCDF on a classic file, through ctypes. Usage: netcdf_operations.py MODE PATH.

random   Creates PATH with a seeded series of writes, reads, syncs, reopens and redefinitions.
         Prints a checksum of all values that it has read.
series   Creates PATH with 16 records of 512 KiB. Then reads and overwrites one value of each.
outage   Reads PATH, which `series` has made, with a failure in between. Then its close fails.

The last two print a line and wait for one between their steps.
"""

import contextlib
import ctypes
import os
import random
import sys
import zlib
from collections.abc import Callable
from ctypes import byref, c_int, c_size_t

NETCDF = ctypes.CDLL(
    os.environ.get("NETCDF_LIBRARY", "libnetcdf.so"), int(os.environ.get("NETCDF_DLOPEN_MODE", "0"))
)
NC_WRITE, NC_64BIT_OFFSET, NC_INT, NC_GLOBAL = 0x1, 0x200, 4, -1
RECORD_COUNT, VALUE_COUNT = 16, 131_072


def call_netcdf(name: str, *arguments: object) -> None:
    if status := getattr(NETCDF, name)(*arguments):
        raise OSError(status, f"{name} returned {status}")


def create_object(name: str, *arguments: object) -> int:
    """Call a function whose last parameter receives an id, and return that id."""
    object_id = c_int()
    call_netcdf(name, *arguments, byref(object_id))
    return object_id.value


class Dataset:
    """A file whose variables are one-dimensional, or have the record dimension before that."""

    def __init__(self, path: str, *, creates: bool, file_format: int = NC_64BIT_OFFSET) -> None:
        self.path = os.fsencode(path)
        self.variables: list[tuple[bool, int]] = []  # Whether it has records, and its length.
        if creates:
            self.id = create_object("nc_create", self.path, file_format)
            create_object("nc_def_dim", self.id, b"time", c_size_t(0))
        else:
            self.open_file()

    def open_file(self) -> None:
        self.id = create_object("nc_open", self.path, NC_WRITE)

    def define_variable(self, length: int, *, has_records: bool) -> None:
        name = f"v{len(self.variables)}".encode()
        dimensions = [0] * has_records + [
            create_object("nc_def_dim", self.id, name, c_size_t(length))
        ]
        dimension_array = (c_int * 2)(*dimensions)
        create_object("nc_def_var", self.id, name, NC_INT, len(dimensions), dimension_array)
        self.variables.append((has_records, length))

    def transfer_values(self, name: str, variable: int, ranges: list[range], data: bytes) -> bytes:
        starts = (c_size_t * 2)(*(indexes.start for indexes in ranges))
        counts = (c_size_t * 2)(*map(len, ranges))
        buffer = ctypes.create_string_buffer(data, len(data))
        call_netcdf(name, self.id, variable, starts, counts, buffer)
        return buffer.raw


def run_random_operations(path: str) -> None:
    generator = random.Random(1)
    dataset = Dataset(path, creates=True)
    checksum = 0
    for step in range(12):
        dataset.define_variable(
            generator.choice([3, 700, 9000, 300_000]), has_records=step % 3 != 2
        )
        text = generator.randbytes(generator.choice([1, 5000, 70_000]))
        call_netcdf(
            "nc_put_att_text", dataset.id, NC_GLOBAL, b"a%d" % step, c_size_t(len(text)), text
        )
        call_netcdf("nc_enddef", dataset.id)
        dataset.transfer_values("nc_put_vara_int", 0, [range(3, 4), range(1)], bytes(4))
        for _ in range(150):
            variable = generator.randrange(len(dataset.variables))
            has_records, length = dataset.variables[variable]
            start = generator.choice([0, generator.randrange(length)])
            count = min(length - start, generator.choice([1, 1, 50, 3000, length]))
            records = range(generator.randrange(4), 4)
            ranges = [records] * has_records + [range(start, start + count)]
            data = generator.randbytes(4 * count * (len(records) if has_records else 1))
            name = generator.choice(["nc_put_vara_int", "nc_get_vara_int"])
            checksum = zlib.crc32(dataset.transfer_values(name, variable, ranges, data), checksum)
        # More isolated values than the buffer has modified regions, in descending order.
        for index in reversed(range(0, min(length, 2000), 3)):
            ranges = [range(1)] * has_records + [range(index, index + 1)]
            dataset.transfer_values("nc_put_vara_int", variable, ranges, generator.randbytes(4))
        call_netcdf("nc_close" if step % 2 else "nc_sync", dataset.id)
        if step % 2:
            dataset.open_file()
        call_netcdf("nc_redef", dataset.id)
    call_netcdf("nc_close", dataset.id)
    print(checksum)


def make_record(index: int) -> bytes:
    return random.Random(index).randbytes(4 * VALUE_COUNT)


def run_series(path: str) -> None:
    dataset = Dataset(path, creates=True)
    dataset.define_variable(VALUE_COUNT, has_records=True)
    call_netcdf("nc_enddef", dataset.id)
    for index in range(RECORD_COUNT):
        ranges = [range(index, index + 1), range(VALUE_COUNT)]
        dataset.transfer_values("nc_put_vara_int", 0, ranges, make_record(index))
    call_netcdf("nc_sync", dataset.id)
    input("\n")
    ranges = [range(RECORD_COUNT), range(1000, 1001)]
    values = dataset.transfer_values("nc_get_vara_int", 0, ranges, bytes(4 * RECORD_COUNT))
    dataset.transfer_values("nc_put_vara_int", 0, ranges, values)
    call_netcdf("nc_close", dataset.id)


def run_outage(path: str) -> None:
    dataset = Dataset(path, creates=False)

    def read_values(start: int, count: int) -> None:
        ranges = [range(1), range(start, start + count)]
        values = dataset.transfer_values("nc_get_vara_int", 0, ranges, bytes(4 * count))
        assert values == make_record(0)[4 * start : 4 * (start + count)], "wrong values"

    def expect_timeout(function: Callable[..., object], *arguments: object) -> None:
        input("\n")
        with contextlib.suppress(TimeoutError):
            function(*arguments)
            sys.exit(f"{arguments} succeeded during the outage")

    # netCDF's own buffer would keep the previous block as the one that it failed to read.
    read_values(0, VALUE_COUNT // 2)
    expect_timeout(read_values, VALUE_COUNT // 2, VALUE_COUNT // 2)
    input("\n")
    read_values(VALUE_COUNT // 2, VALUE_COUNT // 2)
    dataset.transfer_values("nc_put_vara_int", 0, [range(1), range(1)], bytes(4))
    expect_timeout(call_netcdf, "nc_close", dataset.id)


if __name__ == "__main__":
    {"random": run_random_operations, "series": run_series, "outage": run_outage}[sys.argv[1]](
        sys.argv[2]
    )
