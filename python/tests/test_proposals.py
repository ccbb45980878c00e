"""What the owners of an account learn about a proposal, before and after its execution."""

import json
from dataclasses import replace
from pathlib import Path

import pytest

from dalton_ledger import (
    Client,
    FormatError,
    OperationFile,
    PrivateKey,
    TransactionError,
    Undetermined,
)
from dalton_ledger.auctions import BidContent
from dalton_ledger.bids import seal_proposed_bid
from dalton_ledger.operations import RotateKey, SubmitBid
from dalton_ledger.proposals import AuctionProof

from .cluster import BID, DAY_MS, Cluster, create_terms, start_cluster, wait_until
from .readers import register_account, wait_for_validators
from .test_commands import run_process
from .test_exchange import G1_GENERATOR
from .test_faults import set_stake


def test_approver_sees_the_amount_and_rate_of_a_bid(
    cluster: Cluster, client: Client, tmp_path: Path
) -> None:
    auction_id = cluster.create_auction(client, DAY_MS // 4).hex()
    options = "--amount=12300.00", "--rate=4%", "--key", cluster.directory / "alice.key"
    for arguments in (
        ("auction", "bid", "--auction", auction_id, *options, "--propose=bid", "--timeout=120s"),
        ("transaction", "approve", "bid"),
    ):
        process = run_process(cluster, tmp_path, *arguments)
        assert process.returncode == 0, process
    assert "12,300.00" in process.stdout
    file = OperationFile.load(tmp_path / "bid")
    assert file.open_bid() == BidContent(1_230_000, 40_000)

    replace(file, bid_disclosure=None).save(tmp_path / "hidden")
    process = run_process(
        cluster, tmp_path, "transaction", "approve", "hidden", *options[2:], "-oa"
    )
    assert (process.returncode, (tmp_path / "a").exists()) == (1, False)
    assert "bid_disclosure" in process.stderr


def test_disclosure_opens_no_other_bid(cluster: Cluster, client: Client) -> None:
    auction_id = cluster.create_auction(client, DAY_MS // 5)
    file = client.propose_bid(cluster.alice, auction_id, BID)
    (direct,) = client.seal_bids(cluster.alice, auction_id, [BID])
    other = client.propose_bid(cluster.alice.with_account(cluster.bob.account), auction_id, BID)
    for proposal in replace(file.proposal, operation=direct.body.operation), other.proposal:
        with pytest.raises(FormatError, match="bid_disclosure"):
            replace(file, proposal=proposal).with_approval(cluster.alice)


def test_bid_with_an_invalid_timelock_is_not_approved(cluster: Cluster, client: Client) -> None:
    file = client.propose_bid(cluster.alice, cluster.create_auction(client, DAY_MS // 6), BID)
    bid = file.proposal.operation
    assert isinstance(bid, SubmitBid)
    proposal = replace(file.proposal, operation=replace(bid, payload=b"\0" + bid.payload[1:]))
    with pytest.raises(FormatError, match="bid_disclosure"):
        replace(file, proposal=proposal).with_approval(cluster.alice)


def test_bid_with_a_truncated_payload_is_not_approved(
    cluster: Cluster, client: Client, tmp_path: Path
) -> None:
    file = client.propose_bid(cluster.alice, cluster.create_auction(client, DAY_MS // 11), BID)
    bid = file.proposal.operation
    assert isinstance(bid, SubmitBid)
    proposal = replace(file.proposal, operation=replace(bid, payload=bid.payload[:-1]))
    options = "--json", "--key", cluster.directory / "alice.key", "-oapproval"
    for index, refused_file in enumerate(
        [replace(file, proposal=proposal), OperationFile(proposal)]
    ):
        with pytest.raises(FormatError, match="bid_disclosure"):
            refused_file.with_approval(cluster.alice, client.verifier)
        with pytest.raises(FormatError, match="bid_disclosure"):
            refused_file.open_bid()
        refused_file.save(tmp_path / str(index))
        process = run_process(cluster, tmp_path, "transaction", "approve", str(index), *options)
        assert (process.returncode, (tmp_path / "approval").exists()) == (1, False), process
        assert "bid_disclosure" in process.stdout


def test_bid_that_is_sealed_to_another_key_is_not_approved(
    cluster: Cluster, client: Client, tmp_path: Path
) -> None:
    auction_id = cluster.create_auction(client, DAY_MS // 7)
    honest_file = client.propose_bid(cluster.alice, auction_id, BID)
    proof = honest_file.auction_proof
    assert proof is not None
    auction = replace(proof.auction, sealing_key=bytes.fromhex(G1_GENERATOR))
    bid, disclosure = seal_proposed_bid(cluster.alice, client.verifier.chain_id, auction, BID)
    file = replace(client.propose_operation(cluster.alice.account, bid), bid_disclosure=disclosure)
    other_file = client.propose_bid(cluster.alice, cluster.create_auction(client, DAY_MS // 9), BID)
    repeated_signer = replace(proof, signatures=proof.signatures[:1] * 4)
    cases = [
        (replace(file, auction_proof=proof), "sealed to another key"),
        (file, "no auction_proof"),
        (replace(file, auction_proof=replace(proof, auction=auction)), "no auction_proof"),
        (replace(honest_file, auction_proof=other_file.auction_proof), "no auction_proof"),
        (replace(honest_file, auction_proof=repeated_signer), "no auction_proof"),
    ]
    key_option = "--key", cluster.directory / "alice.key"
    for index, (refused_file, message) in enumerate(cases):
        with pytest.raises(FormatError, match=message):
            refused_file.with_approval(cluster.alice, client.verifier)
        refused_file.save(tmp_path / str(index))
        for options in (), (*key_option, "-oapproval"):
            process = run_process(cluster, tmp_path, "transaction", "approve", str(index), *options)
            assert (process.returncode, message in process.stderr) == (1, True), process
    with pytest.raises(FormatError, match="verifier"):
        honest_file.with_approval(cluster.alice)

    honest_file.save(tmp_path / "bid")
    arguments = "transaction", "approve", "bid", *key_option, "-oapproval"
    assert run_process(cluster, tmp_path, *arguments).returncode == 0
    assert (
        client.execute_proposal(OperationFile.load(tmp_path / "approval")).result == "bid_in_time"
    )


def test_proposed_bid_is_approved_after_a_change_of_stake(tmp_path: Path) -> None:
    with (
        start_cluster(tmp_path) as cluster,
        Client(cluster.genesis, cluster.endpoints, key=cluster.reader, timeout_s=120) as client,
    ):
        auction_id = cluster.create_auction(client, DAY_MS // 2)

        def propose_bid() -> tuple[OperationFile, AuctionProof]:
            """A proof lacks the signature of a validator that answers late, so it is repeated."""
            for _ in range(20):
                file = client.propose_bid(cluster.alice, auction_id, BID)
                if file.auction_proof is not None and len(file.auction_proof.signatures) == 4:
                    return file, file.auction_proof
            pytest.fail("no auction_proof has the signatures of all validators")

        file, proof = propose_bid()
        minimal_proof = replace(proof, signatures=proof.signatures[:2])
        minimal_file = replace(file, auction_proof=minimal_proof)
        minimal_file = minimal_file.with_approval(cluster.alice, client.verifier)
        # The first two signers then have 2 of 7 stake, which does not exceed f = 2.
        for stake, signature in enumerate(proof.signatures[2:], start=2):
            set_stake(cluster, signature.validator, stake)
        # The certificate gives the verifier the latest configuration.
        client.send_transfer(cluster.alice, cluster.bob.account, amount_cents=1)
        assert file.with_approval(cluster.alice, client.verifier).approvals

        with pytest.raises(FormatError, match="no auction_proof"):
            minimal_file.with_approval(cluster.alice, client.verifier)
        renewed_file = replace(minimal_file, auction_proof=propose_bid()[1])
        assert renewed_file.with_approval(cluster.alice, client.verifier).approvals
        assert client.execute_proposal(renewed_file).result == "bid_in_time"


def test_ledger_opens_a_proposed_bid_to_the_disclosed_content(
    cluster: Cluster, client: Client
) -> None:
    for notice_ms in 4_000, 16_000, 64_000:
        try:
            terms = create_terms(client.get_time_ms() + notice_ms)
            auction_id = client.create_auction(cluster.operator, terms)
            file = client.propose_bid(cluster.alice, auction_id, BID)
            client.execute_proposal(file.with_approval(cluster.alice, client.verifier))
        except TransactionError:
            continue
        break
    client.wait_for_result(auction_id, timeout_s=180)
    with Client(cluster.genesis, cluster.endpoints, key=cluster.alice, timeout_s=120) as reader:
        settlement = reader.get_settlement(auction_id, cluster.alice.account)
    assert settlement is not None
    assert [bid.content for bid in settlement.value.bids] == [file.open_bid()]


def test_proposal_that_removes_its_approver_is_reported_as_executed(
    cluster: Cluster, client: Client, tmp_path: Path
) -> None:
    owner = register_account(cluster, client)
    rotation = RotateKey(owner.public_key, PrivateKey.generate().public_key)
    file = client.propose_operation(owner.account, rotation).with_approval(owner)
    first = client.execute_proposal(file)
    wait_for_validators(cluster, first.height)
    # A proposal has another transaction id for every 30 s.
    wait_until(lambda: client.get_time_ms() > first.time_ms + 32_000)
    with pytest.raises(TransactionError) as raised:
        client.execute_proposal(file)
    assert isinstance(raised.value.outcome, Undetermined)
    assert raised.value.outcome.refusal_code == "proposal_already_executed"
    file.save(tmp_path / "file")
    process = run_process(
        cluster, tmp_path, "transaction", "submit", "file", "--json", "--timeout=120s"
    )
    assert process.returncode == 3, process
    assert json.loads(process.stdout)["status"] == "proposal_already_executed"
