"""Operations that an account's owners approve one by one, over up to a day."""

import json
from dataclasses import dataclass
from typing import Self

from . import _native
from .auctions import BidContent, SealedAuction
from .bids import BidDisclosure as BidDisclosure
from .chain import ConfigurationProof
from .codec import (
    U8,
    U16,
    U64,
    Bytes16,
    Bytes32,
    Bytes64,
    format_json,
    from_json,
    parse_json,
)
from .crypto import PrivateKey
from .files import FilePath, load_file
from .ladders import Ladder
from .operations import Operation
from .verifier import Verifier


@dataclass(frozen=True)
class OperationProposal:
    chain_id: Bytes32
    account: Bytes32
    nonce: Bytes16
    expiry_ms: U64
    operation: Operation


@dataclass(frozen=True)
class KeySignature:
    public_key: Bytes32
    signature: Bytes64


@dataclass(frozen=True)
class StatementSignature:
    validator: U16
    signature: Bytes64


@dataclass(frozen=True)
class AuctionProof:
    """The validators' signed statement of an auction, and so of its sealing key."""

    auction: SealedAuction
    height: U64
    signatures: tuple[StatementSignature, ...]
    configurations: tuple[ConfigurationProof, ...]


@dataclass(frozen=True)
class LadderDisclosure:
    bid_disclosure: BidDisclosure
    auction_proof: AuctionProof


@dataclass(frozen=True)
class OperationFile:
    """A proposal and its approvals so far, as `dalton transaction approve` stores them."""

    proposal: OperationProposal
    approvals: tuple[KeySignature, ...] = ()
    version: U8 = 1
    bid_disclosure: BidDisclosure | None = None
    auction_proof: AuctionProof | None = None
    ladder_disclosures: tuple[LadderDisclosure, ...] = ()

    @classmethod
    def load(cls, path: FilePath) -> Self:
        return load_file(path, cls)

    def save(self, path: FilePath) -> None:
        _native.save_file("OperationFile", path, format_json(self))

    def open_bid(self) -> BidContent | None:
        """Returns `None` unless it is a bid. Raises `FormatError` if that does not open."""
        content = json.loads(_native.open_proposed_bid(format_json(self)))
        return None if content is None else from_json(BidContent, content)

    def open_ladders(self) -> list[Ladder]:
        """Is empty for another operation. Raises `FormatError` if a ladder does not open."""
        ladders = json.loads(_native.open_proposed_ladders(format_json(self)))
        return [from_json(Ladder, ladder) for ladder in ladders]

    def with_approval(self, key: PrivateKey, verifier: Verifier | None = None) -> Self:
        """Needs no connection. Check `proposal`, `open_bid` and `open_ladders` first.

        A sealed bid or ladder needs `verifier`. It raises `FormatError` unless the file proves that
        it is sealed to its auction's key.
        """
        native_verifier = None if verifier is None else verifier._native
        return parse_json(type(self), key._key.add_approval(format_json(self), native_verifier))
