"""Files that have no stripe in the groups that an administrator has given up."""

import contextlib
import os

import pytest

from harness.process import wait_until


def lose_two_disks(cluster):
    cluster.kill_without_failover("server-0", "server-1")
    for server in ("server-0", "server-1"):
        cluster.wipe_disk(server)
        cluster.start(server)

    def is_loss_known():
        groups = cluster.get_status()["groups"]
        return groups["lost"] > 0 and groups["unavailable"] == 0

    wait_until(is_loss_known, "some groups are lost")
    cluster.run("server", "accept-data-loss")
    cluster.wait_until_health()


def get_files_after_loss(start_cluster, initial_size):
    """Return the results of `ldfs get PATH -` for 4-byte files that are older than the loss."""
    cluster = start_cluster(servers=6, capacity="64MiB")
    paths = [f"/file-{index}" for index in range(8)]
    for path in paths:
        cluster.run("put", "--stripe-size=4KiB", "-", path, input="data".ljust(initial_size))
        cluster.run("truncate", path, "4")
    lose_two_disks(cluster)
    return [cluster.run("get", path, "-", expected_status=None) for path in paths]


@pytest.fixture
def get_results(start_cluster):
    """The same for files that have had a second stripe, so that their size needs all groups."""
    return get_files_after_loss(start_cluster, 4097)


def test_intact_files_stay_readable(get_results):
    assert "data" in [result.stdout for result in get_results]
    for result in get_results:
        assert result.stdout in ("", "data")
        assert result.returncode == 1
        assert "no server has a complete copy" in result.stderr
        assert not result.stdout or "wrote the first 4 bytes" in result.stderr


@pytest.mark.xfail(reason="N65: a size query needs every group", strict=True, raises=AssertionError)
def test_intact_files_keep_their_size(get_results):
    assert 0 in [result.returncode for result in get_results]


def test_intact_files_of_one_stripe_keep_their_size(start_cluster):
    results = {(each.returncode, each.stdout) for each in get_files_after_loss(start_cluster, 4)}
    assert (0, "data") in results
    assert results <= {(0, "data"), (1, "")}


@pytest.mark.parametrize("record_size", [4096, 100], ids=["dense", "sparse"])
def test_get_writes_all_stripes_before_the_first_lost_one(start_cluster, record_size):
    cluster = start_cluster(servers=6, capacity="64MiB")
    client = cluster.connect()
    paths = [f"/file-{index}" for index in range(4)]
    offsets = range(0, 4096 * cluster.get_status()["groups"]["total"], 4096)
    for path in paths:
        cluster.run("put", "--stripe-size=4KiB", "-", path, input="")
        with client.open(path) as file:
            for offset in offsets:
                file.pwrite(b"x" * record_size, offset)
    lose_two_disks(cluster)
    total_size = 0
    for path in paths:
        expected = b""
        with contextlib.suppress(OSError), client.open(path, os.O_RDONLY) as file:
            for offset in offsets:
                expected = expected.ljust(offset, b"\0") + file.pread(record_size, offset)
        output = cluster.run("get", path, "-", expected_status=1).stdout
        assert output.encode().rstrip(b"\0") == expected
        total_size += len(expected)
    assert total_size > 0
