"""Servers with several disks under a low RLIMIT_NOFILE."""

import contextlib
import subprocess

from harness.build import LDFS_PROGRAM
from harness.cluster import set_config_value
from harness.process import DEFAULT_TIMEOUT

DISK_COUNT = 4
REQUIRED_LIMIT = 512 * DISK_COUNT


def add_disks(cluster, limits):
    """Stop server-0, and return a command that runs it with DISK_COUNT disks and `limits`."""
    cluster.kill("server-0")
    config_path = cluster.directory / "server-0" / "server.toml"
    disks = [f"data/disk-{index}" for index in range(1, DISK_COUNT)]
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
