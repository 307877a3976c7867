"""One system call fails, and the program repeats the library's call."""

import fcntl
import re
import shutil
import subprocess
import zlib

import pytest

from harness.mount import build_application
from harness.mpi import LDFS_RUN
from harness.process import DEFAULT_TIMEOUT, wait_until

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


@pytest.mark.xfail(reason="N219: netCDF moves data in place", strict=True, raises=AssertionError)
def test_failed_netcdf_redefinition_keeps_the_values(mounts, tmp_path):
    path = mounts[0] / "file.nc"
    path.write_bytes(create_dataset(tmp_path / "original.nc", "nc3"))

    def read_values():
        return subprocess.check_output(["ncdump", path], timeout=DEFAULT_TIMEOUT).split(b"data:")[1]

    expected_checksum = zlib.crc32(read_values())
    command = ["strace", "-o", tmp_path / "trace", "-P", path, "--inject=ioctl:error=ENOTTY"]
    command += ["--inject=pwrite64:error=ETIMEDOUT:when=2+", *LDFS_RUN]
    command += [build_application("repeated_calls"), "redefine", path]
    with pytest.raises(subprocess.CalledProcessError, match="exit status 2"):
        subprocess.run(command, check=True, timeout=DEFAULT_TIMEOUT)
    assert zlib.crc32(read_values()) == expected_checksum


def make_hdf5_command(directory, operation, *options, program="hdf5_serial_calls"):
    """Return a command that traces the calls on the source. `options` are those of strace."""
    command = ["strace", "-P", "source.h5", "-P", directory / "source.h5", *options]
    command += ["--inject=ioctl:error=ENOTTY", *LDFS_RUN]
    return [*command, build_application(program), operation]


def run_hdf5_program(directory, operation, *options, **keywords):
    command = make_hdf5_command(directory, operation, *options, **keywords)
    return subprocess.call(command, cwd=directory, timeout=DEFAULT_TIMEOUT)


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
        ("stdio", "lseek", "1+"),
        ("stdio", "read", "1+"),
    ],
)
def test_serial_hdf5_hides_no_failed_call(mounts, operation, system_call, failing_calls):
    for argument in ("create", operation, "create"):
        assert run_hdf5_program(mounts[0], argument) == 0
    injection = f"--inject={system_call}:error=ETIMEDOUT:when={failing_calls}"
    assert run_hdf5_program(mounts[0], operation, injection) == 1


def test_hdf5_hides_no_descriptor_limit_or_interruption(mounts):
    assert run_hdf5_program(mounts[0], "create") == 0
    expected_statuses = {
        ("virtual", "--inject=openat:error=EMFILE"): 1,
        ("stdio", "--inject=openat:error=EMFILE"): 1,
        ("extent", "--inject=openat:error=ENFILE"): 1,
        ("source", "--inject=openat:error=EMFILE"): 0,
        ("virtual", "--inject=flock:error=EINTR:when=1..5"): 0,
        ("virtual", "--inject=newfstatat:error=EINTR:when=1..5"): 0,
        ("stdio", "--inject=lseek:error=EINTR:when=1..5"): 0,
        # HDF5 tries several paths for a source, and the first need not be accessible.
        ("virtual", "--inject=openat:error=EACCES:when=1"): 0,
    }
    statuses = {case: run_hdf5_program(mounts[0], *case) for case in expected_statuses}
    assert statuses == expected_statuses


def test_virtual_dataset_gives_its_values_or_an_error_at_each_descriptor_limit(mounts):
    assert run_hdf5_program(mounts[0], "create") == 0
    command = [build_application("hdf5_serial_calls"), "virtual"]
    statuses = {
        subprocess.call(
            [*LDFS_RUN, "prlimit", f"--nofile={limit}", *command],
            cwd=mounts[0],
            timeout=DEFAULT_TIMEOUT,
        )
        for limit in range(4, 8)
    }
    assert statuses == {0, 1}


def test_locked_source_of_a_virtual_dataset_does_not_read_as_fill_values(mounts, tmp_path):
    assert run_hdf5_program(mounts[0], "create") == 0
    trace_path = tmp_path / "trace"
    for operation in ("virtual", "stdio", "extent"):
        trace_path.write_text("")
        with (mounts[1] / "source.h5").open("rb") as source:
            fcntl.flock(source, fcntl.LOCK_EX)  # As that of a dead mount, until its lease ends.
            assert run_hdf5_program(mounts[0], "source") == 0
            command = make_hdf5_command(mounts[0], operation, "-o", trace_path)
            reader = subprocess.Popen(command, cwd=mounts[0])
            wait_until(
                lambda reader=reader: (
                    reader.poll() is not None or trace_path.read_text().count("EAGAIN") > 3
                ),
                "the reader has repeated its flock() more often than HDF5 would",
            )
        assert reader.wait(DEFAULT_TIMEOUT) == 0


def test_source_that_stays_locked_ends_the_program_only_on_a_mount(mounts, tmp_path):
    for directory, expected_status in ((mounts[0], 1), (tmp_path, 2)):
        assert run_hdf5_program(directory, "create") == 0
        # The first flock() is that of the virtual dataset's own file.
        command = ["strace", "-o", tmp_path / "trace", "--inject=flock:error=EAGAIN:when=2+"]
        command += ["--inject=clock_nanosleep:retval=0", *LDFS_RUN]
        command += [build_application("hdf5_serial_calls"), "virtual"]
        assert subprocess.call(command, cwd=directory, timeout=DEFAULT_TIMEOUT) == expected_status


@pytest.mark.xfail(
    reason="N247: an unlimited mapping opens all sources",
    strict=True,
    raises=subprocess.CalledProcessError,
)
def test_locked_source_outside_the_selection_does_not_end_the_program(mounts, tmp_path):
    assert run_hdf5_program(mounts[0], "create") == 0
    shutil.copy(mounts[0] / "source.h5", mounts[0] / "second.h5")
    command = ["strace", "-o", tmp_path / "trace", "--inject=clock_nanosleep:retval=0", *LDFS_RUN]
    command += [build_application("hdf5_serial_calls"), "row"]
    assert subprocess.call(command, cwd=mounts[0], timeout=DEFAULT_TIMEOUT) == 0
    with (mounts[1] / "second.h5").open("rb") as source:
        fcntl.flock(source, fcntl.LOCK_EX)
        subprocess.run(command, cwd=mounts[0], timeout=DEFAULT_TIMEOUT, check=True)


@pytest.mark.xfail(reason="N247: HDF5 hides the error", strict=True, raises=AssertionError)
@pytest.mark.parametrize(
    ("program", "failure"),
    [
        pytest.param("hdf5_serial_calls_static", "flock:error=EAGAIN", id="static"),
        pytest.param("hdf5_serial_calls", "openat:error=EACCES", id="permission"),
    ],
)
def test_unguarded_failure_of_a_virtual_source_gives_an_error(mounts, program, failure):
    subprocess.run(
        make_hdf5_command(mounts[0], "create"), cwd=mounts[0], check=True, timeout=DEFAULT_TIMEOUT
    )
    assert run_hdf5_program(mounts[0], "virtual", f"--inject={failure}", program=program) != 2
