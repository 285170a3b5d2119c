"""A slow request stays on a healthy node, and leaves one that is paused or has no quorum."""

import asyncio

import pytest

from relaymem import AsyncClient, Client
from scripted_cluster import ACKNOWLEDGEMENT, EMPTY_RECALL, NO_REPLY, DelayedReply, ScriptedCluster, wait_until
from test_probes import OLD_INDEX, ReportingCluster

SLOW_REPLY_S = 2.5


@pytest.fixture(autouse=True)
def extend_timeouts(monkeypatch):
    """Health checks then pass on a busy machine too, and only a failed one can end an attempt."""
    monkeypatch.setattr("relaymem._retries._FIRST_ATTEMPT_TIMEOUT_S", 1.2)
    for module in ("_node", "_shared_connection"):
        monkeypatch.setattr(f"relaymem.{module}.MAX_ATTEMPT_TIMEOUT_S", 60)


@pytest.fixture
def cluster():
    cluster = ScriptedCluster()
    yield cluster
    cluster.stop()


@pytest.fixture(params=["blocking", "asyncio"])
def call_method(request, cluster):
    address = cluster.nodes[2].address
    with Client(address) as client:
        if request.param == "blocking":
            yield lambda name, *arguments: getattr(client, name)(*arguments)
        else:
            yield lambda name, *arguments: asyncio.run(getattr(AsyncClient(address), name)(*arguments))


def test_slow_recall_on_a_healthy_node_is_sent_once(cluster, call_method):
    cluster.replies = [DelayedReply(EMPTY_RECALL, SLOW_REPLY_S)]

    assert call_method("get", "u1", "m1") is None
    assert len(cluster.commands) == 1


def test_slow_probed_recall_is_sent_once():
    cluster = ReportingCluster()
    create_reply = cluster.create_reply
    cluster.create_reply = lambda node, command: (
        DelayedReply(create_reply(node, command), SLOW_REPLY_S) if b"slow" in command else create_reply(node, command)
    )
    with Client(cluster.nodes[0].address) as client:
        nodes = vars(client)["_executor"].discover_topology().clusters[0].nodes
        wait_until(lambda: client.list_memories("u1") and all(node.probe_pool.reporter for node in nodes))

        assert client.list_memories("u1", tags="slow").index == OLD_INDEX
    cluster.stop()

    assert sum(b"slow" in command for state in cluster.states for command in state.commands) == 1


@pytest.mark.parametrize("fault", ["is_paused", "lacks_quorum"])
def test_write_leaves_an_unhealthy_leader_before_the_attempt_limit(cluster, call_method, fault):
    create_reply = cluster.create_reply

    def start_fault(node, command):
        if node is cluster.nodes[0] and command[0] == b"MEM.FORGET":
            setattr(node, fault, True)
            return NO_REPLY
        return create_reply(node, command)

    cluster.create_reply = start_fault
    cluster.replies = [ACKNOWLEDGEMENT]

    assert call_method("forget", "u1", "m1").count == 1
    assert cluster.node_indexes == [1]
    wait_until(lambda: cluster.nodes[0].reset_count > 0)
