"""Sealed auctions with random terms, valid and invalid bids around the cutoff, and repayments."""

import asyncio
import os
import random
from collections import deque

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from dalton_ledger._native import BidSealer, SigningKey

from ..formats.accounts import KeyLimits, LimitChange
from ..formats.auctions import (
    BidContent,
    Loan,
    LoanId,
    OutageRule,
    Proration,
    SealedAuction,
    Terms,
    encode_plaintext,
)
from ..formats.ladders import Ladder, LadderReplacement, encode_ladder_plaintext, encode_steps
from ..formats.transactions import (
    Bid,
    Cancellation,
    Creation,
    CreditLimits,
    Postponement,
    Repayment,
    Result,
    compute_id,
)
from ..history import HistoryWriter, get_time_ms
from .client import Client

AUCTION_INTERVAL_S = 0.9
NOTICE_MS = 4000
OPEN_MS = 1200
LOT_CENTS = 50_000
# Rates of up to 200,000% a year make a millisecond of interest on a few lots visible in cents.
RATE_TICK_PPM = 400_000_000
BIDDER_LIST = 1
CREDIT_LIMIT_CENTS = 200 * LOT_CENTS
BID_LEADS_MS = (3000, *range(2000, 250, -70), 150, 75, 40, 25, 10, 0, -10, -60, -300, -1500)
LADDER_LEADS_MS = (2200, 1400, 700, 300, 30, -100)
REPAYMENT_COUNT = 5
# Cancellations and postponements race their deadline of 2 s before the cutoff.
CONTROL_LEADS_MS = (1900, 2700)
# Validators open a book through reports of bid keys only if it needs over 32 pairings.
EXTRA_BIDDER_COUNT = 36
EXTRA_BIDDER_LEAD_MS = 1000
LARGE_AUCTION_PROBABILITY = 0.2


