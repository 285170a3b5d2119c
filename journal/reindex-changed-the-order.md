# A reindex changed the list order

Found by a model that tested the connectors.

**Symptom.** A killed reindex, or two at once, left the order changed. A memory that was written during a reindex of 1,500 ended at index 1,480.

**Cause.** The order was read once and kept only in the process.

**Fix.** Before each round of writes, the run saves their order in the user's state directory, under a lock. It then lists what was written since, and moves
the memories that are out of order to the front, until none is. The next run continues from a saved order in the same way.

**Failed attempt.** A limit of 100 rounds was never reached: a model that tested the fix saw rounds of 300, 1,111, 4,134 and 16,163 memories beside a faster
writer. The limit now counts writes (`runStopsBesideAFasterWriter`).

**Rejected on paper.** One batch gives all memories one version. `updated_at_ms` does not give the order after an import. A tag with the former version
changes applications' memories and may not fit. A record in the namespace would appear in lists, and a token may not permit another namespace.

**Tests.** `ReindexTest.nextRunRestoresTheOrderAfterAnAbortedRewrite`, `overlappingRunWaitsForTheWritesOfTheFirst` and
`memoriesThatAreWrittenDuringTheRewriteStayNewest`. Another machine or user has neither the lock nor the order: `runOnAnotherMachineRestoresTheOrder` is expected to fail.

**Cost.** The run needs a writable state directory, and lists the namespace twice more. The writes of one user's runs take turns. Not measured.
