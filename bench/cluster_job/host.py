"""One host's part of each phase."""

import argparse
import fcntl
import json
import os
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

MANAGER_COUNT = 3
SERVER_PORT = 7410
COLLECTOR_PORT = 7390
MODEL_PORT = 7391
CHECKPOINT_PATH = "/checkpoint"
CHECK_DIRECTORY = "/check"


class Host:
    """The host list has the coordinator, three managers, the servers and the clients, in order."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.name: str = options.host
        self.output_directory: Path = options.output
        self.hosts: list[str] = options.hosts_file.read_text().split()
        self.coordinator = self.hosts[0]
        self.managers = self.hosts[1:][:MANAGER_COUNT]
        self.servers = self.hosts[1 + MANAGER_COUNT :][: options.servers]
        self.clients = self.hosts[1 + MANAGER_COUNT + options.servers :]
        self.is_coordinator = self.name == self.coordinator
        self._ldfs = [options.ldfs, "--config", options.site / "client.toml"]
        self._model = [
            options.model,
            "--servers",
            ",".join(f"{name}:{MODEL_PORT}" for name in self.servers),
            "--partners",
            min(16, len(self.servers) - 1),
        ]
        self._model_server: subprocess.Popen[bytes] | None = None

    def run_ldfs(self, *arguments: object, **options: Any) -> str:
        return self._run_command(*self._ldfs, *arguments, **options)

    def write_site(self) -> None:
        self._run_command(
            self.options.ldfs,
            "cluster",
            "init",
            self.options.site,
            *(
                f"--manager={name},data={self.options.manager_data / name}"
                for name in self.managers
            ),
            *(f"--server={name},data={self.options.server_data / name}" for name in self.servers),
        )

    def start_node(self) -> None:
        if self.is_coordinator:
            listen_option = f"--listen={self.name}:{COLLECTOR_PORT}"
            self._start_command(
                "collector",
                *self._ldfs,
                "check",
                "collect",
                listen_option,
                "--output",
                self.options.history,
            )
        for role, names in (("manager", self.managers), ("server", self.servers)):
            if self.name in names:
                config_path = self.options.site / f"{role}-{names.index(self.name)}/{role}.toml"
                self._start_command(role, self.options.ldfs, role, "run", "--config", config_path)

    def wait_until_healthy(self) -> None:
        deadline = time.monotonic() + self.options.setup_timeout
        while self.is_coordinator:
            status = json.loads(self.run_ldfs("status", "--json", check=False) or "{}")
            if status.get("health") == "ok":
                return
            if time.monotonic() > deadline:
                raise TimeoutError(f"the cluster is not healthy: {status.get('problems')}")
            time.sleep(0.5)

    def connect_to_servers(self) -> None:
        """Fail early if a server is unreachable. This also sets up the network's routes."""

        def connect(server: str) -> None:
            socket.create_connection((server, SERVER_PORT), self.options.setup_timeout).close()

        with ThreadPoolExecutor(len(self.servers)) as pool:
            list(pool.map(connect, self.servers))

    def start_model_server(self) -> None:
        if self.name in self.servers:
            index = self.servers.index(self.name)
            self._model_server = self._start_command(
                "model", *self._model, f"--serve={index}", f"--threads={os.cpu_count()}"
            )

    def stop_model_server(self) -> None:
        if self._model_server:
            self._model_server.kill()
            self._model_server.wait()

    def run_model_client(self, start_time: float) -> str | None:
        """Return this host's rate in MiB/s."""
        if not (ranks := self._get_ranks(self.options.writers)):
            return None
        return self._run_command(
            *self._model,
            f"--writers={len(ranks)}",
            f"--threads={len(ranks)}",
            f"--first-writer={ranks[0]}",
            f"--start-at={start_time + self.options.model_setup_time}",
        ).split()[2]

    def run_benchmark(self, command: str, start_time: float) -> str | None:
        """Return the JSON result of `ldfs bench` `command`, also if it counts errors."""
        rank_option = "writers" if command == "checkpoint" else "readers"
        rank_count = getattr(self.options, rank_option)
        if not (ranks := self._get_ranks(rank_count)):
            return None
        result = self.run_ldfs(
            "bench",
            command,
            CHECKPOINT_PATH,
            f"--{rank_option}={rank_count}",
            f"--size={self.options.size}",
            f"--ranks={ranks[0]}-{ranks[-1]}",
            f"--processes={len(ranks)}",
            f"--start-at={round(start_time)}",
            "--json",
            check=False,
        )
        if not result:
            raise RuntimeError(f"ldfs bench {command} printed no result")
        return result

    def start_overwrite(self) -> None:
        if self._get_ranks(self.options.writers):
            self._start_command(
                "overwrite",
                "flock",
                self.output_directory,
                *self._get_record_command(),
                "--workload=checkpoint",
                f"--size={self.options.overwrite_size}",
                f"--duration={self.options.overwrite_duration}",
            )

    def wait_for_overwrite(self) -> None:
        descriptor = os.open(self.output_directory, os.O_RDONLY)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.close(descriptor)

    def read_overwritten_file(self) -> None:
        if self._get_ranks(self.options.writers):
            self._run_command(*self._get_record_command(), "--workload=final-read")

    def _get_record_command(self) -> list[object]:
        ranks = self._get_ranks(self.options.writers)
        return [
            *self._ldfs,
            "check",
            "record",
            CHECK_DIRECTORY,
            f"--output={self.options.history}",
            f"--collector={self.coordinator}:{COLLECTOR_PORT}",
            f"--clients={len(ranks)}",
            f"--first-rank={ranks[0]}",
            f"--ranks={self.options.writers}",
        ]

    def _get_ranks(self, rank_count: int) -> range:
        if self.name not in self.clients:
            return range(0)
        index, host_count = self.clients.index(self.name), len(self.clients)
        return range(index * rank_count // host_count, (index + 1) * rank_count // host_count)

    def _run_command(
        self, *arguments: object, check: bool = True, stdout: int | None = subprocess.PIPE
    ) -> str:
        return subprocess.run(
            list(map(str, arguments)),
            stdout=stdout,
            text=True,
            check=check,
            timeout=self.options.timeout,
        ).stdout

    def _start_command(self, log_name: str, *arguments: object) -> subprocess.Popen[bytes]:
        with (self.output_directory / f"{log_name}.log").open("a") as log:
            return subprocess.Popen(
                list(map(str, arguments)),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
