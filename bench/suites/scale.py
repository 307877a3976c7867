"""4,000 clients and 64 server processes on one machine."""

import resource
from pathlib import Path

from harness.cluster import Cluster
from harness.metrics import scrape_metrics
from suites.measurement import (
    GIB,
    Figures,
    get_memory_mib,
    remove_files,
    start_checkpoint,
    start_cluster,
    write_and_verify,
)

CLIENT_COUNT = 4000
SIZE = 8 * GIB


def measure_idle_connections(directory: Path) -> Figures:
    """A server's resident memory for each client that has written and read a record."""
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    with start_cluster(directory, servers=1, replicas=1) as cluster:
        samples = []
        for _ in range(2):  # The first half also fills the server's caches and buffer pools.
            for _ in range(500):
                file = cluster.connect().open("/state")
                file.pwrite(bytes(47_008), 0)
                file.pread(47_008, 0)
            metrics = scrape_metrics(cluster.directory / "server-0")
            samples.append((get_memory_mib(cluster, "VmRSS"), metrics["ldfs_server_connections"]))
        memory_mib, connection_count = (end - start for start, end in zip(*samples, strict=True))
        yield "idle_connection_kib", 1024 * memory_mib / connection_count


def measure_opens(cluster: Cluster) -> float:
    """Each client opens with O_CREAT, connects to all servers and writes one byte of the file."""
    result = write_and_verify(cluster, "/open", CLIENT_COUNT, size=CLIENT_COUNT, record_size=1)
    return float(result["seconds"])


def measure_scale(directory: Path) -> Figures:
    yield from measure_idle_connections(directory)
    with start_cluster(directory, managers=3) as cluster:
        yield "4000_opens_s", measure_opens(cluster)
    with start_cluster(directory, servers=64, managers=3, capacity=GIB // 2) as cluster:
        yield "4000_opens_with_256000_connections_s", measure_opens(cluster)

        result = write_and_verify(cluster, "/state", CLIENT_COUNT, size=SIZE)
        yield "scale_healthy_s", result["seconds"]
        yield "scale_false_failovers", cluster.get_status()["failover_count"]
        remove_files(cluster, "/state")

        with start_checkpoint(cluster, "/state", SIZE, CLIENT_COUNT) as checkpoint:
            cluster.kill("server-7")
        yield "scale_killed_s", checkpoint.result()["seconds"]
        yield "scale_killed_max_ms", checkpoint.result()["max_ms"]
