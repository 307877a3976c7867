"""The space and the restores of an encoded checkpoint, and a checkpoint beside an encoding."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.cluster import Cluster
from harness.process import wait_until
from suites.measurement import (
    COMMAND_TIMEOUT_SECONDS,
    GIB,
    MIB,
    Figures,
    run_bench,
    start_cluster,
)

CHECKPOINT_SIZE = 4 * GIB
SERVER_COUNT = 12
RESTORES: dict[str, dict[str, object]] = {
    "records": {"readers": 100},
    "large_reads": {"readers": 32, "record_size": 4 * MIB, "pattern": "block"},
    "lists": {"readers": 32, "list_length": 128},
}


def write_checkpoint(cluster: Cluster, path: str) -> float:
    result = run_bench(cluster, "checkpoint", path, writers=256, size=CHECKPOINT_SIZE)
    return float(result["mib_per_second"])


def measure_restores(cluster: Cluster) -> dict[str, float]:
    """Return the MiB/s of each kind of restore, which compares every byte."""
    size = cluster.run_json("stat", "/state")["size"]
    return {
        name: run_bench(cluster, "restore", "/state", size=size, **options)["mib_per_second"]
        for name, options in RESTORES.items()
    }


def sum_server_field(cluster: Cluster, key: str) -> int:
    return sum(server[key] for server in cluster.get_status()["servers"])


def remove_file(cluster: Cluster, path: str, expected_bytes: float) -> None:
    cluster.run("rm", path)
    wait_until(lambda: sum_server_field(cluster, "used_bytes") < expected_bytes, "space is free")


def encode_file(cluster: Cluster, path: str) -> None:
    cluster.run("encode", path, timeout=COMMAND_TIMEOUT_SECONDS)


def measure_interference(cluster: Cluster) -> Figures:
    """The checkpoints before and after the one beside an encoding are the reference."""
    stored_bytes = sum_server_field(cluster, "used_bytes") + CHECKPOINT_SIZE / 8
    write_checkpoint(cluster, "/previous")
    limit = stored_bytes + 2 * CHECKPOINT_SIZE
    write_checkpoint(cluster, "/next")  # The measured ones reuse its segments.
    remove_file(cluster, "/next", limit)
    reference_rate = write_checkpoint(cluster, "/next")
    remove_file(cluster, "/next", limit)
    live_bytes = sum_server_field(cluster, "live_bytes")
    with ThreadPoolExecutor() as executor:
        encoding = executor.submit(encode_file, cluster, "/previous")
        wait_until(lambda: sum_server_field(cluster, "live_bytes") != live_bytes, "cells arrive")
        rate = write_checkpoint(cluster, "/next")
        encoding.result()
    remove_file(cluster, "/next", limit)
    reference_rate = (reference_rate + write_checkpoint(cluster, "/next")) / 2
    yield "checkpoint_mib_s", reference_rate
    yield "checkpoint_beside_encoding_ratio", rate / reference_rate
    cluster.run("rm", "/next")
    remove_file(cluster, "/previous", stored_bytes)


def measure_parity(directory: Path) -> Figures:
    with start_cluster(directory, servers=SERVER_COUNT) as cluster:
        write_checkpoint(cluster, "/state")
        copy_rates = measure_restores(cluster)
        for name, rate in copy_rates.items():
            yield f"{name}_copies_mib_s", rate

        start_time = time.monotonic()
        encode_file(cluster, "/state")
        yield "encoding_mib_s", CHECKPOINT_SIZE / MIB / (time.monotonic() - start_time)
        wait_until(
            lambda: sum_server_field(cluster, "used_bytes") < 1.5 * CHECKPOINT_SIZE,
            "the copies are freed",
        )
        for name, rate in measure_restores(cluster).items():
            yield f"{name}_encoded_ratio", rate / copy_rates[name]
        yield "used_bytes_ratio", sum_server_field(cluster, "used_bytes") / CHECKPOINT_SIZE
        yield from measure_interference(cluster)

        cluster.kill("server-0", "server-1")
        for name, rate in measure_restores(cluster).items():
            yield f"{name}_two_dead_ratio", rate / copy_rates[name]
