"""Lookups about one auction that take several steps, also after validators have pruned it."""

import asyncio
from collections.abc import Callable, Collection
from contextlib import aclosing
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

from . import state
from .accepted_bids import fetch_accepted_bids
from .auctions import BidderSettlement, Open, SealedAuction, Settled
from .certificates import EventCertificate
from .clock import ClusterClock
from .cluster import Cluster
from .codec import encode
from .errors import NotFoundError, UnavailableError
from .events import AuctionActivity, BidderSettled
from .history import Absence, Block, BlockStream, Certified, fetch_event
from .lookup import MAX_SCAN_POSITION_COUNT, StatusSearch
from .operations import SubmitBid
from .outcomes import Committed
from .renewal import RENEWAL_PERIOD_MS, compute_copy_index, is_renewable, list_other_copy_ids
from .transactions import TransactionBody
from .verifier import MAX_LIFETIME_MS

T = TypeVar("T")


class AuctionLookup:
    """Each method raises `UnavailableError` at `deadline`, a value of `time.monotonic`."""

    def __init__(
        self, cluster: Cluster, clock: ClusterClock, auction_id: bytes, deadline: float
    ) -> None:
        self._cluster, self._clock, self._deadline = cluster, clock, deadline
        self._id = state.KEY.encode(auction_id)

    async def wait_for_current_block(self) -> None:
        """Makes later state lookups reflect every block that another client has seen certified."""
        time_ms = await self._clock.get_time_ms(self._deadline)
        await self._read_auction()
        stream = BlockStream(self._cluster, self._cluster.known_height + 1)
        async with aclosing(stream.iterate_blocks(deadline=self._deadline)) as blocks:
            async for block in blocks:
                if block.header.time_ms >= time_ms:
                    return

    async def find_auction(self) -> SealedAuction | None:
        """Returns `None` only if a state later than the call lacks the auction."""
        if auction := await self._read_auction():
            return auction
        await self.wait_for_current_block()
        return await self._read_auction()

    async def fetch_result(self, *, is_in_ledger: bool) -> Certified[SealedAuction]:
        verify = partial(self._cluster.verifier.verify_result, auction_id=self._id)
        path = f"auctions/{self._id.hex()}/result"
        accepted = () if is_in_ledger else (Absence.NOT_RETAINED,)
        result = await self._fetch_event(path, verify, accepted)
        if isinstance(result, Absence):
            raise self._create_not_found_error()
        return result

    async def fetch_settlement(self, bidder: bytes) -> Certified[BidderSettlement] | None:
        cluster = self._cluster
        verify = partial(cluster.verifier.verify_settlement, auction_id=self._id, bidder=bidder)
        path = f"auctions/{self._id.hex()}/settlements/{bidder.hex()}"
        answer = await self._fetch_event(path, verify, tuple(Absence))
        if answer is Absence.NOT_RETAINED:
            if not await self.find_auction():
                raise self._create_not_found_error()
            accepted = Absence.ATTESTED, Absence.CLAIMED
            answer = await self._fetch_event(path, verify, accepted)
        if answer is Absence.CLAIMED:
            return await self._scan_settlements(bidder)
        return None if isinstance(answer, Absence) else answer

    async def _fetch_event(
        self, path: str, verify: Callable[[EventCertificate], T], accepted: Collection[Absence]
    ) -> Certified[T] | Absence:
        try:
            return await fetch_event(self._cluster, path, verify, self._deadline, accepted)
        except UnavailableError as error:
            if Absence.NOT_RETAINED in accepted:
                error.add_note(f"auction {self._id.hex()} is unknown only if every node says so")
            raise

    async def _scan_settlements(self, bidder: bytes) -> Certified[BidderSettlement] | None:
        """Reads the auction's blocks backwards, until it has seen `bidder_count` settlements."""
        result = await self.fetch_result(is_in_ledger=bool(await self.find_auction()))
        phase, height = result.value.phase, result.certificate.block.header.height
        missing_count = phase.result.bidder_count if isinstance(phase, Settled) else 0
        while missing_count > 0:
            previous_height = None
            for event in (await self._fetch_block(height)).events:
                match event.value:
                    case BidderSettled(settlement) if settlement.auction_id == self._id:
                        if settlement.bidder == bidder:
                            return Certified(settlement, event.certificate)
                        missing_count -= 1
                    case AuctionActivity() as activity if activity.auction_id == self._id:
                        previous_height = activity.previous_height
            if previous_height is None:
                break
            height = previous_height
        return None

    async def _fetch_block(self, height: int) -> Block:
        stream = BlockStream(self._cluster, height)
        async with aclosing(stream.iterate_blocks(deadline=self._deadline)) as blocks:
            return await anext(blocks)

    async def _read_auction(self) -> SealedAuction | None:
        lookup = state.StateLookup(self._cluster, state.select_auction(self._id))
        return next(iter((await lookup.run(self._deadline)).value), None)

    def _create_not_found_error(self) -> NotFoundError:
        return NotFoundError(
            f"neither the ledger nor any of the {len(self._cluster.archives)} archives in "
            f"endpoints holds a sealed auction {self._id.hex()}"
        )


