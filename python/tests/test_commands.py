"""Statuses and messages of the `dalton` command."""

import json
import os
import shutil
import signal
import subprocess
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from typing import IO

import pytest

from dalton_ledger import Client, Committed, Scopes, save_key
from dalton_ledger.operations import Transfer

from .cluster import DALTON, DAY_MS, Cluster, fetch_json, start_cluster, wait_until
from .proxy import start_http_server
from .readers import add_key, register_account, wait_for_archives, wait_for_validators


def run_process(
    cluster: Cluster,
    directory: Path,
    *arguments: object,
    stdout: IO[str] | int = subprocess.PIPE,
    **variables: str,
) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        [DALTON, *map(str, arguments)],
        cwd=directory,
        env=os.environ | {"DALTON_GENESIS": str(cluster.genesis_file)} | variables,
        stdout=stdout,
        stderr=subprocess.PIPE,
        text=True,
        timeout=180,
        check=False,
    )


def write_to_full_device(cluster: Cluster, *arguments: object) -> int:
    """Returns the exit status."""
    with Path("/dev/full").open("w") as device:
        process = run_process(
            cluster, cluster.directory, *arguments, "--timeout=120s", stdout=device
        )
    assert "cannot write to standard output" in process.stderr, process
    return process.returncode


@pytest.mark.parametrize("output_format", ["json", "csv", "text"])
def test_statement_that_cannot_be_written_fails(cluster: Cluster, output_format: str) -> None:
    period = "--from=2000-01-01T00:00Z", "--until=2001-01-01T00:00Z"
    arguments = "account", "statement", "alice.key", *period, "--format", output_format
    assert write_to_full_device(cluster, *arguments) == 1


def test_key_without_read_scope_gets_the_certificate_of_its_transfer(
    cluster: Cluster, client: Client, tmp_path: Path
) -> None:
    key = add_key(cluster, client, cluster.alice, Scopes(daily_transfer_limit_cents=1))
    transfer = client.send_transfer(key, cluster.bob.account, amount_cents=1)
    wait_for_validators(cluster, transfer.height)
    save_key(tmp_path / "payer.key", key.with_account(key.public_key))
    options = "--key=payer.key", f"--account={key.account.hex()}", "--timeout=120s", "--json"
    arguments = "transaction", "get", transfer.id.hex(), "--certificate=saved.json", *options
    process = run_process(cluster, tmp_path, *arguments)
    assert process.returncode == 0, process
    report = json.loads(process.stdout)
    assert (report["height"], report["result"]) == (transfer.height, "applied")
    assert report["transaction"] is None
    assert run_process(cluster, tmp_path, "verify", "saved.json").returncode == 0


def test_error_of_a_stream_is_one_json_line(cluster: Cluster) -> None:
    arguments = "account", "watch", cluster.alice.account.hex(), "--key=bob.key", "--json"
    process = run_process(cluster, cluster.directory, *arguments, "--timeout=120s")
    (line,) = process.stdout.splitlines()
    assert (process.returncode, json.loads(line)["error"]["kind"]) == (1, "failure")


def end_quorum(cluster: Cluster) -> None:
    for pid in cluster.pids[2:]:
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not fetch_json(cluster.endpoints[0], "/v1/status")["is_current"])
    wait_until(lambda: not fetch_json(cluster.endpoints[1], "/v1/status")["is_current"])


def test_archived_period_with_a_balance_of_zero_needs_no_quorum(tmp_path: Path) -> None:
    with start_cluster(tmp_path, "--archives", 1) as cluster:
        with Client(cluster.genesis, cluster.endpoints, key=cluster.alice, timeout_s=120) as client:
            owner = register_account(cluster, client)
            transfer = client.send_transfer(cluster.alice, owner.account, amount_cents=1)
        wait_for_archives(cluster, transfer.height + 1)
        before, after = (
            datetime.fromtimestamp((transfer.time_ms + offset_ms) / 1000, UTC).isoformat()
            for offset_ms in (0, 1)
        )
        reader = owner.account.hex(), "--key", cluster.get_key_file(0), "--json"
        end_quorum(cluster)
        statement = "statement", *reader, "--from=2000-01-01T00:00Z", "--until"
        for arguments, has_entry in (
            ((*statement, after), True),
            ((*statement, "2001-01-01T00:00Z"), False),
            (("get", *reader, "--at", before), False),
        ):
            # Without an entry, the lookup of the registration takes the whole timeout.
            timeout = "--timeout=120s" if has_entry else "--timeout=20s"
            process = run_process(cluster, tmp_path, "account", *arguments, timeout)
            assert process.returncode == 0, process
            assert bool(json.loads(process.stdout).get("entries")) == has_entry
            assert ("is registered" in process.stderr) != has_entry


def test_token_needs_no_quorum(tmp_path: Path) -> None:
    with start_cluster(tmp_path) as cluster:
        with Client(cluster.genesis, cluster.endpoints, timeout_s=120) as client:
            transfer = client.send_transfer(cluster.alice, cluster.bob.account, amount_cents=1)
        wait_for_validators(cluster, transfer.height)
        end_quorum(cluster)
        token = cluster.run_command("token", "--key=alice.key", "--validator=0", "--timeout=2s")
        path = f"/v1/transactions/{transfer.id.hex()}"
        assert fetch_json(cluster.endpoints[0], path) is None
        wait_until(lambda: fetch_json(cluster.endpoints[0], path, token["token"]))


