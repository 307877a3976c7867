"""Restores while some groups are unavailable: each gives the right bytes or an error."""

import contextlib
import ctypes
import errno
import random
import shutil
import struct
import subprocess
import sys

import pytest

from harness.build import LDFS_PROGRAM
from harness.cluster import set_config_value
from harness.list_io import run_list
from harness.metrics import scrape_metrics
from harness.mount import APPLICATION_DIRECTORY, build_application
from harness.mount_scripts import start_script
from harness.mpi import LDFS_RUN, make_launcher
from harness.process import DEFAULT_TIMEOUT

MIB = 1 << 20
# Lines of 1,024 bytes, so that formatted reads can use it too.
GENERATOR = random.Random(1)
DATA = b"".join(GENERATOR.randbytes(512).hex()[1:].encode() + b"\n" for _ in range(8192))
FAILING_SERVER = "server-0"
NC_NETCDF4, NC_BYTE = 0x1000, 1
# Each gets the path in $1, its open descriptor 3, and the output's path in $2.
TOOL_SCRIPTS = {
    "cat": ("raw", 'cat <&3 >"$2"'),
    "cp": ("raw", 'cp "$1" "$2"'),
    "dd": ("raw", 'dd bs=8M <&3 >"$2"'),
    "tar": ("raw", 'tar -cf "$2.tar" -C "${1%/*}" raw && tar -xOf "$2.tar" >"$2"'),
    "rsync": ("raw", 'rsync "$1" "$2"'),
    "nccopy": ("classic", 'nccopy "$1" "$2.nc" && tail -c 8M "$2.nc" >"$2"'),
    "ncks": ("hdf5", 'ncks -3 "$1" "$2.nc" && tail -c 8M "$2.nc" >"$2"'),
    "ldfs-get": ("raw", f'{LDFS_PROGRAM} get /raw "$2"'),
}


def write_netcdf_file(path, mode):
    netcdf = ctypes.CDLL("libnetcdf.so")
    dataset, dimension, variable = (ctypes.c_int() for _ in range(3))
    length = ctypes.c_size_t(len(DATA))
    assert not any(
        [
            netcdf.nc_create(bytes(path), mode, ctypes.byref(dataset)),
            netcdf.nc_def_dim(dataset, b"x", length, ctypes.byref(dimension)),
            netcdf.nc_def_var(
                dataset, b"state", NC_BYTE, 1, ctypes.byref(dimension), ctypes.byref(variable)
            ),
            netcdf.nc_enddef(dataset),
            netcdf.nc_put_var(dataset, variable, DATA),
            netcdf.nc_close(dataset),
        ]
    )
    return path.read_bytes()


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(replicas=1)


def store_file(cluster, name, contents):
    """Store a file of which FAILING_SERVER has a stripe, but neither of the first two."""
    client = cluster.connect()

    def count_read_bytes():
        metrics = scrape_metrics(cluster.directory / FAILING_SERVER)
        return sum(
            value for key, value in metrics.items() if key.startswith("ldfs_server_read_bytes")
        )

    def uses_failing_server(file, length):
        initial_count = count_read_bytes()
        file.pread(length, 0)
        return count_read_bytes() > initial_count

    while True:
        with client.open(f"/{name}") as file:
            file.pwrite(contents, 0)
            if not uses_failing_server(file, 2 * MIB) and uses_failing_server(file, len(DATA)):
                return
        client.unlink(f"/{name}")


def list_cases():
    """Return the command of each case by its name, with the name of the file that it reads."""
    cases = {}

    def add_cases(name, command, modes, file_name="raw"):
        for mode in modes.split():
            cases[f"{name} {mode} {file_name}"] = ([*command, mode], file_name)

    posix = build_application("posix_restore")
    python = APPLICATION_DIRECTORY / "python_restore.py"
    for name, prefix in (("mount", []), ("run", LDFS_RUN)):
        add_cases(name, [*prefix, posix], "stdio io_submit io_uring")
        add_cases(name, [*prefix, python], "buffered shutil copy_file_range")
        # While a page of a file is being read, its other reads wait.
        add_cases(name, [*prefix, python], "mmap-private", "mapped")
        for file_name in ("classic", "hdf5"):
            add_cases(name, [*prefix, python], "netcdf", file_name)
        for tool, (file_name, script) in TOOL_SCRIPTS.items():
            shell = ["sh", "-c", f'exec 3<"$1"; echo; read -r line; {script}']
            add_cases(name, [*prefix, *shell], tool, file_name)
    add_cases("run", [*LDFS_RUN, posix], "read read-fortified readv pread preadv preadv2 aio")
    add_cases("run", [*LDFS_RUN, posix], "io_submit-once io_submit-batch")
    add_cases("run", [*LDFS_RUN, python], "numpy")
    add_cases("run", [*LDFS_RUN, python], "mmap-shared", "mapped")
    for runtime in ("shared", "static_runtime", "static", "flang"):
        command = [*LDFS_RUN, build_application(f"fortran_restore_{runtime}")]
        add_cases(runtime, command, "direct stream formatted")
        add_cases(runtime, command, "sequential", "record")
    for mpi in ("mpich", "openmpi"):
        command = [*make_launcher(mpi, 2), *LDFS_RUN, build_application("parallel_restore", mpi)]
        add_cases(mpi, command, "independent collective nonblocking")
        add_cases(mpi, command, "hdf5 hdf5-collective", "hdf5")
    add_cases("openmpi", command, "pnetcdf", "classic")
    return cases


