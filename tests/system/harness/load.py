"""Workloads that run in threads while a test injects faults."""

import contextlib
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor


@contextlib.contextmanager
def run_workloads(*workloads: Callable[[threading.Event], object]) -> Iterator[None]:
    """Call each of `workloads` with an event that is set after the block. Their errors raise."""
    stop_event = threading.Event()
    with ThreadPoolExecutor(len(workloads)) as executor:
        futures = [executor.submit(workload, stop_event) for workload in workloads]
        try:
            yield
        finally:
            stop_event.set()
    for future in futures:
        future.result()
