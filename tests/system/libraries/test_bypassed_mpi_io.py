"""MPI-IO implementations that `ldfs run` cannot replace, and that must not write on a mount."""

import errno
import os
import subprocess
import sys

import pytest

from harness.mount import APPLICATION_DIRECTORY
from harness.mpi import ALLOW_WITHOUT_PRELOAD, LDFS_RUN, make_launcher
from harness.process import DEFAULT_TIMEOUT, run_ldfs

# The constant stands for a static library.
OPENER_SOURCE = """
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
const char* marker = MARKER;
int main(int count, char** words) { return open(words[1], atoi(words[2]), 0600) < 0 ? errno : 0; }
"""
ROMIO_MARKER = "ADIOI_GEN_WRITECONTIG /etc/romio-hints"


def run_command(command):
    return subprocess.run(
        command,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=DEFAULT_TIMEOUT,
        check=False,
    )


def build_opener(directory, marker, *options):
    command = ["gcc", f'-DMARKER="{marker}"', *options, "-xc", "-o", directory / "opener", "-"]
    subprocess.run(command, input=OPENER_SOURCE, text=True, check=True)
    return directory / "opener"


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        ("", "^individual"),
        ("^sm", "^sm,individual"),
        ("^individual,sm", "^individual,sm"),
        ("lockedfile", "lockedfile"),
    ],
)
def test_run_excludes_the_unsafe_shared_pointer_of_open_mpi(value, expected):
    environment = {**os.environ, "OMPI_MCA_sharedfp": value}
    result = run_ldfs("run", "--", "printenv", "OMPI_MCA_sharedfp", env=environment)
    assert result.stdout == f"{expected}\n"


def test_static_mpich_writes_only_with_the_opt_out(mounts, tmp_path):
    program = tmp_path / "program"
    options = subprocess.check_output(["pkg-config", "--static", "--cflags", "--libs", "mpich"])
    options = options.decode().replace("-lmpich", "-l:libmpich.a").split()
    source = APPLICATION_DIRECTORY / "mpiio_checkpoint.c"
    subprocess.run(["gcc", "-s", "-o", program, source, *options, "-lm"], check=True)
    launcher = [*make_launcher("mpich"), *LDFS_RUN]
    arguments = [program, "coupled", *(mount / "file" for mount in mounts)]
    for variables in ([], ["ROMIO_HINTS=/dev/null"]):
        # The launcher can drop the output of a job that aborts.
        log_path = tmp_path / f"messages-{len(variables)}"
        prefix = ["sh", "-c", 'exec "$@" 2>>"$0"', log_path, "env", *variables]
        assert run_command([*launcher, *prefix, *arguments]).returncode != 0
        assert "Link a shared MPI library" in log_path.read_text()
        assert not (mounts[0] / "file").exists()
    # The hints of `ldfs run` still protect the gaps.
    assert "wrong_bytes=0 " in run_command([*launcher, *ALLOW_WITHOUT_PRELOAD, *arguments]).stdout


def test_overridden_variable_refuses_only_writers_on_a_mount(mounts, tmp_path):
    def open_file(prefix, path=mounts[0] / "file", flags=os.O_RDWR | os.O_CREAT | os.O_TRUNC):
        return run_command([*LDFS_RUN, *prefix, program, path, str(flags)])

    cases = [
        (ROMIO_MARKER, "ROMIO_HINTS=/dev/null"),
        ("Priority of the fs ufs component", "OMPI_MCA_sharedfp=sm,individual"),
        ("gio_open.c", "PNETCDF_HINTS=nc_driver=mpiio;nc_driver=gio"),
        ("gio_open.c", "PNETCDF_HINTS=nc_var_align_size=4"),
    ]
    for marker, assignment in cases:
        program = build_opener(tmp_path, marker)
        assert open_file([]).returncode == 0
        for path in (mounts[0] / "file", tmp_path / "local"):
            path.write_bytes(b"old")
        result = open_file(["env", assignment])
        assert (mounts[0] / "file").read_bytes() == b"old"
        assert result.returncode == errno.EPERM
        assert '{}="{}"'.format(*assignment.split("=", 1)) in result.stdout
        assert open_file([*ALLOW_WITHOUT_PRELOAD, assignment]).returncode == 0
        assert open_file(["env", assignment], flags=os.O_RDONLY).returncode == 0
        assert open_file(["env", assignment], path=tmp_path / "local").returncode == 0
        assert (tmp_path / "local").read_bytes() == b""
    program = build_opener(tmp_path, "another library")
    assert open_file(["env", *(assignment for _, assignment in cases)]).returncode == 0


