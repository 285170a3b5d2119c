# Searches and lists across namespaces

**Problem.** [The LangGraph store](langgraph-store.md) was slower than `PostgresStore` in 9 of 18 operations. A search below a prefix cost one request for each
namespace, and even the search of one user needed a listing of its descendants beside it. The MCP server's recall without a query paged through all memories with equal times.

## Design

| Question | Chosen | Rejected on paper |
|---|---|---|
| The unit | The node walks its 128 name trees, and runs the ordinary recall of each namespace with the ranking's cutoff so far. A prefix with a hash tag walks 8 trees, on the event loop if it has at most four namespaces. | A scan of its own would repeat filters, expiry and pins. One index for all namespaces would need a pin on each from the start. |
| Keeping the best `k` | A namespace stays pinned while it has one of them. Most never do, and take no pin. | Copies can take 100 MB for one request. Fetching by id afterwards is not linearizable. |
| The order of a list | `updated_at_ms`, which compares across clusters and survives a TTL refresh and a reindex | Versions do neither. |
| Ties | Across namespaces by version, because two puts can share a millisecond. In one namespace by id, because a reindex changes the versions of part of a batch. | One rule for both fails one of the two users. |
| Pages | None beyond 1,000. A list continues with a filter on the time. | A cursor that three clients would have to merge across clusters |
| Keywords | Not across namespaces | BM25 scores of different namespaces do not compare. |

A write may give any `updated_at_ms`, and a record does not store when it was written. So a list by time reads every header, about 35 ns each.

## Slots that move

Two clusters answer at different times. The target can answer before its fence and the source after its release, and then neither has the slot. Each reply therefore
states the slots that it covers, once its cluster has taken part in a move. The clients repeat the request unless the replies cover each slot once, and a listing continues a moved slot at its cursor.
A node checks its slot table before and after the scan. The Java client first compared `CLUSTER INFO` before and after each reply, which was also correct and cost a round trip.

The Python client now finds a cluster by the hash of its name in the node ids, and admits a node by its cluster id. The TypeScript client has no list of clusters, so after four failed connections it asks another one.
In one run, a fleet of two clusters got a third, moved 3,001 slots to it, and removed its first cluster, which was every client's only address. A blocking and an asyncio
Python client, the TypeScript client and an MCP server meanwhile wrote and read back, and the blocking and the TypeScript client compared whole listings: 4,988 rounds, no wrong answer and no error. The suite has the same cases with scripted nodes.

## Results

`python python/benchmarks/compare_stores.py`, medians in ms, with everything on 2 of 32 AMD EPYC vCPUs of a busy machine. The runs are hours apart, so compare each pair.
[The store's page](figures-of-interfaces.md#langgraph-store) has all operations.

| Operation | Before | PostgreSQL | With prefix recalls and base64 (0d869a45) | PostgreSQL | 2966185d | PostgreSQL |
|---|---|---|---|---|---|---|
| Search one user | 2.72 | 3.61 | 1.81 | 3.71 | 1.56 | 4.09 |
| Newest of one user | 2.17 | 1.29 | 1.72 | 1.53 | 1.35 | 1.39 |
| Search 100 namespaces | 20.34 | 10.09 | 2.98 | 6.44 | 2.46 | 6.88 |
| Search 1,000 namespaces | 50.36 | 6.81 | 7.82 | 7.21 | 6.89 | 7.48 |
| Newest of 1,000 namespaces | 56.01 | 8.08 | 4.58 | 6.89 | 4.61 | 7.54 |
| List 100 namespaces | 2.58 | 1.28 | 2.35 | 1.15 | 0.96 | 0.80 |
| Batch of 100 puts | 31.19 | 359.59 | 17.76 | 397.92 | 18.58 | 393.64 |

The last column also has a changed method: 1,000 calls of each read warm up the nodes. Sixty had left the listing uncompiled; in a loop of its own it fell from 0.61 to 0.35 ms with the call count alone.
Its code changes were not timed singly. A profile gave normalizing the vector again for each namespace 9% of the search over 1,000; 41% is waiting for the 15 MB of records.

Base64 vectors cut the Python client's CPU for a batch of 1,000 memories of 64 dimensions from 31 to 13 ms.

**Four operations are still slower.**

- A put without a vector, a delete and a get that refreshes a TTL wait for a quorum of disks. A bare `MEM.FORGET` took 0.93 ms on the two vCPUs, a `MEM.GET` 0.20, and one `fdatasync` 0.23.
  **Wrong guess:** that replication explains the whole gap. With two standbys and `synchronous_standby_names = 'ANY 1 (*)'` on the same two vCPUs, PostgreSQL took 2.82, 2.35 and 3.70 ms,
  and the store 3.68, 3.02 and 5.23: 1.3 to 1.4 times as long, instead of 1.6 to 1.8. The store's client uses about 0.2 ms more CPU for a write; the rest was not traced.
- A listing descends all 128 trees on a worker, which takes 0.37 ms for a prefix that no name has, and the client decodes the labels.

With equal warm-ups and 193368ab, the same four were slower: 2.52 against 1.50 ms, 1.80 against 1.09, 2.98 against 2.05, and the listing 1.46 against 1.17. In a run before that commit, the newest of one user
(0.98 against 0.88) and the search of 1,000 namespaces (7.46 against 7.22) were too; both are ties. The client has a fifth to a quarter of each write's time, less than the gap, so no change to it can close that.
A cluster has at least three nodes, so no comparison without replicas is possible.

## A TTL refresh in place was not built

[A later design](ttl-refresh.md) keeps the version in another way.
Deltas of snapshots and the copies of moving slots find changed records by their version, a pin retains records by it, and the version index only appends. A refresh in place would need a log of its own in each,
and the expiry of its old copy must not win during a load. A refresh that also returned the memory would save the store one read, of 0.26 ms with 11 vCPUs. Ordering by time gives the store the right order without it; a tag still holds the put's version for ties.

## The MCP server

A hybrid search ranks the memories with the model's tag. A memory without a valid vector is inserted at its rank in a second search, by keywords alone. Fusing both in the server was rejected on paper, because the
weights need a statistic that only the node has. The earlier matcher listed up to 5,000 memories with their vectors in each recall.

**Wrong guess:** that hybrid search could only add to the vectors. The first run of the MCP tests ranked `Bán laptop` above `Bàn laptop` for the query `Bàn laptop`: folding made them tie, and the newer one got the better keyword rank at twice the weight.
A token with accents is now also a term as written, and equal keyword scores share a rank. LoCoMo was run once, after those two fixes; [the results](figures-of-interfaces.md#mcp-recall-quality) miss the aims of 66% on turns and 78% on facts by 0.8 and 2.1 points.

| Median of alternating calls, ms; nodes of this build, all on 2 vCPUs | This server | That of 1da26b19 |
|---|---|---|
| With a query, 200 memories | 11.7 | 14.9 |
| Without a query, 200 | 6.0 | 5.0 |
| Without a query, 200,000 | 11.4 | 4.1 |

The last two were 5.3 and 6.6 times the release's. The rest is the scan of the headers, which an index by time would remove at a cost to every write.
