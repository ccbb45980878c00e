"""The blocking client. The native module does all sending, lookups and verification."""

import json
import math
import time
from collections.abc import Generator, Mapping
from contextlib import suppress

from . import _native
from .accounts import AccountProfile, MoneySupply
from .auctions import AuctionTerms, BidderSettlement, SealedAuction
from .base_client import (
    format_key,
    share_deadline,
)
from .bidding_client import BiddingClient
from .certificates import EventCertificate, EventProof, TransactionCertificate
from .chain import Account, CertifiedHeader, ConfigurationProof, UpgradeState
from .codec import U32, U64, Bytes32, Bytes40, check_value, format_json, from_json, to_json
from .crypto import PrivateKey
from .errors import AccessError, FormatError, UnavailableError
from .events import AuctionFinished, BidderSettled
from .history import Block, Certified
from .limits import AccountLimits, CreditUsage, KeyLimits
from .loans import Loan, LoanId
from .operations import (
    CancelAuction,
    CreateAuction,
    ExposureLimitChange,
    HaltMarket,
    KeyLimitsChange,
    PostponeAuction,
    RepayLoan,
    ReplaceLadders,
    ResumeMarket,
    SetLimits,
    Transfer,
)
from .outcomes import (
    Committed,
    Expired,
    Pending,
    TransactionError,
)
from .proposals import OperationFile
from .statements import AccountStream, Statement, parse_line
from .transactions import Transaction

# With a shorter `timeout_s`, such as 0, `wait_for_result` can still fetch a result that exists.
MIN_RESULT_TIMEOUT_S = 2.0
UNKNOWN_AUCTION_NOTE = "an auction is unknown only if every node says so"


class Client(BiddingClient):
    """Trusts `genesis` and no single node. Threads can share it.

    `endpoints` must hold more than f stake. The client prefers the nearest, and among those the
    first. It measures each round trip that `round_trips_s` does not give by validator index.
    A lookup raises `UnavailableError` after `timeout_s`. It trusts the certificates in
    `tls_ca_file`, or else the authorities of `tls_context`, or else the system's.

    It reads private data with `key`, or else with the first key that a method signs with.
    With `stores_checkpoint`, it shares the newest checkpoint with this user's `dalton` commands.
    """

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

    def set_limits(
        self,
        key: PrivateKey,
        *,
        keys: Mapping[bytes, KeyLimits | None] = {},
        exposures_cents: Mapping[bytes, int | None] = {},
    ) -> Committed:
        """Replaces the limits of `keys`, and those of the principal with each listed auctioneer."""
        key_changes = tuple(KeyLimitsChange(*item) for item in keys.items())
        exposures = tuple(ExposureLimitChange(*item) for item in exposures_cents.items())
        return self.execute_operation(key, SetLimits(key_changes, exposures))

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

    def get_account_limits(self, account: bytes) -> AccountLimits | None:
        return self._fetch_value(AccountLimits, "account_limits", account=format_key(account))

    def get_credit_line(
        self, auctioneer: bytes, bidder_list: int, bidder: bytes
    ) -> CreditUsage | None:
        """The bidder may read it too."""
        keys = {"auctioneer": format_key(auctioneer), "bidder": format_key(bidder)}
        return self._fetch_value(
            CreditUsage, "credit_line", bidder_list=check_value(bidder_list, U32), **keys
        )

    def list_credit_lines(
        self, auctioneer: bytes, bidder_list: int | None = None
    ) -> list[CreditUsage]:
        """Returns the entries of one or all of the auctioneer's bidder lists."""
        number = check_value(bidder_list, U32 | None)
        return self._fetch_list(
            CreditUsage, "credit_lines", auctioneer=format_key(auctioneer), bidder_list=number
        )

    def get_money_supply(self) -> MoneySupply:
        return from_json(MoneySupply, self._run_lookup("money_supply"))

    def get_upgrade_state(self) -> UpgradeState:
        return from_json(UpgradeState, self._run_lookup("upgrade_state"))

    def list_auctions(self) -> list[SealedAuction]:
        """Returns the sealed auctions that the ledger holds, latest cutoff first."""
        auctions = self._fetch_list(SealedAuction, "auctions")
        self._bids.record_auctions(reversed(auctions))
        return auctions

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
