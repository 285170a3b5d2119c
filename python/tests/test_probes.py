"""The rules of probes, by themselves and against scripted nodes. A result's index shows which reply was accepted."""

import os
import struct
import threading
import time
from dataclasses import dataclass, field

import pytest

from relaymem import Client, RequestError, _probes
from relaymem._probes import ProbeRound, Report, Reporter, confirms_result
from scripted_cluster import DISCONNECT, NO_REPLY, ScriptedCluster, encode_bulk, encode_error, wait_until

OLD_INDEX = 10
NEW_INDEX = 20
BARRIER_INDEX = 99
NO_FAILURE = object()


def encode_result(index):
    return b"*3\r\n:%d\r\n$-1\r\n*0\r\n" % index


def create_report(node_id, write_index=OLD_INDEX, *, context_hash=1, is_leader=False):
    return Report(context_hash, node_id, 3, is_leader, write_index)


@dataclass
class NodeState:
    node_id: int
    is_leader: bool = False
    reported_index: int = OLD_INDEX
    result_index: int = OLD_INDEX
    probe_failure: object = NO_FAILURE
    reply_lock: object = field(default_factory=threading.Lock)
    commands: list = field(default_factory=list)

    def encode_report(self, namespace_count):
        header = struct.pack(">QBBB", 1, self.node_id, 5, self.is_leader)
        return encode_bulk(header + self.reported_index.to_bytes(8) * namespace_count)


class ReportingCluster(ScriptedCluster):
    def __init__(self):
        super().__init__(5)
        self.replies = [encode_result(BARRIER_INDEX)]
        self.states = [NodeState(node_id) for node_id in range(1, 6)]

    def create_reply(self, receiver, command):
        if not command[0].startswith(b"MEM.PROBE"):
            return super().create_reply(receiver, command)
        state = self.states[self.nodes.index(receiver)]
        if command[0] == b"MEM.PROBED":
            state.commands.append(command)
            if command[3] == b"forbidden":
                return encode_error("ERR FORBIDDEN the token may not read this namespace")
            return b"*2\r\n" + state.encode_report(1) + encode_result(state.result_index)
        report = state.encode_report(len(command) - 1)
        state.commands.append(command)
        with state.reply_lock:
            return report if state.probe_failure is NO_FAILURE else state.probe_failure

    def count_commands(self, name):
        return sum(command[0] == name for state in self.states for command in state.commands)


@pytest.fixture
def cluster():
    cluster = ReportingCluster()
    yield cluster
    cluster.stop()


@pytest.fixture
def client(cluster, monkeypatch):
    """A client that has a probe connection to every node."""
    monkeypatch.setattr(_probes, "_MIN_TIMEOUT_S", 0.3)
    with Client(cluster.nodes[0].address) as client:
        wait_until(
            lambda: (
                client.list_memories("warm-up")
                and all(any(b"warm-up" in command for command in state.commands) for state in cluster.states)
            )
        )
        for state in cluster.states:
            state.commands.clear()
        yield client


def recall_indexes(client):
    return {client.list_memories(f"u{number}").index for number in range(40)}


@pytest.mark.parametrize(
    ("other_reports", "expected"),
    [
        ([create_report(2), create_report(3)], True),
        ([create_report(2), create_report(3, NEW_INDEX), create_report(4, NEW_INDEX)], False),
        ([create_report(1), create_report(2), create_report(2)], False),
        ([create_report(2), create_report(3, context_hash=2)], False),
        ([create_report(2, is_leader=True), create_report(3, NEW_INDEX)], True),
        ([create_report(2, is_leader=True)], False),
        ([create_report(2, is_leader=True), create_report(3, context_hash=2)], False),
        ([create_report(2, NEW_INDEX, is_leader=True), create_report(3)], False),
    ],
)
def test_result_needs_a_confirming_majority_or_a_confirming_leader_in_a_majority(other_reports, expected):
    assert confirms_result(create_report(1), OLD_INDEX, other_reports) is expected


@pytest.mark.parametrize(("round_trip_s", "expected_targets"), [(0.0002, [4, 2]), (0.002, [2, 3, 4, 5])])
def test_round_trip_selects_two_probes_with_the_leader_or_four(round_trip_s, expected_targets):
    reporters = {node: Reporter(create_report(node, is_leader=node == 4), round_trip_s) for node in range(1, 6)}

    assert ProbeRound.plan(1, reporters, is_repeat=False).targets == expected_targets


