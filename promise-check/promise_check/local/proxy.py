"""Loopback UDP proxies between validators, which partition them by dropping packets."""

import asyncio
import contextlib
import socket
from collections.abc import Iterable

MAX_PACKET_BYTES = 1 << 16
RECEIVE_BUFFER_BYTES = 4 << 20

Link = tuple[int, int]


class PeerProxy:
    def __init__(self) -> None:
        # By (sender, recipient): the socket that stands for the recipient in the sender's config.
        self.sockets: dict[Link, socket.socket] = {}
        self.dropping_links: set[Link] = set()

    def cut_links(self, links: Iterable[Link]) -> None:
        """Drop all packets on each (sender, recipient) link until `heal_links`."""
        self.dropping_links.update(links)

    def heal_links(self) -> None:
        self.dropping_links.clear()

    def forward_packet(self, sender: int, recipient: int, recipient_port: int) -> None:
        with contextlib.suppress(OSError):
            packet = self.sockets[sender, recipient].recv(MAX_PACKET_BYTES)
            if (sender, recipient) not in self.dropping_links:
                self.sockets[recipient, sender].sendto(packet, ("127.0.0.1", recipient_port))

    def add_route(self, sender: int, recipient: int, recipient_port: int) -> int:
        """Return the port at which `sender` reaches `recipient`."""
        inbound = self.sockets[sender, recipient] = socket.socket(type=socket.SOCK_DGRAM)
        inbound.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
        inbound.setblocking(False)
        inbound.bind(("127.0.0.1", 0))
        loop = asyncio.get_running_loop()
        loop.add_reader(inbound, self.forward_packet, sender, recipient, recipient_port)
        return int(inbound.getsockname()[1])
