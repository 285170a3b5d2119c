# The CPU time of nodes with one CPU

**Problem.** At 3,500 requests/s, nodes with one CPU took 1.4 to 2.1 times the CPU time of 1da26b19.

**Method.** Two clusters of three nodes ran at once, started by `relaymem node` under `taskset`. Node i of both shared one AMD EPYC vCPU of a busy machine, and two `relaymem bench --address A --workload steady --rate 3500` shared a fourth.
The figures are the threads' running time from `schedstat`, in µs for a request, in the first two intervals after a warm-up of 20 s. Each pair of rows is one run; compare only within it.

| Nodes | Interval, s | First; second interval | Of the second: replica, WAL, C2, health | Recall p50, p99; write p50, p99 in ms |
|---|---|---|---|---|
| 1da26b19 | 20 | 218; 234 | 173, 55, 4, 0 | 0.65, 7.7; 2.4, 12.8 |
| 11c360d9 | | **417; 408** | 277, 69, 56, 4 | 1.24, 13.8; 3.9, 22.4 |
| 1da26b19 | 15 | 274; 224 | 164, 54, 3, 0 | 0.65, 11.3; 2.3, 14.2 |
| 11c360d9 without the options for one CPU | | 290; 233 | 169, 53, 5, 4 | 0.64, 10.4; 2.2, 13.2 |
| 1da26b19, with its own generator | 15 | 185; 173 | 130, 38, 2, 0 | 0.35, 2.3; 1.1, 5.5 |
| 0493c26f, with its own generator | | 198; 174 | 130, 37, 2, 3 | 0.33, 2.8; 1.1, 5.6 |

A profiler ran in the last third of the first two runs, which affects their latencies. Five nodes with a CPU each were not measured.

**The cause was 75b6af7d**, which [multiplied C2's thresholds by 12](restart-time.md#less-compiling-on-one-cpu) and assumed that only short benchmarks at high rates would pay. At this rate most methods run a few hundred times a second, so they stayed in
profiled code for minutes, while C2 took a steady 40 to 55 µs. The slower nodes also made the client send 37% of its recalls through the barrier instead of 7%. cade5362 removes the options.

Timers and polling were suspected too. Both builds' replica threads wake equally often. What remains is the health thread, with 65 wake-ups a second on each node and 1.5% of the CPU time, and 7 to 8 µs more of C2 in the first interval.

## The cost at a restart

One of three nodes with 300,000 memories was restarted on one vCPU under that load, with the class archive. The variants alternated; a build disturbed the first round.

| Options | Seconds until the ports open |
|---|---|
| **The defaults (kept)** | 8.5, 9.2, 7.2 |
| C1 inlines less | 8.6, 8.0, 8.5 |
| That, and 12 times C2's thresholds | 8.5, 6.7, 7.7 |

So the start takes about 0.7 s longer here, and took up to 2 s longer in the earlier measurements. The target of 5 s stays missed. Delaying C2 only until the ports open would give both gains, but its thresholds are not manageable flags.

## Searches and single operations

**A search of 1,000 × 1,536 had not become slower.** `relaymem peers search relaymem --namespaces 60 --memories 1000 --dimension 1536` depends on its CPUs, clients and duration, and 370 µs lies within that range:

| vCPUs; `--duration` | µs of the nodes' CPU time with 1 client | 16 | 64 |
|---|---|---|---|
| 4; 7 | | 183 | 175, 182, 180 |
| 2; 4, two runs, one of them with the loops of 32 CPUs | 812, 863 | 422, 391 | 263, 207 |

The 288 and 103 µs of [1,024 dimensions](vector-types.md) are int8 and float32 in one build. A filtered search of 1,000,000 × 384 had a median of 1.08 ms, and an int8 memory took 1,624 resident bytes, in one run each on four vCPUs.

**The first writes of `bench-operations` include the [failover warm-up](failover-warm-up.md).** Both builds ran at once on the same four vCPUs, with the six loops that they have on 32. The warm-up had 38% of the
new nodes' samples outside the compilers during the first operations. Ratios of CPU time to 1da26b19, with 10 connections, 64 dimensions and no TLS:

| Operation | RESP, small | RESP, large | HTTP, small; large (one run) |
|---|---|---|---|
| Remember, as the first operation | 2.86, 2.46, 2.53; 0.96 with one loop, which has no such warm-up | | |
| Remember, later | 1.00 | **1.43, 1.20, 1.21, 1.02, 1.22** | 0.96; 1.02 |
| Batch, later | 0.91, 0.96, 0.98 | **1.10, 1.09, 1.18, 1.09, 1.36** | 0.93; 0.99 |
| Update, later | 0.78 | 0.89, 0.81 | 1.00; 1.26 |
| Forget | 0.71, 0.75, 0.85 | 0.90, 0.99 | 1.19; 1.13 |
| Filtered forget | 0.93 | 1.06 | 1.01; 0.86 |

**Large remembers and batches over RESP take 10 to 20% more, and that is not fixed.** The difference of the profiles is flat: the new checksums have 1.5% of the samples, the health thread 1%, and no other method has gained 0.5%.
Converting the text from and to UTF-8 has 9% in both builds. Dropping the search for lone surrogates would save 8 µs for 8 KB, and validating through `String` nothing, so neither was done.
