# Review of the tests that changed after 1da26b19

A model that wrote none of the changes read every test, checker, invariant and mutation that lost lines from 1da26b19 to 492bed94: 81 files. Of two deleted
classes, `RestoredRewritePlanTest` and `RewritePlanStoreTest`, it only confirmed that their subject is gone. It ran only what a row says was run, and no mutation.

```
git diff -M --numstat 1da26b19 492bed94 -- '*/src/test/*' 'python/tests/*' '*Check.java' '*Checker.java' 'simulator/src/main/*' '*main-job*'
```

## Weaker without need, and restored

| Change | What was lost | Now |
|---|---|---|
| `SubmissionOrder`, 9e948682 | One forwarded write exempted its namespace on that node from the order across namespaces for the rest of the run. | Only writes that are submitted before the forward's reply is delivered are exempt. The 10,000 seeds of `RandomSeedsTest` and four scenario classes were run, and pass. |
| `ForkTest`, 003c4363: two cases wait a second before `declare-current` | They had failed on [a defect](cluster-version.md): a second override of an empty disk is undone in half of all runs. The wait hid it, and no test remained. Without the wait, both still fail. | The wait stays, because their subject is another. `overrideOfAnEmptyDiskThatHasHeardNoPeerStaysInEffect` is an expected failure. Run: the second override ends as `UNVERIFIED`. |
| `AnswerChecker` queues the check of revisions in `RevisionChecker` | A memory that was superseded while its answer was queued skipped the comparison of its version with the answer's index. | That comparison comes first, for every memory. `BenchmarkTest` was run; no planted defect targets this case. |
| `ResourceLimitTest.smallNamespacesGrowNativeMemoryByThePlannedFactor`, an expected failure, became `OverheadTest` | The limit was 1.5 times the counted bytes. The new one is 1.59 times, without the request ids. | The original workload and limit are in `OverheadTest`, at cluster version 2. Run; passes. |
| `ProbeBackoffTest` after the threshold rose from 3% to 6% | It accepted any threshold from 2% to 10%, formerly to 5%. | From 5% to 7.1%. Run; passes. |
| `ImportRerunTest.rejectedLineThatWasSentAgainHasAnUnknownOutcome` | It ran only with `--overwrite`, formerly only without. | Both. Run; passes. |

## Changed by design

| Change | Reason |
|---|---|
| `SubmissionOrder` exempts writes that may have awaited the time | [Other namespaces now pass them](write-path.md). The order within a namespace, which is the promise, has no exemption. Entries of a backup are skipped. |
| `ReindexTest` lost the cases of the lock and the plan; `RestoredRewritePlanTest` and `RewritePlanStoreTest` are deleted | Neither exists. Kills, outages, overlapping runs, imports and concurrent writes are still tested, but on the order of an MCP recall. The API's `list` order is asserted only after a complete run on memories that all lack a vector; docs/mcp.md states that it changes otherwise. |
| `ImportRerunTest`, `ImportCommandTest` and `TransferTest` lost the comparison of piped inputs, and pass `--resume` | The comparison is deleted. The assertions on order and on forgotten memories are unchanged under `--resume`. Without it, a rerun stores forgotten memories again, which a test now asserts. |
| `ProbeBackoffTest` expects a first suspension of 64 ms instead of 500 ms | It doubles, and a new case checks each step. |
| `ProbingClientTest` forces probes, and expects two at any round trip | The count no longer depends on the round trip. Over half of the recalls must have it, formerly one. |
| `RelaymemClientTest` no longer requires recalls on every pipelined connection | A connection is filled first. The new case requires exact counts on all four. |
| Three cases of `QuarantineTest` run at cluster version 1 | At version 2, a checksum finds the damage before their rule matters. Its expected failure became `DamagedEntryTest`. |
| `ParserFuzzTest` accepts "damaged in memory" | A mutated entry can now fail its checksum. The bounds on the refusal count are unchanged. |
| `NodeFootprintTest`, `WalFormatVersionTest`, `WorkloadsTest` | Other exact loop counts, another unknown version, and an exemption for two new workloads only. |
| `AnswerChecker` accepts `count=0` of a forget | Only in workloads with TTLs, where `ExpiryChecker` then checks the absence. `main-job.json` is unchanged. |

## As strict

| Change | Reason |
|---|---|
| `OldDiskTest`, b216f091 | Holding the appends keeps the candidacy alive, so the assertions check more. |
| `UpgradeFaults`, 003c4363 | The class is new, and it waits for a precondition of the command. |
| `ErrorBoundTest` | The interval is still 0.0008 wide, and its upper end fell from 0.0035 to under 0.0033. The lower end is relative to the code's own allowance, which `boundCoversRoundingOfQueryWeights` checks. |
| `PinnedScanTest` | The seed, counts and assertions are unchanged. One step in eight frees up to 16 expired memories instead of about 8, because that is the smallest batch. |
| `HashIndexTest` uses `FixedKeyIndex` | Growth and iteration are in the base class. |
| `FilterGenerator`, `RequestGenerator`, `ReferenceFilter`, `ReferenceEngine`, `RandomRun` | They draw all former cases, and more. The seeds are the same, but their runs differ. |
| `ClientFleetTest`'s run of pytest became `PythonClientTest` | It still uses a fleet and forbids skips, now with and without hiredis. |
| `ReleaseFixtureTest`, `CompactionTest`, `DamagedStateTest`, `MassExpiryTest`, `BenchCommandTest`, `RealClusterTest` | Added cases and extracted helpers. Existing durations and assertions are unchanged. |
| `HistoryChecker`, `ReferenceNamespace` | The tolerance and the sampling rate are unchanged. Searches must also have their tags. |
| Mutations in `clocks`, `control`, `expiry`, `protocol`, `request-ids` and `requests` | The quotes follow the source, and remove the same rule. |
| `snapshot_after_a_peers_compaction_is_incremental` names another test | The erased index now protects the former case too. That test remains. |
| `pending_growth_is_not_counted` and `suspended_leader_starts_ttl` have a second edit | Each rule is now in two expressions. No mutation removes only one of them. |

The other files follow new signatures, or extend a mock.

## The parallel runner

Reading found no way to pass a failed test. A unit counts as failed from its claim until its result, a JVM's exit status and a failed fixture or argument source count as failures,
and a run without a passed test fails. No test is left out today: every test class matches the name pattern, none is `@Nested`, no two modules share a class name, and the
system properties equal the former ones. Two limits remain:

- Invocations of a parameterized test are claimed by index, in different JVMs. A source whose order differs between JVMs, such as `Set.of`, would run some cases twice and skip others
  without notice. Every present source is ordered; the mutations are sorted by name.
- A failed assumption skips a test, prints the reason and passes the run. Only `PreviousRelease` has one.

## The two arguments that no fix exists

**[TTLs after a restore](ttls-after-a-restore.md): holds.** In both pairs of runs, the inputs are equal and the required answers differ: 1 and 121 minutes against a TTL of 60,
and 20 and 10 against 15. A random choice does not help, and an error instead of an answer would also refuse restores with correct clocks. Two qualifications: on a machine that has not rebooted
since the backup, a stored uptime could separate the runs, which the premise excludes. And repeating a restore with corrected clocks loses the writes since the first one.

**[A revoked token after a restore](revoked-token-after-restore.md): holds**, if every list of revocations is lost and the tokens file is outdated. It excludes a fix that keeps the other tokens
working. Refusing all earlier tokens would be safe, so against that option it is a trade-off, as the entry says.
