"""A job truncates one file, writes it, overwrites it and restores it, while one server fails.

Every rank is a thread of a client host. The ranks saturate the servers' capped links.
tests/system/run_overwrite.py runs this module.
"""

import contextlib
import json
import os
import random
import resource
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from faults.hosts import Configuration, IsolatedCluster
from harness.client import Client, File
from harness.process import wait_until

PATH = "/checkpoint"
RECORD_SIZE = 47_008
HEADER_SIZE = 512
PHASES = ["open", "checkpoint", "overwrite", "restore"]
FAULTS = ["kill", "pause"]
FAILING_SERVER = "server-0"
QUEUE_SIZE = "2mb"


@dataclass(frozen=True)
class Job:
    rank_count: int = 4000
    clients_per_host: int = 4
    records_per_rank: int = 4
    link_rate: str = "200mbit"
    fault: str = "kill"
    failure_phase: str = "checkpoint"

    def get_file_size(self) -> int:
        return HEADER_SIZE + self.rank_count * self.records_per_rank * RECORD_SIZE


def make_bytes(phase: str, offset: int) -> bytes:
    return random.Random(f"{phase} {offset}").randbytes(RECORD_SIZE if offset else HEADER_SIZE)


class Rank:
    def __init__(self, job: Job, number: int, client: Client) -> None:
        self.job = job
        self.number = number
        self.client = client
        self.file: File | None = None

    def list_offsets(self, phase: str) -> list[int]:
        """Return the offsets of the records, which are another host's in each phase."""
        count = self.job.rank_count
        first_record = (self.number + PHASES.index(phase) * (count // 3 + 1)) % count
        records = range(first_record, count * self.job.records_per_rank, count)
        offsets = [HEADER_SIZE + record * RECORD_SIZE for record in records]
        offsets.insert(len(offsets) // 2, 0)  # The headers thus meet saturated links.
        return offsets

    def run_phase(self, phase: str, report_progress: Callable[[], None]) -> None:
        if phase != "checkpoint":
            if self.file:
                self.file.close()
            flags = os.O_CREAT | os.O_TRUNC if phase == "open" else 0
            self.file = self.client.open(PATH, os.O_RDWR | flags)
        if not self.file:
            raise ValueError("the file is not open")
        if phase == "open":
            report_progress()
            return
        for offset in self.list_offsets(phase):
            if phase != "restore":
                self.file.pwrite(make_bytes(phase, offset), offset)
                report_progress()
                continue
            expected = make_bytes("overwrite", offset)
            if self.file.pread(len(expected), offset) != expected:
                raise ValueError(f"wrong bytes at offset {offset}")
        if phase == "restore" and (size := self.file.get_size()) != self.job.get_file_size():
            raise ValueError(f"size {size}, expected {self.job.get_file_size()}")


def run_host_phase(ranks: list[Rank], phase: str) -> None:
    """Print one line after a third of the calls, and one with the errors at the end."""
    call_count = len(ranks) * (1 if phase == "open" else ranks[0].job.records_per_rank)
    finished_calls = threading.Semaphore(0)
    barrier = threading.Barrier(len(ranks))

    def run_rank(rank: Rank) -> None:
        barrier.wait()
        rank.run_phase(phase, finished_calls.release)

    with ThreadPoolExecutor(len(ranks)) as executor:
        futures = [executor.submit(run_rank, rank) for rank in ranks]
        for _ in range(call_count // 3):
            while not finished_calls.acquire(timeout=0.1) and not all(f.done() for f in futures):
                pass
            if all(future.done() for future in reversed(futures)):
                break
        print("progress", flush=True)
    errors = [str(error) for future in futures if (error := future.exception())]
    print(json.dumps(errors), flush=True)


def run_host(job: Job, rank_numbers: range) -> None:
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    sys.setswitchinterval(1)  # Each thread that waits for the GIL wakes at this interval.
    os.nice(10)  # The servers share this machine's cores.
    clients = [Client(Path(os.environ["LDFS_CONFIG"])) for _ in range(job.clients_per_host)]
    ranks = [Rank(job, number, clients[number % len(clients)]) for number in rank_numbers]
    for line in sys.stdin:
        run_host_phase(ranks, line.strip())


@contextlib.contextmanager
def start_hosts(cluster: IsolatedCluster, job: Job) -> Iterator[list[subprocess.Popen[str]]]:
    with contextlib.ExitStack() as stack:
        hosts = []
        for index, name in enumerate(cluster.client_hosts):
            bounds = [job.rank_count * i // len(cluster.client_hosts) for i in (index, index + 1)]
            command = [sys.executable, "-m", "faults.overwrite", json.dumps(vars(job)), *bounds]
            host = subprocess.Popen(
                [*cluster.network.get_command_prefix(name), *map(str, command)],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
                env=cluster.environment,
            )
            hosts.append(stack.enter_context(host))
        yield hosts


def read_lines(hosts: list[subprocess.Popen[str]]) -> list[str]:
    return [host.stdout.readline() for host in hosts if host.stdout]


def run_job(directory: Path, job: Job) -> dict[str, Any]:
    directory.mkdir(parents=True)
    capacity = f"{max(2 * job.get_file_size() >> 20, 256)}MiB"
    cluster = IsolatedCluster(directory, Configuration(2, False, "", server_capacity=capacity))
    cluster.start_nodes()
    cluster.add_servers(len(cluster.unused_servers))
    wait_until(lambda: len(cluster.get_status()["servers"]) == len(cluster.servers), "all servers")
    cluster.wait_until_health()
    with cluster.connect() as client:  # A sparse old checkpoint of twice the size.
        file = client.open(PATH)
        for offset in range(0, 2 * job.get_file_size(), job.get_file_size() // 50):
            file.pwrite(b"old" * 1000, offset)
    for server in cluster.servers:
        cluster.network.limit_rate(server, job.link_rate, QUEUE_SIZE)

    failures, seconds = [], {}
    with start_hosts(cluster, job) as hosts:
        for phase in PHASES:
            start_time = time.monotonic()
            for host in hosts:
                print(phase, file=host.stdin, flush=True)
            read_lines(hosts[:1])
            if phase == job.failure_phase:
                (cluster.kill if job.fault == "kill" else cluster.pause)(FAILING_SERVER)
            read_lines(hosts[1:])
            errors = Counter(error for line in read_lines(hosts) for error in json.loads(line))
            seconds[phase] = round(time.monotonic() - start_time, 1)
            failures += [f"{phase}: {n} ranks: {error}" for error, n in errors.most_common(5)]
            if errors:
                break
            if phase == job.failure_phase:
                (cluster.start if job.fault == "kill" else cluster.resume)(FAILING_SERVER)
    return {"seconds": seconds, "failures": failures + cluster.find_crash_reports()}


def main() -> None:
    """The arguments are a Job in JSON, then a directory or the bounds of a client host's ranks."""
    job = Job(**json.loads(sys.argv[1]))
    if len(sys.argv) > 3:
        run_host(job, range(int(sys.argv[2]), int(sys.argv[3])))
    elif os.getpid() != 1:
        sys.exit("a trial changes its network and mounts; start it with run_isolated()")
    else:
        print(json.dumps(run_job(Path(sys.argv[2]), job)))


if __name__ == "__main__":
    main()
