"""Overlapping writers on a cluster in which nothing fails, but one server's network is capped.

Usage: congestion.py DIRECTORY WORKLOAD RATE QUEUE_SIZE SECONDS
"""

import os
import sys
import time
from dataclasses import dataclass
from pathlib import Path

from faults.hosts import Configuration, IsolatedCluster
from harness.process import wait_until

CLIENT_HOST_COUNT = 8


@dataclass(frozen=True)
class ContendedConfiguration(Configuration):
    def get_client_options(self) -> list[list[str]]:
        return [[f"--workload={self.contended_workload}", "--timeout=60s"]] * CLIENT_HOST_COUNT


def main() -> None:
    if os.getpid() != 1:
        sys.exit("a trial changes its network and mounts; start it with run_isolated()")
    directory, workload, rate, queue_size, seconds = sys.argv[1:]
    Path(directory).mkdir(parents=True)
    configuration = ContendedConfiguration(2, False, workload)
    cluster = IsolatedCluster(Path(directory), configuration)
    cluster.start_nodes()
    cluster.wait_until_health()
    server = cluster.servers[0]
    cluster.start(*cluster.client_hosts)
    wait_until(lambda: cluster.get_history_size() > 0, "the clients have started")
    cluster.run("server", "drain", server)
    cluster.run("server", "resume", server)
    cluster.network.limit_rate(server, rate, queue_size)
    time.sleep(float(seconds))  # The duration of the load; no condition ends it.
    cluster.terminate(*cluster.client_hosts)
    cluster.kill("collector-0")
    arguments = ["check", "verify", cluster.history_directory, "--json", "--no-failures"]
    print(cluster.run(*arguments, expected_status=None, timeout=None).stdout)


if __name__ == "__main__":
    main()
