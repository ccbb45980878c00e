"""Open bugs of the `dalton` command. Only `pytest.fail` is an expected failure."""

import subprocess
from http.server import BaseHTTPRequestHandler
from pathlib import Path

import pytest

from .cluster import Cluster
from .proxy import start_http_server
from .test_commands import run_process
from .test_known_issues import expect_failure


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
