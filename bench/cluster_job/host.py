"""One host's directories, saved state and ldfs process: its server, manager or mount."""

import argparse
import contextlib
import json
import shutil
import socket
import subprocess
import sys
import time
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

from cluster_job.processes import ProcessTable

METRICS_PORTS = {"server": 7411, "manager": 7404}
# The processes of single stages.
STAGE_PROCESSES = ("benchmark", "probe", "model", "recorder", "collector")
# In seconds.
NODE_START_TIMEOUT = 20
COMMAND_TIMEOUT = 20


@dataclass
class State:
    """What the next run of the script needs. Hosts are indexes into the hosts file."""

    build_directory: str = ""  # Of the running cluster.
    environment: dict[str, str] = field(default_factory=dict)  # Of its nodes and clients.
    data_directory: str = ""
    has_node: bool = False
    recorder_arguments: list[str] = field(default_factory=list)
    recorder_end_time: float = 0
    # Only the coordinator has the fields below. Clients are in the order of their speed.
    usable_hosts: dict[str, list[int]] = field(default_factory=dict)  # By role.
    managers: list[int] = field(default_factory=list)
    servers: list[int] = field(default_factory=list)
    clients: list[int] = field(default_factory=list)
    checkpoint_seed: int = 0
    checkpoint_size: int = 0
    checkpoint_seconds: float = 0
    checkpoint_mib_per_second: float = 0


class Host:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.names: list[str] = options.hosts_file.read_text().split()
        self.index: int = options.index
        self.name = self.names[self.index]
        # Several hosts of a test share one machine, each with a loopback address.
        self.listen_address = self.name if self.name.startswith("127.") else "0.0.0.0"
        self.directory: Path = options.state.absolute() / self.name
        self.output_directory: Path = options.output.absolute()
        self.site_directory = self.directory / "site"
        self.config_path = self.site_directory / "client.toml"
        self.mount_point = self.directory / "mount"
        self.peers_path = self.directory / "peers"
        for directory in (self.directory, self.output_directory):
            directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self.peers_path.touch()
        self.processes = ProcessTable(self.directory, self.output_directory)
        self._state_path = self.directory / "state.json"
        has_state = self._state_path.exists()
        self.state = State(**json.loads(self._state_path.read_text())) if has_state else State()
        self.processes.environment = self.state.environment

    def save_state(self) -> None:
        temporary_path = self._state_path.with_suffix(".new")
        temporary_path.write_text(json.dumps(asdict(self.state)))
        temporary_path.replace(self._state_path)

    def select_build(self, options: argparse.Namespace) -> None:
        """Set the programs and the environment of the processes that start from now on."""
        self.state.build_directory = str(options.build.absolute())
        self.state.environment = dict(entry.split("=", 1) for entry in options.env)
        self.processes.environment = self.state.environment
        self.save_state()

    def get_ldfs_command(self, build_directory: Path | None = None) -> list[object]:
        """By default, return the program of the running cluster."""
        program = Path(build_directory or self.state.build_directory, "bin/ldfs")
        return [program, "--config", self.config_path]

    def run_ldfs(self, *arguments: object, **options: Any) -> str:
        return run_command(*self.get_ldfs_command(), *arguments, **options)

    def start_script(
        self, name: str, *arguments: object, prefix: tuple[object, ...] = (), **options: Any
    ) -> subprocess.Popen[str]:
        """Start the module `name` of this package."""
        command = [*prefix, sys.executable, "-B", "-m", f"cluster_job.{name}", *arguments]
        environment = {
            "PYTHONPATH": str(Path(__file__).resolve().parents[1]),
            "LDFS_CONFIG": str(self.config_path),
        }
        return self.processes.start_process(name, command, environment=environment, **options)

    def start_echo_server(self) -> None:
        if not self.processes.get_pid("links"):
            self.start_script("links", self.listen_address, self.peers_path)

    def start_node(self, _argument: None = None) -> None:
        """Start this host's server, manager or mount unless it runs, and wait until it answers."""
        if not self.state.has_node or self.processes.get_pid("node"):
            return
        role = self.options.role
        if role == "client":
            self._detach_mount()
            self.mount_point.mkdir(exist_ok=True)
            command = [*self.get_ldfs_command(), "mount", "--foreground", self.mount_point]
        else:
            config_path = self.site_directory / f"{role}.toml"
            command = [self.get_ldfs_command()[0], role, "run", "--config", config_path]
        process = self.processes.start_process("node", command)
        deadline = time.monotonic() + NODE_START_TIMEOUT
        while not self._is_node_ready():
            if process.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(self.processes.read_last_log_line("node") or "no answer")
            time.sleep(0.1)

    def kill_node(self, _argument: None = None) -> None:
        self.processes.kill_processes("node")

    def remove_node(self, _argument: None = None) -> None:
        """End this host's part of the cluster, and delete its data."""
        self.processes.kill_processes(*STAGE_PROCESSES, "node")
        self._detach_mount()
        shutil.rmtree(self.site_directory, ignore_errors=True)
        if self.state.data_directory:
            shutil.rmtree(self.state.data_directory, ignore_errors=True)
        self.state.has_node, self.state.data_directory = False, ""
        self.state.recorder_arguments = []
        self.save_state()

    def _is_mounted(self) -> bool:
        path = str(self.mount_point.parent.resolve() / self.mount_point.name).replace(" ", r"\040")
        return f" {path} " in Path("/proc/self/mounts").read_text()

    def _detach_mount(self) -> None:
        if self._is_mounted():
            run_command("fusermount3", "-uz", self.mount_point)

    def _is_node_ready(self) -> bool:
        if self.options.role == "client":
            return self._is_mounted()
        with contextlib.suppress(OSError):
            socket.create_connection((self.name, METRICS_PORTS[self.options.role]), 1).close()
            return True
        return False


def run_command(*arguments: object, check: bool = True, timeout: float = COMMAND_TIMEOUT) -> str:
    """Return the standard output. With `check`, a failure raises its standard error."""
    command = list(map(str, arguments))
    result = subprocess.run(command, capture_output=True, text=True, check=False, timeout=timeout)
    if result.returncode != 0 and (check or not result.stdout):
        raise RuntimeError(f"{command[0]} exited with {result.returncode}: {result.stderr[-400:]}")
    return result.stdout
