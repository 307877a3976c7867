"""Data and namespace calls through mounts."""

import contextlib
import os
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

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
)

SIZE = 2 * GIB
NAME_COUNT = 12_000
# The kernel serializes a mount's creates and unlinks in one directory, so they need many mounts.
MOUNT_COUNT = 128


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
        prefixes: dict[str, list[object]] = {"mount": [], "preload": ["run", "--", LDFS_PROGRAM]}
        rates = {}
        for name, prefix in prefixes.items():
            rates[f"{name}_presized"] = measure_rate(prefix, [*flags, "--presize"])
            rates[f"{name}_extending"] = measure_rate(prefix, flags)
        reference = (first_reference + measure_rate([], [])) / 2
        yield "c_api_mib_s", reference
        for name, rate in rates.items():
            yield f"{name}_ratio", rate / reference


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
