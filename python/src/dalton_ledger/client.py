"""The blocking client. The native module does all sending, lookups and verification."""

import json
import logging
import math
import os
import secrets
import ssl
import sys
import threading
import time
from collections.abc import Callable, Generator, Iterable, Mapping
from contextlib import suppress
from dataclasses import replace
from functools import partial, wraps
from pathlib import Path
from typing import Any, Concatenate, ParamSpec, Self, TypedDict, TypeVar, Unpack

from . import _native
from .accounts import AccountProfile, MoneySupply
from .auctions import AuctionTerms, BidderSettlement, Open, SealedAuction
from .bid_registry import BidRegistry, Versions
from .bids import MAX_BID_VERSION, Bid, OpenBid, get_version, seal_bids, seal_proposed_bid
from .certificates import EventCertificate, EventProof, TransactionCertificate
from .chain import Account, CertifiedHeader, ConfigurationProof, Genesis, UpgradeState
from .codec import U16, U64, Bytes32, Bytes40, check_value, format_json, from_json, to_json
from .crypto import PrivateKey
from .errors import AccessError, DaltonError, FormatError, NotFoundError, UnavailableError
from .events import AuctionFinished, BidderSettled, SkippedLadder
from .files import Endpoint, FilePath, load_endpoints, load_genesis
from .history import Block, Certified
from .ladders import Ladder, LadderDraft, OwnBid, seal_ladders
from .loans import Loan, LoanId
from .operations import (
    CancelAuction,
    CreateAuction,
    HaltMarket,
    Operation,
    PostponeAuction,
    RepayLoan,
    ReplaceLadders,
    ResumeMarket,
    Transfer,
    WithdrawBid,
)
from .outcomes import (
    Committed,
    Expired,
    Outcome,
    Pending,
    SkippedLaddersError,
    SubmissionInterrupt,
    TransactionError,
    describe_interruption,
    is_failure,
    parse_outcomes,
)
from .proposals import AuctionProof, LadderDisclosure, OperationFile, OperationProposal
from .statements import AccountStream, Statement, parse_line
from .transactions import DeferredTransaction, Transaction
from .verifier import Verifier

P = ParamSpec("P")
T = TypeVar("T")
logger = logging.getLogger("dalton_ledger")

DEFAULT_LIFETIME_MS, MAX_LIFETIME_MS = 30_000, 120_000
# The difference to `MAX_LIFETIME_MS` covers the error of the cluster's time.
BID_LIFETIME_MS = 115_000
MAX_PROPOSAL_LIFETIME_MS = 86_400_000
MAX_ROUND_TRIP_S = 60
# With a shorter `timeout_s`, such as 0, `wait_for_result` can still fetch a result that exists.
MIN_RESULT_TIMEOUT_S = 2.0
UNKNOWN_AUCTION_NOTE = "an auction is unknown only if every node says so"


class ClientOptions(TypedDict, total=False):
    key: PrivateKey | None
    timeout_s: float
    tls_context: ssl.SSLContext | None
    tls_ca_file: FilePath | None
    tls_identity_file: FilePath | None
    round_trips_s: Mapping[int, float] | None
    stores_checkpoint: bool


def format_key(key_or_id: bytes) -> object:
    return to_json(key_or_id, Bytes32)


def list_authorities(tls_context: ssl.SSLContext) -> list[bytes]:
    if certificates := tls_context.get_ca_certs(binary_form=True):
        return certificates
    raise FormatError("tls_context lists no certificate authority; pass tls_ca_file instead")


class CallState(threading.local):
    deadline = math.inf


def share_deadline(
    method: Callable[Concatenate["Client", P], T],
) -> Callable[Concatenate["Client", P], T]:
    """Makes all lookups and submissions of one call end `timeout_s` after its start."""

    @wraps(method)
    def call_method(client: "Client", /, *args: P.args, **kwargs: P.kwargs) -> T:
        outer_deadline = client._call.deadline
        try:
            client._call.deadline = client._compute_deadline()
            return method(client, *args, **kwargs)
        finally:
            client._call.deadline = outer_deadline

    return call_method


