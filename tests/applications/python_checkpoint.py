#!/usr/bin/python3
"""Checkpoint and restart of interleaved 47,008-byte records from four Python processes.

Modes:
  pwrite             os.pwrite
  tofile             seek and ndarray.tofile
  update             buffered "r+b" file; each record is read before it is overwritten
  update-unbuffered  update, with buffering=0
  memmap             numpy.memmap (MAP_SHARED)
"""

import argparse
import multiprocessing
import os
import sys
from multiprocessing.synchronize import Barrier
from pathlib import Path

import numpy
from numpy.typing import NDArray

RECORD_BYTES = 47008
RANK_COUNT = 4
RECORD_COUNT = 32 * RANK_COUNT
EXIT_WRONG_BYTES = 1
EXIT_IO_ERROR = 2


def make_record(record_index: int) -> NDArray[numpy.uint8]:
    """Return the expected bytes of record_index; none is 0, so a hole counts as wrong."""
    return numpy.random.default_rng(record_index).integers(1, 256, RECORD_BYTES, numpy.uint8)


def write_records(mode: str, path: Path, rank: int, start_barrier: Barrier) -> None:
    start_barrier.wait()
    with path.open("r+b", buffering=0 if mode == "update-unbuffered" else -1) as file:
        for record_index in range(rank, RECORD_COUNT, RANK_COUNT):
            record = make_record(record_index)
            offset = record_index * RECORD_BYTES
            if mode == "pwrite":
                os.pwrite(file.fileno(), record.data, offset)
            elif mode == "tofile":
                file.seek(offset)
                record.tofile(file)
            elif mode == "memmap":
                mapping = numpy.memmap(file, mode="r+", offset=offset, shape=RECORD_BYTES)
                mapping[:] = record
                mapping.flush()
            else:
                file.seek(offset)
                file.read(RECORD_BYTES)
                file.seek(offset)
                file.write(record.tobytes())


def count_wrong_bytes(path: Path) -> int:
    records = numpy.fromfile(path, numpy.uint8).reshape(RECORD_COUNT, RECORD_BYTES)
    return sum(int((record != make_record(index)).sum()) for index, record in enumerate(records))


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "mode", choices=["pwrite", "tofile", "update", "update-unbuffered", "memmap"]
    )
    parser.add_argument(
        "paths", nargs="+", type=Path, help="the same file through one or more mounts"
    )
    arguments = parser.parse_args()
    paths = arguments.paths

    with paths[0].open("wb") as file:
        file.truncate(RECORD_COUNT * RECORD_BYTES)
    start_barrier = multiprocessing.Barrier(RANK_COUNT)
    writers = [
        multiprocessing.Process(
            target=write_records,
            args=(arguments.mode, paths[rank % len(paths)], rank, start_barrier),
        )
        for rank in range(RANK_COUNT)
    ]
    for writer in writers:
        writer.start()
    for writer in writers:
        writer.join()
    if any(writer.exitcode for writer in writers):
        return EXIT_IO_ERROR
    wrong_bytes = count_wrong_bytes(paths[-1])
    print(f"wrong_bytes={wrong_bytes} total_bytes={RECORD_COUNT * RECORD_BYTES}")
    return EXIT_WRONG_BYTES if wrong_bytes else 0


if __name__ == "__main__":
    sys.exit(main())
