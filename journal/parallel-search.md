# One search on several cores

**Problem.** An exact search of 1,000,000 × 384 took 27 ms, which is one core's bandwidth for 200 MB of codes, while the other cores were idle. The target is 20 ms on four cores.

## Options

| Option | Verdict |
|---|---|
| A fixed range of slots for each thread | Reasoned: a removal moves the last vector into a lower slot. With one downward scan that is safe, but here it could land in a range that is done. A slow thread would also be the tail. |
| Freeze the vector index during a search | Reasoned: writes would wait, or need a second path |
| **One cursor, from which each thread claims a step while it holds the read lock** | Kept |

A claim and its scan share one acquisition of the lock. So whenever the writer runs, the scanned slots are exactly those above the cursor, as with one thread. Each thread has its own best
records, and they share the highest k-th score. The search's own thread scores the helpers' records again, which also removes duplicates.

Helpers are optional. They take only workers that no recall needs, still count as free, and check after each step of 0.1 ms whether to leave. They leave one CPU to the event loops and one worker to the next recall.
A search offers its work again at every step, so it gains workers that become idle. Below 32 remaining steps it offers none, so namespaces under 65,000 memories are unaffected.

## Results

`./relaymem peers search`, three nodes and the client on 4 of 32 AMD EPYC vCPUs, one run. Two other such runs used 8 more vCPUs meanwhile.

| 1,000,000 × 384, no filter | Median | CPU for each | Searches/s |
|---|---|---|---|
| One thread, in the engine alone (earlier) | 27 ms | 27 ms | |
| One client, so three threads | 13.7 ms | 37 ms | 73 |
| 16 clients | 156 ms | 38 ms | 98 |
| pgvector's parallel exact scan, one client | 337 ms | | 3 |

The CPU time hardly differs with 16 clients, which leave few workers to help. So the rise from 27 ms is probably shared memory bandwidth, and not the helpers' coordination.

The cursor costs a small search four uncontended locks. `SearchBenchmark 300 1000 64` took 8.3 to 11.2 µs before 3d3be063 and 7.8 to 10.5 with it, in eight simultaneous pairs, with
medians of 9.6 and 9.7. A path without the cursor for one step was written and dropped, since these runs could not show its gain.

## Approximate search: first estimates

The aim for `"exact": false` is twice the searches a second of pgvector's HNSW at a recall of 0.97. A user's review measured that at 567 a second on five cores, so it means about 1 to 4 ms of CPU, by its tuning. These estimates
assume that 3% of a million vectors must be read.

| Design | Estimate | Cost |
|---|---|---|
| A cluster number for each slot, used like a tag's signature | 3.5 ms: 1 for the numbers, and 90 ns for each scattered vector | 2 bytes a vector. No vector moves. |
| Cluster numbers as the terms of the keyword index's segments | 2.7 ms, or 13 ms if the records are scored | Reuses its cache, merges and stamps |
| Such segments with their own contiguous codes | 0.7 ms | 200 more bytes a vector |
| Slots sorted by cluster | 0.7 ms | Each removal moves the last vector, and so mixes a block |

All need centroids on each node: assigning a million vectors to 1,024 takes about 10 s with the 4-bit kernel. [What was built](approximate-search.md) differs from all four.
