# A node accepted its disk under another dimension or node count

Found by a model that tested damaged disks.

**Symptom.** With another `dimension` before its first snapshot, a node started `current` and skipped every committed entry with a
vector. With fewer `nodes`, it led a cluster of its own, and two writes were acknowledged at one index.

**Cause.** The files stored only the cluster id and node id; only a snapshot had the dimension. The peers' handshake compares both
values, but that merely separates the nodes.

**Fix.** `wal.manifest` stores the node count, the dimension and the hash slots, whose change would likewise give a namespace two
owners. A start with other values fails before it writes. A file of its own was rejected, because its absence would look like an
earlier release; a missing `wal.manifest` is damage. A stale disk without entries is exempt, so a mistake in the configuration of an
empty node can be corrected. A directory of an earlier release without a snapshot is checked against the vectors in its WAL.

**Tests.** `StorageRecoveryTest.changedClusterParametersStopTheNodeAndChangeNoFile` and
`NodeCoreRestartTest.changedDimensionStopsANodeOfAnEarlierReleaseThatHasNoSnapshot`, each with a mutation.

**Cost.** The manifest has trailing fields, which earlier releases ignore. Their directories hold no node count or slots, so the
first start after the upgrade adopts the configured ones.
