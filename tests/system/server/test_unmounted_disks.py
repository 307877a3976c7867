"""A server that starts on the empty directory below a mount point costs no data."""

import os
import subprocess
import sys

import pytest

from faults.mount_points import TRIALS
from faults.network import ISOLATION_COMMAND
from harness.build import SYSTEM_TEST_DIRECTORY
from harness.process import DEFAULT_TIMEOUT, wait_until

DATA = os.urandom(128 * 1024).hex()  # One stripe for each of 64 groups.


@pytest.mark.parametrize("trial", TRIALS)
def test_mount_points(tmp_path, trial):
    subprocess.run(
        [*ISOLATION_COMMAND, sys.executable, "-m", "faults.mount_points", trial, tmp_path],
        env={**os.environ, "PYTHONPATH": str(SYSTEM_TEST_DIRECTORY)},
        check=True,
        timeout=3 * DEFAULT_TIMEOUT,
    )


def write_file(cluster):
    cluster.run("put", "-", "/file", "--stripe-size=4KiB", input=DATA)


def swap_disks(cluster, *names):
    """Restart the servers `names` on their other directories, which are empty at first.

    Both are at the same depth of their file system, so each looks like a replacement of the other.
    """
    cluster.kill_without_failover(*filter(cluster.is_running, names))
    for name in names:
        visible = cluster.get_data_directory(name)
        hidden = visible.with_name("snapshot-hidden")
        hidden.mkdir(mode=0o700, exist_ok=True)
        previous = visible.rename(visible.with_name("previous"))
        hidden.rename(visible)
        previous.rename(hidden)
    cluster.start(*names)

    def are_up():
        servers = cluster.get_status()["servers"]
        return all(server["state"] == "up" for server in servers if server["name"] in names)

    wait_until(are_up, f"{names} are up")


def replace_disks_in_turn(cluster):
    for name in ("server-0", "server-1"):
        swap_disks(cluster, name)
        cluster.wait_until_balanced(group_count=64)


def swap_disks_after_failover(cluster):
    cluster.kill("server-0")

    def has_failed_over():
        servers = cluster.get_status()["servers"]
        return {server["name"]: server["member_count"] for server in servers}["server-0"] == 0

    wait_until(has_failed_over, "server-0 is a member of no group")
    swap_disks(cluster, "server-0", "server-1")


def verify_data_loss(cluster, expected_data):
    def is_loss_known():
        groups = cluster.get_status()["groups"]
        return groups["lost"] > 0 and groups["unavailable"] == 0

    wait_until(is_loss_known, "some groups are lost")
    assert expected_data.startswith(cluster.run("get", "/file", "-", expected_status=1).stdout)


def test_removal_of_a_dead_server_discards_no_group_of_an_unmounted_disk(start_cluster):
    cluster = start_cluster(servers=4, capacity="64MiB")
    write_file(cluster)
    cluster.kill("manager-0")
    cluster.kill("server-0", "server-1")
    swap_disks(cluster, "server-1")
    cluster.start("manager-0")
    wait_until(lambda: "--accept-data-loss" in str(cluster.get_status()), "status has the remedy")
    cluster.run("server", "remove", "--accept-data-loss", "server-0")
    wait_until(lambda: cluster.get_status()["groups"]["lost"] > 0, "the common groups are lost")
    result = cluster.run("server", "remove", "--accept-data-loss", "server-0")
    assert "groups stay lost" in result.stdout
    swap_disks(cluster, "server-1")
    cluster.wait_until_health()
    assert cluster.run("get", "/file", "-").stdout == DATA


def test_removal_of_all_members_discards_their_groups(start_cluster):
    cluster = start_cluster(servers=4, capacity="64MiB")
    write_file(cluster)
    cluster.kill("manager-0")
    cluster.kill("server-0", "server-1")
    cluster.start("manager-0")
    result = cluster.run("server", "remove", "--accept-data-loss", "server-0", "server-1")
    assert "groups restarted empty" in result.stdout
    cluster.wait_until_health()


def test_status_has_the_remedy_for_copies_below_mount_points(start_cluster):
    """Two empty directories get all copies of some groups, and are then hidden together."""
    cluster = start_cluster(servers=4, capacity="64MiB")
    write_file(cluster)
    replace_disks_in_turn(cluster)
    swap_disks(cluster, "server-0", "server-1")
    expected = "the previous disks of server-0, server-1"
    wait_until(lambda: expected in str(cluster.get_status()), "status names the servers")
    assert "below a mount point" in str(cluster.get_status())
    for _ in range(2):
        swap_disks(cluster, "server-0")
        cluster.wait_until_health()
        assert cluster.run("get", "/file", "-").stdout == DATA


@pytest.mark.xfail(reason="N156: the depths are equal", raises=pytest.fail.Exception)
def test_remount_of_two_domains_loses_no_group(start_cluster):
    cluster = start_cluster(servers=4, capacity="64MiB")
    write_file(cluster)
    replace_disks_in_turn(cluster)
    swap_disks(cluster, "server-0", "server-1")

    def has_settled():
        status = cluster.get_status()
        if status["groups"]["lost"] > 0:
            pytest.fail(f"{status['groups']['lost']} groups are lost")
        return status["health"] == "ok"

    wait_until(has_settled, "the cluster is healthy")
    assert cluster.run("get", "/file", "-").stdout == DATA


def test_empty_disks_after_a_failover_give_lost_groups(start_cluster):
    cluster = start_cluster(servers=4, capacity="64MiB")
    write_file(cluster)
    swap_disks_after_failover(cluster)
    verify_data_loss(cluster, DATA)
    cluster.run("server", "accept-data-loss")
    cluster.wait_until_health()
    assert DATA.startswith(cluster.run("get", "/file", "-", expected_status=1).stdout)


def test_previous_disks_with_stale_data_give_lost_groups_after_a_failover(start_cluster):
    cluster = start_cluster(servers=4, capacity="64MiB")
    write_file(cluster)
    replace_disks_in_turn(cluster)
    new_data = DATA[::-1]
    with cluster.connect().open("/file") as file:
        file.pwrite(new_data.encode(), 0)
    swap_disks_after_failover(cluster)
    verify_data_loss(cluster, new_data)
    swap_disks(cluster, "server-0")
    cluster.wait_until_health()
    assert cluster.run("get", "/file", "-").stdout == new_data
