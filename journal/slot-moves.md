# Moving slots between clusters

A fleet could never change: a copy with `export` and `import` under load missed 5,039 memories and brought back 5,120 forgotten ones.
[The manual](../docs/internals/slot-moves.md) has the protocol that was built. This entry has the choices, what the tests found, and the measurements.

## The plan, and what was built instead

The plan was the handoff a second time: copy the slots at one index, replay the source's committed entries through the target's log, seal, compare a digest, fence.
The seal and the fence stayed. Most of the rest changed while reading the engine, before any code; none of the rejected options was built or timed.

| Plan | Built | Why |
|---|---|---|
| Replay the source's entries | Send the records that changed, in rounds | A replay needs the source's timestamps, evictions, `max-memory` and quota decisions at the target, and a reader of the source's log. Records need none of that. A hot record is sent once in a round. |
| Copy at one pinned index | Copy live, behind a cursor | A write appends to its namespace's version index, so one key for each changed namespace describes all that is missing. Nothing is pinned for minutes. |
| Freeze expiry in sealed and importing slots | Both clusters keep expiring | A record that the target expires too early is sent again if the source rewrites it. The fence waits until the target's time has reached the source's, and expires what is due, so nothing returns. |
| Convert expiry times at the fence | Convert at import, by the difference of the wall offsets | Converting at the fence rewrites every expiring record inside the pause. A move begins only if the wall clocks agree within 250 ms, which bounds an early expiry, and keeps `expires_at_ms` unchanged. |
| Jump the index at the fence | Jump before the first chunk, 2^24 ahead | A snapshot omits versions above its index, so the jump must precede the records. A jump also interrupts the reports, which should not happen inside the pause. A larger lead would put a restored cluster ahead of the clock by which restores choose indexes: 2^24 is 8 s of it, and 2^32 would be 36 minutes. |
| New entry types in the consensus core | Writes whose first byte is 0x80 | The core needed one rule: a write with the key of all namespaces counts for every barrier and report. |
| Commands wait for an idle engine | The slot table changes at submission | Its rules read only the table and the entry. A write learns at submission whether its slot is owned, so no partition waits for another. Being ahead is safe for a seal. For a fence, each slot records the index from which it may be served. |
| One digest at the fence | A digest for each partition, whenever its stream catches up | Each slot keeps a running sum, so the check is free of scans. It omits expiring memories, on which two clusters never agree. |
| After the seal, only the target can abort | Only after a fence was *sent* | Each process records an attempt with a new id before it copies, so it alone can send that fence. If it has not, it resumes by itself. A target that fails then blocks the slots only within one round trip. |
| Nodes use the fleet's tokens | A key derived from the source's secret | Nodes hold only hashes of tokens. The operator's request registers the key's hash at the target. It is checked without tokens too, so an abort cannot be answered by another cluster at a reused address. |
| A restored cluster asks all others before it serves | [Built later](lost-clusters.md) | At first only the restore command compared the backup's slots with the fleet file. |

The price of the live copy is that its state is in one process. A new leader of the source copies everything again.

**Deletion names the namespaces.** "Delete the next 256" differs between nodes, because their hash seeds and their freed garbage differ.

**Snapshots needed two rules.** An imported record keeps its old version, so a delta did not see it as new, and an open snapshot saw it as old. Each partition now keeps the first
imported key of each namespace until a snapshot commits, and a pin ends before later imports. Writing a base instead would have made a large import quadratic.

**Cycles.** If two clusters move slots to each other, each jumps above the other for every chunk. That is safe, and the simulator does it, but the endpoints refuse it.

## What the tests found

The engine test and the 18 first scenarios passed at once. Random seeds did not:

| Seeds | Finding |
|---|---|
| 28 of the first 40 | A fault of the checker: with apply threads, it read the slot table before the engine had the entry. |
| 4 of the next 300 | Two more of the checker: the simulator lacks the server's check of the configured slots, and a delayed `Start` began a move during the final count. |
| 1 of 1,500 | **A snapshot that could not be loaded.** The summary omitted a partition's evicted ids if it had never had a result. That was impossible before a move could bring evicted ids alone. |
| 2 of 1,500 | **A move that never ended.** The target proposed one jump for each epoch, and the replica had dropped it. A refused command now lets it propose again. |
| 2 of 1,500 | A `Begin` that committed after its move had ended leaves an empty import. That is intended; the final check now aborts it. |

