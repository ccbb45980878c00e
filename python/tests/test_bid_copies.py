"""A sealed bid's failure is returned only if no other copy of it has succeeded."""

from collections.abc import Iterator
from dataclasses import replace
from unittest.mock import ANY, Mock, patch

import pytest

from dalton_ledger import (
    Client,
    Committed,
    Expired,
    Pending,
    PrivateKey,
    Transaction,
    UnavailableError,
    Undetermined,
)
from dalton_ledger.auction_lookup import AuctionLookup
from dalton_ledger.history import Block
from dalton_ledger.lookup import Status, TransactionLookup
from dalton_ledger.operations import AnnounceAuction, SubmitBid
from dalton_ledger.renewal import derive_copy, list_valid_indexes, sign_renewable_bid
from dalton_ledger.state import StateLookup, select_open_bids
from dalton_ledger.submission import MAX_COPY_LOOKUP_COUNT

from .cluster import DAY_MS, Cluster
from .test_bidding import BID
from .test_lookups import BID_LADDER, EIGHT_HOURS_MS


@pytest.fixture(params=["with_past_state", "without_past_state"])
def new_client(
    cluster: Cluster, request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch
) -> Iterator[Client]:
    if request.param == "without_past_state":
        monkeypatch.setattr(StateLookup, "read_past_value", Mock(side_effect=UnavailableError))
    with Client.from_files(cluster.genesis_file) as client:
        yield client


def assert_position(client: Client, stored: Transaction, original: Committed) -> None:
    resubmitted = client.execute_transaction(stored)
    assert resubmitted.certificate.inclusion == original.certificate.inclusion


def test_old_withdrawn_bid_keeps_its_position(
    cluster: Cluster, client: Client, new_client: Client
) -> None:
    key, auction_id = cluster.alice, cluster.create_auction(client, 15_000)
    send_at_ms = client.get_time_ms() - 2 * DAY_MS
    sent, unsent = client.seal_bids(key, auction_id, BID_LADDER[:2], send_at_ms=send_at_ms)
    original = client.execute_transaction(sent)
    # Like release 0.3.0, this signs one operation with independent nonces.
    body = client.seal_bids(key, auction_id, [BID_LADDER[2]], send_at_ms=send_at_ms)[0].body
    untagged = Transaction.sign(key, body.chain_id, body.operation, body.expiry_ms)
    untagged_original = client.execute_operation(key, body.operation)
    for bid_id in 0, 2:
        client.withdraw_bid(key, auction_id, bid_id)
    client.wait_for_result(auction_id)
    assert_position(new_client, sent, original)
    assert_position(new_client, untagged, untagged_original)
    assert new_client.submit_transactions([unsent]) == [Expired()]


def test_unexpired_bid_of_release_0_3_0_keeps_its_position(
    cluster: Cluster, client: Client
) -> None:
    key, auction_id = cluster.alice, cluster.create_auction(client, DAY_MS)
    operation = client.seal_bids(key, auction_id, [BID])[0].body.operation
    stored, copy = client.sign_transactions(key, [operation] * 2, lifetime_ms=110_000)
    assert_position(client, stored, client.execute_transaction(copy))


def test_search_for_old_bids_in_force_is_bounded(cluster: Cluster, client: Client) -> None:
    """Counts lookups, because the number that exceeds `timeout_s` depends on the host."""
    key, bids = cluster.alice, BID_LADDER[:4]
    auction_id = cluster.create_auction(client, DAY_MS, max_bids_per_bidder=len(bids))
    send_at_ms = client.get_time_ms() - EIGHT_HOURS_MS
    stored = client.seal_bids(key, auction_id, bids, send_at_ms=send_at_ms)
    for bid in bids:
        client.place_bid(key, auction_id, bid)
    with (
        patch("dalton_ledger.lookup.TransactionLookup", wraps=TransactionLookup) as lookup_spy,
        Client.from_files(cluster.genesis_file) as new_client,
    ):
        outcomes = new_client.submit_transactions(stored)
    assert lookup_spy.call_count <= MAX_COPY_LOOKUP_COUNT + len(bids)
    assert outcomes == [Expired()] * len(bids)


def test_superseded_old_bids_need_one_lookup_each(cluster: Cluster, client: Client) -> None:
    key, auction_id = cluster.alice, cluster.create_auction(client, DAY_MS)
    send_at_ms = client.get_time_ms() - EIGHT_HOURS_MS
    sealed = client.seal_bids(key, auction_id, BID_LADDER, send_at_ms=send_at_ms)
    amendments = [replace(bid, version=2) for bid in BID_LADDER]
    client.submit_transactions(client.seal_bids(key, auction_id, amendments))
    with patch("dalton_ledger.lookup.TransactionLookup", wraps=TransactionLookup) as lookup_spy:
        outcomes = client.submit_transactions(sealed)
    assert all(isinstance(o, Committed) and o.result == "stale_bid_version" for o in outcomes)
    assert lookup_spy.call_count == len(sealed)


