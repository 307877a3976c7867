"""Trials of test_full_file_systems.py, which need their own mount and network namespaces.

Usage: python3 -m faults.full_file_systems TRIAL FILE_SYSTEM_TYPE DIRECTORY
"""

import contextlib
import itertools
import os
import random
import shutil
import subprocess
import sys
from pathlib import Path

from harness.cluster import Cluster
from harness.process import wait_until

MIB = 1 << 20
FILE_SYSTEM_BYTES = 300 * MIB  # The minimum of XFS.
SERVERS = ("server-0", "server-1")
CONTENTS = random.Random(1).randbytes(8 * MIB)
FRAME_MAGIC = b"ldfsfrm1"


def run_command(*arguments: object) -> None:
    subprocess.run(list(map(str, arguments)), check=True, stdout=sys.stderr)


def move_to_file_system(cluster: Cluster, server: str, file_system_type: str) -> None:
    directory, snapshot = cluster.get_data_directory(server), cluster.snapshot_disk(server)
    if file_system_type == "tmpfs":
        options = f"size={FILE_SYSTEM_BYTES},nr_inodes=4096"
        run_command("mount", "-t", "tmpfs", "-o", options, "tmpfs", directory)
    else:
        image_path = directory.with_name("image")
        run_command("truncate", f"--size={FILE_SYSTEM_BYTES}", image_path)
        flags = ["-m0", "-b4096"] if file_system_type == "ext4" else []
        run_command(f"mkfs.{file_system_type}", "-q", *flags, image_path)
        run_command("mount", "-o", "loop", image_path, directory)
        image_path.unlink()
    run_command("cp", "-aT", "--sparse=never", snapshot, directory)
    run_command("sync", "--file-system", directory)


def fill_file_systems(cluster: Cluster) -> None:
    """Allocate all free blocks, as another program would."""
    for server, step_bytes in itertools.product(SERVERS, (16 * MIB, MIB, 4096)):
        path = cluster.get_data_directory(server) / "filler"
        with contextlib.suppress(OSError), path.open("ab") as file:
            while True:
                os.posix_fallocate(file.fileno(), path.stat().st_size, step_bytes)


def check_kept_file(cluster: Cluster) -> None:
    cluster.run("get", "/kept", cluster.directory / "copy")
    assert (cluster.directory / "copy").read_bytes() == CONTENTS


def restart_and_delete(cluster: Cluster) -> None:
    cluster.run("bench", "checkpoint", "/deleted", "--writers=2", "--size=96MiB")
    for stop_servers in (cluster.terminate, cluster.kill):
        fill_file_systems(cluster)
        check_kept_file(cluster)
        stop_servers(*SERVERS)
        fill_file_systems(cluster)
        for server in SERVERS:
            assert shutil.disk_usage(cluster.get_data_directory(server)).free < MIB
        cluster.start(*SERVERS)
        check_kept_file(cluster)
    cluster.run("rm", "/deleted")
    wait_until(
        lambda: all(
            entry["available_bytes"] > 64 * MIB for entry in cluster.get_status()["servers"]
        ),
        "the deletion has returned its space",
    )
    cluster.wait_until_health()
    for mode, option in (("checkpoint", "--writers=2"), ("restore", "--readers=2")):
        cluster.run("bench", mode, "/new", option, "--size=48MiB")


def damage_deletion_reserve(cluster: Cluster) -> None:
    """`recovery.reserve` takes the deletions for which `recovery.journal` has no space."""
    paths = [f"/empty-{index}" for index in range(200)]
    with cluster.connect() as client:
        for path in paths:
            client.open(path).close()
    reserve_path = min(cluster.get_data_directory("server-0").rglob("recovery.reserve"))

    def count_frames() -> int:
        return reserve_path.read_bytes().count(FRAME_MAGIC)

    def delete_file() -> bool:
        fill_file_systems(cluster)
        cluster.run("rm", paths.pop())
        return count_frames() == 2

    wait_until(delete_file, "the reserve is in use")
    with reserve_path.open("r+b") as file:
        file.write(b"\xa5" * reserve_path.stat().st_size)
    cluster.run("scrub")
    assert count_frames() == 2
    cluster.kill(*cluster.get_node_names())
    run_command("find", cluster.get_data_directory("server-1"), "-mindepth", 1, "-delete")
    cluster.start(*cluster.get_node_names())


def exhaust_inodes(cluster: Cluster) -> None:
    """A rename needs no new file on a restarted server."""
    cluster.terminate("server-0")
    filler_directory = cluster.get_data_directory("server-0") / "filler"
    filler_directory.mkdir()
    with contextlib.suppress(OSError):
        for index in itertools.count():
            (filler_directory / str(index)).touch()
    cluster.start("server-0")
    cluster.run("mv", "/kept", "/moved")
    shutil.rmtree(filler_directory)
    cluster.wait_until_health()
    cluster.run("mv", "/moved", "/kept")


TRIALS = {
    trial.__name__: trial for trial in (restart_and_delete, damage_deletion_reserve, exhaust_inodes)
}


def main() -> None:
    trial, file_system_type, directory = sys.argv[1:]
    run_command("ip", "link", "set", "lo", "up")
    cluster = Cluster(Path(directory) / "cluster")
    try:
        cluster.up(servers=len(SERVERS), capacity="256MiB")
        cluster.terminate(*SERVERS)
        for server in SERVERS:
            move_to_file_system(cluster, server, file_system_type)
        cluster.start(*SERVERS)
        cluster.wait_until_health()
        with cluster.connect() as client, client.open("/kept") as file:
            file.pwrite(CONTENTS, 0)
        TRIALS[trial](cluster)
        check_kept_file(cluster)
        assert not cluster.find_crash_reports()
    finally:
        print(cluster.format_log_tails())
        for path in [*cluster.directory.glob("*/data"), *cluster.directory.glob("*/snapshot-*")]:
            shutil.rmtree(path, ignore_errors=True)


if __name__ == "__main__":
    main()
