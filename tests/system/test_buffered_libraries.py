"""libgfortran and serial netCDF under `ldfs run`."""

import re
import subprocess

from harness.mount import build_application
from harness.mpi import LDFS_RUN
from harness.process import DEFAULT_TIMEOUT


def start_fortran_writer(mount, linkage, form):
    path = mount / f"{linkage}-{form}"
    path.write_bytes(b"original" * 8)
    command = [*LDFS_RUN, build_application(f"fortran_failed_write_{linkage}"), form, path]
    pipe = subprocess.PIPE
    process = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, text=True, bufsize=1)
    assert process.stdout.readline()
    return path, process


def test_failed_fortran_write_ends_the_program_and_changes_no_other_record(cluster, start_mount):
    mount = start_mount(cluster.config_path, "--timeout=3s").path
    # A fully static program ignores the preload library, and only runs without its buffer.
    writers = [start_fortran_writer(mount, "static", "unformatted")]
    for linkage in ("shared", "static_runtime"):
        writers += [
            start_fortran_writer(mount, linkage, form) for form in ("unformatted", "formatted")
        ]

    cluster.pause(*cluster.get_node_names("server"))
    for _, process in writers:
        process.stdin.write("\n")
    for _, process in writers:
        messages = process.communicate(timeout=DEFAULT_TIMEOUT)[1]
        assert process.returncode > 0
        assert "timed out" in messages
    cluster.resume(*cluster.get_node_names("server"))

    reader_mount = start_mount(cluster.config_path).path
    for path, _ in writers:
        records = re.findall(".{8}", (reader_mount / path.name).read_text())
        assert records.pop(2) in ("original", "replaced")
        assert records == ["replaced"] + ["original"] * 6


def test_netcdf_uses_a_large_buffer_only_on_a_mount(mounts, tmp_path):
    definition = b"netcdf history { dimensions: x = 2000000; variables: float field(x); }"
    subprocess.run(["ncgen", "-o", tmp_path / "original.nc"], input=definition, check=True)

    def count_reads_of_copy(source, target):
        tracer = ["strace", "-e", "trace=read", "-P", source]
        command = [*tracer, *LDFS_RUN, "nccopy", source, target]
        trace = subprocess.run(command, capture_output=True, text=True, check=True).stderr
        return len(re.findall(r"^read\(", trace, re.MULTILINE))

    assert count_reads_of_copy(tmp_path / "original.nc", mounts[0] / "first.nc") > 50
    assert 0 < count_reads_of_copy(mounts[1] / "first.nc", mounts[1] / "second.nc") < 20
    assert (mounts[0] / "second.nc").read_bytes() == (tmp_path / "original.nc").read_bytes()
    assert (mounts[0] / "second.nc").stat().st_blksize == 4096
