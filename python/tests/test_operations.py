"""Every operation against the real nodes at RELAYMEM_TEST_ADDRESS, which `./relaymem test` starts."""

import asyncio
import math
import os
import re
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from relaymem import (
    AsyncClient,
    Client,
    Forget,
    Memory,
    Refresh,
    Remember,
    RequestError,
    Update,
    _node,
    generate_request_id,
)
from relaymem._operations import search, search_many
from scripted_cluster import wait_until


def create_vector(*first_components):
    return [*first_components] + [0.0] * (64 - len(first_components))


def list_ids(recall):
    return [memory.id for memory in recall.memories]


@pytest.fixture(scope="module")
def address():
    return os.environ["RELAYMEM_TEST_ADDRESS"]


@pytest.fixture(scope="module")
def client(address):
    with Client(address, timeout_s=60) as client:
        yield client


@pytest.fixture
def namespace():
    return f"usér {uuid.uuid4()}"


@pytest.mark.parametrize("example_index", range(2))
def test_readme_example_prints_its_documented_output(address, capsys, example_index):
    readme = (Path(__file__).parents[1] / "README.md").read_text()
    example, expected_output = re.findall(r"```python\n(.*?)```\s+```text\n(.*?)```", readme, re.DOTALL)[example_index]

    exec(example.replace("127.0.0.1:7401", address), {})

    assert capsys.readouterr().out == expected_output


def test_memory_comes_back_unchanged_from_a_write_and_from_a_batch(client, namespace):
    text = "茶\r\n\0🍵"
    fields = {"tags": ["a b", "é"], "vector": create_vector(0.5, -2.0), "metadata": {"id": 2**70 + 1, "ü": [None, 0.1]}}
    versions = {
        "m1": client.remember(namespace, "m1", text, ttl_ms=600_000, **fields).index,
        "m2": client.write_batch(namespace, [Remember("m2", text, ttl_ms=600_000, **fields)]).index,
    }

    for memory_id, version in versions.items():
        memory = client.get(namespace, memory_id, with_all_fields=True, min_index=version)
        time_ms = memory.created_at_ms
        times = {"created_at_ms": time_ms, "updated_at_ms": time_ms, "expires_at_ms": time_ms + 600_000}
        assert memory == Memory(memory_id, version, text, score=None, **fields, **times)


def test_update_replaces_only_the_given_fields(client, namespace):
    client.remember(namespace, "m1", "text", tags="food", metadata={"a": 1})

    version = client.update(namespace, "m1", text="").index
    assert client.get(namespace, "m1") == Memory("m1", version, "", ["food"], {"a": 1}, None)

    version = client.update(namespace, "m1", tags=[], metadata={}, if_version=version).index
    assert client.get(namespace, "m1") == Memory("m1", version, "", [], {}, None)


def test_failed_condition_rejects_the_whole_batch(client, namespace):
    client.write_batch(namespace, [Remember("m1", "first"), Remember("m2", "second")])

    with pytest.raises(RequestError, match=r"^VERSION_MISMATCH"):
        client.write_batch(namespace, [Forget("m1"), Update("m2", text="changed", if_version=1)])

    assert [client.forget(namespace, "m1").count, client.forget(namespace, "m1").count] == [1, 0]
    assert client.forget_all(namespace).count == 1
    assert client.get(namespace, "m2") is None


def test_repeated_request_id_returns_the_first_result(client, namespace):
    request_id = generate_request_id()
    result = client.remember(namespace, "m1", "text", if_version=0, request_id=request_id)

    assert client.remember(namespace, "m1", "text", if_version=0, request_id=request_id) == result
    with pytest.raises(RequestError, match=r"^REQUEST_ID_CONFLICT"):
        client.forget(namespace, "m1", request_id=request_id)


def test_filter_applies_to_list_search_and_count(client, namespace):
    changes = [
        Remember(f"m{rank}", "text", tags=f"t{rank % 2}", vector=create_vector(1, rank), metadata={"n": 2**60 + rank})
        for rank in range(8)
    ]
    client.write_batch(namespace, changes)
    where = {"tags": {"none": ["t1"]}, "metadata": {"n": {"gt": 2**60 + 1}}}

    first_page = client.list_memories(namespace, where=where, limit=2)
    last_page = client.list_memories(namespace, where=where, limit=2, cursor=first_page.cursor)
    assert (list_ids(first_page), list_ids(last_page), last_page.cursor) == (["m2", "m4"], ["m6"], None)
    similar = client.search(namespace, create_vector(1), where=where, min_score=0.2)
    assert list_ids(similar) == ["m2", "m4"]
    assert similar.memories[0].score == pytest.approx(1 / math.sqrt(5), abs=1e-5)
    assert list_ids(client.search(namespace, create_vector(0, 1), k=1, tags="t0")) == ["m6"]
    assert [client.count_memories(namespace, where=where), client.count_memories(namespace, tags="t1")] == [3, 4]


