"""4,000 clients and 64 server processes on one machine."""

from pathlib import Path

from suites.measurement import (
    GIB,
    Figures,
    remove_files,
    start_checkpoint,
    start_cluster,
    write_and_verify,
)

CLIENT_COUNT = 4000


def measure_scale(directory: Path) -> Figures:
    with start_cluster(directory, servers=64, managers=3) as cluster:
        # Each client opens with O_CREAT and writes one byte; the bytes must end up in one file.
        result = write_and_verify(cluster, "/open", CLIENT_COUNT, size=CLIENT_COUNT, record_size=1)
        yield "4000_opens_s", result["seconds"]

        result = write_and_verify(cluster, "/state", CLIENT_COUNT, size=16 * GIB)
        yield "scale_healthy_s", result["seconds"]
        yield "scale_false_failovers", cluster.get_status()["failover_count"]
        remove_files(cluster, "/state")

        with start_checkpoint(cluster, "/state", 16 * GIB, CLIENT_COUNT) as checkpoint:
            cluster.kill("server-7")
        yield "scale_killed_s", checkpoint.result()["seconds"]
        yield "scale_killed_max_ms", checkpoint.result()["max_ms"]
