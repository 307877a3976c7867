"""Trials of test_unmounted_disks.py, which need their own mount and network namespaces.

Usage: python3 -m faults.mount_points TRIAL DIRECTORY
"""

import os
import sys
import tempfile
from pathlib import Path

from faults.full_file_systems import run_command
from harness.cluster import Cluster, copy_directory
from harness.process import wait_until

SERVERS = ("server-0", "server-1", "server-2")
DATA = os.urandom(96 * 1024).hex()  # One stripe for each of 48 groups.


def get_disk_directory(cluster: Cluster, server: str) -> Path:
    """Return the mount point that keeps the disk of `server` alive while it is unmounted."""
    return cluster.directory / server / "disk"


def create_disk(cluster: Cluster, server: str) -> Path:
    directory = get_disk_directory(cluster, server)
    directory.mkdir(exist_ok=True)
    run_command("mount", "-t", "tmpfs", "-o", "mode=700", "tmpfs", directory)
    return directory


def mount_disk(cluster: Cluster, server: str) -> None:
    directory = get_disk_directory(cluster, server)
    run_command("mount", "--bind", directory, cluster.get_data_directory(server))


def unmount_disk(cluster: Cluster, server: str) -> None:
    run_command("umount", "--lazy", cluster.get_data_directory(server))


def verify_refusal(cluster: Cluster, server: str) -> None:
    message = f'the disk of server "{server}" is not mounted'
    initial_count = cluster.read_log(server).count(message)
    cluster.run("cluster", "start", cluster.directory, server, expected_status=None)
    wait_until(lambda: not cluster.is_running(server), f"{server} has exited")
    assert cluster.read_log(server).count(message) > initial_count


def start_server(cluster: Cluster, server: str) -> None:
    cluster.start(server)

    def is_up() -> bool:
        states = {entry["name"]: entry["state"] for entry in cluster.get_status()["servers"]}
        return bool(states[server] == "up")

    wait_until(is_up, f"{server} is up")
    cluster.wait_until_health()


def recover_managers(cluster: Cluster) -> None:
    cluster.kill("manager-0")
    cluster.wipe_disk("manager-0")
    cluster.run("manager", "recover", "--config", cluster.directory / "manager-0/manager.toml")
    cluster.start("manager-0")
    cluster.wait_until_health()


def run_remount_trial(cluster: Cluster) -> None:
    """N156: the second start finds the files of the first below the mount point."""
    cluster.kill_without_failover(*SERVERS[:2])
    for server in SERVERS[:2]:
        unmount_disk(cluster, server)
        verify_refusal(cluster, server)
        verify_refusal(cluster, server)
        mount_disk(cluster, server)
    cluster.start(*SERVERS[:2])


def run_recovery_trial(cluster: Cluster) -> None:
    """N249: the recovery accepts the remounted disks, and its result protects them too."""
    run_remount_trial(cluster)
    cluster.wait_until_health()
    recover_managers(cluster)
    run_remount_trial(cluster)


def run_replacement_trial(cluster: Cluster) -> None:
    cluster.kill("server-0")
    unmount_disk(cluster, "server-0")
    create_disk(cluster, "server-0")
    mount_disk(cluster, "server-0")
    start_server(cluster, "server-0")


def run_removal_trial(cluster: Cluster) -> None:
    """A drain keeps the protection. A removed server may do without its disk."""
    cluster.run("server", "drain", "server-0")
    cluster.kill("server-0")
    unmount_disk(cluster, "server-0")
    verify_refusal(cluster, "server-0")
    cluster.run("server", "remove", "server-0")
    start_server(cluster, "server-0")


def run_bind_mount_trial(cluster: Cluster) -> None:
    """As in a container: the data directory is a mount point also without the disk."""
    cluster.kill("server-0")
    unmount_disk(cluster, "server-0")
    directory = tempfile.mkdtemp(prefix="snapshot-", dir=cluster.directory / "server-0")
    run_command("mount", "--bind", directory, cluster.get_data_directory("server-0"))
    verify_refusal(cluster, "server-0")
    unmount_disk(cluster, "server-0")
    mount_disk(cluster, "server-0")
    start_server(cluster, "server-0")


TRIALS = {
    "recovery": run_recovery_trial,
    "replacement": run_replacement_trial,
    "removal": run_removal_trial,
    "bind_mount": run_bind_mount_trial,
}


def main() -> None:
    trial, directory = sys.argv[1:]
    run_command("ip", "link", "set", "lo", "up")
    cluster = Cluster(Path(directory) / "cluster")
    try:
        cluster.up(servers=len(SERVERS), capacity="64MiB")
        cluster.run("put", "-", "/file", "--stripe-size=4KiB", input=DATA)
        cluster.kill("manager-0")
        cluster.kill(*SERVERS)
        for server in SERVERS:
            copy_directory(cluster.get_data_directory(server), create_disk(cluster, server))
            cluster.wipe_disk(server)
            mount_disk(cluster, server)
        cluster.up()
        cluster.wait_until_health()
        TRIALS[trial](cluster)
        cluster.wait_until_health()
        assert cluster.run("get", "/file", "-").stdout == DATA
        assert not cluster.find_crash_reports()
    finally:
        print(cluster.format_log_tails())
        cluster.down()
        for server in SERVERS:
            while os.path.ismount(cluster.get_data_directory(server)):
                unmount_disk(cluster, server)
        cluster.destroy()


if __name__ == "__main__":
    main()
