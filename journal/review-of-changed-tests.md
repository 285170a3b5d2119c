# Review of the changed tests

The changes were reviewed by a model that wrote none of them. It read every removed or changed line of a test, checker, invariant
or mutation from c1a6d1b to 6ed3b5a, and some earlier changes that followed failing runs. It ran only the tests that a row says were run.
New constructor arguments, moved helpers, added cases and mutations whose quotes follow the source are not listed.

## Since c1a6d1b

| Change | Verdict | Reason |
|---|---|---|
| `NodeCoreRestartTest` wrote vectors in all tests | Undone | A changed dimension was no longer tested with memories that have no vector. Only the new test writes one. Run; passes. |
| `NodeInitializationTest`: 2d00064 gave all files the generations of two replaced machines | Undone | e84af42 fixed the cause, but left out the original case, in which only their own files list them. It is back. Run; passes. |
| `LivenessCheck`, `OldDiskTest.fourNodesRestartAfterAPowerCut` and two cases of `ClockTest` need the fifth node or `declare-current` | Necessary | They required the quorum of four that [lost writes](two-old-disks.md). `DiskFaultBound` now allows more faults. |
| `ForkTest`, `ProbeTest`, `DivergedNodeTest` and `RestoreCommandTest` use `declare-current` | Necessary | A fork, or a new cluster without one node, [now needs it](formatted-replacement-disk.md). The assertions are unchanged. |
| `SubmissionOrder` lets other namespaces overtake one with a batch of 100 updates | Necessary | That is [the fix](update-bursts-block-cluster.md). Order is promised only within a namespace, and that is still checked. |
| `LostIndexesStayUnused` accepts `INDEX_LOST` above a restored history | Necessary | That is [the fix](lost-index-retried-for-ever.md). Such a recall must now also not be served. |
| `PagingTest` and `MemoryModel` treat a memory that one batch recreates as new | Necessary | The test asserted [the bug](paging-recreated-memory.md). It remains for commands of version 3. |
| `LateRetryTest` accepts a UUIDv7 write beside a full table of fingerprints | Necessary | It asserted [the bug](fingerprints-fill-memory.md). Another id must still get `MEMORY_FULL`. |
| `RecallAttempt` records `REPLICA_BEHIND` of a linearizable listing as a refusal | Necessary | The listing [would otherwise count expired memories](overdue-memories.md). Any other exception still fails. |
| `ReleaseFixtureTest` allows an eviction for c1a6d1b's forgets of `absent` | As strict | The cases of f513f7e are unchanged, and [c1a6d1b evicts those results too](release-fixtures.md). |
| `FleetCommandTest` expects exit status 1 of `fleet status`; one poll of `FleetConfigureCommandTest` ignores the status | Necessary | It now [fails without a leader](fleet-status-exit.md). The poll still requires its problem text. |
| `DataCommandTest` uses 10^12 for 1 as a past expiry time; `test_addresses.py` counts only `CLUSTER SLOTS` | As strict | [An import refuses 1](import-expiry-times.md). The new `CLUSTER INFO` is no listing. |
| 21396f0 removed two cases of `ClockTest.downtimeCountsAfterARecentBackwardCorrection`, and kept one as an expected failure | Partly undone | [The fix was halved](reverted-step-ended-ttls.md), because it ended TTLs early. The case of a restore is now an expected failure too. Run. |
| Two cases of `MinorityClocksTest.twoFastUptimesBesideTwoSilentNodesEndNoTtl` start the silent nodes | Necessary | [A suspension gives the same readings](suspended-node-set-the-time.md). They assert the wait, and then all that they did before. |
| `MaintenanceTest` expects the phase `unknown` while a node loads | Necessary | It asserted the wrong `legacy`. |
| Nine mutations name another test: `hung_download_ignored`, `failed_download_ignored`, `first_anchor_adopted`, `synchronized_across_freeze`, `leader_clock_as_time`, `unverified_counts_at_once`, `recall_ignores_pending_expiry`, `socket_backlog_gets_new_timeouts`, `failed_download_restarts_at_once` | As strict | A newer rule masks each in its old test, which remains. Each still removes only its own rule. |
| Two expected failures left `ResourceLimitTest` | Replaced | `FingerprintTest` has the same case. `UpdateBacklogTest` checks the new bound, which counts the bytes that updates rewrite; it does not measure another user's latency. |

