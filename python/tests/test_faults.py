"""Crashes, validator-set changes, archives and TLS, each on a cluster of its own."""

import json
import os
import signal
import ssl
import time
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlsplit

import pytest
import trustme

from dalton_ledger import (
    Account,
    Client,
    Committed,
    Endpoint,
    Roles,
    Transaction,
    TransactionError,
    UnavailableError,
    Undetermined,
    Verifier,
)
from dalton_ledger.operations import Transfer

from .cluster import Cluster, run_dalton, start_cluster
from .proxy import start_proxy
from .test_exactly_once import deny_history


def test_client_fails_over_and_resubmits_after_an_outage(tmp_path: Path) -> None:
    with (
        start_cluster(tmp_path) as cluster,
        Client.from_files(cluster.genesis_file, key=cluster.reader) as client,
    ):
        recipient, blocks = cluster.bob.public_key, client.stream_blocks(1)
        heights = [next(blocks).header.height]
        os.kill(cluster.pids[0], signal.SIGKILL)
        client.send_transfer(cluster.alice, recipient, amount_cents=1)

        transfers = [Transfer(recipient, 10)]
        (transaction,) = client.sign_transactions(cluster.alice, transfers, lifetime_ms=110_000)
        os.kill(cluster.pids[1], signal.SIGSTOP)
        try:
            with (
                Client.from_files(cluster.genesis_file, timeout_s=3) as short_timeout_client,
                pytest.raises(TransactionError) as failure,
            ):
                short_timeout_client.execute_transaction(transaction)
        finally:
            os.kill(cluster.pids[1], signal.SIGCONT)
        assert isinstance(failure.value.outcome, Undetermined)
        last_height = client.execute_transaction(failure.value.transaction).height
        assert client.get_account(recipient) == Account(100_000_011, Roles())

        os.kill(cluster.pids[2], signal.SIGKILL)
        heights += [next(blocks).header.height for _ in range(last_height - 1)]
        assert heights == list(range(1, last_height + 1))


def test_lagging_validator_does_not_refuse_a_committed_transaction(tmp_path: Path) -> None:
    """The validator is paused from before the commit until after the expiry."""
    with (
        start_cluster(tmp_path) as cluster,
        Client(cluster.genesis, cluster.endpoints[:3], key=cluster.reader, timeout_s=120) as client,
    ):
        netloc = urlsplit(cluster.endpoints[3].address).netloc
        chain_id, transfer = client.verifier.chain_id, Transfer(cluster.bob.account, 1)
        for _ in range(6):
            client.send_transfer(cluster.alice, cluster.bob.account, amount_cents=1)
            with closing(HTTPConnection(netloc, timeout=120)) as connection:
                expiry_ms = client.get_time_ms() + 400
                transaction = Transaction.sign(cluster.alice, chain_id, transfer, expiry_ms)
                os.kill(cluster.pids[3], signal.SIGSTOP)
                try:
                    (outcome,) = client.submit_transactions([transaction])
                    time.sleep(max(0, expiry_ms / 1000 + 0.02 - time.time()))
                    body = json.dumps({"transaction": transaction.encoding.hex()})
                    connection.request("POST", "/v1/transactions", body)
                finally:
                    os.kill(cluster.pids[3], signal.SIGCONT)
                response = connection.getresponse()
                answer = json.load(response)
            assert response.status in (200 if isinstance(outcome, Committed) else 422, 503), answer


def set_stake(cluster: Cluster, validator: int, stake: int) -> None:
    proposal = cluster.directory / f"proposal-{validator}.json"
    cluster.run_command(
        "validator", "propose", "--output", proposal, "--set-stake", validator, stake
    )
    approvals = [proposal.with_suffix(f".{index}.json") for index in range(4)]
    for index, approval in enumerate(approvals):
        key_file = cluster.get_key_file(index)
        cluster.run_command(
            "validator", "approve", proposal, "--key", key_file, "--output", approval
        )
    key_file = cluster.directory / "operator.key"
    cluster.run_command("validator", "submit", proposal, *approvals, "--key", key_file)


def test_client_follows_validator_set_changes(tmp_path: Path) -> None:
    with (
        start_cluster(tmp_path) as cluster,
        Client.from_files(cluster.genesis_file, key=cluster.reader) as client,
    ):
        recipient = cluster.bob.public_key
        early = client.send_transfer(cluster.alice, recipient, amount_cents=1)
        set_stake(cluster, 3, 2)
        set_stake(cluster, 2, 3)
        late = client.send_transfer(cluster.alice, recipient, amount_cents=1)
        assert len(late.certificate.configurations) == 2
        Verifier(cluster.genesis).verify_transaction(late.certificate, late.id)
        client.verifier.verify_transaction(early.certificate, early.id)

        # Validators 0 and 1 had half of the stake, and now have less than a third.
        with Client(
            cluster.genesis, cluster.endpoints[:2], timeout_s=3, key=cluster.reader
        ) as minority_client:
            with pytest.raises(UnavailableError, match="not conclusive"):
                minority_client.get_account(recipient)
            assert minority_client.verifier.get_configuration().number == 2
        with Client.from_files(cluster.genesis_file, key=cluster.reader) as new_client:
            assert any(block.header.height == late.height for block in new_client.stream_blocks(1))
            assert new_client.get_account(recipient) == Account(100_000_002, Roles())


def test_archive_serves_history_that_validators_have_pruned(tmp_path: Path) -> None:
    with start_cluster(tmp_path, "--validators", 1, "--archives", 1) as cluster:
        with Client.from_files(cluster.genesis_file) as client:
            transfer = client.send_transfer(cluster.alice, cluster.bob.public_key, amount_cents=1)
        archive = cluster.endpoints[1]
        with (
            start_proxy(cluster.endpoints[0], None, deny_history) as validator,
            Client(cluster.genesis, [validator, archive], key=cluster.reader) as client,
        ):
            found = client.get_transaction(transfer.id)
            assert isinstance(found, Committed)
            assert found.certificate.inclusion == transfer.certificate.inclusion
            assert next(client.stream_blocks(transfer.height)).header.time_ms == transfer.time_ms


def test_tls_needs_a_trusted_certificate(tmp_path: Path) -> None:
    with start_cluster(tmp_path, "--validators", 1) as cluster:
        run_dalton("testnet", "stop", "--directory", cluster.directory)
        authority, pem_file = trustme.CA(), tmp_path / "node.pem"
        authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(pem_file)
        pem_file.chmod(0o600)
        config_file = cluster.directory / "validator-0/config.toml"
        with config_file.open("a") as file:
            file.write(f'[tls]\ncertificate_file = "{pem_file}"\nprivate_key_file = "{pem_file}"\n')
        # A stopped testnet can move to other ports.
        status = run_dalton("testnet", "start", "--directory", cluster.directory)
        endpoints = [Endpoint(0, status["validators"][0]["http_url"])]
        context = ssl.create_default_context(cadata=authority.cert_pem.bytes().decode())
        with Client(cluster.genesis, endpoints, tls_context=context) as client:
            client.send_transfer(cluster.alice, cluster.bob.public_key, amount_cents=1)
        with (
            Client(cluster.genesis, endpoints, timeout_s=2) as client,
            pytest.raises(UnavailableError, match="UnknownIssuer"),
        ):
            client.get_height()
