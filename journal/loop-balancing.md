# Which loop serves a connection

## Problem

A connection stayed on the loop that accepted it, and the number of loops was fixed. That failed at both ends. At saturation one loop per node took 11.7 µs a request and
four took 18 ([recall path](recall-path.md)), so the default was a compromise of three client loops on five CPUs. And a few busy connections could share one loop while another was idle.

## Options

| Option | Verdict |
|---|---|
| Only the client concentrates its requests on one connection | Not enough. Seven client threads then land on three loops by the order of their connects, and stock clients cannot be changed. |
| One loop for all sockets, which passes recalls to helper threads | Not built. It is the removed overflow thread. Parsing and sending would stay on one thread, which would be full at about 300,000 recalls/s (estimated). |
| One thread that runs several event loops while they are quiet | Not built. Netty binds an event loop to its thread, and blocking would need nested epoll sets. |
| Move a connection with its open requests, whose replies the old loop forwards | Not built. Reply order, the limits on unsent bytes and closing would all span two threads. |
| **Move a connection when it has no open request** (e249ca99) | Chosen. No request has two loops, so the scheduler is unchanged. |

A pipelining client always has open requests, so the node stops reading it. That costs its next requests one write latency on a leader, and less on a follower. The pause must not last through an election
or a long scan, so it ends after 10 ms without a reply, and the next attempt waits twice as long.

The budget for unfinished requests was divided among the loops. Packed connections would have had a third of it, so the loops now share it.

Netty reports no `channelInactive` for a channel that closes between two loops (read in its source). The move releases such a connection itself.

## Wrong guesses

- **CPU time as the load.** While other processes used the same cores, a packed loop was runnable most of the time but got 31% of a CPU. It looked idle, and recall p50 was 424 ms against 86 ms without
  packing. The load is now the wall-clock time of the iterations (b215432d).
- **That packing would save much under load.** It saves wake-ups of client loops, and the replica's loops then iterate more often.

`steady --rate 160000 --node-cpus 0 --io-threads 4`, 10 s, on 12 of 32 AMD EPYC vCPUs of a busy machine, one run each. 90% of the recalls took the barrier. b215432d has the switches, and 62733eb6 removes them.

| Policy | CPU per request, µs | Wake-ups of client loops, replica loops, 1,000/s | Recall p50, p99, ms | Write p99, ms |
|---|---|---|---|---|
| No moves (`-Dx.off=true`) | 45.7 | 26, 13 | 2.42, 8.8 | 13.8 |
| **Moves** | 44.6 | 14, 14 | 2.37, 7.7 | 10.5 |
| Moves, but never to the replica's loop (`-Dx.first=1`) | 46.9 | 18, 14 | 2.30, 7.8 | 10.7 |

The gain is at low rates, where the replica's loop takes all connections and a request crosses no thread. `steady --rate 3500 --io-threads 4` with 100 memories in each namespace, five nodes on 3 vCPUs of that machine, alternately:

| Policy | CPU per request, µs | Recall p50, ms | Write p50, ms |
|---|---|---|---|
| No moves | 473, 449 | 0.62, 0.68 | 3.3 in the first run |
| **Moves** | 393, 421 | 0.51, 0.66 | 2.0, 2.3 |

## A minimum time between iterations: no gain

A loop slept until 0.4 ms after the start of its last step, so that neither a packet nor a task woke it. The same setup, with a later client that probed 95% of its recalls. This switch was not committed.

| Loops that sleep | CPU per request, µs | Write p50, ms | Steal time, % |
|---|---|---|---|
| None, under a profiler | 38.0 | 5.7 | 0.4 |
| The replica's | 36.1 | 6.0 | 1.0 |
| All | 38.0 | 7.7 | 2.2 |

A busy loop already iterated only about 2,000 times a second, so there was little to merge. It would also slow a closed-loop client with few requests in flight.

## One loop for each CPU

On 32 idle AMD EPYC vCPUs, c51e7d87 ran `steady` at 700,000 requests/s with all 15 client loops at 79% on average, and the busiest at 95%, while 10 of the nodes' 25 cores were idle. The replica's loop, the apply threads and the WAL
together used 0.7 of the two cores that each node reserved for them. In `main-job`, the 12 loops that survive the kill could not carry that rate, and latency never recovered.

An unused loop now costs nothing, so from four CPUs on a node has one loop for each (255a0e79). With three CPUs, a third loop would only dedicate the first to the replica.

## A queue that stayed

