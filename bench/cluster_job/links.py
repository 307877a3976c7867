"""UDP echoes between hosts. They test the links, and keep routes alive that expire when idle.

Usage: python3 -m cluster_job.links LISTEN_ADDRESS PEERS_FILE. It answers echo requests, and sends
one to each address of PEERS_FILE in turn. The replies keep the reverse routes alive.
"""

import contextlib
import random
import select
import socket
import sys
import threading
import time
from pathlib import Path

ECHO_PORT = 7393
REQUEST_PREFIX, REPLY_PREFIX = b"?", b"!"
# In seconds.
KEEPALIVE_PERIOD = 14  # One lost datagram does not end a route that lasts 30 s.
RESEND_INTERVAL = 1
SEND_GAP = 0.002


def create_socket(address: str, port: int) -> socket.socket:
    result = socket.socket(type=socket.SOCK_DGRAM)
    result.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    result.bind((address, port))
    return result


def send_request(sender: socket.socket, address: str) -> None:
    with contextlib.suppress(OSError):
        sender.sendto(REQUEST_PREFIX + address.encode(), (address, ECHO_PORT))


def find_unreachable(listen_address: str, addresses: list[str], timeout: float) -> set[str]:
    """Return the `addresses` that did not answer within `timeout` seconds."""
    deadline = time.monotonic() + timeout
    pending_addresses = set(addresses)
    with create_socket(listen_address, 0) as sender:

        def receive_replies(duration: float) -> None:
            end_time = min(time.monotonic() + duration, deadline)
            while pending_addresses and (remaining_time := end_time - time.monotonic()) > 0:
                if select.select([sender], [], [], remaining_time)[0]:
                    pending_addresses.discard(sender.recv(64)[1:].decode(errors="replace"))

        while pending_addresses and time.monotonic() < deadline:
            # A random order keeps all hosts from sending to the same one at once.
            for address in random.sample(sorted(pending_addresses), len(pending_addresses)):
                send_request(sender, address)
                receive_replies(SEND_GAP)
            receive_replies(RESEND_INTERVAL)
    return pending_addresses


def keep_routes_alive(sender: socket.socket, peers_path: Path) -> None:
    while True:
        addresses = peers_path.read_text().split()
        random.Random(socket.gethostname()).shuffle(addresses)
        for address in addresses:
            send_request(sender, address)
            time.sleep(KEEPALIVE_PERIOD / len(addresses))
        if not addresses:
            time.sleep(RESEND_INTERVAL)


def serve_echoes(listen_address: str, peers_path: str) -> None:
    server = create_socket(listen_address, ECHO_PORT)
    threading.Thread(target=keep_routes_alive, args=(server, Path(peers_path)), daemon=True).start()
    while True:
        with contextlib.suppress(OSError):
            message, source = server.recvfrom(64)
            if message.startswith(REQUEST_PREFIX):
                server.sendto(REPLY_PREFIX + message[1:], source)


if __name__ == "__main__":
    serve_echoes(*sys.argv[1:])
