"""What a reader can infer about other accounts from totals and counts."""

from collections.abc import Iterable, Iterator
from contextlib import closing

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
from .test_private_reads import count_events


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with start_cluster(tmp_path_factory.mktemp("leaks")) as started_cluster:
        yield started_cluster


def test_event_count_does_not_reveal_a_default(cluster: Cluster, client: Client) -> None:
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
    assert default_count == repaid_count == 2**20


def test_only_an_issuer_or_auditor_reads_the_money_supply(cluster: Cluster, client: Client) -> None:
    auditor = register_account(cluster, client, auditor=True)
    issued_cents = client.get_money_supply().issued_cents
    issue = IssueMoney(cluster.bob.account, 123_456, "FW 1")
    wait_for_validators(cluster, client.execute_operation(cluster.operator, issue).height)
    for key in None, cluster.alice, cluster.bob:
        with connect_reader(cluster, key, Request.forward) as reader, pytest.raises(AccessError):
            reader.get_money_supply()
    for key in cluster.operator, auditor:
        with connect_reader(cluster, key, Request.forward) as reader:
            assert reader.get_money_supply().issued_cents == issued_cents + 123_456
