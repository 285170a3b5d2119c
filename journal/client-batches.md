# Larger batches without a longer wait

## Problem

Sockets and wake-ups were a third of the nodes' CPU time. Each generator thread sent to five nodes every 0.25 ms, so seven threads made packets of about five requests.
`RelaymemClient` had one I/O thread, and more of them would have divided its batches in the same way.

## Options

`./relaymem bench --workload steady --threads 2`, on 12 of 32 AMD EPYC vCPUs of a busy machine. One run changed the variant every second, and a cell is the median of four such seconds. The p99 followed the other load, and is omitted.
7ae9c5f6 has the variants of the first table as system properties; f173c782 removes them.

| At 220,000/s, with probes | Nodes' µs | Generator's µs | Recall p50, ms |
|---|---|---|---|
| Before | 25.0 | 7.6 | 0.98 |
| Flushes at least 0.45 ms apart, whatever the batch | 23.8 | 7.3 | 1.33 |
| 0.95 ms apart | 21.9 | 6.6 | 1.73 |
| The thread sleeps, and reads and sends about every 1 ms | 20.7 | 6.1 | 2.36 |
| The same, about every 1.8 ms | 18.9 | 5.3 | 3.08 |

So batches pay, but each millisecond of waiting comes out of a limit of 5 ms. Sending a whole batch to one node gave 20.0 against 23.1 µs through the barrier, in a run that the defect below may have distorted. It gives up
the affinity of namespaces, and makes one loop execute hundreds of requests in a row, so it was dropped.

**Chosen: the threads take turns** (b3475442). They share one queue, and every 0.25 ms the next thread sends all that is waiting. With n threads, a batch is n times as large and waits no longer. A slow thread takes fewer turns,
which matters because one CPU also handles the disk's interrupts.

| Each thread's period | 0.25 ms | 0.5 ms | 1 ms | 1.5 ms |
|---|---|---|---|---|
| 12 vCPUs, 260,000/s, probes: nodes', generator's µs | 22.8, 7.0 | 22.0, 6.5 | 19.5, 6.0 | |
| The same, barrier | 28.2, 6.5 | 25.5, 6.1 | 22.4, 5.4 | |
| 32 vCPUs, 700,000/s, 7 threads, barrier: the same; recall p50, p99 in ms | | 25.3, 7.6; 1.56, 4.2 | 24.3, 6.6; 1.62, 4.4 | 22.9, 6.0; 1.79, 4.2 |

**This changes the benchmark.** The generator now models one client with several threads, as `RelaymemClient` works, where it modelled seven clients. It does so for every target, and for the nodes of other builds.
Figures from before b3475442 are therefore not comparable. `java_client_count` and plain clients still share nothing.

## Probes or the barrier

Probes are cheaper while few results fail, as the table shows. On 32 vCPUs at 700,000/s too many fail, and the client alternated between all probes and none; its recall p99 was 5.0 to 6.0 ms, against 4.2 to 4.4 on the barrier.
After a suspension it now probes one batch in 16 until at most 2% fail (314b075f). The sample also keeps both paths compiled.

Letting followers wait 2 ms instead of 0.4 ms for a commit did not lower the repeats on 12 vCPUs, where they were 1% anyway. On 32 vCPUs, 2.5 ms kept 63% of the recalls probed at 700,000/s, with 1.4% repeated, against about 9% probed before.
That run also had two changes to the nodes. The margin is now 2.5 ms while the nodes' round trip is below 1.5 ms; on slower networks it raised the simulated p99.

**One connection for each node and thread** until it has 256 unanswered recalls, instead of the least loaded of two: at 850,000/s on 32 vCPUs, 18.4 against 18.6 µs on the nodes, and a recall p99 of 7.9 against 23 ms, in one run each.

**A wrong measurement.** Runs that forced the barrier had a constant recall p99 of 23 to 33 ms, and [earlier ones](loop-balancing.md#a-queue-that-stayed) 100 to 120 ms. The variant dropped a recall's probes *after* its node had been chosen.
The only round trip that it ever measured was a cold one above 1 ms, so the client took the network for slow and preferred the leader, which got 2.3 times the recalls of a follower. The path is now chosen first.
The earlier variant was built in the same way, but was not run again.

## The public client

| Question | Decision |
|---|---|
| How many threads | By their CPU time, which includes the application's callbacks. A rule by the rate would ignore those, and the size of the answers. |
| Which thread | In turn. By namespace, a hot one would be bound to one thread; by the calling thread, a single caller would. |
| Who creates the strings | The caller, at the first access (314b075f). Before, a backlog of results with 50 objects each made the collector a third of the profile. |

With `--set client=api --threads 2` at 300,000/s on 12 vCPUs, the process took 18 to 41 µs a request before that last change, with ZGC, and 10 to 14 µs after it, with the parallel collector. The two were not timed apart. In both runs the
two generator threads were saturated, in the second with creating the records and turning them back into bytes for the checker (31% of the process). The I/O threads took 4.3 µs a request. On 32 vCPUs, three such callers served 319,000 of 400,000/s at 12 µs, so there are now four.

## What stands in the way

On 32 vCPUs the generator takes 4.8 to 5.3 µs a request at 1,000,000/s, and on 12 it took 4.4 to 5.1 at 300,000/s. **The aim of 4 µs is missed**, but seven CPUs now suffice for about 1,300,000/s (calculated), more than the nodes serve.
In a profile, the checker is 19%, creating requests 9%, `send` and `recv` 20%, and two cache misses on each reply's attempt and call 6%. No single part of the library is above 12%.