## A second review

Another model read later changes, and found three tests that had become less strict.

| Change | Verdict | Reason |
|---|---|---|
| 9ed17124: `McpServerTest.refusesAClusterWhoseIdIsNotInItsDirectory` accepted an unreadable file instead of a matching id | Undone | It now checks both, each after a refusal. Run; passes. |
| 0d6112f5: `UpdateBacklogTest` admitted 16,370 updates where it had admitted 16,384 | Undone | Its memory now has exactly 64 KiB. 16,384 updates are appended, and one more waits. Run; passes. |
| 63a19d22: `ExistingFileTest` checked only the suffix of the recorded cluster ids | Undone | It compares the whole attribute again. |

## A third review

A model that wrote none of the changes read those to tests, checkers, invariants, mutations and documents from 69b472bf to 46d2c383. It ran only the
tests that a row says were run. Removed `@ExpectedToFail` annotations with unchanged assertions are not listed.

| Change | Verdict | Reason |
|---|---|---|
| eb501f41 promised exact paging, but `ExactRecallCheck` still let a memory move after 8 rewrites | Tightened | `RecallPromisesTest.detectsPageThatRepeatsAConstantlyRewrittenMemory` is new. That class was run, but no chaos. Chaos does not check that a page's `VERSION_MISMATCH` is justified. |
| `ReleaseFixtureTest` deletes the clock anchors | Necessary; coverage restored | [They belong to another boot](fixture-anchor-of-another-boot.md). No test then read an anchor of c1a6d1b, as an upgrade does. `ClockAnchorFileTest.readsTheAnchorOfAnEarlierRelease` does. Run; passes. |
| `BadInputTest.floodWithoutReading` repeats its requests | Necessary | The old test [failed a node that rightly refused them](flood-test-without-cpu.md). The workload is larger, but the 20 connections, each limited to 32 MiB of replies, the assertions and the timeout are the same. |
| `SlowLinkTest.forwardedRetryOfASlowWriteGetsItsResult` retries with the first attempt's bytes | Stricter | Only the simulator adds a trailer to each attempt; `WriteCodec` encodes a retry identically. The reply must now come within 0.5 s, with the first index. |
| `PagingTest`'s test of 1 to 5 appearances sends `duplicates:` | As strict | The prefix selects the behaviour that it tested. Without it, another test requires exactly one. |
| `PagingModelTest` accepts `VERSION_MISMATCH`; `CompleteOrderedPages` allows no repeat | Stricter | The error needs a loaded snapshot and over 8 rewrites, which before ended the check of the order by themselves. The list then continues under the old checks. |
| `StateCorruption` changes a counter instead of the running digest | Necessary | The old fault [now halts the node](damaged-record-in-ram.md) at the test's compaction, which `DamagedStateTest.fullSnapshotRefusesDamagedRunningDigest` checks. The assertions are the same. |
| `ReindexTest` waits for another stack frame; `TransferTest`, `ExportClusterIdsTest` and `ExistingFileTest` name clusters by slot | As strict | They follow the source. The case of an unanswering cluster, which `ExportClusterIdsTest` let pass, was [a bug](transfer-skipped-a-starting-cluster.md). |
| The scripted restores of `AddressChangeTest` and `test_addresses.py` state their source | Necessary | Without it they are [the bug](client-used-a-new-cluster.md), which new cases refuse. |
| `McpServerTest`, `UpdateBacklogTest`, `TokenRevocationTest` | Stricter | The first two have the second review's repairs. The third only adds refusals. |
| `ClockTest` and `MinorityClocksTest` have a second, shorter delay | Stricter | The original values remain. Their mutations, and three whose quotes follow the source, remove the same rules. |

