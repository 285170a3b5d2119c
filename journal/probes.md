# Probes: a linearizable recall in one round trip

## Problem

On five machines a recall took 2.4 round trips at p50 and 2.8 at p99. The read barrier needs a majority's reports from after the
recall began, but the serving node need not be the one that collects them. A client can, in parallel with the recall.

That makes p50 one round trip. p99 is set by hot namespaces: with Zipf 0.99 over 300 namespaces and 30 writes to 250 recalls, 11% of the
recalls at 3,500/s and 10 ms, and 19% at 35,000/s and 2 ms, meet a write that is durable on a majority but not applied on the serving node.
In round trips from the leader's append, a write is durable at 0.5, committed at the leader at 1.0, and known as committed at followers at 1.5.

## The wire form

| Option | Decision |
|---|---|
| Positions as (layer, epoch, index) | Not needed. The state at a result's index is committed, so an index at or above the write's is enough. One long needs no lock in the table, and the result's own index, which the engine reads under the namespace's lock, is the position. The price: a node cannot report while it holds an unapplied jump, and a report is capped at the durable end, or a truncated entry would stay above an idle history for ever. |
| Cluster id, origin and both generation vectors in each report | Replaced by one 64-bit hash that must be equal. A majority with an old machine or disk always includes a node that knows the later generation, so it has two hashes. Clients need no generation logic. The price: while a new leader's first entry or a new generation spreads, some recalls take the barrier. |
| Fork detection | The first design had none, and a diverged node with a high index would have been confirmed. The hash now covers the chain of leaders. |
| An opt-in command | Not needed: `MEM.PROBE` without a namespace detects support. |
| Repeating with the reported index | Not built. A repeat at the leader confirms itself, and cannot wait for an index that never commits. |

## Hot namespaces, in simulated time

Commit 403e7d1 has all variants, and 373e5eb removes them. There, `mvn -pl simulator -am test -Dtest=ProbeVariants -Dsurefire.failIfNoSpecifiedTests=false` runs 20,000 requests for each cell on the
production code, with fsyncs of 0 to 1 ms and no CPU queueing. Each one-way delay varies by ±0.05 ms, or ±0.25 ms in the third column.
Cells are p99 in round trips, and the share of recalls that were sent again. p50 is 1.00 to 1.02 in the first two columns.

| Variant | Serving node | 10 ms, 3,500/s | 2 ms, 35,000/s | The same with jitter | 0.2 ms, 280,000/s |
|---|---|---|---|---|---|
| **Majority rule only; repeats take the barrier** | | | | | |
| Never wait | any | 3.08, 11% | 3.22, 19% | 3.45, 19% | 5.01, 8.6% |
| Wait for own durable writes, two probes | any | 3.58, 5.4% | 3.85, 9.3% | 3.84, 9.8% | 5.29, 13% |
| The same with four probes, commits piggybacked | any | 2.40, 0.2% | 3.05, 1.6% | 3.19, 1.8% | 6.73, 4.6% |
| The same with an immediate commit message | any | 1.93, 0.1% | 3.05, 1.8% | 3.16, 1.8% | 5.01, 3.0% |
| The same, and followers acknowledge to each other | any | 1.73, 0.1% | 3.02, 1.5% | 3.12, 1.8% | 5.10, 2.7% |
| The same with provisional answers | any | 1.43, 0.1% | 3.04, 1.7% | 3.13, 1.7% | 4.80, 3.2% |
| Provisional answers, immediate commit message | leader | 1.43, 0% | 1.47, 0% | 1.52, 0% | 3.54, 1.1% |
| **With the leader's report; two probes; repeats go to the leader** | | | | | |
| Never wait | any | 2.01, 5.3% | 2.05, 9.9% | 2.25, 9.5% | 2.35, 4.1% |
| Wait for own durable writes | any | 1.91, 0% | 1.95, 0% | 2.02, 0% | 5.24, 1.4% |
| Bounded wait, commits piggybacked | any | 2.59, 2.1% | 1.78, 0.3% | 2.43, 1.1% | 4.59, 5.4% |
| Bounded wait (`ONCE`) | any | 1.59, 0% | 1.76, 0% | 1.83, 0% | 3.56, 1.4% |
| Bounded wait with provisional answers (`REPEAT`) | any | 1.41, 0% | 1.45, 0% | 1.51, 0.1% | 2.03, 1.3% |
| No wait is needed | leader | **1.01, 0%** | **1.05, 0%** | **1.23, 0%** | **1.46, 0%** |

Provisional answers cost 9 to 25% more executions.

- **The leader's report wins**, a ReadIndex that the client verifies. It needs no promised epoch: the epoch of the durable end is enough, because a later
  epoch that has committed anything is on a majority. So it rests on the same disk rules as the barrier. The majority rule stays for when no leader answers.
