"""Calls through io_uring, whose offsets some kernels do not advance on FUSE."""

import ctypes
import errno
import os
import subprocess

import pytest

from harness.mount import APPLICATION_DIRECTORY, WITHOUT_TRACING, build_application
from harness.process import DEFAULT_TIMEOUT

MIB = 1 << 20


@pytest.fixture(params=[(), WITHOUT_TRACING], ids=["traceable", "untraceable"])
def path(request, cluster, start_mount):
    if request.param and os.geteuid() != 0:
        pytest.skip("only root can start a mount with fewer capabilities")
    return start_mount(cluster.config_path, prefix=request.param).path / "file"


@pytest.fixture
def ring_read(tmp_path):
    program, source = tmp_path / "ring_read", APPLICATION_DIRECTORY / "ring_read.c"
    subprocess.run(["clang-19", "-D_GNU_SOURCE", "-o", program, source, "-luring"], check=True)
    return program


def run_program(program, *arguments, **options):
    command = [program, *map(str, arguments)]
    return list(
        map(int, subprocess.check_output(command, timeout=DEFAULT_TIMEOUT, **options).split())
    )


def expect_failure_if_untraceable(request, reason):
    """Only on a kernel with the fault, where a traceable call at the file offset is refused."""
    if "untraceable" not in request.node.name:
        return
    probe_path = request.getfixturevalue("mounts")[0] / "probe"
    probe_path.write_bytes(b"a")
    if run_program(request.getfixturevalue("ring_read"), "plain", probe_path, -1, 1) != [1]:
        request.applymarker(pytest.mark.xfail(reason=f"N119: {reason}", raises=AssertionError))


@pytest.mark.parametrize("mode", ["plain", "vectors", "linked"])
def test_read_stops_at_the_end_of_the_file(request, path, ring_read, mode):
    if mode == "vectors":
        expect_failure_if_untraceable(request, "the continuation equals a repeated pread")
    for size in (5000, MIB, 3 * MIB // 2):
        path.write_bytes(b"x" * size)
        lengths = [size + 3192, size + 3192, 3192, 2 * size, size, 10**6, 4 * MIB, 4 * MIB]
        expected = [min(size, length) for length in lengths]
        assert run_program(ring_read, mode, path, 0, *lengths) == expected


def test_pread_that_resembles_a_continuation_succeeds(path):
    libc = ctypes.CDLL(None)  # Unlike os.pread(), it repeats no call.
    buffer = ctypes.create_string_buffer(2 * MIB)
    path.write_bytes(b"x" * 5000)
    with path.open("rb") as file:
        for length in (8192, 3192, 2 * MIB, 2 * MIB):
            assert libc.pread(file.fileno(), buffer, length, ctypes.c_long(0)) == min(length, 5000)


def test_call_at_the_file_offset_advances_it_or_fails(request, path, ring_read):
    expect_failure_if_untraceable(request, "the request equals one at an explicit offset")
    with path.open("w+b", buffering=0) as file:
        file.write(b"a")
        arguments = [build_application("flagged_write"), "io_uring", file.fileno(), -1, 0]
        [result] = run_program(*arguments, input=b"b", pass_fds=[file.fileno()])
        file.write(b"c")
    assert (result, path.read_bytes()) in [(1, b"abc"), (-errno.EOPNOTSUPP, b"ac")]
    path.write_bytes(b"abc")
    assert run_program(ring_read, "plain", path, -1, 2, 2) in [[2, 1], [-errno.EOPNOTSUPP] * 2]


def start_mount_with_probe_result(cluster, start_mount, library, offset):
    """Start a mount that finds `offset` as the file offset after its own io_uring read."""
    source = f"""
        #include <sys/syscall.h>
        long syscall(long, ...);
        long lseek(int descriptor, long offset, int whence) {{
          if (offset == 0 && whence == 1) return {offset};
          return syscall(SYS_lseek, descriptor, offset, whence);
        }}
        long lseek64(int, long, int) __attribute__((alias("lseek")));
    """
    command = ["clang-19", "-shared", "-fPIC", "-xc", "-o", library, "-"]
    subprocess.run(command, input=source, text=True, check=True)
    return start_mount(cluster.config_path, prefix=["env", f"LD_PRELOAD={library}"]).path


def test_calls_are_refused_only_on_a_kernel_that_keeps_the_offset(
    cluster, start_mount, tmp_path, ring_read
):
    refusing, accepting = (
        start_mount_with_probe_result(cluster, start_mount, tmp_path / f"mock_{offset}.so", offset)
        for offset in (0, 1)
    )
    mount = start_mount(cluster.config_path).path
    (mount / "file").write_bytes(b"abc")

    def read_twice(mount_point):
        return run_program(ring_read, "plain", mount_point / "file", -1, 2, 2)

    errors = [-errno.EOPNOTSUPP] * 2
    assert read_twice(refusing) == errors != read_twice(accepting)
    assert read_twice(mount) == ([2, 1] if read_twice(accepting) == [2, 1] else errors)
