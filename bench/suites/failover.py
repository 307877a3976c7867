"""A checkpoint at full load on 8 servers and 3 managers, while one node fails."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.cluster import Cluster
from suites.measurement import (
    GIB,
    Figures,
    get_written_bytes,
    remove_files,
    run_bench,
    start_checkpoint,
    start_cluster,
)


def measure_failover(directory: Path) -> Figures:
    with start_cluster(directory, servers=8, managers=3) as cluster:
        managers = cluster.get_status()["managers"]
        leader = next(manager["name"] for manager in managers if manager["state"] == "leader")
        faults = {
            "healthy": (cluster.resume, "server-0"),
            "killed": (cluster.kill, "server-1"),
            "paused": (cluster.pause, "server-2"),
            "terminated": (cluster.terminate, "server-3"),
            "manager_killed": (cluster.kill, leader),
        }
        for name, (inject_fault, node) in faults.items():
            with start_checkpoint(cluster, "/state", 8 * GIB, writers=256) as checkpoint:
                inject_fault(node)
            yield f"{name}_max_ms", checkpoint.result()["max_ms"]
            yield f"{name}_seconds", checkpoint.result()["seconds"]
            if cluster.is_running(node):
                cluster.resume(node)
            cluster.up()
            remove_files(cluster, "/state")
            cluster.wait_until_balanced(group_count=128)


class ContinuousLoad:
    """Overwrites one checkpoint with 256 writers inside a `with` block, then verifies it."""

    def __init__(self, cluster: Cluster, size: int) -> None:
        self._cluster = cluster
        self._size = size
        self._is_finished = threading.Event()

    def __enter__(self) -> None:
        self._future = ThreadPoolExecutor().submit(self._write_checkpoints)

    def __exit__(self, *_exception: object) -> None:
        self._is_finished.set()
        self._future.result()

    def _write_checkpoints(self) -> None:
        seed = 0
        while not self._is_finished.is_set():
            seed += 1
            run_bench(self._cluster, "checkpoint", "/load", writers=256, size=self._size, seed=seed)
        run_bench(self._cluster, "restore", "/load", readers=100, size=self._size, seed=seed)


def measure_slow_server(directory: Path) -> Figures:
    """One server runs for a third of the time; compare seconds 7 to 10 with the healthy rate."""
    with (
        start_cluster(directory, servers=8, managers=3) as cluster,
        ContinuousLoad(cluster, 8 * GIB),
    ):

        def measure_rate(seconds: float, is_throttled: bool) -> float:
            start_bytes, start_time = get_written_bytes(cluster), time.monotonic()
            while time.monotonic() < start_time + seconds:
                if is_throttled:
                    cluster.pause("server-0")
                time.sleep(0.04)
                cluster.resume("server-0")
                time.sleep(0.02)
            return (get_written_bytes(cluster) - start_bytes) / (time.monotonic() - start_time)

        time.sleep(2)
        healthy_rate = measure_rate(6, is_throttled=False)
        yield "slow_server_initial_ratio", measure_rate(3, is_throttled=True) / healthy_rate
        measure_rate(4, is_throttled=True)
        yield "slow_server_final_ratio", measure_rate(3, is_throttled=True) / healthy_rate
        yield "slow_server_failovers", cluster.get_status()["failover_count"]


def measure_saturation(directory: Path) -> Figures:
    """Count the false failovers in 10 minutes of full load."""
    with start_cluster(directory, servers=8, managers=3) as cluster:
        with ContinuousLoad(cluster, 8 * GIB):
            time.sleep(600)
        yield "saturation_written_gib", get_written_bytes(cluster) / GIB
        yield "saturation_failovers", cluster.get_status()["failover_count"]
