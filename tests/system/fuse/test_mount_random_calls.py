"""Seeded random calls give the same results on two mounts as on a local file system.

The test runs this file as a program, in which other threads call stat on the files and a timer
sends a handled signal. LDFS_MOUNT_SEEDS sets the number of seeds.
"""

import contextlib
import errno
import mmap
import os
import random
import signal
import subprocess
import sys
import threading
import zlib
from pathlib import Path

import pytest

from harness.build import LIBRARY_DIRECTORY, SYSTEM_TEST_DIRECTORY
from harness.mount import WITHOUT_TRACING
from harness.process import DEFAULT_TIMEOUT

# The interpreter cannot load the library of a sanitizer build.
LDFS_RUN = [LIBRARY_DIRECTORY.parent / "bin/ldfs", "run", "--"]
CALL_COUNT = 600
SEED_COUNT = int(os.environ.get("LDFS_MOUNT_SEEDS", "1"))
NAMES = ["a", "b", "first/c", "second/c"]
LENGTHS = [1, 100, 4096, 47_000, 300_000, 1_500_000]
MAX_OFFSET = 3 << 20
MAX_OPEN_FILES = 6


def get_result(function, *arguments):
    try:
        result = function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
    return (len(result), zlib.crc32(result)) if isinstance(result, bytes) else result


def complete_call(call, length):
    """Repeat call(position) after a short count, which a signal causes also on a local file."""
    position = 0
    while position < length and (count := call(position)):
        position += count
    return position


