"""Servers with several disks under a low RLIMIT_NOFILE."""

import contextlib
import subprocess

from harness.build import LDFS_PROGRAM
from harness.cluster import set_config_value
from harness.process import DEFAULT_TIMEOUT

DISK_COUNT = 4
REQUIRED_LIMIT = 512 * DISK_COUNT


def add_disks(cluster, limits, name="server-0", disk_count=DISK_COUNT):
    """Stop server `name`, and return a command to run it with `disk_count` disks and `limits`."""
    cluster.kill(name)
    config_path = cluster.directory / name / "server.toml"
    disks = [f"data/disk-{index}" for index in range(1, disk_count)]
    config_path.write_text(f"additional_data_directories = {disks}\n{config_path.read_text()}")
    return ["prlimit", f"--nofile={limits}", LDFS_PROGRAM, "server", "run", "--config", config_path]


def test_server_refuses_a_hard_limit_that_is_too_low_for_its_disks(start_cluster):
    command = add_disks(start_cluster(servers=1, replicas=1), 1024)
    result = subprocess.run(
        command, capture_output=True, text=True, check=False, timeout=DEFAULT_TIMEOUT
    )
    assert result.returncode == 1
    assert f"is 1024, and {DISK_COUNT} disks need at least {REQUIRED_LIMIT}" in result.stderr


def test_clients_cannot_take_the_descriptors_of_further_disks(start_cluster):
    cluster = start_cluster(servers=1, replicas=1)
    with contextlib.ExitStack() as stack:
        command = add_disks(cluster, f"256:{REQUIRED_LIMIT}")
        server = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        stack.callback(server.kill)
        cluster.wait_until_balanced(group_count=16 * DISK_COUNT)
        cluster.run("bench", "checkpoint", "/file", "--writers=1", "--size=1MiB")
        # One credential gets 3/4 of 5/8 of the 512 descriptors that remain.
        files = [cluster.connect().open("/file") for _ in range(240)]
        for file in files:
            file.pwrite(b"x", 0)
        set_config_value(cluster.config_path, "timeout", "5s")
        result = cluster.run("get", "/file", "-", expected_status=1)
        assert "has its share of 240 connections" in result.stderr


def test_documented_limit_suffices_for_replicating_servers(start_cluster):
    """The limit of docs/deployment.md covers the connections between all disks of all servers."""
    server_count, disk_count, client_count = 4, 8, 400
    limit = round(2.2 * client_count) + 512 * disk_count
    cluster = start_cluster(servers=server_count, capacity="200MiB")
    with contextlib.ExitStack() as stack:
        for name in cluster.get_node_names("server"):
            command = add_disks(cluster, limit, name, disk_count)
            log = stack.enter_context((cluster.directory / name / "log").open("a"))
            server = stack.enter_context(subprocess.Popen(command, stderr=log))
            stack.callback(server.kill)
        cluster.wait_until_balanced(group_count=16 * server_count * disk_count)
        options = ["/file", "--size=600MiB", "--processes=2"]
        cluster.run("bench", "checkpoint", *options, f"--writers={client_count}")
        cluster.run("bench", "restore", *options, f"--readers={client_count}", "--time-limit=20s")
