"""The opens of the target job, whose mounts are emulated by clients without a kernel's part."""

import contextlib
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from harness.build import BUILD_DIRECTORY
from harness.cluster import Cluster
from suites.measurement import GIB, Figures, start_cluster
from suites.opens import (
    RANKS_PER_MOUNT,
    SERVER_COUNT,
    SHARED_PATH,
    read_costs,
    read_thread_microseconds,
)

PROCESS_COUNT = 16
SHARED_FILE_RANK_COUNT = 65_536
SMALL_FILE_COUNT = 32_000
SMALL_FILE_SIZE = 3901
ROLES = ("manager", "server")


class Job:
    def __init__(self, cluster: Cluster, rank_count: int) -> None:
        self.cluster = cluster
        self.rank_count = rank_count
        process_rank_count = rank_count // PROCESS_COUNT
        command = [
            str(BUILD_DIRECTORY / "bin" / "emulated_mounts"),
            str(cluster.config_path),
            f"--mounts={process_rank_count // RANKS_PER_MOUNT}",
            f"--ranks-per-mount={RANKS_PER_MOUNT}",
        ]
        self.processes = [
            subprocess.Popen(
                [*command, f"--first-rank={first_rank}"],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                bufsize=0,
            )
            for first_rank in range(0, rank_count, process_rank_count)
        ]

    def run_phase(self, phase: str) -> None:
        for process in self.processes:
            assert process.stdin
            process.stdin.write(f"{phase}\n".encode())
        for process in self.processes:
            assert process.stdout
            assert process.stdout.readline(), f"phase {phase!r} has failed"

    def measure_phases(self, name: str, *phases: str) -> Figures:
        start_costs = read_costs(self.cluster)
        start_times = {role: read_thread_microseconds(self.cluster, role) for role in ROLES}
        start_time = time.monotonic()
        for phase in phases:
            self.run_phase(phase)
        yield f"{name}_s", time.monotonic() - start_time
        for cost, total in read_costs(self.cluster).items():
            yield f"{name}_{cost}_per_rank", (total - start_costs[cost]) / self.rank_count
        for role in ROLES:
            times = read_thread_microseconds(self.cluster, role)
            times.subtract(start_times[role])
            yield f"{name}_busiest_{role}_thread_s", max(times.values()) / 1e6


@contextlib.contextmanager
def start_job(cluster: Cluster, rank_count: int) -> Iterator[Job]:
    job = Job(cluster, rank_count)
    try:
        yield job
    finally:
        for process in job.processes:
            process.kill()
            process.communicate()


def measure_job_start(_directory: Path) -> Figures:
    with start_cluster(
        Path("/dev/shm"), servers=SERVER_COUNT, managers=3, capacity=GIB // 4
    ) as cluster:
        cluster.run("mkdir", "-p", "/job/step")
        with start_job(cluster, SHARED_FILE_RANK_COUNT) as job:
            # The mounts connect, get their leases and load the map.
            yield from job.measure_phases("first_open", f"open {SHARED_PATH}.first")
            job.run_phase("close")
            yield from job.measure_phases("new_open", f"open {SHARED_PATH}")
            yield from job.measure_phases("close", "close")
            cluster.connect().open(f"/{SHARED_PATH}").pwrite(b"x", 0)
            yield from job.measure_phases("existing_open", f"open {SHARED_PATH}")
            job.run_phase("close")
            yield from job.measure_phases("truncating_open", f"truncate {SHARED_PATH}")
            job.run_phase("close")
        with start_job(cluster, SMALL_FILE_COUNT) as job:
            for name in ("first_small_files", "small_files"):
                phases = (f"create job/step/{name}", f"write {SMALL_FILE_SIZE}", "close")
                yield from job.measure_phases(name, *phases)
