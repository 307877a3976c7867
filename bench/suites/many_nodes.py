"""A checkpoint in the shape of a large job: each record of a list lies in another group."""

import json
import os
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from unittest import mock

from harness.build import LDFS_PROGRAM
from harness.cluster import Cluster
from harness.mount import Mount
from suites.measurement import GIB, MIB, Figures, start_cluster, sum_server_metric
from suites.roofline import (
    ALL_CORES,
    MODEL_VARIABLE,
    check_modeled_device,
    get_thread_cpu_seconds,
    restrict_cores,
)
from suites.server import TMPFS_DIRECTORY

SERVER_COUNT = 64
MOUNT_COUNT = 32
RANKS_PER_MOUNT = 8
RECORD_SIZE = 47_008
# The name, the file's size and the length of a list.
WORKLOADS = (("lists", 16 * GIB, 178), ("single", 4 * GIB, 0))
# The servers get few cores, so that they are the bottleneck.
SERVER_CORES, CLIENT_CORES = ALL_CORES[: len(ALL_CORES) // 4], ALL_CORES[len(ALL_CORES) // 4 :]

Nodes = tuple[Cluster, list[Mount]]


@contextmanager
def start_nodes(directory: Path) -> Iterator[Nodes]:
    with ExitStack() as stack:
        with restrict_cores(SERVER_CORES):
            cluster = stack.enter_context(
                start_cluster(directory, servers=SERVER_COUNT, capacity=2 * GIB)
            )
        stack.enter_context(restrict_cores(CLIENT_CORES))
        mounts = []
        for index in range(MOUNT_COUNT):
            mounts.append(Mount(cluster.config_path, cluster.directory / f"mount-{index}"))
            stack.callback(mounts[-1].unmount)
        yield cluster, mounts


def read_counters(nodes: Nodes, access: str) -> list[float]:
    """Return the servers' requests, their CPU seconds, the mounts', and the TCP segments."""
    cluster, mounts = nodes
    names, values = (
        line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if "Tcp:" in line
    )
    server_pids = map(cluster.get_pid, cluster.get_node_names("server"))
    return [
        sum_server_metric(cluster, f"ldfs_server_{access}_latency_seconds_count"),
        sum(map(get_thread_cpu_seconds, server_pids)),
        sum(get_thread_cpu_seconds(mount.process.pid) for mount in mounts),
        float(values[names.index("InSegs")]),
    ]


def run_ranks(nodes: Nodes, operation: str, workload: tuple[str, int, int]) -> Figures:
    cluster, mounts = nodes
    name, size, list_length = workload
    role, access = ("writers", "write") if operation == "checkpoint" else ("readers", "read")
    start_counters = read_counters(nodes, access)
    start_time = int(time.time()) + 2
    processes = []
    for index, mount in enumerate(mounts):
        first_rank = index * RANKS_PER_MOUNT
        command = [
            *(LDFS_PROGRAM, "run", "--", LDFS_PROGRAM, "bench", operation, f"/{name}", "--json"),
            f"--{role}={MOUNT_COUNT * RANKS_PER_MOUNT}",
            f"--ranks={first_rank}-{first_rank + RANKS_PER_MOUNT - 1}",
            *(f"--size={size}", f"--list-length={list_length}", f"--start-at={start_time}"),
            f"--posix={mount.path}",
        ]
        arguments = list(map(str, command))
        processes.append(
            subprocess.Popen(arguments, env=cluster.environment, stdout=subprocess.PIPE)
        )
    results = [json.loads(process.communicate()[0]) for process in processes]
    if any(process.returncode != 0 for process in processes):
        raise RuntimeError(f"the {operation} has failed: {results}")
    seconds = max(result["end_unix_ns"] for result in results) / 1e9 - start_time
    request_count, server_seconds, mount_seconds, packet_count = (
        end - start for start, end in zip(start_counters, read_counters(nodes, access), strict=True)
    )
    prefix = f"{name}_{operation}"
    yield f"{prefix}_mib_per_second", size / MIB / seconds
    yield f"{prefix}_server_cpu_s_per_gib", server_seconds * GIB / size
    yield f"{prefix}_mount_cpu_s_per_gib", mount_seconds * GIB / size
    yield f"{prefix}_request_kib", size / 1024 / request_count
    yield f"{prefix}_packets_per_record", packet_count * RECORD_SIZE / size


def measure_many_nodes(directory: Path) -> Figures:
    with start_nodes(directory) as nodes:
        for workload in WORKLOADS:
            yield from run_ranks(nodes, "checkpoint", workload)
            yield from run_ranks(nodes, "restore", workload)


def measure_modeled_device(_directory: Path) -> Figures:
    """As the suite `roofline`: a checkpoint's data is discarded, and a restore has its own."""
    check_modeled_device()
    for model, operation in (("discard", "checkpoint"), ("store", "restore")):
        with (
            mock.patch.dict(os.environ, {MODEL_VARIABLE: model}),
            start_nodes(TMPFS_DIRECTORY) as nodes,
        ):
            for workload in WORKLOADS:
                if operation == "restore":
                    list(run_ranks(nodes, "checkpoint", workload))
                yield from run_ranks(nodes, operation, workload)
