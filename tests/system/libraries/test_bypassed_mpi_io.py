"""MPI-IO implementations that `ldfs run` cannot replace, and protects with variables."""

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


def test_static_mpich_writes_only_with_the_hints_of_ldfs_run(mounts, tmp_path):
    program = tmp_path / "program"
    options = subprocess.check_output(["pkg-config", "--static", "--cflags", "--libs", "mpich"])
    options = options.decode().replace("-lmpich", "-l:libmpich.a").split()
    source = APPLICATION_DIRECTORY / "mpiio_checkpoint.c"
    subprocess.run(["gcc", "-s", "-o", program, source, *options, "-lm"], check=True)
    launcher = [*make_launcher("mpich"), *LDFS_RUN]
    arguments = [program, "coupled", *(mount / "file" for mount in mounts)]
    result = run_command([*launcher, "env", "ROMIO_HINTS=/dev/null", *arguments])
    assert result.returncode != 0
    assert "let `ldfs run` set ROMIO_HINTS" in result.stdout
    assert (mounts[0] / "file").stat().st_size == 0
    (mounts[0] / "file").unlink()
    assert "wrong_bytes=0 " in run_command([*launcher, *arguments]).stdout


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

    # The mount checks the variables of a fully static rank.
    program = build_opener(tmp_path, ROMIO_MARKER, "-static")
    assert open_file(["env", "PMI_RANK=0"]).returncode == 0
    for _, assignment in cases:
        assert open_file(["env", "PMI_RANK=0", assignment]).returncode == errno.EPERM


@pytest.mark.parametrize("is_mpi_library_deeply_bound", [True, False])
def test_romio_has_its_hints_or_is_refused_with_deep_binding(mounts, is_mpi_library_deeply_bound):
    source = """if True:
        import ctypes, os, sys
        ctypes.CDLL("libucp.so.0")  # With RTLD_DEEPBIND, it would find `environ` empty and crash.
        mpi = ctypes.CDLL("libmpich.so.12", os.RTLD_DEEPBIND if sys.argv[2] == "True" else 0)
        self, no_info, create_for_writing = 0x44000001, 0x1C000000, 5
        path, file = sys.argv[1].encode(), ctypes.pointer(ctypes.c_void_p())
        mpi.MPI_Init(None, None)
        # This call reaches the preload library, and the next one bypasses it.
        assert ctypes.CDLL(None).MPI_File_open(self, path, create_for_writing, no_info, file) == 0
        if mpi.MPI_File_open(self, path, create_for_writing, no_info, file) == 0:
            info, value, is_set = ctypes.c_int(), ctypes.create_string_buffer(32), ctypes.c_int()
            mpi.MPI_File_get_info(file.contents, ctypes.byref(info))
            mpi.MPI_Info_get(info, b"romio_cb_write", 31, value, ctypes.byref(is_set))
            print("romio_cb_write", value.value.decode(), flush=True)
        os._exit(0)"""
    command = [*make_launcher("mpich", 1), *LDFS_RUN, sys.executable, "-c", source]
    output = run_command([*command, mounts[0] / "file", str(is_mpi_library_deeply_bound)]).stdout
    assert ("romio_cb_write disable" in output) == is_mpi_library_deeply_bound, output
    assert ("refused an open for writing" in output) != is_mpi_library_deeply_bound


def test_dlopen_uses_the_search_path_of_its_caller(tmp_path):
    source = b'#include <dlfcn.h>\nint main(void) { return !dlopen("plugin.so", RTLD_NOW); }'
    compiler = ["gcc", "-xc", "-", "-o"]
    subprocess.run([*compiler, tmp_path / "plugin.so", "-shared"], input=b"", check=True)
    subprocess.run(
        [*compiler, tmp_path / "program", "-Wl,-rpath,$ORIGIN"], input=source, check=True
    )
    assert run_command([*LDFS_RUN, tmp_path / "program"]).returncode == 0