def test_threads_share_a_client_and_namespaces_of_all_clusters_are_listed(client, namespace):
    names = [f"{namespace}/{index:02}" for index in range(60)]

    def write_and_recall(name):
        client.remember(name, "m1", name)
        return client.get(name, "m1").text

    with ThreadPoolExecutor(8) as executor:
        assert list(executor.map(write_and_recall, names)) == names
    assert list(client.list_namespaces(namespace, page_size=7)) == names


@pytest.mark.parametrize(
    ("fields", "expected_message"),
    [
        ({"vector": [1.0]}, "INVALID_ARGUMENT: vector must have 64 dimensions"),
        ({"vector": create_vector(1e300)}, "INVALID_ARGUMENT: vector cannot be encoded"),
        ({"metadata": {"a": math.nan}}, "INVALID_ARGUMENT: metadata cannot be encoded"),
        ({"text": "\ud800"}, "INVALID_ARGUMENT: an argument cannot be encoded"),
        ({"text": "x" * 70_000}, "TOO_LARGE: text"),
        ({"text": "x" * 20_000_000}, "TOO_LARGE"),
    ],
)
def test_invalid_input_is_rejected_and_the_client_remains_usable(client, namespace, fields, expected_message):
    with pytest.raises(RequestError, match=f"^{expected_message}"):
        client.remember(namespace, "m1", **{"text": "text", **fields})

    assert client.forget(namespace, "m1").count == 0


def test_forget_matching_deletes_only_its_matches(client, namespace):
    client.write_batch(namespace, [Remember(f"m{n}", "", tags=f"t{n % 2}", metadata={"n": n}) for n in range(6)])

    assert client.forget_matching(namespace, tags="t0", where={"metadata": {"n": {"gt": 0}}}).count == 2
    assert client.forget_matching(namespace, tags=["t1"]).count == 3
    assert list_ids(client.list_memories(namespace)) == ["m0"]


@pytest.mark.parametrize(
    "conditions",
    [{}, {"tags": []}, {"tags": ""}, {"where": {}}, {"tags": [], "where": {"tags": {"none": ["a"]}}}],
)
def test_forget_matching_refuses_an_empty_condition(client, namespace, conditions):
    client.remember(namespace, "m1", "text")

    with pytest.raises(RequestError, match="empty"):
        client.forget_matching(namespace, **conditions)

    assert client.count_memories(namespace) == 1


def test_times_are_stored_as_given(client, namespace):
    times = {"created_at_ms": 0, "updated_at_ms": 1_577_836_800_000, "expires_at_ms": 32_503_680_000_000}
    client.remember(namespace, "m1", "", **times)
    client.write_batch(namespace, [Remember("m2", "", **{**times, "updated_at_ms": None})])
    client.update(namespace, "m2", updated_at_ms=times["updated_at_ms"])

    for memory_id in ("m1", "m2"):
        memory = client.get(namespace, memory_id, with_all_fields=True)
        assert {name: getattr(memory, name) for name in times} == times


def test_recall_that_probes_confirm_includes_the_preceding_write(client, namespace, monkeypatch):
    plain_commands = []
    execute_command = _node.Node.execute_command

    def record_command(node, arguments, timeout_s, **options):
        plain_commands.append(arguments[0])
        return execute_command(node, arguments, timeout_s, **options)

    monkeypatch.setattr(_node.Node, "execute_command", record_command)

    for number in range(100):
        saved = client.remember(f"{namespace} {number % 10}", "m1", "text")
        assert client.get(f"{namespace} {number % 10}", "m1").version == saved.index

    assert plain_commands.count("MEM.GET") < 100