def choose_terms(earlier_ids: list[bytes], notice_ms: int = NOTICE_MS) -> Terms:
    now_ms = int(get_time_ms())
    # Rounding gives some auctions one cutoff, so that they share the bidders' funds.
    cutoff_ms = now_ms + notice_ms + -now_ms % random.choice((1, 1500))
    is_lending, proration = random.random() < 0.4, random.choice(list(Proration))
    outage_rule = random.choice(list(OutageRule))
    overallotment_cents = random.choice((1, 10)) * LOT_CENTS
    offering_cents = random.randrange(1, 100) * LOT_CENTS
    reserve_rate_ppm = random.choice((None, None, 2 * RATE_TICK_PPM))
    limit_cents = random.choice((None, 15 * LOT_CENTS))
    return Terms(
        offering_cents=offering_cents,
        lot_cents=LOT_CENTS,
        rate_tick_ppm=RATE_TICK_PPM,
        is_auctioneer_lending=is_lending,
        is_multiple_pricing=random.random() < 0.5,
        proration=proration,
        reserve_rate_ppm=reserve_rate_ppm,
        accepts_any_rate=reserve_rate_ppm is None and random.random() < 0.95,
        award_cap_cents=random.choice((None, random.randrange(LOT_CENTS, 30 * LOT_CENTS))),
        noncompetitive_limit_cents=limit_cents,
        noncompetitive_total_cents=limit_cents and random.choice((None, offering_cents // 9)),
        max_bids_per_bidder=random.randrange(2, 5),
        open_ms=now_ms + OPEN_MS,
        cutoff_ms=cutoff_ms,
        maturity_ms=cutoff_ms + random.randrange(2000, 8000),
        is_basis_365=random.random() < 0.5,
        bidder_list=BIDDER_LIST if is_lending else None,
        refinances=random.choice([*earlier_ids[-6:], None])
        if random.random() < (0.05 if is_lending else 0.7)
        else None,
        reference=random.choice((None, b"r%d" % random.randrange(150))),
        outage_rule=outage_rule,
        extension_ms=2000 if outage_rule >= OutageRule.EXTEND else 0,
        max_extension_count=random.choice((1, 2)) if outage_rule > OutageRule.EXTEND else 0,
        extends_degraded_close=outage_rule > OutageRule.EXTEND and random.random() < 0.5,
        opening_timeout_ms=30_000,
        overallotment_limit_cents=overallotment_cents if proration else 0,
    )


def choose_content() -> BidContent:
    amount_cents = random.randrange(30) * LOT_CENTS + (random.random() < 0.03)
    rate_ppm = random.randrange(-1, 6) * RATE_TICK_PPM + (random.random() < 0.03)
    return BidContent(amount_cents, None if random.random() < 0.1 else rate_ppm)


def create_sealer(key: Ed25519PrivateKey, chain_id: bytes, auction: SealedAuction) -> BidSealer:
    return BidSealer(SigningKey(key.private_bytes_raw()), chain_id, auction.id, auction.sealing_key)


def seal_ladder(
    history: HistoryWriter,
    sealer: BidSealer,
    auction_id: bytes,
    version: int,
    steps: list[BidContent],
) -> Ladder:
    payload = sealer.seal_ladder(version, encode_ladder_plaintext(steps)) if steps else b""
    history.write_record("ladder", 0, 0, encode_steps(steps) + payload)
    return Ladder(auction_id, version, payload)


class SealedAuctionWorkload:
    def __init__(self, clients: list[Client], auctioneer: Client) -> None:
        self.clients = clients
        self.auctioneer = auctioneer
        self.auction_ids: deque[bytes] = deque(maxlen=12)
        self.recent_auctions: deque[SealedAuction] = deque(maxlen=5)
        self.borrowing_ids: list[bytes] = []
        # These accounts only lend, and use the connections of `clients`.
        self.extra_bidder_keys = [Ed25519PrivateKey.generate() for _ in range(EXTRA_BIDDER_COUNT)]

    async def send_bid(
        self, auction: SealedAuction, lead_ms: int, key: Ed25519PrivateKey | None = None
    ) -> None:
        """Ids and versions collide, which gives amendments and stale versions."""
        client, kind = random.choice(self.clients), random.random()
        bid_id, version = random.randrange(5), random.randrange(1, 4)
        key, payload = key or client.key, None
        if kind < 0.9:
            plaintext = encode_plaintext(choose_content())
            sealer = create_sealer(key, client.chain_id, auction)
            # A payload that is sealed for another bid_id, or is random, must be malformed.
            payload = sealer.seal_bid(bid_id + (kind < 0.03), version, plaintext)
            if kind > 0.87:
                payload = os.urandom(random.choice((0, len(payload))))
            elif kind >= 0.03:
                client.connections[0].history.write_record("sealed", 0, 0, plaintext + payload)
        await asyncio.sleep((auction.terms.cutoff_ms - lead_ms - get_time_ms()) / 1000)
        bid = Bid(auction.id, bid_id, version, payload)
        await client.submit_bid(bid, key)

    async def send_ladders(self, auction: SealedAuction, lead_ms: int) -> None:
        """The other auctions can be late or not open, and versions collide with those of bids."""
        await asyncio.sleep((auction.terms.cutoff_ms - lead_ms - 100 - get_time_ms()) / 1000)
        client, ladders = random.choice(self.clients), []
        others = [
            item for item in self.recent_auctions if item != auction and random.random() < 0.25
        ]
        for item in [auction, *others]:
            # 17 steps are padded to more than the terms permit.
            (step_count,) = random.choices((0, 1, 3, 6, 17), (6, 4, 6, 4, 1))
            steps, version = [choose_content() for _ in range(step_count)], random.randrange(4)
            sealer = create_sealer(client.key, client.chain_id, item)
            if steps and random.random() < 0.05:
                # A payload that is sealed for another version must be malformed.
                payload = sealer.seal_ladder(version + 1, encode_ladder_plaintext(steps))
                ladders.append(Ladder(item.id, version, payload))
            else:
                history = client.connections[0].history
                ladders.append(seal_ladder(history, sealer, item.id, version, steps))
        random.shuffle(ladders)
        await asyncio.sleep((auction.terms.cutoff_ms - lead_ms - get_time_ms()) / 1000)
        await client.submit_bid(LadderReplacement(os.urandom(32), tuple(ladders)))

    async def send_repayment(self, auction: SealedAuction) -> None:
        time_ms = random.uniform(auction.terms.cutoff_ms + 500, auction.terms.maturity_ms + 3000)
        await asyncio.sleep((time_ms - get_time_ms()) / 1000)
        loan_id, client = LoanId(auction.id, random.randrange(4)), random.choice(self.clients)
        loan = await client.fetch_state(loan_id)
        if isinstance(loan, Loan) and random.random() < 0.9:
            client = next(item for item in self.clients if item.public_key == loan.borrower)
        principal_cents = random.choice((None, random.randrange(4 * LOT_CENTS)))
        await client.submit_transaction(client.sign_operation(Repayment(loan_id, principal_cents)))

    async def send_control(self, auction: SealedAuction) -> None:
        cutoff_ms = auction.terms.cutoff_ms
        await asyncio.sleep((cutoff_ms - random.uniform(*CONTROL_LEADS_MS) - get_time_ms()) / 1000)
        client = self.auctioneer if random.random() < 0.85 else random.choice(self.clients)
        postponement = Postponement(auction.id, cutoff_ms + random.randrange(-300, 3000))
        operation = Cancellation(auction.id) if random.random() < 0.35 else postponement
        await client.submit_transaction(client.sign_operation(operation), fanout=2)

    async def send_limits(self, auction: SealedAuction) -> None:
        """The change races the cutoff, and binds the client's later auctions too."""
        bidders = [client for client in self.clients if client is not self.auctioneer]
        lead_ms, client = random.uniform(-300, 600), random.choice(bidders)
        await asyncio.sleep((auction.terms.cutoff_ms - lead_ms - get_time_ms()) / 1000)
        limits = KeyLimits(
            max_total_cents=random.randrange(20, 60) * LOT_CENTS,
            min_lending_rate_ppm=0,
            max_borrowing_rate_ppm=4 * RATE_TICK_PPM,
            max_term_ms=7500,
            accepts_any_rate=random.random() < 0.5,
        )
        exposure_cents = random.choice((None, random.randrange(200 * LOT_CENTS)))
        change = LimitChange(
            ((client.public_key, random.choice((None, limits))),),
            ((self.auctioneer.public_key, exposure_cents),),
        )
        await client.submit_transaction(client.sign_operation(change))

    async def create_auction(self, terms: Terms) -> SealedAuction | None:
        transaction = self.auctioneer.sign_operation(Creation(terms))
        if await self.auctioneer.submit_transaction(transaction, fanout=2) != Result.APPLIED:
            return None
        auction_id = compute_id(transaction)[8:]
        self.auction_ids.append(auction_id)
        while not isinstance(
            auction := await self.auctioneer.fetch_state(auction_id), SealedAuction
        ):
            await asyncio.sleep(0.1)
        return auction

    async def run_auction(self) -> None:
        if not (auction := await self.create_auction(choose_terms(self.borrowing_ids))):
            return
        if not auction.terms.is_auctioneer_lending:
            self.borrowing_ids.append(auction.id)
        self.recent_auctions.append(auction)
        bids: list[tuple[int, Ed25519PrivateKey | None]] = [(item, None) for item in BID_LEADS_MS]
        if not auction.terms.is_auctioneer_lending and random.random() < LARGE_AUCTION_PROBABILITY:
            bids += ((EXTRA_BIDDER_LEAD_MS, key) for key in self.extra_bidder_keys)
        async with asyncio.TaskGroup() as group:
            for _ in range(random.choice((0, 0, 1, 2))):
                group.create_task(self.send_control(auction))
            group.create_task(self.send_limits(auction))
            for lead_ms in LADDER_LEADS_MS:
                group.create_task(self.send_ladders(auction, lead_ms))
            for _ in range(REPAYMENT_COUNT):
                group.create_task(self.send_repayment(auction))
            for lead_ms, key in bids:
                group.create_task(self.send_bid(auction, lead_ms, key))
                # Sealing takes a pairing, and must not delay other auctions' bids.
                await asyncio.sleep(0.005)

    async def run_auctions(self, group: asyncio.TaskGroup) -> None:
        # The first client is not on the list, so it is not eligible when the auctioneer lends.
        limits = tuple((client.public_key, CREDIT_LIMIT_CENTS) for client in self.clients[1:])
        await self.auctioneer.commit_operation(CreditLimits(BIDDER_LIST, limits))
        while True:
            group.create_task(self.run_auction())
            await asyncio.sleep(AUCTION_INTERVAL_S)
