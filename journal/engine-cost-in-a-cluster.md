# The engine's cost in a cluster

**Problem.** At 900,000 requests/s, recalls, scans and applying took 11 of the nodes' 23 µs a request. The limit counts 5 to 7 µs for them, and the target for everything is 12.
All figures are from 32 AMD EPYC (Zen 5) vCPUs of a busy virtual machine, at 3.5 GHz.

## Where the time went

4667dd7f, `steady --rate 250000` on 12 vCPUs, 25.1 µs a request, by async-profiler. The floor multiplies the lines by the costs below, and adds the scan's kernel in C.

| Operation | Share of requests | µs each | Of that | Cache lines | Floor, µs |
|---|---|---|---|---|---|
| Search | 27% | 14.5 | Blocks 2.6, kernels 1.7, selection 2.4, loading records 1.9, scores 1.3, weights 1.0, checksums 1.0, encoding 1.3 | 625 in sequence, 210 scattered | 6.3 |
| List | 27% | 6.3 | Index 1.1, loading records 1.5, checksums 1.0, encoding 1.6 | 85 scattered | 1.3 |
| Get | 36% | 1.6 | Five dependent misses | 10 | 0.9 |
| Applying, on each of five nodes | 11% | 4.6 | Prefetch 1.5; the rest is flat | About 70 | 1.2 |

That is 8.9 µs a request, against a floor of 3.0 that assumes cold data and no other instruction. The off-heap memory has huge pages (`AnonHugePages` was 400 MB), and a profile of page faults had none on a thread that applies.

A C program measured these on one core:

| ns | In 256 KiB | In 64 MiB | In 1 GiB |
|---|---|---|---|
| One dependent load | 7 | 157 | 295 |
| 11 records of 5; 9; 12 lines | 61; 89; 103 | 465; 852; 1,047 | 739; 1,184; 1,579 |
| Loading 40 KB of blocks | 304 | 3,119 | 3,813 |
| That, and then the kernel | 1,209 | 4,297 | 5,032 |
| The kernel alone, on two streams in turn | 1,019 | 3,591 | 3,907 |
| The kernel with prefetch instructions, which Java lacks | 1,113 | 2,570 | 3,361 |

**Wrong guess: that cache misses are nearly everything.** With one namespace, whose data stays cached, a search took 6.8 of 10.3 µs, a list 2.2 of 4.1 and a write 2.4 of 3.1. In the disassembly with samples, no
method has over 6%, and the scan's kernel is within 1.3 times the one in C.

## Changes

`EngineMixBenchmark` with 150 namespaces. The builds ran in one JVM under separate class loaders, 20 rounds each in turn. Variants of one build were switched round by round. Equal code agrees within 1%.

| Change, each on top of those above | Get, µs | List | Search |
|---|---|---|---|
| Before | 1.08 | 4.07 | 9.35 |
| A second checksum without the vector, so a list loads 8 lines of a record instead of 12; aligned blocks (c184ebcf) | 1.02 | 3.66 | 9.14 |
| The encoder reads the lengths once, and joins line ends with the next header | 1.02 | 3.59 | 9.02 |
| Exact scores in a batch; weights broadcast by SIMD | 1.04 | 3.62 | 8.90 |

Reading the blocks as four streams, without loading them first, took a search from 10.26 to 9.77 µs; two streams were as good, and eight gained nothing. With everything (aed13983), in a slower minute: get 1.30 to 1.26, list 4.92 to 4.33,
search 11.52 to 10.49, write 3.89 to 3.89. That is **0.45 µs a request, or 2% of the nodes' CPU**. The hooks for quotas, slot moves, keywords and prefixes cost nothing measurable.

The second checksum first grew every record by 4 bytes, and `OverheadTest` failed for the smallest memories. Now only records with a vector grow. At 1,024 dimensions a list no longer reads 4 KB of each result, and takes **4.7 µs instead of 10.8**; a get takes 1.3 instead of 1.7, and searches and writes are unchanged.

The replica reads the digest after each batch, for 0.1 µs a request at 200,000/s. The settings and the slot table, about a third of that, are now hashed when they change (50b77bd9); that was not timed.

