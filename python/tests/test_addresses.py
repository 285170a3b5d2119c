"""A running client follows nodes to new addresses."""

import socket

import pytest

from relaymem import Client, _refresher
from scripted_cluster import ACKNOWLEDGEMENT, ScriptedCluster, ScriptedNode, encode_error, wait_until


class CountingCluster(ScriptedCluster):
    listing_count = 0

    def create_reply(self, receiver, command):
        self.listing_count += command[0] == b"CLUSTER"
        return super().create_reply(receiver, command)

    def replace_node(self, index, address=("127.0.0.1", 0)):
        old_node, self.nodes[index] = self.nodes[index], ScriptedNode(self, address)
        old_node.stop()
        self.listing_count = 0


@pytest.fixture
def cluster(monkeypatch):
    monkeypatch.setattr(_refresher, "_MIN_INTERVAL_S", 0.01)
    cluster = CountingCluster()
    cluster.replies = [ACKNOWLEDGEMENT]
    yield cluster
    cluster.stop()


def test_idle_client_follows_the_replacement_of_all_machines(cluster, monkeypatch):
    monkeypatch.setattr(_refresher, "_MAX_INTERVAL_S", 0.01)
    with Client(cluster.nodes[0].address) as client:
        for index in range(3):
            cluster.replace_node(index)
            wait_until(lambda: cluster.listing_count > 0)

        assert client.forget("u1", "m1").count == 1


def test_failed_connection_triggers_a_refresh(cluster, monkeypatch):
    monkeypatch.setattr(_refresher, "_MAX_INTERVAL_S", 3600)
    with Client(cluster.nodes[0].address) as client:
        cluster.replace_node(0)
        client.forget("u1", "m1")
        wait_until(lambda: cluster.listing_count > 0)
        cluster.replace_node(1)
        cluster.replace_node(2)

        assert client.forget("u1", "m1").count == 1


def test_outdated_list_does_not_remove_a_working_leader(cluster, monkeypatch):
    monkeypatch.setattr(_refresher, "_MAX_INTERVAL_S", 0.01)
    unlisted = ScriptedCluster(1)
    unlisted.create_reply = lambda node, command: (
        ACKNOWLEDGEMENT if b"m1" in command else cluster.create_reply(node, command)
    )
    cluster.replies = [encode_error(f"MOVED 1 {unlisted.nodes[0].address}")]
    with Client(cluster.nodes[0].address) as client:
        client.forget("u1", "m1")
        cluster.listing_count = 0
        wait_until(lambda: cluster.listing_count > 1)
        cluster.replies = [encode_error("CLUSTERDOWN NO_LEADER election")]

        assert client.forget("u1", "m1").count == 1
    unlisted.stop()


def test_names_are_resolved_again(cluster, monkeypatch):
    resolve_address = socket.getaddrinfo
    ip_address = "127.0.0.1"
    monkeypatch.setattr(socket, "getaddrinfo", lambda _, *arguments: resolve_address(ip_address, *arguments))
    cluster.host = b"node.test"
    with Client(f"node.test:{cluster.nodes[0].server_address[1]}") as client:
        client.forget("u1", "m1")
        ip_address = "127.0.0.2"
        for index, node in enumerate(cluster.nodes):
            cluster.replace_node(index, (ip_address, node.server_address[1]))

        assert client.forget("u1", "m1").count == 1
