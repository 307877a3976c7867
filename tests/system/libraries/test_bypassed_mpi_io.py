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


def build_opener(directory, marker, *options, source=OPENER_SOURCE):
    command = ["gcc", f'-DMARKER="{marker}"', *options, "-xc", "-o", directory / "opener", "-"]
    subprocess.run(command, input=source, text=True, check=True)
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


@pytest.mark.parametrize(
    "call",
    ["unlink(words[1])", "remove(words[1])", "truncate(words[1], 0)", "truncate64(words[1], 0)"],
)
def test_rank_with_a_static_mpi_io_discards_no_file_on_a_mount(mounts, tmp_path, call):
    """flang unlinks a file whose open was refused, and netCDF does so before its open."""

    def change_file(path, prefix=("env",)):
        path.write_bytes(b"old")
        status = run_command([*LDFS_RUN, *prefix, "PMI_RANK=0", program, path]).returncode
        return status, path.read_bytes() if path.exists() else b""

    source = OPENER_SOURCE.replace("open(words[1], atoi(words[2]), 0600)", call)
    options = ["-D_GNU_SOURCE", "-include", "stdio.h", "-include", "unistd.h"]
    program = build_opener(tmp_path, ROMIO_MARKER, *options, source=source)
    (mounts[0] / "outside").symlink_to(tmp_path)
    assert change_file(mounts[0] / "file") == (errno.EPERM, b"old")
    assert change_file(mounts[0] / "file", ALLOW_WITHOUT_PRELOAD) == (0, b"")
    assert change_file(mounts[0] / "outside/local") == (0, b"")


@pytest.mark.parametrize("deep_library", ["libmpich.so.12", "libz.so.1", ""])
def test_romio_that_bypasses_the_preload_library_is_refused(cluster, start_mount, deep_library):
    source = """if True:
        import ctypes, os, sys
        ctypes.CDLL("libucp.so.0")  # With RTLD_DEEPBIND, it would find `environ` empty and crash.
        if sys.argv[2]:
            ctypes.CDLL(sys.argv[2], os.RTLD_DEEPBIND)
        mpi = ctypes.CDLL("libmpich.so.12")
        self, no_info, create_for_writing = 0x44000001, 0x1C000000, 5
        path, file = sys.argv[1].encode(), ctypes.pointer(ctypes.c_void_p())
        mpi.MPI_Init(None, None)
        # A replaced call can remove the hints, so an own one runs both before and after it.
        for name, library in [("own", mpi), ("replaced", ctypes.CDLL(None)), ("own", mpi)]:
            result = library.MPI_File_open(self, path, create_for_writing, no_info, file)
            os.write(1, f"{name} {'succeeded' if result == 0 else 'failed'}".encode())
            if name == "own" and result == 0:
                info, is_set = ctypes.c_int(), ctypes.c_int()
                value = ctypes.create_string_buffer(32)
                mpi.MPI_File_get_info(file.contents, ctypes.byref(info))
                mpi.MPI_Info_get(info, b"romio_cb_write", 31, value, ctypes.byref(is_set))
                os.write(1, b" with romio_cb_write=" + value.value)
        os._exit(0)"""
    mount = start_mount(cluster.config_path)

    def run_rank(*prefix):
        # The launcher can drop the output of a rank that does not call MPI_Finalize.
        log_path = mount.path.with_name("messages")
        launcher = [*make_launcher("mpich", 1), "sh", "-c", 'exec "$@" >"$0" 2>&1', log_path]
        command = [sys.executable, "-c", source, mount.path / "file", deep_library]
        run_command([*launcher, *LDFS_RUN, *prefix, *command])
        return log_path.read_text()

    output = run_rank()
    is_deeply_bound = deep_library == "libmpich.so.12"
    assert output.count("own failed") == 2, output
    # The mount cannot tell the opens of a deeply bound MPI library from the process's others.
    assert ("replaced succeeded" in output) != is_deeply_bound, output
    assert ("refused a change of" in output) != is_deeply_bound, output
    assert ("load its MPI library without RTLD_DEEPBIND" in mount.read_log()) == is_deeply_bound
    if is_deeply_bound:
        output = run_rank(*ALLOW_WITHOUT_PRELOAD)
        assert output.count("own succeeded with romio_cb_write=disable") == 2, output


def test_dlopen_uses_the_search_path_of_its_caller(tmp_path):
    source = b'#include <dlfcn.h>\nint main(void) { return !dlopen("plugin.so", RTLD_NOW); }'
    compiler = ["gcc", "-xc", "-", "-o"]
    subprocess.run([*compiler, tmp_path / "plugin.so", "-shared"], input=b"", check=True)
    subprocess.run(
        [*compiler, tmp_path / "program", "-Wl,-rpath,$ORIGIN"], input=source, check=True
    )
    assert run_command([*LDFS_RUN, tmp_path / "program"]).returncode == 0
