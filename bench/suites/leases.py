"""The cost of leases, locks and appends, with three managers."""

import fcntl
import os
import resource
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.client import File
from harness.cluster import Cluster
from harness.etcd import connect_to_etcd
from suites.applications import PROGRAM_DIRECTORY, run_for_numbers
from suites.measurement import Figures, find_number, get_cpu_seconds, start_cluster
from suites.mount import start_mounts

CLIENT_COUNT = 4000
WRITER_COUNT = 256
MOUNT_COUNT = 32
IDLE_SECONDS = 10  # Two renewals of each lease.
CALL_COUNT = 1024


def count_etcd_puts(cluster: Cluster) -> float:
    with connect_to_etcd(cluster.directory / "manager-0") as connection:
        connection.request("GET", "/metrics")
        return find_number(connection.getresponse().read().decode(), "etcd_mvcc_put_total")


def measure_idle_managers(cluster: Cluster, name: str) -> Figures:
    cpu_seconds, put_count = get_cpu_seconds(cluster, "manager"), count_etcd_puts(cluster)
    time.sleep(IDLE_SECONDS)
    cpu_seconds = get_cpu_seconds(cluster, "manager") - cpu_seconds
    yield f"{name}_manager_cores", cpu_seconds / IDLE_SECONDS
    yield f"{name}_etcd_puts_per_s", (count_etcd_puts(cluster) - put_count) / IDLE_SECONDS


def measure_hdf5_opens(cluster: Cluster) -> float:
    program = cluster.directory / "hdf5_opens"
    flags = subprocess.check_output(["pkg-config", "--cflags", "--libs", "hdf5-mpich"], text=True)
    source = PROGRAM_DIRECTORY / "hdf5_opens.c"
    subprocess.run(["mpicc.mpich", "-O2", "-o", program, source, *flags.split()], check=True)
    with start_mounts(cluster, MOUNT_COUNT) as mounts:
        return run_for_numbers(program, CLIENT_COUNT, *(mount / "input.h5" for mount in mounts))[0]


def open_files(cluster: Cluster, flags: int, count: int) -> list[File]:
    with ThreadPoolExecutor(64) as executor:
        return list(executor.map(lambda _: cluster.connect().open("/log", flags), range(count)))


def measure_call_rate(files: list[File], call: Callable[[File], object]) -> float:
    def repeat_call(file: File) -> None:
        for _ in range(CALL_COUNT // len(files)):
            call(file)

    start_time = time.monotonic()
    with ThreadPoolExecutor(len(files)) as executor:
        list(executor.map(repeat_call, files))
    return CALL_COUNT / (time.monotonic() - start_time)


def measure_append_rate(files: list[File], record_size: int) -> float:
    expected_size = files[0].get_size() + CALL_COUNT * record_size
    rate = measure_call_rate(files, lambda file: file.pwrite(bytes(record_size), 0))
    assert files[0].get_size() == expected_size
    return rate


def lock_and_unlock(file: File) -> None:
    file.flock(fcntl.LOCK_EX)
    file.flock(fcntl.LOCK_UN)


def measure_leases(directory: Path) -> Figures:
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    with start_cluster(directory, managers=3) as cluster:
        yield "4000_hdf5_opens_s", measure_hdf5_opens(cluster)
        yield from measure_idle_managers(cluster, "no_clients")

        files = open_files(cluster, os.O_RDWR | os.O_CREAT | os.O_APPEND, WRITER_COUNT)
        for count in (1, 32, WRITER_COUNT):
            yield f"locks_per_s_of_{count}", measure_call_rate(files[:count], lock_and_unlock)
            for record_size in (100, 47_008):
                rate = measure_append_rate(files[:count], record_size)
                yield f"{record_size}_byte_appends_per_s_of_{count}", rate
        # Readers connect to no server, which keeps this process within its descriptor limit.
        files += open_files(cluster, os.O_RDONLY, CLIENT_COUNT - WRITER_COUNT)
        for file in files:
            file.flock(fcntl.LOCK_SH)
        yield from measure_idle_managers(cluster, "4000_idle_clients")
