"""Servers with several threads, shards and disks, and their limit on descriptors."""

import shutil
import subprocess

import pytest

from harness.build import LDFS_PROGRAM
from harness.cluster import set_config_value
from harness.load import run_workloads
from harness.metrics import scrape_metrics
from harness.process import wait_until


def delete_active_directory(directory):
    """Delete `directory` of a running server, which can create a spare segment meanwhile."""
    while directory.exists():
        shutil.rmtree(directory, ignore_errors=True)


def add_server_keys(cluster, name, text):
    path = cluster.directory / name / "server.toml"
    lines = [line for line in path.read_text().splitlines() if not line.startswith("threads")]
    path.write_text("\n".join([*lines, text, ""]))


@pytest.mark.sanitizer
def test_disk_fails_under_load_without_a_failed_write(start_cluster):
    cluster = start_cluster(servers=2, capacity="1GiB")
    servers = cluster.get_node_names("server")
    cluster.kill(*servers)
    for name in servers:
        add_server_keys(
            cluster, name, 'threads = 3\nshards = 2\nadditional_data_directories = ["data/second"]'
        )
    cluster.start(*servers)
    cluster.wait_until_balanced(group_count=64)
    failing_directory = cluster.get_data_directory("server-0") / "second"
    assert {path.name for path in failing_directory.iterdir()} == {
        "shard-0-of-2",
        "shard-1-of-2",
    }

    paths = []

    def write_checkpoints(stop_event):
        while not stop_event.is_set():
            path = f"/state-{len(paths)}"
            cluster.run("bench", "checkpoint", path, "--writers=8", "--size=64MiB")
            paths.append(path)

    with run_workloads(write_checkpoints):
        wait_until(lambda: paths, "the first checkpoint is written")
        # The server fails when it creates its next segment.
        delete_active_directory(failing_directory)
        wait_until(
            lambda: scrape_metrics(cluster.directory / "server-0")["ldfs_server_failed_disks"] == 1,
            "the disk is out of service",
        )
    states = {server["name"]: server["state"] for server in cluster.get_status()["servers"]}
    assert [name for name, state in states.items() if state == "down"] == ["server-0.1"]
    remedies = " ".join(problem["remedy"] for problem in cluster.get_status()["problems"])
    assert "stop the process, and start it with `systemctl start ldfs-server@0`" in remedies
    for path in paths:
        cluster.run("bench", "restore", path, "--readers=5", "--size=64MiB")
    cluster.terminate("server-0")


def test_idle_server_notices_an_emptied_disk(start_cluster):
    cluster = start_cluster(servers=3, capacity="1GiB")
    cluster.run("bench", "checkpoint", "/state", "--writers=4", "--size=16MiB")
    delete_active_directory(cluster.get_data_directory("server-0"))
    wait_until(lambda: not cluster.is_running("server-0"), "server-0 exits", timeout=30)
    cluster.run("bench", "restore", "/state", "--readers=4", "--size=16MiB")


def test_directory_keeps_its_shard_count(start_cluster):
    cluster = start_cluster(servers=1, replicas=1, capacity="1GiB")
    cluster.run("bench", "checkpoint", "/state", "--writers=4", "--size=32MiB")
    cluster.kill("server-0")
    add_server_keys(cluster, "server-0", "threads = 4\nshards = 4")
    cluster.up()
    cluster.run("bench", "restore", "/state", "--readers=4", "--size=32MiB")

    cluster.kill("server-0")
    (cluster.get_data_directory("server-0") / "shard-0-of-4").mkdir()
    config_path = cluster.directory / "server-0" / "server.toml"
    result = cluster.run("server", "run", "--config", config_path, expected_status=1)
    assert "mixes the files" in result.stderr


def test_clients_past_the_descriptor_limit_are_refused(start_cluster):
    cluster = start_cluster(servers=1, replicas=1, capacity="1GiB")
    cluster.kill("server-0")
    add_server_keys(cluster, "server-0", "threads = 2")
    directory = cluster.directory / "server-0"
    command = [
        "prlimit",
        "--nofile=128",
        LDFS_PROGRAM,
        "server",
        "run",
        f"--config={directory}/server.toml",
    ]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as server:
        try:
            cluster.wait_until_health("ok")
            set_config_value(cluster.config_path, "timeout", "2s")
            failover_count = cluster.get_status()["failover_count"]
            arguments = ["bench", "checkpoint", "/state", "--writers=140", "--size=256MiB"]
            result = cluster.run(*arguments, expected_status=None)
            assert "No space" not in result.stderr
            cluster.run("bench", "checkpoint", "/share", "--writers=60", "--size=256MiB")
            # The credential's share is 60 connections, so ten writers wait until others finish.
            set_config_value(cluster.config_path, "timeout", "60s")
            cluster.run("bench", "checkpoint", "/next", "--writers=70", "--size=256MiB")
            files = [cluster.connect().open("/held") for _ in range(60)]
            for index, file in enumerate(files):
                file.pwrite(b"x", index)
            set_config_value(cluster.config_path, "timeout", "5s")
            result = cluster.run("get", "/held", "-", expected_status=1)
            assert "has its share of 60 connections" in result.stderr
            assert scrape_metrics(directory)["ldfs_server_no_space_errors_total"] == 0
            assert cluster.get_status()["failover_count"] == failover_count
        finally:
            server.kill()
