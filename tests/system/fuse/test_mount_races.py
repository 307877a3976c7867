"""Races between two mounts, whose bugs show only in some runs."""

import contextlib
import functools
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.load import run_workloads
from harness.mount import WITHOUT_TRACING
from harness.mount_scripts import run_script
from harness.process import wait_until

EXPLICIT_TIME = 10**18
MISSES_KNOWN_LINK = pytest.mark.xfail(
    reason="N910: a known name gets no alias", strict=False, raises=FileNotFoundError
)


@contextlib.contextmanager
def query_link_count(path, thread_count, max_link_count):
    """Each reply gives the kernel a link count."""

    def query_repeatedly(stop_event):
        while not stop_event.is_set():
            assert 1 <= path.stat().st_nlink <= max_link_count

    with run_workloads(*[query_repeatedly] * thread_count):
        yield


@pytest.mark.parametrize("removal", ["unlink", "rename"])
def test_link_finds_its_source_beside_removals_and_stat_calls(cluster, start_mount, removal):
    mount = start_mount(cluster.config_path).path
    (mount / "source").touch()

    def link_repeatedly(rank):
        directory = mount / f"rank-{rank}"
        directory.mkdir()
        for _ in range(100):
            os.link(mount / "source", directory / "link")
            if removal == "rename":
                (directory / "other").touch()
                (directory / "other").rename(directory / "link")
            (directory / "link").unlink()

    with query_link_count(mount / "source", 2, max_link_count=3), ThreadPoolExecutor(2) as executor:
        list(executor.map(link_repeatedly, range(2)))
    assert (mount / "source").stat().st_nlink == 1


@pytest.mark.skipif(os.geteuid() != 0, reason="only root's mount can trace all callers")
@pytest.mark.parametrize(
    ("prefix", "queries_link"),
    [
        pytest.param((), False, id="unlink"),
        pytest.param((), True, id="stat_and_unlink", marks=MISSES_KNOWN_LINK),
        pytest.param(
            WITHOUT_TRACING,
            False,
            id="untraceable",
            marks=pytest.mark.xfail(
                reason="N910: the lookup of an unlink equals any other",
                strict=False,
                raises=FileNotFoundError,
            ),
        ),
    ],
)
def test_link_finds_its_source_beside_removals_of_remote_links(
    cluster, start_mount, prefix, queries_link
):
    mounts = [start_mount(cluster.config_path, prefix=prefix).path for _ in range(2)]
    (mounts[0] / "source").touch()

    def link_repeatedly(rank):
        linking_mount = mounts[min(rank, 1)]
        (mounts[0] / f"rank-{rank}").mkdir()
        for _ in range(100):
            os.link(linking_mount / "source", linking_mount / f"rank-{rank}" / "link")
            link = mounts[0] / f"rank-{rank}" / "link"
            if queries_link:
                link.lstat()
            link.unlink()

    with (
        query_link_count(mounts[0] / "source", 4, max_link_count=5),
        ThreadPoolExecutor(4) as executor,
    ):
        list(executor.map(link_repeatedly, range(4)))


@pytest.mark.skipif(os.geteuid() != 0, reason="only root's mount can trace all callers")
@MISSES_KNOWN_LINK
def test_link_finds_an_appended_file_after_the_removal_of_a_remote_link(cluster, mounts):
    """Each append makes the kernel discard the link counts of the pending lookups."""

    def append_repeatedly(file, stop_event):
        while not stop_event.is_set():
            file.write(b"x")

    def delay_manager(stop_event):
        while not stop_event.wait(0.02):
            cluster.pause("manager-0")
            stop_event.wait(0.03)
            cluster.resume("manager-0")

    for index in range(5):
        source, link = (mounts[0] / f"{name}-{index}" for name in ("source", "link"))
        with (
            source.open("ab", buffering=0) as appended_file,
            run_workloads(functools.partial(append_repeatedly, appended_file), delay_manager),
        ):
            os.link(mounts[1] / source.name, mounts[1] / link.name)
            link.lstat()
            link.unlink()
            os.link(source, link)


def test_refused_rename_onto_a_hard_link_keeps_its_cached_name(mounts):
    source = """
        os.chdir(sys.argv[1])
        for name in ("other", "file"):
            descriptor = os.open(name, os.O_WRONLY | os.O_CREAT)
        os.link("file", "link")
        AT_FDCWD, RENAME_NOREPLACE = -100, 1
        assert libc.renameat2(AT_FDCWD, b"other", AT_FDCWD, b"file", RENAME_NOREPLACE) == -1
        assert os.readlink(f"/proc/self/fd/{descriptor}").endswith("/file")
    """
    run_script([], source, mounts[0])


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