def test_blocks_decide_a_copy_beyond_the_lookup_limit(cluster: Cluster, client: Client) -> None:
    auction_id, send_at_ms = cluster.create_auction(client, DAY_MS), client.get_time_ms() - 600_000
    (sealed,) = client.seal_bids(cluster.alice, auction_id, [BID], send_at_ms=send_at_ms)
    original = client.execute_transaction(sealed)
    with (
        patch("dalton_ledger.submission.MAX_COPY_LOOKUP_COUNT", 2),
        # The client then searches as it would an hour later.
        patch("dalton_ledger.submission.MAX_CLIENT_SKEW_MS", 3_600_000),
        Client.from_files(cluster.genesis_file) as new_client,
    ):
        assert_position(new_client, sealed, original)


def test_blocks_decide_a_copy_that_is_reported_as_pending(cluster: Cluster, client: Client) -> None:
    auction_id, send_at_ms = cluster.create_auction(client, DAY_MS), client.get_time_ms() - 600_000
    (sealed,) = client.seal_bids(cluster.alice, auction_id, [BID], send_at_ms=send_at_ms)
    original, poll_validators = (
        client.execute_transaction(sealed),
        TransactionLookup.poll_validators,
    )

    async def hide_commit(lookup: TransactionLookup, deadline: float) -> Status | None:
        status = await poll_validators(lookup, deadline)
        return Pending() if isinstance(status, Committed) else status

    with (
        patch.object(TransactionLookup, "poll_validators", hide_commit),
        Client.from_files(cluster.genesis_file) as new_client,
    ):
        assert_position(new_client, sealed, original)


def test_resumed_scan_finds_a_copy_that_committed_after_the_timeout(
    cluster: Cluster, client: Client
) -> None:
    key, auction_id = cluster.alice, cluster.create_auction(client, DAY_MS)
    body = client.seal_bids(key, auction_id, [BID])[0].body
    stored = Transaction.sign(key, body.chain_id, body.operation, client.get_time_ms() - 600_000)
    first, second = (client.place_bid(cluster.bob, auction_id, bid) for bid in BID_LADDER[:2])
    fetch_block, heights = AuctionLookup._fetch_block, list[int]()

    async def fail_second_fetch(lookup: AuctionLookup, height: int) -> Block:
        heights.append(height)
        if len(heights) == 2:
            raise UnavailableError
        return await fetch_block(lookup, height)

    with patch.object(AuctionLookup, "_fetch_block", fail_second_fetch):
        # Bob's versions do not exclude a copy, so the scan starts before one has committed.
        query = select_open_bids(auction_id, cluster.bob.public_key)
        with patch("dalton_ledger.state.select_open_bids", return_value=query):
            assert client.submit_transactions([stored]) == [Undetermined(stored, ANY)]
        original = client.execute_operation(key, body.operation)
        assert_position(client, stored, original)
    # The fourth block has the auction's creation.
    assert heights == [second.height, first.height, first.height, ANY, original.height]


def test_valid_indexes_follow_the_transaction_lifetime() -> None:
    bid = SubmitBid(bytes(32), 0, 1, b"")
    original = sign_renewable_bid(PrivateKey.generate(), bytes(32), bid, 300_000).body
    expiries_ms = [derive_copy(original, index).expiry_ms for index in range(10)]
    for body in original, derive_copy(original, 3):
        for time_ms in (*range(0, 700_000, 5_000), *range(-1, 700_000, 5_000)):
            expected = [
                i for i, expiry_ms in enumerate(expiries_ms) if 0 < expiry_ms - time_ms <= 120_000
            ]
            assert [i for i in list_valid_indexes(body, time_ms) if i >= 0] == expected


def test_failed_unsealed_bid_of_the_sealed_length_is_decided(
    cluster: Cluster, client: Client
) -> None:
    now_ms = client.get_time_ms()
    announcement = AnnounceAuction(now_ms + DAY_MS, now_ms + 2 * DAY_MS)
    auction_id = client.execute_operation(cluster.operator, announcement).id[-32:]
    bids = client.sign_transactions(cluster.alice, [SubmitBid(auction_id, 0, 1, bytes(184))])
    (outcome,) = client.submit_transactions(bids)
    assert isinstance(outcome, Committed)
    assert outcome.result == "bid_before_open"
