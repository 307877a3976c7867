"""The lines that the coordinator prints about a benchmark."""

import statistics
import time
from typing import Any

from cluster_job.breakdown import Breakdown, format_latencies
from cluster_job.host import Host
from cluster_job.samples import Series
from cluster_job.session import Session

MIB = 1 << 20
# Costs are given for this many bytes whatever the record size, so that runs are comparable.
REFERENCE_RECORD_SIZE = 47_008
MID_RUN_FRACTIONS = (0.2, 0.6)
# These counters are printed even if they are 0.
HEADLINE_COUNTERS = (
    "ldfs_manager_epoch_changes_total",
    "ldfs_manager_evictions_total",
    "ldfs_server_backfilled_bytes_total",
)


class RatePrinter:
    def __init__(self, session: Session, start_time: float, interval: float) -> None:
        self._session, self._start_time, self._interval = session, start_time, interval
        self._print_time, self._printed_bytes = start_time, 0

    def print_rate(self, progress_bytes: dict[int, int], running_count: int) -> None:
        now, byte_count = time.time(), sum(progress_bytes.values())
        if now < self._print_time + self._interval or running_count == 0:
            return
        rate = (byte_count - self._printed_bytes) / MIB / (now - self._print_time)
        self._session.print_line(
            f"  {now - self._start_time:4.0f} s {byte_count / 1e9:8.1f} GB {rate:7.0f} MiB/s "
            f"{running_count:5} hosts running"
        )
        self._print_time, self._printed_bytes = now, byte_count


def format_result(total: Any) -> list[str]:
    series = total["mib_per_second_series"]
    step = len(series) // 40 + 1
    rates = (statistics.mean(series[index : index + step]) for index in range(0, len(series), step))
    return [
        total["job"],
        f"RESULT {total['bytes'] / 1e9:.2f} GB in {total['seconds']:.1f} s: "
        f"{total['mib_per_second']:.0f} MiB/s, mid-run {total['mid_run_mib_per_second']:.0f}; "
        f"calls: median {total['p50_ms']:.1f} ms, p99 {total['p99_ms']:.0f}, "
        f"longest {total['max_ms']:.0f}; {total['errors']} errors; "
        f"{total['wrong_bytes']} wrong bytes in {total['compared_records']} records compared",
        f"MiB/s for each {step} s: " + " ".join(f"{rate:.0f}" for rate in rates),
    ]


def format_probe(host_name: str, latencies: list[float]) -> str:
    return (
        f"probe on {host_name}: {len(latencies)} writes of 4 KiB, median "
        f"{statistics.median(latencies) * 1000:.1f} ms, longest {max(latencies) * 1000:.0f} ms"
    )


def format_usage(host: Host, usages: dict[int, Any], total: Any, results: list[Any]) -> list[str]:
    state = host.state
    start_time, end_time = total["start_unix_ns"] / 1e9, total["end_unix_ns"] / 1e9
    mid_run = [start_time + (end_time - start_time) * fraction for fraction in MID_RUN_FRACTIONS]
    record_count = max(total["bytes"] / REFERENCE_RECORD_SIZE, 1)
    lines = []
    roles = {"servers": state.servers, "clients": state.clients, "managers": state.managers}
    series: dict[str, dict[str, Series]] = {}
    for role, indexes in roles.items():
        members = {host.names[index]: usages[index] for index in indexes if index in usages}
        series[role] = {name: Series(usage["samples"]) for name, usage in members.items()}
        if not members:
            continue
        packets, busy, user, system = (
            sum(item.get_increase(name, start_time, end_time) for item in series[role].values())
            / record_count
            for name in ("packets", "busy", "node_user", "node_system")
        )
        lines.append(
            f"{role}: for each {REFERENCE_RECORD_SIZE} bytes {packets:.1f} packets and "
            f"{busy * 1e6:.0f} us of CPU, of which {(user + system) * 1e6:.0f} in the "
            f"{'mount' if role == 'clients' else 'node'}; its peak memory "
            f"{max(usage['peak_memory_bytes'] for usage in members.values()) / MIB:.0f} MiB"
        )
    size = sum(item.get_increase("served_bytes", *mid_run) for item in series["servers"].values())
    rate = size / MIB / (mid_run[1] - mid_run[0])
    counters: dict[str, float] = dict.fromkeys(HEADLINE_COUNTERS, 0)
    for usage in usages.values():
        for name, increase in usage["increases"].items():
            if name.endswith("_total") and increase:
                counters[name] = counters.get(name, 0) + increase
    return [
        *Breakdown(results, series["servers"], series["clients"]).format_lines(),
        *format_latencies(usages.values()),
        *lines,
        f"mid-run rate, as the servers counted it: {rate:.0f} MiB/s",
        "counters: " + ", ".join(map(format_counter, counters.items())),
    ]


def format_counter(counter: tuple[str, float]) -> str:
    name, value = counter[0].removeprefix("ldfs_").removesuffix("_total"), counter[1]
    if name.endswith("_bytes"):
        return f"{name.removesuffix('_bytes')} {value / 1e9:.2f} GB"
    return f"{name} {value:.0f}"
