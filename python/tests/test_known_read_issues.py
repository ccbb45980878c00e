"""Open bugs of private reads. Only `pytest.fail` is an expected failure."""

from collections.abc import Iterable, Iterator
from contextlib import closing, suppress

import pytest

from dalton_ledger import (
    AccessError,
    Bid,
    Client,
    PrivateKey,
)
from dalton_ledger.events import LoanDefaulted, LoanPayment
from dalton_ledger.operations import IssueMoney

from .cluster import DAY_MS, Cluster, start_cluster
from .proxy import (
    Request,
)
from .readers import (
    connect_reader,
    register_account,
    settle_auction,
    wait_for_validators,
)
from .test_known_issues import expect_failure
from .test_private_reads import count_events


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with start_cluster(tmp_path_factory.mktemp("leaks")) as started_cluster:
        yield started_cluster


@expect_failure(reason="a selection of events states the exact event_count")
def test_known_issue_event_count_reveals_a_default(cluster: Cluster, client: Client) -> None:
    def fetch_anonymous_count(borrower: PrivateKey, is_default: bool) -> int | None:
        """Returns the `event_count` of the block in which the borrower's only loan matures."""
        bid = Bid(amount_cents=50_000_000, rate_ppm=1_000_000)
        # Interest accrues from the settlement, which a loaded host can delay until the maturity.
        for duration_ms in 3_000, 10_000, 60_000:
            auction_id = settle_auction(client, borrower, [cluster.alice], bid, duration_ms)
            height = client.wait_for_result(auction_id).certificate.block.header.height
            with closing(client.stream_blocks(height)) as blocks:
                block, payment = next(
                    (block, event)
                    for block in blocks
                    for event in block.events
                    if isinstance(event.value, LoanPayment)
                    and event.value.loan.id.auction_id == auction_id
                )
            assert isinstance(payment.value, LoanPayment)
            if payment.value.loan.maturity_ms - payment.value.loan.start_ms >= 1_500:
                break
        assert any(isinstance(it.value, LoanDefaulted) for it in block.events) == is_default
        replies: list[bytes] = []

        def record_reply(request: Request) -> Iterable[bytes]:
            responses = request.forward()
            if request.kind == "content":
                replies.extend(responses)
            return responses

        with connect_reader(cluster, None, record_reply) as reader:
            assert count_events(reader, block.header.height, LoanPayment) == 0
        commitment = payment.certificate.event_proof.commitment
        encoding = commitment.event_count.to_bytes(4, "little") + commitment.events_root
        return commitment.event_count if encoding in b"".join(replies) else None

    cluster.create_auction(client, DAY_MS)
    repaid_count = fetch_anonymous_count(cluster.operator, is_default=False)
    # This borrower has only the principal, and cannot pay the interest.
    borrower = register_account(cluster, client, auctioneer=True)
    default_count = fetch_anonymous_count(borrower, is_default=True)
    if default_count != repaid_count:
        pytest.fail(f"event_count is {repaid_count} if repaid, and {default_count} after a default")


@expect_failure(reason="the money supply is public and exact")
def test_known_issue_money_supply_reveals_an_issue(cluster: Cluster, client: Client) -> None:
    amount_cents = 123_456
    with connect_reader(cluster, None, Request.forward) as reader, suppress(AccessError):
        issued_cents = reader.get_money_supply().issued_cents
        issue = IssueMoney(cluster.bob.account, amount_cents, "FW 1")
        height = client.execute_operation(cluster.operator, issue).height
        wait_for_validators(cluster, height)
        if reader.get_money_supply().issued_cents - issued_cents == amount_cents:
            pytest.fail(f"a reader without a key learns the amount issued at height {height}")
