"""Verifies certificates from the genesis alone."""

from . import _native
from .auctions import BidderSettlement, SealedAuction
from .certificates import BlockEntry, EventCertificate, TransactionCertificate
from .chain import Configuration, Genesis
from .codec import format_json, parse_json
from .errors import VerificationError
from .events import AuctionFinished, BidderSettled, LedgerEvent


class Verifier:
    """Raises `VerificationError` for whatever `genesis` does not prove. It is thread-safe.

    It keeps each validator-set change that it has verified, and from then on refuses blocks that
    the retired validators sign beyond their term.
    """

    def __init__(self, genesis: Genesis | _native.Verifier) -> None:
        if not isinstance(genesis, _native.Verifier):
            genesis = _native.Verifier(format_json(genesis, Genesis))
        self._native = genesis
        self.chain_id: bytes = self._native.get_chain_id()

    def get_configuration(self) -> Configuration:
        """Returns the latest verified configuration."""
        return parse_json(Configuration, self._native.get_configuration())

    def verify_transaction(
        self, certificate: TransactionCertificate, transaction_id: bytes
    ) -> BlockEntry:
        """Returns the entry of `transaction_id`. Its result can be a failure."""
        self._native.verify_transaction(format_json(certificate, TransactionCertificate))
        if certificate.inclusion.entry.id != transaction_id:
            raise VerificationError("the certificate is of another transaction")
        return certificate.inclusion.entry

    def verify_event(self, certificate: EventCertificate) -> LedgerEvent:
        """Returns the event. The caller must check that it is about the expected subject."""
        self._native.verify_event(format_json(certificate, EventCertificate))
        return certificate.event_proof.event

    def verify_result(self, certificate: EventCertificate, auction_id: bytes) -> SealedAuction:
        """Returns the auction `auction_id` in its final phase, `Settled` or `Voided`."""
        match self.verify_event(certificate):
            case AuctionFinished(auction) if auction.summary.id == auction_id:
                return auction
        raise VerificationError(f"the event is not the result of auction {auction_id.hex()}")

    def verify_settlement(
        self, certificate: EventCertificate, auction_id: bytes, bidder: bytes
    ) -> BidderSettlement:
        """Returns the opened bids and the awards of `bidder` in the auction `auction_id`."""
        match self.verify_event(certificate):
            case BidderSettled(found) if (found.auction_id, found.bidder) == (auction_id, bidder):
                return found
        raise VerificationError(
            f"the event is not the settlement of {bidder.hex()} in auction {auction_id.hex()}"
        )
