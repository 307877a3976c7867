"""Helpers for tests of managers, with direct access to a manager's etcd member."""

import http.client
import json
import os
import ssl
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.metrics import read_node_config
from harness.process import get_child_pids, wait_for_exit, wait_until

CLIENT_PORT_OFFSET = 2
MANAGERS = ["manager-0", "manager-1", "manager-2"]


def connect_to_etcd(
    node_directory: Path, host: str | None = None, timeout: float | None = None
) -> closing[http.client.HTTPSConnection]:
    """Connect with the manager's certificate. `host` defaults to that of its listen_address."""
    context = ssl.create_default_context(cafile=node_directory / "etcd-ca.crt")
    context.load_cert_chain(node_directory / "etcd.crt", node_directory / "etcd.key")
    listen_host, port = read_node_config(node_directory)["listen_address"].split(":")
    return closing(
        http.client.HTTPSConnection(
            host or listen_host, int(port) + CLIENT_PORT_OFFSET, timeout=timeout, context=context
        )
    )


def call_etcd(node_directory: Path, method: str, **request: object) -> Any:
    with connect_to_etcd(node_directory) as connection:
        connection.request("POST", f"/v3/{method}", json.dumps(request))
        return json.load(connection.getresponse())


def extend_log_past_snapshot(cluster: Cluster) -> None:
    """Add 1,050 log entries, after which a new member gets a peer's database, not its log."""

    def append_entries(count: int) -> None:
        with connect_to_etcd(cluster.directory / MANAGERS[0]) as connection:
            while count > 0:
                connection.request("POST", "/v3/kv/deleterange", '{"key": "dGVzdA=="}')
                count -= b"revision" in connection.getresponse().read()

    with ThreadPoolExecutor(30) as executor:
        list(executor.map(append_entries, [35] * 30))
    assert list(cluster.get_data_directory(MANAGERS[0]).rglob("*.snap"))


def get_etcd_pid(cluster: Cluster, name: str) -> int:
    (pid,) = get_child_pids(cluster.get_pid(name))
    return pid


def kill_managers(cluster: Cluster, *names: str) -> None:
    """Kill managers, and wait for their etcd members. A damaged one may have stopped its own."""
    etcd_pids = [pid for name in names for pid in get_child_pids(cluster.get_pid(name))]
    cluster.kill(*names)
    wait_until(lambda: all(wait_for_exit(pid, 0) for pid in etcd_pids), "etcd has exited")


def remove_manager(cluster: Cluster, name: str, running_count: int) -> None:
    """Repeat the command until all `running_count` managers, which may be starting, record it."""
    wait_until(
        lambda: (
            f"{running_count} of 2"
            in cluster.run("manager", "remove", name, expected_status=None).stdout
        ),
        f"{name} is removed",
    )


def create_file(cluster: Cluster, path: str) -> None:
    with cluster.connect() as client, client.open(path) as file:
        file.pwrite(path.encode(), 0)


def check_files(cluster: Cluster, *paths: str) -> None:
    with cluster.connect() as client:
        for path in paths:
            assert client.open(path, os.O_RDONLY).pread(100, 0) == path.encode()
