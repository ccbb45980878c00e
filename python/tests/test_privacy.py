"""A client of validators with private reads."""

from pathlib import Path

import pytest

from dalton_ledger import AccessError, Client
from dalton_ledger.events import BidderSettled

from .cluster import BID, BID_LADDER, start_cluster


def test_a_client_reads_only_the_account_of_its_key(tmp_path: Path) -> None:
    with start_cluster(tmp_path) as cluster:
        alice = cluster.alice.public_key
        with (
            Client(cluster.genesis, cluster.endpoints) as operator_client,
            Client(cluster.genesis, cluster.endpoints) as alice_client,
            Client(cluster.genesis, cluster.endpoints, key=cluster.bob) as bob_client,
            Client(cluster.genesis, cluster.endpoints) as anonymous_client,
        ):
            auction_id = cluster.create_auction(operator_client, 10_000)
            alice_client.place_bid(cluster.alice, auction_id, BID)
            bob_client.place_bid(cluster.bob, auction_id, BID_LADDER[0])
            anonymous_client.wait_for_result(auction_id)
            settlement = alice_client.get_settlement(auction_id, alice)
            assert settlement
            assert operator_client.get_settlement(auction_id, alice)
            assert alice_client.list_loans(alice)
            assert next(alice_client.stream_account(alice, 0)).line.kind == "bid"
            height = settlement.certificate.block.header.height
            for client, expected in (bob_client, [cluster.bob.public_key]), (anonymous_client, []):
                with pytest.raises(AccessError):
                    client.get_account(alice)
                with pytest.raises(AccessError):
                    client.get_settlement(auction_id, alice)
                with pytest.raises(AccessError):
                    client.get_statement(alice, 0)
                with pytest.raises(AccessError):
                    next(client.stream_account(alice, 0))
                events = [event.value for event in next(client.stream_blocks(height)).events]
                bidders = [e.settlement.bidder for e in events if isinstance(e, BidderSettled)]
                assert bidders == expected
                assert client.get_height() >= height
