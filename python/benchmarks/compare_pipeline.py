"""Prints the throughput of searches and bulk writes through `AsyncClient`, beside a raw redis-py pipeline.

Both start from NumPy vectors and Python values, and end with decoded texts, scores and metadata. The runs alternate.
"""

import argparse
import asyncio
import json
import statistics
import time

import numpy as np
import redis

from relaymem import AsyncClient, Remember, generate_request_id

PIPELINE_LENGTH = 1000
TASK_COUNT = 256
TEXT = "x" * 200


def connect_leader(address):
    host, port = address.rsplit(":", 1)
    node = redis.Redis(host, int(port), protocol=2)
    dimension = json.loads(node.execute_command("MEM.STATUS"))["dimension"]
    leader_host, leader_port, *_ = node.execute_command("CLUSTER", "SLOTS")[0][2]
    return redis.Redis(leader_host.decode(), leader_port, protocol=2), dimension


def execute_pipelines(leader, commands):
    replies = []
    pipeline = leader.pipeline(transaction=False)
    for command in commands:
        pipeline.execute_command(*command)
        if len(pipeline) == PIPELINE_LENGTH:
            replies += pipeline.execute()
    return replies + pipeline.execute()


def create_command(namespace, key, vector, metadata):
    options = "TEXT", TEXT, "TAG", "a", "VECTOR", vector.tobytes(), "META", json.dumps(metadata)
    return "MEM.REMEMBER", namespace, key, "REQID", generate_request_id(), *options


def decode_rows(reply):
    return [
        (key.decode(), text.decode(), [tag.decode() for tag in tags], json.loads(metadata), float(score))
        for key, _, text, tags, metadata, score in reply[2]
    ]


async def run_tasks(items, send_request):
    async def drain_items(iterator):
        return [await send_request(*item) for item in iterator]

    iterator = iter(items)
    await asyncio.gather(*(drain_items(iterator) for _ in range(TASK_COUNT)))


async def compare_clients(address, namespace_count, memory_count, repeat_count):
    leader, dimension = connect_leader(address)
    vectors = np.random.default_rng().normal(size=(memory_count, dimension)).astype("<f4")
    searches = [(f"benchmark-{index % namespace_count}", vector) for index, vector in enumerate(vectors)]
    rows = [(namespace, f"m{index}", vector, {"index": index}) for index, (namespace, vector) in enumerate(searches)]

    async def write_raw():
        execute_pipelines(
            leader,
            (create_command(*row) for row in rows),
        )

    async def search_undecoded():
        return execute_pipelines(leader, (("MEM.SEARCH", name, "VECTOR", query.tobytes()) for name, query in searches))

    async def search_raw():
        return [decode_rows(reply) for reply in await search_undecoded()]

    def remember_row(namespace, key, vector, metadata):
        return client.remember(namespace, key, TEXT, tags="a", vector=vector, metadata=metadata)

    def create_changes():
        for namespace, key, vector, metadata in rows:
            yield namespace, Remember(key, TEXT, tags="a", vector=vector, metadata=metadata)

    async with AsyncClient(address) as client:
        groups = [
            {
                "write, raw pipeline": write_raw,
                "write_many": lambda: client.write_many(create_changes()),
                f"remember, {TASK_COUNT} tasks": lambda: run_tasks(rows, remember_row),
            },
            {
                "search, raw pipeline": search_raw,
                "search, raw and undecoded": search_undecoded,
                "search_many": lambda: client.search_many(searches),
                f"search, {TASK_COUNT} tasks": lambda: run_tasks(searches, client.search),
            },
        ]
        print(f"{dimension} dimensions, {memory_count} memories in {namespace_count} namespaces")
        for variants in groups:
            await print_rates(variants, memory_count, repeat_count)
        await asyncio.gather(*(client.forget_all(namespace) for namespace in dict(searches)))


async def print_rates(variants, request_count, repeat_count):
    """The first run of each variant is a warm-up, and the first variant is the baseline."""
    samples = {name: [] for name in variants}
    for _ in range(1 + repeat_count):
        for name, run_variant in variants.items():
            start_s, start_cpu_s = time.perf_counter(), time.process_time()
            await run_variant()
            samples[name].append((request_count / (time.perf_counter() - start_s), time.process_time() - start_cpu_s))
    baseline = None
    for name, runs in samples.items():
        rates, cpu_times_s = zip(*runs[1:], strict=True)
        rate = statistics.median(rates)
        baseline = baseline or rate
        cpu_us = 1e6 * statistics.median(cpu_times_s) / request_count
        spread = f"({min(rates):.0f} to {max(rates):.0f})"
        print(f"{name:28} {rate:7.0f}/s {spread:18} {rate / baseline:5.0%} {cpu_us:6.1f} µs of client CPU")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address", help="HOST:PORT of a node's RESP port, in a cluster that is not part of a fleet")
    parser.add_argument("--namespaces", type=int, default=100)
    parser.add_argument("--memories", type=int, default=10_000)
    parser.add_argument("--repeats", type=int, default=5)
    options = parser.parse_args()
    asyncio.run(compare_clients(options.address, options.namespaces, options.memories, options.repeats))
