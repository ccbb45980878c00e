"""The rules for ladders of docs/auction-rules.md."""

from collections.abc import Iterable
from itertools import product

from ..formats.events import SkippedLadders
from ..formats.genesis import Genesis
from ..formats.ladders import Ladder, LadderReplacement, get_ladder_size, pad_step_count
from ..formats.signatures import hash_sha256
from ..formats.transactions import MAX_EXPIRY_MS, Bid, Result, Transaction, get_expiry_ms
from .auction_model import LADDER_ID, AuctionModel, Book, limit_close_status


def find_failure(
    model: AuctionModel, transaction: Transaction, ladder: Ladder, time_ms: int
) -> Result | None:
    """No account of the workload loses its eligibility, or reaches a shared limit."""
    if not (auction := model.auctions.get(ladder.auction_id)):
        return Result.UNKNOWN_AUCTION
    book, bidder = auction.book, transaction.sender
    if failure := book.find_failure(time_ms, model.is_eligible(auction, bidder)):
        return failure
    current = book.bids.get((bidder, LADDER_ID))
    if current and (current.version, book.ladder_ids[bidder]) > (ladder.version, transaction.id):
        return Result.STALE_BID_VERSION
    if get_ladder_size(ladder.payload) > pad_step_count(auction.terms.max_bids_per_bidder):
        return Result.LIMIT_EXCEEDED
    return None


def store_ladder(book: Book, transaction: Transaction, ladder: Ladder) -> None:
    bidder = transaction.sender
    for key, bid in list(book.bids.items()):
        if key[0] == bidder and bid.version <= ladder.version:
            del book.bids[key], book.signers[key]
            book.placed_keys.discard(key)
    key = bidder, LADDER_ID
    book.bids[key] = Bid(ladder.auction_id, LADDER_ID, ladder.version, ladder.payload or None)
    book.signers[key], book.ladder_ids[bidder] = transaction.signers, transaction.id


def record_late_ladders(
    model: AuctionModel,
    genesis: Genesis,
    transaction_id: bytes,
    ladders: Iterable[Ladder],
    height: int,
) -> None:
    """The open auctions take the unconfirmed validators of the closed ones."""
    auctions = [model.auctions[it.auction_id] for it in ladders if it.auction_id in model.auctions]
    everyone = frozenset(index for index, stake in enumerate(genesis.stakes) if stake)
    min_cutoff_ms = get_expiry_ms(transaction_id) - MAX_EXPIRY_MS
    for closed, other in product(auctions, auctions):
        source, book = closed.book, other.book
        if (
            source.closing_height
            and source.cutoff_ms >= min_cutoff_ms
            and other in model.open_auctions
        ):
            is_missed = source.close_status is None
            book.unconfirmed_validators |= everyone if is_missed else source.unconfirmed_validators
            if book.close_status is not None:
                book.close_status = limit_close_status(
                    book.close_status, book.unconfirmed_validators
                )
            for owner in model.first_drop_heights[closed.id]:
                model.first_drop_heights[other.id].setdefault(owner, height)


def replace_ladders(
    model: AuctionModel, transaction: Transaction, replacement: LadderReplacement, time_ms: int
) -> tuple[Result, SkippedLadders | None]:
    ladders = replacement.ladders
    failures = {
        it: cause for it in ladders if (cause := find_failure(model, transaction, it, time_ms))
    }
    for ladder, cause in failures.items():
        if ladder.payload and cause != Result.STALE_BID_VERSION:
            return cause, None
    if len(failures) == len(ladders):
        has_steps = any(ladder.payload for ladder in ladders)
        return Result.STALE_BID_VERSION if has_steps else failures[ladders[0]], None
    for index, ladder in enumerate(ladders):
        if ladder not in failures:
            book = model.auctions[ladder.auction_id].book
            store_ladder(book, transaction, ladder)
            digest = hash_sha256(transaction.id + replacement.derive_salt(index))
            book.record_event(transaction.id[:8] + digest, Result.BID_IN_TIME, time_ms)
    causes = tuple((ladder.auction_id, int(cause)) for ladder, cause in failures.items())
    skipped = SkippedLadders(transaction.sender, transaction.id, causes) if causes else None
    return Result.BID_IN_TIME, skipped
