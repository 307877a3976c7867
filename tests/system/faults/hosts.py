"""A cluster and its recording clients, each node on its own host of an isolated network."""

import contextlib
import http.client
import signal
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

from faults import proxy
from faults.network import ROUTER_ADDRESS, Network
from harness.build import LDFS_PROGRAM
from harness.cluster import Cluster, set_config_value
from harness.etcd import connect_to_etcd
from harness.process import DEFAULT_TIMEOUT

CHECK_PATH = "/check"
COLLECTOR_ADDRESS = f"{ROUTER_ADDRESS}:7390"
SERVER_PORT = 7410
PROXIED_SERVER_PORT = 7420
CLIENTS_PER_HOST = 2


@dataclass(frozen=True)
class Configuration:
    replicas: int
    # Without proxies a dead server refuses connections, which is detected in another way.
    has_proxies: bool
    contended_workload: str
    disk_count: int = 1  # Of each server host.
    # The recording clients overwrite this many times over, so compaction runs throughout.
    server_capacity: str = "128MiB"
    has_encodings: bool = False

    def get_min_server_count(self) -> int:
        """Return how many servers the cluster starts with, and keeps active."""
        return 7 if self.has_encodings else self.replicas + 2

    def get_client_options(self) -> list[list[str]]:
        """Return each client host's options.

        A short timeout makes calls fail during a fault, and a long one makes them retry across it.
        Mixed clients stall on nearly any fault, so the other hosts keep up the load. A checkpoint
        round reads each record before overwriting it, so that no lost write goes unseen.
        """
        hosts = [
            ("mixed", "300ms", 0),
            ("mixed", "20s", 0),
            ("checkpoint", "700ms", 0),
            *(
                (self.contended_workload, timeout, 0)
                for timeout in ("100ms", "300ms", "1500ms", "20s")
            ),
            ("checkpoint", "1500ms", 178),
        ]
        return [
            [
                f"--workload={name}",
                f"--timeout={timeout}",
                f"--list-length={list_length}",
                "--first-round=2",
            ]
            for name, timeout, list_length in hosts
        ]


def get_role(name: str) -> str:
    return name.partition("-")[0]


