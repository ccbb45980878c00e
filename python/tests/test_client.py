"""The client on an honest cluster."""

import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from unittest.mock import ANY

import pytest

from dalton_ledger import (
    Account,
    Award,
    Bid,
    Client,
    Committed,
    DaltonError,
    Expired,
    ExtendOnOutage,
    NotFoundError,
    Pending,
    PrivateKey,
    Roles,
    Settled,
    Transaction,
    TransactionError,
    Undetermined,
    Verifier,
    VoidOnOutage,
    load_event_certificate,
    load_transaction_certificate,
    save_certificate,
)
from dalton_ledger.auctions import Voided
from dalton_ledger.events import LoanPayment
from dalton_ledger.operations import (
    CreateAuction,
    CreditLimit,
    RegisterAccount,
    SetCreditLimits,
    Transfer,
)

from .chain import REPOSITORY
from .cluster import Cluster, create_terms

NOTICE_MS = 10_000


def register_account(cluster: Cluster, client: Client, balance_cents: int) -> PrivateKey:
    key = PrivateKey.generate()
    client.execute_operation(cluster.operator, RegisterAccount(key.public_key, Roles()))
    client.send_transfer(cluster.operator, key.public_key, amount_cents=balance_cents)
    return key


def test_documented_example_verifies_its_award(cluster: Cluster, client: Client) -> None:
    example = re.findall("```python\n(.*?)```", (REPOSITORY / "docs/python.md").read_text(), re.S)[
        0
    ]
    assert len(example.splitlines()) < 20
    directory = cluster.directory.parent
    (directory / "bid.py").write_text(example)
    auction_id = cluster.create_auction(client, NOTICE_MS)
    command = [sys.executable, "-W", "error", "-I", "bid.py", auction_id.hex()]
    process = subprocess.run(command, cwd=directory, capture_output=True, timeout=180, check=False)
    assert process.stderr == b""
    assert process.stdout.decode() == f"{auction_id.hex()}-0 300,000.00 42150\n"
    cluster.run_command("verify", directory / "award.json")


