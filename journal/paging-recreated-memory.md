# Paging returned a memory that one batch had forgotten and created again

**Found by** a model that tested the engine, and one that recorded histories.

**How it showed.** Between two pages, one batch forgot a memory and remembered its id. A later page returned the new memory, which two
separate writes would have excluded. A test asserted that behaviour, although the documentation denied it.

**Cause.** `Transaction` stages one state for each id, and gave the stored record's version history to whatever replaced it.

**Fix.** A memory that its batch has deleted starts a new history. Digests cover histories, so log commands have version 4, and stored
commands of version 3 replay as before. The reference models of the engine's tests and of the simulator follow the new rule.

**Tests.** `PagingTest.memoryThatOneBatchForgetsAndRemembersIsNew` and `commandOfVersion3KeepsTheHistoryOfAMemoryThatItForgetsAndRemembers`.

**Cost.** Release c1a6d1b cannot replay a log of this build.

## Not fixed: repeats after more than 8 rewrites

A page must know whether a rewritten memory was returned already, that is, whether its version at the first page's index lay before the cursor.
Any number of lists can be open, at any indexes and for any time. So either the record keeps every version, or the cursor keeps every returned id. Neither is bounded.
These options were rejected on paper:

| Option | Why not |
|---|---|
| Fail a page that meets a record with a gap in its history at that index | A namespace with one memory that is rewritten 100 times a second could hardly be listed or exported. Today both end and omit nothing. |
| Omit such a record | It may not have been returned, and an export would lose it. |
| A bounded set of returned ids in the cursor | It covers only the first pages, and a Bloom filter's false positives are omissions. |
| Order such records by their first version | A record can become one between two pages, and then moves as it does now. |

`PagingTest.memoryThatIsRewrittenConstantlyIsReturnedOnce` is expected to fail.
