"""The archive of scripts/build_client.sh on glibc 2.28. Pass this file to pytest after a build."""

import json
import subprocess
from pathlib import Path

from harness.build import REPOSITORY_ROOT
from harness.cluster import Cluster
from harness.process import DEFAULT_TIMEOUT

CLIENT_DIRECTORY = REPOSITORY_ROOT / "build/client"


def test_archive_writes_and_restores_on_old_glibc(cluster: Cluster, tmp_path: Path) -> None:
    (loader,) = CLIENT_DIRECTORY.glob("environment/*-conda-linux-gnu/sysroot/lib64/ld-2.28.so")
    archive = CLIENT_DIRECTORY / "ldfs-client.tar.gz"
    program = tmp_path / "bin/ldfs"
    subprocess.run(["tar", "--extract", "--file", archive, "--directory", tmp_path], check=True)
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