**Two of those kernels delayed the compiler.** C2 takes methods by their rate of calls. The batched score and the broadcast ran once for each search, so in a fresh JVM without the warm-up they were compiled 2.5 s after the others, and searches
took 55 µs meanwhile. One of three warm-ups ended without the broadcast. The score's kernel takes one vector again, and the broadcast (007493c9) is removed. `computeBounds` can be as late, but all six warm-ups without those two kernels waited for it.
That fix cost nothing (11.05 against 10.99 µs). In the same run, 4667dd7f took 11.53 µs and a list 4.89 against 4.33, so later changes to the search had used half of its gain; which ones was not isolated.

**The busiest namespace's lock.** A scratch program gave one engine its node's share of 900,000 requests/s, on four reading and two applying threads. Waiting for shard locks was 16% of applying and 8% of the recalls: each
write waits for a whole recall, and readers enter between two writes.

| The writer keeps its lock | Applying, µs a write | A recall, µs |
|---|---|---|
| For one write | 3.84 | 4.80 |
| **While the next write has the same slot** (02692df5) | 3.71 | 4.83 |
| For the whole run, which would make other namespaces wait for a slow write | 3.63 | 4.82 |
| For the same slot, and waiters spin four times as long; not kept, because it delays a preempted holder on a full node | 3.53 | 4.77 |

In a second run, the kept variant gained only 1% (3.95 against 3.99), and a read lock by fetch-and-add instead of compare-and-set nothing (a recall 4.82 against 4.79). Only readers that take no lock would end the waiting, and they need indexes that are never changed in place.

## What failed

| Attempt | Result |
|---|---|
| Load each record's header, and then exactly its lines (503295c6, removed by c184ebcf) | List 5.25 against 4.63 µs, search 12.94 against 11.67. The second round trip costs more than the lines that it saves. |
| The same through a queue, after 3 or 6 fixed lines | 4.87; 11.89 |
| Fewer fixed lines: 6 or 4 for a list; 10 or 8 for a search | 4.85, 5.32; 12.01, 13.03 |
| Sort a batch of 25 recalls by kind, or by kind and namespace | Search 11.57 and 11.43 against 11.47 |
| Copy texts in a loop of words instead of `copyMemory` | List 4.03 against 4.06 |
| Force the inlining of `copyMemory`, `CRC32C.update` and the accessors | 0 to 4% in two pairs of processes |
| The default trap limits; the default inlining limits | 5% each. They stay, for [cold starts](cold-start.md). |
| One quantizer for each thread instead of each partition (kept), with the next row | Write 3.69 against 3.72 |
| The quantizer's maximum in integers (007493c9, since removed) | Write 3.91 against 3.90 |

Prefetching across recalls had [lost before](engine-recall-replies.md), also [in a cluster](recall-path.md), and was not tried again.

## Stalls, rewrites and TTLs

- **No table grows in one step.** In 7.5 million writes, no batch of 30 took over 3.6 ms of CPU time. The start of a snapshot took 19 ms the first time and 13 ms the second, linking lambdas, and then 1.2 to 3 ms. The warm-up now encodes a base and a delta.
- **The first access to a huge page takes 5.2 ms** on this machine, whose kernel reports free pages to its host. The engine and the log prepare their memory on other threads. The Java heap did not, which fits young pauses of 7 to 10 ms among those of 2 to 4.
- **Bases no longer coincide.** Three nodes of 680 MB took 30,000 writes/s and as many recalls for 165 s. They wrote six bases of 2 s each, at least 6 s apart, and write p99 was 4.8 ms over the run. Eleven seconds had 19 to 42 ms, with a normal recall latency; one was
  during a base. Ten lie on a grid of 5.1 s, the kernel's interval for writeback and the file system's journal, and other programs were building on that disk. Truncating 1.1 GB beside a loop of `fdatasync`, as after a base, delayed that by at most 12 ms.
- **`heavy-writes` served 100,023 of 100,000 requests/s** with its events, in one run of 30 s on 12 vCPUs. The 63,000 were again not reproduced.
- **TTLs add about 2.5 µs a request.** With TTLs of up to 12 s in half of the inserts at 200,000/s, applying took 3.6 µs, freeing 0.6, and a recall's clock read 0.3, of 32. That suggests about 90% of `main-job`'s rate; the rates were not compared.

## A second attempt

The guesses were locks, misses of the TLB, and too many dependent loads. A profile of `steady` at 380,000 requests/s, with several loops on each node and 12 vCPUs in all, refuted the first, and a C program the second:

