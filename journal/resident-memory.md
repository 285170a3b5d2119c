# Resident memory at mean load

**Problem.** At 3,500 requests/s, a node should need at most 1.25 times `max-memory` plus 150 MB, which is 393 MiB at `200m`.
It had 573 MiB. Every figure here is one run of three nodes in `shadow`, on 8 vCPUs at a load average of 10 to 20.

## Where it goes

From `jcmd PID System.map` and `VM.native_memory`, with 37,500 namespaces of 10 memories (187 MiB), 90 s after their bulk load:

| | MiB |
|---|---|
| Engine, including 21 of request ids | 233 |
| Direct buffers; the log held 12, and most of the rest were its free chunks | 189 |
| Java heap: 64 of young generation, 14 of live objects | 80 |
| Metaspace and the JDK's class archive | 41 |
| Other memory of the C library, of which a trim returned 16; the engine's spare chunks | 47 |
| JVM and libraries, shared among processes | 20 |
| Compiled code | 16 |
| Stacks, small mappings and rounding | 9 |
| Total | 635 |

The log's pool frees unused chunks after one to two minutes, but that hardly changed the resident size: glibc keeps freed
blocks of 256 KiB in its arenas.

## Options

| Option | Result |
|---|---|
| **`-XX:TrimNativeHeapInterval=10000`** | About 100 to 130 MiB less after a bulk load: the table below, less the gain of the next row. A trim took 2 to 4 ms on its own thread at 280,000 requests/s. |
| `-Xmn24m` instead of `64m` | The heap falls from 80 to between 41 and 46 MiB. Rejected as a default; see below. |
| Parallel GC with one thread and a young generation from 12 to 64 MiB | It should have grown only under load. It grew in the bulk load and did not shrink: 76 MiB. |
| No huge pages for the JVM | 2 MiB less code, and up to 5 less heap. Not worth the TLB misses (reasoned). |
| Freeing log chunks sooner | It would only shorten the time after a burst, and the pool absorbs the log's growth when a peer fails (reasoned). |
| No fine vector codes | 32 of about 135 bytes of overhead for each memory, but each search would score many more records (reasoned). |

Resident MiB about three minutes after a bulk load to 95% of `200m`, side by side in the same clusters:

| | 37,500 namespaces | 4 namespaces | After a change of sizes |
|---|---|---|---|
| Neither option, one node | 538 | 546 | 572 |
| Trimming and `-Xmn24m`, two nodes | 384, 387 | 403, 411 | 401, 402 |

A young collection takes about 1.2 ms at either size, so the smaller generation only makes them more frequent. `steady` at
280,000 requests/s for 15 s, five nodes on an otherwise idle machine:

| Young generation | CPU per request, µs | Leader's time in pauses | Followers' |
|---|---|---|---|
| 64 MiB | 17.8 | 0.40% | 0.17 to 0.22% |
| 24 MiB, with trimming | 17.6 | 1.02% | 0.44 to 0.48% |

Pauses for 1% of the time reach the p99, and the share grows with the rate. 40 MiB is 0.2% of a 20 GB node, so the default stays.

## The limit is missed

- The JVM needs about 180 MiB instead of 143. That decides at `200m`.
- The engine needs 1.15 times the logical bytes below 32 memories a namespace, where there is no vector index. It needs 1.26 in
  large namespaces, and 1.32 at 50 memories each, probably because the index grows by 16 slots. Request ids add up to 0.1. That
  decides at 1 GB and above, and no JVM option changes it.

The results with default settings, also at `1000m`, are in [figures of operations](figures-of-operations.md#resident-memory).

## Large batches filled the Java heap

Found by a model that tested resource limits: under batches of 4 MB from four connections, the leader had 1,471 MiB against a planned 795.

**Cause.** `VM.native_memory` showed 1,006 MiB of committed heap on the leader, and 224 on a follower. Direct memory matched the log, and
a trim of the C library returned 2 MiB. A parsed batch outlives young collections, and Serial GC grows the old generation to the heap
limit before its first full collection.

**Fix.** `OldGenerationLimit` starts a full collection when the old generation exceeds its initial size and twice its live objects. A
smaller heap limit was not tried, because the budget for requests is a quarter of it. With the original script, the leader's peak is 868 MiB
against a planned 914.

**Test.** `HeapGrowthTest`: the used heap peaks at 172 MiB, and at 976 without the fix.

**Cost.** Under that load, a full collection stops the leader about every 0.7 s, for 40 to 60 ms of CPU time. A load that promotes few objects
reaches its first full collection after about 85 MiB of them instead of 800. A larger `-Xms` raises that threshold.
