"""Damage to the files in a manager's data directory."""

import os
import random
import re
from collections.abc import Iterable
from pathlib import Path

FILE_PATTERNS = {
    "database": "etcd-*/member/snap/db",
    "log": "etcd-*/member/wal/*.wal",
    "snapshot": "etcd-*/member/snap/*.snap",
    "state": "state.json",
}
CACHE_FILE_PATTERNS = ["namespace/*.sst", "namespace/*.log", "namespace/MANIFEST-*"]
DAMAGE_KINDS = ("flip", "truncate", "delete")
FLIPPED_BIT_COUNT = 200
# etcd stores the protobuf message KeyValue: the key, three varint fields, and the value's length.
FIELDS_AFTER_KEY = rb"(?:[\x10\x18\x20][\x80-\xff]*[\x00-\x7f]){3}\x2a([\x80-\xff]?[\x01-\x7f])"


def find_files(data_directory: Path, file_kind: str) -> list[Path]:
    return sorted(data_directory.glob(FILE_PATTERNS[file_kind]))


def find_records(database: bytes, name: str) -> list[re.Match[bytes]]:
    """Match the records whose key ends with `name`, up to the value. Group 1 is its length."""
    return list(re.finditer(re.escape(name.encode()) + FIELDS_AFTER_KEY, database))


def get_value_size(record: re.Match[bytes]) -> int:
    return sum((byte & 0x7F) << (7 * index) for index, byte in enumerate(record[1]))


def flip_bits(path: Path, offsets: Iterable[int], mask: int = 0x02) -> None:
    with path.open("r+b") as file:
        for offset in offsets:
            (byte,) = os.pread(file.fileno(), 1, offset)
            os.pwrite(file.fileno(), bytes([byte ^ mask]), offset)


def damage_file(
    path: Path, damage_kind: str, generator: random.Random, bit_count: int = FLIPPED_BIT_COUNT
) -> None:
    """Damage the part of `path` that precedes its preallocated zeros."""
    used_size = len(path.read_bytes().rstrip(b"\0"))
    if damage_kind == "delete":
        path.unlink()
    elif damage_kind == "truncate":
        os.truncate(path, generator.randint(0, used_size // 2))
    else:
        offsets = generator.sample(range(used_size), min(bit_count, used_size))
        flip_bits(path, offsets, 1 << generator.randrange(8))
