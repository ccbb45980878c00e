"""Reads the bids that one block accepted, with their certificates."""

from contextlib import aclosing, suppress
from functools import partial

from .cluster import Cluster
from .codec import encode, from_json
from .errors import FormatError
from .files import Endpoint
from .lookup import EntryStream
from .outcomes import Committed
from .replies import ProvenTransaction
from .transactions import TransactionBody
from .verifier import require


async def fetch_accepted_bids(
    cluster: Cluster, height: int, deadline: float
) -> list[tuple[TransactionBody, Committed]]:
    stream = EntryStream(cluster, height, lambda entry: entry.result == "bid_in_time")
    async with aclosing(stream.iterate_blocks(deadline=deadline)) as blocks:
        _, commits = await anext(blocks)

    async def request_page(first: Committed, endpoint: Endpoint) -> dict[bytes, TransactionBody]:
        path = f"blocks/{height}/transactions?first_index={first.certificate.inclusion.index}"
        value = await cluster.transport.fetch_json(endpoint, path)
        items = value.get("transactions") if isinstance(value, dict) else None
        page = {}
        for item in items if isinstance(items, list) else ():
            # The client cannot decode the operations of validators and archives.
            with suppress(FormatError):
                body = from_json(ProvenTransaction, item).transaction.body
                # An id is the hash of its body, so the verified entries authenticate the bodies.
                page[body.compute_id(encode(body))] = body
        require(first.id in page, "it withheld or altered a transaction")
        return page

    bodies: dict[bytes, TransactionBody] = {}
    for committed in commits:
        if committed.id not in bodies:
            request = partial(request_page, committed)
            bodies |= await cluster.poll_nodes(request, deadline, include_archives=True)
    return [(bodies[committed.id], committed) for committed in commits]
