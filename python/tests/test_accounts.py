import time
from pathlib import Path

import pytest

from dalton_ledger import (
    AccountKey,
    Client,
    FormatError,
    OperationFile,
    PrivateKey,
    Roles,
    Scopes,
    TransactionError,
    Undetermined,
    format_address,
    parse_address,
    save_key,
)
from dalton_ledger.operations import (
    AddKey,
    IssueMoney,
    RegisterAccount,
    RemoveKey,
    SetThreshold,
    Transfer,
)

from .cluster import BID, DAY_MS, Cluster, wait_until


def test_scoped_bid_is_revoked_by_a_proposal(
    cluster: Cluster, client: Client, tmp_path: Path
) -> None:
    bank = PrivateKey.generate()
    owner, server = (PrivateKey.generate().with_account(bank.account) for _ in range(2))
    client.execute_operation(cluster.operator, RegisterAccount(bank.account, Roles()))
    client.execute_operation(cluster.operator, IssueMoney(bank.account, 50_000, "FW 1"))
    wait_until(lambda: client.get_money_supply().issued_cents == 50_000)
    assert client.get_upgrade_state().staged == ()
    for key in AccountKey(owner.public_key, None), AccountKey(server.public_key, Scopes(bid=True)):
        client.execute_operation(bank, AddKey(key))
    client.execute_operation(owner, SetThreshold(2))
    auction_id = cluster.create_auction(client, DAY_MS // 2)
    client.place_bid(server, auction_id, BID)
    wait_until(lambda: client.list_open_bids(auction_id, bank.account))
    with pytest.raises(TransactionError) as raised:
        client.send_transfer(server, cluster.bob.account, amount_cents=1)
    assert isinstance(raised.value.outcome, Undetermined)
    assert raised.value.outcome.refusal_code == "unauthorized"

    proposal = client.propose_operation(bank.account, RemoveKey(server.public_key))
    proposal_file, key_file, approval_file = (tmp_path / name for name in ("a", "b", "c"))
    proposal.save(proposal_file)
    save_key(key_file, owner)
    cluster.run_command(
        "transaction", "approve", proposal_file, "--key", key_file, "-o", approval_file
    )
    client.execute_proposal(OperationFile.load(approval_file), proposal.with_approval(bank))
    wait_until(lambda: not client.list_open_bids(auction_id, bank.account))
    profile = client.get_account_profile(bank.account)
    assert profile is not None
    assert (profile.threshold, len(profile.keys)) == (2, 2)


def test_expired_proposal_is_undetermined(cluster: Cluster, client: Client) -> None:
    transfer = Transfer(cluster.bob.account, 1)
    proposal = client.propose_operation(cluster.operator.account, transfer, lifetime_ms=1)
    time.sleep(1)
    with pytest.raises(TransactionError, match="may have executed its proposal") as raised:
        client.execute_proposal(proposal.with_approval(cluster.operator))
    assert isinstance(raised.value.outcome, Undetermined)


def test_address_has_a_checksum() -> None:
    address = format_address(bytes(range(32)))
    assert parse_address(address) == bytes(range(32))
    with pytest.raises(FormatError, match="mistyped"):
        parse_address(address[:-1])
