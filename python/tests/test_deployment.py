"""Reverse proxies, forward proxies, certificates and credentials."""

import base64
import json
import logging
import selectors
import socket
import ssl
import subprocess
import traceback
from collections.abc import Iterator
from contextlib import closing, contextmanager
from datetime import UTC, datetime, timedelta
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import pytest
import trustme
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from dalton_ledger import Client, DaltonError, Endpoint, FormatError, UnavailableError

from .cluster import DALTON, Cluster
from .link import start_link
from .proxy import Request, encode_frames, relay_request, start_http_server

PASSWORD = "example-password"
AUTHORIZATION = "Basic " + base64.b64encode(f"desk:{PASSWORD}".encode()).decode()


def add_credential(url: str) -> str:
    return url.replace("://", f"://desk:{PASSWORD}@")


def read_first_block(cluster: Cluster, address: str, **options: Any) -> None:
    with Client(cluster.genesis, [Endpoint(0, address)], **options) as client:
        assert next(client.stream_blocks(1)).header.height == 1


def describe_failure(cluster: Cluster, address: str, **options: Any) -> str:
    with (
        pytest.raises(DaltonError) as failure,
        Client(cluster.genesis, [Endpoint(0, address)], timeout_s=2, **options) as client,
    ):
        client.get_height()
    return "".join(traceback.format_exception(failure.value))


def test_reverse_proxy_gets_the_credential_and_the_path_prefix(cluster: Cluster) -> None:
    def check_request(handler: BaseHTTPRequestHandler) -> None:
        if handler.headers["Authorization"] == AUTHORIZATION and handler.path.startswith("/a/v1/"):
            relay_request(handler, cluster.endpoints[0], Request.forward)

    with start_http_server(check_request) as url:
        read_first_block(cluster, add_credential(url) + "/a/")


@pytest.mark.parametrize("status", [401, 502])
def test_errors_have_the_http_status_and_no_password(
    cluster: Cluster, caplog: pytest.LogCaptureFixture, status: int
) -> None:
    caplog.set_level(logging.INFO)
    with start_http_server(lambda handler: handler.send_error(status, PASSWORD)) as url:
        address = add_credential(url)
        error = describe_failure(cluster, address)
        command = [DALTON, "block", "get", "1", "--endpoint", f"0={address}", "--timeout", "2s"]
        process = subprocess.run(
            command,
            cwd=cluster.directory,
            env={"RUST_LOG": "debug", "DALTON_GENESIS": "genesis.json"},
            capture_output=True,
            text=True,
        )
    for text in error, caplog.text, process.stdout + process.stderr:
        assert f"HTTP status {status}" in text
        assert PASSWORD not in text
    assert PASSWORD not in repr(Endpoint(0, address))


@pytest.mark.parametrize(
    "template",
    [
        "desk:{}@127.0.0.1:1",
        "ftp://desk:{}@127.0.0.1:1",
        "http://desk:{}@127.0.0.1:port",
        "http://localhost:1/{}@127.0.0.1:1",
        "http://localhost:1#{}@127.0.0.1:1",
        "http://127.0.0.1:1/?token={}",
    ],
)
def test_malformed_address_is_refused_without_its_password(cluster: Cluster, template: str) -> None:
    endpoint = Endpoint(0, template.format(PASSWORD))
    with pytest.raises(FormatError) as failure:
        Client(cluster.genesis, [endpoint])
    assert PASSWORD not in f"{failure.value} {endpoint}"


def test_misplaced_address_is_refused_without_its_password(
    cluster: Cluster, tmp_path: Path
) -> None:
    addresses: Any = [f"http://:{PASSWORD}@127.0.0.1:1"]
    (path := tmp_path / "endpoints.json").write_text(
        json.dumps({"version": 1, "endpoints": addresses})
    )
    with pytest.raises(FormatError) as file_failure:
        Client.from_files(cluster.genesis_file, path)
    with pytest.raises(FormatError) as argument_failure:
        Client(cluster.genesis, addresses)
    assert PASSWORD[:4] not in f"{file_failure.value} {argument_failure.value}"


@contextmanager
def start_tls_terminator(
    cluster: Cluster, certificate: trustme.LeafCert | Path, **attributes: object
) -> Iterator[tuple[str, ssl.SSLContext]]:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    if isinstance(certificate, Path):
        context.load_cert_chain(certificate)
    else:
        certificate.configure_cert(context)
    for name, value in attributes.items():
        setattr(context, name, value)
    with start_link(cluster.endpoints[:1], context) as link:
        yield link.endpoints[0].address, context


def trust_authority(authority: trustme.CA) -> ssl.SSLContext:
    return ssl.create_default_context(cadata=authority.cert_pem.bytes().decode())


def test_tls_1_2_with_an_rsa_key_and_an_intermediate_authority(cluster: Cluster) -> None:
    root = trustme.CA()
    certificate = root.create_child_ca().issue_cert("localhost", key_type=trustme.KeyType.RSA)
    version = ssl.TLSVersion.TLSv1_2
    with start_tls_terminator(cluster, certificate, maximum_version=version) as (url, _):
        read_first_block(cluster, url, tls_context=trust_authority(root))
        other_name = url.replace("localhost", "127.0.0.1")
        error = describe_failure(cluster, other_name, tls_context=trust_authority(root))
        assert "not valid for name" in error


