"""64 processes on 4 mounts, against as many clients of the C API."""

import contextlib
import os
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from harness.build import LDFS_PROGRAM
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


def measure_mount(directory: Path) -> Figures:
    with start_cluster(directory) as cluster, contextlib.ExitStack() as mounts:
        paths = [cluster.directory / f"mount-{index}" for index in range(MOUNT_COUNT)]
        for path in paths[:4]:
            mounts.callback(Mount(cluster.config_path, path).unmount)

        def measure_rate(prefix: list[object], flags: list[str]) -> float:
            command = ["bench", "checkpoint", "/state", "--writers=64", f"--size={SIZE}"]
            result = cluster.run_json(*prefix, *command, *flags, timeout=COMMAND_TIMEOUT_SECONDS)
            run_bench(cluster, "restore", "/state", readers=100, size=SIZE)
            remove_files(cluster, "/state")
            return float(result["mib_per_second"])

        measure_rate([], [])  # Allocates the servers' segments.
        reference = measure_rate([], [])
        yield "c_api_mib_s", reference
        flags = [f"--posix={path}" for path in paths[:4]]
        prefixes: dict[str, list[object]] = {"mount": [], "preload": ["run", "--", LDFS_PROGRAM]}
        for name, prefix in prefixes.items():
            yield f"{name}_presized_ratio", measure_rate(prefix, [*flags, "--presize"]) / reference
            yield f"{name}_extending_ratio", measure_rate(prefix, flags) / reference

        for path in paths[4:]:
            mounts.callback(Mount(cluster.config_path, path).unmount)
        with ProcessPoolExecutor(MOUNT_COUNT) as executor:
            executor.submit(os.getpid).result()  # Starts the processes.
            start_time = time.monotonic()
            list(executor.map(create_and_unlink, paths, range(MOUNT_COUNT)))
            yield "12000_creates_and_unlinks_s", time.monotonic() - start_time
