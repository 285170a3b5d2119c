# Failed compactions filled the disk

Found by a model that tested failing disks.

**Symptom.** An idle node without space for a full snapshot lost 16 MiB at each retry, and then could not start. Separately, one
snapshot part whose deletion kept failing kept all later obsolete parts.

**Causes.** Each attempt moved to a new WAL segment and retained the nearly empty previous one. A segment that did not fit stayed
as a partial file in the last free blocks. The deletion of parts, and that of segments, stopped at the first failure.

**Fix.** A segment that is left early is truncated to its content. A retry keeps the clean segment unless the log has grown. A
partial segment is deleted. Deletions skip a failing file, and the compaction still reports it.

**Tests.** `CompactionTest.repeatedFailuresOfAnIdleNodeAddNoFile`, and in `WalLimitsTest`: `undeletableFileKeepsNoLaterOne`,
`switchesToCleanSegmentsRetainNoUnusedSpace` and `segmentThatDoesNotFitTheDiskIsDeleted`.

**Cost.** Up to two truncations on the WAL thread for each compaction; their duration was not measured.
