"""A running client follows slots between two scripted clusters, and writes past an unreachable leader."""

import asyncio

import pytest
from redis.crc import key_slot

from relaymem import AsyncClient, Client
from scripted_cluster import ACKNOWLEDGEMENT, ScriptedCluster, encode_bulk, encode_error, wait_until

SLOT_COUNT = 16384
NAMES = [f"u{number}" for number in range(10, 50)]
PAGE_SIZE = 4


class Fleet:
    """The first cluster has the slots below `boundary`. A reply's index is that of its cluster."""

    def __init__(self):
        self.boundary = SLOT_COUNT
        self.after_listing = lambda: None
        self.clusters = [FleetCluster(self, index) for index in range(2)]

    def find_owner(self, name):
        return int(key_slot(name.encode()) >= self.boundary)


class FleetCluster(ScriptedCluster):
    def __init__(self, fleet, index):
        super().__init__()
        self.fleet, self.index = fleet, index

    def create_reply(self, receiver, command):
        boundary, clusters = self.fleet.boundary, self.fleet.clusters
        bounds = [(0, boundary - 1), (boundary, SLOT_COUNT - 1)]
        ranges = {index: (first, last) for index, (first, last) in enumerate(bounds) if first <= last}
        self.slots = "{}-{}".format(*ranges[self.index]) if self.index in ranges else ""
        if command == [b"CLUSTER", b"SLOTS"]:
            return b"*%d\r\n" % len(ranges) + b"".join(clusters[i].encode_slot_range(*ranges[i]) for i in ranges)
        if command[0] == b"MEM.NAMESPACES":
            return self.create_page(command[-1].decode() if b"CURSOR" in command else "", boundary)
        if command[0] not in (b"MEM.FORGET", b"MEM.COUNT"):
            return super().create_reply(receiver, command)
        self.commands.append(command)
        if (owner := self.fleet.find_owner(command[1].decode())) != self.index:
            return encode_error(f"MOVED 1 {clusters[owner].nodes[0].address}")
        return (b"*2\r\n:1\r\n:%d\r\n" if command[0] == b"MEM.COUNT" else b"*3\r\n:1\r\n:%d\r\n:1\r\n") % self.index

    def create_page(self, cursor, boundary):
        names = [name for name in NAMES if name > cursor and (key_slot(name.encode()) >= boundary) == self.index]
        rows = [encode_bulk(name.encode()) for name in names[:PAGE_SIZE]]
        slots = encode_bulk(self.slots.encode())
        self.fleet.after_listing()
        next_cursor = rows[-1] if len(names) > PAGE_SIZE else b"$-1\r\n"
        return b"*4\r\n:1\r\n%b*%d\r\n%b%b" % (next_cursor, len(rows), b"".join(rows), slots)


@pytest.fixture
def fleet():
    fleet = Fleet()
    yield fleet
    for cluster in fleet.clusters:
        cluster.stop()


@pytest.fixture
def client(fleet):
    with Client(fleet.clusters[0].nodes[0].address, timeout_s=60, probes=False) as client:
        yield client


def assert_owners_answer(fleet, client):
    for name in NAMES:
        assert client.count_memories(name) == client.forget(name, "m1").index == fleet.find_owner(name)


@pytest.mark.parametrize("boundary", [0, 8000])
def test_requests_follow_slots_to_a_new_cluster_and_back(fleet, client, boundary):
    for next_boundary in (boundary, SLOT_COUNT, boundary):
        fleet.boundary = next_boundary
        assert_owners_answer(fleet, client)


def test_write_reaches_a_new_cluster_with_its_request_id(fleet, client):
    fleet.boundary = 0

    client.forget("u1", "m1")

    assert fleet.clusters[1].commands[-1] == fleet.clusters[0].commands[0]


@pytest.mark.parametrize("send_requests", [assert_owners_answer, lambda *_: None])
def test_requests_leave_a_cluster_that_has_lost_its_slots_and_stopped(fleet, client, send_requests):
    fleet.boundary = 8000
    assert_owners_answer(fleet, client)
    fleet.boundary = 0
    fleet.clusters[0].stop()

    send_requests(fleet, client)
    assert list(client.list_namespaces()) == NAMES


def test_listing_has_each_namespace_once_while_slots_move(fleet, client):
    page_numbers = iter(range(1, 1000))

    def move_slots():
        if (number := next(page_numbers)) % 3 == 0 and number < 30:
            fleet.boundary = number * 5003 % SLOT_COUNT

    fleet.boundary, fleet.after_listing = 12_000, move_slots

    assert list(client.list_namespaces(page_size=PAGE_SIZE)) == NAMES


class ForwardingCluster(ScriptedCluster):
    """Followers redirect writes to node 0, unless their latest `CLIENT FORWARD` was `ON`."""

    def __init__(self):
        super().__init__()
        self.forwarding_nodes = set()

    def create_reply(self, receiver, command):
        if command[:2] == [b"CLIENT", b"FORWARD"] and command[2] == b"ON":
            self.forwarding_nodes.add(receiver)
        if command[0] != b"MEM.FORGET":
            return super().create_reply(receiver, command)
        self.node_indexes.append(self.nodes.index(receiver))
        return ACKNOWLEDGEMENT if receiver in (self.nodes[0], *self.forwarding_nodes) else self.encode_redirect(0)


@pytest.mark.parametrize("is_async", [False, True])
def test_follower_forwards_writes_until_the_leader_answers_again(is_async):
    cluster = ForwardingCluster()
    client = (AsyncClient if is_async else Client)(cluster.nodes[1].address, timeout_s=60)

    def write_to_node():
        result = client.forget("u1", "m1")
        assert (asyncio.run(result) if is_async else result).count == 1
        return cluster.node_indexes[-1]

    cluster.nodes[0].is_paused = True
    assert write_to_node() != 0

    cluster.nodes[0].is_paused = False
    wait_until(lambda: write_to_node() == 0)
    cluster.stop()
