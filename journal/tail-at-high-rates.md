# The tail of the main job above 500,000 requests/s

## Problem

4667dd7f held 500,000 requests/s in one of three runs. Isolated seconds had a recall p99 of 20 to 80 ms without any event, and the nodes took 13% more CPU time than the release's.

## Method

32 AMD EPYC vCPUs, five for each node. `main-job` ran for 30 s, and `steady` for 14 s, each after a warm-up of about 15 s. **Each row is one run.** Two runs of one build differed by up to 3% in CPU time and 2 ms in p99,
so smaller differences mean nothing. Runs with over 2% of steal time are marked or left out. None had a wrong answer. The switches were system properties on a branch; the rules below describe them fully.

## The isolated seconds

| Guess | Evidence | Verdict |
|---|---|---|
| Snapshots | Each node writes one every 10 s, for 0.6 s. Most of those seconds are ordinary. | Wrong |
| The followers' warm-up of the leader's path | It ends 9 s before the timed part. | Wrong |
| The nodes' collections | One a second, of 2.3 ms; 0.1 ms to reach the safepoint. A few take 8 to 9 ms, and the first access to a huge page takes 5.2 ms in this virtual machine. | Too short. Large nodes now touch their heap at start. |
| The generator's collector | ZGC had no pause, but ran a concurrent cycle of 110 to 150 ms every 12 s, on CPUs that the generator's threads fill to 85%. | Likely |
| The handoff | In the runs that were probing then, its second had a p99 of 37, 43 and 131 ms, against 7 to 9 on the barrier. | A second cause: the client's [switch of paths](hot-namespaces.md) |

At 800,000 requests/s, a run with ZGC had seconds of 43 and 24 ms, one of them the handoff's. Two runs with the parallel collector had none above 14 ms outside the kill, and 7.1 and 7.3 µs in the generator against 7.6.
The [earlier choice of ZGC](generator-cost.md) had counted pauses only. A pause of 5 ms every 3 s delays 0.2% of the requests by less than the limit.

A reset connection deoptimized Netty's read and flush methods in every process, although the trap limits are 0: since JDK 22 the compiler omits exception handlers that have never run. `-XX:-ProfileExceptionHandlers` ends that. Its gain was not measured by itself.

## Rounds and batches that fill the replica's thread

At 800,000 requests/s through the barrier, the replica's thread was 87% busy on **every** node. A round started as soon as the last one ended, and so did a batch of writes, so their fixed costs took whatever time there was.

| `steady`, 800,000/s, barrier | Replica threads, cores | WAL threads | Nodes' µs a request |
|---|---|---|---|
| Unchanged | 3.94 | 0.65 | 22.4 |
| Rounds 20 µs apart for each recall of the last, at most 0.6 ms | 3.47 | 0.68 | 22.0 |
| The same, at most 1 ms | 3.16 | 0.66 | 21.4 |
| At most 0.6 ms, to a bare majority | 3.06 | 0.67 | 21.5 |
| At most 0.6 ms, and batches 40 µs apart for each write of the last, at most 2.5 ms or 512 writes | 3.20 | 0.43 | 21.1 |

