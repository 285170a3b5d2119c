# A flipped bit in RAM passed every digest check

**Found** by a model that tested three unchanged nodes with a preloaded library that flips one bit of a stored record.

**How it showed.** "10 mg" became "90 mg". `migrate check` printed equal digests, and the node still served the text 65 s later. Its backup
passed `backup verify` and could not be restored. After a compaction, a wiped peer downloaded its snapshot and halted, and neither node started again.

**Cause.** The digest is a running sum that each write updates. Nothing read a stored record again, so the encoder wrote the damaged
record beside the digest of the intact one. Only a load recomputed the sum, after the good snapshot and log were gone.

**Fix.** Each record keeps 32 bits of the hash that its insertion computes for the digest. No file holds them, so no format changes. The node
halts with `DamagedStateException`, and a restart rebuilds its state from its disk, when:

- A snapshot copies a damaged record or namespace name, or a base does not add up to the running digest. That is the comparison which a load makes.
- The request ids do not match their running digests. Each snapshot reads all of them, because the eviction of a damaged one spoils the sum.
- A write removes a damaged record. It would subtract another hash than was added, and an update would copy the damage.
- A recall would return a damaged record. It gets `RECOVERING`.

A node without state, which loads a snapshot as it arrives, now compares the digest before it installs the snapshot, and downloads again if it differs.

**Tests.** `DamagedStateTest` and `SnapshotTransferTest.intactStreamThatDoesNotMatchItsDigestIsNotInstalled`. The engine's model tests and the simulator run
all checks on intact states, with expiry, concurrent writes and deltas. `DigestDifferenceTest` overwrote the running digest and then compacted that node,
which wrote an unloadable snapshot and now halts. Its helper changes a counter of the state instead; its assertions are the same.

**Cost.** 4 bytes for each record, and one hash for each record that a recall returns or a snapshot writes. On a loaded machine, a loop over native memory took
12 ns of CPU time for 40 bytes, 130 ns for 576 and 1.5 µs for 6,600 (about 1,536 dimensions). At the limit of 100 million request ids, that is about 1.2 s
on the snapshot thread for each snapshot. The end-to-end benchmarks were not repeated.

## What remains

| Case | Why |
|---|---|
| Damage that hides a memory or changes a count or ranking: an id, a filtered field, an index (`getOfMemoryWithDamagedIdIsRefused`) | A recall verifies only what it returns. Damaged records are found by the next base, at the latest by the compaction. The indexes are derived, have no checksums and are rebuilt by a restart. |
| Damage to a running sum or to the deletion log reaches a delta (`deltaRefusesDamagedRunningDigest`) | Finding it takes a read of all records every 10 s. A damaged sum differs from the peers', which quarantines the node. Backups and compactions are bases, and are checked. |
| A backup or snapshot that an earlier release wrote from a damaged state | It does not say which record is wrong. |

A background scan would bound the time for the first case's records. It was not built: it needs a second capture beside the snapshot's.
