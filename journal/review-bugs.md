# Bugs found by reading the code

A model that had written none of the code read `consensus`, `engine`, `server` and `api`. Each bug below has a test that
failed before its fix. The crashes are reasoned from the default limits; none was provoked on a running cluster.

| How it shows | Cause | Fix for its kind | Test |
|---|---|---|---|
| With the lease holder paused, a handoff fails after 15 s with `NO_LEADER`, or waits for the next lease. | The Raft leader appended the intent only within 512 entries of its peers, but only a lease holder could send it those entries. | A condition that only shortens an outage applies only while the node can meet it: with no known lease holder, the seal round's fetch catches the leader up. | `MigrationCommandTest#laggingRaftLeaderHandsOffWithoutALeaseHolder` |
| The same, for a command sent to a node that was down during `migrate start`. | It had not applied `RaftEnabled`, so it asked the legacy log to judge the command. | Elections and commands share one predicate, under which a Raft term also proves that Raft is enabled. | `MigrationCommandTest#nodeThatMissedTheStartHandsOffWithoutALeaseHolder` |
| Hundreds of concurrent 4 MiB uploads can exhaust the 1 GiB heap. | An iteration reads up to 32 MiB from 256 connections, but closed only one connection when over the budget. | Eviction continues until the budget holds. | `ConnectionSetTest` |
| Large batches while a node is down can exhaust the 2 GiB of direct memory, on all other nodes together. | The log's limits, about 1 GiB in all, count entry bytes. An entry of 530 KB occupied a 1 MiB chunk alone, and free chunks that were too small stayed in the pool. | A buffer holds at least four large entries, and a new buffer replaces free ones. | `ChunkPoolTest` |
| A reused request id halts the answering node, if the contents have the same 32-bit hash as a failed first attempt. | The stored operation index was looked up in the other request. | A stored failure that does not fit the request is `REQUEST_ID_CONFLICT`. | `MemoryEngineTest#storedFailureThatDoesNotFitTheRequestIsAConflict` |

The simulator missed the first two because its liveness check lets the legacy layer elect a new holder.

## Left by the first review

All six were addressed later. The content hash now has 51 bits.

- While a node loads, its status says `phase=legacy` and `owner=legacy`, also after the fence. `leader` is null.
- Nothing slows writes while a snapshot is written. With many gigabytes of memories and a high write rate, the log can
  outgrow direct memory before a full snapshot ends.
- A stopped peer makes every node retain up to 512 MiB of log, even once it needs a snapshot anyway.
- A forwarded write is dropped when 16 MiB are queued for the leader. Its client gets `OUTCOME_UNKNOWN` at the deadline
  instead of `OVERLOADED` at once.
- A request id reused with other contents returns the first result with probability 2^-32.
- An empty line after an HTTP request counts as an incomplete request, so the idle connection gets a 400 after 10 s.

## Fault tests that changed after, or together with, a fix or failure

| Commit | Change | As strict? |
|---|---|---|
| 81ee3ac | Leader completeness uses the epoch in which an entry committed, not the entry's own. | Weaker, and rightly: this is Raft's property, and the old rule rejected legal histories. |
| 3e5e839 | The demo's rate fell from 2,000 requests/s to 200 per core, after replies had exceeded 2 s. | **No.** The bound is the same, but the load is 20% lower on 8 cores and 80% lower on 2. |
| 3e5e839 | A late reply no longer stops later power-loss rounds. | Yes, provided that `verify` ends the run, because it still fails on that reply. |
| 5985dbb | The digest difference scenario runs without invariants, which reject its planted difference. | Same two assertions, but it lost the invariants and the final liveness check. |
| 5985dbb | The leadership transfer scenario appends its write first, and runs on three nodes. | Same assertions and time limit. The write is now in flight; one that is not yet appended is no longer covered. |
| 5985dbb | The power-loss scenario cuts the power ten times and compares log ends. | Stricter. |
| 7d9aa44 | The liveness check accepts more equal digests than it has healthy nodes, and its timeout fell from 100 to 25 elections. | Stricter overall: each run still ends with equal digests on all nodes. |
| b2e98c5 | The half-close test has 10 dependent rounds instead of 200, each with 2,500 pings. | Equal for half-closing. It no longer shows that a long alternating pipeline succeeds; that now gets `OVERLOADED` after 1.3 s. |

