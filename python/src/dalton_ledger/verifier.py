"""Verifies certificates from the genesis alone. The check numbers are those of docs/formats.md."""

import threading
from collections.abc import Iterable, Sequence
from functools import lru_cache

from .auctions import BidderSettlement, SealedAuction
from .certificates import (
    BlockEntry,
    EventCertificate,
    EventProof,
    InclusionProof,
    TransactionCertificate,
)
from .chain import (
    BlockHeader,
    CertifiedHeader,
    Configuration,
    ConfigurationProof,
    Genesis,
    ValidatorEntry,
)
from .codec import UINT64, encode, get_codec
from .crypto import VOTE_DOMAIN, compute_hash, verify_signature
from .errors import VerificationError
from .events import AuctionFinished, BidderSettled, LedgerEvent

MAX_DESCENDANT_COUNT = 63
MAX_LIFETIME_MS = 120_000
EVENTS_PREFIX = b"events"


def require(condition: object, failure: str) -> None:
    if not condition:
        raise VerificationError(failure)


def hash_value(value: object) -> bytes:
    return compute_hash(encode(value))


def get_expiry_ms(transaction_id: bytes) -> int:
    return int.from_bytes(transaction_id[:8], "big")


class MerkleTree:
    """The last node of a level with an odd length moves up unchanged."""

    def __init__(self, leaves: Iterable[bytes]) -> None:
        self._levels = [[compute_hash(b"\0" + leaf) for leaf in leaves] or [bytes(32)]]
        while len(level := self._levels[-1]) > 1:
            pairs = zip(level[::2], level[1::2], strict=False)
            parents = [compute_hash(b"\1" + left + right) for left, right in pairs]
            self._levels.append(parents + level[2 * len(parents) :])

    def get_root(self) -> bytes:
        return self._levels[-1][0]

    def get_path(self, index: int) -> tuple[bytes, ...]:
        siblings = ((level, (index >> depth) ^ 1) for depth, level in enumerate(self._levels))
        return tuple(level[sibling] for level, sibling in siblings if sibling < len(level))