After those fixes, seeds 1 to 4,000 violated no invariant, with 18,829 fences and 4,860 retries that an earlier owner had answered. In one, the final check named an owner that a delayed `Start` then changed.
On real nodes with TLS and tokens, a move also survived an abort and `kill -9` of the target's and then the source's leader. That was one manual run without load.

A review killed a target at the seal and restored it from a backup. It no longer knew the key, so no abort reached it, and the slots stayed sealed. An operator's abort now registers the key again.
That was checked by repeating the review's steps on real nodes; `LostClusterCommandTest` now does so.

Two of the first 31 mutations survived. The source's leader freed an expired memory at once and so sent its deletion, which hid the fence's wait for the time; the scenario now uses a leader that does not free.
And in 12 seeds no partition lagged when the last round read it; that rule now has a test on the engine alone.

## Measurements

`SlotMoveBenchmark`: two clusters of three nodes and the Java client on 12 of 32 AMD EPYC vCPUs of a busy machine, so each node has two CPUs, and applies on its replica's thread. All six share one disk, which writes
1.2 GB/s with `dd oflag=direct`. Unless noted, the load is 10,000 requests/s, a fifth of them writes, half of them for the moving slots. Each figure is one move. No request failed and no recall was stale in any run.

| Build | Size, limit | MB/s | Write gap, ms | p99 of other slots, ms (without a move) |
|---|---|---|---|---|
| First, with a profiler | 400 MB; 200 MB/s, then none | 68, 93, 146, 144 | 77, 62, 27, 27 | 19, 48, 34, 28 (4 to 6) |
| With the warm-up | 20 MB; 64 MB/s | | 52, 48, 20, 23 | 36, 25, 10, 6 (2 to 4) |
| The same on tmpfs, 2,000 requests/s | 400 MB; none | 96, 122, 137, 138 | 39, 27, 32, 36; 13 to 26 without a move | 55, 33, 35, 29 (1 to 3) |
| Chunks of 240 KiB | 400 MB; none | 85, 98, 136, 134 | 44, 45, 16, 30 | 56, 42, 48, 36 (3 to 6) |
| The same | 2 GB; 67 MB/s, then none | 63, 111 | 37, 37 | 11, 50 (7 to 14) |
| The same, 1,000 requests/s | 400 MB; none | 91, 114, 128, 126 | 50, 36, 31, 34; 13 to 31 without a move | 57, 46, 53, 42 (2 to 7) |
| The same, with the threads of 6 CPUs (`-DcpuShare=6`) | 400 MB; none | 77, 127, 160, 190 | 67, 26, 34, 32 | 80, 27, 28, 21 (3 to 6) |

The first two moves of a run are each cluster's first as a source and as a target.

| From the source's log, ms | Seal | Last round | Fence |
|---|---|---|---|
| First build, first two moves | 7, 11 | 6, 9 | 31, 27 |
| With the warm-up, first two moves | 9, 6 | 7, 11 | 11, 10 |
| Later moves, both builds | 3 to 4 | 0 to 6 | 3 to 8 |

The rest of the gap is the commit of `Release`, the lookup of the target's leader, and the client's new slot map.

- **Cold code was half of the first gap.** The fence's classes and lambdas were linked inside the pause. Each node now runs a move on a scratch engine when it first sees one, and the source builds a fence before it seals. That took the fence from about 30 to 10 ms.
- **Wrong guess: the disk.** On tmpfs the copy is no faster.
- **Wrong guess: oversized log buffers.** A chunk of 256 KiB plus its header does not fit one pooled buffer of the log. Chunks of 240 KiB, which do, were no faster in one run. They stay, because the figures are theirs.
- **Wrong guess: the stages wait for each other.** The profile showed only 1.2 ms of import and 0.3 ms of export for each MB, out of 7 ms, so the 16 streams seemed to pass through the stages in step. But `/proc/PID/task/*/schedstat` showed
  the replica thread of the target's leader running 90 to 100% of the time, and the followers' 50 to 95%. The profiler's 2 ms timer must have lost samples.
- **At this load, the pause does not grow with the size:** 20 to 52 ms for 20 MB, and 37 ms for 2 GB.

### Beside the disk and Valkey

