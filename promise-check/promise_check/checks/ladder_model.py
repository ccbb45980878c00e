"""The rules for ladders of docs/auction-rules.md."""

from ..formats.events import SkippedLadders
from ..formats.ladders import Ladder, LadderReplacement, get_ladder_size, pad_step_count
from ..formats.signatures import hash_sha256
from ..formats.transactions import Bid, Result, Transaction
from .auction_model import LADDER_ID, AuctionModel, Book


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
