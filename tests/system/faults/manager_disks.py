"""Restarts a cluster with random faults of its disks. It must run under ISOLATION_COMMAND.

Usage: python3 -m faults.manager_disks DIRECTORY MANAGER_COUNT SEED ROUND_COUNT

Each round must end with every acknowledged name and byte. The managers may refuse to serve only
where a remedy of `ldfs status` applies, and that remedy must work.
"""

import random
import subprocess
import sys
import time
from pathlib import Path

from harness.cluster import Cluster, copy_directory
from harness.etcd import check_files
from harness.process import wait_until

REFUSAL_TEXTS = ("older than the servers'", "no manager has any data")


def is_refused(cluster: Cluster) -> bool:
    status = str(cluster.get_status())
    return any(text in status for text in REFUSAL_TEXTS)


def stop_nodes(cluster: Cluster, *names: str) -> None:
    cluster.kill(*filter(cluster.is_running, names))
    for name in names:  # A manager's etcd process holds the lock until it has exited.
        subprocess.run(["flock", cluster.get_data_directory(name), "true"], check=True)


def recover_on(cluster: Cluster, name: str) -> None:
    cluster.run("manager", "recover", "--config", cluster.directory / name / "manager.toml")


class Trial:
    """Each fault starts with all managers stopped."""

    def __init__(self, cluster: Cluster, seed: str) -> None:
        self.cluster = cluster
        self.managers = cluster.get_node_names("manager")
        self.servers = cluster.get_node_names("server")
        self.generator = random.Random(f"{seed} {len(self.managers)}")
        self.snapshots: dict[str, list[Path]] = {name: [] for name in self.managers}
        self.paths: list[str] = []

    def publish_checkpoint(self) -> None:
        self.paths.append(f"/checkpoint-{len(self.paths):03}")
        self.cluster.run("put", "-", "/partial", input=self.paths[-1])
        self.cluster.run("mv", "/partial", self.paths[-1])

    def check_contents(self) -> None:
        assert self.cluster.run("ls", "/").stdout.split() == [path[1:] for path in self.paths]
        check_files(self.cluster, *self.paths)

    def start_nodes(self, omitted_name: str | None = None) -> None:
        names = [name for name in self.cluster.get_node_names() if name != omitted_name]
        names = [name for name in names if not self.cluster.is_running(name)]
        self.cluster.start(*self.generator.sample(names, len(names)))

    def interrupt_starts(self) -> None:
        for _ in range(self.generator.randint(0, 2)):
            self.start_nodes()
            time.sleep(self.generator.uniform(0, 1.5))  # Selects the step that is interrupted.
            stop_nodes(self.cluster, *self.managers)

    def choose_managers(self) -> list[str]:
        return self.generator.sample(self.managers, self.generator.choice([1, len(self.managers)]))

    def is_serving(self) -> bool:
        return self.cluster.get_health() != "unavailable"

    def restore_old_disks(self, names: list[str]) -> None:
        for name in names:
            self.cluster.restore_disk(name, self.generator.choice(self.snapshots[name]))
        for name in names[1:]:
            if self.generator.random() < 0.5:
                self.cluster.wipe_disk(name)
        self.interrupt_starts()
        self.start_nodes()
        wait_until(lambda: self.is_serving() or is_refused(self.cluster), "the managers decide")
        if is_refused(self.cluster):
            assert len(names) == len(self.managers)
            stop_nodes(self.cluster, *self.managers)
            recover_on(self.cluster, self.generator.choice(self.managers))
        else:
            self.check_contents()
            self.cluster.wait_until_health()

    def restore_one_old_disk(self) -> None:
        self.restore_old_disks([self.generator.choice(self.managers)])

    def restore_all_old_disks(self) -> None:
        self.restore_old_disks(self.generator.sample(self.managers, len(self.managers)))

    def remove_manager(self) -> None:
        """The removed manager returns at the next start, with its old disk."""
        peer_count = len(self.managers) - 1
        if peer_count == 0:
            return
        self.interrupt_starts()
        name = self.generator.choice(self.managers)
        self.start_nodes(omitted_name=name)

        def is_removed() -> bool:
            result = self.cluster.run("manager", "remove", name, expected_status=None)
            return f"{peer_count} of {peer_count}" in result.stdout

        wait_until(is_removed, f"{name} is removed")
        wait_until(self.is_serving, "the other managers serve")
        self.publish_checkpoint()

    def mount_empty_directories(self, names: list[str]) -> None:
        for name in names:
            directory = self.cluster.get_data_directory(name)
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", "mode=700", "tmpfs", directory], check=True
            )

    def restore_mounts(self, names: list[str]) -> None:
        stop_nodes(self.cluster, *self.managers, *names)
        for name in names:
            subprocess.run(["umount", "--lazy", self.cluster.get_data_directory(name)], check=True)

    def hide_manager_disks(self) -> None:
        names = self.choose_managers()
        self.mount_empty_directories(names)
        self.interrupt_starts()
        self.start_nodes()
        wait_until(lambda: self.is_serving() or self.has_no_data(), "the managers decide")
        if self.is_serving():
            assert len(names) < len(self.managers)
            self.publish_checkpoint()
        self.restore_mounts(names)

    def has_no_data(self) -> bool:
        # A sole manager exits instead.
        return is_refused(self.cluster) or not any(map(self.cluster.is_running, self.managers))

    def hide_server_disks(self) -> None:
        self.start_nodes()
        self.cluster.wait_until_health()
        names = self.generator.sample(self.servers, self.generator.randint(1, 2))
        # Two empty servers that running managers fill can get a group's only copies. Hiding those
        # again would be the loss of `replicas` disks, which P7 does not cover.
        stops_managers = self.generator.choice([False, True]) or len(names) == 2
        stop_nodes(self.cluster, *(self.managers if stops_managers else []), *names)
        self.mount_empty_directories(names)
        self.start_nodes()
        time.sleep(self.generator.uniform(0, 3))  # Selects how far the empty servers get.
        self.restore_mounts(names)

    def fill_manager_disks(self) -> None:
        """A full disk has no space for the second copy that a restart makes."""
        names = self.choose_managers()
        directories = [self.cluster.get_data_directory(name) for name in names]
        self.mount_empty_directories(names)
        for name, directory in zip(names, directories, strict=True):
            copy_directory(self.snapshots[name][-1], directory)
            subprocess.run(["mount", "-o", "remount,size=48m", directory], check=True)
        self.start_nodes()
        wait_until(
            lambda: self.is_serving() or "free space for" in str(self.cluster.get_status()),
            "the managers serve, or status names the cause",
        )
        for directory in directories:
            subprocess.run(["mount", "-o", "remount,size=1g", directory], check=True)
        self.cluster.wait_until_health()
        self.publish_checkpoint()
        stop_nodes(self.cluster, *self.managers)
        snapshots = [self.cluster.snapshot_disk(name) for name in names]
        self.restore_mounts(names)
        for name, snapshot in zip(names, snapshots, strict=True):
            self.cluster.restore_disk(name, snapshot)

    def run_rounds(self, round_count: int) -> None:
        faults = [
            *[self.restore_one_old_disk, self.restore_all_old_disks] * 2,
            self.remove_manager,
            self.hide_manager_disks,
            self.hide_server_disks,
            self.fill_manager_disks,
        ]
        self.stop_and_take_snapshots()
        self.start_nodes()
        self.cluster.wait_until_health()
        for index in range(round_count):
            if index % len(faults) == 0:
                self.generator.shuffle(faults)
            fault = faults[index % len(faults)]
            print(f"round {index}: {fault.__name__}", flush=True)
            self.publish_checkpoint()
            self.stop_and_take_snapshots()
            fault()
            stop_nodes(self.cluster, *self.managers)
            self.start_nodes()
            self.cluster.wait_until_health()
            self.check_contents()

    def stop_and_take_snapshots(self) -> None:
        servers = self.generator.sample(self.servers, self.generator.randint(0, len(self.servers)))
        stop_nodes(self.cluster, *self.managers, *servers)
        for name in self.managers:
            self.snapshots[name].append(self.cluster.snapshot_disk(name))


def main() -> None:
    directory, manager_count, seed, round_count = sys.argv[1:]
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cluster = Cluster(Path(directory))
    try:
        cluster.up(servers=3, managers=manager_count, capacity="64MiB")
        Trial(cluster, seed).run_rounds(int(round_count))
        assert not cluster.find_crash_reports()
    except BaseException:
        print(cluster.format_log_tails(), cluster.get_status(), sep="\n")
        raise
    cluster.destroy()


if __name__ == "__main__":
    main()
