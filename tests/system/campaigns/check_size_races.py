"""Concurrent appends, writes, extensions and truncates have a linearization while nodes fail."""

import contextlib
import dataclasses
import math
import os
import random
import signal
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
    start_time: float = math.inf
    end_time: float = math.inf
    has_failed: bool = False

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
    """A failed call takes effect wholly or not at all; a failed resize not after its return."""
    if not calls:
        return initial == final
    first_end_time = min(call.end_time for call in calls)
    return any(
        is_linearizable(contents, calls[:index] + calls[index + 1 :], final)
        for index, call in enumerate(calls)
        if call.start_time <= first_end_time
        for contents in [apply_call(initial, call), *[initial] * call.has_failed]
    )


def may_be_overtaken(call: Call, calls: list[Call]) -> bool:
    """Whether `call` is a write whose range another call may have changed after its start."""
    end = call.offset + call.length
    return call.kind == "write" and any(
        other.kind == "append"
        or (other.kind == "truncate" and other.offset < end)
        or (other.kind == "write" and call.offset - other.length < other.offset < end)
        for other in calls
        if other is not call and other.end_time > call.start_time
    )


def generate_calls(generator: random.Random, call_count: int) -> list[Call]:
    kinds = generator.choices(
        ["append", "truncate", "write", "fallocate"], [2, 2, 1, 1], k=call_count
    )
    calls = []
    for value, kind in enumerate(kinds, 1):
        near_boundary = generator.choice([1, 1, 2, 3, 64]) * STRIPE_SIZE + generator.randint(-1, 1)
        anywhere = generator.randint(1, generator.choice([1, 2, 4, 70]) * STRIPE_SIZE)
        offset = generator.choice([near_boundary, anywhere, anywhere])
        length = generator.choice([generator.randint(1, STRIPE_SIZE), STRIPE_SIZE])
        if kind == "write":  # Only a write within one stripe is atomic.
            length = min(length, STRIPE_SIZE - offset % STRIPE_SIZE)
        calls.append(Call(kind, offset, length, value))
    return calls


def run_call(call: Call, descriptor: int, append_descriptor: int) -> None:
    if call.kind == "append":
        assert os.write(append_descriptor, call.make_data()) == call.length
    elif call.kind == "write":
        assert os.pwrite(descriptor, call.make_data(), call.offset) == call.length
    elif call.kind == "truncate":
        os.ftruncate(descriptor, call.offset)
    else:
        os.posix_fallocate(descriptor, 0, call.offset)


def run_calls(path: Path, calls: list[Call], barrier: threading.Barrier, delay: float) -> None:
    descriptors = [os.open(path, os.O_WRONLY | flags) for flags in (0, os.O_APPEND)]
    barrier.wait()
    time.sleep(delay)
    for call in calls:
        call.start_time = time.monotonic()
        try:
            run_call(call, *descriptors)
        except OSError:
            call.has_failed = True
        if not call.has_failed or call.kind in ("truncate", "fallocate"):
            call.end_time = time.monotonic()
    for descriptor in descriptors:
        with contextlib.suppress(OSError):
            os.close(descriptor)


def inject_fault(generator: random.Random, cluster: Cluster, mount: Mount) -> None:
    server = generator.choice(cluster.get_node_names("server"))
    fault = generator.choices(
        ["pause_server", "kill_server", "pause_mount", "kill_mount"], [8, 1, 4, 8]
    )[0]
    duration = generator.uniform(0, generator.choice([0.03] * 9 + [2]))
    time.sleep(generator.uniform(0, generator.choice([0.002, 0.02])))
    if fault == "pause_server":
        cluster.pause(server)
        time.sleep(duration)
        cluster.resume(server)
    elif fault == "kill_server":
        cluster.kill(server)
        cluster.start(server)
        cluster.wait_until_health()
    elif fault == "pause_mount":
        mount.process.send_signal(signal.SIGSTOP)
        time.sleep(duration)
        mount.process.send_signal(signal.SIGCONT)
    else:
        mount.kill()


def test_checker_rejects_a_lost_append() -> None:
    calls = [Call("truncate", 0, 0, 1, 0, 1), Call("append", 0, 1, 2, 2, 3)]
    assert is_linearizable(b"old", calls, b"\2")
    assert not is_linearizable(b"old", calls, b"")


def test_checker_rejects_a_partial_truncate() -> None:
    calls = [Call("truncate", 0, 0, 1, 0, 1, has_failed=True)]
    assert is_linearizable(b"old", calls, b"old")
    assert is_linearizable(b"old", calls, b"")
    assert not is_linearizable(b"old", calls, b"o\0d")


def test_size_changes_are_linearizable(cluster: Cluster, start_mount: Callable[..., Mount]) -> None:
    generator = random.Random(SEED)
    mounts = [start_mount(cluster.config_path) for _ in range(3)]
    for _ in count_rounds():
        stripe_count = generator.choice([1, 3, 70])
        initial = "x" * generator.choice(
            [0, STRIPE_SIZE, generator.randrange(stripe_count * STRIPE_SIZE)]
        )
        cluster.run("put", "-", "/file", f"--stripe-size={STRIPE_SIZE}", input=initial)
        calls = generate_calls(generator, generator.randint(3, 6))
        barrier = threading.Barrier(len(mounts) + 1, timeout=60)
        with ThreadPoolExecutor(len(mounts)) as executor:
            futures = []
            for index, mount in enumerate(mounts):
                delay = generator.uniform(0, generator.choice([0, 0.002, 0.02]))
                own_calls = calls[index :: len(mounts)]
                path = mount.path / "file"
                futures.append(executor.submit(run_calls, path, own_calls, barrier, delay))
            barrier.wait()
            inject_fault(generator, cluster, mounts[0])
        for future in futures:
            future.result()
        if mounts[0].process.returncode is not None:
            mounts[0] = start_mount(cluster.config_path)
            surviving_calls = [call for index, call in enumerate(calls) if index % len(mounts)]
        else:
            surviving_calls = calls
        # Only a write that overlaps a concurrent call may be refused.
        for call in surviving_calls:
            assert not call.has_failed or may_be_overtaken(call, calls), (call, calls)
        final = (mounts[1].path / "file").read_bytes()
        assert is_linearizable(initial.encode(), calls, final), (len(initial), calls, len(final))