class Client:
    """Trusts `genesis` and no single node. Threads can share it.

    `endpoints` must hold more than f stake. The client prefers the nearest, and among those the
    first. It measures each round trip that `round_trips_s` does not give by validator index.
    A lookup raises `UnavailableError` after `timeout_s`. It trusts the certificates in
    `tls_ca_file`, or else the authorities of `tls_context`, or else the system's.

    It reads private data with `key`, or else with the first key that a method signs with.
    With `stores_checkpoint`, it shares the newest checkpoint with this user's `dalton` commands.
    """

    def __init__(
        self,
        genesis: Genesis,
        endpoints: Iterable[Endpoint],
        *,
        key: PrivateKey | None = None,
        timeout_s: float = 60.0,
        tls_context: ssl.SSLContext | None = None,
        tls_ca_file: FilePath | None = None,
        tls_identity_file: FilePath | None = None,
        round_trips_s: Mapping[int, float] | None = None,
        stores_checkpoint: bool = True,
    ) -> None:
        endpoints = tuple(endpoints)
        if not timeout_s > 0:
            raise FormatError(f"timeout_s is {timeout_s}, expected a positive number")
        # The codec's error would quote a URL, which can hold a password.
        if not all(isinstance(endpoint, Endpoint) for endpoint in endpoints):
            raise FormatError("endpoints has an element that is not an Endpoint")
        round_trips_s = dict(round_trips_s or {})
        for index, round_trip_s in round_trips_s.items():
            check_value(index, U16)
            if not 0 <= round_trip_s <= MAX_ROUND_TRIP_S:
                raise FormatError(
                    f"round_trips_s[{index}] is {round_trip_s}, expected 0 to {MAX_ROUND_TRIP_S}"
                )
        self._native = _native.Client(
            format_json(genesis, Genesis),
            format_json(endpoints, tuple[Endpoint, ...]),
            timeout_s,
            round_trips_s,
            tls_ca_file or (list_authorities(tls_context) if tls_context else None),
            tls_identity_file,
            stores_checkpoint,
        )
        self.verifier = Verifier(self._native.create_verifier())
        self._timeout_s = timeout_s
        self._call = CallState()
        self._bids = BidRegistry()
        if key:
            self._native.set_default_reader(key._key)

    @classmethod
    def from_files(
        cls,
        genesis_file: FilePath,
        endpoints_file: FilePath | None = None,
        **options: Unpack[ClientOptions],
    ) -> Self:
        """`endpoints_file` defaults to `http-endpoints.json` beside `genesis_file`."""
        default_file = Path(genesis_file).with_name("http-endpoints.json")
        genesis = load_genesis(genesis_file)
        return cls(genesis, load_endpoints(endpoints_file or default_file), **options)

    def close(self) -> None:
        self._native.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def get_time_ms(self) -> int:
        """Returns the cluster's time, within 250 ms plus a one-way delay of an honest clock."""
        return int(self._run_lookup("time"))

    def sign_transactions(
        self,
        key: PrivateKey,
        operations: Iterable[Operation],
        *,
        lifetime_ms: int = DEFAULT_LIFETIME_MS,
    ) -> list[Transaction]:
        """Returns one transaction per operation, which expires after `lifetime_ms`."""
        if not 0 < lifetime_ms <= MAX_LIFETIME_MS:
            raise FormatError(f"lifetime_ms is {lifetime_ms}, expected 1 to {MAX_LIFETIME_MS}")
        self._native.set_default_reader(key._key)
        operations, chain_id = list(operations), self.verifier.chain_id
        expiry_ms = self._estimate_time_ms() + lifetime_ms
        return [Transaction.sign(key, chain_id, operation, expiry_ms) for operation in operations]

    @share_deadline
    def submit_transactions(
        self, transactions: Iterable[Transaction], *, fanout: int | None = None
    ) -> list[Outcome]:
        """Returns each transaction's outcome. Submitting one again is always safe.

        The transactions commit separately and in any order. They first go to `fanout` validators:
        by default one, or three for a bid or withdrawal.

        Ctrl-C raises `SubmissionInterrupt`. Any other exception that ends the wait, such as one
        from a signal handler, gets a note with the ids.
        """
        if fanout is not None and fanout < 1:
            raise FormatError(f"fanout is {fanout}, expected at least 1")
        sent = list(transactions)
        encodings = [transaction.encoding for transaction in sent]
        for transaction in sent:
            logger.info("submitting transaction %s", transaction.id.hex())
        self._bids.record_sent(sent)
        try:
            reports = self._native.submit_transactions(
                encodings, fanout and min(fanout, sys.maxsize), self._compute_remaining_s()
            )
            outcomes = parse_outcomes(sent, reports)
            self._bids.record_failed(
                transaction
                for transaction, outcome in zip(sent, outcomes, strict=True)
                if is_failure(outcome)
            )
        except FormatError:
            # It is raised only before anything is sent.
            self._bids.record_failed(sent)
            raise
        except BaseException as error:
            if isinstance(error, KeyboardInterrupt):
                raise SubmissionInterrupt(sent) from None
            error.add_note(describe_interruption(sent))
            raise
        return outcomes

    @share_deadline
    def execute_transaction(self, transaction: Transaction) -> Committed:
        """Submits `transaction`, and raises `TransactionError` unless it succeeds."""
        (outcome,) = self.submit_transactions([transaction])
        if not (isinstance(outcome, Committed) and outcome.is_success):
            raise TransactionError(transaction, outcome)
        return outcome

    @share_deadline
    def execute_operation(self, key: PrivateKey, operation: Operation) -> Committed:
        """Signs `operation`, and continues as `execute_transaction`."""
        return self.execute_transaction(*self.sign_transactions(key, [operation]))

    def propose_operation(
        self, account: bytes, operation: Operation, *, lifetime_ms: int = MAX_PROPOSAL_LIFETIME_MS
    ) -> OperationFile:
        """Returns a proposal without approvals, and sends nothing."""
        if not 0 < lifetime_ms <= MAX_PROPOSAL_LIFETIME_MS:
            raise FormatError(
                f"lifetime_ms is {lifetime_ms}, expected 1 to {MAX_PROPOSAL_LIFETIME_MS}"
            )
        nonce, expiry_ms = secrets.token_bytes(16), self._estimate_time_ms() + lifetime_ms
        proposal = OperationProposal(self.verifier.chain_id, account, nonce, expiry_ms, operation)
        return OperationFile(check_value(proposal, OperationProposal))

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

    @share_deadline
    def propose_ladders(
        self,
        key: PrivateKey,
        ladders: Iterable[Ladder | LadderDraft],
        *,
        lifetime_ms: int = MAX_PROPOSAL_LIFETIME_MS,
    ) -> OperationFile:
        """Acts as `propose_operation`. Whoever has the file can read the steps."""
        drafts, chain_id = self._complete_drafts(key, ladders), self.verifier.chain_id
        operation, disclosures = seal_ladders(key, chain_id, drafts, is_proposal=True)
        file = self.propose_operation(key.account, operation, lifetime_ms=lifetime_ms)
        proven = self._fetch_list(LadderDisclosure, "ladder_disclosures", disclosures=disclosures)
        return replace(file, ladder_disclosures=tuple(proven))

    @share_deadline
    def execute_proposal(self, file: OperationFile, *other_files: OperationFile) -> Committed:
        """Submits one proposal with the approvals of all files, as `execute_transaction` does.

        It executes at most once. After any error, repeating this is safe and a new proposal is not.
        The outcome is never `Expired`: only the account's statement shows that it did not execute.
        """
        files = format_json((file, *other_files), tuple[OperationFile, ...])
        encoding = _native.create_approved_transaction(files, self._estimate_time_ms())
        outcome = self.execute_transaction(transaction := Transaction.from_bytes(encoding))
        if isinstance(transaction.body.operation, ReplaceLadders):
            # Whoever submits a proposal needs no key of its account.
            with suppress(AccessError):
                self._check_ladders_applied(transaction, outcome)
        return outcome

    def send_transfer(
        self, key: PrivateKey, recipient: bytes, *, amount_cents: int, memo: bytes = b""
    ) -> Committed:
        return self.execute_operation(key, Transfer(recipient, amount_cents, memo))

    def create_auction(self, key: PrivateKey, terms: AuctionTerms) -> bytes:
        """Returns the auction's id. It waits for a sealing key, which a new validator set lacks."""
        deadline = self._compute_deadline()
        while True:
            try:
                return self.execute_operation(key, CreateAuction(terms)).id[-32:]
            except TransactionError as error:
                result = error.outcome.result if isinstance(error.outcome, Committed) else None
                if result != "sealing_key_unavailable" or time.monotonic() > deadline:
                    raise

    def halt_market(self, key: PrivateKey) -> Committed:
        """Stops payments and new auctions, and extends the cutoffs that pass meanwhile."""
        return self.execute_operation(key, HaltMarket())

    def resume_market(self, key: PrivateKey) -> Committed:
        return self.execute_operation(key, ResumeMarket())

    def cancel_auction(self, key: PrivateKey, auction_id: bytes) -> Committed:
        """Voids the auction without opening its bids, if that commits 2 s before the cutoff."""
        return self.execute_operation(key, CancelAuction(auction_id))

    def postpone_auction(self, key: PrivateKey, auction_id: bytes, *, cutoff_ms: int) -> Committed:
        """Moves the cutoff, and the maturity as far, if that commits 2 s before the old cutoff."""
        return self.execute_operation(key, PostponeAuction(auction_id, cutoff_ms))

    @share_deadline
    def prepare_auction(self, auction_id: bytes) -> None:
        """Fetches all that a bid needs, so that `place_bid` and `seal_bids` make no lookup."""
        self._find_terms(auction_id)
        self._estimate_time_ms()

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
        return self._sign_bids(key, operations, send_at_ms)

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
    def prepare_ladders(self, key: PrivateKey, ladders: Iterable[Ladder]) -> list[LadderDraft]:
        """Fetches the terms and the next versions, so that sealing the drafts makes no lookup.

        It waits for a new block. A draft does not know what other clients send afterwards.
        """
        self._native.set_default_reader(key._key)
        ladders = check_value(list(ladders), tuple[Ladder, ...])
        _native.check_ladder_auctions([ladder.auction_id for ladder in ladders])
        auction_ids = [ladder.auction_id.hex() for ladder in ladders]
        drafts = self._fetch_list(
            LadderDraft, "ladder_drafts", auction_ids=auction_ids, bidder=format_key(key.account)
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

    @share_deadline
    def seal_ladders(
        self,
        key: PrivateKey,
        ladders: Iterable[Ladder | LadderDraft],
        *,
        send_at_ms: int | None = None,
    ) -> Transaction:
        """Returns the one transaction of `replace_ladders`, which is signed as in `seal_bids`.

        It raises `FormatError` if a step breaks the terms, or if no transaction can hold them all.
        """
        drafts = self._complete_drafts(key, ladders)
        operation, _ = seal_ladders(key, self.verifier.chain_id, drafts)
        return self._sign_bids(key, [operation], send_at_ms)[0]

    @share_deadline
    def replace_ladders(
        self, key: PrivateKey, ladders: Iterable[Ladder | LadderDraft]
    ) -> Committed:
        """Replaces all of the account's bids in up to 16 auctions, or raises `TransactionError`.

        Its subclass `SkippedLaddersError` means that only some ladders had an effect.
        """
        transaction = self.seal_ladders(key, ladders)
        return self._check_ladders_applied(transaction, self.execute_transaction(transaction))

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

    def list_skipped_ladders(
        self, transaction: Transaction, outcome: Committed
    ) -> list[SkippedLadder]:
        """Returns the stale ladders and the late withdrawals of a successful transaction."""
        certificate, timeout_s = format_json(outcome.certificate), self._compute_remaining_s()
        answer = self._native.list_skipped_ladders(transaction.encoding, certificate, timeout_s)
        return [from_json(SkippedLadder, item) for item in json.loads(answer)]

    def list_own_bids(self, key: PrivateKey, auction_id: bytes) -> list[OwnBid]:
        """Returns the account's ladder and single bids in an open auction, decrypted locally."""
        self._native.set_default_reader(key._key)
        auction_id, timeout_s = check_value(auction_id, Bytes32), self._compute_remaining_s()
        answer = json.loads(self._native.list_own_bids(key._key, auction_id, timeout_s))
        return [from_json(OwnBid, bid | {"steps": steps}) for bid, steps in answer]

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

    def repay_loan(
        self, key: PrivateKey, loan_id: LoanId, *, principal_cents: int | None
    ) -> Committed:
        """A `principal_cents` of `None` repays the rest of the principal and all interest."""
        return self.execute_operation(key, RepayLoan(loan_id, principal_cents))

    def get_transaction(self, transaction_id: bytes) -> Committed | Expired | Pending:
        """A mistyped id gives `Expired` or `Pending`, whatever became of the intended one."""
        match self._run_lookup("transaction", id=to_json(transaction_id, Bytes40)):
            case "pending":
                return Pending()
            case "expired":
                return Expired()
            case state:
                certificate = state["committed"]["certificate"]
                return Committed(from_json(TransactionCertificate, certificate))

    def get_account(self, public_key: bytes) -> Account | None:
        return self._fetch_value(Account, "account", public_key=format_key(public_key))

    def get_account_profile(self, account: bytes) -> AccountProfile | None:
        return self._fetch_value(AccountProfile, "account_profile", account=format_key(account))

    def get_money_supply(self) -> MoneySupply:
        return from_json(MoneySupply, self._run_lookup("money_supply"))

    def get_upgrade_state(self) -> UpgradeState:
        return from_json(UpgradeState, self._run_lookup("upgrade_state"))

    def get_auction(self, auction_id: bytes) -> SealedAuction | None:
        return self._fetch_auction("auction", auction_id)

    def list_auctions(self) -> list[SealedAuction]:
        """Returns the sealed auctions that the ledger holds, latest cutoff first."""
        auctions = self._fetch_list(SealedAuction, "auctions")
        self._bids.record_auctions(reversed(auctions))
        return auctions

    def list_open_bids(self, auction_id: bytes, bidder: bytes) -> list[OpenBid]:
        """Returns the ids and versions of the single bids of `bidder`, if the auction is open."""
        return self._fetch_bids("open_bids", auction_id, bidder)

    def get_loan(self, loan_id: LoanId) -> Loan | None:
        return self._fetch_value(Loan, "loan", loan_id=to_json(loan_id, LoanId))

    def list_loans(self, account: bytes) -> list[Loan]:
        """Returns the loans of which `account` is the lender or the borrower."""
        return self._fetch_list(Loan, "loans", account=format_key(account))

    def wait_for_result(
        self, auction_id: bytes, *, timeout_s: float = math.inf
    ) -> Certified[SealedAuction]:
        """Waits until the auction is settled or voided, or raises `TimeoutError`.

        Raises `NotFoundError` once every listed node has answered that it lacks the auction.
        """
        timeout_s = max(timeout_s, MIN_RESULT_TIMEOUT_S)
        deadline = time.monotonic() + timeout_s
        auction = self._fetch_auction("current_auction", auction_id, timeout_s)
        try:
            remaining_s = deadline - time.monotonic()
            answer = self._run_lookup("auction_result", remaining_s, auction_id=auction_id.hex())
        except UnavailableError as error:
            phase = auction and f"auction {auction_id.hex()} is {auction.phase.KIND} as of the call"
            error.add_note(phase or UNKNOWN_AUCTION_NOTE)
            raise
        certificate = from_json(EventCertificate, answer)
        assert isinstance(certificate.event_proof.event, AuctionFinished)
        return Certified(certificate.event_proof.event.auction, certificate)

    def get_settlement(
        self, auction_id: bytes, bidder: bytes
    ) -> Certified[BidderSettlement] | None:
        """Returns the opened bids and awards of `bidder`, once the auction is finished.

        `None` means that the auction was voided or the bidder had no final bid.
        Raises `NotFoundError` once every listed node has answered that it lacks the auction.
        """
        arguments = {"auction_id": format_key(auction_id), "bidder": format_key(bidder)}
        if not (certificate := self._fetch_value(EventCertificate, "settlement", **arguments)):
            return None
        assert isinstance(certificate.event_proof.event, BidderSettled)
        return Certified(certificate.event_proof.event.settlement, certificate)

    def get_height(self) -> int:
        """Returns a committed height that is at least an honest validator's."""
        return int(self._run_lookup("height"))

    def stream_blocks(self, first_height: int) -> Generator[Block, None, None]:
        """Yields every block from `first_height` on. To resume, pass the last height plus 1."""
        if check_value(first_height, U64) == 0:
            raise FormatError("first_height is 0, but heights start at 1")
        stream = self._native.stream_events(first_height)
        while True:
            header, configurations, proofs = json.loads(stream.read_block(self._timeout_s))
            block = from_json(CertifiedHeader, header)
            configurations = from_json(tuple[ConfigurationProof, ...], configurations)
            events = (
                Certified(proof.event, EventCertificate(1, configurations, block, proof))
                for proof in from_json(tuple[EventProof, ...], proofs)
            )
            yield Block(block.header, tuple(events))

    def get_balance_at(self, account: bytes, time_ms: int) -> int:
        """Returns the cents just before `time_ms`, with any that were held for a bid."""
        time_ms = check_value(time_ms, U64)
        return int(self._run_lookup("balance_at", account=format_key(account), time_ms=time_ms))

    def get_statement(self, account: bytes, from_ms: int, until_ms: int | None = None) -> Statement:
        """The period excludes `until_ms`, and ends at the present if that is earlier.

        An unregistered account raises `NotFoundError`, as in `get_balance_at` and `list_loans`.
        """
        check_value(from_ms, U64)
        if until_ms is not None and check_value(until_ms, U64) <= from_ms:
            raise FormatError(f"from_ms {from_ms} is not before until_ms {until_ms}")
        opening, lines, closing = self._run_lookup(
            "statement", account=format_key(account), from_ms=from_ms, until_ms=until_ms
        )
        return Statement(
            from_ms=opening["time_ms"],
            until_ms=closing["time_ms"],
            opening_balance_cents=opening["balance_cents"],
            closing_balance_cents=closing["balance_cents"],
            lines=tuple(map(parse_line, lines)),
        )

    def stream_account(self, account: bytes, cursor: str | int | None = None) -> AccountStream:
        """Starts at a cursor, at a time in milliseconds, or by default with the next block."""
        if cursor is None:
            cursor = self._run_lookup("last_block_time") + 1
        native = self._native.stream_account(check_value(account, Bytes32))
        return AccountStream(native, str(cursor), self._timeout_s)

    def _find_terms(self, auction_id: bytes) -> SealedAuction:
        known = self._bids.find_auction(check_value(auction_id, Bytes32))
        if auction := known or self._fetch_auction("current_auction", auction_id):
            return auction
        raise NotFoundError(f"the ledger holds no sealed auction {auction_id.hex()}")

    def _sign_bids(
        self, key: PrivateKey, operations: Iterable[Operation], send_at_ms: int | None
    ) -> list[Transaction]:
        chain_id, process_id = self.verifier.chain_id, os.getpid()
        if send_at_ms is not None:
            expiry_ms = send_at_ms + BID_LIFETIME_MS
            return [Transaction.sign(key, chain_id, bid, expiry_ms) for bid in operations]

        def sign_bid(bid: Operation) -> Transaction:
            if os.getpid() != process_id:
                raise DaltonError("the unsigned bid belongs to the parent process; pass send_at_ms")
            return Transaction.sign(key, chain_id, bid, self._estimate_time_ms() + BID_LIFETIME_MS)

        # Signing then needs no lookup.
        self._estimate_time_ms()
        return [DeferredTransaction(partial(sign_bid, bid)) for bid in operations]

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

    def _complete_drafts(
        self, key: PrivateKey, ladders: Iterable[Ladder | LadderDraft]
    ) -> list[LadderDraft]:
        self._native.set_default_reader(key._key)
        ladders = list(ladders)
        others = [ladder for ladder in ladders if not isinstance(ladder, LadderDraft)]
        prepared = iter(self.prepare_ladders(key, others) if others else ())
        drafts = [it if isinstance(it, LadderDraft) else next(prepared) for it in ladders]
        take_version = self._bids.take_ladder_version
        return [
            replace(it, version=take_version(it.auction.summary.id, key.account, it.version))
            for it in check_value(drafts, tuple[LadderDraft, ...])
        ]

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

    def _fetch_value(self, structure: type[T], kind: str, /, **arguments: object) -> T | None:
        answer = self._run_lookup(kind, **arguments)
        return None if answer is None else from_json(structure, answer)

    def _fetch_list(self, structure: type[T], kind: str, /, **arguments: object) -> list[T]:
        return [from_json(structure, item) for item in self._run_lookup(kind, **arguments)]

    def _run_lookup(self, kind: str, timeout_s: float | None = None, /, **arguments: object) -> Any:
        """`kind` and `arguments` are a variant of the native module's `Lookup`."""
        timeout_s = self._compute_remaining_s() if timeout_s is None else timeout_s
        return json.loads(
            self._native.run_lookup(json.dumps({"kind": kind} | arguments), timeout_s)
        )

    def _estimate_time_ms(self) -> int:
        return self._native.extrapolate_time_ms() or int(self._run_lookup("estimated_time"))

    def _compute_deadline(self) -> float:
        return min(self._call.deadline, time.monotonic() + self._timeout_s)

    def _compute_remaining_s(self) -> float:
        return self._compute_deadline() - time.monotonic()
