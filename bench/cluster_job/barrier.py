"""Barriers over TCP. A release carries one argument for each host, and a report one result.

Every host runs the same steps in the same order, from its own command line. The messages are JSON
lines without authentication or encryption.
"""

import asyncio
import contextlib
import json
import socket
import threading
import time
from dataclasses import dataclass, field
from typing import Any

# In seconds.
HEARTBEAT_INTERVAL = 3
PROGRESS_INTERVAL = 1
CONNECT_TIMEOUT = 5
# The longest time between two releases, after which a host gives up on the coordinator.
RELEASE_TIMEOUT = 1800
MAX_MESSAGE_SIZE = 64 << 20


def encode_message(message: dict[str, Any]) -> bytes:
    return json.dumps(message, separators=(",", ":")).encode() + b"\n"


@dataclass
class Peer:
    """The coordinator's view of one connected host."""

    role: str
    writer: asyncio.StreamWriter
    message_time: float = field(default_factory=time.monotonic)
    is_connected: bool = True
    progress_bytes: int = 0
    report: dict[str, Any] = field(default_factory=dict)  # The latest one.


class BarrierServer:
    """Runs on the coordinator. No call blocks on a host."""

    def __init__(self, address: tuple[str, int], job_id: str) -> None:
        self.peers: dict[int, Peer] = {}
        self.accepts_hosts = True
        self._job_id = job_id
        self._loop = asyncio.new_event_loop()
        self._server = self._loop.run_until_complete(
            asyncio.start_server(
                self._serve_host, *address, backlog=socket.SOMAXCONN, limit=MAX_MESSAGE_SIZE
            )
        )
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def send_release(self, index: int, release: dict[str, Any]) -> None:
        peer = self.peers[index]
        peer.progress_bytes = 0
        self._loop.call_soon_threadsafe(peer.writer.write, encode_message(release))

    def drop_host(self, index: int) -> None:
        self._loop.call_soon_threadsafe(self.peers.pop(index).writer.close)

    def flush_releases(self) -> None:
        asyncio.run_coroutine_threadsafe(asyncio.sleep(0.1), self._loop).result()

    async def _serve_host(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        peer = None
        with contextlib.suppress(OSError, ValueError, KeyError, TypeError):
            greeting = json.loads(await reader.readline())
            if greeting["job_id"] == self._job_id and self.accepts_hosts:
                peer = self.peers[greeting["index"]] = Peer(greeting["role"], writer)
                writer.write(encode_message({}))
            while peer:
                message = json.loads(await reader.readline())
                peer.message_time = time.monotonic()
                peer.progress_bytes = message.get("progress_bytes", peer.progress_bytes)
                peer.report = message.get("report", peer.report)
        if peer:
            peer.is_connected = False
        writer.close()


class BarrierClient:
    """Runs on every host, the coordinator included. Raises OSError once the host is dropped."""

    def __init__(self, address: tuple[str, int], greeting: dict[str, Any], timeout: float) -> None:
        # While it is not None, heartbeats carry it and are more frequent.
        self.progress_bytes: int | None = None
        self._send_lock = threading.Lock()
        deadline = time.monotonic() + timeout
        while True:
            try:
                self._socket = socket.create_connection(address, CONNECT_TIMEOUT)
                self._socket.settimeout(RELEASE_TIMEOUT)
                self._stream = self._socket.makefile()
                self._send_message(greeting)
                self.receive_release()
                break
            except OSError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.5)
        threading.Thread(target=self._send_heartbeats, daemon=True).start()

    def receive_release(self) -> Any:
        line = self._stream.readline()
        if not line.endswith("\n"):
            raise ConnectionError("the coordinator has exited, or has dropped this host")
        return json.loads(line)

    def send_report(self, report: dict[str, Any]) -> None:
        self._send_message({"report": report})

    def report_final_progress(self, byte_count: int) -> None:
        self.progress_bytes = None
        self._send_message({"progress_bytes": byte_count})

    def _send_message(self, message: dict[str, Any]) -> None:
        with self._send_lock:
            self._socket.sendall(encode_message(message))

    def _send_heartbeats(self) -> None:
        send_time = 0.0
        with contextlib.suppress(OSError):
            while True:
                time.sleep(PROGRESS_INTERVAL)
                if (progress_bytes := self.progress_bytes) is not None:
                    self._send_message({"progress_bytes": progress_bytes})
                elif time.monotonic() > send_time:
                    send_time = time.monotonic() + HEARTBEAT_INTERVAL - PROGRESS_INTERVAL / 2
                    self._send_message({})
