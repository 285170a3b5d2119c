# OpenAPI, the TypeScript client and the mem0 store

**Problem.** A TypeScript agent had to write its own types, UUIDv7s, retries and failover. mem0 addresses a memory by id alone, so a first adapter put all
users in one namespace, and failed at `topK: 300`, for which mem0 asks for 1,200 results.

## The description

It is a static file. Generating it from the parser's tables would give the field names but no types or limits. Two tests keep it true instead: `OpenApiTest`
compares paths, fields and error codes with those tables, and `openapi.test.mjs` sends values at and beyond each limit, and requires that schema and node agree.
Only the main fields of the status are described.

## The client

| Question | Chosen | Rejected on paper |
|---|---|---|
| Protocol | HTTP through `node:http` | RESP needs a dependency or a parser. `fetch` takes no CA file without a dependency, and does not tell whether a request was sent. |
| Package location | The repository's root | A subdirectory: a plain git URL installs only the root. |
| Listing a fleet | A `count` in an unknown slot, whose redirect names the owner, until all slots are known | A new endpoint would not work with released nodes. |

**A failed attempt.** The health check first had a plain 200 ms timer, and its failure abandoned all of the node's requests. On a starved machine, the test of the retry
budget then counted more attempts than the budget allows. Those retries use none, and were the likely cause. The check now counts ticks, and any response from the node passes it.

`JSON.stringify` drops `undefined` and writes `NaN` as null. A filter would then delete more, and a TTL would vanish, so the client refuses both.

Three nodes with TLS and the client shared 2 vCPUs, at 64 dimensions; one run:

| | Median, ms | Per second with 32 in flight |
|---|---|---|
| `remember` | 4.5 | 2,060 |
| `get`; `search` of 1,000 | 0.64; 0.58 | 3,510; 3,110 |
| mem0 `insert` | 5.8 | 950 |
| mem0 `get`; `search` for 60 of 100 | 0.64; 0.65 | 3,000; 1,210 |

## From an id to a user

| Option | Verdict |
|---|---|
| The user inside the id | mem0 creates the ids. |
| A cache from earlier results | Another process, or a restart, would not find the memory. |
| Asking every namespace | Three million requests for a `get` |
| A directory in 256 namespaces | Chosen. A `get` takes two requests and a write three. Entries are written first and forgotten last, so a crash leaves at most a useless entry. |

A query with only an agent or a run must find the memories that also have a user, so those have a second kind of entry. Such a query reads all of them; it is slow for an agent of many users.
The directory is shared, so a token for one user's prefix is not enough for mem0.

Random operations are compared with the filter and the similarity of mem0's own in-memory store. That store itself does not run in the tests: better-sqlite3 12 downloads its binary,
and 13 crashes on Node.js 20, so an empty package stands in for it. With `client` and no `collectionName`, mem0 3.3.1 names its entity collection `undefined_entities`; the store maps that to the default.
The store has no `keywordSearch` until the nodes have one.
