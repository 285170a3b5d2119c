# Review of probes and parallel applying

Probes, overlapped barrier rounds, the single recall path and the apply threads were built at the same time, after 7e88134. The simulator
has one thread, so a model that wrote none of this code read it for races, and compared the changed tests with their earlier versions.

## Faults

| Fault | Why no test found it | Fix and test |
|---|---|---|
| A write first expires its namespace. A forget by filter in several steps released its lock after the first, so a recall returned the previous index without the expired memories: 200 instead of 201. | It needs a due memory without an `Expire` entry, and a recall between two steps that only collect matches. | The namespace is incomplete from the entry's first change. `RecallIndexTest` |
| A partition's index could exceed the published one. The next recall could read the same published index and then an empty queue, so the indexes of one connection could decrease. | The second step needs a preemption between two loads; only the first was reproduced. | The published index is an upper bound. `RecallIndexTest` |
| A recall read the wall offset before its lock, so `expires_at_ms` could belong to another index. | One thread. | The offset changes under all locks, with its index. `RecallIndexTest` |
| `MEM.PROBE` checked its token again for each namespace, after its reply slot was reserved. A revocation in between left that slot open, which blocks all later replies of an ordered connection. | Revocations arrive on another thread. | One lookup before the reservation. `ProbeCommandsTest` |
| A probed recall waited for 0.55 measured round trips, without a bound, and no deadline applied meanwhile. | It needs an estimate of seconds, as after a pause. | At most 200 ms. `ProbedRecallTest` |
| `chaos` drew one or two I/O threads, so it never ran an apply thread. | | An even seed uses four, with unchanged faults. `--io-threads` repeats an earlier run. |

## Changed tests

| Test | Verdict |
|---|---|
| `keepsTheDeadlinesOfALongChainWhileItsClientKeepsSending` | Not as strict as its predecessor. It covers the same purpose, a stream on an overloaded node, but a pipeline of 64 to 255 commands beside other clients no longer has the 2 s bound. That is the [documented rule](recall-path.md#long-pipelines), and `slowPipelineGetsNoErrorBesideOtherTraffic` asserts the opposite of the old test, so both cannot hold. |
| `encodingStopsAtTheDeadline` | Removed, although the rule had only moved. `DeadlineTest.workerStopsEncodingAtTheDeadline` replaces it. |
| `PinnedScanTest` | Its listings had been cut from 20 iterations to 10. Restored. |
| `MassExpiryTest`, `SizesMatchModel` | Follow the partitions: one step for each shard, and sizes only of an idle engine. |
| Four `barrier_commits_*` mutations | Removed with the rule that followers derive a commit from barrier replies. |

## Real processes

Both runs used four I/O threads and a round trip of 2 ms, on 8 cores at load averages of 50 to 64. The build preceded the fixes above and
6c91817, so the apply threads ran every write. Since that commit they run only for a backlog or a long entry, which `chaos` at its default rate
may rarely produce.

| Run | Result |
|---|---|
| `chaos --seed 7102 --duration 50 --rate 1500 --round-trip-ms 2` | 26 of 27 promises passed over 1,386,639 requests, with 122,076 results confirmed by probes. The 2 s bound failed with 45,288 violations. |
| One namespace on three nodes: single writes, batches of 400 KB and forgets by filter. Two leaders were killed and three paused, one during the handoff. | No stale or inexact result among 13,265 recalls of the Java client, 9,687 of the Python client and 8,567 of plain RESP connections, against 5,509 writes. |

In a sample of every 20th request of the first run, exempt ones included, 9.1% of ordered RESP, 5.8% of HTTP and 3.4% of unordered RESP requests took
over 2 s, and up to 4.6 s. Unordered requests get no pipeline credit, and a node needed 40 s or more to start, so the lack of CPU is the likely
cause. The run was not repeated on idle cores.
