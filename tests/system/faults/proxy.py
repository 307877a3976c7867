"""A TCP proxy that holds bytes and releases them later, even after their sender has gone.

Usage: proxy.py ADDRESS LISTEN_PORT TARGET_PORT. Each line of standard input is a command,
"ACTION requests|replies PEER_ADDRESS".

  hold     keeps the bytes
  release  delivers them, and delays a connection's close, so that the peer seems alive
  discard  closes the connections instead of delivering
  cut      closes connections at random byte positions of what they carry, until end-cut
"""

import asyncio
import random
import sys
from typing import Any

CLOSE_DELAY_SECONDS = 0.3
# For each read from a socket. Large reads hold batches, so they are cut more often.
CUT_PROBABILITY, LARGE_CUT_PROBABILITY, LARGE_READ_SIZE = 0.02, 0.3, 50_000
Flow = tuple[str, str]  # The direction and the peer's address.


class Proxy:
    def __init__(self, address: str, target_port: int) -> None:
        self.address = address
        self.target_port = target_port
        self.held_flows: set[Flow] = set()
        self.cut_flows: set[Flow] = set()
        self.endpoints: set[Endpoint] = set()

    def apply_command(self, action: str, direction: str, peer_address: str) -> None:
        flows = self.cut_flows if action in ("cut", "end-cut") else self.held_flows
        (flows.add if action in ("hold", "cut") else flows.discard)((direction, peer_address))
        for endpoint in list(self.endpoints):
            if action == "discard" and endpoint.flow == (direction, peer_address):
                endpoint.chunks.clear()
                endpoint.transport.abort()
            endpoint.forward_bytes(CLOSE_DELAY_SECONDS)


class Endpoint(asyncio.Protocol):
    """One socket. It forwards what it receives to the socket of `other`."""

    transport: asyncio.Transport
    flow: Flow

    def __init__(self, proxy: Proxy, other: "Endpoint | None" = None) -> None:
        self.proxy = proxy
        self.other = other
        self.chunks: list[bytes] = []
        self.is_closed = False

    def connection_made(self, transport: Any) -> None:
        self.transport = transport
        self.proxy.endpoints.add(self)
        if self.other is None:
            peer = transport.get_extra_info("peername") or ("",)
            self.flow = ("requests", peer[0])
            self.connect_task = asyncio.create_task(self.connect_to_target())
        else:
            self.flow = ("replies", self.other.flow[1])
            self.other.other = self
            self.other.forward_bytes()

    async def connect_to_target(self) -> None:
        try:
            await asyncio.get_running_loop().create_connection(
                lambda: Endpoint(self.proxy, self), self.proxy.address, self.proxy.target_port
            )
        except OSError:
            self.proxy.endpoints.discard(self)
            self.transport.abort()

    def data_received(self, data: bytes) -> None:
        probability = LARGE_CUT_PROBABILITY if len(data) > LARGE_READ_SIZE else CUT_PROBABILITY
        if self.flow in self.proxy.cut_flows and random.random() < probability:
            data = data[: random.randrange(len(data))]
            self.transport.abort()
        self.chunks.append(data)
        self.forward_bytes()

    def connection_lost(self, _error: Exception | None) -> None:
        self.is_closed = True
        self.forward_bytes()

    def forward_bytes(self, close_delay: float = 0) -> None:
        if self.other is None or self.flow in self.proxy.held_flows:
            return
        if not self.other.transport.is_closing():
            self.other.transport.writelines(self.chunks)
        self.chunks.clear()
        if self.is_closed:
            self.proxy.endpoints.discard(self)
            asyncio.get_running_loop().call_later(close_delay, self.other.transport.close)


async def run_proxy(address: str, listen_port: str, target_port: str) -> None:
    loop = asyncio.get_running_loop()
    proxy = Proxy(address, int(target_port))
    commands = asyncio.StreamReader()
    await loop.connect_read_pipe(lambda: asyncio.StreamReaderProtocol(commands), sys.stdin)
    async with await loop.create_server(lambda: Endpoint(proxy), address, int(listen_port)):
        async for line in commands:
            proxy.apply_command(*line.decode().split())


if __name__ == "__main__":
    asyncio.run(run_proxy(*sys.argv[1:]))
