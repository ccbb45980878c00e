"""Finds the copy of a failed bid that the ledger accepted.

The answer "none" is always proven: by the bidder's versions, by the final status of a copy's id,
or by the auction's blocks. A limit only selects among these proofs, and never ends a search.
"""

import asyncio
from contextlib import aclosing, suppress
from dataclasses import dataclass
from functools import cache, partial

from . import state
from .auction_lookup import AuctionLookup
from .auctions import Open, SealedAuction
from .bids import OpenBid
from .clock import ClusterClock
from .cluster import Cluster
from .codec import encode, from_json
from .errors import FormatError, UnavailableError
from .events import AuctionActivity
from .files import Endpoint
from .lookup import MAX_SCAN_POSITION_COUNT, EntryStream, StatusSearch
from .operations import SubmitBid
from .outcomes import Committed, Pending
from .renewal import (
    RENEWAL_PERIOD_MS,
    compute_copy_id,
    is_renewable,
    list_other_indexes,
    list_valid_indexes,
)
from .replies import ProvenTransaction
from .transactions import Transaction, TransactionBody
from .verifier import require

# Validators keep the state of 64 blocks. The rest is for those that commit during a lookup.
MAX_STATE_AGE_BLOCKS = 56


@dataclass(frozen=True)
class AuctionBlock:
    time_ms: int
    activity: AuctionActivity


