"""Samples of what a host has done so far, and their values between two times."""

import bisect
import contextlib
import os
from collections.abc import Iterable
from pathlib import Path

Sample = dict[str, float]
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_cpu_times() -> Sample:
    """Return seconds, summed over the cores. Stolen time was taken by the hypervisor."""
    with Path("/proc/stat").open() as file:
        ticks = list(map(int, file.readline().split()[1:9]))
    parts = {"total": sum(ticks), "idle": ticks[3], "iowait": ticks[4], "stolen": ticks[7]}
    parts["busy"] = parts["total"] - parts["idle"] - parts["iowait"] - parts["stolen"]
    return {name: value / TICKS_PER_SECOND for name, value in parts.items()}


def read_process_times(pid: int) -> list[float]:
    """Return the user and system seconds of a process, and then those of its reaped children."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return [int(field) / TICKS_PER_SECOND for field in fields[11:15]]


def read_time_with_children(pid: int) -> float:
    seconds = sum(read_process_times(pid))
    for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
        with contextlib.suppress(OSError):
            seconds += sum(read_process_times(int(child)))
    return seconds


def read_disk_time() -> float:
    """Return the seconds in which the most used block device had a request in progress."""
    lines = Path("/proc/diskstats").read_text().splitlines()
    return max((int(line.split()[12]) for line in lines), default=0) / 1000


def read_network_counters(interface: str) -> Sample:
    counters: Sample = {}
    for line in Path("/proc/net/dev").read_text().splitlines():
        name, _, text = line.partition(":")
        if name.strip() == interface:
            values = list(map(int, text.split()))
            counters = {"network_bytes": values[0] + values[8], "packets": values[1] + values[9]}
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, texts = (line.split() for line in lines if line.startswith("Tcp:"))
    return counters | {"retransmissions": int(texts[names.index("RetransSegs")])}


class Series:
    """The samples of one host, in the order of their "time". A sample can lack any other value."""

    def __init__(self, samples: Iterable[Sample]) -> None:
        self._columns: dict[str, tuple[list[float], list[float]]] = {}
        for sample in samples:
            for name, value in sample.items():
                times, values = self._columns.setdefault(name, ([], []))
                times.append(sample["time"])
                values.append(value)

    def get_value(self, name: str, time: float) -> float:
        return interpolate(*self._columns.get(name, ([0], [0])), time)

    def get_increase(self, name: str, start_time: float, end_time: float) -> float:
        return self.get_value(name, end_time) - self.get_value(name, start_time)

    def get_cpu_fraction(self, name: str, start_time: float, end_time: float) -> float:
        total = self.get_increase("total", start_time, end_time)
        return self.get_increase(name, start_time, end_time) / total if total else 0

    def find_time(self, name: str, value: float) -> float:
        """Return the time at which the counter `name` reached `value`."""
        times, values = self._columns[name]
        return interpolate(values, times, value)


def interpolate(inputs: list[float], outputs: list[float], position: float) -> float:
    index = bisect.bisect_left(inputs, position)
    if index in (0, len(inputs)):
        return outputs[min(index, len(inputs) - 1)]
    fraction = (position - inputs[index - 1]) / (inputs[index] - inputs[index - 1])
    return outputs[index - 1] + fraction * (outputs[index] - outputs[index - 1])
