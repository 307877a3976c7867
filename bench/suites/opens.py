"""What a checkpoint costs besides its data: opens, truncates, size queries and closes."""

import multiprocessing
import os
import select
import statistics
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from harness.cluster import Cluster
from harness.metrics import count_manager_requests
from suites.measurement import COMMAND_TIMEOUT_SECONDS, GIB, MIB, Figures, start_cluster
from suites.mount import RECORD_SIZE, start_mounts

SERVER_COUNT = 64
MOUNT_COUNT = 128
RANKS_PER_MOUNT = 8
RANK_COUNT = MOUNT_COUNT * RANKS_PER_MOUNT
PHASES = ("open", "write", "close")
SHARED_PATH = "job/step/state"
# Its end is past the first 64 stripes, so the file uses all groups.
LARGE_FILE_SIZE = 240 * MIB
SAMPLE_SECONDS = 1

Pipe = tuple[int, int]


def run_rank(rank: int, path: Path, flags: int, start_pipes: list[Pipe], end_pipe: Pipe) -> None:
    """Each phase starts when its pipe is closed, and ends with a byte in `end_pipe`."""
    for _, write_end in start_pipes:
        os.close(write_end)
    remaining_pipes = iter(start_pipes)

    def wait_for_next_phase() -> None:
        os.write(end_pipe[1], b".")
        os.read(next(remaining_pipes)[0], 1)

    wait_for_next_phase()
    descriptor = os.open(path, flags)
    wait_for_next_phase()
    os.pwrite(descriptor, bytes(RECORD_SIZE), rank * MIB)
    wait_for_next_phase()
    os.fsync(descriptor)
    os.close(descriptor)
    wait_for_next_phase()


def wait_for_ranks(end_pipe: Pipe) -> None:
    remaining_count = RANK_COUNT
    while remaining_count > 0:
        assert select.select([end_pipe[0]], [], [], COMMAND_TIMEOUT_SECONDS)[0], "a rank has failed"
        remaining_count -= len(os.read(end_pipe[0], remaining_count))


def read_thread_microseconds(cluster: Cluster, role: str) -> Counter[Path]:
    """Unlike the ticks of /proc/PID/stat, this resolves short phases. It leaves out etcd."""
    return Counter(
        {
            path: int(path.read_text().split()[0]) // 1000
            for name in cluster.get_node_names(role)
            for path in Path(f"/proc/{cluster.get_pid(name)}/task").glob("*/schedstat")
        }
    )


def read_costs(cluster: Cluster) -> dict[str, float]:
    return {
        "manager_requests": count_manager_requests(cluster),
        "manager_cpu_us": read_thread_microseconds(cluster, "manager").total(),
        "server_cpu_us": read_thread_microseconds(cluster, "server").total(),
    }


def measure_phases(cluster: Cluster, mounts: list[Path], name: str, flags: int) -> Figures:
    """All ranks open SHARED_PATH, write one record, and sync and close it, with barriers."""
    start_pipes = [os.pipe() for _ in range(len(PHASES) + 1)]
    end_pipe = os.pipe()
    ranks = [
        multiprocessing.Process(
            target=run_rank,
            args=(rank, mounts[rank % MOUNT_COUNT] / SHARED_PATH, flags, start_pipes, end_pipe),
            daemon=True,
        )
        for rank in range(RANK_COUNT)
    ]
    for process in ranks:
        process.start()
    wait_for_ranks(end_pipe)
    for phase, (_, write_end) in zip(PHASES, start_pipes, strict=False):
        start_costs = read_costs(cluster)
        start_time = time.monotonic()
        os.close(write_end)
        wait_for_ranks(end_pipe)
        yield f"{name}_{phase}_s", time.monotonic() - start_time
        for cost, total in read_costs(cluster).items():
            yield f"{name}_{phase}_{cost}_per_rank", (total - start_costs[cost]) / RANK_COUNT
    for descriptor in (start_pipes[-1][1], *end_pipe, *(pipe[0] for pipe in start_pipes)):
        os.close(descriptor)
    for process in ranks:
        process.join()
        assert process.exitcode == 0
    assert (mounts[0] / SHARED_PATH).stat().st_size == (RANK_COUNT - 1) * MIB + RECORD_SIZE


def measure_latency_ms(call: Callable[[], object], prepare: Callable[[], object] = list) -> float:
    """Return the median duration of `call`, each time after `prepare`."""
    durations: list[float] = []
    end_time = time.monotonic() + SAMPLE_SECONDS
    while time.monotonic() < end_time or len(durations) < 5:
        prepare()
        start_time = time.monotonic()
        call()
        durations.append(time.monotonic() - start_time)
    return 1000 * statistics.median(durations)


def measure_single_calls(cluster: Cluster, mount: Path, name: str, size: int) -> Figures:
    path = mount / "job" / "step" / name
    file = cluster.connect().open(f"/job/step/{name}")
    file.pwrite(b"x", size - 1)
    yield f"{name}_size_ms", measure_latency_ms(file.get_size)
    yield f"{name}_stat_ms", measure_latency_ms(path.stat)
    yield f"{name}_open_ms", measure_latency_ms(lambda: os.close(os.open(path, os.O_WRONLY)))

    def restore_size() -> None:
        file.pwrite(b"x", size - 1)
        assert file.get_size() == size  # It waits until all groups have finished the truncate.

    yield f"{name}_truncate_ms", measure_latency_ms(lambda: file.truncate(0), restore_size)


def measure_shared_file(_directory: Path) -> Figures:
    with (
        start_cluster(
            Path("/dev/shm"), servers=SERVER_COUNT, managers=3, capacity=GIB // 4
        ) as cluster,
        start_mounts(cluster, MOUNT_COUNT) as mounts,
    ):
        (mounts[0] / SHARED_PATH).parent.mkdir(parents=True)
        yield from measure_single_calls(cluster, mounts[0], "small", 1)
        yield from measure_single_calls(cluster, mounts[0], "large", LARGE_FILE_SIZE)
        flags = os.O_WRONLY | os.O_CREAT
        yield from measure_phases(cluster, mounts, "first", flags)
        (mounts[0] / SHARED_PATH).unlink()
        yield from measure_phases(cluster, mounts, "new", flags)
        yield from measure_phases(cluster, mounts, "existing", flags)
        yield from measure_phases(cluster, mounts, "truncated", flags | os.O_TRUNC)
