#!/usr/bin/python3
"""Usage: python_restore.py MODE PATH OUTPUT_PATH.

Opens PATH, prints a line and waits for one. Then reads 8 MiB through the interface MODE, and writes
what it got to OUTPUT_PATH. The mode "netcdf" reads the first variable of a classic or HDF5 file.
"""

import ctypes
import mmap
import os
import shutil
import sys
from collections.abc import Callable
from pathlib import Path

import numpy

FILE_BYTES = 8 << 20


def open_netcdf(path: Path) -> Callable[[], bytes]:
    netcdf = ctypes.CDLL("libnetcdf.so")
    dataset = ctypes.c_int()
    assert netcdf.nc_open(bytes(path), 0, ctypes.byref(dataset)) == 0

    def read_variable() -> bytes:
        values = ctypes.create_string_buffer(FILE_BYTES)
        assert netcdf.nc_get_var(dataset, 0, values) == 0
        return values.raw

    return read_variable


def open_file(mode: str, path: Path, output_path: Path) -> Callable[[], bytes]:
    file = path.open("rb")
    if mode.startswith("mmap"):
        access = mmap.ACCESS_READ if mode == "mmap-shared" else mmap.ACCESS_COPY
        return mmap.mmap(file.fileno(), 0, access=access).read

    def copy_file() -> bytes:
        return Path(shutil.copyfile(path, output_path)).read_bytes()

    def copy_ranges() -> bytes:
        with path.with_name(f"copy-{os.getpid()}").open("w+b") as copy:
            while os.copy_file_range(file.fileno(), copy.fileno(), FILE_BYTES):
                pass
            return os.pread(copy.fileno(), FILE_BYTES, 0)

    return {
        "buffered": lambda: file.read(FILE_BYTES),
        "numpy": lambda: numpy.fromfile(file, numpy.uint8, FILE_BYTES).tobytes(),
        "shutil": copy_file,
        "copy_file_range": copy_ranges,
    }[mode]


def main() -> None:
    mode, path, output_path = sys.argv[1], Path(sys.argv[2]), Path(sys.argv[3])
    read_bytes = open_netcdf(path) if mode == "netcdf" else open_file(mode, path, output_path)
    input("\n")
    output_path.write_bytes(read_bytes())


if __name__ == "__main__":
    main()