def save_self_signed(path: Path, name: str | None, is_authority: bool, days: int = 1) -> Path:
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.now(UTC)
    subject = x509.Name.from_rfc4514_string("CN=localhost")
    builder = x509.CertificateBuilder(
        subject, subject, key.public_key(), 1, now - timedelta(days=9), now + timedelta(days=days)
    ).add_extension(x509.BasicConstraints(is_authority, None), critical=True)
    if name:
        builder = builder.add_extension(x509.SubjectAlternativeName([x509.DNSName(name)]), False)
    certificate = builder.sign(key, hashes.SHA256()).public_bytes(Encoding.PEM)
    path.write_bytes(
        certificate + key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    )
    return path


@pytest.mark.parametrize("is_authority", [False, True])
@pytest.mark.parametrize("name", ["localhost", None])
def test_self_signed_certificate_is_accepted_only_if_it_is_trusted(
    cluster: Cluster, tmp_path: Path, name: str | None, is_authority: bool
) -> None:
    own, other = (save_self_signed(tmp_path / file, name, is_authority) for file in "ab")
    with start_tls_terminator(cluster, own) as (url, _):
        read_first_block(cluster, url, tls_ca_file=own)
        assert "invalid peer certificate" in describe_failure(cluster, url, tls_ca_file=other)


@pytest.mark.parametrize(
    ("name", "days", "expected"), [("other.test", 1, "not valid for name"), (None, -1, "expired")]
)
def test_trusted_certificate_is_refused_for_its_name_or_expiry(
    cluster: Cluster, tmp_path: Path, name: str | None, days: int, expected: str
) -> None:
    path = save_self_signed(tmp_path / "server.pem", name, True, days)
    with start_tls_terminator(cluster, path) as (url, _):
        assert expected in describe_failure(cluster, url, tls_ca_file=path)


def test_client_presents_its_certificate(cluster: Cluster, tmp_path: Path) -> None:
    authority, path = trustme.CA(), tmp_path / "identity.pem"
    authority.issue_cert("desk.test").private_key_and_cert_chain_pem.write_to_path(path)
    path.chmod(0o600)
    certificate = authority.issue_cert("localhost")
    with start_tls_terminator(cluster, certificate, verify_mode=ssl.CERT_REQUIRED) as (url, server):
        authority.configure_trust(server)
        context = trust_authority(authority)
        read_first_block(cluster, url, tls_context=context, tls_identity_file=path)


def test_refused_certificate_fails_a_lookup_before_its_timeout(cluster: Cluster) -> None:
    with (
        start_tls_terminator(cluster, trustme.CA().issue_cert("localhost")) as (url, _),
        Client(cluster.genesis, [Endpoint(0, url)], timeout_s=20) as client,
        pytest.raises(UnavailableError, match=r"^validator 0 at .*UnknownIssuer"),
    ):
        client.get_height()


def test_forward_proxy_and_authorities_come_from_the_environment(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    authority, tunnel_targets = trustme.CA(), []
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")

    def open_tunnel(handler: BaseHTTPRequestHandler) -> None:
        if handler.headers["Proxy-Authorization"] != AUTHORIZATION:
            handler.send_error(407)
            return
        tunnel_targets.append(handler.path)
        with (
            socket.create_connection(("127.0.0.1", int(handler.path.split(":")[1]))) as upstream,
            selectors.DefaultSelector() as selector,
        ):
            handler.send_response(200)
            handler.end_headers()
            selector.register(upstream, selectors.EVENT_READ, (upstream, handler.connection))
            selector.register(
                handler.connection, selectors.EVENT_READ, (handler.connection, upstream)
            )
            while True:
                source, sink = selector.select()[0][0].data
                if not (chunk := source.recv(65_536)):
                    return
                sink.sendall(chunk)

    with (
        start_tls_terminator(cluster, authority.issue_cert("localhost")) as (url, _),
        start_http_server(open_tunnel) as proxy_url,
    ):
        monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "ca.pem"))
        monkeypatch.setenv("NO_PROXY", "other.test")
        monkeypatch.setenv("HTTPS_PROXY", add_credential(proxy_url))
        read_first_block(cluster, url)
        assert set(tunnel_targets) == {urlsplit(url).netloc}
        monkeypatch.setenv("HTTPS_PROXY", add_credential(proxy_url).replace("desk", "other"))
        error = describe_failure(cluster, url)
        assert "proxy authorization required" in error and PASSWORD not in error
        monkeypatch.setenv("NO_PROXY", "localhost")
        read_first_block(cluster, url)


def test_stream_tells_nginx_not_to_buffer(cluster: Cluster) -> None:
    with closing(HTTPConnection(urlsplit(cluster.endpoints[0].address).netloc)) as connection:
        connection.request("GET", "/v1/stream")
        assert connection.getresponse().getheader("X-Accel-Buffering") == "no"


def test_node_refuses_invalid_frames(cluster: Cluster, client: Client) -> None:
    hello = encode_frames(b"daltoncl\1\0" + client.verifier.chain_id + bytes(2))
    query, submission = encode_frames(b"\1" + bytes(9)), encode_frames(bytes(13))
    cases = [
        (f"/v1/frames?requests={(hello + query).hex()}", None, 200),
        (f"/v1/frames?requests={(hello + query[:-1]).hex()}", None, 400),
        (f"/v1/frames?requests={(hello + submission).hex()}", None, 400),
        ("/v1/frames?requests=", None, 400),
        ("/v1/frames", None, 400),
        ("/v1/submissions/frames", hello + submission, 200),
        ("/v1/submissions/frames", hello + query, 400),
        ("/v1/submissions/frames", hello + bytes(128 << 10), 413),
    ]
    for path, body, status in cases:
        with closing(HTTPConnection(urlsplit(cluster.endpoints[0].address).netloc)) as connection:
            connection.request("POST" if body else "GET", path, body)
            response = connection.getresponse()
            assert (response.status, response.read().startswith(hello)) == (status, status == 200)
