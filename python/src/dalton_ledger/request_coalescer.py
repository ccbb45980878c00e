"""Merges the submissions that leave for one validator at the same instant into one request.

Each request in flight needs its own connection. When validators return after an outage, a TLS
handshake for each copy of each pending bid would occupy the event loop and delay new bids.
"""

import asyncio
from dataclasses import dataclass, replace

from .codec import from_json
from .files import Endpoint
from .replies import IncludedReply, SubmissionsReply
from .transport import Transport
from .verifier import require

WAIT_MS = 5_000
# Below the 64 KiB up to which an overloaded validator still serves a request.
MAX_COALESCED_BYTES = 32_000


async def post_submissions(
    transport: Transport, endpoint: Endpoint, encodings: list[str]
) -> object:
    body = {"transactions": encodings, "wait_ms": WAIT_MS}
    return await transport.fetch_json(endpoint, "submissions", body)


def parse_submissions_reply(value: object, transaction_count: int) -> SubmissionsReply:
    """Checks the counts and indexes, but no proof."""
    reply = from_json(SubmissionsReply, value)
    count = len(reply.outcomes)
    require(
        count == transaction_count, f"it gave {count} outcomes for {transaction_count} transactions"
    )
    require(len(reply.blocks) <= count, "it gave more blocks than outcomes")
    for outcome in reply.outcomes:
        if isinstance(outcome, IncludedReply):
            index = outcome.block_index
            require(index < len(reply.blocks), f"block_index {index} is out of range")
    return reply


@dataclass
class CoalescedRequest:
    encodings: list[str]
    task: asyncio.Task[SubmissionsReply]
    size_bytes: int = 0
    waiter_count: int = 0


class RequestCoalescer:
    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        # The latest request to each endpoint, until its task starts.
        self._unsent: dict[Endpoint, CoalescedRequest] = {}

    async def post_submissions(self, endpoint: Endpoint, encodings: list[str]) -> SubmissionsReply:
        """Returns the outcomes of `encodings`, with the blocks of the whole request."""
        request, size_bytes = self._unsent.get(endpoint), sum(map(len, encodings))
        if request is None or request.size_bytes + size_bytes > MAX_COALESCED_BYTES:
            merged: list[str] = []
            task = asyncio.create_task(self._send_request(endpoint, merged))
            request = self._unsent[endpoint] = CoalescedRequest(merged, task)
        offset = len(request.encodings)
        request.encodings.extend(encodings)
        request.size_bytes += size_bytes
        request.waiter_count += 1
        try:
            reply = await asyncio.shield(request.task)
        finally:
            request.waiter_count -= 1
            if not request.waiter_count:
                request.task.cancel()
        return replace(reply, outcomes=reply.outcomes[offset : offset + len(encodings)])

    async def _send_request(self, endpoint: Endpoint, encodings: list[str]) -> SubmissionsReply:
        # This step precedes the next of every waiter, so none can cancel the task before it.
        self._unsent.pop(endpoint, None)
        value = await post_submissions(self._transport, endpoint, encodings)
        return parse_submissions_reply(value, len(encodings))
