"""Space, memory and growth of a cluster that takes checkpoints for a long time."""

import math
import statistics
import time
from pathlib import Path

from harness.cluster import Cluster
from harness.process import wait_until
from suites.failover import ContinuousLoad
from suites.measurement import (
    COMMAND_TIMEOUT_SECONDS,
    GIB,
    MIB,
    Figures,
    get_disk_write_bytes,
    get_memory_mib,
    run_bench,
    start_cluster,
    write_and_verify,
)

ROUND_COUNT = 100
SMALL_RECORD_SIZE = 47
# Of a 2 TB file in 47,008-byte records and 1 MiB stripes, with two copies on 64 servers.
EXTENTS_PER_2TB_FILE = 1_390_000


def measure_retention(directory: Path) -> Figures:
    """100 checkpoints that fill the disks to 80%: as 4 rotating files, and as one overwritten."""
    for name, file_count, capacity in (("rotating", 4, GIB), ("in_place", 1, GIB // 2)):
        # 4 servers with two copies hold twice the capacity of one.
        size = int(0.8 * 2 * capacity / file_count)
        rates = []
        with start_cluster(directory, capacity=capacity) as cluster:
            for index in range(ROUND_COUNT):
                path = f"/state-{index % file_count}"
                if file_count > 1:
                    cluster.run("rm", "-f", path)
                options = {"size": size, "seed": index}
                result = run_bench(cluster, "checkpoint", path, writers=128 + index, **options)
                rates.append(result["mib_per_second"])
                if index % 10 == 9:
                    run_bench(cluster, "restore", path, readers=100, **options)
            yield f"{name}_amplification", get_disk_write_bytes(cluster) / (2 * size * len(rates))
        yield f"{name}_first_mib_s", rates[0]
        yield f"{name}_median_to_first", statistics.median(rates) / rates[0]
        yield f"{name}_last_ten_to_first", statistics.mean(rates[-10:]) / rates[0]
        yield f"{name}_slowest_to_first", min(rates) / rates[0]


def measure_compaction(directory: Path) -> Figures:
    """Zipf overwrites that store 20 times each disk's capacity, with the disks 70% full."""
    capacity = GIB // 4
    size = int(0.7 * 2 * capacity)
    with start_cluster(directory, capacity=capacity) as cluster:
        write_and_verify(cluster, "/state", size=size)
        written_bytes, seconds, duration = 0, 0.0, 2
        # A run repeats the offsets of the one before, so nearly everything is written in one run.
        while written_bytes < 20 * 2 * capacity:
            options = {"size": size, "pattern": "zipf", "duration": f"{duration}s"}
            result = run_bench(cluster, "checkpoint", "/state", writers=64, **options)
            written_bytes += result["bytes"]
            seconds += result["seconds"]
            duration = math.ceil(seconds * (21 * 2 * capacity / written_bytes - 1))
        yield "compaction_mib_s", written_bytes / MIB / seconds
        stored_bytes = 2 * (size + written_bytes)
        yield "compaction_amplification", get_disk_write_bytes(cluster) / stored_bytes
        yield "compaction_max_ms", result["max_ms"]
        yield "compaction_failovers", cluster.get_status()["failover_count"]
        run_bench(cluster, "restore", "/state", readers=100, size=size)


def measure_extents(directory: Path) -> Figures:
    """One server with its extents of one 2 TB file, and then with 10 million extents."""
    with start_cluster(directory, servers=1, replicas=1, capacity=4 * GIB) as cluster:
        stored_count = 0
        for name, extent_count in (("2tb_file", EXTENTS_PER_2TB_FILE), ("10m_extents", 10**7)):
            path, size = f"/{name}", SMALL_RECORD_SIZE * (extent_count - stored_count)
            stored_count = extent_count
            options = {"record_size": SMALL_RECORD_SIZE, "size": size}
            run_bench(cluster, "checkpoint", path, writers=256, **options)
            write_memory = get_memory_mib(cluster)
            cluster.kill("server-0")
            start_time = time.monotonic()
            cluster.start("server-0")
            run_bench(cluster, "restore", path, readers=1, record_size=1, size=1)
            yield f"{name}_restart_s", time.monotonic() - start_time
            yield f"{name}_idle_memory_mib", get_memory_mib(cluster, "VmRSS")
            run_bench(cluster, "restore", path, readers=16, record_size=47_000, size=size)
            yield f"{name}_peak_memory_mib", max(write_memory, get_memory_mib(cluster))
            index_files = cluster.get_data_directory("server-0").glob("*.index")
            yield f"{name}_index_files_mib", sum(file.stat().st_size for file in index_files) / MIB


def get_imbalance(cluster: Cluster, server_count: int) -> float:
    """Return the largest relative deviation from the mean of the servers that should hold data."""
    sizes = sorted(server["live_bytes"] for server in cluster.get_status()["servers"])
    mean = sum(sizes) / server_count
    return float(max(abs(size - mean) for size in sizes[-server_count:]) / mean)


def wait_for_compaction(cluster: Cluster) -> float:
    """Return the seconds until no server uses over 10% more space than its data needs."""

    def is_compacted() -> bool:
        servers = cluster.get_status()["servers"]
        return all(server["used_bytes"] <= 1.1 * server["live_bytes"] + MIB for server in servers)

    start_time = time.monotonic()
    wait_until(is_compacted, "the space of the moved groups is free")
    return time.monotonic() - start_time


def measure_growth(directory: Path) -> Figures:
    """Grow from 4 to 8 servers and drain back, under full load."""
    with start_cluster(directory) as cluster:
        write_and_verify(cluster, "/old", size=2 * GIB)
        write_and_verify(cluster, "/load", size=GIB)
        commands = {
            "growth": ["cluster", "up", str(cluster.directory), "--servers=8"],
            "drain": ["server", "drain", *(f"server-{index}" for index in range(4, 8))],
        }
        for name, server_count in (("growth", 8), ("drain", 4)):
            with ContinuousLoad(cluster, GIB):
                start_time = time.monotonic()
                cluster.run(*commands[name], timeout=COMMAND_TIMEOUT_SECONDS)
                cluster.wait_until_balanced(group_count=128, timeout=COMMAND_TIMEOUT_SECONDS)
                seconds = time.monotonic() - start_time
            yield f"{name}_seconds", seconds
            yield f"{name}_imbalance", get_imbalance(cluster, server_count)
            yield f"{name}_compaction_seconds", wait_for_compaction(cluster)
        yield "growth_failovers", cluster.get_status()["failover_count"]
        run_bench(cluster, "restore", "/old", readers=100, size=2 * GIB)
