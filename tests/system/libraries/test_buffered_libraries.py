"""The Fortran runtimes and serial netCDF under `ldfs run`."""

import filecmp
import os
import re
import signal
import subprocess

import pytest

from harness.build import LDFS_PROGRAM
from harness.metrics import scrape_metrics
from harness.mount import APPLICATION_DIRECTORY, build_application
from harness.mpi import LDFS_RUN
from harness.process import DEFAULT_TIMEOUT

LINKAGES = ("shared", "static_runtime", "static", "flang")
NETCDF_PROGRAM = APPLICATION_DIRECTORY / "netcdf_operations.py"


def start_fortran_writer(mount, linkage, form, prefix=LDFS_RUN):
    path = mount / f"{linkage}-{form}"
    path.write_bytes(b"original" * 8)
    command = [*prefix, build_application(f"fortran_failed_write_{linkage}"), form, path]
    pipe = subprocess.PIPE
    process = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, text=True, bufsize=1)
    assert process.stdout.readline()
    return path, process


def test_failed_fortran_write_ends_the_program_and_changes_no_other_record(cluster, start_mount):
    mount = start_mount(cluster.config_path, "--timeout=3s").path
    writers = [
        start_fortran_writer(mount, linkage, form)
        for linkage in LINKAGES
        for form in ("unflushed", "unformatted", "formatted")
    ]

    cluster.pause(*cluster.get_node_names("server"))
    for _, process in writers:
        process.stdin.write("\n")
    for path, process in writers:
        messages = process.communicate(timeout=DEFAULT_TIMEOUT)[1]
        # A fully static program ignores the preload library, so the mount ends it.
        if path.name.startswith("static-"):
            assert process.returncode == -signal.SIGBUS
        else:
            assert process.returncode > 0
            assert "timed out" in messages
    cluster.resume(*cluster.get_node_names("server"))

    reader_mount = start_mount(cluster.config_path).path
    for path, _ in writers:
        records = re.findall(".{8}", (reader_mount / path.name).read_text())
        assert records.pop(2) in ("original", "replaced")
        assert records == ["replaced"] + ["original"] * 6


# Gives the program a standard error on another file system, with the inode number of its file.
EQUAL_INODE_SCRIPT = """
for path; do :; done
mount -t tmpfs tmpfs "$0" && touch $(seq -f "$0/%g" "$(stat -c %i "$path")") &&
exec "$@" 2>"$(find "$0" -inum "$(stat -c %i "$path")")"
"""


@pytest.mark.parametrize("has_equal_inode", [False, True], ids=["plain", "equal_inode"])
def test_failed_fortran_write_without_ldfs_run_changes_no_other_record(
    start_cluster, start_mount, make_mock_prefix, tmp_path, has_equal_inode
):
    # The program pauses after the failed write of record 3, until the server is back.
    source = """
        #include <errno.h>
        #include <sys/syscall.h>
        long syscall(long, ...);
        long write(int descriptor, const void* buffer, unsigned long length) {
          const long count = syscall(SYS_write, descriptor, buffer, length);
          char line[1];
          if (count < 0 && errno == ETIMEDOUT) {
            syscall(SYS_write, 1, "\\n", 1);
            syscall(SYS_read, 0, line, 1);
          }
          return count;
        }
    """
    cluster = start_cluster(servers=1, replicas=1)
    mount = start_mount(cluster.config_path, "--timeout=5s").path
    prefix = make_mock_prefix(source)
    if has_equal_inode:
        if os.geteuid() != 0:
            pytest.skip("only root can mount a tmpfs")
        (tmp_path / "logs").mkdir()
        prefix = ["unshare", "--mount", "sh", "-c", EQUAL_INODE_SCRIPT, tmp_path / "logs", *prefix]
    path, process = start_fortran_writer(mount, "shared", "unformatted", prefix)
    cluster.kill("server-0")
    process.stdin.write("\n")
    assert process.stdout.readline()
    cluster.start("server-0")
    remote = cluster.connect().open(f"/{path.name}")
    remote.pread(1, 0)
    process.communicate("\n", timeout=DEFAULT_TIMEOUT)
    records = re.findall(b".{8}", remote.pread(1000, 0))
    assert {records.pop(4), records.pop(2)} <= {b"original", b"replaced"}
    assert records == [b"replaced"] + [b"original"] * 5


def test_failed_fortran_write_through_a_wrapper_ends_the_program(cluster, start_mount, tmp_path):
    """N927: the runtime calls write() from a global function, as under a static I/O profiler."""
    (tmp_path / "main.f90").write_text("""
        integer :: io_status
        open (10, file='mount/file', access='stream', status='old')
        print *
        flush (6)
        read *
        write (10, pos=1, iostat=io_status) repeat('x', 1000)
        close (10, iostat=io_status)
        end
    """)
    (tmp_path / "wrapper.c").write_text("""
        long call_count, __real_write(int, const void*, long);
        long __wrap_write(int descriptor, const void* buffer, long size) {
          const long result = __real_write(descriptor, buffer, size);
          ++call_count;
          return result;
        }
    """)
    command = ["gfortran", "-static-libgfortran", "main.f90", "wrapper.c", "-Wl,--wrap=write"]
    subprocess.run(command, cwd=tmp_path, check=True)
    directory = tmp_path / "job"
    directory.mkdir()
    (directory / "mount").symlink_to(start_mount(cluster.config_path, "--timeout=3s").path)
    (directory / "mount/file").write_bytes(b"-" * 1000)
    pipe = subprocess.PIPE
    process = subprocess.Popen(
        [*LDFS_RUN, tmp_path / "a.out"], cwd=directory, stdin=pipe, stdout=pipe, stderr=pipe
    )
    assert process.stdout.readline()
    cluster.kill(*cluster.get_node_names("server"))
    messages = process.communicate(b"\n", timeout=DEFAULT_TIMEOUT)[1]
    cluster.up()
    assert process.returncode > 0
    assert b"timed out" in messages


