# A repeated `compact --local` hung

Found by a model that tested the operator's tools.

**Symptom.** On a node with an undecided entry and no quorum, the command failed after 15 s as documented. Repeated 31 s later, it
gave no result.

**Cause.** The node's own retry had started meanwhile. It has no timeout, and the request waited behind it.

**Fix.** A waiting request also ends such an attempt, and then runs with its own timeout, so it fails within 30 s.

**Test.** `CompactionTest.requestBehindAnAutomaticRetryFailsWithUndecidedEntries`. The fix has no cost.