- **Waiting for shard locks is 2.0% of the recalls and 2.6% of applying.** Readers without locks would gain at most 0.2 µs a request.
- **The host uses huge pages too.** A chain of 4,096 lines on as many pages took 6.3 ns a load, against 4.4 for adjacent lines. So grouping a namespace's records into pages would gain nothing.
- **The third-level cache is nearly useless on a shared machine**: a chain through 1 MiB took 15 ns a load, and one through 4 MiB took 167. Whatever has left a core's own 1 MiB costs as much as memory. That is why the same instructions take longer in a cluster.

Builds ran in one JVM as above, with 100 namespaces. Each row compares two builds of one run; equal builds differed by up to 1.7%.

| Change | Get, µs | List | Search | Write | The mix, µs a request |
|---|---|---|---|---|---|
| As a bound: no checksums in recalls | 1.09 to 1.02 | 4.06 to 3.47 | 10.28 to 9.58 | | 6.18 to 5.82 |
| As a bound: no encoding of memories | 1.09 to 1.00 | 4.06 to 3.31 | 10.28 to 9.51 | | 6.18 to 5.71 |
| Multiply the words of a range up to 512 bytes, instead of its CRC (7b5974f3) | 0.99 to 0.98 | 3.73 to 3.39 | 9.11 to 8.94 | 3.35 to 3.28 | 5.59 to 5.41 |
| A shard's lock in one object; load it and the slot's totals ahead (cf34aebf) | | | | 3.28 to 3.22 | 5.41 to 5.39 |
| No lambda for each search (ab164de8) | | | 8.52 to 8.36 | | 5.13 to 5.06 |
| `Scan` as a class, for calls without an interface table (28cf977d) | 0.94 to 0.87 | 3.23 to 3.11 | 8.36 to 8.19 | | 5.06 to 4.94 |
| Lost: ranking the first scores without branches, and a flat bitmap in the allocator (3b371181, removed by the next commit) | | | 9.01 to 8.86 | 3.22 to 3.21 | 5.39 to 5.35 |

Together that is **7% of the engine, or about 0.6 µs a request in a cluster**, calculated from the rows.

**The lambda is where the search had lost half of its gain.** With trap limits of 0, C2 does not compile the allocation of a capturing lambda, but calls into the JVM. In the cluster's profile that was 0.36% of all CPU time, or 0.3 µs of each search.
`Unsafe_AllocateInstance` in a profile finds the others; those outside the engine added up to 1.1%.

The checksum of a short range detects any change within one word in its 64 bits, and misses one in 2^32 after the fold. A CRC-32C is certain for a few flipped bits. Both are only ever in RAM.

**TTLs.** With TTLs in half of the writes at 300,000 requests/s, applying and freeing were 17.6% of the nodes' CPU time, against 11.4% without them at 380,000, and the check for overdue memories was 1.1%. That predicts about 92% of the main job's rate. The parts
of the difference are small, in percent of all CPU time: freeing 1.6, expiry entries 1.5, the trees 1.0, their prefetch 0.9. Evicting request ids, which starts only after ten minutes and so in no short benchmark, is 7% of applying.

## What stands in the way

On a core of its own, the engine now needs about 5 µs a request, which is the figure in the limit. In a cluster the same instructions take 1.5 to 2 times as long, because the kernel's network code and the replies displace its data from the core's cache, and presumably because the vCPUs share cores.
A third of a recall is waiting for loads that are already batched. Java has no prefetch instruction, and an ordinary load stops the core after about 450 further instructions, so those cannot overlap with another recall's arithmetic.
No remaining local change is worth over 0.15 µs. Three larger ones were calculated and not built:

| Option | Gain, µs a request | Why not |
|---|---|---|
| A first pass of one bit for each component | 0.8 | Its error bound is 0.6, so it excludes vectors only where the tenth score exceeds about 0.75. That holds for the benchmark's clusters, and not for uniform vectors or typical embeddings. |
| Index a small namespace's vectors only on nodes that search it | 0.45 | Searches would be ten times slower right after a failure, which is where the rate is decided. |
| Cache the first page of each tag | 0.9, at 64% hits | The hit rate comes from the benchmark's 20 tags, and every write would invalidate. |
