# Keeping a busy client on probes, and its failover short

Runs are single unless noted, and none had a wrong answer. "32" is an idle machine with 32 AMD EPYC vCPUs, and "12" is 12 of those on a busy machine.

## The suspension was the defect

**Problem.** At 800,000 requests/s, only 30 to 40% of the recalls were probed. A window of 2,048 results is 16 ms of one thread, so one collection of one node exceeded the [limit of 6%](hot-namespaces.md). The sample that followed had to fall below 2%,
while the barrier's queues made it fail. On 12, at 330,000/s, switching both off took the probed share from 30 to 100%, and recall p50 and p99 from 3.6 and 18 ms to 1.9 and 8.4, with 1.4% of repeats.

Since ebec4271, a suspension needs over 15% of failures for 0.2 s, on any network, and a new leader ends it. The sampling is gone. The suspension itself stays, because without it an overloaded client once did not recover.

`steady` at 950,000/s on 32, with the variant changing every second; medians of four seconds. The second figures are from a run in which each thread's batches alternated between two connections to each node, to spread them over its loops.

| Variant | Recall p50, ms | Recall p99 | Nodes' µs | Generator's µs |
|---|---|---|---|---|
| **Probes** | 2.0; 2.4 | 6.5; 8.5 | 17.4; 17.8 | 5.4; 5.7 |
| A report is overdue only after three hedge delays | 2.0; 2.1 | 6.4; 6.5 | 17.1; 17.0 | 5.4; 5.6 |
| The thread sleeps 60 µs after each pass, to read more at once | 3.2; 3.3 | 9.0; 8.5 | 17.4; 17.3 | 5.4; 5.5 |
| Barrier | 2.9; 2.8 | 7.0; 6.2 | 17.8; 17.5 | 4.9; 4.8 |

No probe was suspended in the first three rows, and 2.5% were repeated. **Probes lower the median at this rate, but hardly the p99.** None of the other variants was kept. The later timeout looked better, but its seconds did not follow the barrier's;
on 12 at 350,000/s, ten seconds of each gave 5.4 ms against 4.7 without it. The lowest probe latency stayed far below the 1 ms at which a client takes its network for slow (56 to 76 µs on 12).

## The second of the leader's death

A leader dies with a batch of undecided writes, which covers most of the traffic by namespace. Those recalls must wait for the election, about 70 ms. But several times as many were late.

1. **The nodes released them together**, ahead of all new recalls. A recall that fails its confirmation while no leader reports now waits in the client, and at most 32 are in flight, doubling every 100 ms, as the writes do (c47490e0).
2. **The election made ordinary namespaces [slow](client-isolation.md)**, because their held scans were overtaken. `-Xlog:deoptimization=debug` showed it: the first use of `NamespaceScans` discarded six of the client's hottest compiled methods,
   in the worst millisecond. Scans that were sent before a lost connection, or within 250 ms after it, no longer count, and that class is initialized at the start (fd057355). A later log of `main-job` had no deoptimization at any event.

`steady --rate 270000 --threads 2` with `kill_leader` on 12, with the data on tmpfs; two runs each:

| | Thousands of recalls over 5 ms, from the kill | Recall p99 of its second, ms | Requests that the generator sent over 1 ms late, % of 6 s |
|---|---|---|---|
| Before | 172, 88 | 38, 87 | 8.5, 3.3 |
| With the first change | 58, 89 | 142, 224 | 2.3, 5.2 |
| With both, and short time slices for the generator's threads | **44, 70** | 173, 42 | 0.8, 2.4 |

The recalls that are late anyway finish later, so that second's p99 can rise while a run's falls. The writes' window is unchanged for the same reason: their p99 in that second is 260 to 340 ms on 12, but they are 0.1% of a run's.

On 32 at 850,000/s, the first change alone took the late recalls of that second from 122,000 and 129,000 to 40,000 and 107,000, in alternating runs. But the write gaps happened to be 54 and 70 ms without it, and 32 and 35 with it,
so **its gain is not established there**. Write p99 in that second was 176 and 167 ms, against 111 and 128. The second change has not run on 32.

**Wrong guess: that a restarted node's slow start explains the late recalls after it.** At 280,000/s on 12, that node had 30 to 70 overdue recalls in 2 s, and each other node 400 to 1,200.

## The public client lost a quarter of its requests beside idle threads

`client=api` served 399,000 of 450,000/s on 32, and refused the rest with `OVERLOADED`, while its three I/O threads used 2.1 cores. They [took turns](client-batches.md) in a fixed order. The others waited for a slow thread, which then took all that had arrived
meanwhile, and became slower. The turn now goes to the thread with the fewest unfinished requests (53ed52d9).

| 12 with 7 for the generator; 420,000/s offered, mostly gets and lists | Served | Recall p50, p99, ms | µs a request |
|---|---|---|---|
| Fixed order | 323,000 | 131, failures | 12.4 |
| **Fewest unfinished requests** | **420,000** | 1.4, 7.8 | 9.4 |

On 32, a second run with the fixed order served 319,000 of 400,000/s. The fix has not run there.

The generator's `-XX:PerMethodTrapLimit=0` disables the intrinsic that scans strings for non-ASCII bytes, which was 19% of a calling thread. The benchmark's own conversions now avoid that scan; the library's still pay it there, but not in an application.

## What stands in the way of 4 µs

The generator takes 5.3 µs a request at 950,000/s on 32, and 4.6 at 175,000/s for each thread on 12. **The aim is missed.** In an open loop, 23% of its time is in the kernel, 23% checks answers, 9% creates requests, 11% parses replies, and 6% is two cache
misses on each reply's attempt and call. No other method exceeds 2%. The JVM's default trap limits changed nothing measurable (4.7 and 5.0 µs against 5.1 and 4.3), and neither did sleeping between reads.
Seven threads at 4.6 µs would end near 1,500,000/s (calculated), beyond the nodes.

## Slow scans, checked again

Three nodes with the settings of 4-core machines on 12, and a namespace of a million memories; one client sends all requests (1633a1f5).

| Load on that namespace | Its successes a second | Other users' rate; recall, write p99 in ms |
|---|---|---|
| 8 concurrent counts, filter without an index | 24.8 | |
| 40 such counts a second | 23.4, or 94% | 3,500; 2.1, 2.7 |
| 40 counts a second by one metadata value | All | 3,500; 2.4, 7.6 |
| 150 searches a second by that value | All | 20,000; 1.1, 1.7 |
| 150 searches a second, filter without an index | All | 20,000; **5.1**, 6.6 |

In the last row the workers took half of the 12 vCPUs, and the loops waited for one.