@pytest.mark.parametrize(
    ("marker", "options"),
    [(ROMIO_MARKER, []), (ROMIO_MARKER, ["-static"]), ("Priority of the fs ufs component", [])],
    ids=["romio", "fully_static", "open_mpi"],
)
def test_rank_with_a_static_mpi_io_changes_no_file_on_a_mount(mounts, tmp_path, marker, options):
    def open_file(path, flags, prefix=("env",)):
        return run_command([*LDFS_RUN, *prefix, "PMI_RANK=0", program, path, str(flags)]).returncode

    program = build_opener(tmp_path, marker, *options)
    path = mounts[0] / "file"
    (mounts[0] / "outside").symlink_to(tmp_path)
    for flags in (os.O_RDWR | os.O_CREAT | os.O_TRUNC, os.O_RDONLY | os.O_CREAT | os.O_TRUNC):
        path.write_bytes(b"old")
        assert open_file(path, flags) == open_file(mounts[0] / "new", flags) == errno.EPERM
        assert path.read_bytes() == b"old"
        assert not (mounts[0] / "new").exists()
        assert open_file(path, os.O_RDONLY) == open_file(path, flags, ALLOW_WITHOUT_PRELOAD) == 0
        assert open_file(mounts[0] / "outside/local", flags) == 0
        assert (tmp_path / "local").read_bytes() == b""
        (tmp_path / "local").write_bytes(b"old")


@pytest.mark.parametrize("deep_library", ["libmpich.so.12", "libz.so.1", ""])
def test_romio_that_bypasses_the_preload_library_is_refused(mounts, deep_library):
    source = """if True:
        import ctypes, os, sys
        ctypes.CDLL("libucp.so.0")  # With RTLD_DEEPBIND, it would find `environ` empty and crash.
        if sys.argv[2]:
            ctypes.CDLL(sys.argv[2], os.RTLD_DEEPBIND)
        mpi = ctypes.CDLL("libmpich.so.12")
        self, no_info, create_for_writing = 0x44000001, 0x1C000000, 5
        path, file = sys.argv[1].encode(), ctypes.pointer(ctypes.c_void_p())
        mpi.MPI_Init(None, None)
        for name, library in {"own": mpi, "replaced": ctypes.CDLL(None)}.items():
            result = library.MPI_File_open(self, path, create_for_writing, no_info, file)
            os.write(1, f"{name} {'succeeded' if result == 0 else 'failed'}".encode())
        os._exit(0)"""
    command = [*make_launcher("mpich", 1), *LDFS_RUN, sys.executable, "-c", source]
    output = run_command([*command, mounts[0] / "file", deep_library]).stdout
    assert "own failed" in output
    # The mount cannot tell the opens of a deeply bound MPI library from the process's others.
    assert ("replaced succeeded" in output) == (deep_library != "libmpich.so.12"), output


def test_dlopen_uses_the_search_path_of_its_caller(tmp_path):
    source = b'#include <dlfcn.h>\nint main(void) { return !dlopen("plugin.so", RTLD_NOW); }'
    compiler = ["gcc", "-xc", "-", "-o"]
    subprocess.run([*compiler, tmp_path / "plugin.so", "-shared"], input=b"", check=True)
    subprocess.run(
        [*compiler, tmp_path / "program", "-Wl,-rpath,$ORIGIN"], input=source, check=True
    )
    assert run_command([*LDFS_RUN, tmp_path / "program"]).returncode == 0
