"""Servers with `disk_io = "zero_copy"`, on the file system of the test's directory."""

from harness.cluster import set_config_value


def test_checkpoint_survives_sigkill_and_a_change_of_disk_io(start_cluster):
    cluster = start_cluster(servers=2, capacity="1GiB")
    servers = cluster.get_node_names("server")

    def restart_servers(disk_io):
        cluster.kill_without_failover(*servers)
        for name in servers:
            set_config_value(cluster.directory / name / "server.toml", "disk_io", disk_io)
        cluster.start(*servers)
        cluster.wait_until_health()

    restart_servers("zero_copy")
    job = ["/state", "--size=64MiB", "--pattern=mixed"]
    cluster.run("bench", "checkpoint", *job, "--writers=16")
    restart_servers("io_uring")
    result = cluster.run_json("bench", "restore", *job, "--readers=4")
    assert result["wrong_bytes"] == 0
    assert result["compared_records"] > 0
