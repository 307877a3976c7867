"""One server process with 8 modelled disks and one copy, over its threads and its clients.

The server gets the first half of the cores, and the clients the others.
"""

import contextlib
import os
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any
from unittest import mock

from harness.cluster import Cluster
from suites import roofline
from suites.measurement import GIB, MIB, Figures, get_memory_mib, run_bench, start_cluster
from suites.server import TMPFS_DIRECTORY

DISK_COUNT = 8
GROUPS_PER_DISK = 16
SERVER_CORES = roofline.ALL_CORES[: len(roofline.ALL_CORES) // 2]
CLIENT_CORES = roofline.ALL_CORES[len(SERVER_CORES) :]


@dataclass(frozen=True)
class Load:
    thread_count: int
    client_count: int
    list_length: int = 0
    size: int = 12 * GIB


LOADS = (
    Load(2, 512, size=4 * GIB),
    Load(4, 512, size=6 * GIB),
    Load(8, 512),
    Load(16, 512),
    Load(16, 2048),
    Load(16, 8192),
    Load(16, 64, list_length=2000),
)


@contextlib.contextmanager
def start_large_server(thread_count: int) -> Iterator[Cluster]:
    with start_cluster(TMPFS_DIRECTORY, servers=1, replicas=1, capacity=8 * GIB) as cluster:
        cluster.kill_without_failover("server-0")
        path = cluster.directory / "server-0/server.toml"
        lines = [line for line in path.read_text().splitlines() if not line.startswith("threads")]
        directories = [f"data/disk-{index}" for index in range(1, DISK_COUNT)]
        lines += [f"threads = {thread_count}", f"additional_data_directories = {directories}"]
        path.write_text("\n".join([*lines, ""]))
        with roofline.restrict_cores(SERVER_CORES[:thread_count]):
            cluster.start("server-0")
        cluster.wait_until_balanced(DISK_COUNT * GROUPS_PER_DISK)
        yield cluster


def run_half(cluster: Cluster, load: Load, operation: str, half_index: int) -> Any:
    """Each half has its own credential, so that a limit of 20,000 descriptors suffices."""
    config_path = cluster.directory / f"{operation}-{half_index}.toml"
    cluster.run("credential", "issue", "--role=node", "--output", config_path)
    rank_count = load.client_count // 2
    options: dict[str, object] = {
        "config": config_path,
        "writers" if operation == "checkpoint" else "readers": load.client_count,
        "ranks": f"{half_index * rank_count}-{(half_index + 1) * rank_count - 1}",
        "size": load.size,
        "list_length": load.list_length,
    }
    return run_bench(cluster, operation, "/state", **options)


def measure_operation(cluster: Cluster, load: Load, operation: str) -> Figures:
    pid = cluster.get_pid("server-0")
    start_seconds = roofline.get_thread_cpu_seconds(pid)
    with roofline.restrict_cores(CLIENT_CORES), ThreadPoolExecutor() as executor:
        results = list(executor.map(partial(run_half, cluster, load, operation), range(2)))
    seconds = roofline.get_thread_cpu_seconds(pid) - start_seconds
    byte_count = sum(result["bytes"] for result in results)
    rate = byte_count / MIB / max(result["seconds"] for result in results)
    prefix = f"threads_{load.thread_count}_clients_{load.client_count}_{operation}"
    yield f"{prefix}_{roofline.RATE}", rate
    yield f"{prefix}_{roofline.SERVER_CPU}", seconds / (byte_count / GIB)
    yield f"{prefix}_peak_memory_mib", get_memory_mib(cluster)


def measure_large_server(_directory: Path, loads: Sequence[Load] = LOADS) -> Figures:
    roofline.check_modeled_device()
    for load in loads:
        for model, operation in (("discard", "checkpoint"), ("store", "restore")):
            with (
                mock.patch.dict(os.environ, {roofline.MODEL_VARIABLE: model}),
                start_large_server(load.thread_count) as cluster,
            ):
                if operation == "restore":
                    list(measure_operation(cluster, load, "checkpoint"))
                yield from measure_operation(cluster, load, operation)
