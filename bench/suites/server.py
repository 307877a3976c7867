"""The CPU limit of the servers: two of them on tmpfs, beside the traffic model."""

import contextlib
import os
import socket
import subprocess
import tempfile
from functools import partial
from pathlib import Path

from harness.build import REPOSITORY_ROOT
from harness.cluster import Cluster
from harness.process import wait_until
from suites.measurement import GIB, Figures, get_cpu_seconds, run_bench, start_cluster

TMPFS_DIRECTORY = Path("/dev/shm")
SIZE = 8 * GIB
MODEL_PORTS = (9100, 9101)


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def measure_model(record_size: int) -> float:
    """Return the MiB/s of the checkpoint's messages with no file system behind them."""
    build_directory = REPOSITORY_ROOT / "build/release"
    subprocess.check_output(["cmake", "--build", build_directory, "--target", "traffic_model"])
    addresses = ",".join(f"127.0.0.1:{port}" for port in MODEL_PORTS)
    command = [f"{build_directory}/bin/traffic_model", f"--servers={addresses}"]
    command += [f"--record-size={record_size}", "--partners=1"]
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory(dir=TMPFS_DIRECTORY))
        for index, port in enumerate(MODEL_PORTS):
            options = [f"--serve={index}", "--threads=8", f"--store={directory}/{index}-"]
            stack.callback(stack.enter_context(subprocess.Popen([*command, *options])).kill)
            wait_until(partial(is_listening, port), "the model's server listens")
        output = subprocess.check_output(
            [*command, "--writers=256", "--threads=16", "--duration=2"]
        )
    return float(output.split()[2])


def measure_records(cluster: Cluster, name: str, writer_count: int, **options: int) -> Figures:
    """Write a checkpoint, and restore it with a comparison of every byte."""
    for command, ranks in (
        ("checkpoint", f"--writers={writer_count}"),
        ("restore", "--readers=200"),
    ):
        initial_cpu_seconds = get_cpu_seconds(cluster)
        result = run_bench(cluster, command, f"/{name}", ranks, **options)
        cpu_seconds = get_cpu_seconds(cluster) - initial_cpu_seconds
        yield f"{name}_{command}_mib_s", result["mib_per_second"]
        yield f"{name}_{command}_cpu_s_per_gib", cpu_seconds * GIB / options["size"]


def measure_server(_directory: Path) -> Figures:
    """With two copies on two servers, the checkpoint rate is also the rate into each server."""
    start_pair = partial(start_cluster, TMPFS_DIRECTORY, servers=2, capacity=3 * SIZE)
    # A virtual machine's first use of its memory is several times slower.
    with start_pair() as cluster:
        run_bench(cluster, "checkpoint", "/state", writers=256, size=2 * SIZE)
    figures = {"model_mib_s": measure_model(47_008), "model_4700_mib_s": measure_model(4700)}
    with start_pair() as cluster:
        figures.update(measure_records(cluster, "large", 256, size=SIZE))
        figures.update(measure_records(cluster, "small", 256, size=SIZE // 8, record_size=4700))
    with start_pair() as cluster:
        figures.update(measure_records(cluster, "4000_writers", 4000, size=2 * SIZE))
    yield from figures.items()
    for name, reference in (
        ("large_checkpoint", "model"),
        ("large_restore", "model"),
        ("small_checkpoint", "model_4700"),
        ("4000_writers_checkpoint", "large_checkpoint"),
    ):
        yield f"{name}_to_{reference}", figures[f"{name}_mib_s"] / figures[f"{reference}_mib_s"]


def measure_cores(_directory: Path) -> Figures:
    """The whole cluster and its clients on 1, 2 and 4 cores."""
    all_cores = os.sched_getaffinity(0)
    try:
        for core_count in (1, 2, 4):
            os.sched_setaffinity(0, sorted(all_cores)[:core_count])
            with start_cluster(TMPFS_DIRECTORY, servers=2, capacity=3 * SIZE) as cluster:
                yield from measure_records(cluster, f"{core_count}_cores", 256, size=SIZE // 8)
    finally:
        os.sched_setaffinity(0, all_cores)
