"""Unmodified MPI-IO, HDF5, netCDF, Fortran, stdio and Python programs, and fio, on two mounts."""

import os
import subprocess

import pytest

from harness.build import REPOSITORY_ROOT
from harness.mount import APPLICATION_DIRECTORY, build_application
from harness.mpi import LDFS_RUN, make_launcher
from harness.process import DEFAULT_TIMEOUT, wait_until

COMMON_MODES = {
    "mpiio": ["contiguous", "nonblocking", "ordered", "strided", "collective", "coupled"],
    "hdf5": ["independent", "collective", "chunked"],
    "netcdf": ["share"],
    "stdio": ["buffered", "unbuffered", "update"],
    "fortran": ["direct", "stream", "update", "reread"],
}
# Debian has no PnetCDF for MPICH.
MODES = {
    "mpich": COMMON_MODES,
    "openmpi": {**COMMON_MODES, "pnetcdf": ["independent", "collective"]},
}


def run_case(command, mode, mounts, **variables):
    """Run `command` on one file through all `mounts`, and return its exit status and output."""
    result = subprocess.run(
        [*command, mode, *(mount / "checkpoint" for mount in mounts)],
        env={**os.environ, **variables},
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=DEFAULT_TIMEOUT,
        check=False,
    )
    return result.returncode, result.stdout + result.stderr


def check_case(command, mode, mounts, **variables):
    exit_status, output = run_case(command, mode, mounts, **variables)
    assert exit_status == 0, f"{mode}: {output}"
    assert "wrong_bytes=0 " in output, f"{mode}: {output}"


def make_mpi_command(mpi, program):
    return [*make_launcher(mpi), build_application(f"{program}_checkpoint", mpi)]


@pytest.mark.parametrize(("mpi", "program"), [(mpi, name) for mpi in MODES for name in MODES[mpi]])
def test_mpi_program(mounts, mpi, program):
    for mode in MODES[mpi][program]:
        check_case([*LDFS_RUN, *make_mpi_command(mpi, program)], mode, mounts)


@pytest.mark.parametrize("mpi", MODES)
def test_collective_writes_with_small_gaps(mounts, mpi):
    command = [*LDFS_RUN, *make_mpi_command(mpi, "mpiio")]
    check_case(command, "coupled", mounts, CHECKPOINT_RECORD_BYTES="1000")


def test_romio_data_sieving_aborts_without_ldfs_run(mounts):
    command = make_mpi_command("mpich", "mpiio")
    check_case(command, "contiguous", mounts)
    exit_status, output = run_case(command, "strided", mounts)
    assert exit_status != 0
    assert "wrong_bytes" not in output
    assert (mounts[0] / "checkpoint").stat().st_size == 0


@pytest.mark.xfail(reason="K22: ROMIO needs byte-range locks", strict=True, raises=AssertionError)
def test_romio_completes_strided_writes_without_ldfs_run(mounts):
    check_case(make_mpi_command("mpich", "mpiio"), "strided", mounts)


def test_open_mpi_shared_pointer_fails_with_the_package_profile_and_without_ldfs_run(mounts):
    # A job on several nodes cannot use the component "sm".
    script = '. "$0"; OMPI_MCA_sharedfp=$OMPI_MCA_sharedfp,sm exec "$@"'
    shell = ["sh", "-c", script, REPOSITORY_ROOT / "packaging/profile.sh"]
    command = [*shell, *make_mpi_command("openmpi", "mpiio")]
    check_case(command, "contiguous", mounts)
    assert run_case(command, "ordered", mounts)[0] != 0
    assert (mounts[0] / "checkpoint").stat().st_size == 0


@pytest.mark.parametrize("prefix", [[], LDFS_RUN], ids=["mount", "preload"])
def test_python(mounts, prefix):
    command = [*prefix, APPLICATION_DIRECTORY / "python_checkpoint.py"]
    for mode in ("pwrite", "tofile", "update", "update-unbuffered"):
        check_case(command, mode, mounts)
    exit_status, output = run_case(command, "memmap", mounts)
    assert exit_status == 2, output
    assert "No such device" in output


@pytest.mark.parametrize("prefix", [[], LDFS_RUN], ids=["mount", "preload"])
def test_fio_verifies_while_server_is_killed(cluster, mounts, tmp_path, prefix):
    job_bytes = 47008 * 256

    def make_command(mount, *options):
        return [
            *prefix,
            *["fio", "--name=records", f"--filename={mount}/file", "--ioengine=psync"],
            *["--rw=randwrite", "--bs=47008", "--numjobs=4", f"--size={job_bytes}"],
            *[f"--offset_increment={job_bytes}", "--verify=crc32c", "--verify_fatal=1", *options],
        ]

    with (mounts[0] / "file").open("wb") as file:
        file.truncate(4 * job_bytes)
    initial_bytes = cluster.get_status()["used_bytes"]
    with subprocess.Popen(make_command(mounts[0], "--rate_iops=,50"), cwd=tmp_path) as fio:
        wait_until(
            lambda: cluster.get_status()["used_bytes"] > initial_bytes + job_bytes, "fio writes"
        )
        cluster.kill("server-1")
    assert fio.returncode == 0
    subprocess.run(make_command(mounts[1], "--verify_only"), cwd=tmp_path, check=True)
