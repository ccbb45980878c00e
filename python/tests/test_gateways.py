from pathlib import Path

from dalton_ledger import ClaimedAccount, Client, load_endpoints

from .cluster import BID, DAY_MS, start_cluster


def test_a_client_of_one_gateway_bids_and_gets_a_labelled_balance(tmp_path: Path) -> None:
    with start_cluster(tmp_path, "--gateways", 2) as cluster:
        endpoint = load_endpoints(cluster.directory / "gateway-http-endpoints.json")[1]
        alice = cluster.alice.public_key
        with Client(cluster.genesis, [endpoint]) as client:
            auction_id = cluster.create_auction(client, DAY_MS)
            client.place_bid(cluster.alice, auction_id, BID)
            assert len(client.list_open_bids(auction_id, alice)) == 1
            claim = client.get_account(alice)
        with Client.from_files(cluster.genesis_file) as client:
            account = client.get_account(alice)
        assert account is not None
        assert not isinstance(account, ClaimedAccount)
        assert claim == ClaimedAccount(account.balance_cents, account.roles, gateway=1)
