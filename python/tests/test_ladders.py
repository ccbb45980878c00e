"""Ladders, on a cluster with private reads."""

import json
import os
import pickle
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from http.client import HTTPConnection
from itertools import product
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import pytest

from dalton_ledger import (
    AccessError,
    AccountKey,
    AccountLimits,
    Bid,
    BidContent,
    Client,
    Committed,
    CreditUsage,
    FormatError,
    KeyLimits,
    Ladder,
    NotFoundError,
    OperationFile,
    OwnBid,
    PrivateKey,
    Roles,
    Scopes,
    SkippedLaddersError,
    Transaction,
    TransactionError,
)
from dalton_ledger.events import SkippedLadder
from dalton_ledger.limits import LimitedKey
from dalton_ledger.operations import (
    AddKey,
    CreateAuction,
    CreditLimit,
    RegisterAccount,
    SetCreditLimits,
    SetThreshold,
)

from .cluster import DAY_MS, Cluster, create_terms, fetch_json, start_cluster


def create_steps(first_cents: int, count: int = 15) -> tuple[BidContent, ...]:
    return tuple(BidContent(first_cents + index, 40_000 + 100 * index) for index in range(count))


def create_auctions(cluster: Cluster, client: Client, count: int) -> list[bytes]:
    first_id = cluster.create_auction(client, DAY_MS, lot_cents=1, max_bids_per_bidder=100)
    terms = create_terms(client.get_time_ms() + DAY_MS, lot_cents=1, max_bids_per_bidder=100)
    transactions = client.sign_transactions(cluster.operator, [CreateAuction(terms)] * (count - 1))
    outcomes = client.submit_transactions(transactions)
    assert all(isinstance(outcome, Committed) and outcome.is_success for outcome in outcomes)
    return [first_id] + [transaction.id[-32:] for transaction in transactions]


def create_bank(cluster: Cluster, client: Client) -> PrivateKey:
    key = PrivateKey.generate()
    client.execute_operation(cluster.operator, RegisterAccount(key.public_key, Roles()))
    client.send_transfer(cluster.bob, key.public_key, amount_cents=100_000)
    return key


@pytest.fixture
def bank(cluster: Cluster, client: Client) -> PrivateKey:
    return create_bank(cluster, client)


def test_a_bank_replaces_8_ladders_of_15_steps(
    cluster: Cluster, client: Client, bank: PrivateKey
) -> None:
    ids, server = create_auctions(cluster, client, 7), PrivateKey.generate()
    client.execute_operation(bank, AddKey(AccountKey(server.public_key, Scopes(bid=True))))
    server = server.with_account(bank.public_key)
    ids.append(cluster.create_auction(client, 25_000, lot_cents=1, max_bids_per_bidder=15))
    with Client.from_files(cluster.genesis_file) as own_client:
        own_client.place_bid(server, ids[0], Bid(amount_cents=5, rate_ppm=0, version=6))
        for cents in 100, 200:
            ladders = [Ladder(id, create_steps(cents + index)) for index, id in enumerate(ids)]
            assert own_client.replace_ladders(server, ladders).result == "bid_in_time"
        assert own_client.list_own_bids(server, ids[0]) == [
            OwnBid(None, 8, False, create_steps(200))
        ]
        assert own_client.list_own_bids(bank, ids[1]) == [OwnBid(None, 2, False, None)]
        settlement = own_client.get_settlement(ids[-1], bank.public_key)
        assert settlement
        bids = sorted(settlement.value.bids, key=lambda bid: bid.bid_id)
        assert tuple(bid.content for bid in bids) == create_steps(207)
        assert all(bid.award for bid in bids)

        # One late ladder fails all, and a late withdrawal only itself.
        with pytest.raises(
            TransactionError, match=f"(?s)bid_late.*caused by auction {ids[-1].hex()}"
        ):
            own_client.replace_ladders(server, [Ladder(id, create_steps(300)) for id in ids])
        assert own_client.list_own_bids(server, ids[1])[0].steps == create_steps(201)
        with pytest.raises(SkippedLaddersError) as caught:
            own_client.withdraw_all_bids(server, [ids[0], ids[-1]])
        skipped = pickle.loads(pickle.dumps(caught.value)).skipped
        assert skipped == [SkippedLadder(ids[-1], "bid_late")]
        own_client.withdraw_all_bids(server)
        assert own_client.list_own_bids(server, ids[6])[0].is_withdrawn
        with pytest.raises(NotFoundError, match="no bid"):
            own_client.withdraw_all_bids(server)


