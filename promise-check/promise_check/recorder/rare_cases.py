"""Cases that a short load can lack: a default, a withdrawal, both controls and a complete close.

Each step repeats until the ledger reports its outcome, so a slow cluster only delays them.
"""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import replace

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ..formats.accounts import Roles
from ..formats.auctions import (
    BidContent,
    CloseStatus,
    Loan,
    LoanId,
    LoanStatus,
    OutageRule,
    Phase,
    Proration,
    SealedAuction,
    Terms,
    encode_plaintext,
)
from ..formats.signatures import get_public_key
from ..formats.transactions import Bid, Cancellation, Postponement, Registration, Result, Transfer
from ..history import get_time_ms
from .client import Client
from .sealed_auctions import (
    LOT_CENTS,
    NOTICE_MS,
    RATE_TICK_PPM,
    SealedAuctionWorkload,
    create_sealer,
)

PRINCIPAL_CENTS = 10 * LOT_CENTS
LOAN_DURATION_MS = 2000
CONTROL_NOTICE_MS = 60_000
POLL_INTERVAL_S = 0.2


def create_terms(notice_ms: int) -> Terms:
    cutoff_ms = int(get_time_ms()) + notice_ms
    return Terms(
        offering_cents=PRINCIPAL_CENTS,
        lot_cents=LOT_CENTS,
        rate_tick_ppm=RATE_TICK_PPM,
        is_auctioneer_lending=False,
        is_multiple_pricing=False,
        proration=Proration.LARGEST_REMAINDER,
        reserve_rate_ppm=None,
        accepts_any_rate=True,
        award_cap_cents=None,
        noncompetitive_limit_cents=None,
        noncompetitive_total_cents=None,
        max_bids_per_bidder=2,
        open_ms=0,
        cutoff_ms=cutoff_ms,
        maturity_ms=cutoff_ms + LOAN_DURATION_MS,
        is_basis_365=False,
        bidder_list=None,
        refinances=None,
        reference=None,
        outage_rule=OutageRule.CLOSE,
        extension_ms=0,
        max_extension_count=0,
        extends_degraded_close=False,
        opening_timeout_ms=30_000,
        overallotment_limit_cents=0,
    )


async def repeat_attempt(attempt: Callable[[], Awaitable[bool]]) -> None:
    while not await attempt():
        pass


async def create_auction(auctioneer: Client, notice_ms: int) -> SealedAuction:
    workload = SealedAuctionWorkload([], auctioneer=auctioneer)
    while not (auction := await workload.create_auction(create_terms(notice_ms))):
        pass
    return auction


class RareCases:
    def __init__(self, operator: Client, borrower: Client, auctioneer: Client) -> None:
        """`borrower` and `auctioneer` must be new accounts that no other load uses.

        The default of `borrower` voids its later auctions, so `auctioneer` has the complete close.
        """
        self.operator, self.borrower, self.auctioneer = operator, borrower, auctioneer
        self.lender_key = Ed25519PrivateKey.generate()

    async def submit_bid(self, auction: SealedAuction, bid: Bid) -> int | None:
        if (plaintext := bid.payload) is not None:
            sealer = create_sealer(self.lender_key, self.operator.chain_id, auction)
            payload = sealer.seal_bid(bid.bid_id, bid.version, plaintext)
            self.operator.connections[0].history.write_record("sealed", 0, 0, plaintext + payload)
            bid = replace(bid, payload=payload)
        transaction = self.operator.sign_operation(bid, key=self.lender_key)
        return await self.operator.submit_transaction(transaction, fanout=2)

    async def offer_principal(self, auction: SealedAuction) -> int | None:
        plaintext = encode_plaintext(BidContent(PRINCIPAL_CENTS, RATE_TICK_PPM))
        return await self.submit_bid(auction, Bid(auction.id, 0, 1, plaintext))

    async def try_controls(self) -> bool:
        auction, commit = (
            await create_auction(self.borrower, CONTROL_NOTICE_MS),
            self.borrower.commit_operation,
        )
        results = [
            await self.offer_principal(auction),
            await self.submit_bid(auction, Bid(auction.id, 0, 2, None)),
            await commit(Postponement(auction.id, auction.terms.cutoff_ms + NOTICE_MS)),
            await commit(Cancellation(auction.id)),
        ]
        return results == [Result.BID_IN_TIME, Result.WITHDRAWAL_APPLIED, *[Result.APPLIED] * 2]

    async def try_default(self) -> bool:
        """The borrower has no money but the principal, so it cannot pay the interest."""
        auction = await create_auction(self.borrower, NOTICE_MS)
        await self.offer_principal(auction)
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            match await self.borrower.fetch_state(auction.id):
                case SealedAuction(phase=Phase.VOIDED):
                    return False
                case SealedAuction(phase=Phase.SETTLED, summary=summary) if not summary.bid_count:
                    return False
            match await self.borrower.fetch_state(LoanId(auction.id, 0)):
                case Loan(status=LoanStatus.DEFAULTED):
                    return True

    async def try_complete_close(self) -> bool:
        """The close also gets a late bid."""
        auction = await create_auction(self.auctioneer, NOTICE_MS)
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            match await self.borrower.fetch_state(auction.id):
                case SealedAuction(phase=phase, summary=summary) if phase != Phase.OPEN:
                    is_late = await self.offer_principal(auction) == Result.BID_LATE
                    return is_late and summary.close_status == CloseStatus.COMPLETE

    async def send_cases(self) -> None:
        """Must end before the first halt, which delays every default by minutes."""
        lender, commit = get_public_key(self.lender_key), self.operator.commit_operation
        await asyncio.gather(
            commit(Registration(self.borrower.public_key, Roles.AUCTIONEER)),
            commit(Registration(self.auctioneer.public_key, Roles.AUCTIONEER)),
            commit(Registration(lender)),
        )
        await commit(Transfer(lender, PRINCIPAL_CENTS))
        await repeat_attempt(self.try_controls)
        await asyncio.gather(*map(repeat_attempt, (self.try_default, self.try_complete_close)))
