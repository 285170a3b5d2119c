# Slow scans inside a shared client

## Problem

The docs recommend one client for a process. In 1da26b19, 40 filtered counts a second on a namespace of a million memories raised the recall p50 of
that client's other users from 0.8 ms to over 2 s. There were four shared resources:

| Resource | How the scans took it |
|---|---|
| The concurrency limit of each node | Their `OVERLOADED` halved it down to 64, and they then held those slots for seconds. |
| One FIFO queue for all recalls | Everything waited behind them. |
| `maxPendingRequests` and the retry budget | Once these were used up, writes failed too. |
| One hedge delay, from the median of all recalls | Every long scan was overdue, so it ran on two nodes. |

## Options

| Option | Decision |
|---|---|
| A limit and a queue for every namespace | Reasoned: a table of millions of entries, and a lookup for each of a million requests a second, for a rare case. |
| Classes by the request's form, such as "has a filter" | Reasoned: a filter on 100 memories is cheap, and a plain search of a million is not. It remains only as a hint against hedging the first scan. |
| Classes by the refusal's text | Reasoned: a scan that expired in the queue has the same text as a node's overload, and the refusal comes 2 s late. |
| **Measure which namespaces have slow scans, and give only those their own queue and limit** | Chosen. A table of 512 slots; gets and writes never consult it. |

- **The limit follows the latency, not the refusals.** It aims at 0.6 s on the nodes, so that few scans reach the nodes' timeout.
- **Newest first** (reasoned). With a FIFO queue and a timeout of 10 s, every scan under overload would start just before its deadline.
- **No hedge delay for each namespace, but no hedge at all.** A search and a count of one namespace differ by a factor of 16, so no delay fits both.
  A silent node is still detected through the gets that check its liveness.

## Wrong guess: that latency identifies a slow scan

b0bc8ddc classed a namespace as slow after one scan that took over 10 ms and the hedge delay. Under any backlog, that is true of ordinary namespaces.
At 100,000 requests/s on a busy machine, the boxed lookups in its `HashMap` were then 7% of the generator's CPU. On 32 cores at 700,000/s, requests
piled up while p50 stayed at 2 ms. A queue that serves the newest first does that, though it was not isolated from [the repeats](hot-namespaces.md).

Since dbdf3b7b, a namespace becomes slow only if a recall that was *sent* that much later has been served first, and since 2e9a9a84 on the same connection. Waiting in a node's queue cannot cause that.

## Result

Three nodes with the settings of 4-core machines, a namespace of a million memories, and the filter `{"metadata":{"author":{"gt":6,"lt":8}}}`, which has no index.
One run each against the same nodes, on 20 of 32 AMD EPYC vCPUs at a load average of 115, so the p99 says little. The new client is that of 28f5f1ee.

| | Client of 1da26b19 | New client |
|---|---|---|
| 8 concurrent counts alone: successes/s; the nodes' answers/s | 9.0; 21.2 | 15.0; 15.6 |
| 40 counts/s beside 3,500 requests/s: the other users' recall p50, p99 | 2,589, 5,603 ms | 1.06, 13.0 ms |
| The same: counts that succeed each second; refusals by the nodes each second | 12.0; 167 | 16.1; 0.4 |

At 314b075f, on 12 vCPUs that ran nothing else: 8 concurrent counts alone reached 23.5/s. With 40/s offered beside 3,500 requests/s of the same client, 23.0/s succeeded, and the other users had a p99 of 3.3 ms for recalls and 7.9 ms for writes.

## Open

- A client that has never scanned a namespace, and has no later request on that connection, still hedges its first long scan.
- A flood of *cheap* requests to one namespace shares the node's limit and the queue with all others. So do writes.
