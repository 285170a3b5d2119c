"""Forks, token rotation, slow links and the encoding of foreign scalar types."""

import json
import numbers
import os
import signal
import socket
import threading
import time
import uuid
from contextlib import suppress

import pytest

from relaymem import Client, ErrorCode, Remember, RequestError
from scripted_cluster import ACKNOWLEDGEMENT, CommandHandler, ScriptedCluster, encode_error


@numbers.Integral.register
class ForeignDuration:
    """Like `numpy.timedelta64`, it is registered as `Integral`, and `int` drops its unit."""

    def __init__(self, value):
        self.value = value

    def __int__(self):
        return self.value


class ForeignInteger(ForeignDuration):
    """Like a NumPy integer, it is registered as `Integral` but is no `int`."""

    def __index__(self):
        return self.value


@pytest.fixture
def cluster():
    cluster = ScriptedCluster(1)
    cluster.replies = [ACKNOWLEDGEMENT]
    yield cluster
    cluster.stop()


def test_forked_child_does_not_wait_for_the_locks_of_other_threads(cluster):
    with Client(cluster.nodes[0].address) as client:
        routed_cluster = vars(client)["_executor"].discover_topology().clusters[0]
        node = routed_cluster.nodes[0]
        locks = [vars(owner)["_lock"] for owner in (routed_cluster.budget, vars(node)["_pool"], node.probe_pool)]
        barrier = threading.Barrier(2)

        def hold_locks():
            with locks[0], locks[1], locks[2]:
                barrier.wait()
                barrier.wait()

        threading.Thread(target=hold_locks).start()
        barrier.wait()
        child_id = os.fork()
        if child_id == 0:
            exit_status = 1
            try:
                signal.alarm(20)
                client.forget("u1", "m1")
                client.close()
                exit_status = 0
            finally:
                os._exit(exit_status)
        barrier.wait()

        assert os.waitpid(child_id, 0)[1] == 0


def test_rotated_token_file_is_read_again(cluster, tmp_path):
    token_file = tmp_path / "token"
    token_file.write_text("old")
    cluster.token = b"old"
    refusal = encode_error("ERR UNAUTHENTICATED the token is revoked")
    with Client(cluster.nodes[0].address, token_file=token_file) as client:
        client.forget("u1", "m1")
        token_file.write_text("new")
        cluster.token = b"new"
        cluster.replies = [refusal, ACKNOWLEDGEMENT, refusal]

        assert client.forget("u1", "m1").count == 1
        with pytest.raises(RequestError) as failure:
            client.forget("u1", "m1")
        assert failure.value.code is ErrorCode.UNAUTHENTICATED


def test_large_write_over_a_slow_link_is_sent_once(cluster, monkeypatch):
    def read_argument_slowly(handler):
        length = int(handler.rfile.readline()[1:])
        content = bytearray()
        while len(content) < length + 2:
            content += (chunk := handler.rfile.read(min(length + 2 - len(content), 50_000)))
            time.sleep(len(chunk) / 2e6)
        return bytes(content[:length])

    monkeypatch.setattr(CommandHandler, "read_argument", read_argument_slowly)
    cluster.nodes[0].socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65_536)
    with Client(cluster.nodes[0].address, timeout_s=20) as client:
        client.write_batch("u1", [Remember(f"m{i}", "x" * 65_000) for i in range(60)])

    assert len(cluster.commands) == 1


def test_slow_reply_ends_at_the_timeout(cluster, monkeypatch):
    read_argument = CommandHandler.read_argument

    def send_reply_slowly(handler):
        argument = read_argument(handler)
        if argument == b"m1":
            with suppress(OSError):
                for byte in ACKNOWLEDGEMENT:
                    handler.wfile.write(bytes([byte]))
                    time.sleep(0.2)
        return argument

    monkeypatch.setattr(CommandHandler, "read_argument", send_reply_slowly)
    cluster.replies = [None]
    with Client(cluster.nodes[0].address, timeout_s=0.5) as client, pytest.raises(RequestError, match="timeout_s"):
        client.forget("u1", "m1")


