"""The checkpoint in lists of 178 records, on tmpfs.

LDFS_BUILD_DIR selects the servers and the C library, which may be of an earlier release. The
benchmark program is always that of this tree.
"""

import json
import resource
import statistics
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness.build import LIBRARY_DIRECTORY, REPOSITORY_ROOT
from harness.cluster import Cluster, format_flags
from suites.failover import pause_all_servers
from suites.measurement import (
    COMMAND_TIMEOUT_SECONDS,
    GIB,
    MIB,
    Figures,
    get_cpu_seconds,
    remove_files,
    start_cluster,
    write_and_verify,
)
from suites.server import TMPFS_DIRECTORY

PATH = "/state"
SIZE = 12 * GIB
LIST_LENGTH = 178
RANK_COUNT = 256


def get_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def run_lists(cluster: Cluster, command: str, rank_count: int, **options: object) -> Any:
    """Return the result of `ldfs bench`, with the CPU time of the ranks and of the servers."""
    ranks = {"writers" if command == "checkpoint" else "readers": rank_count}
    defaults = {
        "size": SIZE,
        "list_length": LIST_LENGTH,
        "library": LIBRARY_DIRECTORY / "libldfs.so",
    }
    server_seconds, client_seconds = get_cpu_seconds(cluster), get_child_cpu_seconds()
    output = subprocess.check_output(
        [
            REPOSITORY_ROOT / "build/release/bin/ldfs",
            *("bench", command, PATH, "--json"),
            *format_flags({**defaults, **ranks, **options}),
        ],
        env=cluster.environment,
        timeout=COMMAND_TIMEOUT_SECONDS,
    )
    return json.loads(output) | {
        "client_cpu_seconds": get_child_cpu_seconds() - client_seconds,
        "server_cpu_seconds": get_cpu_seconds(cluster) - server_seconds,
    }


def write_and_restore(cluster: Cluster, rank_count: int, **options: object) -> dict[str, Any]:
    """Return both results by their command, and leave the cluster empty."""
    results = {
        command: run_lists(cluster, command, rank_count, **options)
        for command in ("checkpoint", "restore")
    }
    remove_files(cluster, PATH)
    return results


def measure_list_rate(_directory: Path) -> Figures:
    """2 servers: 256 ranks with lists against 1 MiB writes, and then synchronous writers."""
    with start_cluster(TMPFS_DIRECTORY, servers=2, capacity=2 * SIZE) as cluster:
        # A virtual machine's first use of its memory is several times slower.
        write_and_restore(cluster, RANK_COUNT)
        lists = write_and_restore(cluster, RANK_COUNT)
        large = write_and_restore(cluster, RANK_COUNT, record_size=MIB, list_length=1)
        for command in lists:
            rate, large_rate = lists[command]["mib_per_second"], large[command]["mib_per_second"]
            yield f"list_{command}_mib_s", rate
            yield f"1mib_{command}_mib_s", large_rate
            yield f"list_{command}_rate_to_1mib", rate / large_rate
            yield (
                f"list_{command}_server_cpu_to_1mib",
                lists[command]["server_cpu_seconds"] / large[command]["server_cpu_seconds"],
            )
        yield "synchronous_mib_s", write_and_verify(cluster, PATH, size=SIZE)["mib_per_second"]
        remove_files(cluster, PATH)
        yield "one_writer_p50_ms", write_and_verify(cluster, PATH, 1, size=GIB // 2)["p50_ms"]


def measure_list_client(_directory: Path) -> Figures:
    """64 servers, and one rank for each client: the clients' CPU time for each record."""
    with start_cluster(TMPFS_DIRECTORY, servers=64, capacity=GIB) as cluster:
        write_and_restore(cluster, 32)
        for command, result in write_and_restore(cluster, 32).items():
            yield f"64_servers_{command}_mib_s", result["mib_per_second"]
            microseconds = 1e6 * result["client_cpu_seconds"] / result["records"]
            yield f"64_servers_{command}_client_cpu_us", microseconds


def measure_list_pauses(_directory: Path) -> Figures:
    """Each of 32 servers pauses for 200 ms every 10 s; alternate with healthy checkpoints."""
    with start_cluster(TMPFS_DIRECTORY, servers=32, managers=3, capacity=2 * GIB) as cluster:
        write_and_restore(cluster, RANK_COUNT)
        healthy, paused = [], []
        for _ in range(2):
            healthy.append(write_and_restore(cluster, RANK_COUNT)["checkpoint"])
            with ThreadPoolExecutor() as executor:
                results = executor.submit(write_and_restore, cluster, RANK_COUNT)
                while not results.done():
                    pause_all_servers(cluster, 10)
            paused.append(results.result()["checkpoint"])
        for name, key in (("", "mib_per_second"), ("_mid_run", "mid_run_mib_per_second")):
            healthy_rate = statistics.mean(result[key] for result in healthy)
            yield f"list_pauses_healthy{name}_mib_s", healthy_rate
            paused_rate = statistics.mean(result[key] for result in paused)
            yield f"list_pauses{name}_ratio", paused_rate / healthy_rate
