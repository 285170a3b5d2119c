# Tokens, TLS and bad input

Nodes listened only on loopback, because nothing identified a client. The measured tables are in [figures of operations](figures-of-operations.md#tokens-tls-and-bad-input).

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
the unread `COMMAND` replies 5.9%, HTTP 4.4%, JSON 2.2% and accepting 1.7%. That reading was wrong: shares of a whole run hide bursts.

## The write stalls

On an idle machine, the write p99 of each second was 3, 20, 33, 3, 3, 27, 26, 14, 3, 59, 3 and 4 ms, so there was more than
one cause. We recorded the leader's loop with timestamps (async-profiler, JFR, every 0.5 ms) and listed the runs of
consecutive samples. Recalls hid the stalls, because the client hedges them on other nodes.

| Burst on the leader's loop | Cause | Fix |
|---|---|---|
| 105 ms when 800 connections close | 130 µs each in code that had hardly run. Part is Netty's table of descriptors, whose removal scans all consecutive ones. The peers' acknowledgements wait behind those events. | Deferred tasks: 0.2 ms in each iteration |
| Up to 69 ms for a pipeline that is never read | `COMMAND`, `GET /` and errors bypass admission, and took both 2 ms parsing phases of every iteration. A write needs several iterations. | After 16 such replies, the connection continues as a deferred task. |
| 40 ms for 3 MiB of text | Parsing | Above 128 KiB, another thread parses, while the connection is paused. |
| 25 ms when the client that never read closes | Each unsent buffer reported a failure, and each closed the channel again, with a new exception. | Close once. |
| 4 to 11 ms at the first refusal of a kind | Class loading and linking | Five bad requests in the warm-up |
| 0.5 ms for each TLS handshake | Key exchange and signature | Each step is a deferred task, and 8 connections are accepted in an iteration instead of 32. |

A fixed slice could fall behind clients that open a connection for each request, so a backlog gets half as much time as the
rest of the iteration. The first version thus answered one 30 ms stall with a 20 ms slice; now the shorter of two iterations
counts. A separate loop for handshakes was rejected without a trial: it must move live channels between loops, and helps
neither closing nor pipelines.

| Write p99 in ms, whole run / worst second; one run each | Bad input | Two bursts of 1,000 handshakes |
|---|---|---|
| Before | 21.4 / 59 | 37.9 / 60 |
| Deferred tasks and background parsing | 11.6 / 38 | |
| Also closing once, the warm-up and the corrected slice | 6.3 / 21 | 18.7 / 44 |
| Also 8 TLS connections in an iteration, and unrelated changes | 5.2 / 10 and 6.7 / 18 | 8.5 / 19 |

The fixes within a row were not timed separately. The leader's young collections take 6 to 18 ms during bad input, against 3
to 5 ms otherwise, which probably explains the remaining worst seconds. The parser holds several copies of a large string.
