"""The shared connections of `AsyncClient` and of pipelines, against scripted nodes."""

import asyncio
import gc
import inspect
import os
import signal
import subprocess
import sys
import threading
import time

import pytest

from relaymem import AsyncClient, BulkWriteError, Client, ErrorCode, Forget, Remember, RequestError, WriteResult
from relaymem._resp import ErrorReply, PythonReader
from scripted_cluster import (
    ACKNOWLEDGEMENT,
    DISCONNECT,
    EMPTY_RECALL,
    NO_REPLY,
    ScriptedCluster,
    encode_error,
    wait_until,
)

NO_LEADER = encode_error("CLUSTERDOWN NO_LEADER election")


@pytest.fixture
def cluster(monkeypatch):
    # The sequence of attempts then does not depend on the speed of the machine.
    monkeypatch.setattr("relaymem._retries._FIRST_ATTEMPT_TIMEOUT_S", 2)
    cluster = ScriptedCluster()
    cluster.replies = [ACKNOWLEDGEMENT]
    yield cluster
    cluster.stop()


def run_with_client(cluster, use_client, **options):
    async def run_operations():
        async with AsyncClient(cluster.nodes[2].address, **options) as client:
            return await use_client(client)

    return asyncio.run(run_operations())


def forget_concurrently(client, count):
    return asyncio.gather(*(client.forget("u1", f"m{index}") for index in range(count)))


def create_forgets(count):
    return [("u1", Forget(f"m{index}")) for index in range(count)]


def test_both_clients_have_the_same_methods_and_parameters():
    def list_parameters(client_class):
        methods = {name: method for name, method in vars(client_class).items() if not name.startswith("_")}
        return {name: list(inspect.signature(method).parameters) for name, method in methods.items()}

    assert list_parameters(Client) == list_parameters(AsyncClient)
    assert list_parameters(Client)["forget_all"] == ["self", "namespace", "request_id"]


def test_concurrent_requests_share_one_connection(cluster):
    results = run_with_client(cluster, lambda client: forget_concurrently(client, 2000))

    assert results == [WriteResult(1, 7, 1)] * 2000
    assert cluster.nodes[0].connection_count == 1


def test_unanswered_request_does_not_delay_a_later_one(cluster):
    cluster.replies = [NO_REPLY, ACKNOWLEDGEMENT]

    async def send_requests(client):
        first = asyncio.create_task(client.forget("u1", "m1"))
        await asyncio.sleep(0)
        await client.forget("u1", "m2")
        return first.done()

    assert run_with_client(cluster, send_requests) is False


def test_write_keeps_its_request_id_through_a_disconnection_and_a_redirect(cluster):
    cluster.replies = [DISCONNECT, cluster.encode_redirect(2), ACKNOWLEDGEMENT]

    run_with_client(cluster, lambda client: client.forget("u1", "m1"))

    assert cluster.node_indexes == [0, 1, 2]
    assert cluster.commands == [cluster.commands[0]] * 3


def test_timeout_states_whether_the_write_was_sent(cluster):
    cluster.replies = [NO_REPLY]

    async def send_requests(client):
        with pytest.raises(RequestError, match=r"^OUTCOME_UNKNOWN.*timeout_s=0.2"):
            await client.forget("u1", "m1")
        await client.close()
        cluster.stop()
        with pytest.raises(RequestError, match=r"^NO_LEADER"):
            await client.forget("u1", "m1")

    run_with_client(cluster, send_requests, timeout_s=0.2)


def test_paused_leader_does_not_exhaust_the_retry_budget(cluster):
    async def send_requests(client):
        await client.forget("u1", "m1")
        cluster.nodes[0].is_paused = True
        return await forget_concurrently(client, 3000)

    assert len(run_with_client(cluster, send_requests)) == 3000


def test_blocked_event_loop_causes_no_retry(cluster, monkeypatch):
    monkeypatch.setattr("relaymem._retries._FIRST_ATTEMPT_TIMEOUT_S", 0.3)

    async def send_request(client):
        request = asyncio.create_task(client.forget("u1", "m1"))
        while not request.done():
            time.sleep(0.4)
            await asyncio.sleep(0)

    run_with_client(cluster, send_request, timeout_s=60)

    assert cluster.node_indexes == [0]


def test_cancelled_request_is_not_sent(cluster):
    async def send_requests(client):
        cancelled = asyncio.create_task(client.forget("u1", "cancelled"))
        await asyncio.sleep(0)
        cancelled.cancel()
        await client.forget("u1", "m1")

    run_with_client(cluster, send_requests)

    assert [command[2] for command in cluster.commands] == [b"m1"]


@pytest.mark.parametrize(
    ("text", "expected_code"), [("x" * 5_000_000, "TOO_LARGE"), ("\ud800", "INVALID_ARGUMENT")], ids=["large", "text"]
)
def test_invalid_request_fails_alone(cluster, text, expected_code):
    def send_requests(client):
        return asyncio.gather(client.remember("u1", "m1", text), client.forget("u1", "m2"), return_exceptions=True)

    failure, result = run_with_client(cluster, send_requests)

    assert (failure.code, result.count, len(cluster.commands)) == (expected_code, 1, 1)


def test_node_of_another_cluster_gets_no_request(cluster):
    async def send_request(client):
        cluster.cluster_id = "other"
        await client.forget("u1", "m1")

    with pytest.raises(RequestError, match="another cluster"):
        run_with_client(cluster, send_request, timeout_s=0.3)
    assert cluster.commands == []


