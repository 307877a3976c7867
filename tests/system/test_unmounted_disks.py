"""A server that starts on the empty directory below a mount point costs no data."""

import os

from harness.process import wait_until

DATA = os.urandom(128 * 1024).hex()  # One stripe for each of 64 groups.


def write_file(cluster):
    cluster.run("put", "-", "/file", "--stripe-size=4KiB", input=DATA)


def swap_disks(cluster, *names):
    """Restart the servers `names` on their other directories, which are empty at first."""
    cluster.kill(*filter(cluster.is_running, names))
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
    for name in ("server-0", "server-1"):
        swap_disks(cluster, name)
        cluster.wait_until_balanced(group_count=64)
    swap_disks(cluster, "server-0", "server-1")
    expected = "the previous disks of server-0, server-1"
    wait_until(lambda: expected in str(cluster.get_status()), "status names the servers")
    assert "below a mount point" in str(cluster.get_status())
    for _ in range(2):
        swap_disks(cluster, "server-0")
        cluster.wait_until_health()
        assert cluster.run("get", "/file", "-").stdout == DATA
