"""Direct access to a manager's etcd member, through its JSON gateway."""

import http.client
import ssl
from contextlib import closing
from pathlib import Path

from harness.metrics import read_node_config

CLIENT_PORT_OFFSET = 2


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
