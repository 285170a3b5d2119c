# Checking recorded histories

## Problem

The promises need a check that cannot share a mistake with the product. It must judge lists and searches exactly, judge
errors that claim a write was not applied, and handle millions of requests. The checker was written from the requirements
and the API's description, by an author who wrote none of the product. It has its own RESP reader, error table and model.

## Options

| Option | Result |
|---|---|
| Search for a linearization | Reasoned, not built. Exponential in the number of concurrent and unknown writes; one short run had 2,366 unknown outcomes. It also ignores the returned `index`, which is a promise itself. |
| Check during the load | Reasoned, not built. A recall cannot be judged until every unknown outcome below its index is resolved, so memory grows during faults, and the check takes CPU from the nodes. |
| **Replay by index, afterwards** | Chosen. Every acknowledgement and recall names its index, so only one order needs testing: against a model for contents, and against the clock for real-time order. |

## Decisions within it

- **Unknown outcomes are resolved by retry**, which removes all branching. If the request-id table were wrong, a second
  application would leave a version that no acknowledgement explains.
- **A write's interval starts at its first attempt that was not refused.** So a refused attempt that was applied shows as
  an index from before that start.
- **Clients cannot see expiry entries.** The model keeps a memory with a TTL, and each reply proves it present or absent
  at an index. All indexes of presence must lie below all indexes of absence.
- **Follow-up recalls.** A replica lags for about a millisecond, so a quarter of the acknowledgements trigger a recall on
  a random node at once. Reasoned; the gain in detection was not measured.
- **Seeds and hashes replace contents.** A history takes 413 bytes per request (305 MB for 739,983).
- **Namespaces are replaced after 2,000 bursts, and the check partitions the file by namespace.** That history is checked
  with a 256 MB heap in 25 s of CPU time, about 30,000 requests per CPU-second.
- **The 2 s bound is measured at the client.** Only recorded stalls of the recorder are subtracted. In the first demo, on
  an oversubscribed machine, that separated 1,226 replies that the recorder may have delayed from 743 that it had not.

## What failed

- `java.net.http.HttpClient` was the first HTTP transport. In the demo's first 20 s the recorder used 21 s of CPU time,
  twice as much as a node, with 2.7 s in that client's selector threads and 8 s in the JIT compilers. It was replaced by
  `HttpURLConnection` in streaming mode, which does not retry a POST. The gain by itself was not measured.
- The demo first sent 2,000 requests/s on any machine. Its six JVMs used 74 s of CPU time in 20 s, half of it for
  compilation, which two cores cannot supply. The rate was then cut to 200 per core. That weakened the test, so it was
  restored; see [cold-start.md](cold-start.md).
- `power-loss load` first stopped at any violation. One late reply in the first round then blocked all later rounds,
  because it stays in the history. It now continues after late replies only; `verify` still fails on them.

## Hitting the handoff

From the first seal to the Raft phase took 55 ms on a loaded machine, and a power cut is accurate to seconds. So a shell
is started in advance, blocked on its input, and sends SIGSTOP to all five nodes when the Raft leader's status leaves
`shadow`. In its first run all five logs ended with the seal, and none had a fence.

## Evidence that it can fail

29 unit tests cover the 20 promises with histories that violate each. On real processes, restoring older disks on all
five nodes, as if they had dropped acknowledged writes, is reported as violations of P1 and P3.