def split_data(data):
    length = len(data)
    return [data[length * index // 600 : length * (index + 1) // 600] for index in range(600)]


def read_mapping(descriptor, length):
    """Return the last `length` bytes of the file."""
    if os.fstat(descriptor).st_size == 0:
        return b""
    with mmap.mmap(descriptor, 0, access=mmap.ACCESS_COPY) as mapping:
        return mapping[-length:]


def read_with_sendfile(descriptor, length, offset):
    os.fstat(descriptor)
    with os.fdopen(os.memfd_create("copy"), "rb") as copy:
        try:
            complete_call(
                lambda start: os.sendfile(
                    copy.fileno(), descriptor, offset + start, length - start
                ),
                length,
            )
        except OSError as error:
            if error.errno != errno.EINVAL:
                raise
            return os.pread(descriptor, length, offset)
        return os.pread(copy.fileno(), length, 0)


class Comparison:
    def __init__(self, seed, local_directory, mounts):
        self.random = random.Random(seed)
        self.local_directory = local_directory
        self.mounts = mounts
        self.files = []  # Pairs of a local descriptor and one on a mount.

    def compare(self, description, function, local_argument, mount_argument):
        expected, actual = (
            get_result(function, local_argument),
            get_result(function, mount_argument),
        )
        print(description, mount_argument, actual)
        assert actual == expected, f"{description} returned {actual}, expected {expected}"

    def open_file(self):
        if len(self.files) == MAX_OPEN_FILES:
            self.close_file()
        name, mount = self.random.choice(NAMES), self.random.choice(self.mounts)
        flags = os.O_CREAT | self.random.choice(
            [os.O_RDONLY, os.O_RDWR, os.O_RDWR, os.O_RDWR | os.O_TRUNC, os.O_RDWR | os.O_APPEND]
        )
        self.files.append([os.open(root / name, flags) for root in (self.local_directory, mount)])
        print("open", mount / name, oct(flags), self.files[-1][1])

    def close_file(self):
        self.compare("close", os.close, *self.files.pop(self.random.randrange(len(self.files))))

    def make_path_call(self):
        name, other_name = self.random.sample(NAMES, 2)
        size = self.random.randrange(MAX_OFFSET)
        calls = {
            "stat": lambda root: (root / name).stat().st_size,
            "truncate": lambda root: os.truncate(root / name, size),
            "unlink": lambda root: (root / name).unlink(),
            "rename": lambda root: (root / name).rename(root / other_name).name,
            "listdir": lambda root: sorted(path.name for path in (root / name).parent.iterdir()),
        }
        verb = self.random.choice(list(calls))
        roots = self.local_directory, self.random.choice(self.mounts)
        self.compare(f"{verb} {name} {other_name} {size}", calls[verb], *roots)

    def make_descriptor_call(self):
        length, offset = self.random.choice(LENGTHS), self.random.randrange(MAX_OFFSET)
        descriptors = self.random.choice(self.files)
        if self.random.random() < 0.5:
            offset = max(os.fstat(descriptors[0]).st_size - self.random.choice([0, 1, 5000]), 0)
        data = self.random.randbytes(length)

        def write_data(write):
            return lambda file: complete_call(
                lambda start: write(file, data[start:], offset + start), length
            )

        calls = {
            "write": write_data(lambda file, part, _: os.write(file, part)),
            "writev": write_data(lambda file, part, _: os.writev(file, split_data(part))),
            "pwrite": write_data(os.pwrite),
            "pwritev": write_data(
                lambda file, part, start: os.pwritev(file, split_data(part), start)
            ),
            "append": write_data(lambda file, part, _: os.pwritev(file, [part], 0, os.RWF_APPEND)),
            "read": lambda file: os.read(file, length),
            "pread": lambda file: os.pread(file, length, offset),
            "seek_end": lambda file: os.lseek(file, 0, os.SEEK_END),
            "fstat": lambda file: os.fstat(file).st_size,
            "ftruncate": lambda file: os.ftruncate(file, offset),
            "fallocate": lambda file: os.posix_fallocate(file, offset, length),
            "mmap": lambda file: read_mapping(file, length),
            # fsync drops the pages of earlier mappings.
            "sendfile": lambda file: os.fsync(file) or read_with_sendfile(file, length, offset),
        }
        verb = self.random.choice(list(calls))
        for descriptor in descriptors:
            os.lseek(descriptor, offset, os.SEEK_SET)
        self.compare(f"{verb} {length} {offset}", calls[verb], *descriptors)

    def copy_range(self):
        def copy(descriptors):
            if os.fstat(descriptors[0]).st_ino == os.fstat(descriptors[1]).st_ino:
                return None
            return complete_call(
                lambda start: os.copy_file_range(
                    *descriptors, length - start, *(offset + start for offset in offsets)
                ),
                length,
            )

        length, offsets = self.random.choice(LENGTHS), self.random.sample(range(MAX_OFFSET), 2)
        local, mounted = zip(*self.random.choices(self.files, k=2), strict=True)
        if os.fstat(mounted[0]).st_dev == os.fstat(mounted[1]).st_dev:
            self.compare(f"copy_file_range {length} {offsets}", copy, local, mounted)

    def make_call(self):
        calls = [self.open_file, self.close_file, self.make_path_call, self.copy_range]
        calls += [self.make_descriptor_call] * 8
        (self.random.choice(calls) if len(self.files) > 1 else self.open_file)()


def stat_until_stopped(path, stop_event):
    while not stop_event.is_set():
        with contextlib.suppress(OSError):
            path.stat()


def main():
    seed, call_count = map(int, sys.argv[1:3])
    local_directory, *mounts = map(Path, sys.argv[3:])
    for root in (local_directory, mounts[0]):
        for name in NAMES:
            (root / name).parent.mkdir(parents=True, exist_ok=True)
    stop_event = threading.Event()
    for path in (mount / name for mount in mounts for name in NAMES):
        threading.Thread(target=stat_until_stopped, args=[path, stop_event]).start()
    signal.signal(signal.SIGALRM, lambda *arguments: None)
    signal.setitimer(signal.ITIMER_REAL, 0.005, 0.005)
    try:
        comparison = Comparison(seed, local_directory, mounts)
        for _ in range(call_count):
            comparison.make_call()
        for name in NAMES:
            comparison.compare(
                "contents", Path.read_bytes, local_directory / name, mounts[1] / name
            )
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        stop_event.set()


@pytest.mark.sanitizer
@pytest.mark.skipif(os.geteuid() != 0, reason="only root can drop a capability of a mount")
@pytest.mark.parametrize("seed_index", range(SEED_COUNT))
@pytest.mark.parametrize("prefix", [[], LDFS_RUN], ids=["mount", "preload"])
@pytest.mark.parametrize("mount_prefix", [(), WITHOUT_TRACING], ids=["traceable", "untraceable"])
def test_random_calls(cluster, start_mount, tmp_path, mount_prefix, prefix, seed_index):
    mounts = [start_mount(cluster.config_path, prefix=mount_prefix).path for _ in range(2)]
    seed = 4 * seed_index + 2 * bool(mount_prefix) + bool(prefix)
    arguments = [str(seed), str(CALL_COUNT), tmp_path / "local", *mounts]
    command = [*prefix, sys.executable, __file__, *arguments]
    environment = {**os.environ, "PYTHONPATH": str(SYSTEM_TEST_DIRECTORY)}
    subprocess.run(command, check=True, env=environment, timeout=5 * DEFAULT_TIMEOUT)


if __name__ == "__main__":
    main()
