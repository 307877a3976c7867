"""The CPU limit of the servers: two of them on tmpfs."""

import os
from functools import partial
from pathlib import Path

from harness.cluster import Cluster
from suites.measurement import GIB, Figures, get_cpu_seconds, run_bench, start_cluster

TMPFS_DIRECTORY = Path("/dev/shm")
SIZE = 8 * GIB


def measure_records(cluster: Cluster, name: str, writer_count: int, **options: int) -> Figures:
    """Write a checkpoint, and restore it with a comparison of every byte."""
    for command, ranks in (
        ("checkpoint", f"--writers={writer_count}"),
        ("restore", "--readers=200"),
    ):
        initial_cpu_seconds = get_cpu_seconds(cluster)
        result = run_bench(cluster, command, f"/{name}", ranks, **options)
        cpu_seconds = get_cpu_seconds(cluster) - initial_cpu_seconds
        yield f"{name}_{command}_mib_s", result["mib_per_second"]
        yield f"{name}_{command}_cpu_s_per_gib", cpu_seconds * GIB / options["size"]


def measure_server(_directory: Path) -> Figures:
    """With two copies on two servers, the checkpoint rate is also the rate into each server."""
    start_pair = partial(start_cluster, TMPFS_DIRECTORY, servers=2, capacity=3 * SIZE)
    # A virtual machine's first use of its memory is several times slower.
    with start_pair() as cluster:
        run_bench(cluster, "checkpoint", "/state", writers=256, size=2 * SIZE)
    figures: dict[str, float] = {}
    with start_pair() as cluster:
        figures.update(measure_records(cluster, "large", 256, size=SIZE))
        figures.update(measure_records(cluster, "small", 256, size=SIZE // 8, record_size=4700))
    with start_pair() as cluster:
        figures.update(measure_records(cluster, "4000_writers", 4000, size=2 * SIZE))
    yield from figures.items()
    rate_ratio = figures["4000_writers_checkpoint_mib_s"] / figures["large_checkpoint_mib_s"]
    yield "4000_writers_checkpoint_to_large_checkpoint", rate_ratio


def measure_cores(_directory: Path) -> Figures:
    """The whole cluster and its clients on 1, 2 and 4 cores."""
    all_cores = os.sched_getaffinity(0)
    try:
        for core_count in (1, 2, 4):
            os.sched_setaffinity(0, sorted(all_cores)[:core_count])
            with start_cluster(TMPFS_DIRECTORY, servers=2, capacity=3 * SIZE) as cluster:
                yield from measure_records(cluster, f"{core_count}_cores", 256, size=SIZE // 8)
    finally:
        os.sched_setaffinity(0, all_cores)
