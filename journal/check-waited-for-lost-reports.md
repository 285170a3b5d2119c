# A digest check waited 15 s for reports that could not come

**Found by** seed 8526 of `RandomSeedsTest`, after 2b2634f8 made a check need the reports of a majority.

**Cause.** A node discarded its own report while it rejoined. Reports are sent once, but the check waited for its whole timeout.

**Fix.** An inconclusive check gets its retryable error after the usual wait for reports.

**Test.** `SeedRegressionTest.digestCheckWhoseReportsAreLostFailsBeforeItsTimeout`.

**Cost.** If most nodes report later than that, the operator repeats the check.
