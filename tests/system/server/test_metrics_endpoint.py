"""The HTTP server behind /metrics."""

import socket
from contextlib import ExitStack

import pytest

from harness.metrics import read_node_config, scrape_metrics
from harness.process import DEFAULT_TIMEOUT


def connect_to_metrics(node_directory):
    host, port = read_node_config(node_directory)["metrics_address"].rsplit(":", 1)
    return socket.create_connection((host, int(port)), DEFAULT_TIMEOUT)


@pytest.mark.sanitizer
def test_idle_and_invalid_connections_do_not_block_metrics(cluster):
    for name in ("server-0", "manager-0"):
        node_directory = cluster.directory / name
        with ExitStack() as stack:
            *_, invalid, unknown, incomplete = [
                stack.enter_context(connect_to_metrics(node_directory)) for _ in range(100)
            ]
            invalid.sendall(b"\xff\x00\r\n\r\n")
            incomplete.sendall(b"GET /metrics?format=text HTTP/1.1\r\n")
            unknown.sendall(b"GET /other HTTP/1.1\r\n\r\n")
            assert unknown.recv(12) == b"HTTP/1.1 404"
            assert any(sample.startswith("ldfs_") for sample in scrape_metrics(node_directory))
            incomplete.sendall(b"\r\n")
            assert incomplete.recv(12) == b"HTTP/1.1 200"
