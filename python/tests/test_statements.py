"""Statements, past balances and account streams."""

from itertools import accumulate, islice
from pathlib import Path

import pytest

from dalton_ledger import (
    Client,
    EventCertificate,
    FormatError,
    LoanId,
    NotFoundError,
    PrivateKey,
    Roles,
    UnavailableError,
)
from dalton_ledger.operations import RegisterAccount

from .cluster import BID, DAY_MS, Cluster, start_cluster


def test_a_stream_and_a_statement_list_the_same_entries(tmp_path: Path) -> None:
    with (
        start_cluster(tmp_path, "--archives", 1) as cluster,
        Client.from_files(cluster.genesis_file, key=cluster.reader) as client,
    ):
        alice = cluster.alice.public_key
        stream = client.stream_account(alice)
        client.send_transfer(cluster.bob, alice, amount_cents=1250, memo="Zürich".encode())
        auction_id = cluster.create_auction(client, 8000)
        client.place_bid(cluster.alice, auction_id, BID)
        entries = list(islice(stream, 3))
        stream.close()
        client.repay_loan(cluster.operator, LoanId(auction_id, 0), principal_cents=400)
        entries.append(next(client.stream_account(alice, stream.cursor)))
        assert [(entry.line.kind, entry.line.amount_cents) for entry in entries] == [
            ("transfer", 1250),
            ("bid", 0),
            ("bidder_settled", -BID.amount_cents),
            ("loan_payment", 400),
        ]
        first = entries[0].line
        assert (first.counterparty, first.memo.decode()) == (cluster.bob.public_key, "Zürich")
        for entry in entries:
            if isinstance(entry.certificate, EventCertificate):
                client.verifier.verify_event(entry.certificate)
            else:
                assert entry.line.transaction_id
                client.verifier.verify_transaction(entry.certificate, entry.line.transaction_id)

        statement = client.get_statement(alice, 0)
        lines = [line._replace(balance_cents=None) for line in statement.lines]
        assert lines == [entry.line for entry in entries]
        amounts = [line.amount_cents for line in lines]
        balances = list(accumulate(amounts, initial=statement.opening_balance_cents))
        assert [line.balance_cents for line in statement.lines] == balances[1:]
        assert [client.get_balance_at(alice, line.time_ms) for line in lines] == balances[:-1]
        account = client.get_account(alice)
        assert account
        assert account.balance_cents == statement.closing_balance_cents == balances[-1]
        part = client.get_statement(alice, lines[1].time_ms, lines[3].time_ms)
        assert part.lines == statement.lines[1:3]


def test_only_an_unregistered_account_is_not_found(cluster: Cluster, client: Client) -> None:
    unknown, registered = PrivateKey.generate().public_key, PrivateKey.generate().public_key
    client.execute_operation(cluster.operator, RegisterAccount(registered, Roles()))
    now_ms = client.get_time_ms() - 1000
    with pytest.raises(NotFoundError, match="not registered"):
        client.get_statement(unknown, now_ms)
    with pytest.raises(NotFoundError, match="not registered"):
        client.get_balance_at(unknown, now_ms)
    with pytest.raises(NotFoundError, match="not registered"):
        client.list_loans(unknown)
    assert client.get_statement(registered, now_ms).closing_balance_cents == 0
    assert client.get_balance_at(registered, now_ms) == 0
    assert client.list_loans(registered) == []


def test_invalid_periods_and_cursors_name_their_cause(cluster: Cluster, client: Client) -> None:
    alice = cluster.alice.public_key
    with pytest.raises(FormatError, match="not before until_ms"):
        client.get_statement(alice, 5, 5)
    with pytest.raises(FormatError, match="a cursor is"):
        next(client.stream_account(alice, "yesterday"))
    with pytest.raises(UnavailableError, match="after the cluster time"):
        client.get_balance_at(alice, client.get_time_ms() + DAY_MS)
