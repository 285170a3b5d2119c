# Applying on several threads

**Problem.** In f513f7e, `write-only` saturated at 174,000 to 202,000 writes/s on 6 of 32 cores. The leader's replica thread was
full, 62% of it applying. That thread also waited for readers' locks, and a forget of 500,000 memories by filter stopped it for so
long that the cluster elected another leader. The target was 900,000 writes/s.

**Result.** The isolation is achieved. The throughput is not: see [What remains](#what-remains).

## Design

The state has 16 partitions, as the request ids already had. The protocol counts an entry as applied once it is submitted, because
its effect is then decided. So elections, the handoff and the read barrier did not change; a recall only waits once more, for its
slot. The alternatives in this section were reasoned, not built.

| `max-memory` | Verdict |
|---|---|
| The leader decides in the entry, from reservations | It needs corrections through the log and across leaders, and refuses writes that would fit. |
| A budget for each partition | One large namespace gets a 16th, unless entries move the budgets. |
| Sequential results; parallel only while an upper bound proves that nothing is refused | Chosen. No format changes, and a second engine can check every result. A full cluster applies serially. |

The bound alone would make a lagging node serial, and so slower, because its backlog reserves the free memory. Submission therefore
pauses when half of that is reserved.

- **Eviction.** Each write used to evict from a second partition, which would double the tasks. A sweep of all partitions in each
  second and each 256 entries replaces that. The release's slotless results keep their rule, and make writes serial until they are gone.
- **Listings** read at the lowest partition's index. Pausing all partitions would let a listing delay every user.
- **Allocators.** 48 independent ones would stay below the size of a huge page on a node of 200 MB. They share one parent instead.
- **A forget by filter** runs in steps. At first its whole partition waited. Other slots now overtake it, because its request id's
  result is added in log order and corrected at the end.

## Who applies

Commit 82366b7 has all three variants: `-Drelaymem.applyOnLoops=true` and `-Drelaymem.applyThreads=0`. Five nodes with 5 CPUs each
ran on a 32-vCPU virtual machine. Each figure is one run, without a wrong answer. CPU is the nodes' sum for each request.

| Variant | `write-only`, writes/s | CPU, µs | `steady` at 400,000/s: recall p99, write p99, ms | CPU, µs |
|---|---|---|---|---|
| Before the partitions | 224,947 (6ebdaf5, an earlier series) | 25.0 | 3.42, 8.70 (e1b46ba) | 23.8 |
| The replica's thread | 144,824 | 43.3 | 2.35, 6.94 | 24.2 |
| Two dedicated threads | 206,932 (profiled, 4% steal time) | 50.9 | 12.9, 13.6 | 28.3 |
| The client loops | 236,220 | 43.8 | 10.4, 13.6 | 28.1 |

With one CPU for each node, the replica's thread reached 51,638 writes/s and one dedicated thread 113,596. That commit lacks the
pause at half of the free memory, so lagging nodes may have run serially; this was not confirmed. At 3,500 requests/s, the apply
threads took 25 of 385 µs for each request.

Handing off every batch lost on `steady`. The cause of its p99 was not found: with threads, two runs at 280,000/s had 2.1 and 2.7 ms.
Since 6c91817, the replica's thread applies up to 192 KiB of pending entries for at most 1 ms, and wakes the threads for anything
larger or longer. It therefore still runs engine code and takes shard locks, which the design had meant to end.

The two threaded variants do not differ beyond the noise. Dedicated threads stay, because they now get mostly large batches and
long forgets, which would block a loop's clients.

## The cost on one thread

Thread CPU time for each write, in µs, of one engine with 300 namespaces, on 8 vCPUs at a load average near 55. Two alternating runs:

| Writes in a batch | f513f7e | Partitioned |
|---|---|---|
| 512 | 2.6, 4.1 | 4.0, 3.9 |
| 60 | 2.3, 2.9 | 4.3, 5.1 |
| 8 | 2.9, 3.7 | 5.9, 6.4 |

This includes the other changes since the release. Submitting is 5% of the profile. A small batch has one or two writes in each
partition, so their cache misses no longer overlap; that is the likely cause of the rest.

## A forget of 500,000 of 1,000,000 memories

Three local nodes at a load average near 10, before the overtaking, with 32 writing and 32 reading users. One run each:

| Applying | Duration, s | Elections | Longest get, ms | Longest write of 31 users, ms | Of the remaining user, ms |
|---|---|---|---|---|---|
| Two threads | 1.17 | 0 | 116 | 97 | 1,145 |
| The replica's thread | 1.33 | 0 | 60 | 78 | 1,282 |

## What failed

- A write freed garbage only in its own partition, so expired memories elsewhere accumulated under load. `MassExpiryTest` found it.
  Sweeps now free in proportion to the bytes written.
- The small chunks each kept 768 readable bytes at their end, and `ScaleTest` exceeded its memory bound. Their parent has those.
- Wrong guess: that with applying gone, the replica's thread would be the limit, and batches encoded by the loops the next step.

## What remains

At 207,000 writes/s no thread was full. The leader's replica thread was 76% busy, and the followers' 38%. The generator kept 4,096
writes in flight at 19 ms each, which alone allows 215,000. The leader appends about one batch at a time, so parsing, replicating,
applying and replying probably alternate instead of overlapping.

The leader's 3.7 µs for each write would end near 270,000. Of all replica threads' time, system calls take 22%, reading entries'
types 13%, and finding their chunks 5%. The target needs 1.1 µs, so the loops must encode, and the partitions answer, whole batches.
That is not built. It would also send about 1.4 GB/s to the peers, at an estimated 400 bytes for each write.

A write still waits for a scan step that reads no metadata, such as 2,048 vectors. A batch of 4 MB is one step of its partition.
