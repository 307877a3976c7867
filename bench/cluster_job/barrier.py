"""A barrier over TCP that also gathers one text from each host."""

import contextlib
import json
import socket
import time
from collections.abc import Callable
from typing import Any

# In seconds: from the release of a barrier to the common start time.
START_DELAY = 2.0


class PhaseError(Exception):
    """Some host failed or timed out."""


class Barrier:
    """Each of `host_count` hosts creates one. The host that `address` names is the coordinator."""

    def __init__(
        self, host: str, address: tuple[str, int], host_count: int, timeout: float
    ) -> None:
        self.start_time = 0.0
        self._host = host
        self._is_coordinator = host == address[0]
        self._deadline = time.monotonic() + timeout
        connections = (
            self._accept_hosts(address, host_count - 1)
            if self._is_coordinator
            else [self._connect_to_coordinator(address)]
        )
        self._streams = {connection: connection.makefile() for connection in connections}

    def run_phase(self, name: str, action: Callable[[], str | None], timeout: float) -> list[str]:
        """Run `action`, and wait until all hosts have. Return their results on the coordinator.

        Raise PhaseError on all hosts if one fails, or is not done after `timeout` seconds.
        """
        self._deadline = time.monotonic() + timeout
        try:
            report = {"result": action()}
        except Exception as error:
            report = {"error": f"{self._host}: {error!r}"}
        reports = []
        if self._is_coordinator:
            reports = [report, *map(self._receive_message, self._streams)]
            errors = [str(report["error"]) for report in reports if "error" in report]
            release: dict[str, Any] = {"start_time": time.time() + START_DELAY}
            if errors:
                release = {"error": f"{len(errors)} hosts failed: {'; '.join(errors[:3])}"}
            self._send_to_all(release)
        else:
            self._send_to_all(report)
            (release,) = map(self._receive_message, self._streams)
        if "error" in release:
            raise PhaseError(f"phase {name}: {release['error']}")
        self.start_time = release["start_time"]
        return [report["result"] for report in reports if report["result"]]

    def _get_remaining_time(self) -> float:
        return max(self._deadline - time.monotonic(), 0.001)

    def _accept_hosts(self, address: tuple[str, int], count: int) -> list[socket.socket]:
        connections = []
        with socket.create_server(address, backlog=count) as listener:
            for _ in range(count):
                listener.settimeout(self._get_remaining_time())
                connections.append(listener.accept()[0])
        return connections

    def _connect_to_coordinator(self, address: tuple[str, int]) -> socket.socket:
        while True:
            try:
                return socket.create_connection(address, self._get_remaining_time())
            except OSError:
                if time.monotonic() > self._deadline:
                    raise
                time.sleep(0.2)

    def _send_to_all(self, message: dict[str, Any]) -> None:
        for connection in self._streams:
            with contextlib.suppress(OSError):  # The next receive reports it.
                connection.sendall(json.dumps(message).encode() + b"\n")

    def _receive_message(self, connection: socket.socket) -> Any:
        connection.settimeout(self._get_remaining_time())
        try:
            return json.loads(self._streams[connection].readline())
        except (OSError, ValueError) as error:
            return {"error": f"no message on {connection}: {error!r}"}
