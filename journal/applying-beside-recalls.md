# Applying beside probed recalls, up to 1,000,000 requests/s

## Problem

At 800,000 requests/s, only 30 to 40% of the recalls were probed. The others made [nine hops](tail-at-high-rates.md#what-stands-in-the-way) through the barrier, whose rounds also filled the replicas' threads.

## Method

Runs differ by more than most variants, so one run of `steady` changed the variant every 3 s, and a cell is the median of the last 2 s of its two to four turns. The nodes and the client also sampled where a recall waits.
The switches and the script are patches in 795bfa44, which the next commit removes. "12 vCPUs" are part of a busy machine, and "32 vCPUs" an idle one with five for each node; all are AMD EPYC. No run had a wrong answer.

## The suspension was the defect

**Wrong guess: that confirmations fail often at high rates.** 12 vCPUs that five nodes and the generator shared, at 330,000/s with spaced batches:

| Variant | Repeated, % | Nodes' µs | Recall p50, p99, ms |
|---|---|---|---|
| Unchanged: 30% probed | 1.6 | 22.2 | 3.6, 18.0 |
| **Never suspend** | 1.4 | 21.0 | 1.9, 8.4 |
| That, and a follower also waits for writes that it has only received | 0.3 | 20.5 | 2.3, 7.9 |
| That, and it waits only for committed writes | 5.1 | 20.1 | 1.6, 7.1 |

A short stall of one node failed one window of results, and the client then needed a sample with at most 2% of failures to return. Since ebec4271 it suspends only after lasting failures, and over 96% of `main-job`'s recalls are confirmed at their first attempt.
On 32 vCPUs, probes alone [lower the median but hardly the p99](probes-at-high-rates.md).

**When to execute stays as it was.** On four nodes of 32 vCPUs at 950,000/s, waiting for durable writes had a p99 of 7.3 ms. Waiting for received ones had 8.9, with 0.8% repeated, and for committed ones 10.9, with 15%.

## Who applies

By calculation, half of the recalls are on a namespace that each batch writes. Such a recall waited for an apply thread to wake, for its task of 0.5 ms, and then for the replica's thread to wake the loop. 32 vCPUs, always probing:

| Variant | Five nodes, 1,000,000/s: µs; p50, p99 | Four nodes, 950,000/s |
|---|---|---|
| Unchanged | 17.4; 2.5, 8.3 | 16.0; 2.7, 10.3 |
| Each apply step wakes the waiting loops | 18.0; 2.4, 7.7 | |
| That, and both apply threads wake at once | 17.9; 2.6, 8.5 | 16.0; 2.4, 9.1 |
| **The first, and an idle loop applies what it waits for** (889e4ba2) | 17.5; 2.0, 6.4 | 15.7; 2.1, 7.3 |
| The loop applies even before its queued recalls | 18.1; 2.6, 8.7 | 15.4; 2.1, 7.1 |
| **Idle loops, and the replica's thread applies up to 256 KiB instead of 32** (ef044879) | 17.4; 2.2, 7.2 | 15.5; 1.9, 6.8 |
| Idle loops, and recalls in slices of 0.8 ms instead of 0.4 | 18.0; 2.7, 10.2 | 15.7; 2.6, 8.2 |
| Idle loops, and batches at most 1.5 ms apart instead of 2.5 | 17.7; 2.3, 7.1 | 16.1; 2.5, 9.2 |
| The same, 4 ms | 17.0; 1.9, 6.8, with a write p99 of 15.6 | |

The replica's thread is 30% busy once recalls are probed, and each further runnable thread preempts a loop: the loops' time in the run queue fell from 1.1 cores to 0.7. The gain is clearer at lower rates. At 280,000/s it took the nodes from 23.8 to
20.6 µs, and three nodes at 360,000/s from 12.7 to 11.8. One run on a slow host, close to saturation, had the opposite: a p99 of 12 ms with 32 KiB, against 20 to 83 for the variants with more. Its backlog carried over between the turns.

A batch is one step whatever its size, so no loop applies while a write above 8 KiB is pending.

## Smaller changes

| Change | Measured by itself |
|---|---|
| A probed recall counts three times towards *busy*, so write batches are spaced from about 140,000 requests/s (4260008b) | Forced at 280,000/s on 32 vCPUs: 26.5 to 22.8 µs, and write p99 5.5 to 5.1 ms. Counting all recalls would also space the barrier's rounds, which slowed `many-clients`. |
| A released recall precedes those that arrived later (097be2a9) | **No gain shown.** One run was saturated, and in the other the variant without it had 4.6 ms against 5.8. It stays because it only restores the order of arrival. |
| The slot's CRC takes four bytes at a time (0d27248d) | 70 to 31 ns for 19 bytes |

## What failed

| Attempt | Result |
|---|---|
| Six or eight loops on five CPUs, so that seven connections spread evenly | Four nodes at 950,000/s: 17.6 and 18.1 µs against 16.5, and a p50 of 3.8 and 4.3 ms against 2.8 |
| The client uses its second connection from 8, 24 or 64 unanswered recalls instead of 256 | Three nodes at 520,000/s: p99 4.9, 5.8 and 5.5 ms against 4.1 |
| Slices of 0.2 ms | 4.9 against 5.8 ms in that run, and 2.2 against 2.0 at 360,000/s |
| The snapshot's thread sleeps as long as it works | Two CPUs a node, 370,000/s: p99 4.7 against 4.4 ms |
| That thread at nice 10 | Four seconds with a p99 of 270 to 730 ms, presumably because it holds the engine's locks when it is preempted |
| A young generation of 768 MiB | 16.6 to 16.9 µs and a p99 of 12 ms, at 0.7% of steal time |
| The JVM's default inlining limits | **No gain, so they stay small.** Two clusters ran at once on 12 vCPUs, at 110,000/s each, and took 28.5 and 28.8 µs with them, against 27.8 and 28.0. On 32 vCPUs, one run had 15.4 to 15.8, and others without them 15.5 to 16.5. |
| Those, and its default trap limits | 14.3 against 15.4 µs where the replica's thread applied, but 16.1 against 15.8 in the same runs where it did not. On a slow host, the four seconds after the kill had 330 ms and more, against 13 to 134 with the inlining alone. |

## Where the time goes

`steady` at 1,000,000/s on 32 vCPUs, with 889e4ba2's changes: **17.5 µs a request, against a [limit](time-in-1da26b19.md) of about 8.** A recall takes 2.0 ms, and 6.4 at p99; a write 7.1 and 13.6.

| Threads | Cores of 25: running; waiting for a CPU | Of that |
|---|---|---|
| Client loops | 13.5; 1.1 | By a profile on 12 vCPUs: the engine's recalls 47%, parsing and probes 19%, sending 10%, applying 7%, waking 5% |
| Apply threads | 1.6; 0.6 | |
| Replicas | 1.5; 0.7 | No step above 20% |
| WAL | 0.5; 0.3 | |
| Idle | About 7.5 | The nodes wait for requests. |

| Wait, ms | p50 | p99 |
|---|---|---|
| A probe's round trip, which every recall needs | 1.1 | 3.4 |
| A recall, for its namespace's writes | 0.0 | 3.2 |
| A recall, in its loop's queue | 0.3 | 3.2 |
| A batch, from its append until it is durable; until it is known as committed | 0.9; 1.6 | 4.0; 5.4 |
| A batch, from then until it is applied | 1.0 | 3.7 |

`main-job` for 40 s with that build, one run each. **Neither is within the limits.** Recall p99 in ms:

| Requests/s | Whole run: recalls, writes | Each second with five nodes | The kill's second | Four nodes | After the restart | Nodes' µs |
|---|---|---|---|---|---|---|
| 850,000 | 7.2, 16.3 | 4 to 5, once 8 | 40 | 4 to 7 | 4 to 12 | 17.8 |
| 1,000,000 | 31, 28 | 5 to 11 | 97, then 46 and 69 | 9 to 13 | 10 to 12, and six seconds of 32 to 68 | 17.9 |

`chaos --seed 4242 --duration 30 --io-threads 4 --rate 1500 --background-rate 20000` passed all 28 promises on 12 vCPUs with these changes. An earlier run on three vCPUs, at a load average of 93, failed before its first fault:
all nodes reported a lack of CPU, and loading the memories timed out at about 700 writes/s.

## What stands in the way

- **CPU.** Four nodes at 950,000/s use 3.7 of their 5 CPUs, and their loops are 74% busy. A loop takes 12.4 µs a request there, and 8.1 to 8.6 when only 12 vCPUs are in use, presumably because the vCPUs share cores. Outside the engine,
  a recall has about 3.3 µs of Java in 30 pieces, none above 0.4. A p99 of 5 ms at 1,000,000/s needs about 12 µs in all, because five nodes have 4 to 5 ms at 60% of their CPUs.
- **Seven connections on four loops** give three loops 29% of a node's requests each, instead of 25%. Neither attempt above ended that. Loops that take queued recalls from each other would; that is not built.
- **The restart.** The slow seconds at 1,000,000/s begin 3 s after it, probably with the node's catch-up, which nothing paces. On 12 vCPUs, the p99 of an fsync rose from 4 to 8 to 13 ms meanwhile, on the disk that all nodes share.
- **There is no slack for a slow host.** While the generator took 40% longer for each request, 850,000/s saturated the four nodes, and one run did not recover within the 16 s after the restart. Its cause was not traced.

## At 800,000 requests/s

[Three runs](figures-of-earlier-commits.md#the-main-job-on-loopback) of 824588ce all met the recall limit, and two missed the write limit. Before the kill, nearly all seconds had a write p99 of 8 to 14 ms. The second of the kill had 103 to 178 ms, and after the
restart several seconds had 20 to 46 ms. So the restarted node's catch-up, on the disk that all five share, is the next suspect. Single runs of a slightly earlier commit were within the limits at 750,000 (3.6 and 12.1 ms) and 800,000 (4.2 and 12.0 ms).
