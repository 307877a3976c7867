"""MPI-IO and Fortran programs under `ldfs run`."""

import subprocess
from pathlib import Path

from harness.build import LIBRARY_DIRECTORY
from harness.mpi import LDFS_RUN, make_launcher
from suites.measurement import (
    COMMAND_TIMEOUT_SECONDS,
    GIB,
    Figures,
    run_bench,
    start_cluster,
)
from suites.mount import start_mounts

PROGRAM_DIRECTORY = Path(__file__).resolve().parents[1] / "programs"
RANK_COUNT = 32
MOUNT_COUNT = 4
PATTERN_SIZES = {"records": 2 * GIB, "blocks": 2 * GIB, "tiles": 2 * GIB, "scattered": GIB // 2}
CALL_METHODS = (
    "mpi_io_records",
    "mpi_io_view",
    "pnetcdf_put",
    "pnetcdf_iput",
    "hdf5_independent",
    "hdf5_collective",
)
# ROMIO takes the first ranks of this host as its aggregators.
ROMIO_HINTS = (
    "romio_cb_write enable\nromio_cb_read enable\nromio_ds_write disable\n"
    f"cb_config_list *:{MOUNT_COUNT}\n"
)


def compile_program(compiler: str, source_name: str, output_directory: Path, *flags: str) -> Path:
    program = output_directory / Path(source_name).stem
    source = PROGRAM_DIRECTORY / source_name
    subprocess.run([compiler, "-O2", "-o", program, source, *flags], check=True)
    return program


def run_for_numbers(*command: object) -> list[float]:
    output = subprocess.check_output(
        list(map(str, command)), stdin=subprocess.DEVNULL, timeout=COMMAND_TIMEOUT_SECONDS
    )
    return list(map(float, output.split()))


def measure_mpi_io(directory: Path) -> Figures:
    """Collective calls under MPICH, against ROMIO's unsafe buffering and the C API, in s/GiB."""
    with start_cluster(directory) as cluster, start_mounts(cluster, MOUNT_COUNT) as mounts:
        program = compile_program("mpicc.mpich", "mpi_patterns.c", cluster.directory)
        hints_path = cluster.directory / "hints"
        hints_path.write_text(ROMIO_HINTS)
        paths = [mounts[rank % MOUNT_COUNT] / "state" for rank in range(RANK_COUNT)]
        # With the MPI library first in LD_PRELOAD, ROMIO runs on the preload library's pwrite.
        romio_libraries = f"libmpich.so.12:{LIBRARY_DIRECTORY}/libldfs_preload.so"
        variants = {
            "ldfs": (LDFS_RUN, sorted(paths)),
            "romio": (["env", f"LD_PRELOAD={romio_libraries}", f"ROMIO_HINTS={hints_path}"], paths),
        }

        for _ in range(2):  # The first pass allocates the servers' segments.
            checkpoint = run_bench(
                cluster, "checkpoint", "/state", writers=RANK_COUNT, size=2 * GIB
            )
            restore = run_bench(cluster, "restore", "/state", readers=RANK_COUNT, size=2 * GIB)
            cluster.run("rm", "/state")
        yield "c_api_write", checkpoint["seconds"] / 2
        yield "c_api_read", restore["seconds"] / 2

        for pattern, size in PATTERN_SIZES.items():
            for name, (wrapper, rank_paths) in variants.items():
                prefix = [*make_launcher("mpich", RANK_COUNT), *wrapper]
                byte_count, write_seconds, read_seconds = run_for_numbers(
                    *prefix, program, pattern, size, *rank_paths
                )
                cluster.run("rm", "/state")
                yield f"{pattern}_{name}_write", write_seconds * GIB / byte_count
                yield f"{pattern}_{name}_read", read_seconds * GIB / byte_count


def measure_call_sizes(directory: Path) -> Figures:
    """The seconds for small records with a call for each, and with one call for all."""
    flags = subprocess.check_output(
        ["pkg-config", "--cflags", "--libs", "hdf5-openmpi", "pnetcdf"], text=True
    ).split()
    with start_cluster(directory) as cluster, start_mounts(cluster, 1) as mounts:
        program = compile_program("mpicc.openmpi", "call_sizes.c", cluster.directory, *flags)
        command = [*make_launcher("openmpi"), *LDFS_RUN, program]
        # The first write allocates the servers' segments.
        run_for_numbers(*command, "mpi_io_view", mounts[0] / "state")
        for method in CALL_METHODS:
            [seconds] = run_for_numbers(*command, method, mounts[0] / "state")
            yield f"{method}_s", seconds


def measure_fortran(directory: Path) -> Figures:
    """The time under `ldfs run` as a multiple of the time without it."""
    with start_cluster(directory) as cluster, start_mounts(cluster, 1) as mounts:
        program = compile_program("gfortran", "fortran_records.f90", cluster.directory)
        run_for_numbers(program, "array", mounts[0] / "state")
        for layout in ("array", "section", "big_endian"):
            command = [program, layout, mounts[0] / "state"]
            [reference_seconds] = run_for_numbers(*command)
            [seconds] = run_for_numbers(*LDFS_RUN, *command)
            yield f"fortran_{layout}_ratio", seconds / reference_seconds
