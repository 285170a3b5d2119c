# Off-heap layout and allocation

**Problem.** A node holds up to 35 million memories, in tiny or huge namespaces, and should stay within 1.25 times their
logical size with no pauses. Figures are from `EngineBenchmark` on a heavily loaded 8-vCPU Zen 5 virtual machine.

## Allocator

| Option | Result |
|---|---|
| `Arena.ofShared` | Reasoned: it zeroes whole chunks, and closing needs a handshake with all threads. The simulator closes millions of engines. |
| `malloc` for each record | Reasoned: a snapshot loads on another thread, and so into another glibc arena than later writes use. |
| Size classes | Reasoned: memory stays with a class after record sizes change. |
| Segregated fit with coalescing, in chunks from `aligned_alloc` | Kept. Creating and closing an engine takes 2 to 3 µs. |

**Wrong guess: coalescing is enough.** After forgetting every second memory of 500 bytes and refilling with memories of
10 KB, no gap fits. At a constant 152 MB of logical bytes, resident memory grew by 109 MB. Now records have their own allocator,
and when a tenth of it is free but no large block is, each write slides a few records over the gaps. The same test grows by
47 and 64 MB in two runs. About 18 MB of each figure is request ids; the rest includes the newest chunk's tail, which is
used before compaction starts. The price is an 8-byte owner pointer per record.

The allocator test that prompted this failed for another reason: chunk sizes were rounded up to a power of two, so the
reservation doubled at each step. Chunks now add 12 to 25%, and the test fails without compaction.

**Huge pages** cut a cache miss from 305–590 ns to 215–260 ns in a C loop, but the first access to one took up to 9.7 ms.
Memories use them. The request-id table, which grows under steady load, does not. This is a real trade-off:

| | Huge pages | 4 KiB pages |
|---|---|---|
| Search, list, get, write, side by side, µs | 20.6, 7.9, 1.2, 10.4 | 21.9, 9.3, 1.4, 12.8 |
| 100 writes while growing to 8 million memories: p50, p99, maximum, ms | 0.37, 1.6, 18.7 | 0.35, 1.2, 3.2 |

Huge pages stay, because the stalls need net growth and a node's size is mostly level. If latency during growth matters more,
pass `false` to both allocators in `EngineState`.

**The target is missed for large namespaces:** 1.29 native bytes per logical byte at 1,000 memories per namespace, against
1.16 at 8. The vector index accounts for 84 of the 146 bytes of overhead. Reasoned: 32-bit record references would save
about 17.

## Indexes (reasoned)

- **Extendible hashing** for ids, namespaces and request ids: no insertion rehashes more than 832 items, and a snapshot can
  iterate while the table grows. Incremental rehashing between two tables would need both in memory.
- **Tag signatures instead of posting lists.** Each write runs on five replicas and already costs 5 µs, mostly in cache
  misses; up to three list insertions and three removals would add to that. Measured cost of the choice: an absent tag takes 3 µs
  in 1,000 memories and 376 µs in 100,000.
- **Separate version and vector indexes.** One array in version order would have holes after forgets, which every search
  would scan.
- **Request ids** are 40-byte entries in a FIFO whose bytes are also the snapshot format. The first version accepted a UUIDv7
  without hyphens; one hexadecimal MD5 hash in 64 would then have been refused as being in the future.

## Scale

One engine held 36 million memories of 45 logical bytes without vectors, in 37,502 namespaces, and 18 million request ids:
4.7 GB in use and 5.0 GB resident. All of 100,000 sampled gets and repeated writes were right. While it grew, 100 writes of two
memories took 0.39 ms at the median, 5.8 ms at p99 and 29 ms at most. Forget-all of 3.6 million memories took 2.6 ms, and of
800,000 took 2.4 to 2.9 ms, on code that had run only once. 20 GB of full-size memories was not tried.

## Second round: pauses and resident memory

`ScaleBenchmark`, which replaced `EngineBenchmark`, gave the figures in `docs/internals/engine.md`.

| Change | Gain | Cost |
|---|---|---|
| A background thread touches each allocator's next chunk (03b76f7) | The first access to a huge page, 7 to 10 ms here, leaves the writer. While request ids grew by 200 MB, the longest step was 1.0 ms. | Chunks are resident at once, so they shrank to 2 to 16 MiB. Growth at over 100 MB/s still gave steps of 15 to 18 ms, probably because it outruns that thread. |
| 48-bit versions, timestamps and owner pointers | 9 bytes per memory | None measured |
| Compaction from a 16th of free space instead of a tenth, aiming at the write's size instead of 1 MiB | Replacing half of 3.7 GB by 10 KB texts adds 1% of resident memory. | See below |
| The deletion log is freed in steps | `ScaleTest` found that one step freed the whole log, up to a 32nd of the data. | None |
| 400 memories per expiry entry instead of 1,000 | 2.6 ms per entry instead of 5.8 | More commits during a mass expiry |

**Two failures in compaction.** Counting each chunk's readable tail as free space made small allocators fragmented forever.
Asking for large blocks of a batch's whole size made a small engine compact in vain at every write, and one test ran six
times longer. The demand is now at most a quarter of the free space, and the work is bounded by the store's size.

**1.25 is still missed** where namespaces have a vector index. Of 520 logical bytes, the overhead is about 138: 86 for the
vector index, 23 for the record, and 14 each for the id and version indexes. Gaps and spare chunks add 2 to 15%, and request ids up to a
tenth of `max-memory` at mean load. Dropping the fine codes would save 6%, but makes searches 25 to 100% slower, and the target
would still be missed once the request-id table is full.

With 10,000 namespaces of 96 memories, the resident ratio was 1.35 after loading and 1.40 after the size change, at 494 MB. A
run with 37,500 namespaces of 192 memories was stopped after 80 s, without a result.
