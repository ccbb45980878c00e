"""Open bugs of the `dalton` command. Only `pytest.fail` is an expected failure."""

import os
import subprocess
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from typing import IO

import pytest

from dalton_ledger import Client, save_key

from .cluster import DALTON, DAY_MS, Cluster
from .proxy import start_http_server
from .readers import add_key, register_account
from .test_known_issues import expect_failure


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


@expect_failure(reason="a write error keeps the status, also if the command has sent nothing")
def test_known_issue_lookup_that_cannot_be_written_succeeds(cluster: Cluster) -> None:
    if write_to_full_device(cluster, "account", "get", "alice.key") == 0:
        pytest.fail("the output is lost, and the exit status is 0")


@expect_failure(reason="the S3 client loads the system's authorities for every scheme")
def test_known_issue_plain_s3_store_needs_certificate_authorities(
    cluster: Cluster, tmp_path: Path
) -> None:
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
    if "builder error" in process.stderr:
        pytest.fail(f"the store gets {len(paths)} requests: {process.stderr}")
    assert paths, process


@expect_failure(reason="a lookup ignores DALTON_ACCOUNT if --key is given")
def test_known_issue_lookup_ignores_account_variable(
    cluster: Cluster, client: Client, tmp_path: Path
) -> None:
    owner = register_account(cluster, client)
    key = add_key(cluster, client, owner, None)
    # Without an account, the key file alone does not name the reader.
    save_key(tmp_path / "second.key", key.with_account(key.public_key))
    account = owner.account.hex()
    arguments = "account", "get", account, "--key=second.key", "--timeout=120s"
    process = run_process(cluster, tmp_path, *arguments, "--account", account)
    assert process.returncode == 0, process
    process = run_process(cluster, tmp_path, *arguments, DALTON_ACCOUNT=account)
    if "access is denied" in process.stderr:
        pytest.fail("DALTON_ACCOUNT does not act as --account")
    assert process.returncode == 0, process


@expect_failure(reason="a saved proposal counts as a transaction that has succeeded")
def test_known_issue_proposed_sheet_is_reported_as_succeeded(
    cluster: Cluster, client: Client, tmp_path: Path
) -> None:
    auction_id = cluster.create_auction(client, DAY_MS // 2).hex()
    (tmp_path / "bids.csv").write_text("bid_id,amount,rate\n1,100.00,4%\n2,300.00,4.1%\n")
    options = "--sheet=bids.csv", "--propose=bid", "--key", cluster.directory / "alice.key"
    process = run_process(
        cluster, tmp_path, "auction", "bid", "--auction", auction_id, *options, "--timeout=120s"
    )
    assert process.returncode == 0, process
    if "Succeeded" in process.stdout:
        pytest.fail(f"nothing is sent, and the output ends with {process.stdout.splitlines()[-1]}")


@expect_failure(reason="the default certificate file of the same id exists")
def test_known_issue_repeated_proposal_submission_fails(
    cluster: Cluster, client: Client, tmp_path: Path
) -> None:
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
        if process.returncode == 1 and "already exists" in process.stderr:
            pytest.fail(f"the repetition exits with 1: {process.stderr}")
        assert process.returncode in (0, 3), process
