"""`ldfs manager recover` after the managers' data was lost or replaced by a backup."""

import fcntl
import os
import random

import pytest

from harness.client import Client
from harness.process import wait_until

OWNER_ID = 1234


def make_contents(path):
    return random.Random(path).randbytes(3_000_000)


def write_file(client, path):
    with client.open(path) as file:
        file.pwrite(make_contents(path), 0)


def read_file(client, path):
    with client.open(path, os.O_RDONLY) as file:
        return file.pread(4_000_000, 0)


def recover_managers(cluster, *arguments, **options):
    config_path = cluster.directory / "manager-0/manager.toml"
    return cluster.run("manager", "recover", "--config", config_path, *arguments, **options)


def count_live_bytes(cluster):
    return sum(server["live_bytes"] for server in cluster.get_status()["servers"])


@pytest.mark.parametrize(
    ("manager_count", "has_backup", "restarts_servers"),
    [(1, False, False), (3, False, True), (3, True, False)],
)
def test_recovery_restores_files(start_cluster, manager_count, has_backup, restarts_servers):
    cluster = start_cluster(servers=3, managers=manager_count, capacity="256MiB")
    managers = cluster.get_node_names("manager")
    config_path = cluster.directory / "owner.toml"
    cluster.run("credential", "issue", "--output", config_path, "--uid", OWNER_ID, "--gid", 56)
    backups = {}
    if has_backup:
        cluster.terminate(*managers)
        backups = {name: cluster.snapshot_disk(name) for name in managers}
        cluster.up()

    with Client(config_path) as client:
        write_file(client, "/deleted")
        write_file(client, "/named")
        live_bytes = count_live_bytes(cluster)
        client.unlink("/deleted")
        wait_until(lambda: count_live_bytes(cluster) < live_bytes, "a server has deleted data")
        write_file(client, "/newer")
    named, newer = (cluster.run_json("stat", path) for path in ("/named", "/newer"))

    cluster.kill(*managers)
    for name in managers:
        cluster.wipe_disk(name)
    for name, backup in backups.items():
        cluster.restore_disk(name, backup)
    if restarts_servers:
        cluster.kill(*cluster.get_node_names("server"))
        cluster.start(*cluster.get_node_names("server"))
    recover_managers(cluster)
    cluster.up()

    assert cluster.run("ls", "/").stdout.replace("/", "").split() == ["named", "newer"]
    assert cluster.run_json("stat", "/named")["inode"] == named["inode"]
    status = cluster.run_json("stat", "/newer")
    assert (status["uid"], status["gid"]) == (OWNER_ID, 56)
    with Client(config_path) as client:
        assert read_file(client, "/named") == make_contents("/named")
        assert read_file(client, "/newer") == make_contents("/newer")
        write_file(client, "/next")
    assert cluster.run_json("stat", "/next")["inode"] > newer["inode"]
    cluster.wait_until_health()
    cluster.run("scrub")


def test_recovery_without_the_journal_finds_the_files(start_cluster):
    cluster = start_cluster(servers=3, capacity="256MiB")
    with cluster.connect() as client:
        write_file(client, "/file")
    inode = cluster.run_json("stat", "/file")["inode"]
    cluster.kill(*cluster.get_node_names())
    cluster.wipe_disk("manager-0")
    for path in cluster.directory.rglob("recovery.managers"):
        path.unlink()
    cluster.start(*cluster.get_node_names("server"))
    assert "no names are restored" in recover_managers(cluster).stdout
    cluster.up()
    with cluster.connect() as client:
        assert read_file(client, f"/lost+found/{inode}") == make_contents("/file")
        write_file(client, "/next")
    assert cluster.run_json("stat", "/next")["inode"] > inode


def test_unlinked_open_file_survives_recovery_until_its_close(start_cluster):
    cluster = start_cluster(servers=2, capacity="256MiB")
    contents = make_contents("/file")
    with cluster.connect() as client:
        with client.open("/file") as file:
            file.pwrite(contents, 0)
            client.unlink("/file")
            cluster.kill("manager-0")
            cluster.wipe_disk("manager-0")
            recover_managers(cluster)
            cluster.up()
            file.flock(fcntl.LOCK_EX)  # Returns after the grace period, when deletions resume.
            file.pwrite(b"end", len(contents))
            assert file.pread(4_000_000, 0) == contents + b"end"
            assert cluster.run("ls", "/").stdout == ""
        wait_until(lambda: count_live_bytes(cluster) < 65536, "the servers have deleted the data")


def test_recovery_beside_paused_managers_does_not_join_their_etcd(start_cluster):
    """N982: their etcd members keep running, in the cluster that manager-0 has created."""
    cluster = start_cluster(servers=2, managers=3, capacity="256MiB")
    with cluster.connect() as client:
        write_file(client, "/file")
    cluster.wait_until_health()
    cluster.pause("manager-1", "manager-2")
    cluster.kill("manager-0")
    recover_managers(cluster)
    cluster.kill("manager-1", "manager-2")
    cluster.up()
    with cluster.connect() as client:
        assert read_file(client, "/file") == make_contents("/file")


def test_recovery_refuses_while_a_manager_runs(start_cluster):
    cluster = start_cluster(servers=2, managers=3, capacity="256MiB")
    cluster.kill("manager-0")
    assert "is running; stop all managers" in recover_managers(cluster, expected_status=1).stderr
