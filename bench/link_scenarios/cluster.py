"""A cluster on tmpfs whose hosts are network namespaces with rate-limited links."""

import contextlib
import json
import os
import subprocess
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

from faults.network import run_script
from harness.build import LDFS_PROGRAM
from harness.cluster import set_config_value
from harness.metrics import scrape_metrics
from harness.process import run_ldfs, wait_until
from link_scenarios.options import Options

MTU = 9000
TCP_PAYLOAD_FRACTION = (MTU - 52) / (MTU + 14)
MANAGER_COUNT = 3
SUBNETS = {"manager": 1, "server": 2, "client": 3}
METRICS_PORTS = {"manager": 7404, "server": 7411}
IP_COMMAND = ["ip", "-batch", "-"]


class Host:
    """All mounts share the host whose role is `client`."""

    def __init__(self, directory: Path, options: Options, role: str, index: int) -> None:
        self.options, self.role, self.name = options, role, f"{role}-{index}"
        self.rack = index * options.racks // options.servers
        self.address = f"10.{SUBNETS[role]}.{index // 250}.{index % 250 + 1}"
        self.directory = directory / "site" / self.name
        self.log_directory = directory / "logs"
        self.process: subprocess.Popen[bytes] | None = None
        namespace = directory / f"{self.name}.net"
        namespace.touch()
        self.prefix = ["nsenter", f"--net={namespace}"]
        subprocess.run(["unshare", f"--net={namespace}", "true"], check=True)
        peer = f"peer name eth0 mtu {MTU} netns {namespace}"
        run_script(
            IP_COMMAND, [f"link add {self.name} mtu {MTU} up master switch type veth {peer}"]
        )
        commands = [
            "link set lo up",
            "link set eth0 addrgenmode none",
            f"link set eth0 gso_max_segs {options.gso_segments} up",
            f"address add {self.address}/8 dev eth0",
            "route replace 10.0.0.0/8 dev eth0 congctl cubic",
        ]
        run_script([*self.prefix, *IP_COMMAND], commands)
        if role == "server":
            self.limit_link(options.link_megabits)

    def limit_link(self, megabits: float) -> None:
        shaper = f"root tbf rate {megabits}mbit burst 128kb limit {self.options.queue_kib}kb"
        run_script(["tc", "-batch", "-"], [f"qdisc replace dev {self.name} {shaper}"])
        run_script([*self.prefix, "tc", "-batch", "-"], [f"qdisc replace dev eth0 {shaper}"])

    def get_config_path(self) -> Path:
        return self.directory / f"{self.role}.toml"

    def start_daemon(self, log_name: str, *arguments: object) -> subprocess.Popen[bytes]:
        with (self.log_directory / f"{log_name}.log").open("ab") as log:
            command = [*self.prefix, str(LDFS_PROGRAM), *map(str, arguments)]
            return subprocess.Popen(command, stdout=log, stderr=log)

    def start_node(self) -> None:
        paths = [f"--config={self.get_config_path()}", f"--data-directory={self.directory}/data"]
        self.process = self.start_daemon(self.name, self.role, "run", *paths)

    def kill_node(self) -> None:
        assert self.process, f"{self.name} does not run"
        self.process.kill()
        self.process.wait()
        self.process = None

    def read_metrics(self) -> dict[str, float]:
        """Return no samples if the node does not run. Its link must work."""
        with contextlib.suppress(ConnectionRefusedError):
            return scrape_metrics(self.directory) if self.process else {}
        return {}


