# Tokens, TLS and bad input

Nodes listened only on loopback, because nothing identified a client. Current figures are in docs/security.md.

## Tokens (reasoned)

| Option | Outcome |
|---|---|
| Tokens in the replicated log | Rejected: an operator must authenticate exactly when there is no quorum, and a fleet has 80 logs. |
| Signed tokens | Rejected: revocation needs a list anyway. |
| A file of hashes that each node reloads | Chosen. Its cost is that the operator copies the file to each machine. |

A connection keeps its token's hash, not its permissions, so revocation needs no list of connections and costs one map
lookup per request. A node without tokens pays one null check. Access is an allowlist: the backup, compaction, transfer
and replacement endpoints were added afterwards, and needed no code to be restricted to operators.

## TLS

- Nodes use BoringSSL through Netty, because it needs no JIT warm-up on the replica's thread (reasoned; the JDK's engine
  was not measured in a node). Clients use the JDK's `SSLContext`, which needs no native library and also serves
  `HttpClient` and blocking sockets.
- Certificates come from Bouncy Castle. `keytool` would need several processes per node and cannot write a PEM key.
- A wrong certificate would show only as failing handshakes on other machines, so a node does one with itself at start.

The first measurement was useless. Run one after the other at 20,000 requests/s on a busy machine, five nodes took 98 µs
per request without TLS and 86 µs with it: the load average had risen from 12 to 21, and nodes that wait for a core
form larger batches. Running both clusters at the same time gave 28 to 55 µs more per request with TLS, in four pairs.
In the first series, HTTP with TLS also fell behind the rate (16,000 answers/s on 64 connections, p99 7.9 s).

## Bad input

Reading the code for memory that no budget counted found the following. Each was fixed before its test was written, so
the sizes are computed, not observed.

| Gap | Fix |
|---|---|
| Netty's HTTP decoder passes on every request of a 64 KiB read, so 3,600 pipelined `GET /` were answered however full the connection was. | The connection calls the decoder itself, one request at a time. |
| Replies to `/metrics` arrive later, so 2,048 could be pending before any counted. | A connection reads nothing more until an operator request is answered. |
| One unparsed byte kept a 4 MiB input buffer, and counted as one byte. | The capacity counts. |
| 16 KiB of headers can be 4,000 objects, and none counted. | At most 100 headers, whose bytes count. |
| A connection above the limit stayed open for a second, so a flood could take the descriptors reserved for the WAL. | Beyond 64 such connections, the next is closed with its error. |
| A truncated or evicted request was closed without a reason. | Both get an error. |
| An empty line after an HTTP body counted as the start of a request, which then timed out with 400. | Empty lines are skipped first. |
| A follower's forwards beyond the peer queue's 16 MiB were dropped, and became `OUTCOME_UNKNOWN` at their deadline. | From 8 MiB of unanswered forwards, `OVERLOADED` at once. |

Fuzzing found nothing: 4,000 and 15,000 mutations each of JSON bodies and RESP commands with seeds 1 and 2, and a tenth
as many mutated streams on each port. It is a seeded mutator against a running node, which also reaches the engine;
it has no coverage feedback.

The `bad_input` workload raised the other clients' write p99 from 12 to 126 ms. The guess was the 2 MiB vector, whose
million elements were counted for the error message. With the count stopped at 8,192, the p99 was 78 ms and the recall
p99 was worse, so on a machine where other processes took 59 to 71% of the CPU, no gain is shown.

In all four runs, the second in which the 800 connections close had a write p99 of 95 to 258 ms, against 7 to 15 ms in
the third run's seconds without bad input. A CPU profile of the leader's event loop (1,044 samples) does not explain it: closing took 0.9%,
the unread `COMMAND` replies 5.9%, HTTP 4.4%, JSON 2.2% and accepting 1.7%. The cause is open, and needs a wall-clock
profile on an idle machine.
