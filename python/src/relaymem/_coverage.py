"""Asks several clusters so that each hash slot is covered exactly once, even if slots move meanwhile."""

from typing import Any, NamedTuple

from ._cluster import Cluster
from ._encoding import Arguments
from ._errors import ErrorCode, RequestError
from ._plans import Plan, Request, send_request
from ._routing import Topology
from ._slots import SlotSet, parse_slots

_MAX_ROUND_COUNT = 20
_SLOTS_ELEMENT = 3


class Answer(NamedTuple):
    """One cluster's reply, and all slots that it covers."""

    cursor: bytes | None
    rows: list[Any]
    slots: SlotSet


def ask_slot_owners(topology: Topology, arguments: Arguments, slots: SlotSet) -> Plan[list[Answer]]:
    """Return answers of which exactly one covers each of `slots`."""
    for round_index in range(_MAX_ROUND_COUNT):
        expected_slots = {cluster: cluster.slots for cluster in topology.clusters if cluster.slots & slots}
        replies = yield [Request(arguments, cluster=cluster) for cluster in expected_slots]
        answers = {}
        for (cluster, listed_slots), reply in zip(expected_slots.items(), replies, strict=True):
            if not isinstance(reply, RequestError):
                answers[cluster] = Answer(reply[1], reply[2], _get_covered_slots(cluster, listed_slots, reply))
            elif cluster.slots:
                raise reply
        if _covers_each_slot_once(list(answers.values()), slots):
            return list(answers.values())
        # A cluster that took part in a move knows of it first.
        sources = [
            cluster for cluster in answers if answers[cluster].slots != expected_slots[cluster]
        ] or topology.clusters
        request = Request(["CLUSTER", "SLOTS"], cluster=sources[round_index % len(sources)])
        topology.adopt_layout((yield from send_request(request)))
    message = f"the clusters did not serve each hash slot once in {_MAX_ROUND_COUNT} attempts"
    raise RequestError(ErrorCode.REPLICA_BEHIND, message)


def _get_covered_slots(cluster: Cluster, listed_slots: SlotSet, reply: Any) -> SlotSet:
    """A cluster states its slots once it has taken part in a move. Until then, it has those of its configuration."""
    if len(reply) > _SLOTS_ELEMENT:
        return parse_slots(reply[_SLOTS_ELEMENT].decode())
    return listed_slots & cluster.identity.slots if cluster.identity else listed_slots


def _covers_each_slot_once(answers: list[Answer], slots: SlotSet) -> bool:
    covered_slots = 0
    for answer in answers:
        if covered_slots & answer.slots & slots:
            return False
        covered_slots |= answer.slots
    return covered_slots & slots == slots
