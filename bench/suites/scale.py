"""4,000 clients and 64 server processes on one machine."""

import re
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
        for client_count in (10, 2000):  # The first clients also fill the server's buffer pools.
            for _ in range(client_count):
                file = cluster.connect().open("/state")
                file.pwrite(bytes(47_008), 0)
                file.pread(47_008, 0)
            metrics = scrape_metrics(cluster.directory / "server-0")
            samples.append((get_memory_mib(cluster, "VmRSS"), metrics["ldfs_server_connections"]))
        memory_mib, connection_count = (end - start for start, end in zip(*samples, strict=True))
        yield "idle_connection_kib", 1024 * memory_mib / connection_count


def measure_opens(cluster: Cluster) -> float:
    """Each client opens with O_CREAT and writes one byte of the file."""
    result = write_and_verify(cluster, "/open", CLIENT_COUNT, size=CLIENT_COUNT, record_size=1)
    return float(result["seconds"])


def read_manager_lines(cluster: Cluster) -> set[str]:
    logs = map(cluster.read_log, cluster.get_node_names("manager"))
    return {line for log in logs for line in log.splitlines()}


def measure_scale(directory: Path) -> Figures:
    yield from measure_idle_connections(directory)
    with start_cluster(directory, managers=3) as cluster:
        yield "4000_opens_s", measure_opens(cluster)
    with start_cluster(directory, servers=64, managers=3, capacity=GIB // 2) as cluster:
        result = write_and_verify(cluster, "/state", CLIENT_COUNT, size=SIZE)
        yield "scale_healthy_s", result["seconds"]
        yield "scale_healthy_max_ms", result["max_ms"]
        yield "scale_false_failovers", cluster.get_status()["failover_count"]
        remove_files(cluster, "/state")

        earlier_lines = read_manager_lines(cluster)
        with start_checkpoint(cluster, "/state", SIZE, CLIENT_COUNT) as checkpoint:
            cluster.kill("server-7")
        yield "scale_killed_s", checkpoint.result()["seconds"]
        yield "scale_killed_max_ms", checkpoint.result()["max_ms"]
        new_lines = read_manager_lines(cluster) - earlier_lines
        times = re.findall(r"got a new epoch in (\d+) ms", "\n".join(new_lines))
        yield "scale_killed_epoch_change_ms", max(map(int, times))
