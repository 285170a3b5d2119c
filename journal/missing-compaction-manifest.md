# Without `compaction.manifest`, a missed compaction was skipped

Found by a model that tested damaged disks.

**Symptom.** A node that was down during its turn and lost that file kept forgotten text until its next turn.

**Cause.** A missing time meant a new disk, which has nothing to erase.

**Fix.** A disk is new only if its log is empty or ends at a restored backup. Any other disk without a time compacts at start.

**Test.** `CompactionTest.nodeThatLostTheTimeOfItsLastCompactionCompactsAtStart`.

**Cost.** A node whose periodic compaction is enabled for the first time compacts at that start.
