"""Checkpoint and restore on a healthy cluster, beside fio on the same disk."""

import json
import os
import subprocess
import tempfile
import time
from operator import sub
from pathlib import Path

from harness.cluster import Cluster
from harness.process import wait_until
from suites.measurement import (
    GIB,
    MIB,
    Figures,
    get_cpu_seconds,
    get_written_bytes,
    remove_files,
    run_bench,
    start_checkpoint,
    start_cluster,
    write_and_verify,
)

CHECKPOINT_SIZE = 4 * GIB


def measure_fio(directory: Path, size: int, job_count: int) -> tuple[float, float]:
    """Return the best sequential direct write and read bandwidth in MiB/s, over `size` bytes."""
    results = [run_fio_jobs(directory, size, job_count, block) for block in ("256K", "1M")]
    return max(write for write, _ in results), max(read for _, read in results)


def run_fio_jobs(directory: Path, size: int, job_count: int, block: str) -> tuple[float, float]:
    options = ["--direct=1", "--ioengine=libaio", f"--bs={block}", "--iodepth=16", "--end_fsync=1"]
    options += [f"--numjobs={job_count}", f"--size={size // job_count}", "--group_reporting"]
    with tempfile.TemporaryDirectory(prefix="fio-", dir=directory) as files:

        def run_fio(mode: str) -> float:
            command = ["fio", "--output-format=json", "--name=job", f"--directory={files}"]
            report = json.loads(subprocess.check_output([*command, *options, f"--rw={mode}"]))
            return float(report["jobs"][0][mode]["bw_bytes"] / MIB)

        bandwidths = run_fio("write"), run_fio("read")
    os.sync()
    return bandwidths


def time_copy(cluster: Cluster, *arguments: object) -> float:
    """Return the MiB/s of an `ldfs put` or `ldfs get` of CHECKPOINT_SIZE bytes."""
    start_time = time.monotonic()
    cluster.run(*arguments)
    return CHECKPOINT_SIZE / MIB / (time.monotonic() - start_time)


def measure_checkpoint(directory: Path) -> Figures:
    """Write with 256 ranks, kill every process, and restore with 100 ranks."""
    fio_write, fio_read = measure_fio(directory, 2 * CHECKPOINT_SIZE, job_count=4)
    yield "fio_write_mib_s", fio_write
    yield "fio_read_mib_s", fio_read
    with start_cluster(directory) as cluster:
        cpu_seconds = get_cpu_seconds(cluster)
        result = run_bench(cluster, "checkpoint", "/state", writers=256, size=CHECKPOINT_SIZE)
        yield (
            "server_cpu_s_per_gib",
            (get_cpu_seconds(cluster) - cpu_seconds) * GIB / CHECKPOINT_SIZE,
        )
        yield "checkpoint_mib_s", result["mib_per_second"]
        yield "checkpoint_to_fio", 2 * result["mib_per_second"] / fio_write
        yield "p99_to_p50", result["p99_ms"] / result["p50_ms"]

        cluster.kill(*cluster.get_node_names())
        cluster.up()
        result = run_bench(cluster, "restore", "/state", readers=100, size=CHECKPOINT_SIZE)
        yield "restore_mib_s", result["mib_per_second"]
        yield "restore_to_fio", result["mib_per_second"] / fio_read
        yield "get_to_fio", time_copy(cluster, "get", "/state", "/dev/null") / fio_read