def run_cases(cluster, mount, output_directory, start_outage):
    """Return "right", "wrong" or "error" for each case. All open their file before the outage."""
    output_directory.mkdir()
    processes = {}
    with contextlib.ExitStack() as stack:
        for name, (command, file_name) in list_cases().items():
            process = processes[name] = subprocess.Popen(
                [*command, mount / file_name, output_directory / name.replace(" ", "-")],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                env=cluster.environment,
                cwd=output_directory,
                bufsize=0,
            )
            stack.callback(process.terminate)
        for name, process in processes.items():
            assert process.stdout.readline() == b"\n", name
        start_outage()
        for process in processes.values():
            process.stdin.write(b"\n")
        results = {}
        for name, process in processes.items():
            process.communicate(timeout=DEFAULT_TIMEOUT)
            output_path = output_directory / name.replace(" ", "-")
            if process.returncode != 0:
                results[name] = "error"
            else:
                results[name] = "right" if output_path.read_bytes() == DATA else "wrong"
    shutil.rmtree(output_directory)
    return results


def test_every_interface_returns_the_right_bytes_or_an_error(cluster, start_mount, tmp_path):
    record_marker = struct.pack("i", len(DATA))
    store_file(cluster, "raw", DATA)
    store_file(cluster, "mapped", DATA)
    store_file(cluster, "record", record_marker + DATA + record_marker)
    store_file(cluster, "classic", write_netcdf_file(tmp_path / "classic", 0))
    store_file(cluster, "hdf5", write_netcdf_file(tmp_path / "hdf5", NC_NETCDF4))
    results = run_cases(
        cluster, start_mount(cluster.config_path).path, tmp_path / "output", lambda: None
    )
    assert [name for name, result in results.items() if result != "right"] == []

    set_config_value(cluster.config_path, "timeout", "3s")
    client = cluster.connect()
    file = client.open("/raw")
    mount = start_mount(cluster.config_path).path
    results = run_cases(cluster, mount, tmp_path / "output", lambda: cluster.kill(FAILING_SERVER))
    assert [name for name, result in results.items() if result != "error"] == []

    assert file.pread(2 * MIB, 0) == DATA[: 2 * MIB]
    with pytest.raises(TimeoutError):
        file.pread(len(DATA), 0)
    memory = bytearray(len(DATA))
    offsets = range(0, len(DATA), MIB)
    counts = run_list(client, file, [(offset, MIB) for offset in offsets], memory, is_write=False)
    assert -errno.ETIMEDOUT in counts
    for offset, count in zip(offsets, counts, strict=True):
        assert count < 0 or memory[offset : offset + MIB] == DATA[offset : offset + MIB]


def test_failed_read_restores_the_file_offset(cluster, start_mount):
    source = """if True:
        import contextlib, os, sys
        descriptor = os.open(sys.argv[1], os.O_RDONLY)
        os.lseek(descriptor, 7, os.SEEK_SET)
        print(flush=True)
        input()
        with contextlib.suppress(TimeoutError):
            sys.exit(f"read returned {len(os.read(descriptor, 8 << 20))} bytes")
        assert os.lseek(descriptor, 0, os.SEEK_CUR) == 7
    """
    store_file(cluster, "raw", DATA)
    path = start_mount(cluster.config_path, "--timeout=3s").path / "raw"
    command = [*LDFS_RUN, sys.executable, "-c", source, path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"\n"
        cluster.kill(FAILING_SERVER)
        process.communicate(b"\n", DEFAULT_TIMEOUT)
    assert process.returncode == 0


@pytest.mark.xfail(
    reason="U4: a second system call restores the offset", strict=False, raises=AssertionError
)
def test_failed_read_does_not_move_a_shared_file_offset(cluster, start_mount):
    source = """
        descriptor = os.open(sys.argv[1], os.O_RDONLY)
        reader = threading.Thread(target=get_error_number, args=(os.read, descriptor, 8 << 20))
        wait_for_test()
        reader.start()
        wait_for_test()
        os.lseek(descriptor, 1, os.SEEK_CUR)  # It waits for the read's lock of the offset.
        reader.join()
        assert os.lseek(descriptor, 0, os.SEEK_CUR) == 1
    """
    store_file(cluster, "raw", DATA)
    path = start_mount(cluster.config_path, "--timeout=15s").path / "raw"
    with start_script(LDFS_RUN, source, path) as script:
        cluster.kill(FAILING_SERVER)
        script.resume_until_blocked()
        script.resume()
        assert script.wait(DEFAULT_TIMEOUT) == 0