def test_addresses_that_lead_to_a_minority_are_not_probed():
    reporters = {address: Reporter(create_report(1 + address % 2), 0.001) for address in range(5)}

    assert ProbeRound.plan(0, reporters, is_repeat=False) is None


def test_result_is_returned_only_while_a_majority_confirms(cluster, client):
    for state in cluster.states[:2]:
        state.reported_index = NEW_INDEX
    assert OLD_INDEX in recall_indexes(client)

    cluster.states[2].reported_index = NEW_INDEX

    assert recall_indexes(client) == {BARRIER_INDEX}


def test_outdated_result_is_repeated_on_the_leader(cluster, client):
    for state in cluster.states:
        state.reported_index = NEW_INDEX + 1
    cluster.states[2] = NodeState(3, is_leader=True, reported_index=NEW_INDEX, result_index=NEW_INDEX)

    assert OLD_INDEX not in recall_indexes(client)
    wait_until(lambda: recall_indexes(client) == {NEW_INDEX})


@pytest.mark.parametrize("failure", [NO_REPLY, DISCONNECT, encode_error("CLUSTERDOWN RECOVERING loading")])
def test_probes_stop_without_a_majority_and_resume_with_one(cluster, client, failure):
    for state in cluster.states[2:]:
        state.probe_failure, state.reported_index = failure, NEW_INDEX

    assert recall_indexes(client) == {BARRIER_INDEX}
    assert cluster.count_commands(b"MEM.PROBED") < 5

    for state in cluster.states[2:]:
        state.probe_failure, state.reported_index = NO_FAILURE, OLD_INDEX
    wait_until(lambda: OLD_INDEX in recall_indexes(client))


def test_late_report_does_not_confirm_the_next_recall(cluster, client):
    client.list_memories("u1")
    server = next(state for state in cluster.states if any(b"MEM.PROBED" in command for command in state.commands))
    others = [state for state in cluster.states if state is not server]
    probe = [b"MEM.PROBE", b"{u1}"]
    wait_until(lambda: all(state.commands for state in others))
    with others[0].reply_lock, others[1].reply_lock:
        client.list_memories("{u1}")
        wait_until(lambda: all(probe in state.commands for state in others[2:]))
        for state in others:
            state.reported_index = NEW_INDEX

    assert client.list_memories("{u1}").index == BARRIER_INDEX


def test_node_without_probes_is_asked_once(cluster):
    for state in cluster.states:
        state.probe_failure = encode_error("ERR INVALID_ARGUMENT unknown command")
    end_time = time.monotonic() + 0.6

    with Client(cluster.nodes[0].address) as client:
        while time.monotonic() < end_time or cluster.count_commands(b"MEM.PROBE") < 5:
            assert recall_indexes(client) == {BARRIER_INDEX}

    assert [state.commands for state in cluster.states] == [[[b"MEM.PROBE"]]] * 5


def test_errors_need_no_confirmation_and_leave_the_connections_usable(client):
    with pytest.raises(RequestError, match=r"^FORBIDDEN"):
        client.list_memories("forbidden")
    with pytest.raises(RequestError, match=r"^INVALID_ARGUMENT"):
        client.get("u1", "\ud800")

    assert client.list_memories("u1").index == OLD_INDEX


def test_recall_with_min_index_is_not_probed(cluster, client):
    assert client.list_memories("u1", min_index=1).index == BARRIER_INDEX
    assert cluster.count_commands(b"MEM.PROBED") == 0


def test_probes_can_be_turned_off(cluster):
    with Client(cluster.nodes[0].address, probes=False) as client:
        assert recall_indexes(client) == {BARRIER_INDEX}

    assert not any(state.commands for state in cluster.states)


def test_forked_process_does_not_use_the_connections_of_its_parent(client, monkeypatch):
    child_id = os.getpid() + 1
    monkeypatch.setattr(os, "getpid", lambda: child_id)

    assert client.list_memories("u1").index == BARRIER_INDEX
    wait_until(lambda: OLD_INDEX in recall_indexes(client))
