# Review of the tests that changed after e85a38b3

A model that wrote none of the changes read every test, mutation, invariant and history check that lost lines from e85a38b3 to 351f078d, and asked whether it is as strict as before.
It also read the fingerprints on disk (e6e91b77) and the TTL refresh (c0fe9e1c) for lost data and wrong answers. New tests were not reviewed.

## Lost strictness, restored in d62871d4

| Test | What was lost | Now |
|---|---|---|
| `SharedSearchTest` | Its int8 case moved from 4 to 129 dimensions, so no helper searched int8 vectors in the vector index. | It runs both. |
| `KeywordSearchTest`, a search that times out | Its 50,000 texts had lost their random word. The new assertion is stricter: two thirds of the index instead of any growth. | They have it again. |
| `VectorTypeCommandTest` | The short warm-up skips the engine's, and only this test creates a node with a compact vector type. | The full warm-up. |

## Looser, and left so

| Check | What is lost | Why it stays |
|---|---|---|
| `AnswerBoundCheck`, so also `ChaosCommandTest` (ff544876) | The 2 s bound subtracts the longest run-queue wait of any thread of the node but a compiler's. That includes waits for the node's **own** threads, and those of a thread that serves no request. A node that overloads its CPUs can therefore pass. | The old form failed whenever [other programs took the CPUs](fleet-chaos.md#the-2-s-bound). The subtraction was removed after this review. |
| `OutdatedClientTest` | It asked once whether a connected client is listed, and now polls. A listing that misses a client only sometimes passes. | The released Python client has no connection between two attempts. |
| `LivenessCheck` | During an exclusion, a majority of current voters no longer has to serve, unless it holds all included voters but one. | That is the protocol's new quorum. Without an exclusion the check is unchanged. |
| The other 28 classes with `@ShortWarmup` (48a99f67) | Their nodes run one pipeline of the request warm-up, and neither the engine's nor the initialization of all classes. So the full one no longer runs with their TLS, restores and old data. | No assertion or timeout changed, and all other classes with real nodes still run it. |
| `LateRetryTest` of `cli` | No test reads a `relaymem_request_id_fingerprint_bytes` above 0. | It is 0 at cluster version 2. `FingerprintTest` checks the statistic at version 1. |

## Accepted

- **`ProbingClientTest`, `LowRateClientTest` (701313e4)** are stricter. Two loops that repeated until the expected result, and the retry in `recallTogether`, became single assertions. "Two thirds of the recalls" became all,
  and the nearest node now wins by 1.8 ms instead of 100. The remaining waits are bounded in simulated time. They no longer cover sockets, `RelaymemClient`'s threads or the layout's refresh; the probing clients of chaos runs do.
- **`ProbeBackoffTest`** follows a new rule (ebec4271), and tests both sides of its rate and its duration. The deleted test's sampling no longer exists.
- **`PlainDriverTest`** freezes the clock, except in its two tests of timeouts.
- **Fingerprints:** the simulator's `LateRetryTest` runs its scenario at both cluster versions. `idsWithoutATimeDoNotFillMaxMemory` passes only at version 2; at version 1, ids without a time still fill max-memory.
- **The engine's reference** orders lists and expiries by the index of the last write, which equals the version without a refresh. The old seeds draw the same requests.
- **LangGraph's refresh test** expected higher versions, and now expects later expiry times and equal versions. The changed item must still keep its own TTL.
- **Former expected failures** keep their assertions. `downloadOutlastsTheLogLimit` gives its disk 1 GiB of free space, which the fix needs. `UpdateBacklogTest` gives each busy namespace a large memory, as the new estimate requires.
- **Stricter:** `SlowElectionTest` (4.5 s instead of 6), `ChaosCommandTest`'s list of promises, `ClientFleetTest`. **Mutations:** none was deleted. `unverified_ack_unbound` has a new test, and its old test has a new mutation.
- **The checks of order** compare within one namespace only in a fleet, and `FleetHistory` stops its models only after a lost cluster. Both kinds of run are new.

Faults inserted into the client, to see whether the tests in simulated time can fail:

| Fault | Failed |
|---|---|
| An unconfirmed result is delivered when no report is pending | 12 cases of `ProbingClientTest` |
| No further node is asked for a report | `asksTheOtherNodesIfTheFastestOnesDoNotConfirmAndNoLeaderReports` |
| A drained node counts as an alternative for a hedge; or it has no penalty | **None** of `LowRateClientTest`, nor did its two drain tests of e85a38b3. The gap is not new. |

## The refresh

**One wrong answer, fixed in 4103c257.** A list by prefix ranks equal update times by version, but each namespace was cut at the limit by the index of the last write. So a refreshed memory displaced one with a higher version.
It was found by reading each caller of `MemoryRecord.getVersion` and `compareVersionOrder`. `refreshChangesNoRankAmongEqualUpdateTimes` failed for three of its four limits; a random seed with refreshes did not find it.

The simulator's model had no refresh. With a third of the ordinary clients' operations as refreshes in every run at cluster version 2, 3,000 seeds and 150 seeds of slot moves passed.
Those check statuses, conditions, expiry, pages and the freshness of probed recalls. Five of 41 seeds now send refreshes, so the other runs are unchanged; seeds 1 to 10,000 passed. Chaos runs send none.

## Fingerprints on disk

Nothing was found. Two experiments, which were not kept: 40 further seeds of `FingerprintArchiveTest`'s comparison with a node without snapshots passed. And 150 runs got a flipped bit, a zeroed block or
another block's bytes; each stopped the retries with `DamagedStateException` before one applied. Backups and restores were left to the existing tests. These suspicions were checked by reading:

| Suspicion | Why it fails |
|---|---|
| A lookup misses an entry on its way from RAM to a run | The runs are published before the offset up to which RAM is freed, and a lookup reads RAM first. |
| Nodes whose runs differ expire different sets | Every lookup, merge, load and export filters by the replicated first day. |
| A download truncates runs that the engine still reads | The parts stay referenced until the load, which has closed the old state. A staged load needs an empty state. |
| A move back adds a fingerprint twice, and removing one hides the other | The hash index removes by address. |
| A merge during a slot's export skips keys | The export continues by key, and a merged run has the end offset of its newest input. |
| `max-fingerprints` refuses a write on one node only | A write runs alone on every node on which an upper bound of the count reaches the limit. |
