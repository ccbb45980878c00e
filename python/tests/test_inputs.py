"""Amounts, rates, arguments and files."""

from decimal import Decimal, localcontext
from pathlib import Path
from typing import Any

import pytest

from dalton_ledger import (
    AccountKey,
    Bid,
    Client,
    Endpoint,
    FormatError,
    PrivateKey,
    Roles,
    Scopes,
    Transaction,
    format_amount,
    load_endpoints,
    load_key,
    parse_amount,
    parse_rate,
    save_key,
)
from dalton_ledger.bids import check_bids
from dalton_ledger.operations import AddKey, CreditLimit, RegisterAccount, SetCreditLimits, Transfer

from .chain import AUDIT_GENESIS
from .cluster import create_terms


@pytest.mark.parametrize(
    ("amount", "cents"),
    [
        ("25000", 2_500_000),
        (" 25,000.5 ", 2_500_050),
        ("1,000,000", 100_000_000),
        (Decimal("0.070"), 7),
        (Decimal("1E+3"), 100_000),
        ("184467440737095516.15", 2**64 - 1),
    ],
)
def test_amounts_are_exact(amount: Decimal | str, cents: int) -> None:
    with localcontext(prec=3):
        assert parse_amount(amount) == parse_amount(format_amount(cents)) == cents


@pytest.mark.parametrize(
    "amount",
    [
        0.5,
        5,
        True,
        "25,000",
        "25.000",
        "25,50",
        "-1",
        "1e3",
        "",
        "184467440737095516.16",
        *map(Decimal, ["0.001", "-1", "NaN", "1E+999999999", "1E-999999999"]),
    ],
)
def test_inexact_or_ambiguous_amounts_are_refused(amount: Any) -> None:
    with pytest.raises(FormatError):
        parse_amount(amount)


def test_rates_need_a_unit() -> None:
    assert [parse_rate(text) for text in ("4.215%", "421.5 BP", "-0.1%")] == [42150, 42150, -1000]
    invalid_rates: list[Any] = [0.04, Decimal("4.2"), "4.215", "4.21505%", "999999%"]
    for rate in invalid_rates:
        with pytest.raises(FormatError):
            parse_rate(rate)


@pytest.mark.parametrize(
    ("arguments", "failure"),
    [
        ((bytes(32), 25.0), "amount_cents: expected an int"),
        ((bytes(32), Decimal(25)), "amount_cents: expected an int"),
        ((bytes(32), True), "amount_cents: expected an int"),
        ((bytes(32), -1), "amount_cents: expected an int"),
        (("00" * 32, 1), "recipient: expected 32 bytes"),
        ((bytes(32), 1, bytes(4097)), "memo has 4097 bytes"),
    ],
)
def test_invalid_operations_are_not_signed(arguments: Any, failure: str) -> None:
    with pytest.raises(FormatError, match=failure):
        Transaction.sign(PrivateKey.generate(), bytes(32), Transfer(*arguments), 0)


def test_each_bid_that_breaks_the_terms_is_named() -> None:
    rows: list[Any] = [(10_000, 50), (1, 50), (10_000, 5), (10_000, 60), (10_000, None), (1e4, 50)]
    bids = [Bid(bid_id=i, amount_cents=a, rate_ppm=r) for i, (a, r) in enumerate(rows)]
    terms = create_terms(0, reserve_rate_ppm=50)
    check_bids(terms, bids[:1])
    pattern = r"^bids\[1\].*multiple.*2.*multiple.*3.*reserve.*4.*noncompetitive.*5.*int.*6.*repeat"
    with pytest.raises(FormatError, match=pattern):
        check_bids(terms, [*bids, bids[0]])
    with pytest.raises(FormatError, match="max_bids_per_bidder"):
        check_bids(terms, bids * 2)


def test_key_file_is_private_and_never_replaced(tmp_path: Path) -> None:
    key, path = PrivateKey.generate(), tmp_path / "account.key"
    save_key(path, key)
    with pytest.raises(FileExistsError):
        save_key(path, PrivateKey.generate())
    assert load_key(path).public_key == key.public_key
    assert key.get_seed().hex() not in repr(key)
    path.write_text(path.read_text().replace(key.public_key.hex(), "00" * 32))
    with pytest.raises(FormatError, match="does not belong"):
        load_key(path)
    path.chmod(0o640)
    with pytest.raises(PermissionError, match="0640"):
        load_key(path)


def test_endpoints_are_checked(tmp_path: Path) -> None:
    path = tmp_path / "endpoints.json"
    text = '{"version": 1,\r\n"endpoints": [{"validator": 0, "address": "127.0.0.1:7200"}]}'
    path.write_text(text, encoding="utf-8-sig")
    with pytest.raises(FormatError, match="is not an http"):
        Client(AUDIT_GENESIS, load_endpoints(path))
    with pytest.raises(FormatError, match="validator 0 has more than one"):
        Client(AUDIT_GENESIS, [Endpoint(0, "http://127.0.0.1:1")] * 2)
    path.write_text(text.replace("1,", "2,"))
    with pytest.raises(FormatError, match="version is 2"):
        load_endpoints(path)


def test_a_key_that_is_not_a_curve_point_is_neither_registered_nor_listed() -> None:
    key, off_curve_key = PrivateKey.generate(), bytes([2] * 32)
    for operation in (
        RegisterAccount(off_curve_key, Roles(False, False)),
        SetCreditLimits(1, (CreditLimit(off_curve_key, 5),)),
    ):
        with pytest.raises(FormatError, match="not an Ed25519 curve point"):
            Transaction.sign(key, bytes(32), operation, 1)
    Transaction.sign(key, bytes(32), SetCreditLimits(1, (CreditLimit(off_curve_key, 0),)), 1)


@pytest.mark.parametrize("counterparties", [iter([bytes(32)]), b"", ""])
def test_counterparties_that_would_encode_as_empty_are_refused(counterparties: Any) -> None:
    key = PrivateKey.generate()
    scopes = Scopes(daily_transfer_limit_cents=1, counterparties=counterparties)
    with pytest.raises(FormatError, match="counterparties: expected a tuple"):
        Transaction.sign(key, bytes(32), AddKey(AccountKey(key.public_key, scopes)), 1)


def test_the_noncompetitive_limit_covers_a_bidders_total_if_the_terms_have_a_total() -> None:
    bids = [Bid(amount_cents=10_000, rate_ppm=None, bid_id=bid_id) for bid_id in range(2)]
    check_bids(create_terms(1000, noncompetitive_limit_cents=10_000), bids)
    terms = create_terms(1000, noncompetitive_limit_cents=10_000, noncompetitive_total_cents=90_000)
    with pytest.raises(FormatError, match="noncompetitive limit of 10000"):
        check_bids(terms, bids)


@pytest.mark.parametrize("amount_cents", [250050.0, True, Decimal("1.5"), "1"])
def test_only_an_integer_amount_is_formatted(amount_cents: Any) -> None:
    with pytest.raises(FormatError, match="amount_cents"):
        format_amount(amount_cents)


def test_bid_version_leaves_room_for_a_withdrawal() -> None:
    terms = create_terms(1000)
    check_bids(terms, [Bid(amount_cents=10_000, rate_ppm=0, version=2**32 - 2)])
    with pytest.raises(FormatError, match="could not be withdrawn"):
        check_bids(terms, [Bid(amount_cents=10_000, rate_ppm=0, version=2**32 - 1)])
