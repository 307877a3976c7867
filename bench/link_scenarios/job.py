"""One `ldfs bench` under `ldfs run`, on the mounts of a cluster."""

import dataclasses
import json
import math
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path

from harness.build import LDFS_PROGRAM
from link_scenarios.cluster import Cluster

RECORD_BYTES = 47008
TIMEOUT_SECONDS = 300


@dataclasses.dataclass
class Workload:
    path: str
    ranks: int
    records_per_rank: int
    list_length: int
    mounts: Sequence[Path]
    seed: int = 1

    @classmethod
    def make_default(cls, cluster: Cluster, path: str = "/state", seed: int = 1) -> "Workload":
        options = cluster.options
        sizes = (options.ranks, options.records_per_rank, options.list_length)
        return cls(path, *sizes, cluster.mounts, seed)

    def get_size(self) -> int:
        return self.ranks * self.records_per_rank * RECORD_BYTES


class Job:
    """`mode` is `checkpoint`, or `restore`, which has three quarters as many ranks."""

    def __init__(
        self, cluster: Cluster, mode: str, workload: Workload, start_time: int = 0
    ) -> None:
        self.start_time = start_time or math.ceil(time.time() + 0.7)
        ranks = workload.ranks
        command = [
            *(*cluster.client.prefix, str(LDFS_PROGRAM), "run", f"--job={workload.path}", "--"),
            *(str(LDFS_PROGRAM), "bench", mode, workload.path, "--json"),
            f"--writers={ranks}" if mode == "checkpoint" else f"--readers={ranks * 3 // 4}",
            f"--size={workload.get_size()}",
            f"--seed={workload.seed}",
            f"--list-length={workload.list_length}",
            f"--start-at={self.start_time}",
            *(f"--posix={mount}" for mount in workload.mounts),
        ]
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE)

    def wait_for_seconds(self) -> float:
        """Return the job's duration. Raise after a failed call or a wrong byte."""
        report = json.loads(self.process.communicate(timeout=TIMEOUT_SECONDS)[0])
        if report["errors"] or report["wrong_bytes"]:
            raise RuntimeError(
                f"{report['errors']} failed calls and {report['wrong_bytes']} wrong bytes:"
                f" {report.get('first_error')}"
            )
        return float(report["seconds"])