class IsolatedCluster(Cluster):
    """Its nodes are children of this process, and include the hosts "client-N"."""

    def __init__(self, directory: Path, configuration: Configuration) -> None:
        super().__init__(directory)
        self.configuration = configuration
        self.history_directory = directory / "history"
        self.managers = [f"manager-{index}" for index in range(3)]
        self._client_options = {
            f"client-{index}": options
            for index, options in enumerate(configuration.get_client_options())
        }
        self.client_hosts = list(self._client_options)
        self.servers: list[str] = []
        self.unused_servers = [
            f"server-{index}" for index in range(configuration.get_min_server_count() + 2)
        ]
        self.network = Network(self.managers + self.unused_servers + self.client_hosts)
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self._proxies: dict[str, subprocess.Popen[bytes]] = {}

    def start_nodes(self) -> None:
        """Start the managers, the collector and all but two servers."""
        managers = [f"--manager={self.network.addresses[name]}" for name in self.managers]
        self.add_servers(len(self.unused_servers) - 2, *managers)
        for name in self.managers:
            for key in ("backfill_grace_period", "cell_grace_period"):
                set_config_value(self._get_config_path(name), key, "1s")
        self.start(*self.managers)
        self._spawn(
            "collector-0",
            [
                LDFS_PROGRAM,
                "check",
                "collect",
                "--listen",
                COLLECTOR_ADDRESS,
                "--output",
                self.history_directory,
            ],
        )

    def add_servers(self, count: int, *init_options: str) -> None:
        names, self.unused_servers = self.unused_servers[:count], self.unused_servers[count:]
        options = [
            f"--replicas={self.configuration.replicas}",
            f"--capacity={self.configuration.server_capacity}",
            *(f"--server={self.network.addresses[name]}:{SERVER_PORT}" for name in names),
        ]
        self.run("cluster", "init", self.directory, *options, *init_options)
        disks = [f"data/disk-{index}" for index in range(1, self.configuration.disk_count)]
        # By default, so small a capacity would give every server one shard.
        for index, name in enumerate(names):
            with (self.directory / name / "server.toml").open("a") as config:
                config.write(f"threads = 3\nshards = {3 - index % 3}\n")
                config.write(f"additional_data_directories = {disks}\n")
        for name in names:
            if self.configuration.has_proxies:
                self._start_proxy(name)
            self.start(name)
        self.servers = self.servers + names

    def start(self, *names: str) -> None:
        for name in names:
            if name in self.client_hosts:
                arguments = [
                    *self.get_record_arguments(name),
                    f"--first-rank={self.client_hosts.index(name) * CLIENTS_PER_HOST}",
                    f"--ranks={len(self.client_hosts) * CLIENTS_PER_HOST}",
                    *self._client_options[name],
                    "--duration=1h",
                ]
            else:
                arguments = [
                    get_role(name),
                    "run",
                    f"--config={self._get_config_path(name)}",
                    f"--data-directory={self.get_data_directory(name)}",
                ]
            self._spawn(name, [*self.network.get_command_prefix(name), LDFS_PROGRAM, *arguments])

    def get_record_arguments(self, name: str) -> list[str]:
        return [
            *("check", "record", CHECK_PATH),
            f"--output={self.get_data_directory(name)}",
            f"--collector={COLLECTOR_ADDRESS}",
            f"--clients={CLIENTS_PER_HOST}",
        ]

    def get_history_size(self) -> int:
        return sum(path.stat().st_size for path in self.history_directory.iterdir())

    def get_pid(self, name: str) -> int:
        return self._processes[name].pid

    def kill(self, *names: str) -> None:
        self._end_processes(names, signal.SIGKILL)

    def terminate(self, *names: str) -> None:
        self._end_processes(names, signal.SIGTERM)

    def require_running(self, *names: str) -> None:
        for name in names:
            if (status := self._processes[name].poll()) is not None:
                raise AssertionError(f"{name} exited by itself with status {status}")

    def send_proxy_command(self, server: str, action: str, direction: str, peer: str) -> None:
        commands = self._proxies[server].stdin
        assert commands
        commands.write(f"{action} {direction} {self.network.addresses[peer]}\n".encode())

    def is_etcd_voter(self, manager: str) -> bool:
        """Return whether the manager's member serves linearizable reads, which no learner does."""
        host = self.network.addresses[manager]
        with (
            connect_to_etcd(self.directory / manager, host, timeout=5) as connection,
            contextlib.suppress(OSError, http.client.HTTPException),
        ):
            connection.request("POST", "/v3/kv/range", '{"key": "AA=="}')
            return connection.getresponse().status == http.HTTPStatus.OK
        return False

    def _get_config_path(self, name: str) -> Path:
        return self.directory / name / f"{get_role(name)}.toml"

    def _spawn(self, name: str, command: list[str | Path]) -> None:
        self.get_data_directory(name).mkdir(mode=0o700, parents=True, exist_ok=True)
        with (self.directory / name / "log").open("ab") as log:
            self._processes[name] = subprocess.Popen(
                command, stdout=log, stderr=log, env=self.environment
            )

    def _start_proxy(self, name: str) -> None:
        address = self.network.addresses[name]
        set_config_value(
            self._get_config_path(name), "listen_address", f"{address}:{PROXIED_SERVER_PORT}"
        )
        arguments = [proxy.__file__, address, str(SERVER_PORT), str(PROXIED_SERVER_PORT)]
        self._proxies[name] = subprocess.Popen(
            [*self.network.get_command_prefix(name), sys.executable, *arguments],
            stdin=subprocess.PIPE,
            bufsize=0,
        )

    def _end_processes(self, names: tuple[str, ...], signal_number: signal.Signals) -> None:
        self.require_running(*names)
        for name in names:
            self._processes[name].send_signal(signal_number)
        for name in names:
            # A process that has only just started has no handler yet, and dies of the signal.
            status = self._processes[name].wait(DEFAULT_TIMEOUT)
            if status not in (0, -signal_number):
                raise AssertionError(f"{name} exited with {status} after {signal_number.name}")
