"""A log keeps every acknowledged record, whole and in order, while appenders and servers fail."""

import itertools
import multiprocessing
import random
import re
import time
from pathlib import Path

import pytest

from campaigns import SEED, count_rounds
from harness.cluster import Cluster

STRIPE_SIZE = 4096


def make_record(writer: int, number: int) -> bytes:
    length = max(40, STRIPE_SIZE - (writer * 7919 + number * 104729) % STRIPE_SIZE)
    return (b"<" + b"%d.%d," % (writer, number) * length)[: length - 1] + b">"


def append_records(path: Path, history_path: Path, writer: int) -> None:
    with path.open("ab", buffering=0) as log, history_path.open("ab", buffering=0) as history:
        for number in itertools.count():
            start_time = time.monotonic_ns()
            log.write(make_record(writer, number))
            line = b"%d %d %d %d" % (writer, number, start_time, time.monotonic_ns())
            history.write(line.ljust(63) + b"\n")  # SIGKILL can cut a line that crosses a page.


def check_log(contents: bytes, history: str) -> None:
    offsets = {}
    offset = 0
    while offset < len(contents):
        header = re.compile(rb"<(\d+)\.(\d+),").match(contents, offset)
        assert header, f"no record starts at offset {offset}"
        key = int(header[1]), int(header[2])
        assert contents.startswith(make_record(*key), offset), f"record {key} is partial"
        assert key not in offsets, f"record {key} is duplicated"
        offsets[key] = offset
        offset += len(make_record(*key))
    calls = []
    for line in history.splitlines():
        writer, number, start_time, end_time = map(int, line.split())
        assert (writer, number) in offsets, f"acknowledged record {writer, number} is missing"
        calls.append((offsets[writer, number], start_time, end_time))
    latest_start_time = 0
    for offset, start_time, end_time in sorted(calls):
        assert end_time >= latest_start_time, f"the record at offset {offset} follows a later one"
        latest_start_time = max(latest_start_time, start_time)


@pytest.mark.parametrize(
    ("numbers", "message"), [([0], "missing"), ([0, 1, 1], "duplicated"), ([1, 0], "follows")]
)
def test_checker_rejects_a_wrong_log(numbers: list[int], message: str) -> None:
    with pytest.raises(AssertionError, match=message):
        check_log(b"".join(make_record(1, number) for number in numbers), "1 0 0 1\n1 1 2 3")


def test_log_survives_killed_appenders(
    cluster: Cluster, mounts: list[Path], tmp_path: Path
) -> None:
    generator = random.Random(SEED)
    history_path = tmp_path / "history"
    writers = itertools.count(1)
    for _ in count_rounds():
        cluster.run("put", "-", "/log", f"--stripe-size={STRIPE_SIZE}", input="")
        history_path.write_text("")
        server = generator.choice(cluster.get_node_names("server"))
        appenders: list[multiprocessing.Process] = []
        try:
            for step in range(60):
                arguments = generator.choice(mounts) / "log", history_path, next(writers)
                appenders.append(multiprocessing.Process(target=append_records, args=arguments))
                appenders[-1].start()
                time.sleep(generator.uniform(0, 0.1))
                if step >= 3:
                    appenders[step - 3].kill()
                if step == 20:
                    generator.choice([cluster.kill, cluster.terminate])(server)
        finally:
            for appender in appenders:
                appender.kill()
            for appender in appenders:
                appender.join(60)
        assert all(appender.exitcode != 1 for appender in appenders), "an append failed"
        if generator.random() < 0.3:
            cluster.wipe_disk(server)
        cluster.start(server)
        cluster.wait_until_health()
        assert history_path.read_text()
        check_log((mounts[0] / "log").read_bytes(), history_path.read_text())