On those 32 vCPUs, `main-job` at 700,000 requests/s with three client loops had a constant recall p99 of 120 ms, which fell to 5 ms when the restart redistributed the connections. Reading the balancer gave three causes; the run did not log its moves.

| Cause | Change |
|---|---|
| A saturated loop measures 100% whatever its demand. With three or four connections on it and 70% on the others, no move gained the required 10%. | A saturated loop moves a connection for any gain (a12acaad). |
| A move gave up after 200 ms, or after 5 ms without a reply, and then waited up to 30 s. Both are normal under overload. | The limits are 400 ms and, on a saturated loop, 200 ms plus twice its queue's delay. The wait is at most 5 s. |
| Loops were packed up to 55% and spread from 70%, which left little room for a quarter more load and the leader's work. | 45% and 60%, and 30% for the replica's loop. Packing under load had gained only 2% (5fea36ca). |

**These changes did not end it.** a832c0be, with five loops, again had a constant recall p99 of 100 to 120 ms, at 450,000 requests/s through the barrier, until the leader was killed. So the causes above are possible ones, and not the proven one.
Three runs on 12 vCPUs at 150,000 to 300,000 requests/s, with five loops and without probes, did not reproduce it. At most 0.01% of any node's recalls took over 64 ms there, by `request_duration_seconds`.
A node made 9 to 52 moves in 35 s; the last twelve of each paused a connection for at most 32 ms. That histogram, read on each node during the slow state, would tell a slow loop or a lagging follower from the client.

The first limit of a move was 1 s. `chaos --seed 4242 --duration 20 --io-threads 4 --rate 1500 --background-rate 4000`, with five nodes on three busy vCPUs, then passed 27 of 28 promises: one reply of 342,739
took 2,002 ms. Whether a move delayed it is unknown, but a pause of 1 s and a timeout of 1.4 s could exceed the bound, and 400 ms cannot. That run was not repeated.

## Result

`main-job` on 32 idle AMD EPYC vCPUs, one run each. The second row has five loops for each node, but not the changes of the last section. It also has a later client, which sends most recalls through the barrier at these rates, and
changes to replication, so no gain belongs to the loops alone.

| Build | Requests/s | Recall p99, ms | The same in the 10 s after the kill | CPU per request, µs |
|---|---|---|---|---|
| c51e7d87 | 700,000 | Over 1% were not sent | Over 700 | 21.7 |
| 48b0d8b2, with two changes to replication | 700,000 | 10.1 | 12.9 | 25.5 |
| The same, for 30 s | 850,000 | 14.1 | 88 in its first second, then at most 15 | 22.8 |

## What stands in the way

- One connection uses at most one loop, and balance is only as fine as the connections. A client with a high rate must use several.
- The client loops cost 14 to 17 µs a request in these runs, and the engine's recalls are 8 to 10 of them, mostly cache misses. See [the cost of a recall](recall-cost.md).
- At 900,000 requests/s, 20 client loops ran for 13.0 cores and waited for a CPU for 3.7, so the nodes now use their CPUs: 20.6 of 25. Only less CPU for each request raises the rate further.
- The thresholds were not tuned.

## Connections with single requests

`many-clients` was slower than in 1da26b19, and faster with three loops than with five. Its four client loops were each about 57% busy, so none was packed. But a limit of 60% suits batches of 0.7 ms. A loop whose connections
send one request of 30 µs at a time has short queues at 90%, and its requests then share the wake-ups. Such loops are now packed up to a sum of 100%, and spread from 90% (e682965b).

Saturation, with the variants [alternating within a run](applying-beside-recalls.md#method):

| Machine | Packed up to | Thousands/s | Nodes' µs |
|---|---|---|---|
| 12 shared vCPUs | 45%; **100%** | 99; 128 | 61; 51 |
| 32 vCPUs | 45%; **100%**; 130% | 314; 316; 337 | 56; 54; 50 |
| 32 vCPUs, a later build | **100%**; 150% | 337; 361 | 49; 45 |

1da26b19 had 281,000 to 328,000 in earlier runs, not beside these. The higher limits win in this closed loop, but they saturate a loop until it spreads again. In an open loop that would build a queue every second (reasoned), so they were not taken.
Spacing the write batches but not the rounds gave 336,000 against 316,000 in one run, and 354,000 against 361,000 in the other.

**Twice the release is out of reach here:** the generator takes 20 µs a request, which is all of its seven CPUs at 350,000/s.