def test_ladders_and_single_bids_share_one_counter(
    cluster: Cluster, client: Client, bank: PrivateKey
) -> None:
    first_id, second_id = create_auctions(cluster, client, 2)
    drafts = client.prepare_ladders(bank, [Ladder(first_id, []), Ladder(second_id, [])])

    def seal_amendment(cents: int) -> int:
        transaction = client.seal_ladders(bank, [replace(drafts[0], steps=create_steps(cents))])
        client.submit_transactions([transaction])
        return cents

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(seal_amendment, [100, 200, 300, 400]))
    assert client.list_own_bids(bank, first_id)[0].version == 4

    bid = Bid(amount_cents=5, rate_ppm=0)
    with Client.from_files(cluster.genesis_file) as other_client:
        other_client.place_bid(bank, first_id, bid)
        with pytest.raises(TransactionError, match="stale_bid_version"):
            other_client.place_bid(bank, first_id, bid)
        assert client.list_own_bids(bank, first_id)[1] == OwnBid(0, 5, False, (BidContent(5, 0),))
        with pytest.raises(FormatError, match="version is 5, expected 6"):
            other_client.replace_ladders(bank, [Ladder(first_id, [], version=5)])
        other_client.replace_ladders(bank, [Ladder(first_id, create_steps(500))])
    with pytest.raises(SkippedLaddersError) as caught:
        client.replace_ladders(bank, [replace(it, steps=create_steps(600)) for it in drafts])
    assert caught.value.skipped == [SkippedLadder(first_id, "stale_bid_version")]
    assert client.list_own_bids(bank, first_id) == [OwnBid(None, 6, False, create_steps(500))]


def test_bad_ladders_send_nothing(cluster: Cluster, client: Client, bank: PrivateKey) -> None:
    ids, steps = create_auctions(cluster, client, 17), create_steps(1, 100)
    for ladders, expected in [
        ([], "there are 0 ladders"),
        ([Ladder(id, steps[:1]) for id in ids], "there are 17 ladders"),
        ([Ladder(ids[0], steps)] * 2, "more than one ladder"),
        ([Ladder(id, steps) for id in ids[:11]], "one transaction has room for"),
        ([Ladder(ids[0], create_steps(1, 101))], r"steps\[100\]: max_bids_per_bidder is 100"),
        ([Ladder(ids[0], steps), Ladder(ids[1], create_steps(0))], r"ladders\[1\].steps\[0\]"),
        ([Ladder(ids[0], [BidContent(1.5, 0)])], "amount_cents"),  # type: ignore[arg-type]
    ]:
        with pytest.raises(FormatError, match=expected):
            client.replace_ladders(bank, ladders)
    with pytest.raises(NotFoundError):
        client.replace_ladders(bank, [Ladder(ids[0], steps), Ladder(bytes(32), steps)])
    assert client.list_own_bids(bank, ids[0]) == []
    client.replace_ladders(bank, [Ladder(id, steps) for id in ids[:10]])