Those runs all had a recall p99 of 23 to 30 ms. **Wrong guess:** a queue in the client. The switch that forced the barrier left the client preferring the leader, which also explains the constant p99 of [an earlier run](loop-balancing.md#a-queue-that-stayed) with `path=barrier`.
With `--set probes=false` at 900,000/s, and the spaced rounds in every row:

| Change | Nodes' µs | Recall p50, p99, ms | Write p50, p99, ms |
|---|---|---|---|
| A connection moves only for a gain of 25% instead of 10% | 19.5 | 2.7, 7.2 | 4.9, 10.8 |
| A young generation of 900 MiB | 19.6 | 2.6, 7.3 | 4.6, 11.5 |
| Compact object headers | 19.9 | 2.9, 7.9 | 5.3, 11.3 |
| Time slices of 0.1 ms for the replica, 0.2 for applying and 1.5 for client loops (some steal time) | 19.7 | 3.4, 11.3 | 6.1, 15.7 |
| The JVM's default inlining limits | 19.2 | 2.9, 8.3 | 5.3, 12.2 |
| `PerMethodTrapLimit=1` | 18.5 | 2.5, 6.7 | 4.5, 9.8 |
| **Spaced batches** | 18.4 | 2.5, 6.1 | 5.7, 11.1 |

The run without a change lost too much CPU time to other tenants, so the first three rows stand in for it.

**Spacing must not be unconditional.** It caps a client that awaits its replies at 25,000 writes/s, and it lowered `many-clients` from 300,000 requests/s to 270,000 and 286,000. That workload fills the CPUs, so the load is no signal either.
A node spaces its rounds and batches, and asks a bare majority, only above 90,000 requests/s (5a23c845).

## The compiler's limits stay

`main-job` at 800,000/s, with the spacing and a later client:

| Options | Nodes' µs | Recall p99: whole run; the kill's second |
|---|---|---|
| Unchanged, twice | 20.5, 19.9 | 10.2, 7.9; 99, 13 |
| `PerMethodTrapLimit=1` | 19.4 | 8.6; 87 |
| Default inlining | 19.6 | 7.0; 22 |
| Both (1.2% steal time) | 19.6 | 18.6; 113 |
| All defaults (an earlier build, at 24.4 µs and 61 to 79 ms) | 23.3 | 25.7; 113, and 49 at the restart |

They save 3 to 4% and may cost more in the kill's second, which decides the run. Default inlining alone is the candidate to time three times.

## Result

ec02b2e1 has these changes, the [client's](client-batches.md) and the [engine's](engine-cost-in-a-cluster.md). It ran the whole `main-job` at 700,000 requests/s alternately with 1da26b19, each with its own generator.
[The limit](time-in-1da26b19.md) is about 8 µs a request. Recall p99 by phase, in ms:

| Build | Steal time, % | Whole run | Handoff to kill | Kill to restart | After the restart | Longest write gap, ms | Nodes'; generator's µs | Probed |
|---|---|---|---|---|---|---|---|---|
| 1da26b19 | 16.6, 0.0, 0.0 | Collapse, 14.0, 10.0 | Collapse, 7.5, 7.2 | 87, 70, 35 | 15, 12, 9.3 | 115, 75, 69 | 23.2, 22.1, 22.3; 6.0 to 6.2 | 10, 2, 2% |
| ec02b2e1 | 1.2, 0.0, 0.0 | 8.0, 4.3, 4.2 | 4.2, 3.6, 3.2 | 6.0, 4.5, 5.8 | 26, 4.8, 4.6 | 56, 63, 70 | 20.2, 19.0, 18.6; 5.6 to 5.8 | 55, 72, 72% |

The run that missed had one second of 115 ms, 3 s after the restart began and without an event; its cause is not known. The nodes compute for 13 of their 25 cores; the rest of the time they wait for requests and for each other.

[Performance](figures-of-earlier-commits.md#the-main-job-on-loopback) also has 280,000 requests/s, `write-only` and `many-clients`. The last still takes 7 to 28% more CPU time than in the release, in pairs whose steal time differed.

`fleet-share` for 30 s, one run each, shortly before that commit:

| Requests/s | Clients | Recall p50, p99, ms | Write p99 | Packets a request: all; the client's |
|---|---|---|---|---|
| 3,500 | Java | 2.3, 5.6 | 7.9 | 7.7; 2.9 |
| | Plain | 2.3, 4.7 | 7.6 | 7.6; 3.1 |
| 35,000 | Java | 2.8, 26 | 33 | 4.1; 2.4 |
| | Plain | 2.7, 29 | 44 | 4.4; 2.6 |

At 35,000/s, p99 was 5 to 12 ms while a node was down. The delay line is the suspect: on 12 vCPUs, its own echo had a p99 of 7.6 ms at that rate. `client=api` served only 319,000 of 400,000 requests/s with three calling threads (314b075f).

## What stands in the way

- **A recall through the barrier makes about nine hops between threads that are 60 to 70% busy**, and each waits for the end of an iteration. That is the p50 of 2.5 ms. A probed recall makes three, and had 1.4 ms at 700,000/s. Only 30 to 40% are probed at 800,000/s.
- **The profile is flat.** At 900,000/s, the client loops take 11 cores: the engine 58%, sending 14%, parsing 11%. The replica's threads take 3.4: sending 20%, handing entries to the engine 14%, the barrier 10%, receiving 10%.
  Applying takes 2.3, or about 5 µs a write on each node.
- **Four nodes** have a p99 of 6 to 9 ms at 800,000/s, where five have 5.
- **Most of the write gap is the kernel's**: a killed process closes its sockets only after it has freed its memory. That took 65 ms for a node with 280 MiB in small pages and 600 MiB in huge ones, on a busy machine; the election then took 15.
  A test program needed 37 ms for the small pages and 5 to 7 for the huge ones. The log's chunks of 256 KiB are probably most of the former, so cutting them from huge pages should save about 25 ms. `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` did not shorten the gap.
- **`many-clients` is bound by the generator**, at 18 to 20 µs a request on six threads. With five, four and three loops it reached 325,000, 328,000 and 366,000 requests/s, at 53, 50 and 40 µs on the nodes: fewer loops wake the generator less often.
- With the data on tmpfs, the seconds' p99 fell from 5 to 4 ms with five nodes, and from 8 to 5 with four. So the shared disk costs up to 3 ms.
