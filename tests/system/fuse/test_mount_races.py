"""Races between two mounts, whose bugs show only in some runs."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.process import wait_until

EXPLICIT_TIME = 10**18


@pytest.mark.xfail(reason="N822: the kernel's link count can reach 0", strict=False)
def test_link_finds_a_source_that_is_never_removed(start_cluster, start_mount):
    cluster = start_cluster(managers=3)
    mounts = [start_mount(cluster.config_path).path for _ in range(2)]
    (mounts[0] / "source").write_bytes(b"x")

    def link_repeatedly(rank):
        mount = mounts[rank % 2]
        directory = mount / f"rank-{rank}"
        directory.mkdir()
        for _ in range(100):
            os.link(mount / "source", directory / "first")
            assert list(directory.iterdir()) == [directory / "first"]
            (directory / "first").rename(directory / "second")
            assert list(directory.iterdir()) == [directory / "second"]
            (directory / "second").unlink()
            assert list(directory.iterdir()) == []

    with ThreadPoolExecutor(6) as executor:
        list(executor.map(link_repeatedly, range(6)))


def test_close_after_a_manager_outage_counts_a_write_after_a_remote_time_change(cluster, mounts):
    names = [f"file-{index}" for index in range(20)]
    files = [(mounts[0] / name).open("wb", buffering=0) for name in names]
    for name, file in zip(names, files, strict=True):
        file.write(b"x")
        os.utime(mounts[1] / name, ns=(EXPLICIT_TIME, EXPLICIT_TIME))
        os.pwrite(file.fileno(), b"y", 5 << 20)
    cluster.pause("manager-0")
    for file in files:
        os.fsync(file.fileno())
    cluster.resume("manager-0")
    cluster.wait_until_health()
    for file in files:
        file.close()

    def has_new_times():
        return all((mounts[1] / name).stat().st_mtime_ns != EXPLICIT_TIME for name in names)

    wait_until(has_new_times, "all files have the time of their last write", timeout=10)
