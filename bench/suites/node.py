"""The rates of one compute node, in MiB/s, with 4 servers on tmpfs. Every byte is compared.

These suites also run on release 0.4.0, whose build LDFS_BUILD_DIR selects.
"""

import contextlib
import subprocess
from collections.abc import Iterator
from pathlib import Path

from harness.cluster import Cluster, format_flags
from harness.mpi import LDFS_RUN, make_launcher
from suites.applications import compile_program, run_for_numbers
from suites.measurement import GIB, MIB, Figures, remove_files, start_cluster, write_and_verify
from suites.mount import PREFIXES, run_ranks, start_mounts
from suites.server import TMPFS_DIRECTORY

SIZE = 2 * GIB
CAPACITY = 16 * GIB  # A smaller disk has fewer shards, which would be the limit.
LISTS = {"list_length": 178}
SMALL_LISTS = {"list_length": 1780, "record_size": 4700}
PATTERNS = ("block", "uneven", "mixed", "file-per-writer")
IN_NETWORK_NAMESPACE = ("unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh")


@contextlib.contextmanager
def start_node() -> Iterator[tuple[Cluster, Path]]:
    with (
        start_cluster(TMPFS_DIRECTORY, capacity=CAPACITY) as cluster,
        start_mounts(cluster, 1) as paths,
    ):
        write_and_verify(cluster, "/state", 32, size=SIZE, **LISTS)  # Allocates the segments.
        remove_files(cluster, "/state")
        yield cluster, paths[0]


def measure_job(
    cluster: Cluster, mount: Path, interface: str, name: str, rank_count: int, **options: object
) -> Figures:
    """`interface` is "library", or a key of PREFIXES."""
    paths = [] if interface == "library" else [mount]
    cluster.run("mkdir", "/job")
    for command, role in (("checkpoint", "writers"), ("restore", "readers")):
        flags = format_flags({"size": SIZE, role: rank_count, **options})
        prefix = PREFIXES.get(interface, [])
        result = run_ranks(cluster, prefix, paths, command, "/job/state", *flags)
        yield f"{interface}_{name}_{command}", result["mib_per_second"]
    remove_files(cluster, "/job")


def measure_records(_directory: Path) -> Figures:
    """Interleaved records, one in each call and in lists."""
    with start_node() as (cluster, mount):
        for interface, rank_count in (("library", 256), ("preload", 64), ("mount", 64)):
            yield from measure_job(cluster, mount, interface, "single", rank_count)
        yield from measure_job(cluster, mount, "preload", "single_256_ranks", 256)
        for interface in ("library", "preload"):
            yield from measure_job(cluster, mount, interface, "lists", 32, **LISTS)
            yield from measure_job(cluster, mount, interface, "small_lists", 32, **SMALL_LISTS)


def measure_patterns(_directory: Path) -> Figures:
    """The other patterns of `ldfs bench`, and streams of `write` calls, under `ldfs run`."""
    with start_node() as (cluster, mount):
        for pattern in PATTERNS:
            yield from measure_job(cluster, mount, "preload", pattern, 64, pattern=pattern)
        yield from measure_job(cluster, mount, "preload", "one_rank", 1, size=SIZE // 32)
        flags = format_flags({"writers": 64, "size": GIB, "pattern": "zipf", "duration": "1s"})
        result = run_ranks(cluster, PREFIXES["preload"], [mount], "checkpoint", "/state", *flags)
        yield "preload_zipf_checkpoint", result["mib_per_second"]
        remove_files(cluster, "/state")
        program = compile_program("cc", "stream_writers.c", cluster.directory)
        for process_count, call_mib, size in ((1, 64, GIB), (1, 4, GIB // 2), (16, 16, SIZE)):
            byte_count, seconds = run_for_numbers(
                *LDFS_RUN, program, process_count, call_mib * MIB, size, mount / "state"
            )
            remove_files(cluster, "/state")
            yield f"{process_count}_streams_of_{call_mib}_mib", byte_count / MIB / seconds


def measure_libraries(_directory: Path) -> Figures:
    """16 ranks under Open MPI each write and read their records with one call."""
    flags = subprocess.check_output(
        ["pkg-config", "--cflags", "--libs", "hdf5-openmpi", "pnetcdf"], text=True
    ).split()
    with start_node() as (cluster, mount):
        program = compile_program(
            "mpicc.openmpi", "library_checkpoint.c", cluster.directory, *flags
        )
        command = [*make_launcher("openmpi", 16), *LDFS_RUN, program]

        def measure_library(name: str, size: int, *arguments: object) -> Figures:
            byte_count, *seconds = run_for_numbers(*arguments, size, mount / "state")
            remove_files(cluster, "/state")
            yield f"{name}_checkpoint", byte_count / MIB / seconds[0]
            yield f"{name}_restore", byte_count / MIB / seconds[1]

        for library in ("mpi_io", "pnetcdf", "hdf5"):
            for mode in ("collective", "independent"):
                yield from measure_library(f"{library}_{mode}", SIZE, *command, library, mode)
        yield from measure_library(
            "mpi_io_network_namespace", GIB, *IN_NETWORK_NAMESPACE, *command, "mpi_io", "collective"
        )
