"""Holds one fault until checkpoints to new files have been written and restored.

A fault that heals within the timeout of a call does not show whether the cluster bypasses it.

Usage: single_faults.py DIRECTORY DISK_COUNT REPLICAS FAULT_NAME [CLIENT_TIMEOUT]
"""

import json
import os
import subprocess
import sys
from pathlib import Path

from faults.hosts import Configuration, IsolatedCluster
from harness.build import LDFS_PROGRAM
from harness.cluster import set_config_value

SERVER = "server-0"
CLIENT = "client-0"
GROUPS_PER_DISK = 16
STRIPE_SIZE = 64 << 10
CHECKPOINT_COUNT = 2
LARGE_PACKET_SIZE = 1400
LOSS_PERCENTAGE = 50  # Of the faults packet_loss_with_*.
# The names of the hosts that lose their links to SERVER start with one of these prefixes.
PEER_PREFIXES = {
    "one_server": ("server-1",),
    "servers": ("server",),
    "clients": ("client",),
    "managers": ("manager",),
    "servers_and_clients": ("server", "client"),
    "all": ("server", "client", "manager"),
}
FAULT_NAMES = [
    "killed_server",
    "paused_server",
    "killed_leader",
    *(f"no_{size}packets_with_{peers}" for size in ("", "large_") for peers in PEER_PREFIXES),
]


def inject_fault(cluster: IsolatedCluster, fault_name: str) -> None:
    if fault_name == "killed_server":
        cluster.kill(SERVER)
    elif fault_name == "paused_server":
        cluster.pause(SERVER)
    elif fault_name == "killed_leader":
        managers = cluster.get_status()["managers"]
        cluster.kill(next(manager["name"] for manager in managers if manager["state"] == "leader"))
    else:
        kind, peers = fault_name.split("_with_")
        hosts = [
            name
            for name in cluster.network.addresses
            if name != SERVER and name.startswith(PEER_PREFIXES[peers])
        ]
        links = [link for host in hosts for link in ((SERVER, host), (host, SERVER))]
        min_size = LARGE_PACKET_SIZE if kind == "no_large_packets" else 0
        percentage = LOSS_PERCENTAGE if kind == "packet_loss" else 100
        cluster.network.drop_packets("fault", links, min_size, percentage)


def run_bench(cluster: IsolatedCluster, command: str, path: str, group_count: int) -> None:
    """Write or compare two stripes in each group."""
    arguments = [command, path, f"--size={2 * group_count * STRIPE_SIZE}", "--processes=1"]
    if command == "checkpoint":
        cluster.run("put", os.devnull, path, f"--stripe-size={STRIPE_SIZE}")
    ranks = "--writers=8" if command == "checkpoint" else "--readers=8"
    subprocess.run(
        [*cluster.network.get_command_prefix(CLIENT), LDFS_PROGRAM, "bench", *arguments, ranks],
        env=cluster.environment,
        capture_output=True,
        text=True,
        check=True,
        timeout=300,
    )


def main() -> None:
    if os.getpid() != 1:
        sys.exit("a trial changes its network and mounts; start it with run_isolated()")
    directory, fault_name = Path(sys.argv[1]), sys.argv[4]
    disk_count, replicas = map(int, sys.argv[2:4])
    directory.mkdir(parents=True)
    cluster = IsolatedCluster(directory, Configuration(replicas, False, "", disk_count))
    cluster.start_nodes()
    group_count = GROUPS_PER_DISK * disk_count * len(cluster.servers)
    cluster.wait_until_balanced(group_count)
    failures = []
    try:
        run_bench(cluster, "checkpoint", "/old", group_count)
        if len(sys.argv) > 5:
            set_config_value(cluster.config_path, "timeout", sys.argv[5])
        inject_fault(cluster, fault_name)
        for index in range(CHECKPOINT_COUNT):
            run_bench(cluster, "checkpoint", f"/new-{index}", group_count)
            run_bench(cluster, "restore", f"/new-{index}", group_count)
        run_bench(cluster, "restore", "/old", group_count)
    except subprocess.CalledProcessError as error:
        failures.append(error.stdout + error.stderr)
    print(json.dumps(failures + cluster.find_crash_reports()))


if __name__ == "__main__":
    main()
