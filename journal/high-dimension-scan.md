# The exact scan of long vectors

**Problem.** A search of 1,000 vectors with 1,536 dimensions took 1,100 µs of CPU in a stress test, and such a cluster missed the recall
limit at its mean load. Its profile: 38% loading codes, 33% in the kernel, 21% recomputing the query's weights at every step of 96 vectors.
Above 128 dimensions the scan read all 8 bits of each code, because [an earlier experiment](engine-vector-scan.md) had found 4 bits useless there.
That experiment used uniform vectors only. A tag saved nothing, since each cache line held 4 bytes of 16 different vectors.

**Method.** `SearchBenchmark`, k = 10, medians in µs, namespaces chosen uniformly from more than the cache holds. It ran on 2 of 32 AMD EPYC
(Zen 5) vCPUs while the load average was 35 to 80. Separate runs of one build differ by up to a third, so the small changes were
alternated within one process. "MiniLM" is all-MiniLM-L6-v2 of 30,000 sentences from the JDK's documentation. The release is 1da26b19.

**The limit.** In C, one core of that busy machine read 768 KiB in 86 µs, or 9 GB/s. Runs of 24 KiB took 92 µs, and runs of 6 KiB 111; two to eight
interleaved streams gained nothing. A search of 1,000 × 1,536 must read 0.77 MB of coarse codes and the vectors that it scores exactly.

| Vectors | Refined of 1,000 | Scored exactly | MB | Limit, µs |
|---|---|---|---|---|
| 32 clusters, 1,536 dimensions | 31 | 30 | 1.0 | 110 |
| Uniform, 1,536 | 1,000 | 45 | 1.85 | 205 |
| MiniLM, 384 | 119 | 13 | 0.25 | 28 |
| 32 clusters, 64 | 31 | 15 | 0.055 | 6 |

## Design (155409c2)

1. **Two passes at every dimension.** The worst-case error of 4 bits is about 0.14 of the residuals' norms. Uniform vectors' scores spread
   by 0.025, so it excludes none of them, and they cost what they did. Real embeddings spread far more, and 88% are excluded.
2. **Each vector's codes are contiguous** above 128 dimensions. A search with a tag reads only the matching vectors, and a write changes 12 cache
   lines of a block instead of 384. Below that the interleaved rows stay: a horizontal sum would cost as much as the products.
3. **16-bit lanes, and no masks.** The Vector API has no dot-product instruction. But a 4-bit field is the difference of two shifts,
   so modulo 2^16 the masks can move into the weights: 11 operations for 128 codes instead of 16. One kernel serves both layouts and both passes.
4. **The weights are computed once.** The axis can change during a scan only after all vectors were removed, and the scan ignores later ones.
5. **A step reads up to 1 MiB of codes** instead of 147 KiB. Each step finds its own best k, so small steps scored many more records exactly.
6. **Exact scores use SIMD**, with 8 partial sums on every CPU, so they stay equal across machines. The order of additions differs from the release's.
   By estimate that changes one score in 10^8 or fewer, by 1e-7.

| Memories × dimensions; vectors | Release | Now | With a 5% tag: release | Now |
|---|---|---|---|---|
| 1,000 × 1,536; clusters | 434 | 157 | 298 | 66 |
| 1,000 × 1,536; clusters in a narrow cone | 555 | 175 | 460 | 67 |
| 1,000 × 1,536; uniform | 451 | 268 | 444 | 64 |
| 1,000 × 384; MiniLM | 130 | 55 | 137 | 28 |
| 30,000 × 384; MiniLM | 3,260 | 465 | 2,731 | 303 |
| 1,000,000 × 384; clusters | 61,800 | 27,300 | 79,300 | 8,500 |
| 1,000 × 64; clusters, two runs | 13.1, 13.7 | 14.5, 13.4 | | |
| The first row with `-XX:UseAVX=2` | 765 | 281 | | |
| 1,000 × 64 with `-XX:UseAVX=2` | 18.8 | 16.1 | | |
| The first row with `-XX:MaxVectorSize=16`, two runs; no ARM CPU was measured | 547, 705 | 700, 336 | | |
| 1,000 × 64 with that option | 20.4 | 18.3 | | |

The six parts were built together, so only the following have a gain of their own.

| Change, alternated in one process | Before | After |
|---|---|---|
| No explicit loads before the second pass if it reads most slots (uniform, 1,536) | 230 | 212 |
| Expect a score within 1 + 2/√d margins of its bound instead of 1.25 (the same data) | 230 | 222; with the previous row 206 |
| Loading a batch of 32 vectors before multiplying it (clusters; MiniLM). Rejected | 182; 63 | 199; 88 |
| Loading the first 128 or 512 bytes of all blocks first (clusters). Rejected, within noise | 182 | 177, 180 |
| At 64 dimensions, not loading the blocks first, or only one line of each. Rejected | 15.2 | 16.2, 17.4 |

