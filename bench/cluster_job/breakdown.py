"""Where the time of a benchmark went: its phases, what the hosts did, and which ones were last."""

import collections
import itertools
import re
import statistics
from collections.abc import Iterable, Mapping
from typing import Any

from cluster_job.samples import Series

# A server counts as finished once it has served this part of its bytes.
FINISHED_FRACTION = 0.99
# In seconds. A server's idle time is attributed in steps of this length.
STEP = 0.25
LAST_HOST_COUNT = 3
PHASES = {
    "opens": "last_open_unix_ns",
    "reads or writes": "last_call_unix_ns",
    "closes": "end_unix_ns",
}
CPU_USES = {
    "ranks": "ranks",
    "ldfs": "node_user",
    "its system calls": "node_system",
    "stolen": "stolen",
    "waiting for the disk": "iowait",
}


def get_quantile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(len(ordered) * fraction), len(ordered) - 1)]


def format_latencies(usages: Iterable[Any]) -> list[str]:
    """Return the buckets of the servers' histograms that hold the median and the p99."""
    counts: dict[str, dict[float, float]] = collections.defaultdict(
        lambda: collections.defaultdict(float)
    )
    for usage in usages:
        for name, increase in usage["increases"].items():
            if match := re.fullmatch(r'ldfs_server_(\w+)_latency_seconds_bucket{le="(.+)"}', name):
                counts[match[1]][float(match[2])] += increase
    lines = []
    for kind, buckets in counts.items():
        if total := max(buckets.values()):
            median, slowest = (
                1000 * min(bound for bound, count in buckets.items() if count >= fraction * total)
                for fraction in (0.5, 0.99)
            )
            lines.append(
                f"{total:.0f} {kind} requests in the servers: median up to {median:g} ms, "
                f"p99 up to {slowest:g} ms"
            )
    return lines


class Breakdown:
    """`results` are those of `ldfs bench`. The series are by host name."""

    def __init__(
        self, results: list[Any], servers: Mapping[str, Series], clients: Mapping[str, Series]
    ) -> None:
        self._results, self._servers, self._clients = results, servers, clients
        self._start_time = min(result["start_unix_ns"] for result in results) / 1e9
        end_times = [result["end_unix_ns"] / 1e9 for result in results]
        self._tail_time, self._end_time = get_quantile(end_times, 0.9), max(end_times)

    def format_lines(self) -> list[str]:
        lines = [
            self._format_phase(f"clients' {name}", [result[key] / 1e9 for result in self._results])
            for name, key in PHASES.items()
        ]
        if end_times := self._find_server_end_times():
            lines.append(self._format_phase("servers' work", end_times))
        for role, hosts in {"servers": self._servers, "clients": self._clients}.items():
            if hosts:
                lines.append(f"{role} until 90% had closed: {self._format_uses(hosts.values())}")
        return [*lines, *self._format_last_clients(), *self._format_longest_backlogs()]

    def _format_phase(self, name: str, end_times: list[float]) -> str:
        half, most, last = (
            get_quantile(end_times, fraction) - self._start_time for fraction in (0.5, 0.9, 1)
        )
        return f"end of the {name}: half {half:.1f} s, 90% {most:.1f} s, last {last:.1f} s"

    def _find_server_end_times(self) -> list[float]:
        return [
            series.find_time(
                "served_bytes",
                series.get_value("served_bytes", self._start_time) + FINISHED_FRACTION * size,
            )
            for series in self._servers.values()
            if (size := series.get_increase("served_bytes", self._start_time, self._end_time)) > 0
        ]

    def _list_step_times(self, end_time: float) -> list[float]:
        step_count = int((end_time - self._start_time) / STEP) + 1
        return [
            self._start_time + (end_time - self._start_time) * index / step_count
            for index in range(step_count + 1)
        ]

    def _format_uses(self, hosts: Iterable[Series]) -> str:
        """Return the shares of all cores' time, and how long the disks were in use."""
        seconds: dict[str, float] = collections.defaultdict(float)
        disk_fractions = []
        period = (self._start_time, self._tail_time)
        for series in hosts:
            for name in (*CPU_USES.values(), "busy", "total"):
                seconds[name] += series.get_increase(name, *period)
            disk_fractions.append(series.get_increase("disk", *period) / (period[1] - period[0]))
            for begin, end in itertools.pairwise(self._list_step_times(self._tail_time)):
                has_backlog = series.get_value("backlog_bytes", (begin + end) / 2) > 0
                name = "idle with a backlog" if has_backlog else "idle"
                seconds[name] += series.get_increase("idle", begin, end)
        own_seconds = seconds["ranks"] + seconds["node_user"] + seconds["node_system"]
        uses = {label: seconds[name] for label, name in CPU_USES.items()}
        uses["network stack and other processes"] = seconds["busy"] - own_seconds
        uses |= {name: seconds[name] for name in ("idle with a backlog", "idle")}
        total = max(seconds["total"], 1e-9)
        shares = ", ".join(f"{name} {value / total:.0%}" for name, value in uses.items() if value)
        return f"{shares}; disk in use {statistics.mean(disk_fractions):.0%}"

    def _format_load(self, series: Series, end_time: float) -> str:
        busy, stolen = (
            series.get_cpu_fraction(name, self._start_time, end_time) for name in ("busy", "stolen")
        )
        return f"busy {busy:.0%}, stolen {stolen:.0%}"

    def _format_last_clients(self) -> list[str]:
        sizes = {result["host"]: result["bytes"] for result in self._results}
        times: dict[str, float] = {
            result["host"]: result["end_unix_ns"] / 1e9 for result in self._results
        }
        return [
            f"last client {name}: {times[name] - self._start_time:.1f} s, "
            f"{sizes[name] / max(statistics.median(sizes.values()), 1):.2f} times the median "
            f"bytes, {self._format_load(self._clients[name], times[name])}"
            for name in sorted(times, key=times.__getitem__, reverse=True)[:LAST_HOST_COUNT]
            if name in self._clients
        ]

    def _format_longest_backlogs(self) -> list[str]:
        """A client waits for the servers at which its requests are queued."""
        times = self._list_step_times(self._end_time)
        backlogs = {
            name: sum(series.get_value("backlog_bytes", time) for time in times)
            for name, series in self._servers.items()
        }
        sizes = {
            name: series.get_increase("network_bytes", self._start_time, self._end_time)
            for name, series in self._servers.items()
        }
        return [
            f"server {name}: {backlogs[name] / sum(backlogs.values()):.0%} of all backlog, "
            f"{sizes[name] / max(statistics.median(sizes.values()), 1):.2f} times the median "
            f"traffic, {self._format_load(self._servers[name], self._end_time)}"
            for name in sorted(backlogs, key=backlogs.__getitem__, reverse=True)[:LAST_HOST_COUNT]
            if backlogs[name]
        ]