## Second review: the changes after 5f73acb

Another model that had written none of them read barrier commits, generations, leader transfer, compaction, the bounded
log, the parallel snapshot load, backup, the freeing of log chunks, the 4-bit search bound, prefetching, tokens, TLS and
the fleet's role query. It found no wrong answer, data loss, use after free or access outside a token. Except for the runs
named here, that is reasoned. It did not read the MCP server, the Python client, the HTTP reader or the CPU pinning.

### Barrier commits (ef847f2)

All three guards of `acknowledged` in `ReplicaState.requestSync` are needed. Two had no test:

| Guard | Counterexample without it | Mutation |
|---|---|---|
| Not sealed | A and B hold a legacy write, and only E holds a fence that excludes it. A second Raft leader copies the write to the sealed D, which counts A, B and itself and applies it. E then wins and commits its fence. | `barrier_commits_sealed_copy` |
| Current in the entry's layer | C votes for E, loses its disk, and rejoins only the legacy layer. The deposed A stores a fence on A, B and C. B counts all three and applies it. E then removes that fence. | `barrier_commits_with_stale_node` |

That rule and its mutations were [later removed](barrier-rounds.md#what-it-gave-up).

The status guard looks redundant, because a round ignores replies that are not `current`. That status is the legacy
layer's, however. Both scenarios are in `BarrierCommitTest`; each passes, and fails under its mutation. A single run of
`PerturbedScenariosTest` on only that class's six scenarios passed 600 seeds. The class is not in its committed list.

### Tests that changed

| Test | Change | As strict? |
|---|---|---|
| `RecallTest`: `followerThatHoldsAnUnappliedWriteWaitsForIt`, `expiryCountsAsAWrite` | The entry commits on three nodes instead of five, and the leader is absent during the follower's recall. | Yes. In the old schedules the follower may now commit and answer correctly. The assertions are the same, and `no_namespace_wait` and `expiry_is_not_a_write` still fail with a stale recall. |
| `RecallTest`: `namespaceListingWaitsForAnUnappliedWrite` | The same schedule. | Yes (reasoned). No mutation names this test. |
| `ReplicationTest`: Raft's figure 8 | The setup moved to a method. | Same schedule and assertions. |
| `HttpProtocolTest`: incomplete requests | Moved to `BadInputTest`. | The same three cases and the idle connection, plus an anonymous one. |
| `ErrorBoundTest` | Checks both passes. The tight case has new vectors, and permits a slack of 0.0032 (fine) or 0.0067 (coarse) instead of 0.0003. | Equal for exactness: the slack must not be negative. **Weaker** at detecting a bound that is slightly too small, because the rounding allowance of 0.002 can hide it. |
| Engine `RequestGenerator`, `PinnedScanTest` | Recalls also draw counts, filters and listings. | Wider, but searches fell from 1/3 to 2/7 of the generator's recalls, and gets to 1/7. |
| Simulator invariants | State is kept for each machine instead of each node id. | Equal, with one more invariant. |
| Simulator random settings | Add a log limit and compaction. Only seeds that end in 8 get replacements and operator transfers. | Wider. The new settings can change a recorded seed's schedule, so it may no longer reach its original failure. |

### Chaos run

`./relaymem chaos --seed 80517 --duration 120` at c91bedd, once, on 8 shared cores whose load average rose from 13 to 33:
**failed**, with 19 of 20 promises passed over 592,418 requests. No answer was wrong and no write was lost. Six replies
exceeded 2 s. The five that the summary lists took 2,113 to 2,203 ms. They were HTTP errors (`OUTCOME_UNKNOWN`,
`REPLICA_BEHIND`) for requests sent within 3 s after a restarted node opened its ports. The request timeout of up to 1,650 ms
leaves 350 ms, which a cold JVM on a saturated machine probably used up. That cause is not confirmed.
