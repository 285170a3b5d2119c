"""The load of ClientProcess, for the Python client on the path. It prints each round, and exits at any error."""

import itertools
import sys
import time

import relaymem

NAMESPACE = "python-client"
VECTOR = [1.0] + [0.0] * 63

with relaymem.Client(sys.argv[1]) as client:
    version = 0
    for round_number in itertools.count():
        text, metadata = f"round {round_number}", {"round": round_number}
        fields = {"vector": VECTOR, "metadata": metadata, "ttl_ms": 3_600_000, "if_version": version}
        version = client.remember(NAMESPACE, "m", text, **fields).index
        for memories in (
            [client.get(NAMESPACE, "m")],
            client.search(NAMESPACE, VECTOR).memories,
            client.list_memories(NAMESPACE, where={"metadata": metadata}).memories,
        ):
            assert [(memory.version, memory.text) for memory in memories] == [(version, text)], memories
        print(round_number, flush=True)
        time.sleep(0.01)
