"""The archive of scripts/build_client.sh on glibc 2.28. Pass this file to pytest after a build."""

import json
import subprocess
from pathlib import Path

import pytest

from harness.build import REPOSITORY_ROOT
from harness.cluster import Cluster
from harness.metrics import scrape_metrics
from harness.process import DEFAULT_TIMEOUT

CLIENT_DIRECTORY = REPOSITORY_ROOT / "build/client"
ALLOCATION_FUNCTIONS = {
    *("malloc", "calloc", "realloc", "free", "malloc_usable_size"),
    *("aligned_alloc", "memalign", "posix_memalign", "valloc"),
}


@pytest.fixture
def program(tmp_path: Path) -> Path:
    """The archive's `ldfs`, extracted under `tmp_path`."""
    archive = CLIENT_DIRECTORY / "ldfs-client.tar.gz"
    subprocess.run(["tar", "--extract", "--file", archive, "--directory", tmp_path], check=True)
    return tmp_path / "bin/ldfs"


def test_archive_replaces_each_allocation_function_of_glibc(program: Path, tmp_path: Path) -> None:
    files = [program, *tmp_path.glob("lib/bundled/libjemalloc.so*")]
    command = ["nm", "--dynamic", "--defined-only", "--format=just-symbols", *map(str, files)]
    assert ALLOCATION_FUNCTIONS - set(subprocess.check_output(command, text=True).split()) == set()


def test_archive_runs_managers_and_servers(program: Path, tmp_path: Path) -> None:
    cluster = Cluster(tmp_path / "cluster")
    try:
        arguments = ["cluster", "up", str(cluster.directory), "--managers=3", "--servers=2"]
        subprocess.run([program, *arguments], check=True, timeout=DEFAULT_TIMEOUT)
        for name in cluster.get_node_names() * 2:
            assert scrape_metrics(cluster.directory / name)
        file = cluster.connect().open("/file")
        file.pwrite(b"data", 0)
        assert file.pread(10, 0) == b"data"
    finally:
        cluster.destroy()


def test_archive_writes_and_restores_on_old_glibc(
    cluster: Cluster, program: Path, tmp_path: Path
) -> None:
    (loader,) = CLIENT_DIRECTORY.glob("environment/*-conda-linux-gnu/sysroot/lib64/ld-2.28.so")
    subprocess.run(["patchelf", "--set-interpreter", loader, program], check=True)
    environment = {**cluster.environment, "LD_LIBRARY_PATH": str(loader.parent)}

    for path in [program, *tmp_path.glob("lib/*.so")]:
        listing = subprocess.check_output([loader, "--list", path], env=environment, text=True)
        libraries = [line.split()[2] for line in listing.splitlines() if "=>" in line]
        assert all(name.startswith((str(tmp_path), str(loader.parent))) for name in libraries)

    def run_client(*arguments: str | Path) -> str:
        return subprocess.check_output(
            [program, *arguments], env=environment, text=True, timeout=DEFAULT_TIMEOUT
        )

    mount_point = tmp_path / "mount"
    mount_point.mkdir()
    # fusermount3 is this machine's, so it must not inherit LD_LIBRARY_PATH.
    mount_command = [loader, "--library-path", loader.parent, program, "mount", mount_point]
    subprocess.run(list(map(str, mount_command)), env=cluster.environment, check=True)
    try:
        job = ("/checkpoint", "--size=47008000", f"--posix={mount_point}", "--json")
        run_client("run", "--", program, "bench", "checkpoint", "--writers=8", *job)
        restore = json.loads(run_client("bench", "restore", "--readers=5", *job))
    finally:
        subprocess.run(["fusermount3", "-u", mount_point], check=True)
    assert (restore["bytes"], restore["wrong_bytes"]) == (47008000, 0)

    run_client("mkdir", "/run")
    run_client("mv", "/checkpoint", "/run")
    run_client("get", "-r", "--verify", "/run", tmp_path / "archive")
    assert (tmp_path / "archive/run/checkpoint").stat().st_size == 47008000
