"""Routing and retries against scripted nodes."""

import time
import uuid

import pytest

from relaymem import Client, ErrorCode, RequestError, WriteResult, _budget, _node, _retries
from scripted_cluster import (
    ACKNOWLEDGEMENT,
    DISCONNECT,
    EMPTY_RECALL,
    NO_REPLY,
    ScriptedCluster,
    ScriptedNode,
    encode_error,
)

NO_QUORUM = encode_error("CLUSTERDOWN NO_QUORUM too few nodes")


@pytest.fixture
def cluster():
    cluster = ScriptedCluster()
    yield cluster
    cluster.stop()


@pytest.fixture
def client(cluster, monkeypatch):
    """A client whose sequence of attempts does not depend on the speed of the machine."""
    monkeypatch.setattr(_retries, "_FIRST_ATTEMPT_TIMEOUT_S", 10)
    monkeypatch.setattr(_node, "_BASE_EXCLUSION_S", 10)
    with Client(cluster.nodes[2].address) as client:
        yield client


def test_write_follows_a_redirect_and_keeps_the_new_leader(cluster, client):
    cluster.replies = [cluster.encode_redirect(2), ACKNOWLEDGEMENT]

    assert client.remember("u1", "m1", "text") == WriteResult(epoch=1, index=7, count=1)
    client.forget("u1", "m1")

    assert cluster.node_indexes == [0, 2, 2]


def test_write_follows_a_redirect_to_an_unknown_address(cluster, client):
    cluster.nodes.append(ScriptedNode(cluster))
    cluster.replies = [cluster.encode_redirect(3), ACKNOWLEDGEMENT]

    client.forget("u1", "m1")

    assert cluster.node_indexes == [0, 3]


def test_retries_repeat_one_uuidv7_on_other_nodes(cluster, client):
    cluster.replies = [DISCONNECT, NO_QUORUM, ACKNOWLEDGEMENT]
    start_ms = time.time_ns() // 1_000_000

    client.forget_all("u1")

    assert cluster.node_indexes == [0, 1, 2]
    assert cluster.commands == [cluster.commands[0]] * 3
    request_id = uuid.UUID(cluster.commands[0][-1].decode())
    assert request_id.version == 7
    assert start_ms <= request_id.int >> 80 <= time.time() * 1000


def test_recalls_use_all_nodes_and_one_node_per_namespace(cluster, client):
    cluster.replies = [EMPTY_RECALL]

    for index in [*range(20), *range(20)]:
        assert client.get(f"u{index}", "m1") is None

    assert set(cluster.node_indexes) == {0, 1, 2}
    assert cluster.node_indexes[:20] == cluster.node_indexes[20:]


def test_recalls_avoid_a_failed_node(cluster, client):
    cluster.replies = [encode_error("CLUSTERDOWN RECOVERING loading"), EMPTY_RECALL]

    client.get("u1", "m1")
    client.get("u1", "m1")

    failed_index, *later_indexes = cluster.node_indexes
    assert later_indexes == [(failed_index + 1) % 3] * 2


def test_write_to_an_unresponsive_leader_is_repeated_elsewhere(cluster):
    cluster.replies = [NO_REPLY, ACKNOWLEDGEMENT]

    with Client(cluster.nodes[0].address) as client:
        assert client.forget("u1", "m1").index == 7

    assert cluster.node_indexes[:2] == [0, 1]


@pytest.mark.parametrize(
    ("first_reply", "last_code", "expected_code"),
    [
        (NO_QUORUM, "MEMORY_FULL", "MEMORY_FULL"),
        (NO_QUORUM, "UPGRADE_REQUIRED", "UPGRADE_REQUIRED"),
        (DISCONNECT, "MEMORY_FULL", "OUTCOME_UNKNOWN"),
        (encode_error("CLUSTERDOWN OUTCOME_UNKNOWN no result"), "MEMORY_FULL", "OUTCOME_UNKNOWN"),
        (DISCONNECT, "VERSION_MISMATCH", "VERSION_MISMATCH"),
    ],
)
def test_final_error_states_whether_the_write_may_commit(cluster, client, first_reply, last_code, expected_code):
    cluster.replies = [first_reply, encode_error(f"ERR {last_code} the reason")]

    with pytest.raises(RequestError, match="the reason") as failure:
        client.forget_all("u1")

    assert failure.value.code == expected_code
    assert [command[-1].decode() for command in cluster.commands] == [failure.value.request_id] * 2


def test_unanswered_requests_end_at_the_timeout(cluster):
    cluster.replies = [NO_REPLY]

    with Client(cluster.nodes[0].address, timeout_s=0.05) as client:
        with pytest.raises(RequestError, match=r"^OUTCOME_UNKNOWN.*timeout_s=0.05"):
            client.forget("u1", "m1")
        with pytest.raises(RequestError, match=r"^NO_QUORUM"):
            client.get("u1", "m1")


def test_write_that_was_never_sent_has_a_known_outcome(cluster):
    with Client(cluster.nodes[0].address, timeout_s=0.05) as client:
        cluster.stop()
        with pytest.raises(RequestError) as failure:
            client.forget("u1", "m1")

    assert failure.value.code is ErrorCode.NO_LEADER


def test_overloaded_request_waits_for_retry_after_ms(cluster, client):
    cluster.replies = [encode_error("CLUSTERDOWN OVERLOADED queue is full; retry_after_ms=80"), ACKNOWLEDGEMENT]
    start_time = time.monotonic()

    client.forget("u1", "m1")

    assert time.monotonic() - start_time >= 0.08
    assert cluster.node_indexes == [0, 0]


def test_budget_limits_retries_to_a_tenth_of_the_requests(cluster, client, monkeypatch):
    monkeypatch.setattr(_budget.RetryBudget, "CAPACITY", 3)
    cluster.replies = [NO_QUORUM]

    for _ in range(100):
        with pytest.raises(RequestError, match=r"^NO_QUORUM: the retry budget is exhausted"):
            client.get("u1", "m1")

    assert len(cluster.commands) == 100 + 3 + 9


def test_token_file_is_read_as_saved_and_a_refused_token_is_final(cluster, tmp_path):
    cluster.token = b"valid"
    token_file = tmp_path / "token"
    token_file.write_bytes(b"\xef\xbb\xbfvalid\r\n")

    Client(cluster.nodes[0].address, token_file=token_file).close()
    with pytest.raises(RequestError, match=r"^UNAUTHENTICATED"):
        Client(cluster.nodes[0].address, token="invalid")


def test_discovery_tries_each_address(cluster):
    cluster.replies = [ACKNOWLEDGEMENT]
    cluster.nodes[1].stop()

    with pytest.raises(RequestError, match=f"no relaymem RESP port answered: {cluster.nodes[1].address}"):
        Client(cluster.nodes[1].address)
    with Client(cluster.nodes[1].address, cluster.nodes[2].address) as client:
        assert client.forget("u1", "m1").count == 1


@pytest.mark.parametrize("text", ["", "127.0.0.1", "http://127.0.0.1:1", "127.0.0.1:70000", "127.0.0.1:1,127.0.0.1:2"])
def test_malformed_address_is_rejected(text):
    with pytest.raises(ValueError, match="address must be HOST:PORT"):
        _node.Address.parse(text)
