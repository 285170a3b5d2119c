"""Recalls stay in the client's zone and avoid drained ones."""

import pytest

from relaymem import Client, _node, _refresher
from scripted_cluster import ACKNOWLEDGEMENT, EMPTY_RECALL, ScriptedCluster, encode_error, wait_until


@pytest.fixture
def cluster(monkeypatch):
    monkeypatch.setattr(_node, "_BASE_EXCLUSION_S", 10)
    cluster = ScriptedCluster(5)
    cluster.zone_fields = {"zones": "a,b,c,a,b", "drained_zones": ""}
    cluster.replies = [EMPTY_RECALL]
    yield cluster
    cluster.stop()


def collect_recalling_nodes(cluster, client):
    cluster.node_indexes.clear()
    for number in range(60):
        client.get(f"u{number}", "m1")
    return set(cluster.node_indexes)


@pytest.mark.parametrize(
    ("zone", "drained_zones", "expected_indexes"),
    [("b", "", {1}), ("b", "c", {1}), ("b", "b", {0, 2, 3}), (None, "a,c", {1, 4}), ("other", "", {0, 1, 2, 3, 4})],
)
def test_recalls_go_to_the_zone_unless_it_is_drained(cluster, zone, drained_zones, expected_indexes):
    cluster.zone_fields["drained_zones"] = drained_zones

    with Client(cluster.nodes[0].address, zone=zone) as client:
        assert collect_recalling_nodes(cluster, client) == expected_indexes


def test_recall_leaves_the_zone_only_after_all_its_nodes_have_failed(cluster):
    cluster.replies = [encode_error("CLUSTERDOWN RECOVERING loading")] * 2 + [EMPTY_RECALL, ACKNOWLEDGEMENT]

    with Client(cluster.nodes[0].address, zone="b") as client:
        client.get("u1", "m1")
        client.forget("u1", "m1")

    assert cluster.node_indexes == [1, 4, 0, 0]


def test_running_client_learns_of_a_drain(cluster, monkeypatch):
    monkeypatch.setattr(_refresher, "_MIN_INTERVAL_S", 0.01)
    monkeypatch.setattr(_refresher, "_MAX_INTERVAL_S", 0.01)
    with Client(cluster.nodes[0].address, zone="c") as client:
        assert collect_recalling_nodes(cluster, client) == {2}

        cluster.zone_fields["drained_zones"] = "c"

        wait_until(lambda: 2 not in collect_recalling_nodes(cluster, client))
