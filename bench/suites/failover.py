"""Checkpoints at full load, while nodes fail, pause or run slowly."""

import functools
import os
import random
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.cluster import Cluster
from suites.measurement import (
    GIB,
    MIB,
    Figures,
    get_written_bytes,
    remove_files,
    run_bench,
    start_checkpoint,
    start_cluster,
    sum_server_metric,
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
    """Overwrites one checkpoint inside a `with` block, then verifies it."""

    def __init__(self, cluster: Cluster, size: int, writers: int = 256) -> None:
        self._cluster = cluster
        self._writer_count = writers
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
            run_bench(
                self._cluster,
                "checkpoint",
                "/load",
                writers=self._writer_count,
                size=self._size,
                seed=seed,
            )
        run_bench(self._cluster, "restore", "/load", readers=100, size=self._size, seed=seed)


def measure_rate(cluster: Cluster, seconds: float, run_faults: Callable[[float], None]) -> float:
    """Return the bytes written per second during `run_faults(seconds)`."""
    start_bytes, start_time = get_written_bytes(cluster), time.monotonic()
    run_faults(seconds)
    return (get_written_bytes(cluster) - start_bytes) / (time.monotonic() - start_time)


def throttle_server(cluster: Cluster, seconds: float) -> None:
    """Let one server run for a third of the time."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        pause_server(cluster, "server-0", 0.04)
        time.sleep(0.02)


def pause_server(cluster: Cluster, name: str, seconds: float) -> None:
    """Cluster.pause polls for the stop, which would lengthen the pause."""
    os.kill(cluster.get_pid(name), signal.SIGSTOP)
    time.sleep(seconds)
    cluster.resume(name)


def pause_all_servers(cluster: Cluster, seconds: float) -> None:
    """Pause each server once for 200 ms, at a random time within `seconds`."""

    def pause_once(name: str) -> None:
        time.sleep(random.uniform(0, seconds - 0.2))
        pause_server(cluster, name, 0.2)

    names = cluster.get_node_names("server")
    with ThreadPoolExecutor(len(names)) as executor:
        results = executor.map(pause_once, names)
        time.sleep(seconds)
        list(results)


def measure_slow_server(directory: Path) -> Figures:
    """One server runs for a third of the time; compare seconds 7 to 10 with the healthy rate."""
    with (
        start_cluster(directory, servers=8, managers=3) as cluster,
        ContinuousLoad(cluster, 8 * GIB),
    ):
        run_faults = functools.partial(throttle_server, cluster)
        time.sleep(2)
        healthy_rate = measure_rate(cluster, 6, time.sleep)
        yield "slow_server_initial_ratio", measure_rate(cluster, 3, run_faults) / healthy_rate
        run_faults(4)
        yield "slow_server_final_ratio", measure_rate(cluster, 3, run_faults) / healthy_rate
        yield "slow_server_failovers", cluster.get_status()["failover_count"]


def measure_pauses(directory: Path) -> Figures:
    """Each of 32 servers pauses for 200 ms every 10 s; alternate with healthy periods."""
    with (
        start_cluster(directory, servers=32, managers=3) as cluster,
        ContinuousLoad(cluster, 8 * GIB, writers=2000),
    ):
        time.sleep(5)
        healthy_rate = paused_rate = 0.0
        for _ in range(2):
            healthy_rate += measure_rate(cluster, 10, time.sleep) / 2
            paused_rate += (
                measure_rate(cluster, 10, functools.partial(pause_all_servers, cluster)) / 2
            )
        yield "pauses_healthy_mib_per_second", healthy_rate / MIB
        yield "pauses_ratio", paused_rate / healthy_rate
        yield "pauses_failovers", cluster.get_status()["failover_count"]


def measure_overlaps(directory: Path) -> Figures:
    """Overlapping writers, none of which may fail, with a slow server and with pauses."""
    with start_cluster(directory, servers=8, managers=3) as cluster:
        run_checkpoint = functools.partial(
            run_bench, cluster, "checkpoint", "/state", writers=256, size=GIB
        )
        run_checkpoint()
        for name, run_faults in {"slow": throttle_server, "pauses": pause_all_servers}.items():
            with ThreadPoolExecutor() as executor:
                checkpoint = executor.submit(run_checkpoint, pattern="zipf", duration="8s")
                run_faults(cluster, 8)
            yield f"overlaps_{name}_max_ms", checkpoint.result()["max_ms"]
        run_bench(cluster, "restore", "/state", readers=100, size=GIB)
        yield "overlaps_failovers", cluster.get_status()["failover_count"]


def measure_saturation(directory: Path, seconds: float = 600) -> Figures:
    """Count the false failovers and the extra copying in `seconds` of full load."""
    with start_cluster(directory, servers=8, managers=3) as cluster:
        with ContinuousLoad(cluster, 8 * GIB):
            time.sleep(seconds)
        cluster.wait_until_balanced(group_count=128)  # Copying waits for the end of the load.
        written_bytes = get_written_bytes(cluster)
        copied_bytes = sum_server_metric(cluster, "ldfs_server_backfilled_bytes_total")
        yield "saturation_written_gib", written_bytes / GIB
        yield "saturation_copied_percent", 100 * copied_bytes / written_bytes
        yield "saturation_failovers", cluster.get_status()["failover_count"]
