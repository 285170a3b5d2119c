"""Seeded sequences of operations and a graph, whose results any LangGraph store must reproduce.

They avoid what `PostgresStore` 3.0.5 leaves undefined or gets wrong; see "Differences" in docs/clients/langgraph.md.
"""

import json
import random
import zlib
from dataclasses import dataclass

from langgraph.graph import START, MessagesState, StateGraph
from langgraph.runtime import Runtime
from langgraph.store.base import GetOp, Item, ListNamespacesOp, MatchCondition, PutOp, SearchOp

SEEDS = range(4)
BATCH_COUNT = 500

WORDS = ["tea", "train", "peanut", "jazz", "Berlin", "茶", "cat", "chess"]
LABELS = [["docs", "mem"], [f"u{number:02}" for number in range(14)], ["facts", "prefs"]]
KEYS = ["a", "b", "#c", "é/d", "k" * 300, "unindexed"]


def embed_texts(texts):
    return [[generator.gauss() for _ in range(64)] for generator in map(random.Random, texts)]


INDEX = {"dims": 64, "embed": embed_texts, "fields": ["title", "notes[*]"]}


def generate_batches(seed):
    """A batch has at most one effective put, because the order of equal times is undefined."""
    generator = random.Random(seed)
    for serial in range(BATCH_COUNT):
        batch = [draw_read(generator) for _ in range(generator.choice([0, 1, 1, 3]))]
        if not batch or generator.random() < 0.5:
            namespace, key = draw_namespace(generator, 1), generator.choice(KEYS)
            for _ in range(generator.choice([1, 1, 2])):
                value = None if generator.random() < 0.15 else draw_value(generator, serial, key)
                index = False if key == "unindexed" else None
                put = PutOp(namespace, key, value, index, ttl=generator.choice([None, 60]))
                batch.insert(generator.randint(0, len(batch)), put)
        yield batch


def draw_namespace(generator, min_length):
    length = max(min_length, generator.choice([0, 1, 1, 2, 2, 2, 3]))
    return tuple(labels[int(len(labels) * generator.random() ** 2)] for labels in LABELS[:length])


def draw_value(generator, serial, key):
    value = {
        "title": f"{generator.choice(WORDS)} {serial}",
        "notes": [f"note {serial}.{number}" for number in range(KEYS.index(key) % 3)],
        "rank": generator.randrange(10),
        "labels": generator.sample(WORDS[:2], generator.randrange(3)),
        "a/b~": {"flag": generator.choice([True, 1, None])},
        "padding": "é" * generator.choice([0] * 20 + [9_000, 70_000]),
    }
    return value | ({"topic": generator.choice([*WORDS[:3], None])} if generator.random() < 0.8 else {})


def draw_filter(generator):
    conditions = {
        "rank": generator.choice([3, {"$gt": 4}, {"$gte": 2, "$lt": 8}, {"$lte": 5}, {"$ne": 1}, 3.0]),
        "topic": generator.choice(["tea", None, {"$ne": "tea"}, {"$eq": "train"}]),
        "labels": generator.choice([[], ["tea"], ["tea", "train"], {"$ne": ["tea"]}]),
        "a/b~": {generator.choice(["$eq", "$ne"]): {"flag": generator.choice([True, 1])}},
    }
    return dict(generator.sample(sorted(conditions.items()), generator.choice([0, 0, 1, 1, 2])))


def draw_read(generator):
    kind, refresh_ttl = generator.random(), generator.random() < 0.7
    limit, offset = generator.choice([3, 10, 25]), generator.choice([0, 0, 2])
    if kind < 0.3:
        return GetOp(draw_namespace(generator, 1), generator.choice(KEYS), refresh_ttl)
    if kind < 0.85:
        query = generator.choice([None, generator.choice(WORDS)])
        return SearchOp(draw_namespace(generator, 0), draw_filter(generator), limit, offset, query, refresh_ttl)
    paths = {"prefix": draw_namespace(generator, 0), "suffix": generator.choice([(), (), ("facts",), ("u01",)])}
    conditions = tuple(MatchCondition(*condition) for condition in paths.items() if condition[1])
    return ListNamespacesOp(conditions, generator.choice([None, 1, 2]), limit, offset)


def summarize_result(result):
    """Return the items or namespaces of `result` as short texts, and their scores."""
    elements = result if isinstance(result, list) else [result] * (result is not None)
    scores = [round(element.score, 5) for element in elements if getattr(element, "score", None) is not None]
    return [" ".join(map(describe_element, elements)), scores]


def describe_element(element):
    if not isinstance(element, Item):
        return ".".join(element)
    content = [element.namespace, element.key, element.value, element.updated_at > element.created_at]
    return f"{zlib.crc32(json.dumps(content, sort_keys=True).encode()):08x}"


@dataclass
class Context:
    user_id: str


def build_graph(store):
    """An assistant that answers with the user's two closest memories, and remembers each message."""

    def answer_message(state: MessagesState, runtime: Runtime[Context]):
        namespace, text = ("memories", runtime.context.user_id), state["messages"][-1].content
        items = runtime.store.search(namespace, query=text, limit=2)
        runtime.store.put(namespace, text, {"title": text})
        return {"messages": [("ai", " | ".join(item.value["title"] for item in items))]}

    async def count_memories(_state: MessagesState, runtime: Runtime[Context]):
        items = await runtime.store.asearch(("memories",), limit=100)
        return {"messages": [("ai", f"{len(items)} memories, the newest is {items[0].key}")]}

    builder = StateGraph(MessagesState, context_schema=Context).add_sequence([answer_message, count_memories])
    return builder.add_edge(START, "answer_message").compile(store=store)


async def run_conversations(store):
    graph = build_graph(store)
    answers = []
    for number in range(24):
        message = {"messages": [("user", f"I like {WORDS[number % len(WORDS)]}")]}
        state = await graph.ainvoke(message, context=Context(f"u{number % 3}"))
        answers += [message.content for message in state["messages"][1:]]
    return answers
