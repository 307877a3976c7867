"""Shows from the servers' system calls that every copy is synced before a write returns."""

import contextlib
import os
import re
import subprocess
import time
from pathlib import Path

import pytest

from harness.cluster import set_config_value
from harness.process import wait_until

SYSTEM_CALLS = "pwrite64,pwritev,pwritev2,fsync,fdatasync"
TRACE_LINE = re.compile(
    r"^(?P<start>[\d.]+) (?P<name>\w+)\(\d+<(?P<path>[^>]*)>(?P<arguments>.*)\) += \d+.*"
    r" <(?P<duration>[\d.]+)>$",
    re.MULTILINE,
)
# An acknowledgement that does not wait for the delayed server is early by about this much.
DELAY_SECONDS = 0.05
STRIPE_SIZE = 1 << 20


@contextlib.contextmanager
def trace_process(pid, output_prefix, delay_seconds):
    command = ["strace", "-ff", "-ttt", "-T", "-y", "-qq", "-s65536", f"-p{pid}"]
    command += [f"--output={output_prefix}", f"--trace={SYSTEM_CALLS}"]
    command += [f"--inject={SYSTEM_CALLS}:delay_enter={delay_seconds}s"]
    with subprocess.Popen(command) as tracer:
        try:
            wait_until(lambda: tracer.poll() is not None or is_traced(pid), "strace has attached")
            if tracer.poll() is not None and os.geteuid() != 0:
                pytest.skip("this user may not attach strace to a running process")
            yield
        finally:
            tracer.terminate()


def is_traced(pid):
    statuses = Path(f"/proc/{pid}/task").glob("*/status")
    return all("TracerPid:\t0\n" not in status.read_text() for status in statuses)


def read_trace(output_prefix):
    paths = output_prefix.parent.glob(f"{output_prefix.name}.*")
    return [call for path in paths for call in TRACE_LINE.finditer(path.read_text())]


def get_end_time(call):
    return float(call["start"]) + float(call["duration"])


def find_sync_time(calls, marker):
    """Return the time at which the first write of `marker` became durable, if it did."""
    times = []
    for write in (call for call in calls if marker in call["arguments"]):
        if re.search(r"RWF_D?SYNC$", write["arguments"]):
            times.append(get_end_time(write))
        times += [
            get_end_time(call)
            for call in calls
            if call["name"].endswith("sync")
            and call["path"] == write["path"]
            and float(call["start"]) >= get_end_time(write)
        ]
    return min(times, default=None)


def test_write_returns_only_after_both_copies_are_synced(start_cluster, tmp_path):
    cluster = start_cluster(servers=2, replicas=2)
    # strace does not see the transfers of io_uring, which get the same flags.
    cluster.down()
    for name in cluster.get_node_names("server"):
        set_config_value(cluster.directory / name / "server.toml", "disk_io", "threads")
    cluster.up()
    cluster.wait_until_balanced(group_count=32)
    file = cluster.connect().open("/file")
    start_times, return_times = {}, {}
    # Consecutive stripes have different primaries, so the delayed server has both roles.
    with (
        trace_process(cluster.get_pid("server-0"), tmp_path / "delayed", DELAY_SECONDS),
        trace_process(cluster.get_pid("server-1"), tmp_path / "undelayed", 0),
    ):
        for stripe in range(16):
            marker = f"marker-{stripe}-of-the-trace"
            start_times[marker] = time.time()
            file.pwrite(marker.encode().ljust(47_008, b"."), stripe * STRIPE_SIZE + 47)
            return_times[marker] = time.time()

    for name, delay in (("delayed", DELAY_SECONDS), ("undelayed", 0)):
        calls = read_trace(tmp_path / name)
        for marker, return_time in return_times.items():
            sync_time = find_sync_time(calls, marker)
            assert sync_time is not None, f"the {name} server did not sync {marker}"
            assert start_times[marker] < sync_time < return_time, (name, marker)
            # strace's durations omit the part of the delay in which it prints the arguments.
            assert start_times[marker] + delay < return_time, (name, marker)
        assert delay == 0 or all("(DELAYED)" in call[0] for call in calls)
