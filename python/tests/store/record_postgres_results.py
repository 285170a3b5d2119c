"""Records the results of LangGraph's `PostgresStore` in `scenarios`, for the tests to compare with.

It needs langgraph-checkpoint-postgres, and a PostgreSQL with pgvector and the C locale, whose store it empties.
"""

import asyncio
import gzip
import json
import sys
from pathlib import Path

from langgraph.store.postgres import PostgresStore

from scenarios import INDEX, SEEDS, generate_batches, run_conversations, summarize_result

with PostgresStore.from_conn_string(sys.argv[1], index={**INDEX, "ann_index_config": {"kind": "flat"}}) as store:
    store.setup()
    results = {}
    for seed in SEEDS:
        store.conn.execute("TRUNCATE store CASCADE")
        results[seed] = [list(map(summarize_result, store.batch(batch))) for batch in generate_batches(seed)]
    store.conn.execute("TRUNCATE store CASCADE")
    results["graph"] = asyncio.run(run_conversations(store))
Path(__file__).with_name("postgres-results.json.gz").write_bytes(gzip.compress(json.dumps(results).encode(), mtime=0))