class BidCopyLookup(AuctionLookup):
    """For the bids of one bidder in one auction. It reads the state and each block once for all."""

    def __init__(
        self,
        cluster: Cluster,
        clock: ClusterClock,
        auction_id: bytes,
        bidder: bytes,
        deadline: float,
    ) -> None:
        super().__init__(cluster, clock, auction_id, deadline)
        self._bidder, self._lock = bidder, asyncio.Lock()
        self._state: tuple[SealedAuction, tuple[OpenBid, ...] | None] | None = None
        # These three are by height.
        self._blocks: dict[int, AuctionBlock] = {}
        self._commits_by_id: dict[int, dict[bytes, Committed]] = {}
        self._commits_by_operation: dict[int, dict[bytes, Committed]] = {}

    async def find_accepted_copy(
        self, transaction: Transaction, time_ms: int, max_lookup_count: int
    ) -> Committed | None:
        """Looks up the latest `max_lookup_count` copies by id, and reads blocks for the rest."""
        body, bid = transaction.body, transaction.body.operation
        assert isinstance(bid, SubmitBid)
        auction, bids = await self._fetch_state()
        if auction.summary.event_count == 0 or (
            bids is not None
            and not any(own.bid_id == bid.bid_id and own.version >= bid.version for own in bids)
        ):
            return None
        if not is_renewable(body):
            return await self._scan_blocks(transaction, None, auction.last_activity_height)
        time_ms = min(time_ms, auction.summary.cutoff_ms + RENEWAL_PERIOD_MS)
        indexes = list_other_indexes(body, time_ms)
        ids = {index: compute_copy_id(body, index) for index in indexes[-max_lookup_count:]}
        search = StatusSearch(self._cluster, ids.values(), stops_at_success=True)
        await search.request_statuses(self._deadline)
        if committed := search.find_success():
            return committed
        # `Pending` proves nothing, because it can come from a validator that lags.
        unproven = [i for i in ids if search.statuses.get(ids[i], Pending()) == Pending()]
        if earlier := indexes[:-max_lookup_count]:
            unproven += earlier[0], earlier[-1]
        if not unproven:
            return None
        indexes = range(min(unproven), max(unproven) + 1)
        return await self._scan_blocks(transaction, indexes, auction.last_activity_height)

    async def _scan_blocks(
        self, transaction: Transaction, indexes: range | None, last_height: int
    ) -> Committed | None:
        """Reads the auction's blocks backwards, for the copies with `indexes`.

        With `None` it compares operations, because release 0.3.0 gave copies random ids.
        It first completes a scan that timed out, and then reads the blocks that have followed.
        """
        body, scans = transaction.body, self._cluster.copy_scans
        get_copy_id, operation = cache(partial(compute_copy_id, body)), encode(body.operation)
        end_height, height, start_height = scans.get(transaction.id, (0, last_height, last_height))
        while end_height < last_height:
            if height <= end_height:
                end_height, height, start_height = start_height, last_height, last_height
                continue
            block = await self._fetch_auction_block(height)
            if indexes is None:
                keys, fetch_commits = [operation], self._fetch_commits_by_operation
            else:
                valid_indexes = list_valid_indexes(body, block.time_ms)
                if valid_indexes.stop <= indexes.start:
                    height = 0
                    continue
                keys = [get_copy_id(index) for index in valid_indexes if index in indexes]
                fetch_commits = self._fetch_commits_by_id
            if keys and block.activity.new_event_count:
                commits = await fetch_commits(height)
                if committed := next((commits[key] for key in keys if key in commits), None):
                    return committed
            height = block.activity.previous_height or 0
            scans[transaction.id] = end_height, height, start_height
            if len(scans) > MAX_SCAN_POSITION_COUNT:
                scans.popitem(last=False)
        return None

    async def _fetch_state(self) -> tuple[SealedAuction, tuple[OpenBid, ...] | None]:
        """Returns the auction, and all bids of the bidder if the validators still have them.

        A settlement cannot replace those, because it omits withdrawn bids.
        """
        async with self._lock:
            if self._state is None:
                cluster, deadline = self._cluster, self._deadline
                await self.wait_for_current_block()
                query = state.select_open_bids(self._id, self._bidder)
                latest_bids = (await state.StateLookup(cluster, query).run(deadline)).value
                auction = await self._read_auction()
                auction = auction or (await self.fetch_result(is_in_ledger=False)).value
                # An auction that is open now was open when `latest_bids` was read.
                bids = latest_bids if isinstance(auction.phase, Open) else None
                closing = auction.summary.closing
                if closing and cluster.known_height - closing.height < MAX_STATE_AGE_BLOCKS:
                    # The closing block accepts no bid. After a failure, the other proofs remain.
                    with suppress(UnavailableError):
                        lookup = state.StateLookup(cluster, query)
                        bids = await lookup.read_past_value(closing.height - 1, deadline)
                self._state = auction, bids
            return self._state

    async def _fetch_auction_block(self, height: int) -> AuctionBlock:
        async with self._lock:
            if height not in self._blocks:
                block = await self._fetch_block(height)
                (activity,) = (
                    event
                    for event in (certified.value for certified in block.events)
                    if isinstance(event, AuctionActivity) and event.auction_id == self._id
                )
                self._blocks[height] = AuctionBlock(block.header.time_ms, activity)
            return self._blocks[height]

    async def _fetch_commits_by_id(self, height: int) -> dict[bytes, Committed]:
        """Returns all bids that the block accepted."""
        async with self._lock:
            if height not in self._commits_by_id:
                stream = EntryStream(self._cluster, height, lambda e: e.result == "bid_in_time")
                async with aclosing(stream.iterate_blocks(deadline=self._deadline)) as blocks:
                    _, commits = await anext(blocks)
                self._commits_by_id[height] = {committed.id: committed for committed in commits}
            return self._commits_by_id[height]

    async def _fetch_commits_by_operation(self, height: int) -> dict[bytes, Committed]:
        """Returns the bidder's bids that the block accepted, by the encoding of the operation."""
        commits = (await self._fetch_commits_by_id(height)).values()
        async with self._lock:
            if height not in self._commits_by_operation:
                bodies: dict[bytes, TransactionBody] = {}
                for committed in commits:
                    if committed.id not in bodies:
                        request = partial(self._request_bodies, committed)
                        bodies |= await self._cluster.poll_nodes(
                            request, self._deadline, include_archives=True
                        )
                self._commits_by_operation[height] = {
                    encode(bodies[committed.id].operation): committed
                    for committed in commits
                    if bodies[committed.id].sender == self._bidder
                }
            return self._commits_by_operation[height]

    async def _request_bodies(
        self, first: Committed, endpoint: Endpoint
    ) -> dict[bytes, TransactionBody]:
        path = f"blocks/{first.height}/transactions?first_index={first.certificate.inclusion.index}"
        value = await self._cluster.transport.fetch_json(endpoint, path)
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
