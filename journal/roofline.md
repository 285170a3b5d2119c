# Where the CPU time goes

## Problem

The goal is the whole fleet's peak, 280,000 requests/s, on one cluster with 8 cores. The mean load of a cluster is only
3,500 requests/s, but traffic is uneven, so the peak is the target. An estimate from single steps allows 6 µs of CPU per
fully batched request: 2.5 to scan, 2.5 to parse, gather and send, and 1 for the writes of five replicas.

## Profile

`steady` at saturation on 8 AMD EPYC vCPUs costs 16.4 µs. The shares below are from async-profiler on a saturated run
shortly after `baseline`, beside other load; the times scale them to 16.4 µs.

| Part | Share | µs | Estimate, µs | Main cost |
|---|---|---|---|---|
| Vector scan and rescoring | 20% | 3.3 | 2.5 | Loading 76 KB of int8 blocks for each search |
| Other recall work and reply encoding | 26% | 4.3 | 2.5 with the next row | Cache misses on ten scattered records |
| Sockets and parsing | 16% | 2.6 | | System calls |
| Applying writes, five times | 16% | 2.7 | 1 with the next two rows | About 5 µs a write and node, in dependent cache misses |
| WAL thread | 6% | 0.9 | | fsync |
| Consensus | 5% | 0.8 | | |
| JIT compiler, snapshots, collection, the rest | 11% | 1.8 | 0 | |

## What was tried

| Change | Gain | Entry |
|---|---|---|
| Compiler flags and class initialization | At 60,000 requests/s, with the other changes: recall p99 4.1 to 5.5 ms, against 13.9 ms for `baseline` in a run between them; write gap at the handoff 10 to 31 ms, against 108 ms | [cold-start.md](cold-start.md) |
| Asking all peers in a barrier | A quarter less median latency, for 5% more CPU | [read-barrier.md](read-barrier.md) |
| int8 first pass | 1.2 to 2.9 times faster than float32 | [engine-vector-scan.md](engine-vector-scan.md) |
| io_uring, spinning, direct I/O, partitioned threads | Lost | [event-loop-waiting.md](event-loop-waiting.md), [storage-io.md](storage-io.md), [threads.md](threads.md) |
| Namespace affinity, Agrona, word-at-a-time decimals, smaller log chunks, a prefetch before table splits | Not measured separately | [client-routing.md](client-routing.md), [engine-native-access.md](engine-native-access.md) |

Half of the tuning runs were wasted because simulator runs shared the machine. The report's "other processes" line shows
this; read it first.

## What remained after the first round

1. **Cold JVMs.** They limit `main-job` on 8 cores and break the 2 s bound on fewer. Try an ahead-of-time cache, and a
   warm-up through the real request path before the ports open.
2. **The write path.** Writes alone saturate at 100,000 to 125,000 a second, with the leader's one thread and its
   collections as the limit. That caps the default mix below 700,000 on 32 cores. Prefetch across a batch of entries, and
   drop the parsed request once it is encoded.
3. **Wake-ups.** Below saturation, a node wakes about 2,800 times a second, so the cores are busy before the load needs them.
4. **Overload.** Goodput in a storm is 68% of saturation, and failures continue for 7 s after it.

## Second round

The wrong guess was that the tail came from the protocol. It came from the machine.

| Change | Gain | Entry |
|---|---|---|
| Event loops on their own CPUs, and compiler threads off them | Halves p99 in ordinary seconds; `main-job` holds 200,000/s | [cpu-pinning.md](cpu-pinning.md) |
| Smaller compilation units | A third less compiler time | [cold-start.md](cold-start.md) |
| Prefetching across a batch of writes, 4-bit first pass | Applying a write: about 4.3 to 2.6 µs | [engine-vector-scan.md](engine-vector-scan.md) |
| Commits from barrier replies | Recall p99 4.7 to 3.8 ms | [read-barrier.md](read-barrier.md) |
| A concurrency limit in the client | Recovery from a storm in 1.2 s | [client-routing.md](client-routing.md) |
| Fewer request-id evictions for each write | Removes a doubling of p99 after ten minutes | [measurements.md](measurements.md) |
| Log chunks zeroed in the background, and a ring of namespace fingerprints | Within the noise: p99 21 ms, between two runs without at 30 and 13. They address 8% of CPU in page faults, which take 6.8 ms per huge page here, and 4% in log scans. | |
| A warm-up of the write path on busy followers | Not measured separately | |

