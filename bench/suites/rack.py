"""The loss of a rack among 128 server processes with 8 disks each. Use a directory on tmpfs."""

import re
import time
from pathlib import Path

from harness.cluster import Cluster, set_config_value
from suites.measurement import (
    GIB,
    Figures,
    get_cpu_seconds,
    get_memory_mib,
    remove_files,
    start_cluster,
    write_and_verify,
)

SERVER_COUNT = 128
DISKS_PER_SERVER = 8
RACK_COUNT = 8
GROUP_COUNT = 8192
SIZE = 2 * GIB
IDLE_SECONDS = 3


def recreate_with_disks(cluster: Cluster) -> None:
    cluster.down()
    for name in cluster.get_node_names():
        cluster.wipe_disk(name)
        path = cluster.directory / name / "cluster.toml"
        count_line = f"initial_server_count = {SERVER_COUNT * DISKS_PER_SERVER}"
        path.write_text(re.sub(r"initial_server_count = \d+", count_line, path.read_text()))
    for name in cluster.get_node_names("manager"):
        (cluster.directory / name / "bootstrap").touch()
    disks = [f"data/disk-{index}" for index in range(1, DISKS_PER_SERVER)]
    for index in range(SERVER_COUNT):
        path = cluster.directory / f"server-{index}" / "server.toml"
        path.write_text(f"additional_data_directories = {disks}\n{path.read_text()}")
        set_config_value(path, "failure_domain", f"rack-{index % RACK_COUNT}")
    cluster.start(*cluster.get_node_names())
    cluster.wait_until_balanced(GROUP_COUNT)


def count_in_manager_logs(cluster: Cluster, text: str) -> int:
    return sum(cluster.read_log(name).count(text) for name in cluster.get_node_names("manager"))


def measure_rack_loss(directory: Path) -> Figures:
    """The rack is paused just before the second checkpoint starts, so it sends no reset."""
    with start_cluster(directory, servers=SERVER_COUNT, managers=3, capacity=GIB // 4) as cluster:
        recreate_with_disks(cluster)
        leader_count = count_in_manager_logs(cluster, '" leads placement')
        start_cpu = {role: get_cpu_seconds(cluster, role) for role in ("manager", "server")}
        time.sleep(IDLE_SECONDS)
        for role, seconds in start_cpu.items():
            yield f"idle_{role}_cores", (get_cpu_seconds(cluster, role) - seconds) / IDLE_SECONDS
        yield "idle_server_mib", get_memory_mib(cluster, "VmRSS")
        yield "healthy_s", write_and_verify(cluster, "/state", size=SIZE)["seconds"]
        remove_files(cluster, "/state")

        rack = [f"server-{index}" for index in range(0, SERVER_COUNT, RACK_COUNT)]
        start_seconds = get_cpu_seconds(cluster, "manager")
        cluster.pause(*rack)
        result = write_and_verify(cluster, "/state", size=SIZE)
        yield "rack_loss_s", result["seconds"]
        yield "rack_loss_max_ms", result["max_ms"]
        yield "rack_loss_manager_cpu_s", get_cpu_seconds(cluster, "manager") - start_seconds
        yield "leader_changes", count_in_manager_logs(cluster, '" leads placement') - leader_count
        cluster.kill(*rack)