@pytest.mark.parametrize("dtype", ["<f4", ">f4", "f8", "f2", "i8"])
def test_numpy_vector_is_stored_as_its_float32_values(client, namespace, dtype):
    vector = (1000 * np.random.default_rng(1).normal(size=(64, 2))).astype(dtype)[:, 0]
    expected_vector = vector.astype("f4").tolist()
    changes = [Remember("batch", "", vector=vector), Remember("bulk", "", vector=vector)]
    client.remember(namespace, "single", "", vector=vector)
    vector[:] = 1

    client.write_batch(namespace, changes[:1])
    client.write_many([(namespace, changes[1])])

    memories = client.search(namespace, vector, with_all_fields=True).memories
    assert [memory.vector for memory in memories] == [expected_vector] * 3


@pytest.mark.parametrize("vector", [np.ones((1, 64)), np.array(1.0), np.full(64, np.nan), np.full(64, "1")], ids=repr)
def test_invalid_numpy_vector_is_refused(client, namespace, vector):
    with pytest.raises(RequestError, match=r"^INVALID_ARGUMENT: .*vector"):
        client.remember(namespace, "m1", "", vector=vector)
    with pytest.raises(RequestError, match=r"^INVALID_ARGUMENT: .*vector"):
        client.write_batch(namespace, [Remember("m1", "", vector=vector)])


def test_bulk_write_exceeds_the_limits_of_a_batch_and_keeps_the_order_of_each_memory(client, namespace):
    names = [f"{namespace}/{index}" for index in range(10)]
    changes = [(name, Remember(f"m{index}", "x" * 2000)) for index in range(250) for name in names]
    changes += [
        (names[0], change) for change in (Forget("m0"), Remember("m0", "", if_version=0), Update("m0", text="a"))
    ]

    results = client.write_many(iter(changes))

    assert [result.count for result in results] == [1] * len(changes)
    assert [client.count_memories(name) for name in names] == [250] * 10
    assert client.get(names[0], "m0") == Memory("m0", results[-1].index, "a", [], None, None)
    assert client.write_many([]) == []


def test_async_client_returns_each_task_its_own_result(address, client, namespace):
    names = [f"{namespace}/{index:04}" for index in range(1200)]

    async def write_and_recall(async_client, name):
        saved = await async_client.remember(name, "m1", name, vector=create_vector(1))
        memory = await async_client.get(name, "m1")
        return memory.version == saved.index and memory.text

    async def run_operations():
        async with AsyncClient(address, timeout_s=60) as async_client:
            assert await asyncio.gather(*(write_and_recall(async_client, name) for name in names)) == names
            assert [name async for name in async_client.list_namespaces(namespace, page_size=99)] == names
            with pytest.raises(RequestError, match=r"^NOT_FOUND"):
                await async_client.update(namespace, "m1", text="")

    asyncio.run(run_operations())

    recalls = client.search_many((name, create_vector(1)) for name in names)
    assert [recall.memories[0].text for recall in recalls] == names


@pytest.mark.parametrize(
    ("where", "expected_ids"),
    [
        ({"or": [{"id": "m0"}, {"metadata": {"n": {"in": (np.int64(2), 9)}}}]}, ["m0", "m2"]),
        ({"and": [{"metadata": {"n": {"ne": 0}}}, {"not": {"id": {"nin": ["m1", "m3"]}}}]}, ["m1", "m3"]),
        ({"metadata": {"list": {"contains": 1}, "absent": {"exists": False}}}, ["m1"]),
    ],
)
def test_logical_operators_select_memories(client, namespace, where, expected_ids):
    client.write_batch(namespace, [Remember(f"m{n}", "", metadata={"n": n, "list": [n]}) for n in range(4)])

    assert list_ids(client.list_memories(namespace, where=where)) == expected_ids


def test_metadata_patch_is_merged_in_a_write_and_in_a_batch(client, namespace):
    client.remember(namespace, "m1", "", metadata={"kept": 1, "removed": 2})

    client.update(namespace, "m1", metadata_patch={"removed": None, "nested": {"a": 1}})
    client.write_batch(namespace, [Update("m1", metadata_patch={"nested": {"b": 2}})])

    assert client.get(namespace, "m1").metadata == {"kept": 1, "nested": {"a": 1, "b": 2}}


def test_refresh_sets_the_ttl_and_keeps_the_version(client, namespace):
    version = client.remember(namespace, "m1", "kept", updated_at_ms=10**12).index

    client.refresh(namespace, "m1", ttl_ms=600_000, if_version=version)
    first = client.get(namespace, "m1", with_all_fields=True)
    client.write_batch(namespace, [Refresh("m1", ttl_ms=900_000, if_version=version)])
    second = client.get(namespace, "m1", with_all_fields=True)

    assert (second.text, second.version, second.updated_at_ms) == ("kept", version, 10**12)
    assert second.expires_at_ms - first.expires_at_ms > 299_000