def test_rotated_token_file_is_read_again(cluster, tmp_path):
    token_file = tmp_path / "token"
    token_file.write_text("old")
    cluster.token = b"old"

    async def send_requests(client):
        await client.forget("u1", "m1")
        token_file.write_text("new")
        cluster.token = b"new"
        cluster.replies = [encode_error("ERR UNAUTHENTICATED the token is revoked"), ACKNOWLEDGEMENT]
        await client.forget("u1", "m1")
        await client.close()
        cluster.token = b"unknown"
        await client.forget("u1", "m1")

    with pytest.raises(RequestError, match=r"^UNAUTHENTICATED"):
        run_with_client(cluster, send_requests, token_file=token_file)
    assert len(cluster.commands) == 3


@pytest.mark.filterwarnings("error")
def test_client_serves_successive_event_loops_and_each_closes_its_connections(cluster):
    client = AsyncClient(cluster.nodes[2].address)

    for _ in range(2):
        assert asyncio.run(client.forget("u1", "m1")).count == 1
        wait_until(lambda: not cluster.nodes[0].open_connections)


def test_concurrent_recalls_of_one_namespace_use_all_nodes(cluster):
    cluster.replies = [EMPTY_RECALL]

    run_with_client(cluster, lambda client: client.search_many([("u1", [1.0])] * 300))

    assert min(cluster.node_indexes.count(index) for index in range(3)) >= 95


def test_pipeline_retries_one_request_at_a_time_during_an_election(cluster):
    cluster.replies = [NO_LEADER] * 1005 + [ACKNOWLEDGEMENT]

    with Client(cluster.nodes[0].address) as client:
        assert len(client.write_many(create_forgets(1000))) == 1000

    assert cluster.commands[1000:1006] == [cluster.commands[0]] * 6
    assert len(cluster.commands) == 2005


@pytest.mark.parametrize("invalid_change", [Forget("refused"), Remember("m", "", vector="text")])
def test_failed_bulk_write_reports_each_sent_change(cluster, invalid_change):
    create_reply = cluster.create_reply
    cluster.create_reply = lambda node, command: (
        encode_error("ERR INVALID_ARGUMENT refused") if b"refused" in command else create_reply(node, command)
    )
    changes = create_forgets(3000)
    changes[1500] = "u1", invalid_change

    with Client(cluster.nodes[0].address) as client, pytest.raises(BulkWriteError, match=r"changes\[1500\]") as failure:
        client.write_many(changes)

    results = failure.value.results
    assert results.pop(1500).code is ErrorCode.INVALID_ARGUMENT
    assert results == [WriteResult(1, 7, 1)] * len(cluster.commands)
    assert len(results) < 2000


def test_slow_iterable_is_sent_in_parts_and_its_time_is_not_in_the_timeout(cluster):
    sent_counts = []

    def generate_changes():
        for change in create_forgets(4):
            yield change
            time.sleep(1.1)
            sent_counts.append(len(cluster.commands))

    results = run_with_client(cluster, lambda client: client.write_many(generate_changes()), timeout_s=1)

    assert (len(results), len(cluster.commands)) == (4, 4)
    assert sent_counts[-1] > 0


def test_exception_of_an_iterable_follows_the_replies_to_the_sent_changes(cluster):
    def generate_changes():
        yield from create_forgets(1001)
        raise KeyError("source")

    async def send_requests(client):
        with pytest.raises(KeyError, match="source"):
            await client.write_many(generate_changes())
        return len(cluster.commands)

    assert run_with_client(cluster, send_requests) == 1000


def test_pipeline_works_in_a_forked_child_and_then_in_its_parent(cluster):
    with Client(cluster.nodes[0].address) as client:
        client.write_many(create_forgets(2))
        child_id = os.fork()
        if child_id == 0:
            exit_status = 1
            try:
                signal.alarm(20)
                client.write_many(create_forgets(2))
                gc.collect()
                client.close()
                exit_status = 0
            finally:
                os._exit(exit_status)

        assert os.waitpid(child_id, 0)[1] == 0
        client.write_many(create_forgets(2))

    assert len(cluster.commands) == 6


def test_pipeline_works_in_an_atexit_handler(cluster):
    program = f"""
import atexit
atexit.register(lambda: client.write_many(changes))
from relaymem import Client, Forget
client, changes = Client("{cluster.nodes[0].address}"), [("u1", Forget("m1")), ("u1", Forget("m2"))]
client.write_many(changes)
"""

    subprocess.run([sys.executable, "-c", program], check=True, timeout=60)

    assert len(cluster.commands) == 4


def test_close_ends_the_pipeline_thread_and_its_connections(cluster):
    with Client(cluster.nodes[2].address) as client:
        client.write_many(create_forgets(2))

    wait_until(lambda: not cluster.nodes[0].open_connections)
    wait_until(lambda: all(thread.name != "relaymem-pipeline" for thread in threading.enumerate()))


@pytest.mark.parametrize("chunk_length", [1, 2, 7, 100])
def test_reader_without_hiredis_parses_replies_at_any_split(chunk_length):
    data = b"+OK\r\n*3\r\n:-1\r\n*2\r\n$4\r\na\r\nb\r\n*0\r\n$-1\r\n*2\r\n$0\r\n\r\n-ERR X\r\n"
    reader, replies = PythonReader(), []

    for offset in range(0, len(data), chunk_length):
        reader.feed(data[offset : offset + chunk_length])
        while (reply := reader.gets()) is not False:
            replies.append(reply)

    error = replies[2].pop()
    assert replies == [b"OK", [-1, [b"a\r\nb", []], None], [b""]]
    assert (type(error), str(error)) == (ErrorReply, "ERR X")
