"""What a host and its ldfs process use during a benchmark."""

import contextlib
import http.client
import json
import math
import os
import re
import socket
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

from cluster_job.host import METRICS_PORTS, Host

# In seconds.
SAMPLE_INTERVAL = 0.5
METRICS_TIMEOUT = 3
SERVED_BYTES_COUNTERS = ("ldfs_server_written_bytes_total", "ldfs_server_read_bytes_total")


def read_cpu_times() -> dict[str, float]:
    """Return seconds, summed over the cores. Stolen time was taken by the hypervisor."""
    with Path("/proc/stat").open() as file:
        ticks = list(map(int, file.readline().split()[1:9]))
    total, idle, stolen = sum(ticks), ticks[3] + ticks[4], ticks[7]
    parts = {"total": total, "busy": total - idle - stolen, "stolen": stolen}
    return {name: value / os.sysconf("SC_CLK_TCK") for name, value in parts.items()}


def read_metric_counters(host: Host) -> dict[str, float]:
    """Return the Prometheus counters of this host's node. Raise OSError if it does not answer."""
    port = METRICS_PORTS[host.options.role]
    with contextlib.closing(http.client.HTTPConnection(host.name, port, METRICS_TIMEOUT)) as client:
        client.request("GET", "/metrics")
        text = client.getresponse().read().decode()
    return {name: float(value) for name, value in re.findall(r"(?m)^(\w+_total) (\S+)$", text)}


class UsageMeter:
    def __init__(self, host: Host) -> None:
        self._host = host
        self._interface = ""
        self._first_counters: dict[str, float] = {}
        self._samples: list[dict[str, float]] = []
        self._stop_event = threading.Event()

    def start_measurement(self, peer_index: int) -> None:
        """Packets are counted on the interface that leads to the host `peer_index`."""
        address = socket.gethostbyname(self._host.names[peer_index])
        route = subprocess.check_output(["ip", "-json", "route", "get", address])
        self._interface = json.loads(route)[0]["dev"]
        self._first_counters = self._read_counters()
        self._take_sample()
        threading.Thread(target=self._sample_periodically, daemon=True).start()

    def finish_measurement(self, mid_run_period: list[float]) -> dict[str, Any]:
        """Return the counters' increases, and the CPU use and rate between the two Unix times."""
        self._stop_event.set()
        self._take_sample()
        first, last = (
            min(self._samples, key=lambda sample: abs(sample["time"] - moment))
            for moment in mid_run_period
        )
        if first is last:
            first, last = self._samples[0], self._samples[-1]
        total = max(last["total"] - first["total"], 1e-9)
        counters = self._read_counters()
        return {
            "increases": {
                name: counters[name] - value
                for name, value in self._first_counters.items()
                if name in counters
            },
            "busy_fraction": (last["busy"] - first["busy"]) / total,
            "stolen_fraction": (last["stolen"] - first["stolen"]) / total,
            "bytes_per_second": max(last.get("bytes", 0) - first.get("bytes", math.inf), 0)
            / (last["time"] - first["time"]),
            "peak_memory_bytes": counters.get("peak_memory_bytes", 0),
        }

    def _take_sample(self) -> None:
        sample = read_cpu_times()
        if self._host.options.role == "server":
            with contextlib.suppress(OSError, http.client.HTTPException):
                counters = read_metric_counters(self._host)
                sample["bytes"] = sum(counters[name] for name in SERVED_BYTES_COUNTERS)
        sample["time"] = time.time()
        self._samples.append(sample)

    def _sample_periodically(self) -> None:
        while not self._stop_event.wait(SAMPLE_INTERVAL):
            self._take_sample()

    def _read_counters(self) -> dict[str, float]:
        counters = {"host_cpu_seconds": read_cpu_times()["busy"]}
        for line in Path("/proc/net/dev").read_text().splitlines():
            name, _, values = line.partition(":")
            if name.strip() == self._interface:
                counters["packets"] = int(values.split()[1]) + int(values.split()[9])
        # A killed node has no counters.
        with contextlib.suppress(OSError, http.client.HTTPException):
            if pid := self._host.processes.get_pid("node"):
                fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                ticks = int(fields[11]) + int(fields[12])
                counters["process_cpu_seconds"] = ticks / os.sysconf("SC_CLK_TCK")
                for size in re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text()):
                    counters["peak_memory_bytes"] = int(size) << 10
                if self._host.options.role in METRICS_PORTS:
                    counters |= read_metric_counters(self._host)
        return counters
