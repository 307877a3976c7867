"""Concurrent appends, writes, extensions and one truncate must have a linearization."""

import dataclasses
import os
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from campaigns import SEED, count_rounds
from harness.cluster import Cluster
from harness.mount import Mount

STRIPE_SIZE = 4096


@dataclasses.dataclass
class Call:
    kind: str
    offset: int
    length: int
    value: int
    start_time: float = 0
    end_time: float = 0

    def make_data(self) -> bytes:
        return bytes([self.value]) * self.length


def apply_call(contents: bytes, call: Call) -> bytes:
    if call.kind == "append":
        return contents + call.make_data()
    extended = contents.ljust(call.offset, b"\0")
    if call.kind == "write":
        return extended[: call.offset] + call.make_data() + extended[call.offset + call.length :]
    return extended[: call.offset] if call.kind == "truncate" else extended


def is_linearizable(initial: bytes, calls: list[Call], final: bytes) -> bool:
    if not calls:
        return initial == final
    first_end_time = min(call.end_time for call in calls)
    return any(
        is_linearizable(apply_call(initial, call), calls[:index] + calls[index + 1 :], final)
        for index, call in enumerate(calls)
        if call.start_time <= first_end_time
    )


def generate_calls(generator: random.Random, call_count: int) -> list[Call]:
    kinds = generator.choices(["append", "append", "write", "fallocate"], k=call_count)
    kinds[generator.randrange(call_count)] = generator.choice(["truncate", "append"])
    calls = []
    for value, kind in enumerate(kinds, 1):
        near_boundary = generator.randint(1, 3) * STRIPE_SIZE + generator.randint(-1, 1)
        anywhere = generator.randint(1, generator.choice([2, 4, 40]) * STRIPE_SIZE)
        offset = generator.choice([near_boundary, anywhere, anywhere])
        length = generator.choice([generator.randint(1, STRIPE_SIZE), STRIPE_SIZE])
        if kind == "write":  # Only a write within one stripe is atomic.
            length = min(length, STRIPE_SIZE - offset % STRIPE_SIZE)
        calls.append(Call(kind, offset, length, value))
    return calls


def run_calls(path: Path, calls: list[Call], barrier: threading.Barrier, delay: float) -> None:
    with path.open("r+b", buffering=0) as file, path.open("ab", buffering=0) as appender:
        barrier.wait()
        time.sleep(delay)
        for call in calls:
            call.start_time = time.monotonic()
            if call.kind == "append":
                appender.write(call.make_data())
            elif call.kind == "write":
                os.pwrite(file.fileno(), call.make_data(), call.offset)
            elif call.kind == "truncate":
                file.truncate(call.offset)
            else:
                os.posix_fallocate(file.fileno(), 0, call.offset)
            call.end_time = time.monotonic()


def test_checker_rejects_a_lost_append() -> None:
    calls = [Call("truncate", 0, 0, 1, 0, 1), Call("append", 0, 1, 2, 2, 3)]
    assert is_linearizable(b"old", calls, b"\2")
    assert not is_linearizable(b"old", calls, b"")


def test_size_changes_are_linearizable(cluster: Cluster, start_mount: Callable[..., Mount]) -> None:
    generator = random.Random(SEED)
    paths = [start_mount(cluster.config_path).path / "file" for _ in range(3)]
    for _ in count_rounds():
        initial = "x" * generator.choice([0, STRIPE_SIZE, generator.randrange(3 * STRIPE_SIZE)])
        cluster.run("put", "-", "/file", f"--stripe-size={STRIPE_SIZE}", input=initial)
        calls = generate_calls(generator, generator.randint(3, 6))
        barrier = threading.Barrier(len(paths), timeout=60)
        with ThreadPoolExecutor(len(paths)) as executor:
            futures = []
            for index, path in enumerate(paths):
                delay = generator.uniform(0, generator.choice([0, 0.002, 0.02]))
                own_calls = calls[index :: len(paths)]
                futures.append(executor.submit(run_calls, path, own_calls, barrier, delay))
            server = generator.choice(cluster.get_node_names("server"))
            time.sleep(generator.uniform(0, 0.02))
            cluster.pause(server)
            time.sleep(generator.uniform(0, 0.03))
            cluster.resume(server)
        for future in futures:
            future.result()
        assert is_linearizable(initial.encode(), calls, paths[0].read_bytes()), calls