@lru_cache(maxsize=256)
def compute_root(node: bytes, index: int, count: int, path: tuple[bytes, ...]) -> bytes:
    """Neighbouring leaves share the upper part of their paths, which the cache hashes once."""
    if count == 1:
        require(not path, "the Merkle path is too long")
        return node
    if index % 2 or index + 1 < count:
        require(path and len(path[0]) == 32, "the Merkle path is too short")
        node = compute_hash(b"\1" + path[0] + node if index % 2 else b"\1" + node + path[0])
        path = path[1:]
    return compute_root(node, index // 2, (count + 1) // 2, path)


def verify_path(leaf: bytes, index: int, count: int, path: tuple[bytes, ...], root: bytes) -> None:
    """Check 7."""
    require(0 <= index < count, "the index is not below the leaf count")
    computed_root = compute_root(compute_hash(b"\0" + leaf), index, count, path)
    require(computed_root == root, "the Merkle path does not lead to the root")


def verify_inclusion(header: BlockHeader, proof: InclusionProof, transaction_id: bytes) -> None:
    """Checks 7 and 8, for a verified `header`."""
    require(proof.entry.id == transaction_id, "the certificate is of another transaction")
    lifetime_ms = get_expiry_ms(transaction_id) - header.time_ms
    require(lifetime_ms <= MAX_LIFETIME_MS, f"the expiry is {lifetime_ms} ms after the block time")
    leaf = encode(proof.entry)
    verify_path(leaf, proof.index, header.transaction_count, proof.path, header.transactions_root)


def verify_event_proof(header: BlockHeader, proof: EventProof) -> None:
    """Verifies that the block of a verified `header` has the event."""
    commitment = proof.commitment
    require(
        header.state_changes_hash == EVENTS_PREFIX + hash_value(commitment)[len(EVENTS_PREFIX) :],
        "the event commitment does not give state_changes_hash",
    )
    leaf = get_codec(LedgerEvent).encode(proof.event)
    verify_path(leaf, proof.index, commitment.event_count, proof.path, commitment.events_root)


def verify_commit(chain_id: bytes, configuration: Configuration, block: CertifiedHeader) -> None:
    """Checks 1 to 6."""
    header, descendants, votes = block.header, block.proof.descendants, block.proof.votes
    require(header.version == 1, f"header version is {header.version}, expected 1")
    require(votes.phase == "commit", "the votes are not commit votes")
    require(
        len(descendants) <= MAX_DESCENDANT_COUNT, f"{len(descendants)} descendants are too many"
    )
    last = header
    for descendant in descendants:
        require(descendant.parent_hash == hash_value(last), "a descendant has another parent")
        last = descendant
    target = votes.target
    require(
        target.epoch == header.epoch == last.epoch
        and (target.height, target.header_hash) == (last.height, hash_value(last)),
        "the votes are for another block",
    )
    require(
        last.configuration_hash == hash_value(configuration),
        f"the header does not name configuration {configuration.number}",
    )
    previous_index, stake, signed_data = -1, 0, chain_id + b"\1" + encode(target)
    for signer in votes.signers:
        index, entry = signer.validator, configuration.get_validator(signer.validator)
        require(index > previous_index, "the signers are not in strictly ascending order")
        if entry is None:
            raise VerificationError(f"signer {index} is not a validator")
        data = signed_data + UINT64.encode(signer.timestamp_ms)
        require(
            verify_signature(entry.public_key, VOTE_DOMAIN, data, signer.signature),
            f"the signature of validator {index} is invalid",
        )
        previous_index, stake = index, stake + entry.stake
    total_stake = configuration.sum_stake()
    require(3 * stake > 2 * total_stake, f"stake {stake} of {total_stake} is not a quorum")


class Verifier:
    """Raises `VerificationError` for whatever `genesis` does not prove. It is thread-safe.

    It keeps each validator-set change that it has verified, and from then on refuses blocks that
    the retired validators sign beyond their term.
    """

    def __init__(self, genesis: Genesis) -> None:
        self.chain_id: bytes = hash_value(genesis)
        entries = (ValidatorEntry(v.public_key, v.stake, None) for v in genesis.validators)
        self._configurations = [Configuration(0, genesis.parameters, tuple(entries))]
        # `_proofs[number]` leads from configuration `number` to the next. Both lists only grow.
        self._proofs: list[ConfigurationProof] = []
        self._lock = threading.Lock()

    def get_configuration(self) -> Configuration:
        """Returns the latest verified configuration."""
        return self._configurations[-1]

    def get_proofs(self, number: int) -> tuple[ConfigurationProof, ...]:
        """Returns the proofs from the genesis to the verified configuration `number`."""
        return tuple(self._proofs[:number])

    def add_proofs(self, proofs: Sequence[ConfigurationProof], after_number: int = 0) -> None:
        """Verifies the `proofs` that follow the verified configuration `after_number`."""
        for number, proof in enumerate(proofs, after_number):
            if self._proofs[number : number + 1] == [proof]:
                continue
            self.verify_block(proof.block, number)
            successor = proof.configuration
            require(
                proof.block.header.next_configuration_hash == hash_value(successor)
                and proof.block.header.ends_epoch
                and successor.number == number + 1,
                f"the proof is not of configuration {number + 1}",
            )
            with self._lock:
                if number == len(self._proofs):
                    self._proofs.append(proof)
                    self._configurations.append(successor)
            require(
                self._configurations[number + 1] == successor,
                f"configuration {number + 1} differs from the one verified earlier",
            )

    def verify_block(self, block: CertifiedHeader, number: int) -> None:
        """Verifies that the validators of configuration `number` committed `block`."""
        require(number < len(self._configurations), f"configuration {number} has no proof")
        verify_commit(self.chain_id, self._configurations[number], block)
        if number < len(self._proofs):
            header, last = block.header, self._proofs[number].block.header
            require(
                header == last or (header.height < last.height and header.time_ms < last.time_ms),
                f"block {header.height} is beyond the term of configuration {number}",
            )

    def verify_transaction(
        self, certificate: TransactionCertificate, transaction_id: bytes
    ) -> BlockEntry:
        """Returns the entry of `transaction_id`. Its result can be a failure."""
        self._verify_header(certificate)
        verify_inclusion(certificate.block.header, certificate.inclusion, transaction_id)
        return certificate.inclusion.entry

    def verify_event(self, certificate: EventCertificate) -> LedgerEvent:
        """Returns the event. The caller must check that it is about the expected subject."""
        self._verify_header(certificate)
        verify_event_proof(certificate.block.header, certificate.event_proof)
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

    def _verify_header(self, certificate: TransactionCertificate | EventCertificate) -> None:
        version = certificate.version
        require(version == 1, f"certificate version is {version}, expected 1")
        self.add_proofs(certificate.configurations)
        self.verify_block(certificate.block, len(certificate.configurations))
