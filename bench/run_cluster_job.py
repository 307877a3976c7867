#!/usr/bin/env python3
"""Writes, restores and overwrites a checkpoint on a new cluster of many hosts.

Run `init` once, and copy the site directory to all hosts. Then run each further stage on all hosts
at about the same time. Every phase of a stage ends with a barrier and has a timeout.

  start       starts the nodes and waits until the cluster is healthy
  model       runs the traffic model, which bounds the checkpoint on this network
  checkpoint  writes the file
  restore     reads and compares it with another rank count
  overwrite   deletes it, and starts recorded overwrites in the background; inject faults meanwhile
  verify      waits for the overwrites, reads their file, and checks the history
  restart     on one host: starts its node again after a fault
"""

import argparse
import resource
import sys
import time
from collections.abc import Callable
from pathlib import Path

from cluster_job.barrier import Barrier, PhaseError
from cluster_job.host import CHECKPOINT_PATH, Host

BARRIER_PORT = 7392
# In seconds. A command times out before its barrier, so that the error names its host.
BARRIER_MARGIN = 10


class Job:
    def __init__(self, host: Host) -> None:
        self._host = host
        self._options = host.options
        address = (host.coordinator, BARRIER_PORT)
        self._barrier = Barrier(host.name, address, len(host.hosts), self._options.setup_timeout)

    def start_cluster(self) -> None:
        self._run_phase("start", self._host.start_node)
        self._run_phase("health", self._host.wait_until_healthy)
        self._run_phase("connectivity", self._host.connect_to_servers)

    def run_model(self) -> None:
        try:
            self._run_phase("model start", self._host.start_model_server)
            rates = self._run_phase(
                "model", lambda: self._host.run_model_client(self._barrier.start_time)
            )
        finally:
            self._host.stop_model_server()
        self._run_phase("model end", lambda: None)
        if self._host.is_coordinator:
            print(f"traffic model: {sum(map(float, rates)):.0f} MiB/s", flush=True)

    def run_benchmark(self, command: str) -> None:
        results = self._run_phase(
            command, lambda: self._host.run_benchmark(command, self._barrier.start_time)
        )
        paths = [self._options.output / f"{command}-{index}.json" for index in range(len(results))]
        for path, result in zip(paths, results, strict=True):
            path.write_text(result)
        self._run_on_coordinator("bench", "merge", *paths)
        for path in paths:
            path.unlink()

    def start_overwrite(self) -> None:
        self._run_on_coordinator("rm", CHECKPOINT_PATH)
        self._run_phase("overwrite start", self._host.start_overwrite)

    def verify_history(self) -> None:
        self._run_phase("overwrite", self._host.wait_for_overwrite)
        self._run_phase("final read", self._host.read_overwritten_file)
        self._run_on_coordinator("check", "verify", self._options.history)

    def _run_on_coordinator(self, *arguments: object) -> None:
        def run_command() -> None:
            if self._host.is_coordinator:
                self._host.run_ldfs(*arguments, stdout=None)

        self._run_phase(f"ldfs {arguments[0]}", run_command)

    def _run_phase(self, name: str, action: Callable[[], str | None]) -> list[str]:
        start_time = time.monotonic()
        results = self._barrier.run_phase(name, action, self._options.timeout + BARRIER_MARGIN)
        if self._host.is_coordinator:
            print(f"phase {name}: {time.monotonic() - start_time:.1f} s", flush=True)
        return results


LOCAL_STAGES = {"init": Host.write_site, "restart": Host.start_node}
STAGES: dict[str, Callable[[Job], None]] = {
    "start": Job.start_cluster,
    "model": Job.run_model,
    "checkpoint": lambda job: job.run_benchmark("checkpoint"),
    "restore": lambda job: job.run_benchmark("restore"),
    "overwrite": Job.start_overwrite,
    "verify": Job.verify_history,
}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_option = parser.add_argument
    add_option("stages", nargs="+", choices=[*LOCAL_STAGES, *STAGES])
    add_option(
        "--hosts-file",
        type=Path,
        required=True,
        help="the coordinator, 3 managers, the servers, then the clients",
    )
    add_option("--host", required=True, help="this host's name in that file")
    add_option("--servers", type=int, required=True)
    add_option("--site", type=Path, required=True, help="the directory of `ldfs cluster init`")
    add_option("--output", type=Path, required=True, help="this host's directory for logs")
    add_option("--history", type=Path, default="/var/tmp/ldfs-history")
    add_option("--server-data", type=Path, default="/var/tmp/ldfs-data")
    add_option("--manager-data", type=Path, default="/var/tmp/ldfs-data")
    add_option("--ldfs", default="ldfs")
    add_option("--model", default="traffic_model")
    add_option("--model-setup-time", type=float, default=5, help="seconds for its connections")
    add_option("--writers", type=int, default=4000)
    add_option("--readers", type=int, default=3000)
    add_option("--size", default="2TB")
    add_option("--overwrite-size", default="20GB")
    add_option("--overwrite-duration", default="60s")
    add_option(
        "--setup-timeout",
        type=float,
        default=90,
        help="seconds until all hosts and nodes must be up",
    )
    add_option("--timeout", type=float, default=300, help="seconds for each phase")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    options.output.mkdir(parents=True, exist_ok=True)
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    host = Host(options)
    job = None
    try:
        for stage in options.stages:
            if stage in LOCAL_STAGES:
                LOCAL_STAGES[stage](host)
            else:
                job = job or Job(host)
                STAGES[stage](job)
    except PhaseError as error:
        sys.exit(str(error) if host.is_coordinator else 1)


if __name__ == "__main__":
    main()
