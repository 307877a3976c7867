"""Data and namespace calls through mounts."""

import contextlib
import os
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

from harness.build import LDFS_PROGRAM
from harness.cluster import Cluster
from harness.mount import Mount
from suites.measurement import (
    COMMAND_TIMEOUT_SECONDS,
    GIB,
    Figures,
    remove_files,
    run_bench,
    start_cluster,
    write_and_verify,
)

SIZE = 2 * GIB
NAME_COUNT = 12_000
# The kernel serializes a mount's creates and unlinks in one directory, so they need many mounts.
MOUNT_COUNT = 128
RECORD_SIZE = 47_008
PREFIXES: dict[str, list[object]] = {"mount": [], "preload": ["run", "--", LDFS_PROGRAM]}


def create_and_unlink(directory: Path, first_index: int) -> None:
    for index in range(first_index, NAME_COUNT, MOUNT_COUNT):
        path = directory / f"temporary-{index}"
        os.close(os.open(path, os.O_RDWR | os.O_CREAT | os.O_EXCL))
        path.unlink()


@contextlib.contextmanager
def start_mounts(cluster: Cluster, mount_count: int) -> Iterator[list[Path]]:
    paths = [cluster.directory / f"mount-{index}" for index in range(mount_count)]
    with contextlib.ExitStack() as mounts:
        for path in paths:
            mounts.callback(Mount(cluster.config_path, path).unmount)
        yield paths


def measure_mount(directory: Path) -> Figures:
    """64 processes on 4 mounts, against as many clients of the C API."""
    with start_cluster(directory) as cluster, start_mounts(cluster, 4) as paths:

        def measure_rate(prefix: list[object], flags: list[str]) -> float:
            command = ["bench", "checkpoint", "/state", "--writers=64", f"--size={SIZE}"]
            result = cluster.run_json(*prefix, *command, *flags, timeout=COMMAND_TIMEOUT_SECONDS)
            run_bench(cluster, "restore", "/state", readers=100, size=SIZE)
            remove_files(cluster, "/state")
            return float(result["mib_per_second"])

        measure_rate([], [])  # Allocates the servers' segments.
        first_reference = measure_rate([], [])
        flags = [f"--posix={path}" for path in paths]
        rates = {}
        for name, prefix in PREFIXES.items():
            rates[f"{name}_presized"] = measure_rate(prefix, [*flags, "--presize"])
            rates[f"{name}_extending"] = measure_rate(prefix, flags)
        reference = (first_reference + measure_rate([], [])) / 2
        yield "c_api_mib_s", reference
        for name, rate in rates.items():
            yield f"{name}_ratio", rate / reference


def run_ranks(cluster: Cluster, prefix: list[object], paths: list[Path], *arguments: object) -> Any:
    """Run `ldfs bench` with a process for each rank, spread over the mounts at `paths`."""
    flags = [f"--posix={path}" for path in paths]
    return cluster.run_json(*prefix, "bench", *arguments, *flags, timeout=COMMAND_TIMEOUT_SECONDS)


def measure_one_mount(_directory: Path) -> Figures:
    """128 ranks on one mount, with 2 servers on tmpfs so that the mount is the limit."""
    with (
        start_cluster(Path("/dev/shm"), servers=2, capacity=24 * GIB) as cluster,
        start_mounts(cluster, 1) as paths,
    ):
        write_and_verify(cluster, "/state", size=2 * SIZE)  # Allocates the servers' segments.
        for name, prefix in PREFIXES.items():
            remove_files(cluster, "/state")
            for command, ranks in (("checkpoint", "--writers=128"), ("restore", "--readers=100")):
                result = run_ranks(
                    cluster, prefix, paths, command, "/state", ranks, f"--size={2 * SIZE}"
                )
                yield f"one_{name}_{command}_mib_s", result["mib_per_second"]


def measure_opens(directory: Path) -> Figures:
    """Each rank opens a new file with O_CREAT, writes one record and closes it; 64 servers."""
    with start_cluster(directory, servers=64, managers=3, capacity=GIB // 2) as cluster:
        result = write_and_verify(cluster, "/api", 4000, size=4000 * RECORD_SIZE)
        yield "4000_clients_open_write_close_s", result["seconds"]
        size = 2000 * RECORD_SIZE
        with start_mounts(cluster, 32) as paths:
            for name, prefix in PREFIXES.items():
                result = run_ranks(
                    cluster,
                    prefix,
                    paths,
                    "checkpoint",
                    f"/{name}",
                    "--writers=2000",
                    f"--size={size}",
                )
                run_bench(cluster, "restore", f"/{name}", readers=100, size=size)
                yield f"2000_{name}_ranks_open_write_close_s", result["seconds"]


def measure_names(directory: Path) -> Figures:
    """Create and unlink NAME_COUNT files in one directory, with three managers."""
    with (
        start_cluster(directory, managers=3) as cluster,
        start_mounts(cluster, MOUNT_COUNT) as paths,
        ProcessPoolExecutor(MOUNT_COUNT) as executor,
    ):
        executor.submit(os.getpid).result()  # Starts the processes.
        start_time = time.monotonic()
        list(executor.map(create_and_unlink, paths, range(MOUNT_COUNT)))
        yield "12000_creates_and_unlinks_s", time.monotonic() - start_time
