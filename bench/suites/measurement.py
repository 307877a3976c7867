"""Temporary clusters, workloads and counters that the suites share."""

import contextlib
import os
import re
import tempfile
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness.cluster import Cluster, format_flags
from harness.metrics import scrape_metrics
from harness.process import wait_until

MIB = 2**20
GIB = 2**30
COMMAND_TIMEOUT_SECONDS = 900

Figures = Iterator[tuple[str, float]]


@contextlib.contextmanager
def start_cluster(parent_directory: Path, **options: object) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="bench-", dir=parent_directory) as directory:
        cluster = Cluster(Path(directory))
        try:
            cluster.up(**options)
            yield cluster
        finally:
            cluster.destroy()
    os.sync()


def run_bench(cluster: Cluster, command: str, path: str, *flags: str, **options: object) -> Any:
    """Run `ldfs bench`, which raises on an error or a wrong byte; `size=1` becomes `--size=1`."""
    return cluster.run_json(
        "bench", command, path, *flags, *format_flags(options), timeout=COMMAND_TIMEOUT_SECONDS
    )


def write_and_verify(cluster: Cluster, path: str, writers: int = 256, **options: object) -> Any:
    """Write a checkpoint, compare every byte of it, and return the result of the write."""
    result = run_bench(cluster, "checkpoint", path, writers=writers, **options)
    run_bench(cluster, "restore", path, readers=writers, **options)
    return result


@contextlib.contextmanager
def start_checkpoint(cluster: Cluster, path: str, size: int, writers: int) -> Iterator[Future[Any]]:
    """Start write_and_verify, and yield its future once a quarter of `size` is written."""
    threshold = get_written_bytes(cluster) + size // 4
    with ThreadPoolExecutor() as executor:
        future = executor.submit(write_and_verify, cluster, path, writers, size=size)
        wait_until(lambda: get_written_bytes(cluster) > threshold, "a quarter is written")
        yield future


def remove_files(cluster: Cluster, path: str) -> None:
    """Remove `path`, which holds all of the cluster's data, and wait for the space."""
    # The write ids of clients that have exited remain for an hour.
    limit = 64 * MIB + int(cluster.get_status()["used_bytes"]) // 100
    cluster.run("rm", "-r", path)
    wait_until(lambda: int(cluster.get_status()["used_bytes"]) < limit, "the space is free")
    os.sync()


def get_written_bytes(cluster: Cluster) -> float:
    """Return the bytes that clients have written to the running servers."""
    return sum_server_metric(cluster, "ldfs_server_written_bytes_total")


def sum_server_metric(cluster: Cluster, metric: str) -> float:
    return sum(
        scrape_metrics(cluster.directory / name)[metric]
        for name in filter(cluster.is_running, cluster.get_node_names("server"))
    )


def find_number(text: str, key: str) -> float:
    """Return the number that follows `key` at the start of a line of `text`."""
    return float(re.findall(rf"(?m)^{key}\S*\s+(\S+)", text)[0])


def read_process_files(cluster: Cluster, file_name: str, role: str = "server") -> list[str]:
    """Return the contents of /proc/PID/`file_name` for each node with `role`."""
    pids = map(cluster.get_pid, cluster.get_node_names(role))
    return [Path(f"/proc/{pid}/{file_name}").read_text() for pid in pids]


def get_cpu_seconds(cluster: Cluster, role: str = "server") -> float:
    """Return the user and system time of all nodes with `role`."""
    rows = [text.rpartition(")")[2].split() for text in read_process_files(cluster, "stat", role)]
    return sum(int(row[11]) + int(row[12]) for row in rows) / os.sysconf("SC_CLK_TCK")


def get_disk_write_bytes(cluster: Cluster) -> float:
    return sum(find_number(text, "write_bytes") for text in read_process_files(cluster, "io"))


def get_memory_mib(cluster: Cluster, key: str = "VmHWM") -> float:
    """Return the highest value of `key`, by default the peak resident size, among the servers."""
    return max(find_number(text, key) for text in read_process_files(cluster, "status")) / 1024
