"""Scattered ranges of 8 to 512 bytes, in list calls."""

import subprocess
from pathlib import Path

from harness.build import LDFS_PROGRAM
from harness.metrics import scrape_metrics
from suites.measurement import (
    COMMAND_TIMEOUT_SECONDS,
    Figures,
    get_memory_mib,
    remove_files,
    start_cluster,
)
from suites.mount import start_mounts


def measure_lists(directory: Path) -> Figures:
    """4 million ranges through one mount, and through one client of the C API."""
    with start_cluster(directory) as cluster, start_mounts(cluster, 1) as (mount,):
        cases: dict[str, list[str | Path]] = {
            "1_rank": [mount / "state"],
            "8_ranks": [mount / "state", "--ranks=8"],
            "32_interleaved_ranks": [mount / "state", "--ranks=32", "--interleave"],
            "run_list": ["/state", "--config", cluster.config_path],
        }
        for case, arguments in cases.items():
            command = [LDFS_PROGRAM.with_name("list_benchmark"), *arguments]
            output = subprocess.check_output(command, text=True, timeout=COMMAND_TIMEOUT_SECONDS)
            for name, value in map(str.split, output.splitlines()):
                yield f"{case}_{name}", float(value)
            remove_files(cluster, "/state")
        metrics = [
            scrape_metrics(cluster.directory / name) for name in cluster.get_node_names("server")
        ]
        key = "ldfs_server_longest_loop_iteration_seconds"
        yield "lists_longest_iteration_ms", 1000 * max(values[key] for values in metrics)
        yield "lists_server_memory_mib", get_memory_mib(cluster)
