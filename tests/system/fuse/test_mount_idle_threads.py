"""An open file stays readable without a manager, if the mount has its routes."""

import os

import pytest

from harness.process import wait_until

MIB = 1 << 20


@pytest.mark.parametrize("idle_loop", ["io_thread", "main_loop"])
def test_idle_loop_uses_the_routes_of_its_mount(start_cluster, start_mount, idle_loop):
    cluster = start_cluster(servers=4)
    old_names = cluster.get_node_names("server")
    mount = start_mount(cluster.config_path, "--io-threads=3", "--timeout=8s")
    data = os.urandom(24 * MIB)

    def is_drained():
        servers = [entry for entry in cluster.get_status()["servers"] if entry["name"] in old_names]
        return all(entry["member_count"] + entry["holder_count"] == 0 for entry in servers)

    def read_on_io_threads():
        assert os.pread(file.fileno(), len(data), 0) == data

    def query_size_on_main_loop():
        assert os.lseek(file.fileno(), 0, os.SEEK_END) == len(data)

    calls = [query_size_on_main_loop, read_on_io_threads]
    active_call, idle_call = calls if idle_loop == "io_thread" else reversed(calls)
    with (mount.path / "file").open("w+b", buffering=0) as file:
        for _ in range(2):  # The first write makes the I/O threads load their routes.
            os.pwrite(file.fileno(), data, 0)
        cluster.up(servers=7)
        cluster.run("server", "drain", *old_names)
        wait_until(is_drained, "the old servers are drained")
        cluster.terminate(*old_names)
        active_call()  # Its loops get the new routes.
        cluster.kill("manager-0")
        try:
            idle_call()
        finally:
            cluster.start("manager-0")
