"""The lines that the coordinator prints about a benchmark."""

import collections
import statistics
import time
from typing import Any

from cluster_job.host import State
from cluster_job.session import Session

MIB = 1 << 20
# Costs are given for this many bytes whatever the record size, so that runs are comparable.
REFERENCE_RECORD_SIZE = 47_008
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


def format_result(total: Any, results: list[Any]) -> list[str]:
    end_times = sorted(
        ((result["end_unix_ns"] - total["start_unix_ns"]) / 1e9, result["host"])
        for result in results
    )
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
        f"hosts end: median {end_times[len(end_times) // 2][0]:.1f} s, "
        f"95% {end_times[len(end_times) * 95 // 100][0]:.1f} s, last "
        + ", ".join(f"{seconds:.1f} s ({name})" for seconds, name in end_times[:-4:-1]),
        f"MiB/s for each {step} s: " + " ".join(f"{rate:.0f}" for rate in rates),
    ]


def format_probe(host_name: str, latencies: list[float]) -> str:
    return (
        f"probe on {host_name}: {len(latencies)} writes of 4 KiB, median "
        f"{statistics.median(latencies) * 1000:.1f} ms, longest {max(latencies) * 1000:.0f} ms"
    )


def format_usage(state: State, usages: dict[int, Any], byte_count: int) -> list[str]:
    record_count = max(byte_count / REFERENCE_RECORD_SIZE, 1)
    lines = []
    counters: dict[str, float] = dict.fromkeys(HEADLINE_COUNTERS, 0)
    groups = {"servers": state.servers, "clients": state.clients, "managers": state.managers}
    for group, indexes in groups.items():
        members = [usages[index] for index in indexes if index in usages]
        if not members:
            continue
        totals: dict[str, float] = collections.defaultdict(float)
        for member in members:
            for name, increase in member["increases"].items():
                totals[name] += increase
        counters |= {
            name: total for name, total in totals.items() if name.endswith("_total") and total
        }
        busy = [member["busy_fraction"] for member in members]
        stolen = [member["stolen_fraction"] for member in members]
        lines.append(
            f"{group}: mid-run CPU median {statistics.median(busy):.0%}, max {max(busy):.0%} "
            f"(stolen {statistics.median(stolen):.0%}, {max(stolen):.0%}); for each "
            f"{REFERENCE_RECORD_SIZE} bytes {totals['packets'] / record_count:.1f} packets and "
            f"{totals['host_cpu_seconds'] / record_count * 1e6:.0f} us of CPU, of which "
            f"{totals['process_cpu_seconds'] / record_count * 1e6:.0f} in the "
            f"{'mount' if group == 'clients' else 'node'}; its peak memory "
            f"{max(member['peak_memory_bytes'] for member in members) / MIB:.0f} MiB"
        )
    served_rate = sum(usage["bytes_per_second"] for usage in usages.values()) / MIB
    lines.append(f"mid-run rate, as the servers counted it: {served_rate:.0f} MiB/s")
    return [*lines, "counters: " + ", ".join(map(format_counter, counters.items()))]


def format_counter(counter: tuple[str, float]) -> str:
    name, value = counter[0].removeprefix("ldfs_").removesuffix("_total"), counter[1]
    if name.endswith("_bytes"):
        return f"{name.removesuffix('_bytes')} {value / 1e9:.2f} GB"
    return f"{name} {value:.0f}"
