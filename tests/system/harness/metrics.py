"""Reading a node's settings and its Prometheus endpoint."""

import http.client
import tomllib
from contextlib import closing
from pathlib import Path
from typing import Any

from harness.cluster import Cluster


def read_node_config(node_directory: Path) -> dict[str, Any]:
    role = node_directory.name.split("-")[0]
    return tomllib.loads((node_directory / f"{role}.toml").read_text())


def scrape_metrics(node_directory: Path) -> dict[str, float]:
    """Return the value of each sample by its name and labels, as in 'name{label="value"}'."""
    address = read_node_config(node_directory)["metrics_address"]
    with closing(http.client.HTTPConnection(address)) as connection:
        connection.request("GET", "/metrics")
        lines = connection.getresponse().read().decode().splitlines()
    samples = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    return {name: float(value) for name, value in samples}


def count_manager_requests(cluster: Cluster) -> float:
    return sum(
        scrape_metrics(cluster.directory / name)["ldfs_manager_requests_total"]
        for name in cluster.get_node_names("manager")
    )
