"""The methods of `Client` that seal, send and withdraw ladders and single bids."""

import json
import os
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import Any

from . import _native
from .auctions import Open, SealedAuction
from .base_client import (
    DEFAULT_LIFETIME_MS,
    MAX_PROPOSAL_LIFETIME_MS,
    BaseClient,
    format_key,
    share_deadline,
)
from .bid_registry import Versions
from .bids import MAX_BID_VERSION, Bid, OpenBid, get_version, seal_bids, seal_proposed_bid
from .codec import Bytes32, check_value, format_json, from_json
from .crypto import PrivateKey
from .errors import DaltonError, FormatError, NotFoundError
from .events import SkippedLadder
from .ladders import Ladder, LadderDraft, OwnBid, seal_ladders
from .operations import (
    Operation,
    WithdrawBid,
)
from .outcomes import (
    Committed,
    SkippedLaddersError,
    TransactionError,
)
from .proposals import AuctionProof, LadderDisclosure, OperationFile
from .transactions import DeferredTransaction, Transaction

# The difference to `MAX_LIFETIME_MS` covers the error of the cluster's time.
BID_LIFETIME_MS = 115_000


class BiddingClient(BaseClient):
    def get_auction(self, auction_id: bytes) -> SealedAuction | None:
        return self._fetch_auction("auction", auction_id)

    @share_deadline
    def prepare_auction(self, auction_id: bytes) -> None:
        """Fetches all that a bid needs, so that `place_bid` and `seal_bids` make no lookup."""
        self._find_terms(auction_id)
        self._estimate_time_ms()

    @share_deadline
    def prepare_ladders(self, key: PrivateKey, ladders: Iterable[Ladder]) -> list[LadderDraft]:
        """Fetches the terms, limits and next versions, so that sealing the drafts makes no lookup.

        It waits for a new block. A draft does not know what other clients send afterwards.
        """
        return self._fetch_drafts(key, ladders, key.public_key)

    @share_deadline
    def seal_ladders(
        self,
        key: PrivateKey,
        ladders: Iterable[Ladder | LadderDraft],
        *,
        force: bool = False,
        send_at_ms: int | None = None,
    ) -> Transaction:
        """Returns the one transaction of `replace_ladders`, signed as in `seal_bids` but for 30 s.

        It raises `FormatError` if a step breaks the terms, or if no transaction can hold them all.
        Without `force`, so does a step beyond the key's limits or the unused credit or exposure.
        """
        drafts = self._complete_drafts(key, ladders, key.public_key)
        operation, _ = seal_ladders(key, self.verifier.chain_id, drafts, force=force)
        # Of two ladders with one version the later expiry wins, so all clients use one lifetime.
        return self._sign_bids(key, [operation], send_at_ms, DEFAULT_LIFETIME_MS)[0]

    @share_deadline
    def replace_ladders(
        self, key: PrivateKey, ladders: Iterable[Ladder | LadderDraft], *, force: bool = False
    ) -> Committed:
        """Replaces all of the account's bids in up to 16 auctions, or raises `TransactionError`.

        Its subclass `SkippedLaddersError` means that only some ladders had an effect.
        """
        transaction = self.seal_ladders(key, ladders, force=force)
        try:
            outcome = self.execute_transaction(transaction)
        except TransactionError as error:
            if isinstance(error.outcome, Committed):
                error.add_note("no ladder was applied in any auction, and all earlier bids stay")
                with suppress(DaltonError):
                    for auction_id in self._list_unapplied_ladders(transaction, error.outcome):
                        error.add_note(f"caused by auction {auction_id}")
            raise
        return self._check_ladders_applied(transaction, outcome)

    @share_deadline
    def withdraw_all_bids(
        self, key: PrivateKey, auction_ids: Iterable[bytes] | None = None
    ) -> Committed:
        """Sends empty ladders, by default to every open auction in which the account has a bid.

        If there is none, it raises `NotFoundError`.
        """
        self._native.set_default_reader(key._key)
        if auction_ids is None:
            if not (ids := self._run_lookup("auctions_with_bids", bidder=format_key(key.account))):
                raise NotFoundError("the account has no bid in an open auction")
            auction_ids = map(bytes.fromhex, ids)
        return self.replace_ladders(key, [Ladder(auction_id, ()) for auction_id in auction_ids])

    @share_deadline
    def propose_ladders(
        self,
        key: PrivateKey,
        ladders: Iterable[Ladder | LadderDraft],
        *,
        force: bool = False,
        lifetime_ms: int = MAX_PROPOSAL_LIFETIME_MS,
    ) -> OperationFile:
        """Acts as `propose_operation`. Whoever has the file can read the steps."""
        drafts, chain_id = self._complete_drafts(key, ladders, None), self.verifier.chain_id
        operation, disclosures = seal_ladders(key, chain_id, drafts, force=force, is_proposal=True)
        file = self.propose_operation(key.account, operation, lifetime_ms=lifetime_ms)
        proven = self._fetch_list(LadderDisclosure, "ladder_disclosures", disclosures=disclosures)
        return replace(file, ladder_disclosures=tuple(proven))

    def list_skipped_ladders(
        self, transaction: Transaction, outcome: Committed
    ) -> list[SkippedLadder]:
        """Returns the stale ladders and the late withdrawals of a successful transaction."""
        answer = self._list_unapplied_ladders(transaction, outcome) if outcome.is_success else []
        return [from_json(SkippedLadder, item) for item in answer]

    def list_own_bids(self, key: PrivateKey, auction_id: bytes) -> list[OwnBid]:
        """Returns the account's ladder and single bids in an open auction, decrypted locally."""
        self._native.set_default_reader(key._key)
        auction_id, timeout_s = check_value(auction_id, Bytes32), self._compute_remaining_s()
        answer = json.loads(self._native.list_own_bids(key._key, auction_id, timeout_s))
        return [from_json(OwnBid, bid | {"steps": steps}) for bid, steps in answer]

    @share_deadline
    def seal_bids(
        self,
        key: PrivateKey,
        auction_id: bytes,
        bids: Iterable[Bid],
        *,
        send_at_ms: int | None = None,
    ) -> list[Transaction]:
        """Seals `bids` without sending them. One that breaks the terms fails the call.

        Each is signed once, and is valid for 115 s from `send_at_ms`. By default it is signed, and
        those 115 s start, when it is first submitted or one of its fields is read.
        """
        self._native.set_default_reader(key._key)
        auction, chain_id = self._find_terms(auction_id), self.verifier.chain_id
        bids = self._assign_versions(auction_id, key.account, bids)
        operations = seal_bids(key, chain_id, auction, bids)
        version = max((operation.version for operation in operations), default=0)
        self._bids.record_versions(auction_id, key.account, Versions(version))
        return self._sign_bids(key, operations, send_at_ms, BID_LIFETIME_MS)

    @share_deadline
    def place_bid(self, key: PrivateKey, auction_id: bytes, bid: Bid) -> Committed:
        """Places or amends a sealed bid, and raises `TransactionError` unless it is in time."""
        check_value(auction_id, Bytes32)
        with self._bids.track_placement(auction_id, key.account, bid.bid_id):
            first_version = self._bids.get_first_bid_version(auction_id, key.account)
            try:
                return self.execute_transaction(*self.seal_bids(key, auction_id, [bid]))
            except TransactionError as error:
                result = error.outcome.result if isinstance(error.outcome, Committed) else None
                # Another client's ladder may have used the default version.
                if (
                    result != "stale_bid_version"
                    or bid.version is not None
                    or self._fetch_ladder_version(auction_id, key.account) < first_version
                ):
                    raise
            return self.execute_transaction(*self.seal_bids(key, auction_id, [bid]))

    @share_deadline
    def withdraw_bid(self, key: PrivateKey, auction_id: bytes, bid_id: int) -> Committed:
        """Raises `NotFoundError`, and sends nothing, if the open auction has no such bid.

        The ledger applies a withdrawal of any id, because it can precede its bid. A bid that this
        client is placing or has sent needs no lookup, and is withdrawn even before it commits.
        """
        self._native.set_default_reader(key._key)
        bid_key = check_value(auction_id, Bytes32), key.account, bid_id
        if not (was_sent := self._bids.was_sent(*bid_key)):
            try:
                self._check_bid_exists(*bid_key)
            except NotFoundError:
                # Another thread may have sent the bid during the lookups.
                if not (was_sent := self._bids.was_sent(*bid_key)):
                    raise
        operation = WithdrawBid(auction_id, bid_id)
        expiry_ms = self._estimate_time_ms() + DEFAULT_LIFETIME_MS
        transaction = Transaction.sign(key, self.verifier.chain_id, operation, expiry_ms)
        (outcome,) = self.submit_transactions([transaction])
        if isinstance(outcome, Committed) and (
            outcome.is_success or (was_sent and outcome.result == "withdrawal_before_bid")
        ):
            return outcome
        raise TransactionError(transaction, outcome)

    @share_deadline
    def propose_bid(
        self,
        key: PrivateKey,
        auction_id: bytes,
        bid: Bid,
        *,
        lifetime_ms: int = MAX_PROPOSAL_LIFETIME_MS,
    ) -> OperationFile:
        """Acts as `propose_operation`. Whoever has the file can read the amount and the rate."""
        self._native.set_default_reader(key._key)
        auction = self._find_terms(auction_id)
        if check_value(bid, Bid).version is None:
            self._fetch_ladder_version(auction_id, key.account)
        (bid,) = self._assign_versions(auction_id, key.account, [bid])
        operation, disclosure = seal_proposed_bid(key, self.verifier.chain_id, auction, bid)
        file = self.propose_operation(key.account, operation, lifetime_ms=lifetime_ms)
        proof = self._fetch_value(AuctionProof, "auction_proof", auction_id=format_key(auction_id))
        return replace(file, bid_disclosure=disclosure, auction_proof=proof)

    def list_open_bids(self, auction_id: bytes, bidder: bytes) -> list[OpenBid]:
        """Returns the ids and versions of the single bids of `bidder`, if the auction is open."""
        return self._fetch_bids("open_bids", auction_id, bidder)

    def _find_terms(self, auction_id: bytes) -> SealedAuction:
        known = self._bids.find_auction(check_value(auction_id, Bytes32))
        if auction := known or self._fetch_auction("current_auction", auction_id):
            return auction
        raise NotFoundError(f"the ledger holds no sealed auction {auction_id.hex()}")

    def _sign_bids(
        self,
        key: PrivateKey,
        operations: Iterable[Operation],
        send_at_ms: int | None,
        lifetime_ms: int,
    ) -> list[Transaction]:
        chain_id, process_id = self.verifier.chain_id, os.getpid()
        if send_at_ms is not None:
            expiry_ms = send_at_ms + lifetime_ms
            return [Transaction.sign(key, chain_id, bid, expiry_ms) for bid in operations]

        def sign_bid(bid: Operation) -> Transaction:
            if os.getpid() != process_id:
                raise DaltonError("the unsigned bid belongs to the parent process; pass send_at_ms")
            return Transaction.sign(key, chain_id, bid, self._estimate_time_ms() + lifetime_ms)

        # Signing then needs no lookup.
        self._estimate_time_ms()
        return [DeferredTransaction(partial(sign_bid, bid)) for bid in operations]

    def _fetch_drafts(
        self, key: PrivateKey, ladders: Iterable[Ladder], signing_key: bytes | None
    ) -> list[LadderDraft]:
        self._native.set_default_reader(key._key)
        ladders = check_value(list(ladders), tuple[Ladder, ...])
        _native.check_ladder_auctions([ladder.auction_id for ladder in ladders])
        auction_ids = [ladder.auction_id.hex() for ladder in ladders]
        drafts = self._fetch_list(
            LadderDraft,
            "ladder_drafts",
            auction_ids=auction_ids,
            bidder=format_key(key.account),
            signing_key=signing_key and signing_key.hex(),
        )
        self._bids.record_auctions(draft.auction for draft in drafts)
        for index, (ladder, draft) in enumerate(zip(ladders, drafts, strict=True)):
            version = draft.version if ladder.version is None else ladder.version
            if not draft.version <= version <= max(MAX_BID_VERSION, draft.version):
                raise FormatError(
                    f"ladders[{index}]: version is {version}, expected {draft.version} to "
                    f"{MAX_BID_VERSION}, so that it replaces all bids and can be replaced"
                )
            drafts[index] = replace(draft, version=version, steps=tuple(ladder.steps))
        return drafts

    def _complete_drafts(
        self, key: PrivateKey, ladders: Iterable[Ladder | LadderDraft], signing_key: bytes | None
    ) -> list[LadderDraft]:
        self._native.set_default_reader(key._key)
        ladders = list(ladders)
        others = [ladder for ladder in ladders if not isinstance(ladder, LadderDraft)]
        prepared = iter(self._fetch_drafts(key, others, signing_key) if others else ())
        drafts = [it if isinstance(it, LadderDraft) else next(prepared) for it in ladders]
        take_version = self._bids.take_ladder_version
        return [
            replace(it, version=take_version(it.auction.summary.id, key.account, it.version))
            for it in check_value(drafts, tuple[LadderDraft, ...])
        ]

    def _list_unapplied_ladders(self, transaction: Transaction, outcome: Committed) -> Any:
        certificate, timeout_s = format_json(outcome.certificate), self._compute_remaining_s()
        return json.loads(
            self._native.list_unapplied_ladders(transaction.encoding, certificate, timeout_s)
        )

    def _check_ladders_applied(self, transaction: Transaction, outcome: Committed) -> Committed:
        try:
            skipped = self.list_skipped_ladders(transaction, outcome)
        except BaseException as error:
            error.add_note(
                f"transaction {outcome.id.hex()} is {outcome}, and may have skipped a ladder"
            )
            raise
        if skipped:
            raise SkippedLaddersError(transaction, outcome, skipped)
        return outcome

    def _assign_versions(self, auction_id: bytes, bidder: bytes, bids: Iterable[Bid]) -> list[Bid]:
        """Leaves an element of another type for `check_bids` to name."""
        first_version = self._bids.get_first_bid_version(auction_id, bidder)
        return [
            replace(bid, version=get_version(bid, first_version)) if type(bid) is Bid else bid
            for bid in bids
        ]

    def _fetch_ladder_version(self, auction_id: bytes, bidder: bytes) -> int:
        arguments = {"auction_id": format_key(auction_id), "bidder": format_key(bidder)}
        version = int(self._run_lookup("first_bid_version", **arguments)) - 1
        self._bids.record_versions(auction_id, bidder, Versions(version, version))
        return version

    def _check_bid_exists(self, auction_id: bytes, bidder: bytes, bid_id: int) -> None:
        for kind in "open_bids", "current_bids":
            bids = self._fetch_bids(kind, auction_id, bidder)
            if any(bid.bid_id == bid_id for bid in bids):
                return
        # In any other phase the ledger certifies why the withdrawal fails.
        if (auction := self.get_auction(auction_id)) and isinstance(auction.phase, Open):
            raise NotFoundError(
                f"the bidder has no bid_id {bid_id} in auction {auction_id.hex()}; its bids in "
                f"force are {[bid.bid_id for bid in bids if not bid.is_withdrawn]}"
            )

    def _fetch_auction(
        self, kind: str, auction_id: bytes, timeout_s: float | None = None
    ) -> SealedAuction | None:
        if not (answer := self._run_lookup(kind, timeout_s, auction_id=format_key(auction_id))):
            return None
        auction = from_json(SealedAuction, answer)
        self._bids.record_auctions([auction])
        return auction

    def _fetch_bids(self, kind: str, auction_id: bytes, bidder: bytes) -> list[OpenBid]:
        arguments = {"auction_id": format_key(auction_id), "bidder": format_key(bidder)}
        return self._fetch_list(OpenBid, kind, **arguments)