| Promise | Verdict | Reason |
|---|---|---|
| 40ae3bd2: `token revoke` fails beside an empty or `stale` disk | A refusal that safety needs | Success was false there. All other nodes still revoke without a quorum, but success then needs one. The changelog has the step. |
| 9387e23d, e9587715: a restarted node refuses `min_index` until it has reached a majority of `current` nodes | P6 is narrower; allowed | The requirements allow the refusal, and it removes a wrong answer. But that answer needs faults beyond P1, and every restart in a minority pays. The changelog's step, `declare-current`, lacked its restriction to a `current` disk; that is added. |
| 8059fe1e: the quarantine stays for at most one interval | Stronger | The minimum of half an interval holds. |
| 55d46fed: only time that both clocks confirm ages the quarantine | Narrower; safety needs it | A wall clock alone deleted the only copy of writes. With downtime or frequent reboots, forgotten text can now outlast even the former two intervals. The changelog lacked the step, `compact`; it is added. |
| eb501f41: a page can fail with `VERSION_MISMATCH` | One promise stronger, one narrower; allowed | A repeat became an error, so a cursor is no longer always accepted. It needs over 8 rewrites, the prefix restores the old behaviour, and the changelog has the step. Only the Java client adds the prefix itself; `export` and `mcp` of c1a6d1b fail there. |
| 7c4eead9: after a restore without one machine, commands need a new token | A refusal that safety needs | The changelog lacked the step; it is added. |
| `export`, `import`, `--reindex` and the clients refuse more | Refusals that safety needs | Each replaces a lost file, a revived memory, a changed order or a wrong cluster, and has its step in the changelog. |

[The argument that a differing node cannot be kept from serving](forgotten-digest-difference.md#why-no-fix-covers-every-fault) holds for arbitrary faults, but not
for a wrong apply or for the case of its test. It now says so.

## Before c1a6d1b

| Change | Verdict | Reason |
|---|---|---|
| `SlowElectionTest` let 9 of 100 elections take any time | Tightened | All 100 must now also end within the class's 15 s. Run; passes. |
| `ExpiryCheck` dates an expiry that a write finds at the write's index (01e7275) | Confirmed | The write's own entry expires the memory, so it may be present one index earlier. Both time bounds are unchanged. |
| `CorrectDiskDiagnosis` exempts generations that an undetected old copy adopts (e1b46ba) | Confirmed | Neither of two such disks need be the older. The exemption stops growing at the rejoin, and no check of durability changed. |
| The simulator declares a differing node current (998a4f4, seed 20776) | Confirmed | Only if no other node reaches that node's snapshot, where [waiting is the safe choice](digest-verdicts.md). All invariants stay on. |
| The replay of 20 seeds was removed (ac8f097) | Confirmed | A seed's schedule changes with the code. [Each has a scenario and a mutation](simulator-bugs.md), except 351959, a false alarm of a model rule that no longer exists. |
| Five mutations also remove disk generations (0a4c6c1) | Confirmed, with a gap | Their four tests were run without disk generations only, and pass. So the named rule is what each mutation tests. No test shows that those rules are needed beside disk generations. |
| `OldDiskTest` holds reports, and sends a second write (dac2949, 03b1402) | Stricter | The mutations did not change, and no assertion was removed. |
| `AnswerBoundCheck` does not time the probing clients | Confirmed, with a gap | They were never timed. Their attempts are calls of the Java client, with retries across partitions, and no replies of a node. Chaos does not check the client's own timeout. |
| Two host checks left `/health` (051d8b7, 05af564) | Restored in substance | [Tests cover `/health` again](health-readable-under-rebound-host.md). They require an empty body where they required 403, so a rebound page still learns the status code. |
| The test of pipelines of 64 to 255 commands was removed (2f82887) | Not restored; [open](deep-window-refused.md) | It is back only as an expected failure, for 64 commands. Run without the annotation, it fails on the bound (6.2 s for 2 s), and the test of a deep window serves 550 of 1,000. |

## Promises

- `ExpiryCheck` ignored an overdue memory while there was no leader, although linearizable recalls now wait or fail then. It no longer does.
  Its unit test was run, but no chaos.
- The limit of a forget by filter had been widened from its slot to its partition, without a fix. The promise is restored, and its breach is a known issue.
- Four promises are narrower as the cost of a fix: [a suspension beside silent nodes stops writes](suspended-node-set-the-time.md),
  [all nodes are needed after a reboot](two-old-disks.md), [wall clocks can lengthen TTLs once a
  majority has rebooted](minority-uptime-ends-ttls.md), and [a downtime that exceeds a recent backward step is shortened by it](reverted-step-ended-ttls.md).