def measure_patterns(directory: Path) -> Figures:
    """Other layouts, record sizes and writer counts, each on an emptied cluster."""
    with start_cluster(directory) as cluster:

        def run_pattern(
            key: str = "mib_per_second", writers: int = 256, **options: object
        ) -> float:
            cluster.run("mkdir", "/run")
            options.setdefault("size", CHECKPOINT_SIZE)
            result = write_and_verify(cluster, "/run/state", writers, **options)
            remove_files(cluster, "/run")
            return float(result[key])

        # Every measured run recycles the segments of the run before it, and the reference runs
        # surround the other patterns, so that a drift of the disk's speed favours neither.
        run_pattern()
        first_reference = run_pattern()
        aligned_rate = run_pattern(pattern="file-per-writer", record_size=MIB)
        rates = {name: run_pattern(pattern=name) for name in ("block", "uneven", "mixed")}
        reference = (first_reference + run_pattern()) / 2
        yield "interleaved_mib_s", reference
        yield "interleaved_to_aligned", reference / aligned_rate
        for name, rate in rates.items():
            yield f"{name}_ratio", rate / reference
        yield "64_writers_mib_s", run_pattern(writers=64)
        yield "1_writer_p50_ms", run_pattern("p50_ms", writers=1, size=128 * MIB)
        for size in (4700, 470):
            rate = run_pattern("records_per_second", record_size=size, size=400_000 * size)
            yield f"{size}_byte_records_per_s", rate


def measure_overwrite(directory: Path) -> Figures:
    """`ldfs put`, Zipf overlap and the overwrite of a checkpoint, each on an emptied cluster."""
    with start_cluster(directory) as cluster:

        def run_checkpoint() -> float:
            result = write_and_verify(cluster, "/state", size=CHECKPOINT_SIZE)
            remove_files(cluster, "/state")
            return float(result["mib_per_second"])

        rates = {}
        run_bench(cluster, "checkpoint", "/state", writers=256, size=CHECKPOINT_SIZE)
        with tempfile.NamedTemporaryFile(dir="/dev/shm") as local_file:
            cluster.run("get", "/state", local_file.name)
            remove_files(cluster, "/state")
            first_reference = run_checkpoint()
            rates["put"] = time_copy(cluster, "put", local_file.name, "/state")
        run_bench(cluster, "restore", "/state", readers=100, size=CHECKPOINT_SIZE)
        remove_files(cluster, "/state")

        # A small file, so that with its garbage it takes about as much space as the other runs.
        run_bench(cluster, "checkpoint", "/state", writers=256, size=GIB)
        options = {"writers": 256, "readers": 32, "size": GIB, "duration": "4s"}
        result = run_bench(cluster, "checkpoint", "/state", pattern="zipf", **options)
        rates["zipf"] = result["mib_per_second"]
        yield "zipf_slowest_to_fastest", result["min_rank_records"] / result["max_rank_records"]
        run_bench(cluster, "restore", "/state", readers=100, size=GIB)
        remove_files(cluster, "/state")

        run_bench(cluster, "checkpoint", "/state", writers=200, size=CHECKPOINT_SIZE, seed=2)
        rates["overwrite"] = run_checkpoint()
        reference = (first_reference + run_checkpoint()) / 2
        yield "new_file_mib_s", reference
        for name, rate in rates.items():
            yield f"{name}_ratio", rate / reference


def sample_progress(cluster: Cluster) -> tuple[float, float, float]:
    """Return the time, the servers' CPU time and their written bytes."""
    byte_count = get_written_bytes(cluster)
    return time.monotonic(), get_cpu_seconds(cluster), byte_count


def measure_ingest(directory: Path) -> Figures:
    """The rate that one server process takes from 4,000 connections."""
    size = 2 * CHECKPOINT_SIZE
    fio_write, _ = measure_fio(directory, size, job_count=1)
    with start_cluster(directory, servers=1, replicas=1) as cluster:
        with start_checkpoint(cluster, "/state", size, writers=4000) as checkpoint:
            first_sample = sample_progress(cluster)
            wait_until(lambda: get_written_bytes(cluster) > 0.8 * size, "80% is written")
            seconds, cpu_seconds, byte_count = map(sub, sample_progress(cluster), first_sample)
        # The sustained figures leave out the start, at which 4,000 new clients authenticate.
        yield "ingest_sustained_cores", cpu_seconds / seconds
        yield "ingest_sustained_gb_s", byte_count / seconds / 1e9
        yield "ingest_sustained_to_fio", byte_count / seconds / MIB / fio_write
        overall_rate = checkpoint.result()["mib_per_second"]
        yield "ingest_gb_s", overall_rate * MIB / 1e9
        yield "ingest_to_fio", overall_rate / fio_write
