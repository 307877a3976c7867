"""`ldfs scrub` and `ldfs status` after silent damage to the data directory of a running server."""

import random
import signal
import subprocess
import time

import pytest

from harness.build import LDFS_PROGRAM
from harness.cluster import set_config_value
from harness.process import DEFAULT_TIMEOUT, wait_until

MIB = 2**20


def put_file(cluster, size=8 * MIB):
    contents = random.Random(1).randbytes(size)
    (cluster.directory / "source").write_bytes(contents)
    cluster.run("put", cluster.directory / "source", "/file")
    cluster.run("scrub")  # It ends with a snapshot.
    return contents


def get_file(cluster):
    cluster.run("get", "/file", cluster.directory / "copy")
    return (cluster.directory / "copy").read_bytes()


def damage_files(cluster, server, pattern, damage="overwrite"):
    paths = list(cluster.get_data_directory(server).rglob(pattern))
    assert paths
    for path in paths:
        size = path.stat().st_size
        if damage == "remove":
            path.unlink()
        elif damage == "replace":
            path.with_name("replacement").write_bytes(bytes(size))
            path.with_name("replacement").rename(path)
        else:
            # A disk fails if no snapshot file has its magic number.
            with path.open("r+b") as file:
                file.seek(8)
                file.write(b"\xa5" * (size - 8))


def restart_cluster(cluster, wiped_server=None):
    cluster.kill(*cluster.get_node_names())
    if wiped_server:
        cluster.wipe_disk(wiped_server)
    cluster.start(*cluster.get_node_names())


@pytest.mark.parametrize(
    ("pattern", "damage"),
    [
        ("checkpoint-*", "overwrite"),
        ("identity", "overwrite"),
        ("*.index", "overwrite"),
        ("*.index", "remove"),
        ("*.log", "overwrite"),
        ("*.log", "remove"),
        ("*.log", "replace"),
        ("*.data", "overwrite"),
        ("*.spare", "overwrite"),
        ("*.spare", "remove"),
        ("recovery.reserve", "overwrite"),  # test_full_file_systems.py damages one that is in use.
    ],
)
def test_disk_loss_after_scrub_loses_nothing(start_cluster, pattern, damage):
    cluster = start_cluster(servers=2, capacity="256MiB")
    contents = put_file(cluster)
    if pattern == "*.data":  # A backfill writes these.
        restart_cluster(cluster, wiped_server="server-0")
        cluster.wait_until_health()
    directory = cluster.get_data_directory("server-0")
    wait_until(lambda: list(directory.rglob(pattern)), f"server-0 has a file {pattern}")
    damage_files(cluster, "server-0", pattern, damage)
    cluster.run("scrub")
    assert cluster.run_json("scrub")["repaired_bytes"] == 0
    restart_cluster(cluster, wiped_server="server-1")
    assert get_file(cluster) == contents


@pytest.mark.parametrize("damage", ["overwrite", "remove", "replace"])
@pytest.mark.parametrize("pattern", ["recovery.journal", "recovery.history"])
def test_scrub_rewrites_recovery_files(start_cluster, pattern, damage):
    cluster = start_cluster(servers=2, capacity="256MiB")
    contents = put_file(cluster)
    damage_files(cluster, "server-0", pattern, damage)
    assert cluster.run_json("scrub")["repaired_bytes"] > 0
    assert cluster.run_json("scrub")["repaired_bytes"] == 0
    restart_cluster(cluster, wiped_server="server-1")
    assert get_file(cluster) == contents


def test_scrub_repairs_a_server_without_groups(start_cluster):
    cluster = start_cluster(servers=3, capacity="256MiB")
    put_file(cluster, MIB)
    cluster.run("server", "drain", "server-0")
    for pattern in ["identity", "recovery.journal", "recovery.history"]:
        damage_files(cluster, "server-0", pattern)
        assert cluster.run_json("scrub")["repaired_bytes"] > 0
    assert cluster.run_json("scrub")["repaired_bytes"] == 0


@pytest.mark.parametrize("damage", ["overwrite", "remove"])
def test_recovery_after_scrub_finds_the_namespace(start_cluster, damage):
    cluster = start_cluster(servers=2, capacity="256MiB")
    contents = put_file(cluster)

    def repair_damage():
        for server in cluster.get_node_names("server"):
            damage_files(cluster, server, "recovery.managers", damage)
        return cluster.run_json("scrub")["repaired_bytes"] > 0

    # A new root of the namespace journal rewrites those files, and leaves nothing to repair.
    wait_until(repair_damage, "the scrub repairs the files")
    cluster.kill(*cluster.get_node_names())
    cluster.wipe_disk("manager-0")
    cluster.start(*cluster.get_node_names("server"))
    cluster.run("manager", "recover", "--config", cluster.directory / "manager-0/manager.toml")
    cluster.start("manager-0")
    assert get_file(cluster) == contents


