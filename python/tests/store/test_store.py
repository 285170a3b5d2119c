"""The LangGraph store on the real nodes at RELAYMEM_TEST_ADDRESS, which `./relaymem test` starts."""

import asyncio
import gzip
import json
import os
import signal
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from langgraph.store.base import InvalidNamespaceError, PutOp

from relaymem import AsyncClient, Client
from relaymem.langgraph import RelaymemStore
from relaymem.langgraph._records import get_item, refresh_ttls
from scenarios import INDEX, SEEDS, embed_texts, generate_batches, run_conversations, summarize_result
from scripted_cluster import wait_until

POSTGRES_RESULTS = json.loads(gzip.decompress(Path(__file__).with_name("postgres-results.json.gz").read_bytes()))
NAMESPACE = ("memories", "u1")


@pytest.fixture(scope="module")
def address():
    return os.environ["RELAYMEM_TEST_ADDRESS"]


@pytest.fixture(scope="module")
def client(address):
    with Client(address, timeout_s=60) as client:
        yield client


@pytest.fixture
def prefix():
    return f"{uuid.uuid4()}/"


@pytest.fixture
def store(client, prefix):
    return RelaymemStore(client, index=INDEX, prefix=prefix)


def list_keys(items):
    return [item.key for item in items]


def count_records(client, prefix):
    return sum(client.count_memories(name) for name in client.list_namespaces(prefix))


async def compare_sequence(store, seed, before_batch=lambda _: None):
    """Alternate between the synchronous and the asynchronous interface."""
    for index, (batch, expected) in enumerate(zip(generate_batches(seed), POSTGRES_RESULTS[str(seed)], strict=True)):
        before_batch(index)
        results = await store.abatch(batch) if index % 2 else store.batch(batch)
        for operation, result, (expected_elements, expected_scores) in zip(batch, results, expected, strict=True):
            actual = summarize_result(result)
            assert actual == [expected_elements, pytest.approx(expected_scores, abs=1e-4)], (index, operation)
        # Times have a resolution of 1 ms, and only they order the puts of different clusters.
        await asyncio.sleep(0.005 if any(isinstance(operation, PutOp) for operation in batch) else 0)


@pytest.mark.parametrize("seed", SEEDS[1:])
def test_random_sequence_has_the_results_of_postgres_store(store, seed):
    asyncio.run(compare_sequence(store, seed))


def test_graph_has_the_answers_of_postgres_store(address, prefix):
    store = RelaymemStore(AsyncClient(address), index=INDEX, prefix=prefix, partition_depth=1)

    assert asyncio.run(run_conversations(store)) == POSTGRES_RESULTS["graph"]


def test_prefixes_match_whole_labels_whatever_their_characters(store):
    namespaces = [("a", "u1"), ("a", "u1", "x"), ("a", "u10"), ("a", "}{%7B é"), ("}", "u1"), ("}", "u1", "*")]
    for namespace in namespaces:
        store.put(namespace, "", {})

    assert {item.namespace for item in store.search(("a", "u1"))} == set(namespaces[:2])
    assert {item.namespace for item in store.search(("}", "u1"))} == set(namespaces[4:])
    assert set(store.list_namespaces()) == set(namespaces)
    assert set(store.list_namespaces(prefix=("*", "u1"), suffix=("u1", "*"))) == {namespaces[1], namespaces[5]}
    with pytest.raises(InvalidNamespaceError):
        store.get(("a.u1",), "")


def test_numbers_compare_by_value_and_nested_filters_by_member(store):
    for key, rank in {"nine": 9, "ten": 10, "text": "99"}.items():
        store.put(NAMESPACE, key, {"rank": rank, "source": {"name": key, "page": 1}})

    assert list_keys(store.search(NAMESPACE, filter={"rank": {"$gt": 9}})) == ["ten"]
    assert list_keys(store.search(NAMESPACE, filter={"source": {"name": {"$lt": "t"}}})) == ["nine"]
    with pytest.raises(ValueError, match=r"Unsupported operator: \$like"):
        store.search(NAMESPACE, filter={"rank": {"$like": 1}})


def test_put_and_delete_remove_all_earlier_records(store, client, prefix):
    store.put(NAMESPACE, "k", {"notes": [f"note {number}" for number in range(300)], "padding": "x" * 200_000})
    assert count_records(client, prefix) == 300
    assert store.search(NAMESPACE, query="note 299")[0].score == pytest.approx(1, abs=1e-5)

    store.put(NAMESPACE, "k", {"title": "tea", "notes": ["train"]})
    assert count_records(client, prefix) == 2

    store.put(NAMESPACE, "k", {"title": "tea"}, index=False)
    assert (count_records(client, prefix), store.search(NAMESPACE, query="tea")) == (1, [])

    store.delete(NAMESPACE, "k")
    assert count_records(client, prefix) == 0


