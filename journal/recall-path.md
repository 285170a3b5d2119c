# One recall path

## Problem

A permitted recall could pass a quiet, a busy, a burst, a worker and an expired queue, and run on its loop, a worker or the overflow
thread. It had its own deadline, a second one in the replica, and a limit of 650 ms in the queue. Long pipelines had three thresholds
(64, 256 and 1,024) in two mechanisms. All of it needed a socket, so the simulator ran none of it.

## Removals

Each pair ran once, on 32 AMD EPYC vCPUs, with five CPUs and four loops for each node unless noted. The noise of a p99 is about 0.5 ms.

| Removed | Last commit with it; removal | Workload | With | Without |
|---|---|---|---|---|
| Burst queue | 3fa213a; e30c2df | 26 s of `main-job` at 600,000/s | Recall p99 10.0 ms, 42 ms in the second of the kill; **3.9% steal time** | 5.3 and 26 ms; 0.7% |
| Overflow thread | e30c2df; f810503 | `steady --saturate`, two CPUs and one loop | 631,043/s, 11.3 µs a request | 486,071/s, 11.7 µs |
| Prefetch across recalls | f810503; 30d0d0c | `steady --saturate`, 8 s | 890,557/s, 19.7 µs a request; 1.2% steal time | 927,406/s, 18.7 µs; 0.7% |
| Prefetch across writes | 30d0d0c; 8c8a792, restored by d993aa8 | `write-only --saturate` | 218,121/s (7f5a77c) | 191,350/s |

- The steal time spoils the first pair: it shows no gain, but cannot exclude a small one.
- **Wrong guess:** the overflow thread did gain on a node with two CPUs of its own. A second loop gains as much, at more CPU time: 650,256/s and
  14.1 µs on c11d4bb, which also has later changes. So the thread stays removed.
- The write prefetch gains 14%, and stays.

The single path raised `steady --saturate` from 882,263/s and 18.8 µs a request (6ebdaf5) to 939,258/s and 17.7 µs (2f82887). That is one run each, and
the rates above scatter almost as much.

## The queue

| Option | Verdict |
|---|---|
| Round robin among namespaces | Not built. With Zipf 0.99, the busiest namespace has 16% of the recalls and would always be served last, which sets p99. An ordered connection would also copy almost every reply to hold it. |
| FIFO with a fixed quantum for each pass | Not built. In a general overload, cold namespaces overtake, so admission control sees no standing queue. |
| FIFO with a share of 0.25 ms plus a quarter of the pass (2f82887) | Chosen. Ordinary traffic stays in arrival order, and an excess occupies one queue entry. Four or more equally heavy namespaces count as a general overload. |

Connections have shares too, which replaces the quiet queue. **Wrong guess:** with equal shares, and the connection's checked first, a
busy namespace filled its connection's backlog. In the simulator, another user of that connection waited 210 ms behind 2,000 recalls of
0.1 ms, as without any share. With the namespace first and twice the base for a connection, the wait is under 3 ms (5552816).

Workers were first reserved for each loop. That was never committed: a node now has a loop for nearly each CPU, so one namespace could have
occupied them all. They share one queue for the node.

Netty encrypts all that is flushed before it returns, so a 60 MB reply now leaves in steps. The first version paced all replies, which
copied those of a deep pipeline once more. Large writes are encoded by the thread that parses them. Neither change was measured alone.

## Long pipelines

[Three designs](pipelines.md) failed because a depth does not tell a bulk pipeline from a stream on an overloaded node. `chaos` keeps up to
512 requests on a connection, and a slow pipeline of 200 must succeed. What differs is the client: after a pipeline it waits, or is stopped by
backpressure, whereas a stream keeps sending.

| Option | Verdict |
|---|---|
| Credit only at the connection's limit of 2,048 | Not built. A pipeline of 500 would fail where one of 5,000 succeeds. |
| Credit only for steps below some duration | Not built. An overloaded node's steps can be short too. |
| A new request cancels all credit | Not built. One command of another thread would fail the pipeline. |
| From 64 requests, a served step earns up to 100 ms, and a request that is read without backpressure cancels 100 ms | Chosen: `PipelineCredit`. It also covers listings, many namespaces and unread replies. |

The cost: a client that refills a window of 256 to 2,047 dependent commands now gets `OVERLOADED` after 1.05 s, where it was slowed down. It cannot be
told from `chaos`. The backlog of a stream that ends is served late instead of being refused. `keepsTheDeadlinesOfAMediumChainWhileAnotherClientWaits`
tested the removed rule; its replacement asserts the same deadline for a client that keeps sending.

`StallDetector` stays, because it closes a socket whose client stops for 10 s, and has no part in a request's deadline.

## What chaos found

`chaos --seed 83445 --duration 60` on 2f82887, on 8 cores at load averages of 30 to 49, had no late reply among 1,496,511. It failed two other promises:

- 255 replies contradicted the view; those examined were `NO_LEADER` from a leader that accepted writes. A write that timed out while it waited for the
  next batch got that error. The single deadline probably exposed this, because a request can now reach the replica with 150 ms left instead of 350. 1d2a88e answers `OVERLOADED`.
- Seven reports of a revived memory were a false alarm. The checker dated what a write found expired one index too early.

`ChaosCommandTest` on cd061a2, at a load average of about 35, had one reply after 2.26 s among 164,472. It was a single HTTP recall, and its node had sent
no reply to that period's requests for 0.69 s shortly before. That is the [known violation](answer-bound.md#what-remains); the old code was not run under that load.
Seeds 83445 and 91733 pass on d374fd4 and 8 quiet cores.

## What the simulator found

- With half of the request memory in use, every connection with a blocked request was paused. A small stream aged in its socket and was answered after
  2.3 s. Only connections above their share now pause (de316f8). The first guess, that backpressure kept the credit for too long, changed nothing.
- Seed 32835, the one failure in 130,000 on d374fd4: a request that was read just before a suspension ended got the credit for all of it. A real connection
  resumes its recalls before it reads, but `ClientSession` no longer relies on that.

## Large writes

A 4 MB batch is one entry, so no scheduling lets another write pass it. Only their frequency can be limited.

| Option | Verdict |
|---|---|
| Delay the start | Not built. Later writes of the namespace must then wait too, and use up their timeouts. |
| Refuse above a rate | Not built. A bulk load must get backpressure, not errors. |
| Delay the reply (de32db7) | Chosen. It slows only a client that waits for its replies, and counts on each loop separately. |

`noisy-user` at 35,000/s, one run each. Cells have the other users' recall and write p99 in ms.

| Code | Whole run | Counts | 4 MB batches | Lists | Expiry |
|---|---|---|---|---|---|
| f513f7e, with a TTL instead of an expiry time | 18.0; 82.4 | 3.8; 7.0 | 55.6; 129 | 3.9; 7.8 | 4.6; 6.9 |
| 2f82887, the single path | 10.8; 36.6 | 3.5; 7.7 | 18.8; 48.9 | 3.0; 5.3 | 3.7; 7.8 |
| c11d4bb, with the throttle and with probes | 2.7; **18.6** | 3.3; 8.3 | 2.5; 30.3 | 1.8; 5.1 | 1.3; 8.8 |

**Writes still miss 15 ms.** Half the rate would probably pass the whole run, but only by making the same delays rarer, and its replies would take over a
second. The delay itself falls only if a large entry is sent, synced and applied in pieces between other writes.
