"""Hosts as network namespaces, joined by a router that can partition them."""

import subprocess
from collections.abc import Iterable
from pathlib import Path

# Runs a command in new namespaces: it has no route to the outside, needs no root, and all of its
# descendants die with it.
ISOLATION_COMMAND = [
    "setpriv", "--pdeathsig=KILL",
    "unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child",
]  # fmt: skip
ROUTER_ADDRESS = "10.0.0.1"


def run_script(command: list[str], lines: Iterable[str]) -> None:
    subprocess.run(command, input="\n".join(lines) + "\n", text=True, check=True)


class Network:
    """Must be created in a process that ISOLATION_COMMAND started, which becomes the router."""

    def __init__(self, host_names: list[str]) -> None:
        self.addresses = {name: f"10.0.1.{index}" for index, name in enumerate(host_names, 1)}
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        run_script(["ip", "-batch", "-"], ["link set lo up"])
        for name in host_names:
            self._add_host(name)

    def _add_host(self, name: str) -> None:
        address = self.addresses[name]
        router_commands = [
            f"netns add {name}",
            f"link add {name} up type veth peer name eth0 netns {name}",
            f"address add {ROUTER_ADDRESS} peer {address} dev {name}",
        ]
        host_commands = [
            "link set lo up",
            "link set eth0 up",
            f"address add {address} peer {ROUTER_ADDRESS} dev eth0",
            f"route add default via {ROUTER_ADDRESS}",
        ]
        run_script(["ip", "-batch", "-"], router_commands)
        run_script([*self.get_command_prefix(name), "ip", "-batch", "-"], host_commands)

    @staticmethod
    def get_command_prefix(name: str) -> list[str]:
        """Return the prefix that runs a command on host `name`, without an extra process."""
        return ["nsenter", f"--net=/run/netns/{name}"]

    def drop_packets(
        self,
        rule_name: str,
        links: Iterable[tuple[str, str]],
        min_size: int = 0,
        percentage: int = 100,
        destination_ports: str = "",
    ) -> None:
        """Silently drop packets of at least `min_size` bytes from each link's first host."""
        port_filter = f" tcp dport {destination_ports}" if destination_ports else ""
        pairs = ", ".join(
            f"{self.addresses[source]} . {self.addresses[destination]}"
            for source, destination in links
        )
        commands = [
            f"add table ip {rule_name}",
            f"add chain ip {rule_name} links {{ type filter hook forward priority 0; }}",
            f"add rule ip {rule_name} links ip saddr . ip daddr {{ {pairs} }}{port_filter}"
            f" meta length >= {min_size} numgen random mod 100 <= {percentage - 1} drop",
        ]
        run_script(["/usr/sbin/nft", "-f", "-"], commands)

    def limit_rate(self, name: str, rate: str, queue_size: str) -> None:
        """Cap both directions of host `name`. Packets that exceed `queue_size` are dropped."""
        tc_command = ["/usr/sbin/tc", "-batch", "-"]
        qdisc = f"root tbf rate {rate} burst 16kb limit {queue_size}"
        run_script(tc_command, [f"qdisc replace dev {name} {qdisc}"])
        run_script(
            [*self.get_command_prefix(name), *tc_command], [f"qdisc replace dev eth0 {qdisc}"]
        )

    @staticmethod
    def remove_rule(rule_name: str) -> None:
        run_script(["/usr/sbin/nft", "-f", "-"], [f"delete table ip {rule_name}"])
