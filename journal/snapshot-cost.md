# Snapshots under sustained writes, and their loading

**Problem.** In ten minutes at 30,000 writes/s, deltas slowed from 0.6 to 1.0 s, and every 140 s all nodes rewrote their snapshots together and missed the write limit. Loading ran at
250 MB/s on four cores, which is the rate of one thread.

`SnapshotBenchmark` measures the engine's part. All figures are from 32 AMD EPYC vCPUs that other processes kept busy.

## Request ids were verified in full by each snapshot

That check found damage in RAM before it could falsify a snapshot's digest. It also listed every page of the table, while all partitions waited. Both grow with the writes of the last ten
minutes: at 150,000 writes/s, that is 90 million ids and over 1 s of hashing for each snapshot.

| Option | Verdict |
|---|---|
| CRC-32C for each page | About three times cheaper, and still proportional to the table |
| Verify only what is written | The eviction of a damaged id would falsify the digest, and no later snapshot would load. |
| **The running sum at every 4,096th id** | Chosen |

A snapshot verifies what it writes, the ids up to the first checkpoint, and 65,536 others of each partition in turn. The second check compares with the sum of all removed hashes, so it
fails for any damaged id that was ever evicted. A table of up to a million ids is still verified whole. In one of 90 million, a damaged id that is not yet evicted is found within 86
snapshots instead of one.

| Request ids | 1.3 million | 4.3 million | 8.3 million |
|---|---|---|---|
| 1da26b19: ms to encode 198 MB | 251 | 172 | 380 |
| With checkpoints, in a busier minute | 346 | 348 | 298 |

The noise is as large as the effect at these sizes. Larger tables were not measured.

Evicting was 10% of a write in a table that is in its steady state, half of it one miss in the hash table. Evictions now prefetch for 16 ids at a time, which gained 1 to 3% with 700,000 ids. The encoder waited for each record's
lines in over 40% of its time; with a prefetch of 16 records, a base of 1,133 MB took 1.12 s instead of 1.60, in single runs. Namespaces of 8 memories gained nothing.

## All nodes rewrote together

A node writes a new base once its deltas reach the live size, which is the same moment on all nodes. Their turns spread them over only 10 s.

| Option | Verdict |
|---|---|
| Shorten each node's first period by another amount | Free in the long run, but the offset is lost when the state grows, or when a compaction aligns the nodes |
| Long turns by the wall clock | They need the period, which depends on the write rate and the size. |
| **Another period for each node** | Chosen: 100% down to 76% of the limit, for 15% more bases |

After a common start, a period of 140 s then puts 8 s between the nodes, and later overlaps are by chance. `SnapshotTest` shows the periods; the latency over ten minutes was not measured again.
If a base takes less than a node's turn, as with 160 MB at over 50,000 writes/s, the turns alone separate the nodes. A compaction still makes all of them write a base.

## Only one load thread had work

Each load thread owns some partitions. Since the state was partitioned, a snapshot held them one after another, and a thread's queue holds 3 MB. So the threads took turns. The encoder now
changes the partition every 64 KiB, and repeats the namespace's frame, which 1da26b19 reads too. A node that loads uses all of its cores, not two fewer.

A fresh JVM on four vCPUs loaded 1,133 MB, two runs each:

| Snapshot | Build; threads | Seconds | CPU seconds |
|---|---|---|---|
| Partitions in order | 1da26b19; 2 | 2.90, 2.97 | 5.0, 5.1 |
| Partitions in order | New; 4 | 2.74, 3.36 | 4.7, 6.1 |
| Alternating | New; 1 | 3.55, 3.72 | 5.5, 5.9 |
| Alternating | New; 4 | 2.32, 2.02 | 7.4, 6.4 |

Twice that snapshot, in a quieter minute, took 2.17 and 2.09 s against 4.82 and 5.03 for 1da26b19. So a GB takes under 1 s on four cores, without the disk.

**Deltas** cost about 2.5 times as much for each byte as a base, because they miss the cache as writes do. They now use the writes' prefetch. With compiled code, a base and 16 deltas of uniform
traffic took 2.84 and 3.56 s instead of 3.39 and 4.06. With Zipf traffic the gain was 0 and 7%, and in a fresh JVM none.

## What stands in the way of a sequential read

- Compiling takes 1.3 to 1.7 s of CPU in each load, and the load runs in profiled code meanwhile. That is most of the time at 150 MB.
- Of the rest, quantizing is about a quarter, hashing a sixth, and reading and page faults a quarter.
- Storing the vectors' codes would save that first quarter for 18% more bytes, and tie the format to the index's layout. Building them after the node serves would make its searches
  exact scans meanwhile, which miss the limits under load. Neither was built.

## Why `heavy-writes` served 63,000 of 100,000 requests/s

That was not reproduced. On 12 vCPUs and without the events, 1da26b19 served all 100,000/s. Its busiest replica thread was 87% busy, and the five nodes wrote 357 MB/s to one disk, or 3.6 KB for
each request. At 63,000/s that is 225 MB/s, close to the 250 MB/s that such machines were measured to write through the page cache. So the shared disk is the probable cause. A run on
`tmpfs`, meant as the control, served only 80,000/s, for a reason that was not found.
