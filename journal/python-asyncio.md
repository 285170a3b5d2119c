# Asyncio and pipelines in the Python client

**Problem.** A model that built an agent on 1da26b19 found three limits. Asyncio code needed threads, at 515 searches/s. Loading took
410 memories/s at 1,536 dimensions, where a raw redis-py pipeline reached 6,500. A search that took over 0.3 s was abandoned and
repeated elsewhere, which cut four clients from 5.8 to 1.9 searches/s.

## One logic for two clients

| Option | Verdict |
|---|---|
| A second client with `await`, written by hand or generated | Reasoned: routing, retries and the rule for `OUTCOME_UNKNOWN` would exist twice, and so would every store. |
| The blocking client as a wrapper of the asyncio one | Reasoned: each call would cross threads twice, probes would need a rewrite, and an `atexit` handler cannot start the thread. |
| Plans: generators that yield lists of requests and receive their replies | Chosen. Each operation, the retry rules and the [LangGraph store](langgraph-store.md) exist once. `gather_plans` runs plans in lockstep, so any composition pipelines. |

Only the transports differ. A single blocking call keeps its own redis-py connection and its probes. Everything else shares one
`CLIENT UNORDERED` connection for each node, on the caller's event loop or, for the blocking client, on a background one. Pipelining on
the blocking connections was rejected on paper: a node stops reading at 32 MiB of unread replies, so a sender that does not read can deadlock.
`redis.asyncio` was not used, because it hides the progress of a transfer and creates a TLS context for each connection.

## Throughput

`python python/benchmarks/compare_pipeline.py ADDRESS`: 10,000 memories in 100 namespaces, three nodes on 9 and the client on 2 of 32 AMD EPYC
vCPUs of a busy machine, medians of alternating runs. The raw pipeline decodes its replies too.

| Requests/s, and their share of the raw pipeline's in the same run | 8d38cb58 | 38153884 | e917aa4f |
|---|---|---|---|
| `write_many`, 64 dimensions | 21,300, 78% | 30,600, 73% | 40,700, 98% |
| `remember` in 256 tasks, 64 | 20,700, 76% | 29,400, 70% | 32,000, 77% |
| `write_many`, 1,536 | 12,500, 113% | | 25,100, 118% |
| `remember` in 256 tasks, 1,536 | 14,200, 129% | | 22,200, 104% |
| `search_many`, 64 | 6,460, 139% | 10,100, 138% | 8,150, 138% |
| `search` in 256 tasks, 64 | 6,530, 141% | 13,800, 189% | 8,650, 146% |
| `search_many`, 1,536 | 4,650, 156% | | 7,470, 156% |

The machine's load and the nodes changed between the columns, so compare the shares.

- **The first version missed the 80% on small writes.** A step was encoded, sent and awaited in turn, as in the raw pipeline, so the extra client CPU added to the time.
  **Wrong guess:** that less CPU would close the gap. Packing with hiredis and cheaper copies (second column) left it at twice the raw pipeline's, and the share fell. Encoding
  the next step while one is in flight, with a window of 1,024 instead of 512, gave 98%. The blocking client does not overlap, because both its threads would need the GIL.
- **Single writes from many tasks stay at 77%** at 64 dimensions. They are bound by 30 µs of Python each, against 13 in the raw pipeline, which has no task, future, routing or retry state. Not creating a `Remember` saved 3.5 µs.
- **Searches beat the raw pipeline** because it uses one node and waits for all replies, while the client spreads over three and decodes meanwhile.
  A pipeline that leaves its replies as bytes is still faster: 18,600/s at 64 dimensions and 8,700 at 1,536. Decoding takes two thirds of the raw pipeline's CPU at 64.
  Decoding lazily would win that comparison and gain users nothing.
- **`write_batch` still sends JSON,** which is all that `MEM.BATCH` takes. Nine digits instead of `repr` cut its client CPU from 52.8 to 31.2 ms
  for 1,000 memories of 64 dimensions. Single calls did not get slower: `get` took 0.145 and 0.139 ms of CPU, `search` 0.223 and 0.170, `remember` 0.371 and 0.432 (one run each).

