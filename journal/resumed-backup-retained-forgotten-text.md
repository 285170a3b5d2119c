# A backup that resumed during `compact` retained forgotten text

Found by a model that tested compaction. It was seen once, and a simulator scenario now repeats it.

**Symptom.** `compact` succeeded while an old snapshot part still held forgotten text, until a backup ended.

**Cause.** A compaction waits only for a backup whose lease is running. After a pause of 14 s the lease had expired, but the backup's
snapshot was still the latest while the compaction wrote its own. A read in that time renewed the lease, and the store does not delete
the parts of a retained snapshot. The compaction released the peers' transfers, but not the backup.

**Fix.** It releases both. Waiting again was rejected, because one stalled client could then postpone the erasure repeatedly.

**Test.** `CompactionTest.backupThatResumesDuringTheSnapshotRetainsNoText`.

**Cost.** That backup fails with "begin the backup again", as it did if it resumed just after the compaction.
