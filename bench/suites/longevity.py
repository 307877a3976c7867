"""Space, memory and growth of a cluster that takes checkpoints for a long time."""

import statistics
import time
from pathlib import Path

from harness.cluster import Cluster
from suites.failover import ContinuousLoad
from suites.measurement import (
    COMMAND_TIMEOUT_SECONDS,
    GIB,
    Figures,
    get_disk_write_bytes,
    get_memory_mib,
    run_bench,
    start_cluster,
    write_and_verify,
)

SERVER_CAPACITY = 2 * GIB
# Of file data, on 4 servers with two copies.
CLUSTER_CAPACITY = 2 * SERVER_CAPACITY


def measure_retention(directory: Path) -> Figures:
    """100 checkpoints that fill the disks to 80%: as 4 rotating files, and as one overwritten."""
    for name, file_count in (("rotating", 4), ("in_place", 1)):
        size = int(0.8 * CLUSTER_CAPACITY / file_count)
        rates = []
        with start_cluster(directory, capacity=SERVER_CAPACITY) as cluster:
            for index in range(100):
                path = f"/state-{index % file_count}"
                if file_count > 1:
                    cluster.run("rm", "-f", path)
                result = write_and_verify(cluster, path, 256 + index, size=size, seed=index)
                rates.append(result["mib_per_second"])
            yield f"{name}_amplification", get_disk_write_bytes(cluster) / (2 * size * len(rates))
        yield f"{name}_first_mib_s", rates[0]
        yield f"{name}_median_to_first", statistics.median(rates) / rates[0]
        yield f"{name}_last_ten_to_first", statistics.mean(rates[-10:]) / rates[0]
        yield f"{name}_slowest_to_first", min(rates) / rates[0]


def measure_compaction(directory: Path) -> Figures:
    """Zipf overwrites of 20 times the capacity, with the disks 70% full."""
    size = int(0.7 * CLUSTER_CAPACITY)
    with start_cluster(directory, capacity=SERVER_CAPACITY) as cluster:
        results = [write_and_verify(cluster, "/state", size=size)]
        while (written_bytes := sum(result["bytes"] for result in results)) < 41 * CLUSTER_CAPACITY:
            results.append(
                run_bench(cluster, "checkpoint", "/state", writers=256, size=size, pattern="zipf")
            )
        yield "compaction_mib_s", statistics.median(result["mib_per_second"] for result in results)
        yield "compaction_amplification", get_disk_write_bytes(cluster) / (2 * written_bytes)
        run_bench(cluster, "restore", "/state", readers=100, size=size)


def measure_extents(directory: Path) -> Figures:
    """Memory and restart time of one server with 1 million and with 10 million extents."""
    for million_count in (1, 10):
        options = {"record_size": 470, "size": 470 * million_count * 10**6}
        with start_cluster(directory, servers=1, replicas=1) as cluster:
            run_bench(cluster, "checkpoint", "/state", writers=1000, **options)
            write_memory = get_memory_mib(cluster)
            cluster.kill("server-0")
            start_time = time.monotonic()
            cluster.start("server-0")
            run_bench(cluster, "restore", "/state", readers=1, record_size=470, size=470)
            yield f"{million_count}m_extents_restart_s", time.monotonic() - start_time
            run_bench(
                cluster, "restore", "/state", readers=100, record_size=47000, size=options["size"]
            )
            yield f"{million_count}m_extents_peak_mib", max(write_memory, get_memory_mib(cluster))


def get_imbalance(cluster: Cluster, server_count: int) -> float:
    """Return the largest relative deviation from the mean of the servers that should hold data."""
    sizes = sorted(server["live_bytes"] for server in cluster.get_status()["servers"])
    mean = sum(sizes) / server_count
    return float(max(abs(size - mean) for size in sizes[-server_count:]) / mean)


def measure_growth(directory: Path) -> Figures:
    """Grow from 4 to 8 servers and drain back, under full load."""
    with start_cluster(directory) as cluster:
        write_and_verify(cluster, "/old", size=2 * GIB)
        write_and_verify(cluster, "/load", size=GIB)
        with ContinuousLoad(cluster, GIB):
            start_time = time.monotonic()
            cluster.up(servers=8)
            cluster.wait_until_balanced(group_count=128, timeout=COMMAND_TIMEOUT_SECONDS)
            yield "growth_seconds", time.monotonic() - start_time
            yield "growth_imbalance", get_imbalance(cluster, 8)

            start_time = time.monotonic()
            names = [f"server-{index}" for index in range(4, 8)]
            cluster.run("server", "drain", *names, timeout=COMMAND_TIMEOUT_SECONDS)
            cluster.wait_until_balanced(group_count=128, timeout=COMMAND_TIMEOUT_SECONDS)
            yield "drain_seconds", time.monotonic() - start_time
            yield "drain_imbalance", get_imbalance(cluster, 4)
        run_bench(cluster, "restore", "/old", readers=100, size=2 * GIB)