def test_fortran_open_without_the_file_size_ends_the_program(start_cluster, start_mount, tmp_path):
    cluster = start_cluster(replicas=1)
    path = start_mount(cluster.config_path, "--timeout=3s").path / "file"
    path.write_bytes(bytes(8 << 20))
    programs = [build_application(f"fortran_restore_{linkage}") for linkage in LINKAGES]
    cluster.kill("server-0")
    processes = [
        subprocess.Popen(
            [*LDFS_RUN, program, "direct", path, tmp_path / "output"],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
        )
        for program in programs
    ]
    # Each would print a line after its OPEN.
    assert [process.communicate(timeout=DEFAULT_TIMEOUT)[0] for process in processes] == [b""] * 4
    assert [process.returncode for process in processes] == [1, 1, -signal.SIGBUS, 1]


def test_failed_write_of_another_program_only_returns_an_error(cluster, start_mount):
    mount = start_mount(cluster.config_path, "--timeout=3s").path
    cluster.kill(*cluster.get_node_names("server"))
    # The ldfs program itself has code that recognizes the Fortran runtimes.
    command = [LDFS_PROGRAM, "bench", "checkpoint", "/file", f"--posix={mount}", "--writers=1"]
    result = cluster.run("run", "--", *command, "--size=47008", expected_status=1)
    assert "timed out" in result.stdout + result.stderr
    assert "Fortran" not in result.stderr


def count_transferred_bytes(cluster):
    return sum(
        value
        for name in cluster.get_node_names("server")
        for key, value in scrape_metrics(cluster.directory / name).items()
        if re.match("ldfs_server_(read|written)_bytes_total", key)
    )


def start_netcdf_operations(mode, path):
    """Return the process once it waits for its first line."""
    command = [*LDFS_RUN, NETCDF_PROGRAM, mode, path]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    assert process.stdout.readline() == b"\n"
    return process


def test_netcdf_gives_the_same_values_and_file_as_on_a_local_file_system(mounts, tmp_path):
    local_checksum, checksum = (
        subprocess.check_output([*LDFS_RUN, NETCDF_PROGRAM, "random", directory / "file.nc"])
        for directory in (tmp_path, mounts[0])
    )
    assert checksum == local_checksum
    assert filecmp.cmp(mounts[1] / "file.nc", tmp_path / "file.nc", shallow=False)


def test_netcdf_makes_few_calls_for_many_small_variables_only_on_a_mount(mounts, tmp_path):
    variables = "".join(f"float v{index}(time, x);" for index in range(100))
    definition = f"""netcdf history {{
        dimensions: time = UNLIMITED; x = 1000;
        variables: int time(time); {variables}
        data: time = {",".join(map(str, range(20)))};
    }}"""
    original, first, second = tmp_path / "original.nc", mounts[0] / "1.nc", mounts[1] / "2.nc"
    subprocess.run(["ncgen", "-o", original], input=definition, text=True, check=True)

    def count_calls(path, *command):
        tracer = ["strace", "-e", "trace=read,write,ioctl", "-P", path]
        result = subprocess.run([*tracer, *LDFS_RUN, *command], capture_output=True, check=True)
        return len(result.stderr.splitlines())

    assert count_calls(original, "nccopy", original, first) > 900
    assert 0 < count_calls(second, "ncks", "-h", mounts[1] / first.name, second) < 300
    assert 0 < count_calls(first, "nccopy", first, mounts[0] / "3.nc") < 100
    assert filecmp.cmp(mounts[1] / "3.nc", original, shallow=False)
    # The longer header moves each variable of each record.
    assert 0 < count_calls(first, "ncatted", "-a", "title,global,c,c,a new attribute", first) < 15
    assert first.stat().st_blksize == 4096


def test_netcdf_time_series_transfers_few_bytes(cluster, mounts):
    process = start_netcdf_operations("series", mounts[0] / "file.nc")
    initial_count = count_transferred_bytes(cluster)
    process.communicate(b"\n", DEFAULT_TIMEOUT)
    assert process.returncode == 0
    assert 0 < count_transferred_bytes(cluster) - initial_count < 1 << 20


def test_netcdf_repeats_a_failed_read_and_reports_its_last_write(cluster, start_mount):
    path = start_mount(cluster.config_path, "--timeout=3s").path / "file.nc"
    start_netcdf_operations("series", path).communicate(b"\n", DEFAULT_TIMEOUT)
    process = start_netcdf_operations("outage", path)
    servers = cluster.get_node_names("server")
    try:
        for action in (cluster.pause, cluster.resume):
            action(*servers)
            if action == cluster.resume:
                cluster.wait_until_health()
            process.stdin.write(b"\n")
            assert process.stdout.readline() == b"\n"
        cluster.pause(*servers)
        process.communicate(b"\n", DEFAULT_TIMEOUT)
    finally:
        cluster.resume(*servers)
    assert process.returncode == 0