## Telling a slow request from a dead node

| Option | Verdict |
|---|---|
| A fixed 2.4 s | Reasoned: leaving a paused leader would take that long. |
| A timeout from observed latencies | Reasoned: the first slow search of a client, and a rare one, are still repeated. |
| `PING` on the side | Reasoned: an isolated leader answers it. |
| `CLUSTER INFO` on the side, from 0.1 s on | Chosen. It has `cluster_state`, and nodes of 1da26b19 answer it. A paused node is still left after 0.3 s. |

The shared connection counts silence in timer ticks, not in elapsed time. Otherwise an application that blocks its loop for 0.3 s would repeat all its requests.

## Retries of many requests at once

The budget of 1,024 retries was sized for blocking threads. A pipeline of 1,000 writes would spend it in one round of an election, and a
silent node fails thousands of tasks at once. A pipeline now retries twice as many requests as succeeded in its last round, and at least one. A connection that fails
as a whole uses no budget. On three nodes with TLS on 2 vCPUs, with the leader paused or killed, no request failed: with 256 tasks, with 3,000, and in a `write_many`.

## Mistakes

- A pipeline in an `atexit` handler failed, because `weakref.finalize` had stopped the background loop in its own, earlier handler.
- A local variable kept the loop's thread alive through the traceback of a `BulkWriteError`.
- hiredis was pinned to a release without a build for Python 3.11. The working environment had been created without the pin, so only a fresh installation showed it.

## Input as people save it

`ssl` takes only ASCII as `cadata`, so a comment in a CA bundle raised `TypeError`. The client now extracts the PEM blocks from the bytes, and takes DER too.
OpenSSL compares `node.test.` with a certificate's `node.test` literally, so the server name loses its final dot, while the lookup keeps it.
The Java RESP client already worked with such a name.

## What remains

The client does not measure which nodes are near; it needs `zone`. `AsyncClient` does not probe, so a distant client pays two round trips.
1,024 slow scans on one connection delay that client's other users.

A later attempt at single writes found no hot spot: the largest function has 5% of the profile. Caching each namespace's slot, and removing one generator and two comprehensions, gave medians of 37.8, 37.7 and 35.4 µs of CPU
against 41.4, 40.6 and 36.4 in alternating runs, which is within their spread, and was dropped. At 2966185d `remember` in 256 tasks had 73% of the raw pipeline at 64 dimensions, and `write_many` 113%.

## Reaching 80% on small writes

With faster nodes, the raw pipeline reached 44,000 to 56,000 writes/s at 64 dimensions, and `write_many` too fell to 73 to 80% of it. Both clients' variants are bound by Python.
**Wrong guess** of the earlier attempt: that the profile shows the whole cost. Timing `gc.callbacks` showed 4.7 of 39 µs in the collector, which traverses every object of each request in flight.

| Change | Gain by itself |
|---|---|
| A single request makes its first attempt without a `RetryLoop`, a second coroutine or a nested generator (193368ab) | 41.7, 37.4 and 38.1 µs became 33.4, 34.6 and 33.2 in alternating runs; the collector's share 3.0 instead of 4.8 |
| Flat metadata is copied by `dict.copy`, without `suppress` (a6ba9b68) | A `Remember` takes 1.8 µs instead of 2.8 |
| One UUID for each step of `write_many`, with a counter (a6ba9b68) | Saves a call of 1.2 µs |
| Sending past the connection's queue while that is empty | 31.1 and 32.5 µs against 35.2 and 30.0; dropped |

| Share of the raw pipeline, medians of 5 or 11 runs | Before | 193368ab | a6ba9b68 |
|---|---|---|---|
| `write_many` | 73, 74, 76, 80% | 89, 70, 76, 75% | 87, 99, 96% |
| `remember` in 256 tasks | 72, 67, 70, 68% | 80, 73, 80, 72% | 82, 81, 86% |

The last two columns run the same code for `remember`, so its share is about 80%, and the rest is this machine's noise. The profile is flat; a task, a future and the routing are what the raw pipeline does not pay.
