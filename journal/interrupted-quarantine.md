# An interrupted quarantine kept forgotten text for ever

Found by a model that tested consensus and storage.

**Symptom.** A node was killed after it had moved its damaged files and before it wrote `reason.txt`. Neither its rejoin nor
`compact` deleted them, and `compact` exited with 0.

**Cause.** Only a set with `reason.txt` counted. The move continued only if a data file was left, and the next start found none.

**Fix.** Each start completes every set that has files but no `reason.txt`, including one that an earlier release left.

**Test.** `StorageRecoveryTest.quarantineOfAnInterruptedMoveIsDeletedAtTheRejoin` crashes at every operation. The fix has no cost.
