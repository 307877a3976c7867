"""Unmodified MPI-IO, HDF5, netCDF, Fortran, stdio and Python programs, and fio, on two mounts."""

import errno
import os
import subprocess

import pytest

from harness.build import LDFS_PROGRAM, REPOSITORY_ROOT
from harness.mount import APPLICATION_DIRECTORY, IN_PID_NAMESPACE, build_application
from harness.mpi import ALLOW_WITHOUT_PRELOAD, LDFS_RUN, make_launcher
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
    command = [*ALLOW_WITHOUT_PRELOAD, *make_mpi_command("mpich", "mpiio")]
    check_case(command, "contiguous", mounts)
    exit_status, output = run_case(command, "strided", mounts)
    assert exit_status != 0
    assert "wrong_bytes" not in output
    assert (mounts[0] / "checkpoint").stat().st_size == 0


@pytest.mark.parametrize("mpi", MODES)
def test_rank_without_the_preload_library_cannot_open_for_writing(cluster, start_mount, mpi):
    mount = start_mount(cluster.config_path)
    path = mount.path / "checkpoint"
    program = build_application("mpiio_checkpoint", mpi)
    assert run_case([*make_launcher(mpi, 2), program], "contiguous", [mount.path])[0] != 0
    assert not path.exists()
    assert "start each rank with `ldfs run --`" in mount.read_log()
    # A container can drop the variable, or keep it without having the library.
    for options in (["-u", "LD_PRELOAD"], ["LD_PRELOAD=/missing/libldfs_preload.so"]):
        command = [*make_launcher(mpi, 2), *LDFS_RUN, "env", *options, program]
        assert run_case(command, "contiguous", [mount.path])[0] != 0
        assert not path.exists()


@pytest.mark.parametrize("linkage", ["shared", "static"])
def test_only_ranks_with_an_mpi_library_are_refused(cluster, start_mount, tmp_path, linkage):
    def open_file(path, flags, **variables):
        command = [program, path, str(flags)]
        return subprocess.call(command, env={**os.environ, **variables})

    # The string stands for the code of ROMIO in a static program.
    source = """
        #include <errno.h>
        #include <fcntl.h>
        #include <stdlib.h>
        const char* name = NAME;
        int main(int count, char** words) {
          return open(words[1], atoi(words[2]), 0600) < 0 ? errno : 0;
        }
    """
    options = {
        "shared": ['-DNAME=""', "-Wl,--no-as-needed", "-lmpich"],
        "static": ['-DNAME="ADIOI_GEN_WRITECONTIG"'],
    }
    mount = start_mount(cluster.config_path).path
    program, path = mount / "program", mount / "file"
    command = ["gcc", "-xc", "-o", tmp_path / "program", "-", *options[linkage]]
    subprocess.run(command, input=source, text=True, check=True)
    rank = {"PMIX_RANK": "0", "SLURM_STEP_NUM_TASKS": "2"}
    subprocess.run(["cp", tmp_path / "program", program], env={**os.environ, **rank}, check=True)
    cluster.connect().open("/source").pwrite(b"data", 0)
    command = [LDFS_PROGRAM, f"--config={cluster.config_path}", "get", "/source", path]
    subprocess.run(command, env={**os.environ, **rank}, check=True)
    assert open_file(path, os.O_RDWR | os.O_TRUNC, **rank) == errno.EPERM
    assert open_file(path, os.O_RDONLY | os.O_CREAT | os.O_TRUNC, **rank) == errno.EPERM
    assert open_file(mount / "new", os.O_RDONLY | os.O_CREAT, **rank) == errno.EPERM
    assert not (mount / "new").exists()
    assert path.read_bytes() == b"data"
    assert open_file(path, os.O_RDONLY, **rank) == 0
    assert open_file(path, os.O_RDWR, **rank, LDFS_ALLOW_MPI_WITHOUT_PRELOAD="1") == 0
    assert open_file(path, os.O_RDWR, SLURM_JOB_ID="1", SLURM_PROCID="0", SLURM_NTASKS="8") == 0


@pytest.mark.parametrize("compiler", ["gfortran", "flang-new-19 -L/usr/lib/llvm-19/lib"])
def test_refused_fortran_rank_keeps_the_previous_checkpoint(mounts, tmp_path, compiler):
    source_path, program, path = tmp_path / "rank.f90", tmp_path / "rank", mounts[0] / "restart"
    source_path.write_text(
        "open (10, file='restart', status='replace', form='unformatted', access='stream')\n"
        "write (10) 'new'\nend\n"
    )
    command = [*compiler.split(), "-o", program, source_path, "-Wl,--no-as-needed", "-lmpich"]
    subprocess.run(command, check=True)
    path.write_bytes(b"previous")
    command = ["prlimit", "--core=0", "env", "PMI_RANK=0", program]
    assert subprocess.call(command, cwd=mounts[0], timeout=DEFAULT_TIMEOUT) != 0
    assert path.read_bytes() == b"previous"


def test_open_mpi_shared_pointer_fails_with_the_package_profile_and_without_ldfs_run(mounts):
    # A job on several nodes cannot use the component "sm".
    script = '. "$0"; OMPI_MCA_sharedfp=$OMPI_MCA_sharedfp,sm exec "$@"'
    shell = ["sh", "-c", script, REPOSITORY_ROOT / "packaging/profile.sh"]
    command = [*ALLOW_WITHOUT_PRELOAD, *shell, *make_mpi_command("openmpi", "mpiio")]
    check_case(command, "contiguous", mounts)
    assert run_case(command, "ordered", mounts)[0] != 0
    assert (mounts[0] / "checkpoint").stat().st_size == 0


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can create a pid namespace")
@pytest.mark.xfail(
    reason="U2: the mount cannot recognize these ranks", strict=False, raises=AssertionError
)
def test_hidden_ranks_without_ldfs_run_write_no_wrong_bytes(request, cluster, start_mount):
    paths = []
    for _ in range(2):
        mount = start_mount(cluster.config_path, prefix=IN_PID_NAMESPACE)
        request.addfinalizer(mount.kill)  # unshare forwards no SIGTERM.
        paths.append(mount.path)
    _, output = run_case(make_mpi_command("mpich", "mpiio"), "coupled", paths)
    assert "wrong_bytes=" not in output or "wrong_bytes=0 " in output, output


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
