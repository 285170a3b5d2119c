# Figures of the search types, the quotas and the clients

These measurements stood in the reference pages until the manual was limited to one page of current figures. None was repeated on the final code.
Each section names the last commit that changed its figures; the code that was measured is that commit's or slightly earlier.

## Keyword and hybrid search

Commit 67409dda. The command is that of [the engine's page](../docs/internals/engine.md).

`SearchBenchmark` times one engine with k = 10, on 2 of 32 AMD EPYC (Zen 5) vCPUs of a busy machine. Texts have 220 bytes
of words with a Zipf distribution, queries about four words, and vectors 64 dimensions. These are medians in µs.

| Namespaces × memories | `search` by vector | `keywords` | `hybrid` | Index, bytes for each memory |
|---|---|---|---|---|
| 37,500 × 8 | 3.0 | 6.4 | 8.9 | |
| 300 × 1,000 | 10 | 19 | 55 | 290 |
| 1 × 1,000,000 | | 1,700 | 7,100 | |

Indexing takes 8 to 10 µs of CPU for each memory. On 12 of those vCPUs, `bench --workload steady --rate 35000 --set hybrid_search_fraction=1` had a recall p99 of 2.1 ms
and a write p99 of 4.7 ms, in one run of 15 s.

## Approximate search

Commit eeb61266; [its entry](approximate-search.md#results) has the method. On real embeddings, a search found 98 to 99% of the ten nearest memories, and 97%
with a tag that a tenth have.

| For 1,000,000 × 384 | Value |
|---|---|
| CPU time of a search, with the network | 0.36 ms, against 30 to 38 ms for an exact one |
| Building, on one thread of each node that is asked | 35 s. **Searches are exact meanwhile, also after a restart,** so send one to each node before it gets its load. |
| RAM, which counts in `off_heap_bytes` but not towards `max-memory` | 141 bytes a vector (504 at 1,536 dimensions), and up to 2.5 times that while a new index is built |

## Filters

A `forget-all` with conditions took about 0.1 µs for each memory that it tested, and 1 µs for each deletion. A scan reached the request's timeout at about 4 million
memories in one namespace.

## Vector types

Commit 67409dda.

These are shares of the ten nearest `float32` vectors that a search finds. 1,524 questions of [LoCoMo](https://github.com/snap-research/locomo) (Maharana et al., CC BY-NC 4.0) search
its 5,880 turns, embedded by all-MiniLM-L6-v2 with 384 dimensions. `VectorTypeStudy` in the `mcp` module's tests repeats it.

| Recall at 10 | `float16` | `int8` |
|---|---|---|
| As embedded | 99.98% | 99.64% |
| With 1.5 added to one component, as some hosted models have | 99.91% | 98.60% |

Above 128 dimensions, only `float32` has an index, so the other types trade search time for RAM: a search reads all their bits instead of four for each component. `SearchBenchmark 100 1000 1024 clusters` with `-DvectorType`
measured these on 2 of 32 AMD EPYC (Zen 5) vCPUs of a busy machine. A memory has 220 bytes of text, 45 of metadata, and a request id.

| 1,000 memories of 1,024 dimensions | `float32` | `float16` | `int8` |
|---|---|---|---|
| Native bytes of a memory | 5,581 | 2,479 | 1,513 |
| Search, µs | 103 | 450 | 330 |
| Search with a tag that 5% have, µs | 40 | 38 | 31 |
| Applying a write, µs | 8.6 | 4.3 | 3.4 |

A node's resident memory grew by 1,593 bytes for each such `int8` memory, from 100,000 to 500,000 of them, with the postings of one metadata key
(`./relaymem peers search relaymem --namespaces 500 --memories 1000 --dimension 1024 --vector-type int8`, one run).

Up to 128 dimensions, all types have that index, which adds d + 20 bytes to the sizes above. At 64, a memory takes 575 bytes with `int8` instead of 760, and a search of 1,000 takes 9 µs with either.

## Quotas

Commit d86da2c0. The engine alone, on 2 of 32 AMD EPYC vCPUs of a busy machine; [its entry](quotas.md#measurements) has the method.

| Work | Time |
|---|---|
| Applying a write without quotas; with one `max_bytes`; with 4,096; under a distant `max_total_bytes` | 1.7; 1.7; 2.3; 2.1 µs |
| The same while half of all writes are refused by a `max_bytes`; by a `max_total_bytes` | 1.6; 3.1 µs |
| A ranking of a million namespaces by bytes | 0.3 s |
| The pause for a new `max_total_bytes` over a million namespaces | 0.2 s |
| Counting a request, on a loop with 150,000 requests/s | 12 ns |

## MCP recall quality

Commit eeb61266 for the first table, and 4a42a771 for the second. The server's process had about 250 MB resident, and its jar 81 MB.

Through the server with default settings, in percent. No setting of the keyword search or the fusion was tuned on these questions.

| Data (questions) | Measure | `recall` | Keywords alone | Vectors alone |
|---|---|---|---|---|
| LoCoMo facts (1,311) | Share of the evidence among the first 10 | **75.8** | 70.8 | 73.2 |
| LoCoMo turns (1,535) | The same | **65.3** | 60.8 | 49.2 |
| Generated order ids (300) | The right order first | **100** | 100 | 12.3 |

### Vectors alone

The share of questions, in percent, with a correct memory **first / among the first 10**, for the local model:

| Dimensions | Method | LoCoMo facts | LoCoMo turns | XQuAD paragraphs |
|---|---|---|---|---|
| 384 | None, or the full rotation | 45.9 / 80.0 | 20.6 / 52.2 | 86.0 / 98.9 |
| 128 | PCA of the vocabulary | 46.0 / 80.7 | 20.8 / 55.1 | 83.4 / 98.5 |
| 128 | Truncation | 42.9 / 76.6 | 17.5 / 48.9 | 79.0 / 97.5 |
| **64** | **PCA of the vocabulary (the default)** | **44.6 / 79.1** | **20.1 / 56.1** | **77.1 / 96.8** |
| 64 | PCA of 4,739 chat sentences | 43.6 / 78.8 | 17.5 / 52.6 | 71.8 / 95.0 |
| 64 | Truncation | 37.7 / 71.9 | 15.6 / 42.1 | 70.6 / 93.8 |
| 64 | Random projection, one seed | 35.9 / 68.9 | 11.9 / 39.5 | 70.3 / 92.9 |
| 32 | PCA of the vocabulary | 39.6 / 74.1 | 15.8 / 49.5 | 64.5 / 93.6 |
| | Questions | 1,311 | 1,535 | 1,190 |

The standard error is at most 1.4 points, and the method was chosen on these questions. For short personal facts, 64
dimensions cost about one point. For encyclopedic paragraphs they cost nine at the first rank; create such a cluster with
`--dimension 128` or 384.

| Data | Authors | Use |
|---|---|---|
| [LoCoMo](https://github.com/snap-research/locomo), CC BY-NC 4.0 | Maharana, Lee, Tulyakov, Bansal, Barbieri and Fang | Its answerable questions and their evidence labels. Each searches its own conversation: the turns, or the model-generated facts that come with it. |
| [XQuAD](https://github.com/google-deepmind/xquad), CC BY-SA 4.0 | Artetxe, Ruder and Yogatama, from SQuAD by Rajpurkar et al. | The English questions, over all 240 paragraphs |
| [Synthetic-Persona-Chat](https://github.com/google-research-datasets/Synthetic-Persona-Chat), CC BY 4.0 | Jandaghi, Sheng, Bai, Pujara and Sidahmed | `sentences.txt`: the validation set's personas, and a third of its longer turns |

None of this data is in the repository or the default projection. To repeat the study:

```sh
mvn -q -pl mcp -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
java -cp "mcp/target/classes:mcp/target/test-classes:$(cat mcp/target/classpath)" \
  io.relaymem.mcp.embedding.ReductionStudy locomo10.json xquad.en.json sentences.txt
```

`io.relaymem.mcp.RecallStudy locomo10.json`, with the same class path, measures the server. `ProjectionFitter` regenerates the axes.

## LangGraph store

Commit 7d2f07bc.

`python python/benchmarks/compare_stores.py ADDRESS POSTGRES_URL` warms both stores up equally and alternates their calls, at 384 dimensions. Three nodes, one PostgreSQL 18
with its approximate HNSW index, and the client all ran on the same 2 of 32 AMD EPYC vCPUs of a busy machine. Medians of one run, in ms:

| Operation | `RelaymemStore` | `PostgresStore` |
|---|---|---|
| Get | 0.28 | 0.51 |
| Get, refreshing a TTL | 2.98 | 2.05 |
| Search one user | 1.20 | 3.42 |
| Search one user, with a filter | 1.63 | 3.63 |
| Search, refreshing 10 TTLs | 4.03 | 5.09 |
| Newest of one user | 1.25 | 1.28 |
| Search 20,000 items | 3.20 | 6.90 |
| Newest of 20,000 items | 2.83 | 11.95 |
| One match of 20,000 items | 2.09 | 15.97 |
| Search 100 namespaces | 2.58 | 6.81 |
| Search 1,000 namespaces | 7.14 | 7.31 |
| Newest of 1,000 namespaces | 4.42 | 7.15 |
| List 100 namespaces | 1.46 | 1.17 |
| Put | 3.01 | 7.49 |
| Put, two indexed fields | 3.14 | 12.40 |
| Put, not indexed | 2.52 | 1.50 |
| Batch of 100 puts | 15.30 | 335.33 |
| Delete | 1.80 | 1.09 |

Four operations are slower. Three of them wait for two of three nodes, while this PostgreSQL has no replica. A listing descends 128 trees.

## Python client

Commit bac23f92. hiredis more than halved the CPU time of large replies.

`python benchmarks/compare_pipeline.py 127.0.0.1:7401` writes and searches 10,000 memories in 100 namespaces, with Python 3.11 and hiredis.
Three nodes ran on 9 of 32 AMD EPYC vCPUs of a busy machine, and the client on 2. Requests/s, medians of 11 alternating runs at 64 dimensions
(`--repeats 11`; for writes, the slowest of three such measurements) and of 5 at 1,536:

| Dimensions | 64 | 1,536 |
|---|---|---|
| Writes in a raw redis-py pipeline | 46,700 | 21,300 |
| `AsyncClient.write_many` | 40,500 | 25,300 |
| `AsyncClient.remember` in 256 tasks | 38,300 | 22,400 |
| Searches in a raw pipeline, decoded; and left as bytes | 5,900; 22,900 | 4,200; 8,100 |
| `AsyncClient.search_many` | 8,000 | 6,900 |
| `AsyncClient.search` in 256 tasks | 8,700 | 8,400 |

## Stock Redis clients

Jedis left a paused leader after 8 to 13 s, and after 5 to 8 s with a `topologyRefreshPeriod` of 1 s. If the paused node was one of its start nodes, a command could
fail after 12.5 s. redis-py followed the new leader within 3 s after a leader resigned or lost its quorum. `JedisFailoverTest` and `ClientFailoverTest` run these cases.
