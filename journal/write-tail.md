# The write tail after a restart, and under heavy writes

## Problem

At 800,000 requests/s, two of three runs of `main-job` missed the write limit. After the killed node's restart, seconds with a write p99 of 25 to 50 ms recurred every 2 s.
`heavy-writes` had a write p99 of 467 ms and a gap of 379 ms.

## Method

"32 vCPUs" are an idle AMD EPYC machine with five for each node. "13 vCPUs" are part of a busy one whose disk other jobs used too, so its latencies are noisy, and its traces count for more. There, a larger `write_weight` gave the main job's 80,000 writes/s.
`perf record` traced the block requests and the nodes' file system calls, and the leader recorded the stages of one write in 32. Commit 7d3149f9 has the timestamps and the switches. No run had a wrong answer.

## The period of 2 s

It is the five nodes' snapshot turns. At this rate every snapshot is a full one, so each turn deletes 160 MB of parts. While a peer is down, the nodes also keep their WAL, and after its catch-up they delete that surplus at their next turns.
The file system is mounted with `discard`, and one discard of 16 MiB occupied the device for up to 20 ms. In one run on 13 vCPUs:

| WAL fsyncs that overlap | Count | p50, p99, ms | Time in fsyncs above 4 ms, s |
|---|---|---|---|
| No other I/O | 60,565 | 0.5, 2.8 | 0.7 |
| A snapshot's writes | 20,213 | 0.7, 4.1 | 1.2 |
| Zero-filling of segments | 4,221 | 0.7, 4.6 | 0.4 |
| Reads | 2,104 | 0.9, 7.4 | 0.9 |
| **A discard** | 4,346 | 1.0, 11.0 | 3.3 |

A test program had five processes fsync 80 KiB every 2.5 ms, beside five repetitions of each operation on 160 MiB. Every step was followed by a pause of its own length.

| Beside | Duration, ms | Fsync p90, p99, ms |
|---|---|---|
| Nothing | | 0.9, 2.6 |
| Truncating in steps of 16 MiB, as before | 68 | 4.0, 7.2 |
| 4 MiB | 109 | 1.9, 3.3 |
| **1 MiB** (4a15486b) | 162 | 1.2, 1.8 |
| Writing in steps of 1 MiB, as before; of 256 KiB | 241; 459 | 1.5, 2.2; 1.0, 1.9 |
| Overwriting instead, as recycled parts would | 174 | 1.1, 1.8 |

So the writes stay as they were, and parts are not recycled. `main-job` at 850,000/s on 32 vCPUs, in this order:

| Deletion | Steal time, % | Recall p99 | Write p99 | Write p99 of the seconds 50 to 59 |
|---|---|---|---|---|
| Before, traced | 0.5 | 14.8 | 23.8 | 10 to 18 |
| In steps, traced | 0.0 | 6.5 | 15.7 | 10 to 13 |
| Before | 0.2 | 7.8 | 18.8 | 10 to 19 |
| In steps | 1.7 | 11.4 | 21.9 | |
| In steps, on tmpfs | 0.2 | 6.0 | 14.2 | 9 to 18 |

**Steal time orders these runs as well as the change does, so they do not show its gain.** The traces do: the longest discard of most seconds fell from 3 to 7 ms to 1 to 3. None of these runs is within the limits.

## The leader's CPUs

One run of `steady` at 900,000/s on 32 vCPUs changed the variant every 2 s. A cell is the median of 24 seconds. In a run on 13 vCPUs, two variants that behaved alike differed by 14% in p99 and 2% in CPU time, so only repeated differences count.

| Variant | Recall p99, ms | Write p50, p99, ms | Nodes' µs |
|---|---|---|---|
| Unchanged | 4.61 | 5.95, 10.62 | 16.73 |
| For hot namespaces, the client counts four unanswered writes as one recall (9150059f) | 4.33 | 5.74, 9.73 | 16.74 |
| The same with two writes | 4.19 | 5.66, 10.14 | 16.53 |
| Time slices of 0.1 instead of 0.5 ms for `replica` and `entry-sender` (a4b43339) | 4.22 | 5.81, 10.56 | 16.66 |
| **Four writes, and those slices** | 4.01 | 5.39, 9.28 | 16.61 |
| No `entry-sender` | 4.29 | 5.68, 10.75 | 16.42 |
| Batches at most 1.5 ms apart instead of 2.5 | 4.78 | 5.09, 10.08 | 17.11 |