@pytest.mark.parametrize("pattern", ["recovery.journal", "recovery.history"])
def test_server_starts_with_a_zeroed_frame_header(start_cluster, pattern):
    cluster = start_cluster(servers=2, capacity="256MiB")
    cluster.kill("server-0")
    for path in cluster.get_data_directory("server-0").rglob(pattern):
        with path.open("r+b") as file:
            file.seek(16)  # The checksum and the length.
            file.write(bytes(8))
    cluster.start("server-0")
    cluster.wait_until_health()
    assert cluster.run_json("scrub")["skipped_copies"] == 0


def test_scrub_that_discovers_a_lost_index_fails(start_cluster):
    cluster = start_cluster(servers=2, capacity="256MiB")
    put_file(cluster)
    # Counting the file after the restart would load its index before the damage.
    assert cluster.run_json("du")["is_current"]
    restart_cluster(cluster)
    cluster.wait_until_health()
    for server in cluster.get_node_names("server"):
        damage_files(cluster, server, "*.index")
    assert "no copy that can be verified" in cluster.run("scrub", expected_status=1).stderr


def test_health_is_unavailable_until_unreadable_file_is_deleted(start_cluster):
    cluster = start_cluster(servers=2, capacity="256MiB")
    put_file(cluster)
    for server in cluster.get_node_names("server"):
        damage_files(cluster, server, "*.log")
    cluster.run("scrub", expected_status=1)
    cluster.wait_until_health("unavailable")
    assert "no valid copy" in cluster.run("status", expected_status=None).stdout
    cluster.run("rm", "/file")
    cluster.wait_until_health()


def test_drain_names_the_damage_that_it_waits_for(start_cluster, tmp_path):
    cluster = start_cluster(servers=3, capacity="256MiB")
    put_file(cluster, 24 * MIB)
    for server in cluster.get_node_names("server"):
        damage_files(cluster, server, "*.log")
    log_path = tmp_path / "drain.log"
    command = [LDFS_PROGRAM, "server", "drain", "server-0"]
    with (
        log_path.open("w") as log,
        subprocess.Popen(command, env=cluster.environment, stderr=log) as drain,
    ):
        try:
            wait_until(
                lambda: "drain of server server-0 waits" in log_path.read_text(),
                "the drain says why it waits",
            )
            assert "damaged data with no valid copy" in cluster.run("status").stdout
            cluster.run("rm", "/file")
            assert drain.wait(DEFAULT_TIMEOUT) == 0
        finally:
            drain.kill()


def start_cluster_with_stopped_holder(start_cluster):
    """Return a cluster whose substitutes for server-0 are incomplete, and defer their backfill."""
    cluster = start_cluster(servers=3, capacity="256MiB")
    cluster.kill("manager-0")
    set_config_value(cluster.directory / "manager-0/manager.toml", "backfill_grace_period", "1h")
    cluster.start("manager-0")
    put_file(cluster, 48 * MIB)
    cluster.kill("server-0")

    def is_only_holder():
        servers = cluster.get_status()["servers"]
        server = next(entry for entry in servers if entry["name"] == "server-0")
        return server["member_count"] == 0 and server["holder_count"] > 0

    wait_until(is_only_holder, "server-0 is a holder and no member")
    return cluster


def test_scrub_visits_holders(start_cluster):
    cluster = start_cluster_with_stopped_holder(start_cluster)
    assert cluster.run_json("scrub")["skipped_copies"] > 0


def test_scrub_revisits_groups_that_had_no_complete_member(start_cluster):
    cluster = start_cluster_with_stopped_holder(start_cluster)
    cluster.kill("server-1")
    with subprocess.Popen([LDFS_PROGRAM, "scrub"], env=cluster.environment) as scrub:
        try:
            time.sleep(2)  # The first visits find only the incomplete copies of server-2.
            scrub.send_signal(signal.SIGSTOP)
            cluster.start("server-0", "server-1")
            cluster.wait_until_health()
            scrub.send_signal(signal.SIGCONT)
            assert scrub.wait(DEFAULT_TIMEOUT) == 0
        finally:
            scrub.kill()
