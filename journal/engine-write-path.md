# Applying a write

**Problem.** Each write is applied on five nodes, by one thread on each, and took about 5 µs, mostly in dependent cache
misses. The aim was 1.2 µs.

**Method.** `EngineMixBenchmark` with a node's JVM options: five engines of 300 × 1,000 memories in one thread, batches of 15
writes, recalls between them. It reports mean wall time without samples over 300 µs (600 in early runs). The 8-vCPU Zen 5
machine had a load average of 6 to 30, and runs of the same code differ by 25%. Small variants were therefore switched
round by round within one process, where equal code agrees within about 2%.

**Roofline**, from a C loop over 1 GB of huge pages (confirmed by `AnonHugePages`), on the same loaded machine:

| Access | Time |
|---|---|
| One dependent miss | 340 ns |
| 16 or 64 independent lines | 490 or 1,040 ns |
| 12 records of 9 lines | 1,030 ns |

A write touches about 55 lines in about 22 locations (counted from the code), so perfect overlap still costs about 0.6 µs.

## Changes

| Change | Before, µs | After, µs | Cost elsewhere |
|---|---|---|---|
| Staged prefetch over up to 16 committed writes; no copy of the body, no `TreeMap` (61c566f) | 5.45 | 3.32 | Keys are hashed twice. Expiry and a batch's later operations lost their own small prefetch. |
| Of that, prefetching the block that the allocator will return (same process) | 2.70 | 2.59 | |
| Vacant vector slots instead of moving the last vector; 4-bit blocks (b192cdc) | 3.32 | 3.14 to 3.37 | No gain shown: removal became cheaper, quantization dearer. |
| Pre-faulted huge pages for request ids, no rehash of the new entry, a release store of the index (6c1a7c1, 03b76f7) | 3.14 | 2.72 | One thread and up to three spare chunks. Not measured one by one. |
| **All, three alternating runs** | **5.03, 4.02, 4.31** | **2.63, 2.12, 2.68** | |

Java has no prefetch instruction, and a load that misses blocks retirement. The stages therefore only queue addresses, and a
loop of a few instructions loads them.

## What failed

- **SIMD quantization** (6c1a7c1, removed by 7ec5203): 220 against 345 to 450 ns per vector, but over 25 µs until C2 has
  compiled it, which is when a restarted node catches up.
- Prefetching the tails of the request-id and deletion logs: 2.59 against 2.57. Adding the free lists' neighbours: 2.53.
  Not committed.
- Wrong guess: that the work besides the misses was 0.5 µs. On these shared cores it is about 1.7.

## What remains

The target is missed by a factor of two. Of 2.7 µs: 0.9 waiting for prefetched lines, 0.3 computing their addresses and
decoding, 0.3 quantizing, 0.35 in the request-id table (a third of it in segment splits), and the rest spread over indexes,
digests, the allocator and locks. Reasoned: only fewer indexes per memory, or applying on several threads, would halve it.

## The content hash

32 bits missed one conflicting repeat in 4 billion. A 64-bit field would make an entry 48 bytes, because the hash index needs
8-byte alignment. Only forget-all has a count above 10 bits, and it needs no hash, so both share one word: 51 bits in the same
40 bytes. `RequestIdTest` finds two writes that collide in either half of the hash and expects a conflict.
