"""An open file stays readable without a manager, if the mount has its routes."""

import os

import pytest

from harness.process import wait_until

MIB = 1 << 20


@pytest.mark.xfail(reason="N747: a thread knows only the old servers", strict=False, raises=OSError)
def test_idle_io_thread_uses_the_routes_of_its_mount(start_cluster, start_mount):
    cluster = start_cluster(servers=4)
    old_names = cluster.get_node_names("server")
    mount = start_mount(cluster.config_path, "--io-threads=3", "--timeout=8s")
    data = os.urandom(24 * MIB)

    def is_drained():
        servers = [entry for entry in cluster.get_status()["servers"] if entry["name"] in old_names]
        return all(entry["member_count"] + entry["holder_count"] == 0 for entry in servers)

    with (mount.path / "file").open("w+b", buffering=0) as file:
        for _ in range(2):  # The first write makes the I/O threads load their routes.
            os.pwrite(file.fileno(), data, 0)
        cluster.up(servers=7)
        cluster.run("server", "drain", *old_names)
        wait_until(is_drained, "the old servers are drained")
        cluster.terminate(*old_names)
        assert os.fstat(file.fileno()).st_size == len(data)  # The main loop has the new routes.
        cluster.kill("manager-0")
        try:
            assert os.pread(file.fileno(), len(data), 0) == data
        finally:
            cluster.start("manager-0")
