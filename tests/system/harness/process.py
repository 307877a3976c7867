"""Running the ldfs command, signalling processes and waiting for conditions."""

import contextlib
import os
import re
import select
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

from harness.build import LDFS_PROGRAM

T = TypeVar("T")

# In seconds. It only bounds a hang, so it allows for a loaded machine and sanitizers.
DEFAULT_TIMEOUT = 120.0


def wait_until(
    condition: Callable[[], T | None], description: str, timeout: float = DEFAULT_TIMEOUT
) -> T:
    """Poll `condition` and return its first true result; raise TimeoutError after `timeout`."""
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout} s waiting until {description}")
        time.sleep(0.05)
    return result


def run_ldfs(
    *arguments: object, expected_status: int | None = 0, **options: Any
) -> subprocess.CompletedProcess[str]:
    """Run `ldfs` and check its exit status, unless `expected_status` is None.

    `options` are passed to subprocess.run.
    """
    command = [str(LDFS_PROGRAM), *map(str, arguments)]
    options.setdefault("timeout", DEFAULT_TIMEOUT)
    result = subprocess.run(command, capture_output=True, text=True, check=False, **options)
    if expected_status is not None and result.returncode != expected_status:
        raise AssertionError(
            f"{' '.join(command)} exited with {result.returncode}, expected {expected_status}\n"
            f"{result.stdout}{result.stderr}"
        )
    return result


def wait_for_exit(pid: int, timeout: float) -> bool:
    """Return whether all threads of process `pid` exit within `timeout` seconds."""
    try:
        descriptor = os.pidfd_open(pid)
    except ProcessLookupError:
        return True
    try:
        poller = select.poll()
        poller.register(descriptor, select.POLLIN)
        return bool(poller.poll(timeout * 1000))
    finally:
        os.close(descriptor)


def get_child_pids(pid: int) -> list[int]:
    result = subprocess.run(["pgrep", "--parent", str(pid)], capture_output=True, check=False)
    return [int(child) for child in result.stdout.split()]


def send_signal(pids: list[int], signal_number: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def end_processes(pids: list[int], signal_number: signal.Signals) -> None:
    """Send `signal_number` to all `pids`, then wait until they have exited."""
    send_signal(pids, signal_number)
    for pid in pids:
        if not wait_for_exit(pid, DEFAULT_TIMEOUT):
            raise TimeoutError(f"process {pid} did not exit after {signal_number.name}")


def is_stopped(pid: int) -> bool:
    """Return whether every thread of process `pid` is stopped by a signal or has exited.

    A mount's thread that waits for the stopped ones to answer its FUSE request counts too. It would
    stop before it ran any of its code.
    """
    try:
        threads = list(Path(f"/proc/{pid}/task").glob("*"))
        others = [
            path
            for path in threads
            if not re.search(r"State:\t[TZ]", (path / "status").read_text())
        ]
        return not others or (
            len(others) < len(threads)
            and all((path / "wchan").read_text() == "request_wait_answer" for path in others)
        )
    except (FileNotFoundError, ProcessLookupError):  # A thread exited during the scan.
        return False
