"""The CPU time of ldfs against that of bench/roofline, measured alternately on 16 cores.

The servers get the first half of the cores, and the clients the others. Each ratio is 1 at the
roofline: a rate ratio is ldfs / roofline, and a CPU ratio is roofline / ldfs.
"""

import contextlib
import json
import os
import resource
import subprocess
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from unittest import mock

from harness.build import BUILD_DIRECTORY, LDFS_PROGRAM
from harness.cluster import Cluster, format_flags
from harness.mount import Mount
from suites.measurement import COMMAND_TIMEOUT_SECONDS, GIB, MIB, Figures, start_cluster
from suites.server import TMPFS_DIRECTORY

ALL_CORES = sorted(os.sched_getaffinity(0))
CORES = ALL_CORES[:16]
SERVER_CORES, CLIENT_CORES = CORES[: len(CORES) // 2], CORES[len(CORES) // 2 :]
MODEL_VARIABLE = "LDFS_MODELED_DEVICE"
RATE, SERVER_CPU, CLIENT_CPU = "mib_per_second", "server_cpu_s_per_gib", "client_cpu_s_per_gib"

Costs = dict[str, float]


@dataclass(frozen=True)
class Workload:
    name: str
    rank_count: int
    size: int
    record_size: int = 47_008
    list_length: int = 0
    server_count: int = 2
    is_mounted: bool = False


WORKLOADS = (
    Workload("list", 32, 4 * GIB, list_length=178),
    Workload("single", 256, 3 * GIB),
    Workload("1mib", 64, 4 * GIB, record_size=MIB),
    Workload("4700", 256, GIB // 2, record_size=4700),
    Workload("list_mount", 32, 4 * GIB, list_length=178, is_mounted=True),
    Workload("single_mount", 256, 3 * GIB, is_mounted=True),
    # With 256 groups, few records share a request, a disk write or a link's packet.
    Workload("list_16_servers", 64, 4 * GIB, list_length=178, server_count=16),
    Workload("single_16_servers", 256, 3 * GIB, server_count=16),
    Workload("node_list_64_servers", 8, 4 * GIB, list_length=10_636, server_count=64),
)


@contextlib.contextmanager
def restrict_cores(cores: Sequence[int]) -> Iterator[None]:
    """Run this process, and those that it starts meanwhile, on `cores`."""
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, ALL_CORES)


def measure_bound(workload: Workload, operation: str, directory: Path | None) -> Costs:
    """Run the roofline with its logs in `directory`, or on a device without CPU cost."""
    # A client may send a part of its list at a time, which keeps the data in the caches.
    depth, batch_length = (22, 11) if workload.list_length else (1, 1)
    options: dict[str, object] = {
        "record_size": workload.record_size,
        "size": workload.size if directory else 2 * workload.size,
        "clients": max(workload.rank_count, 32),
        "depth": depth,
        "batch": batch_length,
        "servers": workload.server_count,
        "server_threads": max(len(SERVER_CORES) // workload.server_count, 1),
        "client_threads": len(CLIENT_CORES),
    }
    if directory:
        options["directory"] = directory
    command = [str(BUILD_DIRECTORY / "bin/roofline"), "--generate", *format_flags(options)]
    if operation == "restore":
        command.append("--restore")
    with restrict_cores(CORES):
        return dict(json.loads(subprocess.check_output(command, timeout=COMMAND_TIMEOUT_SECONDS)))


def pin_servers(cluster: Cluster) -> None:
    names = cluster.get_node_names("server")
    for index, name in enumerate(names):
        cores = SERVER_CORES[index % len(SERVER_CORES) :: len(names)]
        cpu_list = ",".join(map(str, cores))
        subprocess.check_output(["taskset", "-apc", cpu_list, str(cluster.get_pid(name))])


def get_thread_cpu_seconds(pid: int) -> float:
    """Return the CPU time of the threads of `pid`, without those that model the device."""
    nanoseconds = 0
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            is_ring_worker = (thread / "comm").read_text().startswith("iou-wrk")
            if not (is_ring_worker and MODEL_VARIABLE in os.environ):
                nanoseconds += int((thread / "schedstat").read_text().split()[0])
    return nanoseconds / 1e9


def measure_ldfs(
    cluster: Cluster, workload: Workload, operation: str, path: str = "/state"
) -> Costs:
    """Run `ldfs bench`. The clients' CPU time includes the start of their processes."""
    server_pids = list(map(cluster.get_pid, cluster.get_node_names("server")))
    options: dict[str, object] = {
        "writers" if operation == "checkpoint" else "readers": workload.rank_count,
        "size": workload.size,
        "record_size": workload.record_size,
        "list_length": workload.list_length,
    }
    prefix: list[object] = []
    with restrict_cores(CLIENT_CORES), contextlib.ExitStack() as stack:
        start_usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        if workload.is_mounted:
            mount = Mount(cluster.config_path, cluster.directory / "mount")
            stack.callback(mount.path.rmdir)
            stack.callback(mount.unmount)
            prefix, options["posix"] = ["run", "--", LDFS_PROGRAM], mount.path
        start_seconds = sum(map(get_thread_cpu_seconds, server_pids))
        command = [*prefix, "bench", operation, path, *format_flags(options)]
        result = cluster.run_json(*command, timeout=COMMAND_TIMEOUT_SECONDS)
        server_seconds = sum(map(get_thread_cpu_seconds, server_pids)) - start_seconds
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    client_seconds = usage.ru_utime + usage.ru_stime - start_usage.ru_utime - start_usage.ru_stime
    # The roofline has no buffer for a whole list. Release 0.4.0 lacks the field.
    client_seconds -= result.get("allocation_cpu_ns", 0) / 1e9
    gib = result["bytes"] / GIB
    return {RATE: result[RATE], SERVER_CPU: server_seconds / gib, CLIENT_CPU: client_seconds / gib}


def compare_costs(
    cluster: Cluster, workload: Workload, operation: str, directory: Path | None
) -> Figures:
    costs = measure_ldfs(cluster, workload, operation)
    bound = measure_bound(workload, operation, directory)
    prefix = f"{workload.name}_{operation}"
    yield from ((f"{prefix}_{key}", value) for key, value in costs.items())
    yield from ((f"{prefix}_roofline_{key}", value) for key, value in bound.items())
    yield f"{prefix}_rate_ratio", costs[RATE] / bound[RATE]
    yield f"{prefix}_server_cpu_ratio", bound[SERVER_CPU] / costs[SERVER_CPU]
    yield f"{prefix}_client_cpu_ratio", bound[CLIENT_CPU] / costs[CLIENT_CPU]
    if directory is None:
        # Like the roofline's, these servers have touched their memory and connected to each other.
        path = "/state" if operation == "restore" else "/second"
        seconds = measure_ldfs(cluster, workload, operation, path)[SERVER_CPU]
        yield f"{prefix}_second_{SERVER_CPU}", seconds
        yield f"{prefix}_second_server_cpu_ratio", bound[SERVER_CPU] / seconds


@contextlib.contextmanager
def start_pinned_cluster(directory: Path, workload: Workload) -> Iterator[Cluster]:
    capacity = max(24 * GIB // workload.server_count, GIB)
    with contextlib.ExitStack() as stack:
        # The number of allowed cores determines the servers' threads.
        with restrict_cores(CORES):
            cluster = stack.enter_context(
                start_cluster(directory, servers=workload.server_count, capacity=capacity)
            )
        pin_servers(cluster)
        yield cluster


def check_modeled_device() -> None:
    if MODEL_VARIABLE.encode() not in LDFS_PROGRAM.read_bytes():
        raise SystemExit(
            f"{LDFS_PROGRAM} has no modelled device. Run `cmake --preset benchmark` and "
            "`cmake --build build/benchmark`, and set LDFS_BUILD_DIR=build/benchmark."
        )


def measure_modeled_device(_directory: Path, workloads: Sequence[Workload] = WORKLOADS) -> Figures:
    """On a device without CPU cost. In a restore, its copies still take the servers' cores."""
    check_modeled_device()
    for workload in workloads:
        for model, operation in (("discard", "checkpoint"), ("store", "restore")):
            with (
                mock.patch.dict(os.environ, {MODEL_VARIABLE: model}),
                start_pinned_cluster(TMPFS_DIRECTORY, workload) as cluster,
            ):
                if operation == "restore":
                    measure_ldfs(cluster, workload, "checkpoint")
                yield from compare_costs(cluster, workload, operation, None)


def measure_directory(directory: Path, workloads: Sequence[Workload] = WORKLOADS) -> Figures:
    """On the file system of `directory`. The restore follows SIGKILL of all servers."""
    for workload in workloads:
        with start_pinned_cluster(directory, workload) as cluster:
            yield from compare_costs(cluster, workload, "checkpoint", directory)
            names = cluster.get_node_names("server")
            cluster.kill_without_failover(*names)
            with restrict_cores(CORES):
                cluster.up()
            cluster.wait_until_health()
            pin_servers(cluster)
            yield from compare_costs(cluster, workload, "restore", directory)