def test_search_that_is_not_exact_sends_the_flag_and_finds_an_equal_vector(client, namespace):
    vectors = [[1.0] + [0.0] * 63, [0.0] * 63 + [1.0]]
    client.write_batch(namespace, [Remember(f"m{n}", "", vector=vector) for n, vector in enumerate(vectors)])

    assert list_ids(client.search(namespace, vectors[1], k=1, exact=False)) == ["m1"]
    assert list(map(list_ids, client.search_many([(namespace, vectors[0])], k=1, exact=False))) == [["m0"]]
    for exact in True, False:
        plans = search(namespace, vectors[0], exact=exact), search_many([(namespace, vectors[0])], exact=exact)
        assert ["APPROXIMATE" in next(plan)[0].arguments for plan in plans] == [not exact] * 2


def test_prefix_recalls_merge_the_namespaces_of_all_clusters(client, address, namespace):
    names = [f"{namespace}/{number:02}" for number in range(20)]
    for number, name in enumerate(names):
        vector = create_vector(1, number // 2)
        client.remember(name, "m", name, vector=vector, tags=f"t{number % 2}", updated_at_ms=2 * 10**12 - number)
    client.remember(namespace + "x", "m", "another prefix", vector=create_vector(1))
    client.remember("{" + namespace + "}1", "m", "one slot", vector=create_vector(1))

    nearest = client.search_prefix(namespace + "/", create_vector(1), k=7, with_all_fields=True)
    newest = asyncio.run(AsyncClient(address, timeout_s=60).list_prefix(namespace + "/", tags="t1", limit=8))

    assert [(found.namespace, found.memory.text) for found in nearest] == [(name, name) for name in names[:7]]
    assert nearest[2].memory.vector == create_vector(1, 1)
    assert [found.namespace for found in newest] == names[1:17:2]
    assert [found.memory.text for found in client.list_prefix("{" + namespace + "}")] == ["one slot"]


def test_query_ranks_by_keywords_and_order_by_time(client, namespace):
    client.remember(namespace, "m1", "Order ORD-48213 is waiting", vector=create_vector(0, 1), updated_at_ms=2 * 10**12)
    client.remember(namespace, "m2", "Order ORD-51877 was cancelled", vector=create_vector(1))

    assert list_ids(client.search(namespace, query="waits")) == ["m1"]
    assert list_ids(client.search(namespace, create_vector(1), query="order ORD-48213")) == ["m1", "m2"]
    assert list(map(list_ids, client.search_many([(namespace, "cancel"), (namespace, "tea")]))) == [["m2"], []]
    assert list_ids(client.list_memories(namespace, order="updated_at_ms")) == ["m1", "m2"]


def is_refused_definitely(client, namespace):
    """The client reports a refusal after an unanswered attempt as OUTCOME_UNKNOWN."""
    with pytest.raises(RequestError, match=r"^(QUOTA_EXCEEDED|OUTCOME_UNKNOWN)") as refusal:
        client.remember(namespace, "m2", "x" * 1000)
    return refusal.value.code == "QUOTA_EXCEEDED"


def list_requested_namespaces(client, prefix, names):
    """Write to each of `names` first, because a node samples the requests of a busy second."""
    for name in names:
        is_refused_definitely(client, name)
    return [usage.namespace for usage in client.fetch_usage(prefix, by="requests") if usage.requests > 0]


def test_quota_and_usage_cover_all_clusters(client, namespace):
    names = [f"{namespace}/{number}" for number in range(8)]
    for number, name in enumerate(names):
        client.remember(name, "m1", "x" * 100 * number)

    [quota] = [quota for quota in client.set_quota(namespace, max_bytes=1000) if quota.prefix == namespace]

    assert (quota.max_bytes, quota.max_total_bytes) == (1000, None)
    assert quota in client.list_quotas()
    for name in names:
        wait_until(lambda name=name: is_refused_definitely(client, name))
    assert [usage.namespace for usage in client.fetch_usage(namespace, limit=6)] == names[:1:-1]
    # A report omits a node that does not serve at that moment.
    wait_until(lambda: sorted(list_requested_namespaces(client, namespace, names)) == names)
    assert quota not in client.remove_quota(namespace)
