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


def is_ring_refused(request):
    """Whether the mount is untraceable, and the kernel refuses a call at the file offset."""
    if "untraceable" not in request.node.name:
        return False
    probe_path = request.getfixturevalue("mounts")[0] / "probe"
    probe_path.write_bytes(b"a")
    return run_program(request.getfixturevalue("ring_read"), "plain", probe_path, -1, 1) != [1]


@pytest.mark.parametrize("mode", ["plain", "vectors", "linked"])
def test_read_stops_at_the_end_of_the_file(request, path, ring_read, mode):
    errors = {-errno.EOPNOTSUPP} if is_ring_refused(request) else set()
    for size in (5000, MIB, 3 * MIB // 2):
        path.write_bytes(b"x" * size)
        lengths = [size + 3192, size + 3192, 3192, 2 * size, size, 10**6, 4 * MIB, 4 * MIB]
        results = run_program(ring_read, mode, path, 0, *lengths)
        for length, result in zip(lengths, results, strict=True):
            assert result in {min(size, length), *errors}


def test_pread_that_resembles_a_continuation_succeeds(path):
    libc = ctypes.CDLL(None)  # Unlike os.pread(), it repeats no call.
    buffer = ctypes.create_string_buffer(2 * MIB)
    path.write_bytes(b"x" * 5000)
    with path.open("rb") as file:
        for length in (8192, 3192, 2 * MIB, 2 * MIB):
            assert libc.pread(file.fileno(), buffer, length, ctypes.c_long(0)) == min(length, 5000)


def test_call_at_the_file_offset_advances_it_or_fails(request, path, ring_read):
    with path.open("w+b", buffering=0) as file:
        file.write(b"a")
        arguments = [build_application("flagged_write"), "io_uring", file.fileno(), -1, 0]
        [result] = run_program(*arguments, input=b"b", pass_fds=[file.fileno()])
        file.write(b"c")
    assert (result, path.read_bytes()) in [(1, b"abc"), (-errno.EOPNOTSUPP, b"ac")]
    path.write_bytes(b"abc")
    error = -errno.EOPNOTSUPP
    expected = [[2, 1], [error, error], *[[2, error]] * is_ring_refused(request)]
    assert run_program(ring_read, "plain", path, -1, 2, 2) in expected


def test_calls_are_refused_only_on_a_kernel_that_keeps_the_offset(
    cluster, start_mount, mock_ring_probe, ring_read
):
    refusing, accepting = (
        start_mount(cluster.config_path, prefix=mock_ring_probe(has_fault=has_fault)).path
        for has_fault in (True, False)
    )
    mount = start_mount(cluster.config_path).path
    (mount / "file").write_bytes(b"abc")

    def read_twice(mount_point):
        return run_program(ring_read, "plain", mount_point / "file", -1, 2, 2)

    errors = [-errno.EOPNOTSUPP] * 2
    assert read_twice(refusing) == errors != read_twice(accepting)
    assert read_twice(mount) == ([2, 1] if read_twice(accepting) == [2, 1] else errors)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can drop a capability of a mount")
def test_untraceable_ring_is_refused_on_a_kernel_that_keeps_the_offset(
    cluster, start_mount, mock_ring_probe, ring_read
):
    prefix = [*WITHOUT_TRACING, *mock_ring_probe(has_fault=True)]
    mount = start_mount(cluster.config_path, prefix=prefix)
    path = mount.path / "file"
    with path.open("w+b", buffering=0) as file:
        file.write(b"abc")
        arguments = [build_application("flagged_write"), "io_uring", file.fileno(), -1, 0]
        assert run_program(*arguments, input=b"d", pass_fds=[file.fileno()]) == [-errno.EOPNOTSUPP]
        # This process has no ring.
        assert [os.pread(file.fileno(), 2, 0) for _ in range(2)] == [b"ab", b"ab"]
    assert path.read_bytes() == b"abc"
    assert "ptrace_scope" in mount.read_log()
    # On such a kernel, two reads at the file offset send these requests.
    assert run_program(ring_read, "plain", path, 0, 2, 2) == [2, -errno.EOPNOTSUPP]
