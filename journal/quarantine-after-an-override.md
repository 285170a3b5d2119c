# A rejoin after `declare-current` deleted the quarantine

Found by a model that read the code for facts that recovery needs but does not store, and then shown in a test. A model that
tested the operator's tools found that the nodes that were not declared also deleted theirs, at their rejoin.

**Symptom.** After `declare-current`, the quarantine may be the only copy of acknowledged writes. The next rejoin, as after any
reboot, deleted it at once instead of after half a compaction interval.

**Cause.** The override set only a field in memory.

**Fix.** The override creates the file `retained` in each set, and a rejoin deletes only the other sets. A node that starts
`unverified` deletes none, which covers a crash before that file exists and the overrides of earlier releases. An override also adds
2^48 to the node's disk generation. Every message carries the generations and every WAL stores them, so all nodes learn of it.

**Test.** `StorageRecoveryTest.quarantineOfAnOverrideSurvivesALaterRejoin`, with a mutation, and
`CompactionTest.rejoinKeepsTheQuarantineAfterAnOverrideOnAnotherNode`.

**Cost.** After a crash between a rejoin and the deletion, the files stay until a compaction. A damaged node cannot tell when an override
happened, so the same holds for every later quarantine in that cluster.
