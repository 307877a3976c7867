#!/usr/bin/python3
"""One library call that a test can make fail. Usage: library_steps.py CASE PATH.

Each case prepares PATH, prints a line and waits for one. It then reads or writes NEW_VALUES, and
exits with WRONG_RESULT_STATUS if a successful read returns anything else.
"""

import ctypes
import os
import resource
import sys
from collections.abc import Callable
from pathlib import Path

from netcdf_operations import NC_64BIT_OFFSET, NC_WRITE, Dataset, call_netcdf, create_object

NEW_VALUES = b"n" * 2000
WRONG_RESULT_STATUS = 99
NETCDF_MODES = {"buffered": 0, "share": 0x800, "diskless": 0x4008, "hdf5": 0}
NC_NETCDF4 = 0x1000


def wait_for_line() -> None:
    input("\n")
    if "REACHES_DESCRIPTOR_LIMIT" in os.environ:
        resource.setrlimit(resource.RLIMIT_NOFILE, (0, 0))


def run_netcdf(path: str, mode: str, operation: str) -> bytes:
    ranges = [range(len(NEW_VALUES) // 4)]
    file_format = NC_NETCDF4 if mode == "hdf5" else NC_64BIT_OFFSET
    dataset = Dataset(path, creates=True, file_format=file_format)
    dataset.define_variable(len(ranges[0]), has_records=False)
    call_netcdf("nc_enddef", dataset.id)
    if operation == "read":
        dataset.transfer_values("nc_put_vara_int", 0, ranges, NEW_VALUES)
    call_netcdf("nc_close", dataset.id)
    flags = NETCDF_MODES[mode] | (NC_WRITE if operation == "write" else 0)
    dataset.id = create_object("nc_open", dataset.path, flags)
    wait_for_line()
    if operation == "read":
        return dataset.transfer_values("nc_get_vara_int", 0, ranges, bytes(len(NEW_VALUES)))
    dataset.transfer_values("nc_put_vara_int", 0, ranges, NEW_VALUES)
    call_netcdf("nc_close", dataset.id)
    return NEW_VALUES


def run_numpy(path: str, operation: str) -> bytes:
    import numpy

    Path(path).write_bytes(NEW_VALUES if operation == "read" else b"")
    # As in a script that leaves its file open, no close reports an error.
    with os.fdopen(os.open(path, os.O_RDWR), "r+b", buffering=0, closefd=False) as file:
        wait_for_line()
        if operation == "read":
            return numpy.fromfile(file, "u1", len(NEW_VALUES)).tobytes()
        numpy.frombuffer(NEW_VALUES, "u1").tofile(file)
    return NEW_VALUES


def run_npy(path: str, operation: str) -> bytes:
    import numpy

    values = numpy.frombuffer(NEW_VALUES, "u1")
    descriptor = os.open(path, os.O_CREAT | os.O_RDWR)
    with os.fdopen(descriptor, "r+b", closefd=False, buffering=128) as file:
        if operation == "read":
            numpy.save(file, values)
            file.seek(0)
            file.read(1)  # Buffers the header, so that only the array's read can fail.
            file.seek(0)
        wait_for_line()
        if operation == "read":
            return bytes(numpy.load(file))
        numpy.save(file, values)
    return NEW_VALUES


def run_stdio(path: str, operation: str) -> bytes:
    libc = ctypes.CDLL(None)
    libc.fopen.restype = ctypes.c_void_p
    Path(path).write_bytes(NEW_VALUES if operation == "read" else b"")
    stream = ctypes.c_void_p(libc.fopen(os.fsencode(path), b"r+"))
    length = len(NEW_VALUES)
    buffer = ctypes.create_string_buffer(b"" if operation == "read" else NEW_VALUES, length)
    wait_for_line()
    getattr(libc, f"f{operation}")(buffer, ctypes.c_size_t(1), ctypes.c_size_t(length), stream)
    if libc.ferror(stream) or libc.fclose(stream):
        raise OSError(f"f{operation} or fclose failed")
    return buffer.raw


def run_python(path: str, operation: str) -> bytes:
    Path(path).write_bytes(NEW_VALUES if operation == "read" else b"")
    with Path(path).open("r+b") as file:
        wait_for_line()
        if operation == "read":
            return file.read()
        file.write(NEW_VALUES)
    return NEW_VALUES


if __name__ == "__main__":
    library, *options = sys.argv[1].split("-")
    functions: dict[str, Callable[..., bytes]]
    functions = {
        "netcdf": run_netcdf,
        "numpy": run_numpy,
        "npy": run_npy,
        "stdio": run_stdio,
        "python": run_python,
    }
    try:
        values = functions[library](sys.argv[2], *options)
    except OSError as error:
        print(error, file=sys.stderr, flush=True)
        os._exit(1)  # Each call of HDF5's exit handler would wait for its own timeout.
    sys.exit(0 if values == NEW_VALUES else WRONG_RESULT_STATUS)
