"""The programs in examples/, each of which replaces a previous checkpoint."""

import subprocess
import sys

import pytest

from harness.build import LDFS_PROGRAM, LIBRARY_DIRECTORY, REPOSITORY_ROOT
from harness.process import DEFAULT_TIMEOUT

EXAMPLE_DIRECTORY = REPOSITORY_ROOT / "examples"
# The ranks communicate through shared memory and loopback only.
LAUNCHER = "mpiexec.mpich -n 3 -hosts 127.0.0.1 -iface lo -genv UCX_TLS self,sm"
LIBRARY_FLAGS = [
    f"-I{REPOSITORY_ROOT}/include",
    f"-L{LIBRARY_DIRECTORY}",
    f"-Wl,-rpath,{LIBRARY_DIRECTORY}",
    "-lldfs",
]


def build_example(name, output_path):
    """Return the command that runs the example `name`, without its argument."""
    source = EXAMPLE_DIRECTORY / name
    if source.suffix == ".py":
        return [LDFS_PROGRAM, "run", "--", sys.executable, source]
    compiler = (
        ["mpicc.mpich", "-std=c99", "-pedantic"] if source.suffix == ".c" else ["mpif90.mpich"]
    )
    command = [*compiler, "-Wall", "-Werror", source, "-o", output_path, *LIBRARY_FLAGS]
    subprocess.run(command, check=True)
    return [*LAUNCHER.split(), LDFS_PROGRAM, "run", "--", output_path]


@pytest.mark.parametrize(
    "name", ["checkpoint_api.c", "checkpoint_mpiio.c", "checkpoint.f90", "checkpoint.py"]
)
def test_example_publishes_a_checkpoint(cluster, mounts, tmp_path, name):
    (mounts[1] / "checkpoint").write_bytes(b"previous")
    (mounts[1] / "checkpoint.partial").write_bytes(b"interrupted" * 500_000)
    path = "/checkpoint" if name == "checkpoint_api.c" else mounts[0] / "checkpoint"
    command = [*build_example(name, tmp_path / "example"), path]
    subprocess.run(command, env=cluster.environment, timeout=DEFAULT_TIMEOUT, check=True)
    assert [entry.name for entry in mounts[1].iterdir()] == ["checkpoint"]
    expected = b"".join(bytes([index]) * 47_008 for index in range(64))
    assert (mounts[1] / "checkpoint").read_bytes() == expected
