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

## The quarantine then outlasted the compaction interval

Predicted by a model that compared this fix with the promise that forgotten text is gone within one interval, and shown in the simulator.

**Cause.** Only compactions looked at the quarantine. The first after the rejoin started its retention and the next deleted it, after up to two intervals.

**Fix.** A node that has a quarantine checks it 16 times in each interval, and deletes it three quarters of an interval after it first was `current` at a check.
A reboot does not restart that time, unless a compaction falls before its rejoin. Deleting at the rejoin if the override preceded the damage was rejected:
only the damaged files could show that order.

**Test.** `CompactionTest.quarantineAfterAnOverrideIsDeletedWithinOneIntervalOfTheRejoin`.

**Cost.** By default, an operator has about 18 hours to move the files, instead of 24 to 48. The documented minimum of half an interval holds.

## A clock correction deleted the quarantine

Found by a model that tested the fix above on three processes. A node restarted with its wall clock two days behind. Within 6 s of the
correction, it deleted the only copy of 20 acknowledged writes, and logged nothing.

**Cause.** The retention was the difference of two readings of the node's wall clock, and an earlier reading lowered its start.

**Fix.** `compaction.manifest` stores the age of the files, and the wall clock and uptime of the last check. Each check adds the smaller of the two
differences, so one wrong clock can only delay the deletion, which is now logged. The cluster time was rejected on paper: it needs a quorum, and
follows the wall clocks after a reboot of all nodes.

**Test.** `CompactionTest.wallClockErrorDoesNotChangeTheRetentionOfTheQuarantine`.

**Cost.** The time between two checks (90 minutes by default, plus any downtime) may not count if it includes a reboot or a backward step. A machine that
always reboots sooner than that keeps the files until `compact`. The manifest grows by 16 bytes, and an upgrade restarts a running retention.

## Frequent reboots kept the quarantine

That cost broke the promise that forgotten text is gone within one interval. The simulator showed it.

**Fix.** The checks are at most 10 s apart, so a reboot loses only that and the downtime.

**Test.** `CompactionTest.frequentRebootsDoNotKeepTheQuarantine`.

**Cost.** While a quarantine exists, the node rewrites `compaction.manifest` every 10 s.

## A compaction before the rejoin restarted the retention

Found by a model that tested the core. All machines rebooted across a node's compaction turn, and its quarantine stayed for 61 s where the docs allow 51.

**Cause.** The periodic check skipped an `unverified` node, but a compaction passed an unlimited retention, which resets the age.

**Fix.** Both leave the age unchanged on such a node. There is no cost.

**Test.** `CompactionTest.compactionBeforeTheRejoinKeepsTheAgeOfTheQuarantine`.