## Third round

`steady` at 280,000 requests/s, 19 µs a request with the profiler: searches 18%, other recall work 18%, sending 16%, reading and
parsing 14%, applying 11%, the WAL thread 8%, snapshots 4%. No method exceeds 5%, and the largest are cache misses.

Counters in the loops show why 280,000/s on 8 cores is marginal. With four nodes, each needs about 530 ms a second for recalls,
170 for writes, 60 for peers and 80 for its WAL thread. A starting JVM makes the others' recalls 15 to 20% slower, presumably
because vCPUs share physical cores, and that uses up the rest.

| Change | Gain | Entry |
|---|---|---|
| The lease holder leads after the handoff | Write gap 21 to 13 ms | [handoff.md](handoff.md) |
| Optimizing before the ports open | Halves the late recalls of a client without a slow start | [cold-start.md](cold-start.md) |
| Routing by throughput | Recall p50 2.3 to 1.7 ms through a failure | [client-routing.md](client-routing.md) |
| Longer write batches | Recall p99 11 to 7 ms through a failure | [cpu-pinning.md](cpu-pinning.md) |
| A larger young generation with four loops | Late recalls 15 to 6% at 800,000/s | [threads.md](threads.md) |

**Together they did not improve p99 at 280,000/s on 8 cores.** Alternating runs gave 7.2, 13.4 and 8.0 ms on 9a1e60b, and 5.9, 7.6
and 7.4 ms on 881ff2f, with 0.5, 1.7 and 0.2% against 0.3, 0.3 and 0.1% steal time. At 230,000/s it was 3.4 against 4.8 ms (one run
each). The suspect was the warm-up, which keeps the fifth node out for longer, but [runs without it](cold-start.md) were no better.

## Fourth round

The third round had left two limits. The restart caused 67 to 71% of the late recalls at 280,000/s, and writes alone stopped near 150,000/s.
The guess was that applying by shard had to come next. A profile on 32 cores showed the read barrier instead, at a third of the replica thread.

| Change | Gain | Entry |
|---|---|---|
| A barrier whose cost does not grow with the backlog | Goodput in overload on 32 cores 828,000 to 1,128,000/s, with other changes | [read-barrier.md](read-barrier.md) |
| Prefetching across recalls | 3 to 14% of the engine's time for a recall | [engine-recall-replies.md](engine-recall-replies.md) |
| An overflow thread, and a lower priority for a starting node | Late recalls 22 to 46% at 330,000/s before, 7.5% at 320,000/s after; none shown at 290,000/s | [overflow-thread.md](overflow-thread.md) |
| The burst after an election uses spare capacity | About a third fewer late recalls in that second | [overflow-thread.md](overflow-thread.md) |
| A larger generator heap on 32 cores; slower polling for a restart | Not measured separately | |

## What remains, in order

1. **CPU per request**, 16 µs against the estimate of 6. With the generator's 6 to 7 µs, 1,400,000 requests/s would need all 32 cores without any
   reserve. A client loop spends 37% in searches, 22% in other recall work, 16% in sending and 10% in reading. The largest items wait for memory.
2. **One thread applies writes.** At 1,000,000/s on 32 cores, the leader's replica thread is about 90% busy, and half of that is applying. It
   also limits `write-only` and `point`.
3. **The restart.** The new JVM needs more than a core for 17 s. With four loops and the generator near 90%, 8 cores have no reserve at 280,000/s, so
   follower faults exceed the limits in many seconds.
4. **Searches of a large namespace** run on workers that share the loops' CPUs.
5. After `kill -9`, most of the write gap passes before the peers see the sockets close.
