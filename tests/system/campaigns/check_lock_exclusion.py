"""No client uses a file under a lock that conflicts with another's, while nodes fail."""

import contextlib
import fcntl
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from campaigns import SEED, count_rounds
from harness.cluster import Cluster


class LockInterval(NamedTuple):
    """From the lock's grant to the start of a call that succeeded under it."""

    start_time: float
    end_time: float
    mode: int


def find_conflicts(intervals: list[LockInterval]) -> list[tuple[LockInterval, LockInterval]]:
    conflicts = []
    active: list[LockInterval] = []
    for interval in sorted(intervals):
        active = [other for other in active if other.end_time > interval.start_time]
        conflicts += [
            (other, interval) for other in active if fcntl.LOCK_EX in (other.mode, interval.mode)
        ]
        active.append(interval)
    return conflicts


def run_client(cluster: Cluster, index: int, stop_event: threading.Event) -> list[LockInterval]:
    generator = random.Random(SEED * 100 + index)
    intervals = []
    while not stop_event.wait(0.01):
        with contextlib.suppress(OSError), cluster.connect() as client:
            for _ in range(generator.randint(1, 8)):
                with client.open("/lock") as file:
                    mode = generator.choice([fcntl.LOCK_EX, fcntl.LOCK_EX, fcntl.LOCK_SH])
                    file.flock(mode | generator.choice([0, 0, fcntl.LOCK_NB]))
                    start_time = time.monotonic()
                    stop_event.wait(generator.choice([0] * 12 + [0.1, 0.3, 1, 1, 12]))
                    end_time = time.monotonic()
                    file.pread(8, 0)
                    intervals.append(LockInterval(start_time, end_time, mode))
                    if generator.random() < 0.5:
                        file.flock(fcntl.LOCK_UN)
    return intervals


def test_checker_rejects_two_holders() -> None:
    shared = LockInterval(0, 2, fcntl.LOCK_SH)
    assert find_conflicts([shared, LockInterval(1, 3, fcntl.LOCK_EX)])
    assert not find_conflicts([shared, LockInterval(1, 3, fcntl.LOCK_SH)])


def test_locks_exclude_each_other(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(servers=3, managers=3)
    generator = random.Random(SEED)
    stop_event = threading.Event()
    with ThreadPoolExecutor(6) as executor:
        futures = [executor.submit(run_client, cluster, index, stop_event) for index in range(6)]
        try:
            for _ in count_rounds():
                nodes = generator.sample(cluster.get_node_names("manager"), generator.randint(1, 3))
                nodes += generator.sample(cluster.get_node_names("server"), generator.randint(0, 2))
                is_paused = generator.random() < 0.5
                (cluster.pause if is_paused else cluster.kill)(*nodes)
                time.sleep(generator.choice([0.5, 2, 4, 8]))
                if is_paused:
                    cluster.resume(*nodes)
                cluster.up()
                time.sleep(generator.choice([1, 4]))
        finally:
            stop_event.set()
    intervals = [interval for future in futures for interval in future.result()]
    assert intervals
    assert not find_conflicts(intervals)
