#!/usr/bin/python3
"""Compare checkpoints through the C API, the mount and the preload library, and time creates.

Starts a cluster and its mounts in a temporary directory under DIRECTORY. The variants alternate,
and every byte is verified.
"""

import argparse
import contextlib
import json
import multiprocessing
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

NAME_COUNT = 12000
BENCH_DIRECTORY = Path(__file__).resolve().parent
LDFS_PROGRAM = BENCH_DIRECTORY.parent / "build/release/bin/ldfs"


def run_command(*command: object) -> str:
    return subprocess.check_output(list(map(str, command)), text=True)


@contextlib.contextmanager
def start_mounted_cluster(parent: Path, mount_count: int) -> Iterator[list[Path]]:
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=parent)))
        run_command(LDFS_PROGRAM, "cluster", "up", directory / "cluster")
        stack.callback(run_command, LDFS_PROGRAM, "cluster", "down", directory / "cluster")
        os.environ["LDFS_CONFIG"] = str(directory / "cluster/client.toml")
        mounts = [directory / f"mount-{index}" for index in range(mount_count)]
        for mount in mounts:
            mount.mkdir()
            run_command(LDFS_PROGRAM, "mount", mount)
            stack.callback(run_command, "fusermount3", "-uz", mount)
        yield mounts


def measure_checkpoint(
    arguments: argparse.Namespace, prefix: list[object], options: list[str]
) -> float:
    """Write, verify and remove one checkpoint, and return the write rate in MiB/s."""
    common = ["/checkpoint", f"--size={arguments.size}", "--json"]
    writers, readers = f"--writers={arguments.processes}", f"--readers={arguments.processes}"
    output = run_command(*prefix, LDFS_PROGRAM, "bench", "checkpoint", *common, writers, *options)
    run_command(LDFS_PROGRAM, "bench", "restore", *common, readers)
    run_command(LDFS_PROGRAM, "rm", "/checkpoint")
    return float(json.loads(output)["mib_per_second"])


def compare_checkpoints(arguments: argparse.Namespace, mounts: list[Path]) -> None:
    posix = [f"--posix={mount}" for mount in mounts]
    preload: list[object] = [LDFS_PROGRAM, "run", "--"]
    variants: dict[str, tuple[list[object], list[str]]] = {
        "C API": ([], []),
        "mount, presized": ([], [*posix, "--presize"]),
        "mount, extending": ([], posix),
        "preload, presized": (preload, [*posix, "--presize"]),
        "preload, extending": (preload, posix),
    }
    measure_checkpoint(arguments, [], [])  # Allocates the servers' segments.
    rates = defaultdict(list)
    for _ in range(arguments.repeats):
        for name, (prefix, options) in variants.items():
            rates[name].append(measure_checkpoint(arguments, prefix, options))
            print(f"{name}: {rates[name][-1]:.0f} MiB/s", file=sys.stderr)
    for name, runs in rates.items():
        ratio = statistics.median(runs) / statistics.median(rates["C API"])
        columns = " ".join(f"{run:6.0f}" for run in runs)
        print(f"{name:20} {columns} MiB/s  median {ratio:.0%} of the C API", flush=True)


def create_and_unlink(mount: Path, indexes: range) -> None:
    for index in indexes:
        path = mount / f"checkpoint.locktest.{index}"
        os.close(os.open(path, os.O_RDWR | os.O_CREAT | os.O_EXCL))
        path.unlink()


def measure_names(mounts: list[Path]) -> float:
    """Return the seconds in which one process per mount creates and unlinks NAME_COUNT files."""
    shares = [(mount, range(index, NAME_COUNT, len(mounts))) for index, mount in enumerate(mounts)]
    with multiprocessing.Pool(len(mounts)) as pool:
        start_time = time.monotonic()
        pool.starmap(create_and_unlink, shares, chunksize=1)
        return time.monotonic() - start_time


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--size", default="2GiB")
    parser.add_argument("--processes", type=int, default=64)
    parser.add_argument("--mounts", type=int, default=4, help="for the checkpoint")
    parser.add_argument("--name-mounts", type=int, default=128, help="for creates and unlinks")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    mount_count = max(arguments.mounts, arguments.name_mounts)
    with start_mounted_cluster(arguments.directory, mount_count) as mounts:
        compare_checkpoints(arguments, mounts[: arguments.mounts])
        name_mounts = mounts[: arguments.name_mounts]
        for _ in range(arguments.repeats):
            seconds = measure_names(name_mounts)
            print(f"{NAME_COUNT} creates and unlinks on {len(name_mounts)} mounts: {seconds:.2f} s")


if __name__ == "__main__":
    main()
