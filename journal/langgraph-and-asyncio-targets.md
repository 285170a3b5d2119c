# The LangGraph store and the asyncio client against their targets

**Problem.** No operation of the store should be slower than LangGraph's `PostgresStore` on the same cores, and `AsyncClient` should reach 80% of a raw redis-py
pipeline on searches and bulk writes. [The last figures](figures-of-interfaces.md#langgraph-store) were one run, with four slower operations, on older code.

**Result.** The first target is missed: three writes are slower than on a PostgreSQL without a replica, and two reads tie. The second is met. No code changed.

## Method

Commit 45447ed5, whose nodes and Python client equal those of 9dee246b. Three nodes, PostgreSQL and the client all ran on the same 2 of 32 AMD EPYC vCPUs, and on one virtual disk.
The machine was overloaded, with a load average near 200. A simulation of idle priority shared the two vCPUs, and at times a test suite shared one. Compare pairs, not runs.

- **relaymem:** `./relaymem cluster up --dir run --nodes 3 --dimension 384 --phase finalized --max-memory 1g`.
- **PostgreSQL** 18.6 with pgvector 0.8.1 and its approximate HNSW index. `fsync` and `synchronous_commit` were on, with `fdatasync`, `shared_buffers=1GB`,
  `maintenance_work_mem=512MB`, `max_wal_size=4GB` and the C locale.
- **Client:** Python 3.11, hiredis, psycopg 3.3.3 with its C extension, and langgraph-checkpoint-postgres 3.0.5 from its repository's commit f393a5415.

## The store

`python python/benchmarks/compare_stores.py ADDRESS POSTGRES_URL` alternates the calls of the two stores. It took 7 minutes, most of them for loading and warming up,
so the second and third run repeated only its timed part, on the same servers, after putting the deleted items back. Medians of each run, in ms:

| Operation | `RelaymemStore` | `PostgresStore`, no replica | Runs in which relaymem is slower |
|---|---|---|---|
| Get | 1.18, 0.86, 0.80 | 1.82, 1.10, 1.05 | 0 |
| Get, refreshing a TTL | 4.81, 4.55, 3.89 | 2.90, 2.82, 2.89 | 3 |
| Search one user | 1.80, 1.87, 2.22 | 4.89, 4.67, 4.47 | 0 |
| Search one user, with a filter | 1.83, 1.87, 1.68 | 4.27, 5.06, 4.02 | 0 |
| Search, refreshing 10 TTLs | 5.33, 4.97, 5.76 | 6.81, 7.43, 10.49 | 0 |
| Newest of one user | 1.58, 1.62, 1.23 | 1.83, 1.83, 1.30 | 0 |
| Search 20,000 items | 3.08, 3.35, 2.68 | 7.49, 8.68, 7.05 | 0 |
| Newest of 20,000 items | 2.46, 2.60, 2.25 | 12.08, 12.88, 12.40 | 0 |
| One match of 20,000 items | 1.94, 1.68, 2.00 | 14.75, 12.89, 20.37 | 0 |
| Search 100 namespaces | 3.45, 2.89, 2.48 | 8.64, 8.52, 7.76 | 0 |
| Search 1,000 namespaces | 8.47, 7.77, 8.48 | 8.67, 8.11, 8.32 | 1 |
| Newest of 1,000 namespaces | 4.12, 4.79, 4.16 | 7.57, 8.58, 10.49 | 0 |
| List 100 namespaces | 1.35, 2.24, 1.48 | 1.15, 2.20, 1.89 | 2 |
| Put | 5.04, 3.57, 3.27 | 11.25, 12.30, 13.74 | 0 |
| Put, two indexed fields | 4.65, 3.31, 3.24 | 16.57, 17.17, 20.47 | 0 |
| Put, not indexed | 4.87, 2.63, 2.36 | 3.60, 1.70, 1.48 | 3 |
| Batch of 100 puts | 29.96, 20.42, 21.17 | 602.48, 620.86, 651.78 | 0 |
| Delete | 5.95, 3.42, 1.74 | 4.48, 2.83, 0.98 | 3 |

The get that refreshes a TTL, the put without a vector and the delete take 1.2 to 1.8 times as long. The listing and the search of 1,000 namespaces are ties.
A first attempt shared both vCPUs with a build, and was ended after three operations: 0.46 against 0.57, 5.71 against 3.09, and 1.76 against 5.25 ms.

## What stands in the way

A separate script called five variants in random order, 300 times for each operation, in three runs. Medians of the runs' medians, in ms:

| Variant | Get, refreshing a TTL | Put, not indexed | Delete | List 100 namespaces |
|---|---|---|---|---|
| `RelaymemStore` | 3.78 | 2.39 | 1.79 | 1.59 |
| The same with the two changes below | 3.72 | 2.26 | 1.64 | 1.49 |
| Its commands on a bare socket, from sending to receiving | 2.84 | 1.63 | 1.31 | 1.02 |
| `PostgresStore`, no replica | 2.69 | 1.56 | 1.06 | 2.00 |
| `PostgresStore`, two standbys, `synchronous_standby_names = 'ANY 1 (*)'` | 3.88 | 2.66 | 2.16 | 1.75 |

- **No change to the Python client can close the gap of the three writes.** The bare round trips, without any encoding, routing or decoding, took longer than `PostgresStore`'s whole call
  in 7 of 9 pairs, and at most 3% less in the others. A write waits for the disks of two nodes, and three nodes share the two vCPUs. A refresh is also a read followed by a write.
- **With equal durability, the store was not slower** in any of the nine pairs: it took 0.78 to 1.00 times as long. [An earlier run](prefix-recalls.md#results) found 1.3 to 1.4; the difference was not traced.
- **This method has two biases.** The nodes get three calls for each of a PostgreSQL's, which probably keeps their caches warmer: the listing wins here, and ties above.
  The replicated PostgreSQL held only 10,010 items, ten of them with vectors. Each delete followed an untimed put of its item.

## Changes that were tried and dropped

In a profile of the put without a vector, the pool of redis-py had 19% of the client's CPU time, encoding the batch 12%, and creating the records 10%. In that of the listing,
the pool had 16% and decoding the names 29%; the profiler inflates the latter's many small calls.

| Prototype | Gain | Verdict |
|---|---|---|
| A list of idle connections instead of `redis.ConnectionPool`, which records metrics and dispatches an event for each call | 0.05 to 0.11 ms of CPU. The put and the delete took 0.07 to 0.16 ms less; the refreshing get between 0.16 less and 0.15 more. | Dropped. It changes no comparison, and the client would need its own connection limit, reconnection and closing. |
| Removing the braces of all names in one `replace` | Not timed by itself. With the list, a listing took 0.00 to 0.16 ms less, which the list alone explains. | Dropped |

## The asyncio client

`python python/benchmarks/compare_pipeline.py ADDRESS`, three times for each dimension, with 5 alternating repeats at 64 and 3 at 1,536. Here the three nodes shared the client's two vCPUs;
[the earlier figures](figures-of-interfaces.md#python-client) gave them nine of their own. The raw pipeline is in requests/s, and the rest are shares of it in the same run.

| Dimensions | 64 | 1,536 |
|---|---|---|
| Writes in a raw pipeline | 19,527; 24,840; 23,877 | 6,365; 7,969; 8,051 |
| `write_many` | 86, 92, 95% | 107, 103, 110% |
| `remember` in 256 tasks | 60, 63, 67% | 122, 111, 100% |
| Searches in a raw pipeline, decoded | 5,861; 5,988; 6,070 | 3,896; 3,519; 4,571 |
| `search_many` | 120, 120, 121% | 129, 146, 131% |
| `search` in 256 tasks | 131, 137, 137% | 153, 154, 171% |
| A raw pipeline that leaves its replies as bytes | 252, 250, 257% | 172, 171, 186% |

Bulk writes and searches exceed 80% in every run. Single small writes from many tasks do not: each costs 37 to 39 µs of the client's CPU, against 13 to 16 in the raw pipeline,
and that time is here also taken from the nodes. With separate cores they had [81 to 86%](python-asyncio.md#reaching-80-on-small-writes), which was not repeated.
