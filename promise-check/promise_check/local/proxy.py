"""Loopback UDP proxies between validators, which delay and drop packets."""

import asyncio
import contextlib
import random
import socket
from collections.abc import Iterable
from dataclasses import dataclass

MAX_PACKET_BYTES = 1 << 16
RECEIVE_BUFFER_BYTES = 4 << 20
IPV4_UDP_HEADER_BYTES = 28
REGION_COUNT = 3

Link = tuple[int, int]


@dataclass(frozen=True)
class LinkConditions:
    loss_percent: float
    # One way, between validators whose indexes differ modulo REGION_COUNT.
    delay_ms: float
    mtu_bytes: int


class PeerProxy:
    def __init__(self, conditions: LinkConditions) -> None:
        self.conditions = conditions
        self.lost_packet_count = 0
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
            if len(packet) + IPV4_UDP_HEADER_BYTES > self.conditions.mtu_bytes:
                return
            arguments = (packet, sender, recipient, recipient_port)
            if random.random() * 100 < self.conditions.loss_percent:
                self.lost_packet_count += 1
            elif not self.conditions.delay_ms or (sender - recipient) % REGION_COUNT == 0:
                self.deliver_packet(*arguments)
            elif (sender, recipient) not in self.dropping_links:
                delay_s = self.conditions.delay_ms / 1000
                asyncio.get_running_loop().call_later(delay_s, self.deliver_packet, *arguments)

    def deliver_packet(
        self, packet: bytes, sender: int, recipient: int, recipient_port: int
    ) -> None:
        if (sender, recipient) not in self.dropping_links:
            with contextlib.suppress(OSError):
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