def test_owners_read_and_approve_proposed_ladders(
    cluster: Cluster, client: Client, bank: PrivateKey, tmp_path: Path
) -> None:
    ids, second_owner = create_auctions(cluster, client, 3), PrivateKey.generate()
    client.execute_operation(bank, AddKey(AccountKey(second_owner.public_key, None)))
    client.execute_operation(bank, SetThreshold(2))
    ladders = [Ladder(id, create_steps(100, 2 * index), 1) for index, id in enumerate(ids)]
    client.propose_ladders(bank, ladders).save(tmp_path / "proposal.json")
    file = OperationFile.load(tmp_path / "proposal.json")
    assert file.open_ladders() == ladders

    first, second = file.ladder_disclosures
    auction = replace(second.auction_proof.auction, extension_count=1)
    unproven = replace(second, auction_proof=replace(second.auction_proof, auction=auction))
    for disclosures, expected in [
        ((first,), "no bid_disclosure"),
        ((first, replace(second, bid_disclosure=first.bid_disclosure)), "no bid_disclosure"),
        ((first, unproven), "no auction_proof"),
    ]:
        with pytest.raises(FormatError, match=expected):
            replace(file, ladder_disclosures=disclosures).with_approval(bank, client.verifier)
    client.execute_proposal(
        *(file.with_approval(it, client.verifier) for it in (bank, second_owner))
    )
    assert client.list_own_bids(bank, ids[2])[0].steps == ladders[2].steps


def test_plain_http_replaces_ladders_and_returns_their_payloads(
    cluster: Cluster, client: Client, bank: PrivateKey
) -> None:
    ids, endpoint = create_auctions(cluster, client, 8), cluster.endpoints[0]
    transaction = client.seal_ladders(bank, [Ladder(id, create_steps(100)) for id in ids])
    connection = HTTPConnection(urlsplit(endpoint.address).netloc)
    assert transaction.body.expiry_ms < client.get_time_ms() + 35_000
    body = json.dumps({"transaction": transaction.encoding.hex(), "wait_ms": 20_000})
    connection.request("POST", "/v1/transactions", body)
    assert (
        json.load(connection.getresponse())["certificate"]["inclusion"]["entry"]["result"]
        == "bid_in_time"
    )
    connection.close()
    with Client.from_files(cluster.genesis_file, key=cluster.operator, timeout_s=20) as auctioneer:
        assert isinstance(auctioneer.get_transaction(transaction.id), Committed)
    path = f"/v1/auctions/{ids[7].hex()}/bids/{bank.public_key.hex()}/sealed"
    assert fetch_json(endpoint, path) is None
    answer = fetch_json(endpoint, path, cluster.create_token(0))
    (stored,) = answer["statement"]["state"]["answer"]["stored_bids"]
    assert (stored["bid_id"], stored["version"]) == (None, 1)
    assert bytes.fromhex(stored["payload"]) in transaction.encoding


