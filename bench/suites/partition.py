"""A checkpoint at full load on 8 servers and 3 managers, while one server loses its network."""

import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from faults.hosts import get_role
from faults.network import ISOLATION_COMMAND, ROUTER_ADDRESS, Network, run_script
from harness.build import LDFS_PROGRAM
from harness.cluster import Cluster, set_config_value
from suites.measurement import GIB, Figures, start_checkpoint

ISOLATED_SERVER = "server-0"


def start_nodes(cluster: Cluster, network: Network) -> None:
    """Start ISOLATED_SERVER on its own host, and the other nodes on the router."""
    host = network.addresses[ISOLATED_SERVER]
    options = [f"--server={host}:7410"]
    options += [f"--server={ROUTER_ADDRESS}:{7500 + 10 * i},domain=d{i}" for i in range(1, 8)]
    options += [f"--manager={ROUTER_ADDRESS}:{7600 + 10 * index}" for index in range(3)]
    cluster.run("cluster", "init", cluster.directory, *options)
    config_path = cluster.directory / ISOLATED_SERVER / "server.toml"
    set_config_value(config_path, "metrics_address", f"{host}:7411")
    for node in [*cluster.directory.glob("manager-*"), *cluster.directory.glob("server-*")]:
        role = get_role(node.name)
        prefix = network.get_command_prefix(node.name) if node.name == ISOLATED_SERVER else []
        options = [f"--config={node}/{role}.toml", f"--data-directory={node}/data"]
        with (node / "log").open("ab") as log:
            command = [*prefix, str(LDFS_PROGRAM), role, "run", *options]
            (node / "pid").write_text(str(subprocess.Popen(command, stdout=log, stderr=log).pid))
    cluster.wait_until_health()
    cluster.wait_until_balanced(group_count=128)


def run_partitioned_checkpoint(directory: Path) -> Any:
    """Must run under ISOLATION_COMMAND, which also ends the nodes."""
    cluster, network = Cluster(directory), Network([ISOLATED_SERVER])
    start_nodes(cluster, network)
    rules = ["add table ip partition"] + [
        f"add chain ip partition {hook} {{ type filter hook {hook} priority 0; policy drop; }}"
        for hook in ("input", "output")
    ]
    command = [*network.get_command_prefix(ISOLATED_SERVER), "/usr/sbin/nft", "-f", "-"]
    with start_checkpoint(cluster, "/state", 8 * GIB, writers=256) as checkpoint:
        run_script(command, rules)
    return checkpoint.result()


def measure_partition(directory: Path) -> Figures:
    with tempfile.TemporaryDirectory(prefix="bench-", dir=directory) as cluster_directory:
        command = [*ISOLATION_COMMAND, sys.executable, "-m", __name__, cluster_directory]
        result = json.loads(subprocess.check_output(command))
    yield "partitioned_max_ms", result["max_ms"]
    yield "partitioned_seconds", result["seconds"]


if __name__ == "__main__":
    print(json.dumps(run_partitioned_checkpoint(Path(sys.argv[1]))))
