"""Drains that are refused, or that lose the managers' quorum."""

import random

import pytest

DATA = random.Random(1).randbytes(64 << 20)  # One stripe in each group of 4 servers.


def test_refused_drain_of_several_servers_drains_none(start_cluster):
    cluster = start_cluster(servers=3)
    refusal = cluster.run("server", "drain", "server-0", "server-1", expected_status=1)
    assert "1 failure domains remain" in refusal.stderr
    assert {server["mode"] for server in cluster.get_status()["servers"]} == {"active"}


@pytest.mark.parametrize("file_count", [40, 54])
def test_drain_of_a_nearly_full_cluster_finishes_or_is_refused(start_cluster, file_count):
    cluster = start_cluster(servers=5, capacity="64MiB")
    client = cluster.connect()
    for index in range(file_count):
        client.open(f"/file-{index}").pwrite(DATA[: 2 << 20], 0)
    result = cluster.run("server", "drain", "server-0", expected_status=None)
    if result.returncode != 0:
        assert file_count == 54
        assert "needs space for" in result.stderr


@pytest.mark.xfail(
    reason="N74: a group that is sealed when the quorum is lost waits",
    strict=False,
    raises=TimeoutError,
)
def test_open_file_works_after_the_quorum_is_lost_during_a_drain(start_cluster):
    cluster = start_cluster(managers=3)
    file = cluster.connect(timeout_ms=20_000).open("/file")
    file.pwrite(DATA, 0)
    managers = cluster.get_status()["managers"]
    cluster.run("server", "drain", "server-0", "--no-wait")
    cluster.kill(*(manager["name"] for manager in managers if manager["state"] != "leader"))
    is_equal = file.pread(len(DATA), 0) == DATA
    assert is_equal
