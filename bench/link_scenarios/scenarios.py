"""Each scenario yields figures. A ratio is a measured time over its ideal."""

import dataclasses
import functools
import operator
import random
import statistics
import sys
import time
from collections.abc import Callable

from harness.process import wait_until
from link_scenarios.cluster import Cluster, sum_metric
from link_scenarios.faults import FAULTS, Fault
from link_scenarios.job import Job, Workload
from suites.measurement import MIB, Figures


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def measure_restore(cluster: Cluster, workload: Workload, lost_servers: float = 0) -> float:
    seconds = Job(cluster, "restore", workload).wait_for_seconds()
    return seconds / cluster.compute_ideal_seconds(workload.get_size(), lost_servers)


def measure_checkpoint(fault: Fault | None, cluster: Cluster) -> Figures:
    """A checkpoint in which `fault` starts, and `rounds` restores while it lasts."""
    options, workload = cluster.options, Workload.make_default(cluster)
    byte_count, initial_count = 2 * workload.get_size(), cluster.count_epoch_changes()
    fault_seconds = options.fault_fraction * cluster.compute_ideal_seconds(byte_count)
    job = Job(cluster, "checkpoint", workload)
    sleep_until(job.start_time + fault_seconds)
    lost_servers = fault(cluster, cluster.servers[0], options.percent) if fault else 0
    ideal_seconds = cluster.compute_ideal_seconds(byte_count, lost_servers, fault_seconds)
    yield "checkpoint_ratio", job.wait_for_seconds() / ideal_seconds
    if all(host.process for host in cluster.managers):  # A dead leader's count is lost.
        yield "epoch_changes", cluster.count_epoch_changes() - initial_count
    for _ in range(options.rounds):
        yield "restore_ratio", measure_restore(cluster, workload, lost_servers)


def run_beside(cluster: Cluster, background: Workload, workload: Workload) -> tuple[float, float]:
    """Start `workload` 1 s after `background`, verify both, and return their durations."""
    background_job = Job(cluster, "checkpoint", background)
    job = Job(cluster, "checkpoint", workload, background_job.start_time + 1)
    durations = background_job.wait_for_seconds(), job.wait_for_seconds()
    measure_restore(cluster, background)
    measure_restore(cluster, workload)
    return durations


def measure_small_job(cluster: Cluster) -> Figures:
    """8 ranks with one record in flight beside a checkpoint, against twice their time alone."""
    workload = Workload("/small", 8, 60 * cluster.options.rounds, 0, cluster.mounts[:2])
    background = dataclasses.replace(Workload.make_default(cluster), mounts=cluster.mounts[2:])
    alone = Job(cluster, "checkpoint", dataclasses.replace(workload, path="/alone"))
    ideal_seconds = 2 * alone.wait_for_seconds()
    background_seconds, seconds = run_beside(cluster, background, workload)
    yield "small_job_ratio", seconds / ideal_seconds
    total_bytes = 2 * (background.get_size() + workload.get_size())
    yield "checkpoint_ratio", background_seconds / cluster.compute_ideal_seconds(total_bytes)


def measure_few_mounts(cluster: Cluster) -> Figures:
    """32 ranks on one mount beside a checkpoint on the others, against half of the cluster."""
    workload = Workload("/narrow", 32, 40 * cluster.options.rounds, 178, cluster.mounts[:1])
    background = dataclasses.replace(Workload.make_default(cluster), mounts=cluster.mounts[1:])
    background_seconds, seconds = run_beside(cluster, background, workload)
    yield "small_job_ratio", seconds / cluster.compute_ideal_seconds(4 * workload.get_size())
    total_bytes = 2 * (background.get_size() + workload.get_size())
    yield "checkpoint_ratio", background_seconds / cluster.compute_ideal_seconds(total_bytes)