def test_lookup_that_cannot_be_written_fails(cluster: Cluster) -> None:
    assert write_to_full_device(cluster, "account", "get", "alice.key") == 1


def test_transfer_whose_report_cannot_be_written_succeeds(cluster: Cluster) -> None:
    arguments = "transfer", "--to=bob.key", "--amount=0.01", "--key=alice.key"
    assert write_to_full_device(cluster, *arguments) == 0


def test_lookup_uses_account_variable(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    owner = register_account(cluster, client)
    key = add_key(cluster, client, owner, None)
    # Without an account, the key file alone does not name the reader.
    save_key(tmp_path / "second.key", key.with_account(key.public_key))
    account = owner.account.hex()
    arguments = "account", "get", account, "--key=second.key", "--timeout=120s"
    process = run_process(cluster, tmp_path, *arguments, "--account", account)
    assert process.returncode == 0, process
    process = run_process(cluster, tmp_path, *arguments, DALTON_ACCOUNT=account)
    assert process.returncode == 0, process


def test_proposed_sheet_is_not_reported_as_succeeded(
    cluster: Cluster, client: Client, tmp_path: Path
) -> None:
    auction_id = cluster.create_auction(client, DAY_MS // 2).hex()
    (tmp_path / "bids.csv").write_text("bid_id,amount,rate\n1,100.00,4%\n2,300.00,4.1%\n")
    options = "--sheet=bids.csv", "--propose=bid", "--key", cluster.directory / "alice.key"
    process = run_process(
        cluster, tmp_path, "auction", "bid", "--auction", auction_id, *options, "--timeout=120s"
    )
    assert process.returncode == 0, process
    assert "Succeeded" not in process.stdout
    assert "none is sent" in process.stdout
    assert "Sealed        100.00 at 4.000%" in process.stdout


def test_proposal_can_be_submitted_again(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    save_key(tmp_path / "owner.key", register_account(cluster, client))
    save_key(tmp_path / "second.key", register_account(cluster, client))
    for arguments in (
        ("account", "add-key", "second.key", "--key=owner.key", "--propose=proposal"),
        ("transaction", "approve", "proposal", "--key=owner.key", "--output=approval"),
    ):
        process = run_process(cluster, tmp_path, *arguments)
        assert process.returncode == 0, process
    # Only submissions within one step of 30 s have the same id.
    submission = "transaction", "submit", "approval", "--timeout=120s"
    for _ in range(6):
        process = run_process(cluster, tmp_path, *submission)
        assert "NOT SAVED" not in process.stdout, process
        assert process.returncode in (0, 3), process


@pytest.mark.parametrize("scheme", ["PKCS11", " pkcs11"])
def test_pkcs11_uri_never_becomes_a_key_file(cluster: Cluster, tmp_path: Path, scheme: str) -> None:
    uri = f"{scheme}:token=bank;object=bidder"
    process = run_process(cluster, tmp_path, "key", "generate", "--output", uri)
    assert (process.returncode, list(tmp_path.iterdir())) == (1, [])
    assert "PKCS #11" in process.stderr


def test_plain_s3_store_needs_no_certificate_authorities(cluster: Cluster, tmp_path: Path) -> None:
    paths: list[str] = []

    def record_path(handler: BaseHTTPRequestHandler) -> None:
        paths.append(handler.path)
        handler.send_error(404)

    (tmp_path / "s3.toml").touch(0o600)
    (tmp_path / "s3.toml").write_text('access_key_id = "id"\nsecret_access_key = "secret"\n')
    (tmp_path / "empty").mkdir()
    (tmp_path / "empty.pem").touch()
    with start_http_server(record_path) as url:
        store = f"s3://bucket/prefix?credentials=s3.toml&region=test&endpoint={url}"
        variables = {"SSL_CERT_FILE": "empty.pem", "SSL_CERT_DIR": "empty"}
        process = run_process(
            cluster, tmp_path, "archive", "verify", store, stdout=subprocess.DEVNULL, **variables
        )
    assert "builder error" not in process.stderr
    assert paths, process


def test_restore_names_the_cause_of_a_failed_write(tmp_path: Path) -> None:
    with (
        start_cluster(tmp_path, "--validators=1", "--archives=1") as cluster,
        Client(cluster.genesis, cluster.endpoints, key=cluster.bob, timeout_s=120) as client,
    ):
        transfers, committed_count = [Transfer(cluster.alice.account, 1)] * 5000, 0
        while committed_count < 15_000:
            outcomes = client.submit_transactions(client.sign_transactions(cluster.bob, transfers))
            committed_count += sum(isinstance(outcome, Committed) for outcome in outcomes)
        wait_for_archives(cluster, client.get_height())
    shutil.rmtree(cluster.directory / "validator-0/data")
    # The limit admits the files of the write-ahead log, and Python ignores SIGXFSZ.
    restore = "archive", "restore", "--config=validator-0/config.toml", "--store=archive-0/store"
    process = subprocess.run(
        ["prlimit", f"--fsize={3 << 19}", DALTON, *restore],
        cwd=cluster.directory,
        capture_output=True,
        text=True,
        restore_signals=False,
    )
    assert process.returncode == 1
    assert "data/0" in process.stderr
