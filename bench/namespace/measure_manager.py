#!/usr/bin/env python3
"""Measures `ldfs manager recover`, and the managers' memory and restart time, with many files.

It creates a local cluster in DIRECTORY unless one is there, and stops it at the end.
"""

import argparse
import json
import os
import re
import resource
import select
import shutil
import signal
import subprocess
import time
from pathlib import Path

MIB = 1 << 20


class Cluster:
    def __init__(self, build_directory: Path, directory: Path) -> None:
        self.program = build_directory / "bin/ldfs"
        self.directory = directory

    def run(self, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[bytes]:
        command = [self.program, "--config", self.directory / "client.toml", *arguments]
        return subprocess.run(list(map(str, command)), capture_output=True, check=check)

    def list_nodes(self, role: str) -> list[Path]:
        return sorted(self.directory.glob(f"{role}-[0-9]*"))

    def start_nodes(self, nodes: list[Path]) -> None:
        for node in nodes:
            self.run("cluster", "start", self.directory, node.name)

    def kill_nodes(self, nodes: list[Path]) -> None:
        for node in nodes:
            descriptor = os.pidfd_open(read_pid(node))
            signal.pidfd_send_signal(descriptor, signal.SIGKILL)
            select.select([descriptor], [], [])
            os.close(descriptor)

    def measure_start(self, managers: list[Path]) -> float:
        """Start `managers`, and return the seconds until the cluster is healthy."""
        start_time = time.monotonic()
        self.start_nodes(managers)
        while True:
            status = json.loads(self.run("status", "--json", check=False).stdout)
            states = {manager["state"] for manager in status["managers"]}
            if status["health"] == "ok" and "leader" in states:
                return round(time.monotonic() - start_time, 1)
            time.sleep(0.1)


def read_pid(node: Path) -> int:
    return int((node / "pid").read_text())


def read_memory_mib(manager: Path) -> dict[str, int]:
    """Return the memory of a manager and its etcd member, whose file pages can be evicted."""
    pid = read_pid(manager)
    etcd_pid = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()[0]
    memory = {}
    for name, process in (("manager", pid), ("etcd", etcd_pid)):
        status = Path(f"/proc/{process}/status").read_text()
        for field, kib in re.findall(r"(RssAnon|VmHWM):\s*(\d+)", status):
            memory[f"{name}_{field}"] = int(kib) // 1024
    return memory


def print_result(name: str, **values: object) -> None:
    print(json.dumps({"step": name, **values}), flush=True)


def measure_recovery(cluster: Cluster) -> None:
    managers = cluster.list_nodes("manager")
    for manager in managers:
        shutil.rmtree(manager / "data", ignore_errors=True)
    start_time = time.monotonic()
    command = [cluster.program, "manager", "recover", "--config", managers[0] / "manager.toml"]
    summary = json.loads(subprocess.check_output([*map(str, command), "--json"]))
    seconds = round(time.monotonic() - start_time, 1)
    peak_mib = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss // 1024
    print_result("recover", seconds=seconds, largest_process_mib=peak_mib, **summary)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--build", type=Path, default=Path("build/release"))
    parser.add_argument("--files", type=int, default=1_000_000, help="for a new cluster")
    parser.add_argument("--managers", type=int, default=1, help="for a new cluster")
    options = parser.parse_args()
    cluster = Cluster(options.build, options.directory)
    try:
        if not options.directory.exists():
            flags = ["--servers=4", f"--managers={options.managers}", "--capacity=16GiB"]
            cluster.run("cluster", "up", options.directory, *flags)
            program = options.build / "bin/create_files"
            subprocess.check_call(
                [program, options.directory / "client.toml", "0", str(options.files)]
            )
            cluster.run("cluster", "down", options.directory)
        cluster.start_nodes(cluster.list_nodes("server"))
        measure_recovery(cluster)
        managers = cluster.list_nodes("manager")
        print_result("first start", seconds=cluster.measure_start(managers))
        for name, nodes in (("restart of one", managers[-1:]), ("restart of all", managers)):
            print_result("memory", **read_memory_mib(managers[0]))
            cluster.kill_nodes(nodes)
            print_result(name, seconds=cluster.measure_start(nodes))
        cache_bytes = sum(path.stat().st_size for path in managers[0].glob("data/namespace/*"))
        status = json.loads(cluster.run("status", "--json").stdout)
        print_result(
            "size",
            metadata_mib=status["metadata_bytes"] // MIB,
            cache_mib=cache_bytes // MIB,
        )
    finally:
        cluster.run("cluster", "down", options.directory)


if __name__ == "__main__":
    main()
