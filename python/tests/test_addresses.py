"""A running client follows nodes to new addresses."""

import socket

import pytest

from relaymem import Client, RequestError, _refresher
from scripted_cluster import ACKNOWLEDGEMENT, EMPTY_RECALL, ScriptedCluster, ScriptedNode, encode_error, wait_until


class CountingCluster(ScriptedCluster):
    listing_count = 0

    def create_reply(self, receiver, command):
        self.listing_count += command == [b"CLUSTER", b"SLOTS"]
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


def test_other_cluster_at_a_reused_address_gets_no_request(cluster):
    foreign = CountingCluster()
    foreign.replies = [ACKNOWLEDGEMENT]
    with Client(cluster.nodes[0].address, timeout_s=0.5) as client:
        cluster.nodes[0].cluster = foreign
        foreign.nodes.append(cluster.nodes[0])
        for node in cluster.nodes[1:]:
            node.stop()

        with pytest.raises(RequestError):
            client.forget("u1", "m1")
    foreign.stop()
    assert foreign.commands == []


def test_listing_is_not_sent_to_the_owner_of_other_slots(cluster):
    cluster.replies = [EMPTY_RECALL]
    with Client(cluster.nodes[0].address, timeout_s=0.3) as client:
        cluster.slots = "0-99"

        with pytest.raises(RequestError):
            list(client.list_namespaces())


def test_client_follows_a_restore_at_the_same_addresses(cluster):
    with Client(cluster.nodes[0].address) as client:
        cluster.cluster_id, cluster.restored_from = "restored", cluster.cluster_id

        assert client.forget("u1", "m1").count == 1


@pytest.mark.parametrize("restored_from", ["", "unrelated"])
def test_unrelated_cluster_at_the_same_addresses_gets_no_request(cluster, restored_from):
    with Client(cluster.nodes[0].address, timeout_s=0.5) as client:
        cluster.cluster_id, cluster.restored_from = "new", restored_from

        with pytest.raises(RequestError):
            client.forget("u1", "m1")
    assert cluster.commands == []


def test_client_uses_the_nodes_that_an_isolated_seed_omits(cluster):
    seed = cluster.nodes[0]
    create_majority_reply = cluster.create_reply

    def create_reply(receiver, command):
        if receiver is seed and command == [b"CLUSTER", b"SLOTS"]:
            return b"*1\r\n*3\r\n:0\r\n:16383\r\n*3\r\n$9\r\n127.0.0.1\r\n:%d\r\n$1\r\nc\r\n" % seed.server_address[1]
        if receiver is seed and command[0] == b"MEM.FORGET":
            return encode_error("CLUSTERDOWN NO_QUORUM isolated")
        return create_majority_reply(receiver, command)

    cluster.create_reply = create_reply
    with Client(seed.address) as client:
        assert client.forget("u1", "m1").count == 1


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
