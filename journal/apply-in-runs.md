# Applying writes in runs

**Problem.** In 1da26b19, applying was 54% of the nodes' CPU in `write-only`, which saturated at 210,000 writes/s. The aims are 600,000/s there, and
150,000/s on each of five nodes in `main-job`. [Partitioning](parallel-apply.md) had made a write dearer, for a reason that was guessed but not shown.

**Method.** `ApplyBenchmark` applies the writes of `write-only` from a fixed seed, and prints thread CPU time and the digest. Every build from e1b46ba on printed the
same digest. The machine had 32 AMD EPYC vCPUs and a load average of 15 to 100, so one build's time varied by a factor of two from minute to minute, and two vCPUs differed by 15%.
Builds were therefore compared **as simultaneous processes on one vCPU**, where they see the same noise. Compare only within a table.

**The limit.** A write touches about 60 cache lines, and independent misses cost 16 ns each [here](engine-write-path.md): 1.0 µs with cold caches. Quantizing and
hashing, which no design avoids on a replica, take about 0.4 µs. So the limit is about 1.4 µs on a busy machine.

## Which changes had made it slower

Batches of 16 writes, two engines.

| Build | µs | Heap bytes | Includes |
|---|---|---|---|
| f513f7e | 1.95 | 834 | |
| e1b46ba | 2.22 | 1,074 | Request ids by slot, version histories, expiry by slot |
| 9e84d40e | 3.50 | 1,345 | **Partitions** and their queues |
| 32fdd134^ | 3.69 | 1,494 | The locks that let the leader look up request ids; other fixes |
| 1da26b19 | 3.70 | 1,493 | Record checksums |
| 85e6b89c | 2.44 | 979 | The changes below, and a CRC-32C beside each record's hash |

The partitions caused three quarters of the loss. A batch of 16 leaves one or two writes in each, so the prefetch overlapped nothing.

## Changes

Each row adds to the rows above it. The last column's builds ran at the same time on different vCPUs.

| Change | Batch of 60, µs | Batch of 8, µs |
|---|---|---|
| 1da26b19 | 4.18 | 4.08 |
| A *run* takes as many partitions as hold 16 writes, and prefetches for all. The queues are intrusive, without atomic instructions. | 3.91 | 3.28 |
| Request keys are two numbers with a cheap seeded hash. An eviction without work takes no lock and creates no lambda. | 3.64 | |
| The hashes of the name and the id are computed once. A transaction has no lists. | 3.52 | |

Three later changes were compared in another series:

| Change | Batch of 60, µs | Batch of 8, µs |
|---|---|---|
| Before | 4.42 | 4.24 |
| The commands are prefetched before they are decoded | 4.35 | 4.23 |
| The tails of the request-id and deletion logs are prefetched; a namespace knows its largest record; a flag replaces the search for discarded pages | 4.18 | 4.11 |
| An insertion loads only the last descriptor of the version index | 4.13 | 4.15 |

Prefetching the tails had gained nothing with one partition, whose tail stays cached.

**Collecting results.** A list and a capturing lambda for each partition's step were 4% of a batch of 16 (2.93 against 2.82 µs), so 2183db7c linked the finished tasks instead. That
lost once the apply thread was on another core complex, where each link is a dependent miss: collecting took 227 and 252 ns for each write, against 65 on one complex. Now a run
passes one array, and a short loop first touches all of its tasks. That takes 83 and 134 ns across complexes, and equal time on one thread. Selecting a partition's tasks still follows links, for 5% of an
apply thread's time.

