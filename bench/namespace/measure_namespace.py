#!/usr/bin/env python3
"""Measures creates, lookups, unlinks, a failover and a restart of all managers.

It starts a local cluster with three managers in DIRECTORY, and stops it at the end. The steps
`fill`, `rates` and `checkpoint` add files, which later runs on the same DIRECTORY keep. The calls
are those of the client's namespace layer, without size queries; "opens" are as ldfs_open().
"""

import argparse
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from measure_manager import Cluster, print_result, read_memory_mib, read_pid

STEPS = ("fill", "rates", "lookups", "checkpoint", "outages")
MAX_TIMED_FILE_COUNT = 1_000_000


class Benchmark:
    def __init__(self, build_directory: Path, directory: Path, saturating_flags: list[str]) -> None:
        self.cluster = Cluster(build_directory, directory)
        self.program = build_directory / "bin/namespace_load"
        self.saturating_flags = saturating_flags
        self.leader_pid: int | None = None
        self.count_path = directory / "file_count"
        self.file_count = int(self.count_path.read_text()) if self.count_path.exists() else 0

    def run_load(self, call: str, first: int, end: int, *flags: str) -> dict[str, Any]:
        config = self.cluster.directory / "client.toml"
        command = [self.program, config, call, first, end, *flags]
        start_times = self.read_cpu_microseconds()
        result: dict[str, Any] = json.loads(subprocess.check_output(list(map(str, command))))
        for name, time_us in self.read_cpu_microseconds().items():
            result[name] = round((time_us - start_times[name]) / result["count"], 1)
        return result

    def read_cpu_microseconds(self) -> dict[str, float]:
        """Return the CPU time of the leader, and that of its main thread."""
        if self.leader_pid is None:
            return {}
        times = {
            int(path.parent.name): int(path.read_text().split()[0]) / 1000
            for path in Path(f"/proc/{self.leader_pid}/task").glob("*/schedstat")
        }
        return {"leader_us": sum(times.values()), "main_us": times[self.leader_pid]}

    def create_files(self, max_count: int, *flags: str) -> dict[str, Any]:
        result = self.run_load("create", self.file_count, self.file_count + max_count, *flags)
        self.file_count += result["count"]
        self.count_path.write_text(str(self.file_count))
        return result

    def find_leader(self) -> Path:
        managers = json.loads(self.cluster.run("status", "--json", check=False).stdout)["managers"]
        index = [manager["state"] for manager in managers].index("leader")
        return self.cluster.list_nodes("manager")[index]

    def measure_outage(self, managers: list[Path], restarts: bool) -> float:
        """Kill `managers`, and return the seconds until a create has succeeded."""
        self.cluster.kill_nodes(managers)
        start_time = time.monotonic()
        if restarts:
            self.cluster.start_nodes(managers)
        self.create_files(1)
        return round(time.monotonic() - start_time, 2)

    def measure_single_calls(self, suffix: str = "") -> None:
        print_result(f"one create{suffix}", **self.create_files(10_000, "--seconds=1"))
        print_result(f"one open{suffix}", **self.create_files(10_000, "--seconds=1", "--open"))
        lookups = self.run_load("lookup", 0, self.file_count, "--seconds=1")
        print_result(f"one lookup{suffix}", **lookups)

    def measure_rates(self) -> None:
        flags = self.saturating_flags
        self.measure_single_calls()
        print_result("opens", **self.create_files(MAX_TIMED_FILE_COUNT, "--open", *flags))
        first_file = self.file_count
        print_result("creates", **self.create_files(MAX_TIMED_FILE_COUNT, *flags))
        unlinks = self.run_load("unlink", first_file, self.file_count, "--seconds=60", *flags)
        print_result("unlinks", **unlinks)
        self.file_count = first_file
        self.count_path.write_text(str(self.file_count))

    def measure_lookups(self) -> None:
        for count in (self.file_count, 10_000):
            lookups = self.run_load("lookup", 0, count, *self.saturating_flags)
            print_result(f"lookups of {count} names", **lookups)

    def measure_during_checkpoint(self) -> None:
        """Each checkpoint has 256 writers, and the next one starts when it ends."""
        is_measuring = True

        def write_checkpoints() -> None:
            while is_measuring:
                self.cluster.run("bench", "checkpoint", "/state", "--writers=256", "--size=4GiB")
                self.cluster.run("rm", "/state")

        with ThreadPoolExecutor() as executor:
            checkpoints = executor.submit(write_checkpoints)
            try:
                while self.cluster.run("stat", "/state", check=False).returncode != 0:
                    assert not checkpoints.done(), checkpoints.exception()
                self.measure_single_calls(" during a checkpoint")
            finally:
                is_measuring = False
            checkpoints.result()

    def measure_outages(self) -> None:
        leader = self.find_leader()
        print_result("memory", files=self.file_count, **read_memory_mib(leader))
        print_result("failover", seconds=self.measure_outage([leader], restarts=False))
        print_result("rejoin", seconds=self.cluster.measure_start([leader]))
        managers = self.cluster.list_nodes("manager")
        print_result("restart of all", seconds=self.measure_outage(managers, restarts=True))

    def run_step(self, step: str, file_count: int) -> None:
        self.leader_pid = None if step == "outages" else read_pid(self.find_leader())
        if step == "fill":
            creates = self.create_files(file_count, "--seconds=3600", *self.saturating_flags)
            print_result("fill", **creates, **read_memory_mib(self.find_leader()))
        elif step == "rates":
            self.measure_rates()
        elif step == "lookups":
            self.measure_lookups()
        elif step == "checkpoint":
            self.measure_during_checkpoint()
        else:
            self.measure_outages()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--build", type=Path, default=Path("build/release"))
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--depth", type=int, default=200, help="the concurrent calls of a thread")
    parser.add_argument("--files", type=int, default=100_000, help="of the step `fill`")
    parser.add_argument("--steps", nargs="+", choices=STEPS, default=STEPS)
    options = parser.parse_args()
    saturating_flags = [f"--threads={options.threads}", f"--depth={options.depth}"]
    benchmark = Benchmark(options.build, options.directory, saturating_flags)
    flags = [f"--servers={options.servers}", "--managers=3", "--capacity=16GiB"]
    try:
        benchmark.cluster.run("cluster", "up", options.directory, *flags)
        for step in options.steps:
            benchmark.run_step(step, options.files)
    finally:
        benchmark.cluster.run("cluster", "down", options.directory)


if __name__ == "__main__":
    main()
