"""Signed answers to queries that have no certificate."""

from dataclasses import dataclass

from .auctions import (
    AuctionSummary,
    Loan,
    SealedAuction,
    read_auction_summary,
    read_loan,
    read_sealed_auction,
)
from .borsh import FormatError, Reader, require_condition
from .requests import StateQuery, SupplyQuery, read_state_query


@dataclass(frozen=True)
class ExpiredStatement:
    id: bytes


@dataclass(frozen=True)
class AccountStatement:
    public_key: bytes
    height: int
    balance_cents: int | None


@dataclass(frozen=True)
class AuctionStatement:
    auction_id: bytes
    height: int
    summary: AuctionSummary | None


@dataclass(frozen=True)
class StateStatement:
    query: StateQuery
    value: SealedAuction | Loan | None


@dataclass(frozen=True)
class SupplyStatement:
    height: int
    total_cents: int
    genesis_cents: int
    issued_cents: int
    redeemed_cents: int


Statement = (
    ExpiredStatement | AccountStatement | AuctionStatement | StateStatement | SupplyStatement
)


@dataclass(frozen=True)
class SignedStatement:
    statement: Statement
    encoding: bytes
    signature: bytes


def read_balance(reader: Reader) -> int:
    balance_cents = reader.read_integer(8)
    reader.read_array(2)  # roles
    return balance_cents


def read_statement(reader: Reader) -> Statement:
    tag = reader.read_integer(1)
    if tag == 0:
        return ExpiredStatement(reader.read_array(40))
    if tag == 3:
        if isinstance(query := read_state_query(reader), SupplyQuery):
            return SupplyStatement(query.height, *reader.read_fields("x4Q"))
        is_loan = reader.read_bool()
        values = reader.read_list(read_loan) if is_loan else reader.read_list(read_sealed_auction)
        require_condition(len(values) <= 1, f"{len(values)} values answer {query}")
        return StateStatement(query, values[0] if values else None)
    subject, height, is_present = reader.read_array(32), reader.read_integer(8), reader.read_bool()
    if tag == 1:
        return AccountStatement(subject, height, read_balance(reader) if is_present else None)
    if tag == 2:
        summary = read_auction_summary(reader)[1] if is_present else None
        return AuctionStatement(subject, height, summary)
    raise FormatError(f"unknown statement tag {tag}")


def read_signed_statement(reader: Reader) -> SignedStatement:
    start = reader.offset
    statement = read_statement(reader)
    encoding, signature = reader.data[start : reader.offset], reader.read_array(64)
    reader.read_array(8)  # configuration_number
    return SignedStatement(statement, encoding, signature)
