"""Prints the median latency of each operation of `RelaymemStore`, beside LangGraph's `PostgresStore`.

It needs langgraph-checkpoint-postgres, an empty cluster and a PostgreSQL with pgvector, whose store it empties.
Embedding takes no time. The calls of the two stores alternate.
"""

import argparse
import random
import statistics
import time

from langgraph.store.base import PutOp
from langgraph.store.postgres import PostgresStore

from relaymem import Client
from relaymem.langgraph import RelaymemStore

USER_COUNT = 1000
LARGE_NAMESPACE = ("shared", "documents")


def create_value(number):
    return {"title": f"title {number}", "body": f"{number} " + "x" * 200, "rank": number % 10, "serial": number}


def load_items(store):
    for group, user_count in {"all": USER_COUNT, "team": 100}.items():
        for user in range(0, user_count, 20):
            numbers = range(10 * user, 10 * (user + 20))
            store.batch([PutOp((group, f"u{n // 10:04}"), f"k{n % 10}", create_value(n)) for n in numbers])
    for start in range(0, 20_000, 500):
        store.batch([PutOp(LARGE_NAMESPACE, f"k{n}", create_value(n)) for n in range(start, start + 500)])
    store.batch([PutOp(("ttl", "u0"), f"k{n}", create_value(n), ttl=60) for n in range(10)])


def list_operations():
    """Return the number of calls and a function of the store and a random number, by name."""

    def get_user(number):
        return "all", f"u{number % USER_COUNT:04}"

    def put_batch(store, n):
        store.batch([PutOp(("bulk", "u0"), f"k{index}", create_value(n + index)) for index in range(100)])

    return {
        "get": (300, lambda store, n: store.get(get_user(n), "k1")),
        "get, refreshing a TTL": (300, lambda store, n: store.get(("ttl", "u0"), f"k{n % 10}")),
        "search one user": (300, lambda store, n: store.search(get_user(n), query=f"q{n}")),
        "search one user, with a filter": (
            300,
            lambda store, n: store.search(get_user(n), query="q", filter={"rank": 3}),
        ),
        "search, refreshing 10 TTLs": (300, lambda store, n: store.search(("ttl", "u0"), query=f"q{n}")),
        "newest of one user": (300, lambda store, n: store.search(get_user(n))),
        "search 20,000 items": (30, lambda store, n: store.search(LARGE_NAMESPACE, query=f"q{n}")),
        "newest of 20,000 items": (30, lambda store, n: store.search(LARGE_NAMESPACE)),
        "one match of 20,000 items": (30, lambda store, n: store.search(LARGE_NAMESPACE, filter={"serial": n % 9999})),
        "search 100 namespaces": (30, lambda store, n: store.search(("team",), query=f"q{n}")),
        "search 1,000 namespaces": (30, lambda store, n: store.search(("all",), query=f"q{n}")),
        "newest of 1,000 namespaces": (30, lambda store, n: store.search(("all",))),
        "list 100 namespaces": (30, lambda store, n: store.list_namespaces(prefix=("all",))),
        "put": (300, lambda store, n: store.put(get_user(n), "k1", create_value(n))),
        "put, two indexed fields": (
            300,
            lambda store, n: store.put(get_user(n), "k2", create_value(n), ["title", "body"]),
        ),
        "put, not indexed": (300, lambda store, n: store.put(get_user(n), "plain", create_value(n), False)),
        "batch of 100 puts": (30, put_batch),
        "delete": (300, lambda store, n: store.delete(get_user(n), f"k{3 + n // USER_COUNT % 7}")),
    }


def compare_stores(stores):
    # The JIT compiler of the nodes needs some thousand requests.
    for number in range(3000):
        for store in stores:
            store.search(("team", "u0000"), query=None if number % 2 else "q")
            store.put(("warm-up", "u0"), "k", create_value(number), ttl=60)
    for name, (_, run_operation) in list_operations().items():
        for number in range(0 if "put" in name or name == "delete" else 1000):
            for store in stores:
                run_operation(store, number)
    print(f"{'Median, ms':34} {'relaymem':>9} {'Postgres':>9}")
    for name, (call_count, run_operation) in list_operations().items():
        durations_ms = [[] for _ in stores]
        for _ in range(2 * call_count):
            number = random.randrange(10**6)
            for store, samples in zip(stores, durations_ms, strict=True):
                start_s = time.perf_counter()
                run_operation(store, number)
                samples.append(1000 * (time.perf_counter() - start_s))
        # The first half is a warm-up.
        print(f"{name:34}", *(f"{statistics.median(samples[call_count:]):9.2f}" for samples in durations_ms))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address", help="HOST:PORT of a node's RESP port")
    parser.add_argument("postgres_url")
    parser.add_argument("--dimension", type=int, default=384)
    options = parser.parse_args()
    vectors = [[random.gauss() for _ in range(options.dimension)] for _ in range(20_011)]
    index = {
        "dims": options.dimension,
        "embed": lambda texts: [vectors[hash(text) % len(vectors)] for text in texts],
        "fields": ["title"],
    }
    with Client(options.address) as client, PostgresStore.from_conn_string(options.postgres_url, index=index) as peer:
        peer.conn.execute("DROP TABLE IF EXISTS store, store_vectors, store_migrations, vector_migrations")
        peer.setup()
        compared_stores = [RelaymemStore(client, index=index), peer]
        # Building the default HNSW index at the end is much faster than maintaining it.
        query = "SELECT indexname, indexdef FROM pg_indexes WHERE indexdef LIKE '%hnsw%'"
        vector_index = peer.conn.execute(query).fetchone()
        peer.conn.execute(f"DROP INDEX {vector_index['indexname']}")
        for compared_store in compared_stores:
            load_items(compared_store)
        peer.conn.execute(vector_index["indexdef"])
        peer.conn.execute("ANALYZE")
        compare_stores(compared_stores)