The leader had taken 19% more CPU time than a follower, with nearly the same share of the recalls. The slices lowered the recall p99 in all six pairs of three runs.
The sender stays, because its difference is within the noise, and encryption was not measured. Closer batches cost CPU time, which the recalls lack.

## `heavy-writes`

Two further defects, at 100,000/s on 13 vCPUs, in one run before and one after both fixes. Write p99 fell from 38.9 to 11.6 ms.

| Defect | Cause | Before | After |
|---|---|---|---|
| The pool of segments was emptied and refilled every 10 s (eb8ce43f) | From about 50 MB/s, the log's size forces a snapshot shortly before the node's turn. The turn then released few segments, and the pool shrank to those. | Five nodes zero-filled about 230 MB/s; fsync p99 2 to 7 ms | About 10 MB/s; 1 to 3 ms in most seconds |
| The client stayed on the paused leader for 370 ms after the election (532d2388) | A flush of many 3 KB writes counted as one [slow upload](large-requests-on-slow-links.md), which excuses a node's silence. | Write gap 519 ms | 129 ms |

The main job reaches that rate of log at about 1,150,000 requests/s (calculated). An upload of small commands still postpones the connection's timeout, which a slow link needs.

## What failed

| Attempt or guess | Result |
|---|---|
| At most 2,048 unfinished tasks in the engine, unless one is long | It shortened the young collections of a catching-up node with two CPUs from about 20 to 7 ms. Saturated `write-only` had a p99 of 125 to 169 ms instead of 182 to 340, at 200,000 against 204,000 writes/s, in four runs each. **Not kept:** one namespace's burst of updates would then delay all others, and nodes with apply threads had no such backlog in their catch-up. All runs on 32 vCPUs had this limit. |
| Keep the log for an unreachable peer only in the WAL, not in memory | Recall p99 38.7 ms at 850,000/s, with 1.3% of steal time, and 60 to 139 ms in six seconds of the catch-up |
| The second of the kill uses up the 1% | Wrong on 13 vCPUs: its late requests were 0.09 to 0.14% of the run, although its p99 was up to 250 ms. The client [delays calls that are already late](client-failover.md) on purpose. They were not counted on 32 vCPUs, where that second had 190 to 390 ms. |
| The leader allocates too much | It collects every 0.4 s for 2 to 3 ms, but no site has over 8% of the bytes. |

## What stands between this and 1,400,000 requests/s

A write at 850,000/s takes 5.9 ms, and 15.7 at p99, against a median fsync of about 0.5 ms. In the traced run with deletion in steps:

| Stage on the leader | p99, ms | Mean in the slowest 2% of writes, ms |
|---|---|---|
| From the client's loop to the replica | 2.2 | 1.7 |
| Waiting for the next batch | 3.2 | 2.0 |
| From the append to the commit | 6.8 | 9.0 |
| Applying | 3.2 | 3.2 |
| Back to the client's loop | 2.0 | 1.6 |

- **CPU time.** A request takes 16.6 µs, so 1,400,000/s need 23 cores, and the four survivors have 20. At 1,000,000/s they were overloaded for 7 s after the restart, with 1.4% of steal time. On 13 vCPUs, recalls in the engine are 32% of the profile,
  system calls 18%, and applying and parsing 12% each. Apart from the scan's kernel and context switches, no function has 3%. No change here lowered the CPU time.
- **The catch-up.** From 3 to 6 s after the restart, recall p99 is 8 to 13 ms and write p99 18 to 25, against 3 to 4 and 8 to 11 before the kill. It is the same on tmpfs, so the disk is not the cause. On 13 vCPUs, the leader then spends about a
  tenth of a core more on the replica's thread and as much on zero-filling, while four nodes serve all recalls. Pacing the catch-up was not tried; it would prolong that state.
- **The leader's own snapshot** takes a third of a core for 0.5 s in every 10. On two CPUs a node and tmpfs, about half of the writes above 7 ms fell into it.
