"""Writes a checkpoint from several processes on a mount, and publishes it.

Usage: ldfs run -- python3 checkpoint.py /mnt/ldfs/checkpoint
"""

import multiprocessing
import os
import sys
from pathlib import Path

RECORD_SIZE = 47_008
RECORD_COUNT = 64
RANK_COUNT = 4


def write_records(path: Path, rank: int) -> None:
    with path.open("r+b", buffering=0) as file:
        for index in range(rank, RECORD_COUNT, RANK_COUNT):
            os.pwrite(file.fileno(), bytes([index]) * RECORD_SIZE, index * RECORD_SIZE)


def write_checkpoint(path: Path) -> None:
    temporary_path = path.with_name(f"{path.name}.partial")
    temporary_path.write_bytes(b"")
    with multiprocessing.Pool(RANK_COUNT) as pool:
        pool.starmap(write_records, [(temporary_path, rank) for rank in range(RANK_COUNT)])
    # Every write is durable by now. Until the rename, the previous checkpoint is intact.
    temporary_path.replace(path)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit("usage: checkpoint.py PATH")
    write_checkpoint(Path(sys.argv[1]))
