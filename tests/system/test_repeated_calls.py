"""One system call fails, and the program repeats the library's call."""

import fcntl
import re
import subprocess
import zlib

import pytest

from harness.mount import build_application
from harness.mpi import LDFS_RUN
from harness.process import DEFAULT_TIMEOUT

VALUE_COUNT = 300_000  # As in repeated_calls.c.


def create_dataset(path, file_format):
    values = ",".join(map(str, range(VALUE_COUNT)))
    filters = "second:_DeflateLevel = 1;" if file_format == "nc4" else ""
    definition = f"""netcdf file {{
        dimensions: x = {VALUE_COUNT};
        variables: int first(x); int second(x); {filters}
        data: first = {values}; second = {values};
    }}"""
    subprocess.run(["ncgen", "-k", file_format, "-o", path], input=definition.encode(), check=True)
    return path.read_bytes()


@pytest.mark.parametrize(
    ("file_format", "operation", "system_call"),
    [("nc3", "redefine", "pread64"), ("nc4", "read", "pread64"), ("nc4", "write", "pwrite64")],
)
def test_repeated_netcdf_call_gives_the_right_result_or_an_error(
    mounts, tmp_path, file_format, operation, system_call
):
    contents = create_dataset(tmp_path / "original.nc", file_format)
    path, trace_path = mounts[0] / "file.nc", tmp_path / "trace"

    def run_program(*options):
        """Return the output and the file's checksum, or None if the program has failed."""
        path.write_bytes(contents)
        # Without ioctls, the preload library passes each call to the kernel.
        command = ["strace", "-o", trace_path, "-P", path, "--inject=ioctl:error=ENOTTY", *options]
        command += [*LDFS_RUN, build_application("repeated_calls"), operation, path]
        result = subprocess.run(command, capture_output=True, timeout=DEFAULT_TIMEOUT, check=False)
        return (result.stdout, zlib.crc32(path.read_bytes())) if result.returncode == 0 else None

    expected = run_program()
    call_count = len(re.findall(f"^{system_call}", trace_path.read_text(), re.MULTILINE))
    results = [
        run_program(f"--inject={system_call}:error=ETIMEDOUT:when={index + 1}")
        for index in range(call_count)
    ]
    assert expected is not None
    assert set(results) - {expected} == {None}


@pytest.mark.parametrize(
    ("operation", "system_call", "failing_calls"),
    [
        ("virtual", "openat", "1+"),
        ("virtual", "newfstatat", "1+"),
        ("virtual", "newfstatat", "2+2"),  # Each attempt has an fstat() and then an lstat().
        ("virtual", "flock", "1+"),
        ("core", "pwrite64", "2"),
        ("stdio", "openat", "1+"),
        ("stdio", "newfstatat", "1+"),
        pytest.param(
            "stdio",
            "lseek",
            "1+",
            marks=pytest.mark.xfail(reason="N220: fseek", strict=True, raises=AssertionError),
        ),
        ("stdio", "read", "1+"),
    ],
)
def test_serial_hdf5_hides_no_failed_call(mounts, operation, system_call, failing_calls):
    def run_program(argument, *options):
        command = ["strace", "-P", "source.h5", "-P", mounts[0] / "source.h5", *options]
        command += ["--inject=ioctl:error=ENOTTY", *LDFS_RUN]
        command += [build_application("hdf5_serial_calls"), argument]
        return subprocess.call(command, cwd=mounts[0], timeout=DEFAULT_TIMEOUT)

    assert [run_program(argument) for argument in ("create", operation, "create")] == [0, 0, 0]
    injection = f"--inject={system_call}:error=ETIMEDOUT:when={failing_calls}"
    assert run_program(operation, injection) == 1


@pytest.mark.xfail(reason="N247: HDF5 hides EAGAIN from flock", strict=True, raises=AssertionError)
def test_locked_source_of_a_virtual_dataset_does_not_read_as_fill_values(mounts):
    command = [*LDFS_RUN, build_application("hdf5_serial_calls")]
    subprocess.run([*command, "create"], cwd=mounts[0], check=True, timeout=DEFAULT_TIMEOUT)
    with (mounts[1] / "source.h5").open("rb") as source:
        fcntl.flock(source, fcntl.LOCK_EX)  # As that of a dead mount, until its lease ends.
        exit_status = subprocess.call([*command, "virtual"], cwd=mounts[0], timeout=DEFAULT_TIMEOUT)
    assert exit_status in {0, 1}
