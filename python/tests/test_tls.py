"""CA files as people save them, absolute host names, and one TLS context for all connections."""

import asyncio
import socket
import ssl
import subprocess

import pytest

from relaymem import AsyncClient, Client, RequestError
from scripted_cluster import ACKNOWLEDGEMENT, ScriptedCluster


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    """Holds `node.key`, and `node.pem`, a self-signed certificate for `node.test`."""
    directory = tmp_path_factory.mktemp("tls")
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout node.key -out node.pem"
    names = ["-subj", "/CN=test", "-addext", "subjectAltName=DNS:node.test"]
    subprocess.run([*command.split(), *names], cwd=directory, check=True, capture_output=True)
    return directory


@pytest.fixture
def cluster(directory, monkeypatch):
    resolve_address = socket.getaddrinfo
    monkeypatch.setattr(socket, "getaddrinfo", lambda _, *arguments: resolve_address("127.0.0.1", *arguments))
    cluster = ScriptedCluster()
    cluster.host = b"node.test"
    cluster.replies = [ACKNOWLEDGEMENT]
    cluster.tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    cluster.tls_context.load_cert_chain(directory / "node.pem", directory / "node.key")
    yield cluster
    cluster.stop()


def write_with_both_clients(cluster, ca_file):
    address = f"{cluster.host.decode()}:{cluster.nodes[0].server_address[1]}"
    with Client(address, ca_file=ca_file) as client:
        client.forget("u1", "m1")
    asyncio.run(AsyncClient(address, ca_file=ca_file).forget("u1", "m1"))
    assert len(cluster.commands) == 2


@pytest.mark.parametrize(
    "encode_file",
    [
        lambda pem: f"# Főtanúsítvány 证书\n{pem}# é\n".encode(),
        lambda pem: f"# Société\n{pem}".encode("latin-1"),
        lambda pem: pem.replace("\n", "\r\n").encode("utf-8-sig"),
        ssl.PEM_cert_to_DER_cert,
    ],
    ids=["utf-8", "latin-1", "bom-crlf", "der"],
)
def test_ca_file_is_read_as_saved(cluster, directory, tmp_path, encode_file):
    (tmp_path / "ca.pem").write_bytes(encode_file((directory / "node.pem").read_text()))

    write_with_both_clients(cluster, tmp_path / "ca.pem")


@pytest.mark.parametrize("content", [b"", "# é\n".encode(), "-----BEGIN CERTIFICATE-----".encode("utf-16")])
def test_ca_file_without_a_certificate_is_refused_by_name(tmp_path, content):
    (tmp_path / "ca.pem").write_bytes(content)

    with pytest.raises(ValueError, match=r"ca_file .*ca.pem must hold PEM certificates"):
        Client("127.0.0.1:1", ca_file=tmp_path / "ca.pem")


def test_host_name_may_end_in_a_dot(cluster, directory):
    cluster.host = b"node.test."

    write_with_both_clients(cluster, directory / "node.pem")


def test_certificate_of_another_name_is_refused(cluster, directory):
    port = cluster.nodes[0].server_address[1]
    with pytest.raises(RequestError, match="Hostname mismatch"):
        Client(f"other.test.:{port}", ca_file=directory / "node.pem")

    cluster.host = b"other.test"
    client = AsyncClient(f"node.test:{port}", ca_file=directory / "node.pem", timeout_s=0.5)
    with pytest.raises(RequestError, match=r"^NO_LEADER"):
        asyncio.run(client.forget("u1", "m1"))
    assert cluster.commands == []


def test_system_certificates_are_loaded_once_for_each_client(cluster, directory, monkeypatch):
    loaded_contexts = []
    monkeypatch.setattr(ssl.SSLContext, "load_default_certs", lambda context, *_: loaded_contexts.append(context))

    write_with_both_clients(cluster, directory / "node.pem")

    assert len(loaded_contexts) == 2


def test_host_name_with_an_empty_label_is_refused():
    with pytest.raises(ValueError, match="labels of 1 to 63 bytes"):
        Client("node..test:7401")