def test_uuids_numpy_integers_and_whole_floats_are_accepted(cluster):
    memory_id = uuid.uuid4()
    fields = {"ttl_ms": 86400000.0, "if_version": ForeignInteger(3), "metadata": {"n": ForeignInteger(1)}}
    with Client(cluster.nodes[0].address) as client:
        client.remember(memory_id, memory_id, "tea", request_id=memory_id, **fields)
        client.write_batch("u1", [Remember(memory_id, "tea", **fields)])

    single, batch = cluster.commands
    assert single.count(str(memory_id).encode()) == 3
    assert single[-6:] == [b"META", b'{"n":1}', b"TTL", b"86400000", b"IFVERSION", b"3"]
    assert json.loads(batch[-1])[0]["id"] == str(memory_id)
    assert b'"ttl_ms":86400000,"if_version":3' in batch[-1]


@pytest.mark.parametrize(
    "fields",
    [
        {"tags": b"food"},
        {"tags": bytearray(b"food")},
        {"vector": {0: 0.5, 1: 0.5}},
        {"vector": {1.0, 2.0}},
        {"vector": b"12"},
        {"vector": "12"},
    ],
    ids=repr,
)
def test_collection_whose_elements_are_not_the_values_is_refused(cluster, fields):
    with Client(cluster.nodes[0].address) as client:
        for request in (
            lambda: client.remember("u1", "m1", "tea", **fields),
            lambda: client.write_batch("u1", [Remember("m1", "tea", **fields)]),
            lambda: client.search("u1", **{"vector": [1.0], **fields}),
        ):
            with pytest.raises(RequestError, match=f"INVALID_ARGUMENT: {next(iter(fields))}"):
                request()

    assert cluster.commands == []


def test_duration_with_a_unit_is_refused(cluster):
    with Client(cluster.nodes[0].address) as client:
        with pytest.raises(RequestError, match="INVALID_ARGUMENT"):
            client.remember("u1", "m1", "tea", ttl_ms=ForeignDuration(1))
        with pytest.raises(RequestError, match="INVALID_ARGUMENT"):
            client.write_batch("u1", [Remember("m1", "tea", ttl_ms=ForeignDuration(1))])


def test_close_lets_the_call_of_another_thread_finish(cluster, monkeypatch):
    create_reply = cluster.create_reply
    client = Client(cluster.nodes[0].address)
    pool = vars(vars(client)["_executor"].discover_topology().clusters[0].nodes[0])["_pool"]
    connection = pool.get_connection()
    pool.release(connection)
    open_states = []

    def close_before_reply(receiver, command):
        if command[0] == b"MEM.FORGET" and not open_states:
            client.close()
            open_states.append(vars(connection)["_sock"] is not None)
        return create_reply(receiver, command)

    monkeypatch.setattr(cluster, "create_reply", close_before_reply)

    assert client.forget("u1", "m1").count == 1
    assert open_states == [True]
    assert vars(connection)["_sock"] is None


def test_silent_name_server_ends_at_the_timeout(cluster, monkeypatch):
    call_ended, lookup_ended = threading.Event(), threading.Event()

    def block_lookup(*_):
        call_ended.wait(10)
        lookup_ended.set()
        raise socket.gaierror

    with Client(cluster.nodes[0].address, timeout_s=0.2) as client:
        monkeypatch.setattr(socket, "getaddrinfo", block_lookup)
        with pytest.raises(RequestError, match=r"NO_LEADER.*timeout_s"):
            client.forget("u1", "m1")
        assert not lookup_ended.is_set()
        call_ended.set()


def test_empty_iterator_of_tags_removes_all_tags(cluster):
    with Client(cluster.nodes[0].address) as client:
        client.update("u1", "m1", tags=iter([]))

    assert b'"tags":[]' in cluster.commands[0][-1]
