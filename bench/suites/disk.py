"""What checkpoints and cold restores cost the servers and their disk."""

import os
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from suites.measurement import (
    GIB,
    Figures,
    find_number,
    get_cpu_seconds,
    read_process_files,
    remove_files,
    run_bench,
    start_cluster,
    write_and_verify,
)

SIZE = 4 * GIB
LIST_LENGTH = 178


def sample_counters(cluster: Cluster) -> tuple[float, float, float]:
    """Return the servers' CPU seconds and bytes read, and the requests of their block device."""
    read_bytes = sum(find_number(text, "read_bytes") for text in read_process_files(cluster, "io"))
    device = cluster.directory.stat().st_dev
    fields = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    return get_cpu_seconds(cluster), read_bytes, int(fields[0]) + int(fields[4])


def measure_job(cluster: Cluster, name: str, command: str, **options: Any) -> Figures:
    if command == "restore":
        cluster.kill(*cluster.get_node_names())
        cluster.up()
    before = sample_counters(cluster)
    result = run_bench(cluster, command, "/state", size=SIZE, **options)
    after = sample_counters(cluster)
    yield f"{name}_mib_s", result["mib_per_second"]
    yield f"{name}_cpu_s_per_gib", (after[0] - before[0]) * GIB / SIZE
    yield f"{name}_requests_per_record", (after[2] - before[2]) * 47_008 / SIZE
    if command == "restore":
        yield f"{name}_amplification", (after[1] - before[1]) / SIZE


def measure_disk_costs(directory: Path) -> Figures:
    """Synchronous ranks, then ranks with lists. Each restore follows a kill of every node."""
    with start_cluster(directory) as cluster:
        yield from measure_job(cluster, "checkpoint", "checkpoint", writers=256)
        yield from measure_job(cluster, "restore", "restore", readers=100)
        remove_files(cluster, "/state")
        lists = {"list_length": LIST_LENGTH}
        yield from measure_job(cluster, "list_checkpoint", "checkpoint", writers=256, **lists)
        yield from measure_job(cluster, "list_restore", "restore", readers=190, **lists)


def measure_light_load(directory: Path) -> Figures:
    """Few writers on two servers, whose eight shards share the disk and make small writes."""
    with start_cluster(directory, servers=2) as cluster:
        for writers, size, count in ((1, 47_008, 3000), (32, 4700, 50_000), (32, 47_008, 20_000)):
            name = f"{writers}_writers_of_{size}"
            options = {"record_size": size, "size": size * count}
            result = write_and_verify(cluster, f"/{name}", writers, **options)
            for key in ("records_per_second", "p50_ms", "p99_ms"):
                yield f"{name}_{key}", result[key]
