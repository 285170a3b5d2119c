# A node without its snapshot started as current

Found by the models that tested consensus and damaged disks.

**Symptom.** An idle node compacted, and then lost `snapshot.manifest`, got older snapshot files, or failed to `stat` the manifest.
It started `current` without its state and deleted its intact parts. With a lagging minority it formed a quorum that lacked an
acknowledged write, and the intact nodes exited as diverged. A newly restored disk had the same gap.

**Causes.**

- Recovery finds a lost snapshot as a gap before the WAL's first entry record. An idle compaction and a restore left a WAL without
  any such record, which equals a log that starts at 0.
- `LocalDisk.listFiles` filtered with `Files.isRegularFile`, which returns false on any I/O error.

**Fix.** `LogCompactor.releaseWal` writes an empty entry record at the end of each log before it releases anything, and a restore
puts one in the WAL's first batch. Only `ENOENT` means that a file is absent. Requiring the manifest to exist was rejected, because
that misses an older one.

**Tests.** `LostFileTest` removes each file in turn, and replaces each by an older version, in three phases.
`RestoreTest.diskThatLosesItsSnapshotBeforeTheFirstStartIsStale` and `LocalDiskStorageTest.failedStatFailsTheStartAndChangesNoFile`
cover the other two ways. The earlier test of missing files always had entries after its snapshot.

**Cost.** At most 68 bytes of WAL for each snapshot, and no format change. A directory of an earlier release gets the record at its
first start with its snapshot.
