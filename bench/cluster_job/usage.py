"""What a host and its ldfs process use during a benchmark."""

import contextlib
import http.client
import json
import re
import socket
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

from cluster_job import samples
from cluster_job.host import METRICS_PORTS, Host

# In seconds.
SAMPLE_INTERVAL = 0.5
METRICS_TIMEOUT = 3
# Each value of a sample is the sum of these metrics.
SAMPLED_METRICS = {
    "served_bytes": ("ldfs_server_written_bytes_total", "ldfs_server_read_bytes_total"),
    "replicated_bytes": ("ldfs_server_replicated_bytes_total",),
    "backfilled_bytes": ("ldfs_server_backfilled_bytes_total",),
    "backlog_bytes": ("ldfs_server_backlog_bytes",),
    "service_seconds": (
        "ldfs_server_write_latency_seconds_sum",
        "ldfs_server_read_latency_seconds_sum",
    ),
    "epoch_changes": ("ldfs_server_epoch_changes_total", "ldfs_manager_epoch_changes_total"),
}


def read_metrics(host: Host) -> dict[str, float]:
    """Return the Prometheus metrics of this host's node, or nothing if it does not answer."""
    port = METRICS_PORTS.get(host.options.role)
    if not port:
        return {}
    try:
        with contextlib.closing(
            http.client.HTTPConnection(host.name, port, METRICS_TIMEOUT)
        ) as client:
            client.request("GET", "/metrics")
            text = client.getresponse().read().decode()
    except (OSError, http.client.HTTPException):
        return {}
    return {name: float(value) for name, value in re.findall(r"(?m)^(ldfs_\S+) (\S+)$", text)}


class UsageMeter:
    def __init__(self, host: Host) -> None:
        self._host = host
        self._interface = ""
        self._first_metrics: dict[str, float] = {}
        self._samples: list[samples.Sample] = []
        self._stop_event = threading.Event()
        self._thread = threading.Thread(target=self._sample_periodically, daemon=True)

    def start_measurement(self, peer_index: int) -> None:
        """Packets are counted on the interface that leads to the host `peer_index`."""
        address = socket.gethostbyname(self._host.names[peer_index])
        route = subprocess.check_output(["ip", "-json", "route", "get", address])
        self._interface = json.loads(route)[0]["dev"]
        self._first_metrics = self._take_sample()
        self._thread.start()

    def finish_measurement(self, _argument: None) -> dict[str, Any]:
        """Return the samples, the increases of the node's counters, and its peak memory."""
        self._stop_event.set()
        self._thread.join()
        metrics = self._take_sample()
        return {
            "samples": self._samples,
            "increases": {
                name: metrics[name] - value
                for name, value in self._first_metrics.items()
                if name in metrics and (name.endswith("_total") or "_bucket{" in name)
            },
            "peak_memory_bytes": self._read_peak_memory(),
        }

    def _take_sample(self) -> dict[str, float]:
        """Return the node's metrics."""
        metrics = read_metrics(self._host)
        sample = {"time": time.time(), "disk": samples.read_disk_time()}
        sample |= samples.read_cpu_times() | samples.read_network_counters(self._interface)
        for key, names in SAMPLED_METRICS.items():
            if values := [metrics[name] for name in names if name in metrics]:
                sample[key] = sum(values)
        # A process can exit at any time.
        with contextlib.suppress(OSError):
            if pid := self._host.processes.get_pid("node"):
                sample["node_user"], sample["node_system"] = samples.read_process_times(pid)[:2]
        with contextlib.suppress(OSError, ValueError):
            if pid := self._host.processes.get_pid("benchmark"):
                sample["ranks"] = samples.read_time_with_children(pid)
        self._samples.append({name: round(value, 3) for name, value in sample.items()})
        return metrics

    def _sample_periodically(self) -> None:
        while not self._stop_event.wait(SAMPLE_INTERVAL):
            self._take_sample()

    def _read_peak_memory(self) -> int:
        with contextlib.suppress(OSError):
            if pid := self._host.processes.get_pid("node"):
                for size in re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text()):
                    return int(size) << 10
        return 0
