"""Lookups about one auction that take several steps, also after validators have pruned it."""

from collections.abc import Callable, Collection
from contextlib import aclosing
from functools import partial
from typing import TypeVar

from . import state
from .auctions import BidderSettlement, SealedAuction, Settled
from .certificates import EventCertificate
from .clock import ClusterClock
from .cluster import Cluster
from .errors import NotFoundError, UnavailableError
from .events import AuctionActivity, BidderSettled
from .history import Absence, Block, BlockStream, Certified, fetch_event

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
