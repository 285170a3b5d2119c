# A reindex changed the list order

Found by a model that tested the connectors.

**Symptom.** A killed reindex, or two at once, left the order changed. A memory that was written during a reindex of 1,500 ended at index 1,480.

**Cause.** The order was read once and kept only in the process.

**Fix.** Before each round of writes, the run saves their order in the cluster, under a lock. It then lists what was written since, and moves
the memories that are out of order to the front, until none is. The next run continues from a saved order in the same way.

**Failed attempt.** A limit of 100 rounds was never reached: a model that tested the fix saw rounds of 300, 1,111, 4,134 and 16,163 memories beside a faster
writer. The limit now counts writes (`runStopsBesideAFasterWriter`).

**Rejected on paper.** One batch gives all memories one version. `updated_at_ms` does not give the order after an import. A tag with the former version
changes applications' memories and may not fit. A record in the namespace would appear in lists.
An update that keeps its version would remove the cause, but snapshot deltas, pinned readers and `if_version` all rely on a new version for new contents.

**A second attempt.** The order and the lock were first files in the user's state directory, so a run on another machine or by another user had neither.
They are now memories in `NAMESPACE~relaymem-reindex`, which every token prefix that permits the namespace permits too. The lock is a lease of 20 s that fences each write of the order.
It cannot fence a write to the namespace itself, so a run gives a new version to every memory that the stored order still has to write. A late write of the previous holder then fails.

**Restores and imports.** The stored order was tied to the cluster's id, and a model that tested this found that wrong in both directions. After a restore, the
next run deleted a valid order. After an import into the same cluster, it used outdated indexes, and moved the oldest memories to the front. The header now has the
version of the last chunk, which a restore keeps (`RestoredRewritePlanTest`) and an import changes (`planIsIgnoredAfterAnImportHasChangedItsVersions`).

**An import of the namespace alone** leaves the stored order valid. A model that tested the connectors killed a run, imported an export with `--overwrite`, and saw the
next run move the 100 oldest memories to the front. An import keeps ids and update times, so the run took the imported memories of its plan for its own writes, and the others for newer ones.
An import beside a live run had the same effect. A live run now compares versions with the results of its writes. For a later run, it updates the header before each write, so
at most one own write has a version above the header's (`nextRunKeepsTheOrderOfAnImportAfterAnAbortedRewrite`, `runKeepsTheOrderOfAnImportDuringItsRewrite`).
That doubles the number of a reindex's writes. Which write is that one is inferred from the plan's order, so an import can still misplace one memory (`nextRunKeepsTheOrderOfAnImportOfOnePlannedMemory`, expected to fail).
What an import writes beside a run that is then killed also still counts as that run's. That was derived from the code, not observed.
Rejected on paper: checkpoints only at lock renewals leave up to 2 s of writes ambiguous, and old update times also come from applications.

**One memory imported beside a live run.** A model that tested this fix saw such a memory return to its old position. The allowance for a stopped run's unknown write
applied to every run. It now applies only to a run that finds a stored order (`runKeepsThePositionOfOneMemoryImportedDuringItsRewrite`). That run needs it after its own writes too,
because the stopped run's last write can arrive late.

**Fleets.** The same model stopped one cluster, and a reindex in another one waited for it, because the second namespace had another hash slot. Its name now
has a number that gives it the namespace's slot (`RewritePlanStoreTest`).

**A faster writer** still ends the run with status 1. Each of its writes must be followed by another rewrite, so no run can finish beside it.

**Tests.** `ReindexTest.nextRunRestoresTheOrderAfterAnAbortedRewrite`, `overlappingRunWaitsForTheWritesOfTheFirst` and
`memoriesThatAreWrittenDuringTheRewriteStayNewest`. `runOnAnotherMachineRestoresTheOrder` was an expected failure, and `runWhoseLockExpiredChangesNoOrderAfterAnotherRun` checks the late write.

**Cost.** The run lists the namespace twice more, which was not measured. Listings and exports show the second namespace until a run completes, and a full cluster refuses the lock.