| Change, in separate runs | Before | After |
|---|---|---|
| A list by tag loads all 12 lines of a result, not 8: its checksum had waited for each record's rest in turn, 41% of the time | 7.1, 6.4 | 5.0, 4.7 |
| `VECTOR_ACCESS_OOB_CHECK=0`; a cached search of 1,000 × 64, two runs | 7.4, 8.0 | 6.9, 6.7 |
| A write of 64 dimensions into 1,000 namespaces (the new quantizer, and a block that is not cleared), two runs | 4.8, 4.9 | 4.1, 4.2 |

The workload `embeddings` then met the limits at 60,000 requests/s on 32 vCPUs, in one run of 20 s: recall p99 2.6 ms, write p99 6.8 ms, and 112 µs of the nodes' CPU for a
request. In a profile at 40,000 requests/s on 12 vCPUs, the first pass had 12% of the nodes' CPU, and waiting and waking 25%.

## Through the network

`./relaymem peers search relaymem --namespaces 60 --memories 1000 --dimension 1536 --clients 16,64,64 --duration 7` ran twice, with three nodes and the client on 2 vCPUs of a busy machine. A search took 317, 213 and 158 µs of
the nodes' CPU in the first run, and 424, 266 and 212 in the second. The last two figures of each run have the same load, so the JVMs were still warming up, and the earlier 263 to 297 µs after 6 s probably were too.

In a profile at 230 µs, without the compilers: the first pass 36%, loading and scoring the best records 12%, sockets 7%, waking and waiting 9%, and decoding and preparing the query 5%. No part but the first pass, which memory bounds, is large enough to change.

## Kernels that lost (not committed)

For 1,000 × 1,536 codes, in µs: cached; cold in runs of 24 KiB; cold at random addresses.

| Kernel | Times |
|---|---|
| One vector at a time, the sum in a register (kept) | 37; 124; 534 |
| The sum in an array | 49; 142; 624 |
| 16 vectors in turn, the weights in registers | 30; 252; 332 |
| Loads only | 9; 86; 209 |

Scattered vectors therefore need explicit loads first, and adjacent ones must not have them.

## Wrong guesses

- **That a loop cannot carry a vector without boxing it.** It can, if the sum starts with a load and is only ever an argument. The boxing came back
  elsewhere: under a node's JVM options, `computeBounds` allocated 5 KB a search in most starts (fixed by 966666c7). It showed as 15% of a profile, and
  was first blamed on a square root. `SearchBenchmark` now prints the heap bytes of a recall.
- **That fewer operations would speed up the 64-dimension search.** They did not: about half of it waits for memory, and the first pass is now 1 µs of 13.
- **That C2 would vectorize the quantizer's simple loops.** At first it vectorized almost none; see [the quantizer](#the-quantizer).
  The Vector API is not used there, because a restart would load its snapshot with uncompiled kernels.
- A separate kernel that only broadcast 33 weights took 17 µs until it was compiled, so scalar stores replaced it.

## The quantizer

It was a tenth of applying a write of 64 dimensions. Each loop was timed alone under a node's JVM options, in ns for 64 and for 1,024 components.

| Loop | First version | Now | Change |
|---|---|---|---|
| Subtract the axis | 34, 548 | 14, 95 | The limit is the minimum of all arrays' lengths. With trap limits of 0, C2 cannot move a range check out of the loop by a predicate. |
| Largest magnitude | 50, 805 | 17 to 27, 251 | A float maximum, not an integer one of the bits, which `floatToRawIntBits` kept scalar |
| Convert to fixed point | 30, 340 | 13, 48 | A cast to `int`, with that limit |
| Sum the squared errors | 54, 869 | 15 to 23, 52 | `int[]` instead of `short[]` |
| Three dot products | 47, 757 | The same | C2 does not reorder floating-point sums |
| A whole vector | 267, 3,700 | 196, 1,960 | |

Fusing the loops was slower than their sum. A namespace of 32 memories with one vector of 1,536 dimensions took five times its logical size, for
16 slots and the axis. The index now also waits until the namespace is as large as 12 vectors.

## What stands in the way

One core's bandwidth: at 1,536 dimensions the search is within 1.1 to 1.5 times the limit above. Only fewer bytes can help.

- **A first pass over half of the dimensions, or over 2 bits** (reasoned). Its bound has a slack of 0.55 or 0.35. That separates the benchmark's
  clusters, whose scores are 0.8 or 0, and would halve their scan. The tenth-best score of real embeddings is lower than that slack needs, so they would pay for
  a third pass and gain nothing. The same holds for bounds on whole blocks of similar vectors.
- **Several cores for one scan** would divide the 27 ms of a million vectors.
- Java has no prefetch instruction. A load that misses blocks the CPU's retirement, so explicit loads do not overlap with arithmetic.