def test_transfer_commits_once(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    key = register_account(cluster, client, 700)
    (transaction,) = client.sign_transactions(key, [Transfer(cluster.bob.public_key, 200, b"17")])
    assert client.get_transaction(transaction.id) == Pending()
    first = client.execute_transaction(transaction)
    second = client.execute_transaction(Transaction.from_bytes(transaction.encoding))
    assert first.certificate.inclusion == second.certificate.inclusion
    assert client.get_account(key.public_key) == Account(500, Roles())
    assert client.get_account(PrivateKey.generate().public_key) is None
    found = client.get_transaction(transaction.id)
    assert isinstance(found, Committed)
    assert found.height == first.height <= client.get_height()
    save_certificate(tmp_path / "transfer.json", found.certificate)
    cluster.run_command("verify", tmp_path / "transfer.json")
    with pytest.raises(TransactionError, match="insufficient_funds"):
        client.send_transfer(key, cluster.bob.public_key, amount_cents=501)


def test_certificate_file_of_the_command_verifies(cluster: Cluster, tmp_path: Path) -> None:
    path, key_file = tmp_path / "transfer.json", cluster.directory / "bob.key"
    report = cluster.run_command(
        "transfer", "--key", key_file, "--to", key_file, "--amount", 1, "--certificate", path
    )
    certificate, verifier = load_transaction_certificate(path), Verifier(cluster.genesis)
    entry = verifier.verify_transaction(certificate, bytes.fromhex(report["transaction_id"]))
    assert entry.result == "applied"


def test_outcomes_keep_their_order_across_batches(cluster: Cluster, client: Client) -> None:
    key = register_account(cluster, client, 10_000)
    # The memos make these exceed one batch.
    transfers = client.sign_transactions(
        key, [Transfer(cluster.bob.public_key, 1, bytes(4096))] * 600
    )
    operation, chain_id = Transfer(key.public_key, 1), client.verifier.chain_id
    unaccepted = [
        Transaction.sign(key, chain_id, operation, client.get_time_ms() - 1),
        Transaction.sign(key, chain_id, operation, client.get_time_ms() + 600_000),
        *client.sign_transactions(PrivateKey.generate(), [operation]),
    ]
    outcomes = client.submit_transactions([*unaccepted, *transfers, transfers[0]])
    assert outcomes[:3] == [
        Expired(),
        Undetermined(unaccepted[1], ANY, "expiry_too_far"),
        Undetermined(unaccepted[2], ANY, "unknown_sender"),
    ]
    ids = [outcome.id for outcome in outcomes[3:] if isinstance(outcome, Committed)]
    assert ids == [transaction.id for transaction in [*transfers, transfers[0]]]
    assert client.get_account(key.public_key) == Account(9_400, Roles())
    assert client.get_transaction(unaccepted[0].id) == Expired()
    assert client.submit_transactions([]) == []


def test_auction_with_amendment_withdrawal_and_repayment(
    cluster: Cluster, client: Client, tmp_path: Path
) -> None:
    key, first_height = register_account(cluster, client, 2_000_000), client.get_height()
    auction_id = cluster.create_auction(client, NOTICE_MS, max_bids_per_bidder=100)
    # More loans than fit in one page.
    bids = [Bid(bid_id=index, amount_cents=10_000, rate_ppm=40_000) for index in range(70)]
    outcomes = client.submit_transactions(client.seal_bids(key, auction_id, bids))
    assert all(isinstance(outcome, Committed) and outcome.is_success for outcome in outcomes)
    client.place_bid(
        key, auction_id, Bid(bid_id=0, version=2, amount_cents=30_000, rate_ppm=41_000)
    )
    client.withdraw_bid(key, auction_id, 1)
    with pytest.raises(TransactionError, match="stale_bid_version"):
        client.place_bid(key, auction_id, bids[1])

    phase = client.wait_for_result(auction_id, timeout_s=120).value.phase
    assert isinstance(phase, Settled)
    assert phase.result.total_awarded_cents == 710_000
    settlement = client.get_settlement(auction_id, key.public_key)
    assert settlement
    loan_ids, awards = zip(*settlement.value.list_awards(), strict=True)
    assert awards == (*[Award(10_000, 41_000)] * 68, Award(30_000, 41_000))
    assert tuple(loan.id for loan in client.list_loans(key.public_key)) == loan_ids
    assert client.get_settlement(auction_id, cluster.bob.public_key) is None
    path = tmp_path / "result.json"
    cluster.run_command("auction", "show", auction_id.hex(), "--certificate", path)
    assert client.verifier.verify_result(load_event_certificate(path), auction_id).phase == phase

    client.repay_loan(cluster.operator, loan_ids[0], principal_cents=4_000)
    last_height = client.repay_loan(cluster.operator, loan_ids[0], principal_cents=None).height
    loan = client.get_loan(loan_ids[0])
    assert loan
    assert (loan.status, loan.get_owed_cents()) == ("repaid", 0)
    blocks = zip(
        range(first_height, last_height + 1), client.stream_blocks(first_height), strict=False
    )
    events = [client.verifier.verify_event(e.certificate) for _, b in blocks for e in b.events]
    assert [e.principal_cents for e in events if isinstance(e, LoanPayment)] == [4_000, 6_000]
    assert [e.loan.get_owed_cents() for e in events if isinstance(e, LoanPayment)] == [6_000, 0]


def test_auctions_are_listed_beyond_one_page(cluster: Cluster, client: Client) -> None:
    auction = client.get_auction(cluster.create_auction(client, 3_600_000))
    assert auction
    operations = [CreateAuction(auction.terms)] * 70
    transactions = client.sign_transactions(cluster.operator, operations)
    client.submit_transactions(transactions)
    listed_ids = {auction.summary.id for auction in client.list_auctions()}
    assert {transaction.id[8:] for transaction in transactions} < listed_ids
    with pytest.raises(TimeoutError, match="is open"):
        client.wait_for_result(auction.summary.id, timeout_s=0.1)
    with pytest.raises(NotFoundError):
        client.place_bid(cluster.bob, os.urandom(32), Bid(amount_cents=10_000, rate_ppm=0))


def test_reference_refinancing_and_halt_reach_the_ledger(cluster: Cluster, client: Client) -> None:
    terms = replace(
        create_terms(client.get_time_ms() + 7_000_000),
        refinances=cluster.create_auction(client, 3_600_000),
        reference=os.urandom(8).hex(),
    )
    auction = client.get_auction(client.create_auction(cluster.operator, terms))
    assert auction
    assert auction.terms == terms
    with pytest.raises(TransactionError, match="auction_already_created"):
        client.create_auction(cluster.operator, terms)
    # Other tests share the cluster, so it must not halt.
    with pytest.raises(TransactionError, match="missing_role"):
        client.halt_market(cluster.bob)
    with pytest.raises(TransactionError, match="market_not_halted"):
        client.resume_market(cluster.operator)


def test_auction_is_postponed_and_then_cancelled(cluster: Cluster, client: Client) -> None:
    auction_id = cluster.create_auction(client, 3_600_000)
    client.place_bid(cluster.bob, auction_id, Bid(amount_cents=10_000, rate_ppm=0))
    cutoff_ms = client.get_time_ms() + 7_200_000
    client.postpone_auction(cluster.operator, auction_id, cutoff_ms=cutoff_ms)
    with pytest.raises(TransactionError, match="missing_role"):
        client.cancel_auction(cluster.bob, auction_id)
    client.cancel_auction(cluster.operator, auction_id)
    auction = client.wait_for_result(auction_id, timeout_s=120).value
    assert (auction.summary.cutoff_ms, auction.summary.bid_count) == (cutoff_ms, 1)
    assert isinstance(auction.phase, Voided)
    assert (auction.phase.reason, auction.opening_key) == ("cancelled", None)
    assert client.get_settlement(auction_id, cluster.bob.public_key) is None
    with pytest.raises(TransactionError, match="auction_already_cancelled"):
        client.cancel_auction(cluster.operator, auction_id)


@pytest.mark.parametrize("rule", [VoidOnOutage(), ExtendOnOutage(5_000)])
def test_ledger_reads_every_term_as_sent(
    cluster: Cluster, client: Client, rule: VoidOnOutage | ExtendOnOutage
) -> None:
    limits = SetCreditLimits(7, (CreditLimit(cluster.bob.public_key, 5),))
    client.execute_operation(cluster.operator, limits)
    terms = create_terms(
        client.get_time_ms() + 3_600_000,
        offering_cents=20_000,
        direction="highest_rate_first",
        pricing="multiple",
        proration="nearest_lot",
        reserve_rate_ppm=-10,
        award_cap_cents=10_000,
        noncompetitive_limit_cents=20_000,
        noncompetitive_total_cents=15_000,
    )
    terms = replace(
        terms,
        day_count_basis=365,
        bidder_list=7,
        outage_rule=rule,
        overallotment_limit_cents=10_000,
    )
    auction = client.get_auction(client.create_auction(cluster.operator, terms))
    assert auction
    assert auction.terms == terms


def test_threads_share_a_client_until_it_closes(cluster: Cluster, client: Client) -> None:
    key = register_account(cluster, client, 100)
    with ThreadPoolExecutor(20) as pool:
        transfers = [Transfer(cluster.bob.public_key, 5)] * 20
        assert len(list(pool.map(client.execute_operation, [key] * 20, transfers))) == 20
    assert client.get_account(key.public_key) == Account(0, Roles())
    client.close()
    with pytest.raises(DaltonError, match="closed"):
        client.get_height()


@pytest.mark.parametrize("is_dropped", [False, True])
def test_abandoned_streams_log_no_error(
    cluster: Cluster, caplog: pytest.LogCaptureFixture, is_dropped: bool
) -> None:
    with Client.from_files(cluster.genesis_file) as client:
        streams = [client.stream_blocks(1) for _ in range(10)]
        assert all(next(stream).header.height == 1 for stream in streams)
        if is_dropped:
            streams.clear()
    assert not [record for record in caplog.records if record.levelname == "ERROR"]


def test_forked_process_needs_a_new_client_and_draws_other_nonces(
    cluster: Cluster, client: Client
) -> None:
    script = """
import os, sys, dalton_ledger as dalton
key, bids = dalton.load_key("alice.key"), [dalton.Bid(amount_cents=10_000, rate_ppm=0)]
def print_payload(client):
    (bid,) = client.seal_bids(key, bytes.fromhex(sys.argv[1]), bids)
    print(bid.body.operation.payload.hex(), flush=True)
parent_client = dalton.Client.from_files("genesis.json")
print_payload(parent_client)
if not os.fork():
    try:
        parent_client.get_height()
    except dalton.DaltonError:
        del parent_client
        print_payload(dalton.Client.from_files("genesis.json"))
    sys.exit()
assert os.wait()[1] == 0 and parent_client.get_height()
print_payload(parent_client)
"""
    command = [sys.executable, "-c", script, cluster.create_auction(client, 3_600_000).hex()]
    output = subprocess.check_output(command, cwd=cluster.directory, timeout=120)
    assert len(set(output.split())) == 3


def test_command_uses_the_http_endpoints(cluster: Cluster, client: Client) -> None:
    options = "--key", "bob.key", "--to", "bob.key", "--endpoints", "http-endpoints.json"
    report = cluster.run_command("transfer", "--amount", 1, *options)
    assert isinstance(client.get_transaction(bytes.fromhex(report["transaction_id"])), Committed)
