"""Namespace calls through the C API, and the restart of the managers."""

import os
import re
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from harness.client import Client
from harness.cluster import Cluster
from suites.measurement import Figures, start_cluster


def connect_to_manager(cluster: Cluster, index: int) -> Client:
    path = cluster.directory / f"client-{index}.toml"
    text = cluster.config_path.read_text()
    addresses = re.findall(r"managers = \[(.*)\]", text)[0]
    path.write_text(text.replace(addresses, addresses.split(",")[index]))
    return Client(path)


def create_file(client: Client, path: str) -> None:
    client.open(path).close()


def open_file(client: Client, path: str) -> None:
    client.open(path, os.O_RDONLY).close()


def measure_rate(
    call: Callable[[Client, str], None], clients: list[Client], call_count: int
) -> float:
    """Return the calls per second while each of `clients` makes `call_count` calls."""

    def run_client(client_index: int) -> None:
        for index in range(call_count):
            call(clients[client_index], f"/{len(clients)}-{client_index}-{index}")

    start_time = time.monotonic()
    with ThreadPoolExecutor(len(clients)) as executor:
        list(executor.map(run_client, range(len(clients))))
    return len(clients) * call_count / (time.monotonic() - start_time)


def measure_metadata(directory: Path) -> Figures:
    for count in (1, 3):
        with start_cluster(directory, managers=count) as cluster, ExitStack() as stack:
            name = f"{count}_managers"
            for client_count in (1, 64):
                clients = [cluster.connect() for _ in range(client_count)]
                for label, call in (("creates", create_file), ("opens", open_file)):
                    rate = measure_rate(call, clients, 300)
                    yield f"{name}_{client_count}_clients_{label}_per_s", rate
            if count > 1:
                clients = [
                    stack.enter_context(connect_to_manager(cluster, index))
                    for index in range(count)
                ]
                yield f"{name}_contended_creates_per_s", measure_rate(create_file, clients, 300)
            cluster.kill(*cluster.get_node_names("manager"))
            start_time = time.monotonic()
            cluster.up()
            yield f"{name}_restart_s", time.monotonic() - start_time