def test_a_ladder_beyond_a_limit_needs_force(
    cluster: Cluster, client: Client, bank: PrivateKey
) -> None:
    server, operator = PrivateKey.generate(), cluster.operator.public_key
    client.execute_operation(bank, AddKey(AccountKey(server.public_key, Scopes(bid=True))))
    limits = client.get_account_limits(bank.public_key)
    assert limits == AccountLimits((LimitedKey(server.public_key, KeyLimits(), True),), ())
    bidders = [bank.public_key, *(PrivateKey.generate().public_key for _ in range(70))]
    for number in 70, 71:
        credit = tuple(CreditLimit(bidder, 900) for bidder in bidders)
        client.execute_operation(cluster.operator, SetCreditLimits(number, credit))
    create_auctions(cluster, client, 1)
    terms = replace(create_terms(client.get_time_ms() + 25_000, lot_cents=1), bidder_list=70)
    auction_id = client.create_auction(cluster.operator, terms)
    server = server.with_account(bank.public_key)

    def assert_refusal(step: BidContent, expected: str) -> None:
        with pytest.raises(FormatError, match=rf"steps\[0\]: {expected}.*force=True"):
            client.replace_ladders(server, [Ladder(auction_id, [step, BidContent(500, 0)])])

    assert_refusal(BidContent(1, -60_000), "key_rate_limit_exceeded")
    assert_refusal(BidContent(401, 10), "credit_limit_exceeded")
    client.set_limits(bank, exposures_cents={operator: 800})
    assert_refusal(BidContent(301, 10), "exposure_limit_exceeded")
    client.set_limits(bank, keys={server.public_key: KeyLimits(max_total_cents=700)})
    assert_refusal(BidContent(201, 10), "key_total_limit_exceeded")
    ladder = Ladder(auction_id, [BidContent(201, 10), BidContent(500, 0)])
    client.replace_ladders(server, [ladder], force=True)

    settlement = client.get_settlement(auction_id, bank.public_key)
    assert settlement
    statuses = {bid.bid_id: bid.status for bid in settlement.value.bids}
    assert statuses == {0: "key_total_limit_exceeded", 1: "valid"}
    limits = client.get_account_limits(bank.public_key)
    assert limits
    assert limits.exposures[0].unused_cents == 300
    with Client.from_files(cluster.genesis_file, key=server) as own_client:
        line = own_client.get_credit_line(operator, 70, bank.public_key)
        assert line == CreditUsage(70, bank.public_key, 900, 500)
        with pytest.raises(AccessError):
            own_client.list_credit_lines(operator)
    assert [it.bidder for it in client.list_credit_lines(operator, 70)] == sorted(bidders)

    def fetch_answer(path: str) -> Any:
        answer = fetch_json(cluster.endpoints[0], f"/v1/accounts/{path}", cluster.create_token(0))
        return answer["statement"]["state"]["answer"]

    (own_limits,) = fetch_answer(f"{bank.public_key.hex()}/limits")["account_limits"]
    assert own_limits["exposures"][0]["outstanding_cents"] == "500"
    path = f"{operator.hex()}/credit-lines"
    assert (
        fetch_answer(f"{path}/70/{bank.public_key.hex()}")["credit_lines"][0]["limit_cents"]
        == "900"
    )
    page = fetch_answer(f"{path}?after_bidder_list=71")["credit_lines"]
    assert [it["bidder_list"] for it in page] == [71] * 64


def test_every_lead_leaves_all_old_steps_or_all_new(tmp_path: Path) -> None:
    leads_ms = range(300, -1, -25)
    with (
        start_cluster(tmp_path) as cluster,
        Client.from_files(cluster.genesis_file, key=cluster.reader) as client,
        ThreadPoolExecutor(len(leads_ms)) as executor,
    ):
        create_auctions(cluster, client, 1)
        banks = list(executor.map(lambda _: create_bank(cluster, client), leads_ms))
        terms = create_terms(client.get_time_ms() + 30_000, lot_cents=1, max_bids_per_bidder=15)
        ids = list(executor.map(lambda _: client.create_auction(cluster.operator, terms), range(8)))

        def prepare_amendment(bank: PrivateKey) -> Transaction:
            client.replace_ladders(bank, [Ladder(id, create_steps(100)) for id in ids])
            ladders = [Ladder(id, create_steps(200)) for id in ids]
            return client.seal_ladders(bank, ladders, send_at_ms=terms.clearing.cutoff_ms)

        def send_amendment(transaction: Transaction, lead_ms: int) -> bool:
            time.sleep(max(0, (terms.clearing.cutoff_ms - lead_ms) / 1000 - time.time()))
            (outcome,) = client.submit_transactions([transaction])
            assert isinstance(outcome, Committed)
            return outcome.is_success

        amendments = list(executor.map(prepare_amendment, banks))
        os.kill(cluster.pids[1], signal.SIGSTOP)
        try:
            successes = list(executor.map(send_amendment, amendments, leads_ms))
            for auction_id in ids:
                client.wait_for_result(auction_id)
        finally:
            os.kill(cluster.pids[1], signal.SIGCONT)
        for (bank, is_success), auction_id in product(zip(banks, successes, strict=True), ids):
            settlement = client.get_settlement(auction_id, bank.public_key)
            assert settlement
            contents = tuple(bid.content for bid in settlement.value.bids)
            assert contents == create_steps(200 if is_success else 100)
