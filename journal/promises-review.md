# Review of the promises

A model that wrote none of the code listed the promises from the requirements and the manual, read the newest code that
they depend on, and extended `chaos`. The list is [docs/guarantees.md](../docs/guarantees.md).

## Findings

| Finding | How it was found | Fix and test |
|---|---|---|
| `compact` succeeded on a node that had not rejoined, although its quarantined files kept forgotten text. | Reading; the test failed before the fix. | The node erases the other files and fails the request. `CompactionTest.requestFailsWhileANodeMustKeepItsQuarantine` |
| After a replacement at the same address, peers dropped their `dial_overrides` entry for it. | `chaos --seed 2001 --duration 50 --rate 1000 --background-rate 80000` reported 204 violations of P6: two isolated nodes reached the replaced one past the proxy. Three nodes are a quorum, so no answer was wrong. | An override stays while the address is the configured one. `DialOverrideTest` failed before the fix; the same chaos command passed after it. |
| `ErrorBoundTest`'s tight case accepted any slack from 0, while 0.0027 of its slack of 0.0031 is allowances for other errors. A fine bound (0.016) that was too small by 19% would have passed. | Computed from the test's values. | The slack must be 0.0027 to 0.0035, which leaves 2.5%. |
| The recorder discarded replies that had arrived when a later socket write failed. | Reading. It would have blamed a stopping node. | The reader thread ends the connection. |
| A handoff now starts 100 ms after its request, on the lease holder, so faults that aimed at it came too early or hit the former Raft leader. | Reading that commit. | `HandoffTiming` adds the delay, and two of three such faults aim at the lease holder. |

## The simulator's change for seed 286748

The failure was the model's: a replacement with no current peer address cannot join, and `recover replace-node` never writes
such a file. No invariant, timeout or fault was changed. But the new model was **slightly less strict** than the old one.
Once all of a node's peers had been replaced, it gave one current generation to every machine that started, also to an
original machine or a superseded one. No command edits those configurations, and the extra knowledge helps a node to reject
old machines. Now only the latest replacement of a node id gets it. `FalseAlarmTest#lastOfAllReplacementsReachesAPeer` has
the scenario of seed 286748, and seeds 285,000 to 287,499 pass.

## Read without a finding

All of this is reasoned, not measured.

| Code | Schedule tried | Why it fails to violate |
|---|---|---|
| Commit from barrier replies | An old-epoch entry on three nodes; a reply after a vote or a seal; a sender that then loses its disk | `acknowledged` is fixed when the fsync is requested, and needs the entry's own epoch, no seal and a current disk. A later election without the wiped sender still meets one of the other two. |
| `RecentWrites` | Truncation by more than the ring; a restart of the log at a snapshot; equal fingerprints | `highestIndex` never falls, so only slots of the last 2,048 indexes are trusted. Every other case gives a higher index. |
| Lease transfer | A late or repeated resignation; a successor that lacks entries | It only ends support within one epoch. The successor needs the same grants, confirmation and fetch as any candidate. |
| Generations | A reply counted before the replacement is known; two replacements with one number | Rounds, acknowledgements and both barrier rounds discard it. The address breaks the tie. |
| Log budget | Dropping entries that a peer or a fetch needs | Only entries under a durable snapshot are dropped, and the snapshot is offered instead. |
| Parallel snapshot loading | Reuse of a batch that is still queued; a deletion that overtakes a record | One more batch rotates than may be pending, each partition is one ordered sequence, and the digest is recomputed. |
| First pass of the search | Overflow of the packed sums; underflow of the scale | A row's sum is at most 42.5 × 762 = 32,385, below 2^15, and the product of the scales is at least 2^-77. |
| Java client | A final error while a resent write is open on a slow node | Any open or lost attempt turns an error into `OUTCOME_UNKNOWN`, unless the error is a stored result. |

## Choices in `chaos`

- **Maintenance is drawn after everything else**, so each seed keeps its faults and settings. A test pins one plan's hash,
  taken from the earlier version. The requests of a seed did change, because filters, counts and listings share its generator.
- **Peak load comes from the benchmark's generator.** Recording 280,000 requests/s as JSON would measure the recorder
  (reasoned). The generator's own checks cover its answers, and the recorded requests run beside them.
- **Only two backups are restored**, after the load: a restore takes about 5 s, and three more starting JVMs would delay replies.

## Left

- In `chaos`, the old machine has so far exited before any recorded request reached it. Old and new machines at the same
  time are covered by `ReplacementTest` in the simulator, and by `MaintenanceCommandTest`.
- A peer's host name is resolved once for each process and replacement, so a name that moves without `replace-node` needs a restart.

## A second check

Another model that wrote none of the code listed the promises again on f10ae3f, and found six missing from the table. It ran
`chaos --seed 84617 --duration 80 --rate 1000 --background-rate 50000`, which passed, and checked the 341,943 recorded requests with a
script of its own: unique indexes, the fence, repeated request ids and fresh recalls had no violation.

| Finding | Result |
|---|---|
| After `QUIT` or during a graceful stop, all bytes ever sent on a connection counted as buffered for one second. Another client's large reply was then refused. | Netty reports an unlimited backlog once the output is shut down. Fixed; `RespProtocolTest.halfClosedConnectionDoesNotCountItsSentRepliesAsBuffered` failed before. |
| `cluster restart` across message formats waits for its timeout of five minutes, and only the nodes' logs name the cause. | Documented. No format has been released. |
| A run that aborts before its read-back reports P1 as violated, beside the reason for the abort. | Left: a missing read-back must not look harmless. |

## A third check

Two more models checked cc91066 and 897bbf5. The first ran `chaos` on 8 cores with background rates of 280,000 and 160,000 (seeds 917351 and
620483), of which about 115,000 were served; both passed. It then found [a leak](chaos-bugs.md#the-same-leak-after-a-failed-allocation).
After the fix, the second repeated its probe: 9 allocations failed, and none of 4,597 replies was wrong.

It also checked the history of seed 3804, at 280,000 requests/s, with a script that shares no code with the project. P1 to P8, exact recalls,
conditions, order, retries, the 2 s bound, timestamps and backups held. The script found 99% of the names and cursors that were removed
from a copy, and 90% of the removed results of time filters. For digests, transfers, replacement and compaction it has only the
recorder's verdict, and a history says nothing about security, fleets, export or MCP.

| Finding | Result |
|---|---|
| A write's time preceded its request by up to 97 ms, because the median of the clocks ignores the delay of the reports. | Documented. |
| 169 results had a memory more than 1 s after its expiry, all while there was no leader. | A documented limit. |
| No test required that recalls continue during a handoff. | `HandoffRecallTest`, and a row in the table of guarantees. |
| `demo` failed: 2,204 replies took over 2 s, and up to 4.8 s. Its other 20 checks passed. | Six other nodes were loading 2 million memories on its four cores. On idle cores it passed, from that clone and from the archive. The documented limit had named only a node's first seconds, and is corrected. |