@dataclass(frozen=True)
class BidderActivity:
    """The bids of one bidder that a block of an auction accepted."""

    time_ms: int
    # The auction's previous block, or 0.
    previous_height: int
    # By the encoding of the operation.
    commits: dict[bytes, Committed]


class BidCopyLookup(AuctionLookup):
    """Finds the accepted copies of one bidder's bids, and reads the bidder's state once for all."""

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
        self._auction: SealedAuction | None = None
        self._versions: dict[int, int] | None = None
        self._activities: dict[int, BidderActivity] = {}

    async def find_accepted_copy(
        self, body: TransactionBody, time_ms: int, max_copy_count: int
    ) -> Committed | None:
        """Returns the successful outcome of another copy of a bid, sent by `time_ms`.

        Above `max_copy_count` copies, it searches only if the ledger has this version or a later.
        """
        bid = body.operation
        assert isinstance(bid, SubmitBid)
        auction = await self._fetch_auction()
        if isinstance(auction.phase, Open) and await self._fetch_version(bid.bid_id) < bid.version:
            return None
        if not is_renewable(body):
            is_known = await self._fetch_version(bid.bid_id) >= bid.version
            return await self._scan_activity(auction, body) if is_known else None
        time_ms = min(time_ms, auction.summary.cutoff_ms + RENEWAL_PERIOD_MS)
        has_many_copies = compute_copy_index(body, time_ms) > max_copy_count
        if has_many_copies and await self._fetch_version(bid.bid_id) < bid.version:
            return None
        ids = list_other_copy_ids(body, time_ms)
        search = StatusSearch(self._cluster, ids, stops_at_success=True)
        await search.request_statuses(self._deadline)
        # A scan reads every block since the sealing, so it needs the same evidence.
        if search.has_undecided_ids() and await self._fetch_version(bid.bid_id) >= bid.version:
            await search.scan_history(self._deadline)
        return search.find_success()

    async def _scan_activity(
        self, auction: SealedAuction, body: TransactionBody
    ) -> Committed | None:
        """Reads the auction's blocks backwards, because release 0.3.0 gave copies random ids."""
        heights, key = self._cluster.copy_scan_heights, body.compute_id(encode(body))
        height = heights.get(key, auction.last_activity_height)
        while height:
            activity = await self._fetch_activity(height)
            committed = activity.commits.get(encode(body.operation))
            if committed or activity.time_ms < body.expiry_ms - MAX_LIFETIME_MS:
                return committed
            height = heights[key] = activity.previous_height
            if len(heights) > MAX_SCAN_POSITION_COUNT:
                heights.popitem(last=False)
        return None

    async def _fetch_activity(self, height: int) -> BidderActivity:
        async with self._lock:
            if height not in self._activities:
                block, previous_height = await self._fetch_block(height), 0
                for event in block.events:
                    if (
                        isinstance(event.value, AuctionActivity)
                        and event.value.auction_id == self._id
                    ):
                        previous_height = event.value.previous_height or 0
                bids = await fetch_accepted_bids(self._cluster, height, self._deadline)
                commits = {
                    encode(body.operation): committed
                    for body, committed in bids
                    if body.sender == self._bidder
                }
                time_ms = block.header.time_ms
                self._activities[height] = BidderActivity(time_ms, previous_height, commits)
            return self._activities[height]

    async def _fetch_auction(self) -> SealedAuction:
        async with self._lock:
            if self._auction is None:
                await self.wait_for_current_block()
                query = state.select_open_bids(self._id, self._bidder)
                bids = (await state.StateLookup(self._cluster, query).run(self._deadline)).value
                auction = await self._read_auction()
                self._auction = auction or (await self.fetch_result(is_in_ledger=False)).value
                # An auction that is open now was open when `bids` was read.
                if isinstance(self._auction.phase, Open):
                    self._versions = {bid.bid_id: bid.version for bid in bids}
            return self._auction

    async def _fetch_version(self, bid_id: int) -> int:
        """Returns the latest version, or -1. After the cutoff it waits for the settlement."""
        async with self._lock:
            if self._versions is None:
                settlement = await self.fetch_settlement(self._bidder)
                bids = settlement.value.bids if settlement else ()
                self._versions = {bid.bid_id: bid.version for bid in bids}
            return self._versions.get(bid_id, -1)