The cases that runs cannot help did not get worse: single writes take 3.88 against 4.24 µs, and serial writes at `max-memory` 3.33 against 3.60.
[The figures](figures-of-internals.md#writes-and-snapshots) have the totals.

**The leader's lookup.** To keep a retry's text [off the disk](retry-stored-erased-text-again.md), the leader copied and decoded each write's header, and searched two tables under two locks
that the apply threads also take. Now the submitting thread keeps the latest time in any UUIDv7 that it has submitted or loaded. An id with a later time cannot be known, and skips
all of that. A client whose clock is ahead only disables the shortcut. Its gain was not measured by itself.

**Capturing lambdas are native calls.** The first profile had `Unsafe_AllocateInstance` under three lambdas, with 4% of the time. A loop that creates one takes 35 ns with the nodes'
`-XX:PerMethodTrapLimit=0`, 2.1 ns with a limit of 1, and 1.4 ns with the defaults: C2 then does not use the intrinsic. In a saturated `write-only`, the remaining ones were 1.3% of the nodes' CPU.

## When the apply threads take over

The replica's thread used to apply up to 192 KiB itself, about 1 ms, during which it published no report and answered no barrier. These are single runs of five nodes on 32 idle vCPUs, with c51e7d87.
None of the three served the offered 900,000 requests/s of `steady`, because one client loop was full.

| Applied on the replica's thread | Requests/s | Recall p50, ms | Repeated recalls | Nodes' µs per request |
|---|---|---|---|---|
| Up to 192 KiB | 761,389 | 8.26 | 22% | 19.9 |
| Up to 48 KiB | 804,374 | 2.14 | 11% | 20.6 |
| Up to 8 KiB | 811,790 | 2.04 | 8% | 20.7 |

The limit became 32 KiB, about 50 writes: low rates keep their saved wake-ups, which had cost 5 µs a request when [every batch](parallel-apply.md) was handed off. 32 itself was not compared with its neighbors.

Steps of 128 instead of 32 KiB took `write-only` from 230,087 to 248,539 writes/s, but the first of those runs had the profiler. A step also bounds how long a forget by filter holds its lock, so
an apply thread now runs four steps before it wakes the replica's thread. The replica wakes a further thread only for more than the active ones have taken, and the apply threads have the event loops'
short time slice. These three changes were not measured by themselves.

## What failed, and wrong guesses

| Attempt | Result |
|---|---|
| Runs of 8, 16 and 32 writes | 3.45, 3.35 and 3.24 µs by the mean; 3.22, 3.07 and 3.06 by the median round. 16 stays, because a run holds its partitions. |
| Forcing the memory accessors to be inlined | 4.69 against 4.71 µs |
| A young generation of 3 MiB, to see whether allocation misses the cache | 3.04 against 2.93 µs. So pooling the remaining 900 bytes of objects was not built. |
| The default inlining limits; `PerMethodTrapLimit=1` | 5% and 7% faster. They stay as they are, for [cold starts](cold-start.md). |
| Wrong guess: cache misses are nearly everything | With 16 namespaces of 100 memories, a write still took 2.4 of 3.7 µs. |

## What stands in the way

**On a cluster, `write-only` reached 302,407 writes/s, half of the aim**, in one run of 48b0d8b2 with a sender thread for the leader. No thread was full: the two apply threads were 55 and 49% busy, and the
leader's replica thread 61%. They spent about 3.4 µs on a write, against 1.7 to 2.6 for one apply thread of a lone engine, so two could apply about 590,000/s. The profile has the same shape in both, and the
cause of the difference was not found. Five engines share the caches and the cores' second threads there, and a partition moves between the two threads. Fixed partitions for each thread were not measured.

The profile is flat. Of a write in a batch of 30:

| Work | Share |
|---|---|
| Waiting for prefetched lines | 19% |
| Computing their addresses | 8% |
| Quantizing | 10% |
| Request ids: lookup, addition and splits of their table | 11% |
| A record's hash and CRC-32C, when it is added and when it is removed | 7% |
| Submitting and collecting, on the replica's thread | 9% |
| Decoding | 5% |
| Allocating and freeing records | 4% |
| Id, version and vector indexes, locks and the rest | 27% |

A write still costs more than in f513f7e. Storing each record's hash would save 2% of the time for 1.4% of the RAM. Only fewer structures for each memory would halve it.