- It is safe only if no node learns of a commit before the leader. Followers used to commit from barrier replies. With both rules on,
  `ProbeTest.noFollowerLearnsOfACommitBeforeTheLeader` showed a stale confirmation, so the barrier now uses the leader's commit too. That also rules out acknowledgements between followers.
- **The bounded wait** follows from it. The leader's report names only commits that reach the follower within half a round trip, so waiting longer is useless.
- **A wrong guess:** the calculation had predicted 1.5 round trips at 2 ms for acknowledgements between followers. It is 3.0, because
  over 1% of the recalls take the barrier. The likely cause is that fsync times differ, so a majority often holds a write that the serving node has not synced and does not wait for.
  Waiting for appended writes might cure that; it was not tried.

## On real nodes

Five nodes with 5 CPUs each on one 32-core machine, at c11d4bb, with the Java client and the local delay. **One run each**; p99 varies by about 0.5 ms between runs.
No answer was wrong and no request failed. On a slow network the client sends 75% of its recalls to the leader and uses `REPEAT`.

| Run | Recall p50, p99 | Nodes' CPU per request |
|---|---|---|
| `steady`, 3,500/s, 10 ms | **1.01, 1.37** round trips | 437 µs |
| with `ONCE` | 1.01, 1.62 | 430 µs |
| without preferring the leader | 1.01, 1.45 | 449 µs |
| plain client, through the barrier | 2.03, 2.33 | 483 µs |
| `main-job`, 35,000/s, 2 ms | 2.54, **4.16** ms | 101 µs |
| `steady`, 35,000/s, 2 ms | 2.51, 4.01 ms | 96 µs |
| with `ONCE` | 2.53, 4.48 ms | 96 µs |
| without preferring the leader | 2.46, 3.89 ms | 103 µs |
| release f513f7e | 6.21, 8.57 ms | 116 µs |
| `steady`, 280,000/s, loopback | 0.96, 2.30 ms | **27.2 µs** |
| without probes (3% steal time) | 1.70, 6.50 ms | 33.2 µs |
| 6de8c85, the earlier barrier, in an earlier series | 0.97, 1.67 ms | 35.4 µs |

At 10 ms the simulation was within 0.04 round trips of the run without leader preference. `REPEAT` was expected to be unnecessary beside the leader's report, and stays
because it gains 0.25 round trips for no measurable CPU. On loopback the `replica` threads fall from 13.2 to 6.3 µs, 1.5% of the recalls are
repeated at the leader, and 0.04% take the barrier. Probes show no gain in latency there over the earlier barrier.

The variants of 403e7d1, on `steady`, also one run each:

| Load | Variant | Recall p50, p99 in ms | CPU in µs | Repeated at the leader; through the barrier |
|---|---|---|---|---|
| 35,000/s, 2 ms | Chosen (the delay's own p99 was 5.9 ms in this run) | 2.56, 5.44 | 99 | 0.1%; 0.1% |
| | Majority rule only | 2.54, 7.26 | 110 | 0; 0.9% |
| | The same, and followers acknowledge to each other | 2.56, 7.20 | 117 | 0; 0.8% |
| 280,000/s, loopback | Chosen | 0.78, 2.67 | 26.7 | 1.2%; 0.02% |
| | Never wait | 0.88, 2.54 | 26.2 | 10%; 0.1% |
| | Followers acknowledge to each other | 0.78, 2.10 | 29.1 | 0; 2.5% |
| 3,500/s, loopback | Chosen | 0.41, 2.70 | 434 | 0.4%; 0.2% |
| | Commits piggybacked | 0.41, 3.09 | 456 | 3.4%; 0.3% |

On loopback the differences in latency are near the noise, and piggybacking saves no CPU. So a node has one policy, whose wait scales with the round trip.

**Open:** in `write-only` at saturation, `EntryFormat.getType` is 13% of the `replica` threads, probably from cache misses. The two tables each read
every entry's header, so they may cause part of that. It was not isolated.

## Checks

- `ReportsConfirmNoStaleState` asks all machines after every commit and every change of a report, in every scenario and seed. It needs no lucky schedule of a client.
- The random probing clients run from the observer's callbacks and schedule no event, so the existing seeds kept their schedules.
- `mutations/probes.yaml` has 26 mutations. The origin and the node count in the hash have none: the leaders' hash already separates such nodes in every schedule
  that was considered.
- The simulator is single-threaded, so it does not check the memory ordering of the tables. Only `chaos` exercises that.
- The first 1,500 seeds had 15 failures, all in the simulated client, which did not expect the engine's refusal during a snapshot load.
