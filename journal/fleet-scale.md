# 400 nodes on one machine

**Problem.** 80 clusters must migrate under 280,000 requests/s on 32 cores and 64 GiB: 0.08 of a core and about 140 MiB for each
process. Every figure here is one run. The tables of results are in [figures of operations](figures-of-operations.md#80-clusters-on-one-machine).

## Footprint

Means of five nodes with 37,500 memories, on a loaded 8-core machine:

| JVM options | Private memory, MiB | C2 compiler, s | Replica thread at 1,600 requests/s |
|---|---|---|---|
| Defaults (at 3,500 requests/s) | 230 | 10.0 | |
| Small heap, no huge pages, one processor | 178 | 8.9 | 12% |
| + trimming of the native heap | 156 | 9.1 | 12% |
| + a shared class archive | 146 | 9.6 | 12% |
| Trimming, only C1 | 138 | 0 | 20% |
| Trimming, shorter texts, C2 only for the vector package | 146 | 0.5 | 19% |
| The same, C2 only for the engine | 149 | 3.1 | 19% |
| **The same, C2 with default traps and less inlining** | 149 | 4.2 | 14% |

The last row is the default for nodes that share cores. The class archive needs a training run, so only the benchmark script uses
it. Without it, 400 nodes reached 146 MiB each and left 1.4 GiB free.

## Run 1: it works at 40,000 requests/s, but the compilers take the machine

The migration took 53 s with no wrong answer. C2 used 14.5 of each node's 33.7 CPU seconds, which led to the last row above. All
80 clusters had nearly the same p99 of 5 s, which pointed at the generator: Linux divides the CPU among sessions, and it was one
of 401. Each node also spent 0.4 s on rereading `fleet.json` whenever another node started; it now rereads it only to redirect.

## Run 2: elections livelock at 280,000 requests/s

`fleet migrate` stopped at its canary, whose epoch had passed 900 after 90 s of elections; the other 79 clusters were not
touched. The fleet logged 20,128 elections and 135 leaders, and recovered by itself when the load ended.

An election needs two fsyncs in sequence, and a voter waited a fixed 150 ms for the winner before it campaigned itself. Candidates
had a backoff, but a competitor's higher epoch reset it. The simulator had never shown this, because its fsync times are uniform
from zero, so some round is always fast: with a mean of 200 ms, all 20 seeds still elected a leader. A constant delay reproduces it.

| Seconds to a leader, 10 seeds, at a delay of | 150 ms | 250 ms | 500 ms |
|---|---|---|---|
| Before | none in 15 | none in 15 | none in 15 |
| Voters and candidates double their wait from the third election on | 1.1 to 3.7 | one seed over 15 | two seeds over 15 |
| **+ the same wait, once, after granting a pre-vote** | 1.1 to 4.0 | 1.7 to 5.6 | 3.1 to 7.4 |

The second step matters because a candidate's request leaves only after its own fsync, and others used to start in that time.

## Run 3: the client multiplies writes

Loading the data failed twice. One cluster had 36,069 log entries and a snapshot of 208 KB: about 80 entries for each distinct
write. A starved leader is often silent for 100 ms. The client then looked for another leader, and at the next reply sent all
open writes to the same one again, outside any budget. Request ids kept the results right, but each copy was logged and replicated,
which made the leader slower still. Run 2's logs show the same in milder form. The wrong guess was cold code: a warm-up load before
the second attempt changed nothing.

The client now never sends a write to a node that holds an unanswered attempt of it. In the regression test, a slow leader receives
5 commands for 5 writes instead of 9. With 15 nodes confined to one core, 25 s of loading stored 11,524 memories at 1.3 log
entries each; the old client, run next on the same nodes, stored 7,579 at 11.8 each.

Reading the client for this also showed that its pending limit and retry budget were shared by all clusters, so a dead cluster
could fail requests to healthy ones. Both are now per cluster.

## Run 4: the full rate

With both fixes (881ff2f), all 80 clusters migrated in 105 s under 280,000 requests/s, with no wrong answer. The worst write gap, 14 s,
followed a paused lease holder: that cluster's log shows over 30 elections, each overtaken by the next, at a load average above 500.
A candidate still grants pre-votes to its competitors, which is the suspected cause.

## Later runs

On slower hosts, the generator needed 22 µs a request instead of run 4's 14, and fell behind at 280,000 requests/s: recall p99 was 7.5 s on 247b823 and
16 s on 7e8274f, against 181 ms. Its collection pauses rose from 1,200 to about 9,000. With eight generator threads instead of four, loading the
data timed out. At 200,000 requests/s, 7e8274f migrated in 115 s with a recall p99 of 336 ms.

The wrong guess was the client's newer routing. The generator's soft heap limit was 1 GiB, so ZGC collected continuously. The script now
gives it 6 GiB, which leaves about 2 GiB of the machine free. The old limit was not run again on the same host.

| At 280,000 requests/s | Generator: µs a request; pauses | Migration | Recall p99; write p99 | Worst write gap |
|---|---|---|---|---|
| 1 GiB, 7e8274f | 22; about 9,000 | 118 s | 16 s; 16 s | 9.7 s |
| 6 GiB, cc91066 | 13.4; 44 | 113 s | 142 ms; 1.2 s | 10.5 s |
| 6 GiB, 897bbf5 | 13.2; 41 | 93 s | 131 ms; 0.8 s | 8.8 s |

A first attempt with cc91066 failed while it loaded the data: a write had no result for 30 s. That host reached 50,000 to 59,000 requests/s on
`write-only`, against 90,000 on the host of the last two rows. Its logs were not kept.

The gap of 10.5 s followed a killed lease holder, at a load average of 850. Its cluster started 26 elections in 7 s, a median of 0.15 s apart,
while the two that won needed 0.7 and 1.2 s. A node backs off only from its own third election, so four nodes use up many epochs first.
An earlier backoff would shorten this, and lengthen a normal split vote; it was not built.

## Three runs without a report

After the fixes that followed c1a6d1b, the script ran three times at 280,000 requests/s on 32 cores and 64 GiB. None reached its report, so
failed writes, gaps and wrong answers are unknown.

| Commit | Result |
|---|---|
| 69b472bf | The machine stopped answering within 10 minutes. No output was kept. |
| 96734447 | 61 clusters had reached Raft with 3.3 GiB available. About two minutes later, the machine stopped answering with its memory full. |
| 55034071, with 7 GiB of swap and 17 GB of free disk | All 80 clusters reached Raft, in over 3 minutes at a load average of 700 to 840. Memory, and then the disk, ran out before the end; the script needs 20 GB. Epochs reached 18. |

In the last run, anonymous memory grew from 52 to 56.5 GiB during the timed part, and the generator had 7.5 GiB. With 10 nodes on 8 cores, a node had
156 to 175 MiB, against 155 to 186 on c1a6d1b, so a larger footprint is not shown. Whether the slower migration stems from the fixes or the host is unknown.

On the same machine, `plain-clients` at 280,000 requests/s with `--node-cpus 4` got 113,000 to 138,000 answers/s, with no wrong answer among 13.1 million. The generator
used 11.6 of its 12 CPUs and the nodes 12.6 of 20. It counted 7.4 million failures, as `OVERLOADED`, `NO_QUORUM` and `OUTCOME_UNKNOWN`. It also gives the last two codes to its own timeouts, so its backlog is the likely cause; that was not traced.
One run of large HTTP batches on 1,000 connections had no failure.

## A smaller run, also without a report

On 11b7286b, with 300,000 namespaces, 100,000 requests/s and a generator heap of 2 GiB, at least 18 GiB stayed available. All 80 clusters reached Raft under the faults, within
the 180 s of load, at a load average of up to 880. No node logged an error.

The script then failed, because the ten killed nodes had not opened their ports 120 s after their restart. Each had spent 66 to 80 s in the request warm-up, which took 5 s on one node
at the fleet's start, and all ten finished within one second, presumably when the load ended. A node gets 0.08 of a core here, so a lack of CPU is the likely cause. The benchmark prints nothing after a failed event, so
failed writes, gaps and wrong answers are unknown again. Its timeout was not raised, and no machine time was left for another run.

## Is a run on separate machines needed?

Yes. One machine answered the questions about routing, orchestration and correctness. It cannot answer
this one: **does a cluster meet the latency limits through its migration when each node has its own cores and disk, and the read
barrier crosses a real network?** Here, a request at 40,000 requests/s costs about 700 µs of CPU, so the full rate at low
latency would need some 200 cores, and all nodes share one disk.

Clusters share nothing, so 400 machines are not needed. Two clusters on ten 4-core machines, with one more for the generator at
7,000 requests/s, give each node its production load.

That run was made on b2ecd0d, with tokens and TLS, for 120 s. After `fleet migrate` (10 s), two nodes of one cluster lost power,
and two partitions of 8 s each cut off two nodes of both. These faults removed a leader four times.

- **Answered:** the generated configurations, redirects between hosts and recovery work. None of 2.7 million answers was wrong, no
  request failed, all digests were equal, and the slowest write took 434 ms. Nodes had 271 to 301 MiB resident.
- **Missed:** recall p50 was 7.6 ms and p99 18 ms; write p99 was 22 ms. A round trip on that tunnelled network took 2.1 to 4.4 ms, a
  recall needs two, and the generator had 20% steal time. Most seconds of the migration were like the others; its worst had a p99 of 34 ms. Whether the limits hold on a
  network with round trips under 1 ms is still not measured.
- The machines had no systemd, so the unit was not used.
