# Gathering and encoding a recall's records

**Problem.** Reading ten scattered records and encoding them took about 6 µs. The method and the machine are those of
[engine-write-path.md](engine-write-path.md).

**Wrong guess:** that this was cache misses. The profile showed 250 ns per record in the encoder, mostly in some 30 small
writes that each checked the buffer's space and stored its position.

| Change | List of ten, µs | Kept |
|---|---|---|
| Before | 5.8 | |
| Reserve once, store whole words, take short lengths from a table, copy ids and tags without a call (6c1a7c1) | 5.05 | Yes. It uses unchecked stores, so `RespMemoryEncoderTest` compares it with the plain writer. |
| Load 7 lines of each record instead of 4, without waiting for its lengths | 4.41 | |
| Load 8 lines | 4.24 | Yes. Every chunk ends with 768 readable bytes. |
| Records stored as RESP | Not built | Reasoned: about 30 bytes more per memory, to save under 1 µs. |

The last three measured rows are from one process. Three alternating runs of the old and the final code gave 6.34, 5.00 and 5.81
against 4.07, 3.13 and 3.95 µs. For searches, loading one line of every candidate first and then 12 lines was 4% faster than
loading headers and then vectors.

## Prefetching across recalls lost

Commit 4f02d3f, removed by f53819d, ran the write path's stages for 16 recalls under their read locks. In one process:

| µs | Get | List | Search | The prefetch, per recall |
|---|---|---|---|---|
| Without | 1.38 | 4.38 | 12.56 | 0 |
| With | 0.32 | 3.61 | 12.24 | 0.71 |

That saves 0.75 µs per recall of the mix and costs 0.71. It was not measured on gets alone, where it might win.

## Prefetching across a batch of recalls

A get is a chain of up to five dependent cache misses. The loop now follows one pointer of 16 queued recalls at a time (2c6404f), as the
writer does for writes. `EngineMixBenchmark` switches this batch by batch within one process. On a slow host, one run each:

| Data | µs per recall without | With |
|---|---|---|
| 300 × 1,000 memories | 10.26 | 9.97 |
| 37,500 × 8 | 3.48 | 2.98 |

Searches dominate the first row and gain almost nothing. The cost is a second hash of each name and id, and up to 16 shard locks that are held
together for a few microseconds. They are only tried, never awaited, because the writer can hold several too.
