# A lost `min_index` was retried for ever

**Found by** a model that compared the documented limits with the promises, and reproduced in the simulator.

**How it showed.** A backup was restored under clocks that were a day ahead, and later again under right ones. A `min_index` of the
first restore was far above the second history, and got the retryable `REPLICA_BEHIND` at every attempt.

**Cause.** Only the indexes that a restore had skipped counted as lost. A node took any higher one for its own lag.

**Fix.** In a restored cluster, a `min_index` that is over 16,384 above the node's index passes the barrier of all namespaces
(`UnassignedIndexRead`). If it is still that far above, this history never assigned it, and it gets `INDEX_LOST`. The first version
refused any higher index there. Seed 736 then called the next index of the history lost, on a node that had lagged behind a jump.

One wrong clock sufficed for this, because the first leader chose the jump from its own. A majority of the wall clocks now outvotes it.
A leader that is elected before it has their reports still uses its own.

**Tests.** In `RestoreTest`: `indexOfARestoreWhoseClocksWereAheadIsLostAfterTheNextRestore`,
`wrongWallClockOfTheFirstLeaderDoesNotChooseTheJump` and `nodeThatLagsBehindAJumpDoesNotReportItsIndexAsLost`.

**Cost.** A node of a restored cluster that is far behind refuses a `min_index` after a round trip instead of at once, and with `NO_QUORUM`
after 1 s if it is isolated.

**What remains.** A second model checked [the argument](restore.md#why-two-restores-at-one-clock-reading-can-share-indexes) that two restores at one
clock reading can share indexes, and it holds: they have equal inputs, and a wider random range would reorder restores that are minutes apart.
`RestoreTest.restoresAtOneClockReadingLeaveSpaceForAMillionEntries` is expected to fail. A lost index that is at most 16,384 above the last one is such a shared index.
