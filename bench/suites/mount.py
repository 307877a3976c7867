"""64 processes on 4 mounts, against as many clients of the C API."""

import contextlib
import functools
import os
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from harness.build import LDFS_PROGRAM
from harness.mount import Mount
from suites.measurement import GIB, Figures, remove_files, run_bench, start_cluster

SIZE = 4 * GIB


def create_and_unlink(directories: list[Path], index: int) -> None:
    path = directories[index % len(directories)] / f"temporary-{index}"
    os.close(os.open(path, os.O_CREAT | os.O_WRONLY))
    path.unlink()


def measure_mount(directory: Path) -> Figures:
    with start_cluster(directory) as cluster, contextlib.ExitStack() as mounts:
        paths = [cluster.directory / f"mount-{index}" for index in range(4)]
        for path in paths:
            mounts.callback(Mount(cluster.config_path, path).unmount)

        def measure_rate(prefix: list[object], flags: list[str]) -> float:
            command = ["bench", "checkpoint", "/state", "--writers=64", f"--size={SIZE}"]
            result = cluster.run_json(*prefix, *command, *flags)
            run_bench(cluster, "restore", "/state", readers=100, size=SIZE)
            remove_files(cluster, "/state")
            return float(result["mib_per_second"])

        reference = measure_rate([], [])
        yield "c_api_mib_s", reference
        flags = [f"--posix={path}" for path in paths]
        prefixes: dict[str, list[object]] = {"mount": [], "preload": ["run", "--", LDFS_PROGRAM]}
        for name, prefix in prefixes.items():
            yield f"{name}_presized_ratio", measure_rate(prefix, [*flags, "--presize"]) / reference
            yield f"{name}_extending_ratio", measure_rate(prefix, flags) / reference

        with ProcessPoolExecutor(64) as executor:
            start_time = time.monotonic()
            list(
                executor.map(
                    functools.partial(create_and_unlink, paths), range(12_000), chunksize=47
                )
            )
            yield "12000_creates_and_unlinks_s", time.monotonic() - start_time