def measure_rebuild(fault: Fault, cluster: Cluster) -> Figures:
    """The copying that restores redundancy on an idle cluster, from its first byte."""
    workload = Workload.make_default(cluster)
    Job(cluster, "checkpoint", workload).wait_for_seconds()
    cluster.wait_until_settled()
    live_bytes = sum(server["live_bytes"] for server in cluster.get_status()["servers"])
    if cluster.options.percent:  # So that the copying lasts long enough to measure.
        cluster.options.link_megabits *= cluster.options.percent / 100
        cluster.repair_faults()
    lost_servers = fault(cluster, cluster.servers[0], 0)
    lost_bytes = live_bytes * lost_servers / len(cluster.servers)
    count_bytes = functools.partial(
        sum_metric, cluster.servers, "ldfs_server_backfilled_bytes_total"
    )
    initial_bytes = count_bytes()
    wait_until(lambda: count_bytes() > initial_bytes + MIB, "the copying has started")
    start_time, initial_sent_bytes = time.monotonic(), cluster.list_sent_bytes()
    wait_until(lambda: not cluster.get_status()["groups"]["degraded"], "no group is degraded")
    seconds = time.monotonic() - start_time
    yield "rebuild_ratio", seconds / cluster.compute_ideal_seconds(lost_bytes, lost_servers)
    max_sent_bytes = max(map(operator.sub, cluster.list_sent_bytes(), initial_sent_bytes))
    yield "busiest_link_use", max_sent_bytes * 8 / (cluster.options.link_megabits * 1e6) / seconds
    yield "copied_over_lost_bytes", (count_bytes() - initial_bytes) / lost_bytes
    cluster.options.link_megabits /= (cluster.options.percent or 100) / 100
    for server in cluster.servers:
        server.limit_link(cluster.options.link_megabits)
    yield "restore_ratio", measure_restore(cluster, workload, lost_servers)


def measure_rotation(cluster: Cluster) -> Figures:
    """`rounds` checkpoints on full disks, some with a random fault, which ends after the restore.

    The oldest checkpoint is deleted as the next starts.
    """
    options, generator = cluster.options, random.Random(cluster.options.seed)
    workloads: list[Workload] = []
    durations, used_fractions = [], []
    for index in range(options.rounds):
        workloads.append(workload := Workload.make_default(cluster, f"/state-{index}", index))
        job = Job(cluster, "checkpoint", workload)
        sleep_until(job.start_time)
        if len(workloads) > options.retained_checkpoints:
            (cluster.mounts[0] / workloads.pop(0).path.lstrip("/")).unlink()
        description = "no fault"
        if has_fault := generator.random() < options.fault_probability:
            name, server = generator.choice(list(FAULTS)), generator.choice(cluster.servers)
            percent, fraction = 100 ** generator.random(), generator.random()
            description = f"{name} of {server.name}, {percent:.1f}%, at {fraction:.2f}"
            ideal_seconds = cluster.compute_ideal_seconds(2 * workload.get_size())
            sleep_until(job.start_time + fraction * ideal_seconds)
            FAULTS[name](cluster, server, percent)
        durations.append(job.wait_for_seconds())
        print(time.strftime("%T"), index, f"{durations[-1]:.2f} s, {description}", file=sys.stderr)
        if has_fault or (index + 1) % options.restore_interval == 0:
            measure_restore(cluster, workload)
        if has_fault:
            cluster.repair_faults()
        cluster.wait_until_settled()
        status = cluster.get_status()
        used_fractions.append(status["used_bytes"] / status["capacity_bytes"])
    for workload in workloads:
        measure_restore(cluster, workload)
    median_seconds = statistics.median(durations)
    yield "used_fraction", statistics.median(used_fractions)
    yield "median_ratio", median_seconds / cluster.compute_ideal_seconds(2 * workload.get_size())
    yield "slowest_over_median", max(durations) / median_seconds


Scenario = Callable[[Cluster], Figures]

# Each with its overrides of the default options.
SCENARIOS: dict[str, tuple[Scenario, str]] = {
    "healthy": (functools.partial(measure_checkpoint, None), ""),
    **{
        name: (
            functools.partial(measure_checkpoint, fault),
            "percent=10,gso_segments=1" if name.endswith("_loss") else "percent=10",
        )
        for name, fault in FAULTS.items()
    },
    "small_job": (measure_small_job, ""),
    "few_mounts": (measure_few_mounts, "mounts=33,records_per_rank=712"),
    "server_rebuild": (
        functools.partial(measure_rebuild, FAULTS["server_power"]),
        "grace_seconds=5,percent=20",
    ),
    "rack_rebuild": (functools.partial(measure_rebuild, FAULTS["rack_power"]), "grace_seconds=5"),
    "rotation": (
        measure_rotation,
        "rounds=96,records_per_rank=134,link_megabits=100,gso_segments=1,capacity_mib=240",
    ),
}