class Cluster:
    """Must be created by process 1 of new network, mount and PID namespaces."""

    def __init__(self, directory: Path, options: Options) -> None:
        self.directory, self.options = directory, options
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16g", "tmpfs", directory], check=True)
        (directory / "logs").mkdir()
        os.environ["LDFS_CONFIG"] = str(directory / "site/client.toml")
        commands = [
            "link set lo up",
            "link add switch address 02:00:00:00:00:01 up type bridge",
            "address add 10.0.0.1/8 dev switch",
        ]
        run_script(IP_COMMAND, commands)
        self.managers = [Host(directory, options, "manager", i) for i in range(MANAGER_COUNT)]
        self.servers = [Host(directory, options, "server", i) for i in range(options.servers)]
        self.client = Host(directory, options, "client", 0)
        self.mounts = [directory / f"mount-{index}" for index in range(options.mounts)]

    def start_nodes(self) -> None:
        options = self.options
        run_ldfs(
            *("cluster", "init", self.directory / "site", f"--capacity={options.capacity_mib}MiB"),
            *(f"--manager={host.address}" for host in self.managers),
            *(f"--server={host.address},domain=rack{host.rack}" for host in self.servers),
        )
        settings = {
            "manager": f'backfill_grace_period = "{options.grace_seconds}s"\n',
            "server": 'threads = 1\nindex_memory = "64MiB"\n',
        }
        for host in self.managers + self.servers:
            path = host.get_config_path()
            path.write_text(settings[host.role] + path.read_text())
            set_config_value(path, "metrics_address", f"{host.address}:{METRICS_PORTS[host.role]}")
            host.start_node()
        self.wait_until_settled()
        for mount in self.mounts:
            mount.mkdir()
            self.client.start_daemon(mount.name, "mount", "-f", mount)
        wait_until(lambda: all(map(os.path.ismount, self.mounts)), "all mounts have started")

    def get_status(self) -> Any:
        return json.loads(run_ldfs("status", "--json", expected_status=None).stdout or "{}")

    def find_leader(self) -> Host | None:
        leaders = (host for host in self.managers if host.read_metrics().get("ldfs_manager_leader"))
        return next(leaders, None)

    def wait_until_settled(self) -> None:
        """Until all groups have all copies, on their target servers alone."""

        def is_settled() -> bool:
            for host in self.managers + self.servers:
                if host.process and host.process.poll() is not None:
                    raise RuntimeError(f"{host.name} exited with {host.process.returncode}")
            status = self.get_status()
            return status.get("health") == "ok" and not status["groups"]["moving"]

        wait_until(is_settled, "the health is ok and no group moves", timeout=300)

    def list_sent_bytes(self) -> list[int]:
        """Of each server's link, with the packets' headers."""
        output = subprocess.check_output(["ip", "-json", "-statistics", "link"])
        counts = {link["ifname"]: link["stats64"]["rx"]["bytes"] for link in json.loads(output)}
        return [counts[host.name] for host in self.servers]

    def count_epoch_changes(self) -> int:
        return int(sum_metric(self.managers, "ldfs_manager_epoch_changes_total"))

    def compute_ideal_seconds(
        self, byte_count: float, lost_servers: float = 0, fault_seconds: float = 0
    ) -> float:
        """The time for `byte_count` on all links, without `lost_servers` after `fault_seconds`."""
        link_seconds = byte_count / (self.options.link_megabits * 1e6 / 8 * TCP_PAYLOAD_FRACTION)
        remaining_seconds = link_seconds - fault_seconds * len(self.servers)
        return fault_seconds + remaining_seconds / (len(self.servers) - lost_servers)

    @staticmethod
    def drop_packets(first: Sequence[Host], second: Sequence[Host], percent: float = 100) -> None:
        """Drop `percent` of the packets between the two sets of hosts, in both directions."""
        commands = [
            "add table bridge faults",
            "add chain bridge faults links { type filter hook forward priority 0; }",
        ]
        for sources, destinations in ((first, second), (second, first)):
            commands.append(
                f"add rule bridge faults links ip saddr {format_addresses(sources)}"
                f" ip daddr {format_addresses(destinations)}"
                f" numgen random mod 1000 <= {round(10 * percent) - 1} drop"
            )
        run_script(["nft", "-f", "-"], commands)

    def list_other_hosts(self, hosts: Sequence[Host]) -> list[Host]:
        return [host for host in (*self.managers, *self.servers, self.client) if host not in hosts]

    def cut_power(self, hosts: Sequence[Host]) -> None:
        """No FIN or RST reaches the peers. Unsynced data survives on tmpfs."""
        self.drop_packets(hosts, self.list_other_hosts(hosts))
        for host in hosts:
            host.kill_node()

    def repair_faults(self) -> None:
        run_script(["nft", "-f", "-"], ["flush ruleset"])
        for host in self.servers:
            host.limit_link(self.options.link_megabits)
        for host in self.managers + self.servers:
            if not host.process:
                host.start_node()


def format_addresses(hosts: Iterable[Host]) -> str:
    return "{" + ",".join(host.address for host in hosts) + "}"


def sum_metric(hosts: Iterable[Host], name: str) -> float:
    return sum(host.read_metrics().get(name, 0) for host in hosts)
