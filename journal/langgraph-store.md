# A LangGraph store on namespaces with one vector for each memory

**Problem.** LangGraph's store searches a prefix of namespaces, gives an item several vectors, refreshes TTLs on reads without reordering, and takes
values and keys of any size. The API has none of these. A 107-line adapter took 862 ms for a prefix of 1,000 namespaces, and returned the wrong order after a refresh.

[Prefix recalls](prefix-recalls.md) have since replaced the client's search of each namespace, which ae49a91e still has.

## Decisions

| Question | Chosen | Rejected on paper |
|---|---|---|
| Namespaces | One for each tuple, with a hash tag over the first two labels, so that a user's search asks one cluster | One for the whole store makes every prefix search one request, but puts all users in one slot and defeats prefix tokens. Without the tag, each search would list descendants in all 80 clusters. |
| Several vectors, large values | Numbered records in one atomic batch | One mean vector changes the scores. |
| Removing an item's earlier records | The batch forgets record `n` with `if_version` 0. If that fails, it is repeated with 16 times as many forgets. | A read before each write costs a round trip, and makes concurrent writers conflict. `forget-all` by tag scans the namespace. |
| Filters | The cluster preselects a superset, and the client decides | Only the cluster: no equality of arrays or objects, 16 comparisons, and nothing on large values. Only the client: ends at the nearest 1,000. |
| TTL refresh | A conditional update that keeps `updated_at_ms`, and a tag with the put's version | An update without a new version needs a new command and cluster version. |

**Order after a refresh.** A list is ordered by version. The time of a row's version is at least the put time of every later row, and for a refreshed row
it is `expires_at_ms` minus the TTL. Paging stops once that bound falls below the last result. Later pages filter on `updated_at_ms`, so they return only rows that matter.

**Prefix search.** The best `k` of each of 1,000 namespaces, with timestamps and so with vectors, would be 15 MB at 384 dimensions. The store asks each for one row, which bounds
its scores, and then searches ten namespaces at a time in full, best first, until no bound can improve the result. That is exact.

## Equality with PostgresStore

conda-forge has no langgraph-checkpoint-postgres, so the suite compares with its recorded results: 4 seeds of 500 batches, and a graph.
Four inserted faults each failed that comparison: a bound without the refresh time, a search of only the first ten namespaces, equality that
ignores values, and a put that leaves old records. Of the package's own `test_store.py`, 31 tests pass, 33 for other distances and vector types were skipped, and the one for SQL migrations cannot apply.
[Its differences](../docs/clients/langgraph.md#differences-from-postgresstore) are from reading its source. Copying them, such as 10 < 9, would return wrong answers.

## Speed

`python python/benchmarks/compare_stores.py ADDRESS POSTGRES_URL`, 384 dimensions, medians of alternating calls in ms. Three replicated nodes face one
PostgreSQL 18 with pgvector and its default HNSW index, which is approximate.

| Operation | Servers on 9 and the client on 2 vCPUs: relaymem | PostgreSQL | All on 2 vCPUs: relaymem | PostgreSQL |
|---|---|---|---|---|
| get | 0.58 | 0.83 | 0.69 | 0.60 |
| get, refreshing a TTL | 2.96 | 2.20 | 4.47 | 2.47 |
| search one user | 3.10 | 4.11 | 2.72 | 3.61 |
| search one user, with a filter | 2.87 | 3.67 | 3.09 | 3.56 |
| search, refreshing 10 TTLs | 4.79 | 4.45 | 5.06 | 3.84 |
| newest of one user | 2.15 | 1.35 | 2.17 | 1.29 |
| search 20,000 items | 3.37 | 6.18 | 3.90 | 6.35 |
| newest of 20,000 items | 2.56 | 10.95 | 2.41 | 10.57 |
| one match of 20,000 items | 11.41 | 14.77 | 11.75 | 14.37 |
| search 100 namespaces | 6.43 | 6.28 | 20.34 | 10.09 |
| search 1,000 namespaces | 19.58 | 6.17 | 50.36 | 6.81 |
| newest of 1,000 namespaces | 26.91 | 6.78 | 56.01 | 8.08 |
| list 100 namespaces | 2.11 | 1.05 | 2.58 | 1.28 |
| put | 1.94 | 5.08 | 3.69 | 8.11 |
| put, two indexed fields | 2.49 | 9.67 | 3.45 | 11.50 |
| put, not indexed | 1.16 | 0.80 | 2.12 | 1.22 |
| batch of 100 puts | 22.02 | 372.03 | 31.19 | 359.59 |
| delete | 1.29 | 0.82 | 1.36 | 0.79 |

The machine had 32 AMD EPYC vCPUs and was busy. Alternating leaves both sides idle between calls: in a loop of its own, at 64 dimensions, `get` took 0.13 ms and a search of one user 0.6.
The listing read a page of 1,000 names in these runs; it now reads only the 100, which was not timed.

**The aim that no operation is slower is not met.** What stands in the way:

- **Prefix searches** cost one request for each namespace, about 20 µs each. Only a list and a search over a prefix inside the nodes remove that.
- **A search of one user** also lists the namespaces below it, through a barrier, and crosses to the pipeline's thread. The same command would remove both.
- **A TTL refresh** is a read and then a replicated write, where PostgreSQL has one statement and one disk. Refreshing in the background would hide it, but
  a process that exits would lose refreshes that it has reported.

A put without a vector and a delete wait for a quorum of disks. A first run had no warm-up of the nodes, and showed 3.3 ms for the newest items of one user. It also spent most of its time maintaining the HNSW index while loading.