On the same 12 vCPUs, with the threads of five CPUs for each node, 400 MB and 2,000 requests/s. The disk wrote 2.0 GB/s with `dd bs=1M count=1000 oflag=direct conv=fsync`, so half of it for the target's three nodes is 333 MB/s.

| System | MB/s of successive moves | Write gap, ms | p99 of other slots, ms |
|---|---|---|---|
| One chunk of a stream in flight | 99, 124, 217, 279, 227, 188 | 63, 27, 26, 24, 26, 29 | 42, 28, 24, 14, 20, 28 |
| Three in flight (8656cc07, removed) | 64, 96, 169, 160, 179, 169 | 92, 93, 83, 90, 74, 82 | 170, 121, 106, 70, 101, 90 |
| Valkey 9.1.0, without load | 250, 250, 266 | | |

Valkey had two primaries with two asynchronous replicas each, no persistence, and hashes of 100 fields of 520 bytes; it ran `CLUSTER MIGRATESLOTS`. It builds no vector index and waits for no disk or replica.
A run with `appendfsync always` failed for a fault of the script, and was not repeated.

- **Wrong guess: the window limits the copy.** In a profile with apply threads no thread was saturated: the import took about 2.5 ms for each MB on each node, of which 40% built the vector index and 25% hashed records. So the 16 chunks seemed to pass
  through the stages in step. But three times as many only lengthened the queue in front of the target's own writes. That is one run of each, on CPUs that the six nodes shared.
- **A node's first move is half as fast as its later ones**, while the compiler works on the import. That is the move that users see.

### Membership changes and restarts

The same benchmark runs `cluster` commands. With 200 MB, 10,000 requests/s and two CPUs for each node, the longest write gaps were 15 ms for `add-node`, 19 ms for `move-node` of the leader, 23 ms for `remove-node` of the leader, and 25 ms
for a rolling `restart`, which is also an upgrade between builds of one cluster version. No request failed. The four moves of that run had 72, 48, 32 and 20 ms, and the 2 s before them 82 ms: on this machine, noise alone exceeds the aim of 50 ms.

In a quieter minute, with a gap of 3 ms before the first step, 20 MB at 35,000 requests/s gave 48, 42, 26 and 23 ms for four moves, 18 for `add-node`, 15 for `move-node` and 27 for `restart`. So the aim of 50 ms held, for a first move barely.
The other slots' p99 was 9 to 30 ms during the moves, above the limits of 5 and 15 ms.

### 2 GB on an idle machine

32 AMD EPYC vCPUs, six nodes on one disk of 2.4 GB/s, 35,000 requests/s. Without a move, the gap was 2.6 ms and the p99 2.1 ms. No request failed, and no recall was stale.

| Limit | MB/s | Write gap, ms | p99 of the moving slots, ms | p99 and maximum of the other slots, ms |
|---|---|---|---|---|
| None | 128 | 42 | 16 | 57; 500 |
| None | 108 | 152 | 76 | 89; 1,028 |
| None | 125 | 88 | 48 | 94; 232 |
| 64 MB/s | 58 | 62 | 19 | 21; 141 |

**Wrong guess: nodes with CPUs of their own would be faster.** The rate is half of that of the later 400 MB moves above, and the gap does grow with the size at this load, unlike at 10,000 requests/s. Three of the four gaps miss the aim of 50 ms, and the other slots
miss their limits even with the default rate. This run was not profiled. The gap covers the whole move and the purge, so it need not be the seal's. The candidates are the target's snapshots, which the copy's log triggers, and the source's purge.

## What stands in the way

With two CPUs, one thread of the target's leader does everything: it reads the HTTP body, copies it, checksums it twice, appends it, sends it to each follower, and imports it. With apply threads, the compilers and the nodes compete for the 12 CPUs. In order:

1. Find the stalls of the 2 GB run: time the seal, the snapshots and the purge separately. Then compile the import before a node's first move, which would nearly double that one's rate.
2. Pass the body to the log without the copies, and prefetch and quantize the imported records in batches.
3. Redirect once the target has answered the fence, instead of after `Release` has committed.
4. Continue an attempt across a planned transfer of leadership, and end a move after several attempts whose seals timed out. It now retries until an operator aborts it.

The aims of 0.6 GB/s and of half the disk's rate were missed. No move was measured on five nodes.
