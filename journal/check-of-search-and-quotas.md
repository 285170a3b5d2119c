# An independent check of search, vector types and quotas

Keyword and hybrid search, `float16` and `int8` vectors, prefix recalls, list order, quotas and `CLIENT FORWARD` were built at the same time,
so no test combined them. A model that wrote none of them used them together at c46e3ccd, over HTTP, RESP and the command line.
Each run had three nodes with tokens, at the lowest priority on a saturated machine with 32 AMD EPYC vCPUs. Each ran once. The Python scripts are not kept.

## Method and results

| Run | Compared with | Result |
|---|---|---|
| 3,900 random mutations of 8 namespaces with 70 dimensions, under three quotas, while the vector type changed twice. Then a restart, a compaction, a backup and restore, and two exports and imports. | A model of the contents, BM25, cosine similarity, both prefix rankings and list order; the other nodes; RESP; the answers before each step. Hybrid scores only with other nodes and earlier answers. | No wrong answer among 3,500. Each quota's total equalled the sum of the usage report. |
| Six writers with 140,000 mutations at `--max-memory 2m`, through the handoff, two restarts of the leader and two changes of the vector type | After each write, the exact ids of a keyword search and of a hybrid or prefix recall, on a random node | No wrong answer among 16,000. The total quota refused 765 writes, and the digests were equal. |
| 7,400 pipelined conditional writes with `CLIENT FORWARD ON`, while the leader was killed | The version that a keyword search returns | Each applied once |
| A token for two prefixes, with 8 requested prefixes | Its permissions | No other name or memory in prefix recalls, listings or usage |
| A searched word that was forgotten, and 99 memories that expired | Searches, usage, and the files after `compact` | Not found |
| A request id repeated under each vector type and at a quota of 0; an import that a quota stopped, with `--resume` | The first result; the file | Equal |
| About 100 invalid or extreme requests: 64 KiB of one character, vectors from 1.4e-45 to 3.4e38, wrong JSON types, invalid UTF-8 | | Each error named its cause, and no node stopped |

Seven vectors failed the model's tolerance of 1/250 after an import. That was the model's error: an import into an `int8` cluster rounds a `float16` vector
a second time. Against the exported values, the largest error was the documented 1/254.

## Fixed

The first two came from ordinary sentences. The generated words could not show them, and neither can `ReferenceKeywords`, which shares the product's analyzer.

| Find | Cause | Fix |
|---|---|---|
| `arachide` did not find `allergique à l'arachide`, nor `Brien` `O'Brien` | Every apostrophe counted as a letter, for the sake of the English stemmer | It separates parts, except before `s`, `t`, `d`, `m`, `re`, `ve` and `ll`. Splitting all would make `Don` match `don't`. |
| `Jane Doe` scored `Jane Smith` and `Jane Doe` equally; `UPS delivery` likewise | Stop words were compared by their stems, and `does` and `up` have those of `Doe` and `UPS` | The analyzer decides before stemming. One bit of the term's hash carries that, so queries still use the word cache. |
| `POST /v1/zones` stored the name `1.10` as `"1.1"`. Node, fleet and token files use the same reader. | Jackson converts any scalar to a string | Fractions and booleans are refused. Integers keep their digits, and stay accepted so that an edited file still loads after an upgrade. |

The ranking quality and the search times were not measured again after these fixes.

## Open

- A thousands separator splits a number: `1200.50` matches `1,200.50` only by `50`.
- `int8` exceeds its error bound for subnormal vectors: 2e-43 is stored as 1.78e-43.
- `quota remove` succeeds without a message for a prefix that has no quota, so a typing error goes unnoticed.
- `usage` by requests lists the prefix of a prefix recall as if it were a namespace.
- The first keyword search of 150,000 memories took 7 s with retries, when six ran at once on the saturated machine.
- Not checked: fleets and slot moves, TLS, the Java, Python and TypeScript APIs, and nodes of an earlier release.
