# Fingerprints refused every client's writes

**Found by** a model that tested resource limits, and one that recorded histories.

**How it showed.** With `max-memory` 1m, rewriting one memory under UUIDv4 ids ended in `MEMORY_FULL`. A cluster without any memory then refused
writes with UUIDv7 ids too, and advised forgetting memories. A finite retention freed none of 20,000 ids after a day.

**Cause.** Fingerprints counted towards `max-memory` for every write. An id's fingerprint is freed only after its result, and results stayed while they fitted.

**Fix.** Fingerprints count only for a write that adds one, and its error names them and UUIDv7. Forgetting a stored memory frees more than
its id takes, so it is always accepted. A result is evicted once it is older than a finite fingerprint retention. Both rules apply from command version 4 on.

| Option | Why not (reasoned) |
|---|---|
| A fixed share of `max-memory` for fingerprints | Programs with such ids would be refused earlier than before, some of them at the upgrade. |
| A separate budget of the size of `max-memory` | A node that is full of memories could grow by 3.5 times that, where it refused before. |

**Tests.** `FingerprintTest.fingerprintsLeaveMaxMemoryToWritesWithUuid7` and `finiteRetentionFreesIdsWhoseResultsFit`.

**Cost.** If fingerprints have filled `max-memory`, writes with UUIDv7 ids can add that size again in memories. While the sum is above the limit, writes
are applied one at a time, as in any full cluster.

**After a long pause,** the first writes were still refused, because each evicted only a few ids. A write that does not fit now first evicts the expired ids of its own
partition, up to 4 MiB of them. The time that this takes was not measured. `ResourceLimitTest.finiteRetentionFreesSpaceForTheNextWrite` was an expected failure.

**Other partitions.** A model that tested this fix still got `MEMORY_FULL` 20 of 20 times, because the expired ids were in another namespace's partition. The write now continues with
the other partitions, in a fixed order (`finiteRetentionFreesSpaceInOtherPartitions`). It runs alone on every node, but another thread can free a partition's discarded
pages meanwhile, so both hold that partition's monitor. The cost of the monitor, and of 16 visits for each refused write, was not measured.

**Still open.** With the default retention, such ids fill `max-memory` for their own writes. `FingerprintTest.idsWithoutATimeDoNotFillMaxMemory` is an expected failure. [A design](fingerprints-on-disk.md) moves them to disk.

**A lead without a find.** `FingerprintTest.snapshotsBetweenForcedEvictionsChangeNoResultOrDigest` compares an engine that loads snapshots with one that does not. It passed at once.