def test_search_reaches_items_beyond_the_nearest_thousand(store):
    titles = [f"title {number}" for number in range(1300)]
    store.batch([PutOp(NAMESPACE, title, {"title": title, "list": [title]}) for title in titles])
    vectors = np.array(embed_texts(titles))
    scores = vectors @ embed_texts(["tea"])[0] / np.linalg.norm(vectors, axis=1)
    expected_keys = [titles[index] for index in np.argsort(-scores)]

    assert list_keys(store.search(NAMESPACE, query="tea", offset=1290, limit=20)) == expected_keys[1290:]
    assert list_keys(store.search(NAMESPACE, query="tea", filter={"title": expected_keys[-1]})) == expected_keys[-1:]
    assert len(set(list_keys(store.search(NAMESPACE, limit=2000)))) == 1300


def test_newest_items_reach_beyond_the_first_thousand(store):
    keys = [f"k{number}" for number in range(1200)]
    for start in range(0, len(keys), 100):
        store.batch([PutOp(NAMESPACE, key, {}) for key in keys[start : start + 100]])

    assert set(list_keys(store.search(NAMESPACE, offset=1100, limit=200))) == set(keys[:100])


def test_refresh_of_several_items_skips_one_that_has_changed(store, client, prefix):
    for key in "abc":
        store.put(NAMESPACE, key, {}, ttl=10)
    [name] = client.list_namespaces(prefix)
    executor = vars(client)["_executor"]
    records = [executor.run_plan(get_item(name, key)) for key in "abc"]
    store.put(NAMESPACE, "b", {}, ttl=None)
    before = [client.get(name, key, with_all_fields=True) for key in "ac"]
    time.sleep(0.005)

    executor.run_plan(refresh_ttls(records))

    after = [client.get(name, key, with_all_fields=True) for key in "ac"]
    assert [new.expires_at_ms > old.expires_at_ms for old, new in zip(before, after, strict=True)] == [True] * 2
    assert [memory.version for memory in after] == [memory.version for memory in before]
    assert client.get(name, "b", with_all_fields=True).expires_at_ms is None


def test_search_covers_more_namespaces_than_one_page(store):
    store.batch([PutOp(("users", f"u{number}"), "k", {"title": f"title {number}"}) for number in range(2300)])
    time.sleep(0.005)
    store.put(("users", "u999"), "newest", {})

    assert store.search(("users",), query="title 998")[0].namespace == ("users", "u998")
    assert store.search(("users",))[0].key == "newest"
    assert len(store.list_namespaces(limit=5000)) == 2300


def test_read_restarts_the_ttl_of_all_records_and_keeps_the_order(store, client, prefix):
    def list_expiry_times():
        [name] = client.list_namespaces(prefix)
        memories = client.list_memories(name, limit=100, with_all_fields=True).memories
        return {memory.id: memory.expires_at_ms for memory in memories}

    for number in range(20):
        store.put(NAMESPACE, f"k{number}", {"title": "tea", "notes": ["train"]}, ttl=10)
    initial_times = list_expiry_times()
    time.sleep(0.005)
    item = store.get(NAMESPACE, "k0", refresh_ttl=False)
    assert list_expiry_times() == initial_times

    for number in reversed(range(20)):
        store.get(NAMESPACE, f"k{number}")

    assert all(time_ms > initial_times[key] for key, time_ms in list_expiry_times().items())
    assert list_keys(store.search(NAMESPACE, limit=2)) == ["k19", "k18"]
    assert store.get(NAMESPACE, "k0") == item


def test_default_ttl_removes_all_records(client, prefix):
    store = RelaymemStore(client, index=INDEX, ttl={"default_ttl": 0.005}, prefix=prefix)
    store.put(NAMESPACE, "temporary", {"title": "tea", "notes": ["train"]})
    store.put(NAMESPACE, "permanent", {}, ttl=None)

    wait_until(lambda: count_records(client, prefix) == 1)

    assert list_keys(store.search(NAMESPACE)) == ["permanent"]


def test_concurrent_puts_of_a_large_value_are_never_mixed(store):
    def put_and_get(number):
        store.put(NAMESPACE, "k", {"text": "abcd"[number % 4] * (50_000 * (1 + number % 4))}, ttl=10)
        text = store.get(NAMESPACE, "k").value["text"]
        return text == text[0] * (50_000 * (1 + "abcd".index(text[0])))

    with ThreadPoolExecutor(4) as executor:
        assert all(executor.map(put_and_get, range(60)))


def test_random_sequence_has_the_results_of_postgres_store_while_the_leaders_are_killed(store, client):
    """It runs last. RELAYMEM_TEST_PROCESS_IDS maps the RESP port of each node to its process id."""
    process_ids = json.loads(os.environ["RELAYMEM_TEST_PROCESS_IDS"])
    clusters = vars(client)["_executor"].discover_topology().clusters
    killed_nodes = []

    def kill_leader(batch_index):
        if batch_index % 101 == 100 and len(killed_nodes) < len(clusters):
            killed_nodes.append(clusters[len(killed_nodes)].leader)
            os.kill(process_ids[str(killed_nodes[-1].address.port)], signal.SIGKILL)

    asyncio.run(compare_sequence(store, SEEDS[0], kill_leader))

    assert len(killed_nodes) == len(clusters)
    assert all(cluster.leader not in killed_nodes for cluster in clusters)
