"""Trials of test_manager_history.py, which must run under ISOLATION_COMMAND.

Usage: python3 -m faults.manager_links TRIAL DIRECTORY
"""

import shutil
import socket
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

from faults.hosts import Configuration, IsolatedCluster
from faults.network import ROUTER_ADDRESS
from harness.cluster import set_config_value
from harness.etcd import MANAGERS, call_etcd, check_files, create_file
from harness.metrics import scrape_metrics
from harness.process import wait_until

DNS_HEADER_SIZE = 12
ETCD_PEER_PORT = "7403"


class NameServer:
    """Resolves "NODE.test" for all hosts of `cluster`."""

    def __init__(self, cluster: IsolatedCluster) -> None:
        self.delay_seconds = 0.0
        self._addresses = cluster.network.addresses
        self._config_path = cluster.directory.parent / "resolv.conf"
        self._config_path.write_text(f"nameserver {ROUTER_ADDRESS}\n")
        target = Path("/etc/resolv.conf").resolve()
        if target.is_relative_to("/run"):  # Network has mounted an empty file system there.
            target.parent.mkdir(parents=True, exist_ok=True)
            target.touch()
        subprocess.run(["mount", "--bind", self._config_path, target], check=True)
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind((ROUTER_ADDRESS, 53))
        cluster.network.drop_packets("dns", [(name, "client-0") for name in self._addresses])
        threading.Thread(target=self._serve_queries, daemon=True).start()

    def prepend_silent_server(self) -> None:
        self._config_path.write_text(
            f"nameserver {self._addresses['client-0']}\nnameserver {ROUTER_ADDRESS}\n"
            "options timeout:2\n"
        )

    def _serve_queries(self) -> None:
        while True:
            query, sender = self._socket.recvfrom(512)
            question = query[DNS_HEADER_SIZE : query.index(0, DNS_HEADER_SIZE) + 5]
            address = self._addresses.get(question[1 : 1 + question[0]].decode())
            answer = b""
            if address and question.endswith(b"\0\1\0\1"):  # Type A, class IN.
                answer = struct.pack(">3HIH", 0xC00C, 1, 1, 0, 4) + socket.inet_aton(address)
            header = query[:2] + struct.pack(">5H", 0x8580, 1, bool(answer), 0, 0)
            arguments = (header + question + answer, sender)
            threading.Timer(self.delay_seconds, self._socket.sendto, arguments).start()


def start_nodes(cluster: IsolatedCluster, hosts: list[str], election_timeout: str) -> None:
    cluster.add_servers(2, *(f"--manager={host}" for host in hosts))
    client_config = cluster.config_path.read_text()
    for name, host in zip(MANAGERS, hosts, strict=True):
        client_config = client_config.replace(host, cluster.network.addresses[name])
        config_path = cluster.directory / name / "manager.toml"
        set_config_value(config_path, "election_timeout", election_timeout)
    cluster.config_path.write_text(client_config)
    cluster.start(*MANAGERS)


def start_with_silent_name_server(cluster: IsolatedCluster) -> None:
    NameServer(cluster).prepend_silent_server()
    start_nodes(cluster, [f"{name}.test" for name in MANAGERS], "500ms")
    cluster.wait_until_health()
    cluster.kill(MANAGERS[0])


def start_with_slow_name_server(cluster: IsolatedCluster) -> None:
    """Stores in `joined` whether the first learner joins before the name server is repaired."""

    def has_logged(text: str) -> bool:
        return any(text in cluster.read_log(name) for name in MANAGERS)

    name_server = NameServer(cluster)
    name_server.delay_seconds = 2
    start_nodes(cluster, [f"{name}.test" for name in MANAGERS], "500ms")
    wait_until(lambda: has_logged("process exited") or has_logged("promoting"), "a join has ended")
    (cluster.directory / "joined").write_text(str(has_logged("promoting")))
    name_server.delay_seconds = 0


def start_and_find_leader(cluster: IsolatedCluster) -> str:
    """Return the manager whose etcd member leads."""

    def is_leader(name: str) -> bool:
        status = call_etcd(cluster.directory / name, "maintenance/status")
        return bool(status.get("leader") == status["header"]["member_id"])

    start_nodes(cluster, [cluster.network.addresses[name] for name in MANAGERS], "200ms")
    cluster.wait_until_health()
    return wait_until(lambda: list(filter(is_leader, MANAGERS)), "etcd has a leader")[0]


def drop_large_packets_of_leader(cluster: IsolatedCluster) -> None:
    """Heartbeats still pass, but the log entry of a long name does not."""
    leader = start_and_find_leader(cluster)
    peers = [name for name in MANAGERS if name != leader]
    links = [link for peer in peers for link in ((leader, peer), (peer, leader))]
    cluster.network.drop_packets("large", links, min_size=1000)
    cluster.run("mkdir", "/" + "d" * 255)


def cut_link_to_leader(cluster: IsolatedCluster, ports: str = "") -> None:
    def is_ready(name: str) -> bool:
        return scrape_metrics(cluster.directory / name)["ldfs_manager_ready"] == 1

    leader = start_and_find_leader(cluster)
    follower, other = (name for name in MANAGERS if name != leader)
    links = [(leader, follower), (follower, leader)]
    cluster.network.drop_packets("leader", links, destination_ports=ports)
    cluster.network.drop_packets("other", [(other, follower), (follower, other)])
    wait_until(lambda: not is_ready(follower), "the follower reports that it does not serve")
    cluster.network.remove_rule("other")
    time.sleep(18)  # A member counts as hung after 60 election timeouts, and a check takes 4 s.
    cluster.kill(leader)
    wait_until(lambda: is_ready(follower), "the follower serves")


def filter_peer_port(cluster: IsolatedCluster) -> None:
    cut_link_to_leader(cluster, ETCD_PEER_PORT)


def main() -> None:
    trial, directory = sys.argv[1:]
    cluster = IsolatedCluster(Path(directory), Configuration(2, False, "mixed"))
    try:
        trials: dict[str, Callable[[IsolatedCluster], None]] = {
            "silent_name_server": start_with_silent_name_server,
            "slow_name_server": start_with_slow_name_server,
            "leader_link": cut_link_to_leader,
            "leader_large_packets": drop_large_packets_of_leader,
            "leader_peer_port": filter_peer_port,
        }
        trials[trial](cluster)
        create_file(cluster, "/file")
        check_files(cluster, "/file")
        assert not any("damaged" in cluster.read_log(name) for name in MANAGERS)
        assert not cluster.find_crash_reports()
    finally:
        print(cluster.format_log_tails())
        for path in cluster.directory.glob("*/data"):
            shutil.rmtree(path, ignore_errors=True)


if __name__ == "__main__":
    main()
